"""What release 0.1.0 wrote opens whole. tests/released/record.sh made the files."""

import json
import random
import tarfile
import tomllib
from contextlib import closing

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for

RELEASED = ROOT / "tests/released/0.1.0"
RECORDED_IP = "127.177.159.129"
HISTORY = [entry["change"] for entry in json.loads((RELEASED / "history.json").read_text())["entries"]]


@pytest.fixture
def fleet(tmp_path):
    # As long as the recorded address, so that it can take its place in the member's label.
    ip = ".".join(["127", *(str(random.SystemRandom().randint(100, 254)) for _ in range(3))])
    with closing(ByHand(tmp_path, ip)) as started:
        yield started


def assert_holds(new, old):
    """A later release may show more keys, but no fewer, and no other values."""
    if not isinstance(old, dict):
        assert new == old
        return
    for key, value in old.items():
        assert_holds(new[key], value)


def assert_policy(fleet, recorded, *version):
    shown = tomllib.loads(fleet.tariff("policy", "show", *version))
    expected = tomllib.loads((RELEASED / f"version-{recorded}.toml").read_text())
    assert_holds(shown, expected)
    assert list(shown["depths"]) == list(expected["depths"])


def assert_whole(fleet):
    assert_policy(fleet, HISTORY[0]["version"])
    history = {change["version"]: change for change in fleet.history()}
    for change in HISTORY:
        assert_holds(history[change["version"]], change)
        assert_policy(fleet, change["version"], change["version"])


def assert_serves(fleet):
    """The store was left in the middle of a cut, which must not hold up what follows."""
    policy = fleet.folder / "moved.toml"
    policy.write_text(fleet.tariff("policy", "show").replace(RECORDED_IP, fleet.ip))
    fleet.tariff("policy", "apply", policy)
    fleet.tariff("budget", 0.8)  # with room for all that the absent region may be spending
    matchers = [f"{fleet.ip}:{port}" for port in (7410, 7411)]
    for seat, address in enumerate(matchers):
        place = ["--cell", "local-0", "--seat", seat, "--listen", address]
        fleet.start(f"matcher{seat}", "matcher", *place, "--coordinators", fleet.coordinator)
    for number in (0, 1):
        place = ["--region", "local", "--class", "standard", "--number", number]
        fleet.start(f"host{number}", "host", *place, "--matchers", ",".join(matchers), "--ranker", "fennel")
    fleet.start_gateway(fleet.coordinator)
    wait_for(lambda: fleet.run("rank", "--features", "200,90,1").returncode == 0, "an answer")


def test_a_members_folder_opens_with_its_history(fleet):
    with tarfile.open(RELEASED / "member.tar.xz") as archive:
        archive.extractall(fleet.folder / "store")
    for label in (fleet.folder / "store").glob("*/label"):
        label.write_bytes(label.read_bytes().replace(RECORDED_IP.encode(), fleet.ip.encode()))
    fleet.start_store()
    fleet.start_coordinator()
    assert_whole(fleet)
    assert len(fleet.history()) == len(HISTORY)
    fleet.tariff("policy", "rollback", HISTORY[2]["version"], "--exact")
    assert_policy(fleet, HISTORY[2]["version"])
    assert_serves(fleet)


def test_a_backup_restores_with_its_history(fleet):
    fleet.start_store()
    fleet.await_log("store", "every disk is empty")
    fleet.tariff("store", "restore", RELEASED / "backup.db")
    fleet.start_coordinator()
    assert_whole(fleet)
    assert_serves(fleet)


def test_a_policy_file_means_what_it_meant(fleet):
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", RELEASED / "policy.toml")
    assert_policy(fleet, 1)
