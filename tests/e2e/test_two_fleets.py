"""Fleets that share credentials, and whose nodes are given each other's addresses by mistake."""

import shutil
from contextlib import closing

import pytest

from by_hand import ByHand
from harness import ROOT, loopback_address, wait_for

POLICY = ROOT / "tests/net/policy.toml"


@pytest.fixture
def fleets(tmp_path):
    """The second has the higher version."""
    first_ip, second_ip = loopback_address(), loopback_address()
    certs = tmp_path / "certs"
    with closing(ByHand(tmp_path / "first", first_ip, certs)) as first:
        first.tariff("certs", certs, "--hosts", f"{first_ip},{second_ip}")
        with closing(ByHand(tmp_path / "second", second_ip, certs)) as second:
            for fleet in (first, second):
                fleet.start_store("--new")
                fleet.start_coordinator("--policy", POLICY)
            first.tariff("budget", 0.8)
            for step in range(12):
                second.tariff("budget", f"0.{50 - step}")
            yield first, second


def stored(fleets):
    return [(fleet.tariff("policy", "show").partition("\n")[2], fleet.history()) for fleet in fleets]


def test_nodes_of_two_fleets_refuse_each_other_and_neither_store_changes(fleets):
    first, second = fleets
    before = stored(fleets)
    first.start_gateway(f"{first.coordinator},{second.coordinator}")
    first.await_log("gateway", "it is in fleet")
    first.stop("coordinator")
    first.start_coordinator("--peers", second.coordinator)
    first.await_log("coordinator", "refused second: it is in fleet")
    second.await_log("coordinator", "refused first: it is in fleet")
    assert stored(fleets) == before

    # Without its store and folder, a coordinator has only its colleague's word for which fleet it is in.
    first.stop("coordinator", "store")
    place = ["--name", "first", "--region", "local", "--listen", first.coordinator, "--store", first.store]
    empty = ["--data", first.folder / "empty"]
    first.start("coordinator", "coordinator", *place, *empty, "--peers", second.coordinator)
    wait_for(lambda: "version" in first.run("status", "--json", "--timeout", 1).stdout, "the other's version")
    first.start_store()
    first.await_log("store", "ready\n")
    wait_for(lambda: "check --store and --peers" in first.run("budget", 0.3, "--timeout", 1).stderr)
    first.stop("coordinator")
    first.start_coordinator()
    assert stored(fleets) == before


def test_a_wiped_store_is_refilled_by_its_coordinator_and_the_history_says_so(tmp_path):
    with closing(ByHand(tmp_path)) as fleet:
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", POLICY)
        fleet.tariff("budget", 0.4)
        before = fleet.history()
        fleet.stop("store")
        shutil.rmtree(tmp_path / "store")
        fleet.start_store("--new")
        fleet.await_log("store", "ready\n")
        assert "fleet_budget = 0.4" in fleet.tariff("policy", "show")
        wait_for(lambda: fleet.history()[1:] == before, "the history")
        assert fleet.history()[0]["summary"].split()[0] == "refilled"
