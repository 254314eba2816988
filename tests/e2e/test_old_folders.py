"""The store and a coordinator's folder go back together, while the other holder of a change is away."""

import re
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for

pytestmark = pytest.mark.faults


class Three(ByHand):
    """Three coordinators, and as many members of the store as are asked for."""

    def __init__(self, folder: Path, members: int):
        super().__init__(folder)
        self.coordinator = ",".join(f"{self.ip}:{7420 + number}" for number in range(3))
        self.store = ",".join(f"{self.ip}:{7430 + 10 * number}" for number in range(members))
        for number in range(members):
            self.start_member(number, "--new")
        self.start_coordinators(0, 1, 2)
        self.tariff("budget", 0.8, "--timeout", 60)

    def start_member(self, number: int, *flags: object) -> None:
        place = ["--listen", self.store.split(",")[number], "--members", self.store]
        self.start(f"s{number}", "store", "run", *place, "--data", self.folder / f"s{number}", *flags)

    def start_coordinators(self, *numbers: int) -> None:
        for number in numbers:
            place = ["--name", f"c{number}", "--region", "local", "--listen", f"{self.ip}:{7420 + number}"]
            state = ["--data", self.folder / f"c{number}", "--policy", ROOT / "tests/net/policy.toml"]
            others = ["--peers", self.coordinator, "--store", self.store]
            self.start(f"c{number}", "coordinator", *place, *state, *others)

    def await_complete(self) -> None:
        """Until then a coordinator that restarts must hear all the others."""
        wait_for(lambda: any(b"tariff/1/unbroken" in db.read_bytes() for db in self.folder.glob("s0/**/db")))


def test_coordinators_wait_for_the_holder_and_lose_nothing(tmp_path: Path) -> None:
    with closing(Three(tmp_path, members=1)) as fleet:
        fleet.await_complete()
        wait_for(lambda: list((tmp_path / "c2").glob("*.fleet")), "the third's first save")
        fleet.stop("c2")
        fleet.tariff("budget", 0.7, "--timeout", 60)
        fleet.stop("s0")
        passing = shutil.ignore_patterns("*.sock", "*.version.*")
        for name in "s0", "c0":
            shutil.copytree(tmp_path / name, tmp_path / f"old-{name}", ignore=passing)
        fleet.start_member(0)
        fleet.tariff("budget", 0.5, "--timeout", 60)

        fleet.stop("s0", "c0", "c1")
        for name in "s0", "c0":
            shutil.rmtree(tmp_path / name)
            (tmp_path / f"old-{name}").rename(tmp_path / name)
        fleet.start_member(0)
        fleet.start_coordinators(0, 2)
        fleet.await_log("s0", "ready\n")
        wait_for(lambda: "the store may have gone back" in fleet.run("status").stdout, "the wait")
        assert fleet.run("policy", "show", "--timeout", 2).returncode == 4
        assert fleet.run("price", "set", 0.02, "--timeout", 2).returncode == 4
        fleet.start_coordinators(1)
        assert "fleet_budget = 0.5" in fleet.tariff("policy", "show", "--timeout", 60)


def test_beside_a_lost_site_a_member_and_a_coordinator_can_restart_together(tmp_path: Path) -> None:
    with closing(Three(tmp_path, members=3)) as fleet:
        fleet.await_complete()
        fleet.stop("s2", "c2")
        wait_for(lambda: fleet.run("store", "status").stdout.count("holds all") == 2, "a pair")
        fleet.stop("s1", "c1")
        fleet.start_member(1)
        fleet.start_coordinators(1)
        fleet.tariff("budget", 0.5, "--timeout", 60)


def test_a_recovery_lets_restarted_coordinators_go_on_without_a_lost_site(tmp_path: Path) -> None:
    with closing(Three(tmp_path, members=3)) as fleet:
        fleet.stop("s0", "s1", "s2", "c0", "c1", "c2")
        for number in 0, 1:
            fleet.start_member(number)
            fleet.start_coordinators(number)
        wait_for(lambda: "cannot reach the store" in fleet.run("status", "--timeout", 2).stderr, "the cause")
        wait_for(lambda: fleet.run("store", "recover", "--accept-loss").returncode == 0, "the recovery")
        fleet.tariff("budget", 0.5, "--timeout", 60)


def test_a_damaged_folder_is_no_consent_and_status_names_the_way_on(tmp_path: Path) -> None:
    with closing(Three(tmp_path, members=1)) as fleet:
        wait_for(lambda: list((tmp_path / "c2").glob("*.fleet")), "the third's first save")
        fleet.stop("s0", "c0", "c1", "c2")
        file = next((tmp_path / "c2").glob("*.version"))
        file.write_bytes(damaged := file.read_bytes()[:-1])
        fleet.start_member(0)
        fleet.start_coordinators(0, 1, 2)
        advice = "c2 is damaged.* run `tariff (policy restore [^`]*)`"
        command = wait_for(lambda: re.search(advice, fleet.run("status").stdout), "the wait")[1]
        assert fleet.run("price", "set", 0.02, "--timeout", 1).returncode == 4
        assert file.read_bytes() == damaged
        fleet.tariff(*command.split(), "--timeout", 60)
        fleet.tariff("budget", 0.5, "--timeout", 60)
        wait_for(lambda: file.with_suffix(".damaged").exists(), "the damaged file to be kept")


def test_a_move_leaves_a_store_that_vouches_for_no_old_folder(tmp_path: Path) -> None:
    with closing(Three(tmp_path, members=1)) as fleet:
        fleet.await_complete()
        fleet.stop("c0", "c1", "c2")
        for name in "c0", "c1":
            shutil.copytree(tmp_path / name, tmp_path / f"old-{name}")
        former, fleet.store = fleet.store, f"{fleet.ip}:7440"
        place = ["--listen", fleet.store, "--members", fleet.store, "--data", tmp_path / "new"]
        fleet.start("new", "store", "run", *place, "--new")
        fleet.start_coordinators(0, 1, 2)
        fleet.tariff("budget", 0.5, "--timeout", 60)

        fleet.stop("c0", "c1", "c2")
        for name in "c0", "c1":
            shutil.rmtree(tmp_path / name)
            (tmp_path / f"old-{name}").rename(tmp_path / name)
        fleet.store = former
        fleet.start_coordinators(0, 1)
        wait_for(lambda: "has moved to another store" in fleet.run("status").stdout, "the wait")
        assert fleet.run("price", "set", 0.02, "--timeout", 2).returncode == 4


def test_the_history_outlasts_a_lost_store(tmp_path: Path) -> None:
    with closing(Three(tmp_path, members=1)) as fleet:
        wait_for(lambda: len(list(tmp_path.glob("c?/*.fleet"))) == 3, "every first save")
        fleet.stop("c2")
        for share in 0.7, 0.6:
            fleet.tariff("budget", share, "--timeout", 60)
        before = fleet.history()
        fleet.start_coordinators(2)
        wait_for(lambda: len(list(tmp_path.glob("c2/*.archive/*history*"))) == len(before), "its copy")
        fleet.stop("s0", "c0", "c1", "c2")
        for lost in [tmp_path / "s0", *tmp_path.glob("c[01]/*.archive")]:
            shutil.rmtree(lost)
        fleet.start_member(0, "--new")
        fleet.start_coordinators(0, 1, 2)
        fleet.tariff("policy", "show", "--timeout", 60)
        wait_for(lambda: fleet.history()[1:] == before, "the history")
