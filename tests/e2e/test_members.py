"""Coordinators join, leave and come back, as docs/deployment.md says."""

import shutil
from contextlib import closing

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for

POLICY = ROOT / "tests/net/policy.toml"


class Coordinators(ByHand):
    def address(self, number):
        return f"{self.ip}:{7420 + number}"

    def start_one(self, number, listed):
        place = ["--name", f"c{number}", "--region", "local", "--listen", self.address(number)]
        peers = ["--peers", ",".join(map(self.address, listed))] if listed else []
        state = ["--store", self.store, "--data", self.folder / f"c{number}", "--policy", POLICY]
        self.start(f"c{number}", "coordinator", *place, *peers, *state)

    def refusal(self, number):
        return self.run("budget", 0.3, "--coordinators", self.address(number), "--timeout", 1).stderr


@pytest.fixture
def fleet(tmp_path):
    with closing(Coordinators(tmp_path)) as started:
        started.start_store("--new")
        started.start_one(0, [])
        started.tariff("budget", 0.9, "--timeout", 60)
        yield started


def test_a_coordinator_that_no_member_lists_takes_no_change_alone(fleet):
    fleet.stop("c0")
    fleet.start_one(1, [])
    wait_for(lambda: "c1 is not one of them" in fleet.refusal(1))
    fleet.await_log("c1", "does not hear c0")
    assert "fleet_budget = 0.9" in fleet.tariff("policy", "show", "--coordinators", fleet.address(1))


def test_one_grows_to_three_and_lost_ones_come_back_under_their_names(fleet):
    everyone = [0, 1, 2]
    fleet.stop("c0")
    for number in everyone:
        fleet.start_one(number, everyone)
    fleet.await_log("c0", "the coordinators that vote are c0, c1, c2")
    fleet.tariff("budget", 0.8, "--timeout", 60)
    fleet.stop("c1", "c2")
    wait_for(lambda: "needs 2 of the fleet's 3" in fleet.run("status").stdout)
    for number in (1, 2):
        shutil.rmtree(fleet.folder / f"c{number}")
    fleet.start_one(1, everyone)
    wait_for(lambda: "the folder of c1" in fleet.refusal(0))
    fleet.start_one(2, everyone)
    fleet.tariff("budget", 0.7, "--timeout", 60)


def test_a_coordinator_has_a_folder_by_default_or_exits(tmp_path, monkeypatch):
    with closing(ByHand(tmp_path)) as fleet:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", POLICY)
        fleet.tariff("budget", 0.9, "--timeout", 60)
        assert list((tmp_path / "state/tariff").glob("*.version"))
        fleet.stop("coordinator")
        monkeypatch.setenv("XDG_STATE_HOME", str(POLICY))
        place = ["--name", "c", "--region", "local", "--listen", fleet.coordinator, "--store", fleet.store]
        result = fleet.run("coordinator", *place, "--certs", fleet.certs)
        assert (result.returncode, "give --data a folder" in result.stderr) == (2, True), result.stderr
