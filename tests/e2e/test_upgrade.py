"""A released fleet is upgraded under load and a cap. Its callers keep their old client library."""

import signal
import struct
import time
from collections import Counter
from contextlib import closing

import pytest

from harness import SMALL_FLEET, TARIFF, Fleet
from operating import await_answers, await_status, failures
from upgrading import RELEASED, stop, upgrade, upgrade_control

pytestmark = pytest.mark.upgrade

# Half of the lanes. Any one region could spend more than its part.
CAP_LANES = 6
DEADLINE_US = 180_000
STALL_US = 250_000  # A quarter of the long deadline, as in the checker.
REGIONS = ("east", "central", "west")


def calls(ledger):
    """The start and length of each, in microseconds. node/host/ledger_format.h has the layout."""
    for segment in ledger.glob("*.ledger"):
        data, at = segment.read_bytes(), 16
        while at < len(data) and (frame := struct.unpack_from("II", data, at))[0]:
            if frame[0] == 1:
                yield struct.unpack_from("qq", data, at + 16)
            at += 8 + frame[1]


def peak_lanes(ledgers):
    """The most that the hosts spent together in any second."""
    by_ms = Counter()
    for start, length in (call for ledger in ledgers for call in calls(ledger)):
        for ms in range(start // 1000, (start + length) // 1000 + 1):
            by_ms[ms] += min(start + length, (ms + 1) * 1000) - max(start, ms * 1000)
    spent = peak = 0
    for ms in range(min(by_ms), max(by_ms) + 1):
        spent += by_ms[ms] - by_ms[ms - 1000]
        peak = max(peak, spent)
    return peak / 1e6


def await_full_spend(fleet):
    await_status(fleet, lambda status: status.get("spend", 0) > 0.9 * CAP_LANES, "the cap to be spent")


@pytest.fixture
def settings():
    return ""


# At 180 ms, a busy machine refuses over 1% without any upgrade.
at_both_deadlines = pytest.mark.parametrize(
    "settings",
    [pytest.param("", id="180ms", marks=pytest.mark.quiet), pytest.param("deadline_ms = 1000\n", id="1s")],
)


@pytest.fixture
def fleet(tmp_path, settings):
    """Checks afterwards that no second passed the cap."""
    scenario = "fleet_budget = 0.5\n" + settings + SMALL_FLEET
    with closing(Fleet(tmp_path, scenario, program=RELEASED)) as fleet:
        for number, host in enumerate(fleet.find("host")):
            host.stop(signal.SIGTERM)
            host.command += ["--ledger", tmp_path / f"ledger-{number}"]
            fleet.start(host)
        yield fleet
        stop(fleet.find("host"))
    peak = peak_lanes(tmp_path.glob("ledger-*"))
    print(f"the highest second spent {peak / CAP_LANES:.3f} of the cap")
    assert 0.9 * CAP_LANES < peak <= 1.05 * CAP_LANES


def assert_under_one_percent_refused(rows, settings):
    """With the long deadline, one that ran out of time while the callers' own threads stalled is excused."""

    def second(row):
        return int(row["sent_us"]) // 10**6

    stalled = {second(row) for row in rows if settings and int(row["client_stall_us"]) > STALL_US}
    counted = [row for row in failures(rows) if row["reason"] != "no_time" or second(row) not in stalled]
    print(f"{len(failures(rows))} of {len(rows)} requests had no answer, and {len(counted)} count")
    assert len(counted) < 0.01 * len(rows)
    assert len(failures(rows)) < 0.03 * len(rows)


def serving_nodes(fleet, region):
    return [node for kind in ("matcher", "host", "gateway") for node in fleet.find(kind, region)]


@pytest.mark.quiet
def test_the_changelogs_steps_lose_no_request(fleet):
    with fleet.load() as rows:
        await_full_spend(fleet)
        upgrade_control(fleet)
        for region in REGIONS:
            for node in serving_nodes(fleet, region):
                upgrade(fleet, [node])
            await_answers(fleet.find("host", region), 600)
        await_full_spend(fleet)
        await_status(fleet, lambda status: status["health"] == "SERVING", "a clean status")
    assert not failures(rows)
    assert not [row for row in rows if int(row["received_us"]) - int(row["sent_us"]) > DEADLINE_US]


@at_both_deadlines
def test_an_upgrade_keeps_a_drain_and_refuses_under_one_percent(fleet, settings):
    drained = fleet.find("host", "west")[0]
    with fleet.load() as rows:
        await_full_spend(fleet)
        fleet.tariff("drain", drained.name, "--wait")
        upgrade_control(fleet)
        for region in REGIONS:
            for node in serving_nodes(fleet, region):
                upgrade(fleet, [node], drained=drained)
            await_answers([host for host in fleet.find("host", region) if host is not drained], 300)
        await_full_spend(fleet)
        ledger = drained.command[drained.command.index("--ledger") + 1]
        before = len(list(calls(ledger)))
        time.sleep(2)
        assert len(list(calls(ledger))) == before
    assert_under_one_percent_refused(rows, settings)


@at_both_deadlines
def test_the_last_release_can_also_be_upgraded_from_its_hosts_inwards(fleet, settings):
    with fleet.load() as rows:
        await_full_spend(fleet)
        for kind in ("host", "gateway", "matcher", "coordinator", "store"):
            for node in fleet.find(kind):
                upgrade(fleet, [node])
        fleet.program = TARIFF
        await_full_spend(fleet)
    assert_under_one_percent_refused(rows, settings)


@pytest.mark.parametrize(
    "order", ["store coordinator matcher host gateway", "gateway host matcher coordinator store"]
)
def test_a_node_at_a_time_keeps_the_cap_and_ends_in_service(fleet, order):
    with fleet.load():
        await_full_spend(fleet)
        for kind in order.split():
            for node in fleet.find(kind):
                upgrade(fleet, [node], wait=kind == "store")
                time.sleep(0.5)
        fleet.program = TARIFF
        await_full_spend(fleet)
