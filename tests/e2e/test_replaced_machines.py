"""Nodes that stop cleanly should leave nothing behind."""

import signal
import time

import pytest

from known_bug import known_bug, promise
from operating import ROOMY_FLAGS, ROOMY_FLEET, ask, await_answers, like, samples

# Longer than a lease, and than a report lives.
SETTLING_S = 12


@pytest.fixture
def fleet(make_fleet):
    started = make_fleet("fleet_budget = 0.6\n" + ROOMY_FLEET, ROOMY_FLAGS)
    with started.load():
        await_answers(started.find("host"), 600)
        yield started


@known_bug("the planner takes the stopped host for one that is cut off with its matcher", certain=False)
def test_a_matcher_that_stops_with_a_host_strands_nothing(fleet):
    matcher = max(fleet.find("matcher", "east"), key=lambda it: samples(it)["tariff_matcher_attached_hosts"])
    matcher.send_signal(signal.SIGTERM)
    fleet.find("host", "east")[0].stop(signal.SIGTERM)
    time.sleep(SETTLING_S)
    promise("Stranded" not in fleet.tariff("status").stdout, "no budget is stranded")


def test_a_replaced_gateway_is_no_laggard(fleet):
    old, address = fleet.find("gateway", "west")[0], f"{fleet.ip}:13000"
    flags = {flag: address for flag in ("listen", "advertise") if f"--{flag}" in old.command}
    fleet.start(like(fleet, old, "successor", number=9, **flags))
    old.stop(signal.SIGTERM)
    time.sleep(SETTLING_S)
    assert not any("/gateway/" in node["name"] for node in ask(fleet, "status")["laggards"])
