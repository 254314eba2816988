"""Two of three members of the store, and a coordinator, while the third member is gone."""

import time
from contextlib import closing

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for
from known_bug import known_bug, promise


@pytest.fixture
def away(tmp_path):
    """The second member has been down for as long as a reboot takes. Gives the fleet, and what starts it."""
    with closing(ByHand(tmp_path)) as fleet:
        members = [f"{fleet.ip}:{port}" for port in (7430, 7440, 7450)]
        fleet.store = ",".join(members)

        def start(number, *flags):
            place = ["--listen", members[number], "--members", fleet.store, "--data", tmp_path / str(number)]
            fleet.start(f"store{number}", "store", "run", *place, *flags)

        for number in range(3):
            start(number, "--new")
        fleet.start_coordinator("--policy", ROOT / "tests/net/policy.toml")
        for number in range(3):
            fleet.await_log(f"store{number}", "ready\n")
        fleet.tariff("budget", 0.5, "--timeout", 60)
        fleet.stop("store2")
        wait_for(lambda: fleet.run("store", "status").stdout.count("holds all") == 2, "a pair")
        fleet.stop("store1")
        time.sleep(7)
        yield fleet, lambda: start(1)


def test_a_reboot_beside_a_lost_member_needs_no_operator(away):
    fleet, come_back = away
    come_back()
    fleet.tariff("budget", 0.6, "--timeout", 90)
    assert len(fleet.history()) == 3


@known_bug("nobody is sure to know the last change")
def test_a_reboot_beside_a_lost_member_that_takes_the_coordinators_too(away):
    fleet, come_back = away
    fleet.stop("coordinator")
    come_back()
    place = ["--name", fleet.coordinator_name, "--region", "local", "--listen", fleet.coordinator]
    fleet.start("coordinator", "coordinator", *place, "--store", fleet.store)
    fleet.await_log("store1", "which may hold a change")
    promise(fleet.run("budget", 0.6, "--timeout", 5).returncode == 0, "a change is stored")
