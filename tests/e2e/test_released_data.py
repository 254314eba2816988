"""What each release wrote opens whole. tests/released/record.sh made the files."""

import fcntl
import json
import lzma
import os
import shutil
import tarfile
import tempfile
import time
import tomllib
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for

RECORDED_IP = "127.177.159.129"


class Release:
    def __init__(self, name):
        self.folder = ROOT / "tests/released" / name
        self.history = [entry["change"] for entry in self.json("history.json")["entries"]]
        # With room for all that the absent region may be spending.
        self.roomy_budget = 0.8 if name == "0.1.0" else 1

    def json(self, name):
        return json.loads((self.folder / name).read_text())

    def policy(self, version):
        [path] = self.folder.glob(f"version-{version}.toml*")
        with (lzma.open if path.suffix == ".xz" else open)(path, "rb") as file:
            return tomllib.load(file)


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def release(request):
    return Release(request.param)


@contextmanager
def recorded_addresses(name):
    """A member's folder names its address, so test runs on one machine take turns at it."""
    with open(Path(tempfile.gettempdir()) / f"tariff-{name}-{os.getuid()}.lock", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        yield


@pytest.fixture(autouse=True)
def rebooted(tmp_path, monkeypatch):
    """Hosts remember each fleet's last version until a reboot, and every run here is of the same fleets."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))


@pytest.fixture
def fleet(tmp_path):
    with recorded_addresses(RECORDED_IP), closing(ByHand(tmp_path, RECORDED_IP)) as started:
        # The stored versions name it as the only member.
        started.coordinator_name = "c0"
        yield started


def assert_holds(new, old):
    """A later release may show more keys, but no fewer, and no other values."""
    if isinstance(old, dict):
        for key, value in old.items():
            assert_holds(new[key], value)
    elif isinstance(old, list):
        for new_item, old_item in zip(new, old, strict=True):
            assert_holds(new_item, old_item)
    else:
        assert new == old


def assert_policy(fleet, release, recorded, *version):
    shown = tomllib.loads(fleet.tariff("policy", "show", *version))
    expected = release.policy(recorded)
    assert_holds(shown, expected)
    assert list(shown["depths"]) == list(expected["depths"])


def assert_whole(fleet, release):
    assert_policy(fleet, release, release.history[0]["version"])
    history = {change["version"]: change for change in fleet.history()}
    for change in release.history:
        assert_holds(history[change["version"]], change)
        assert_policy(fleet, release, change["version"], change["version"])
    if (release.folder / "models.json").exists():
        model = release.json("model.json")
        assert_holds(json.loads(fleet.tariff("model", "show", model["number"], "--json")), model)
        kept = json.loads(fleet.tariff("model", "list", "--json"))["models"]
        stored = [{"product": ""} | model for model in release.json("models.json")["models"]]
        assert_holds(kept[-len(stored):], stored)


def raise_the_budget_and_start_nodes(fleet, release):
    """The store was left in the middle of a cut, which must not hold up what follows."""
    policy = fleet.folder / "shown.toml"
    policy.write_text(fleet.tariff("policy", "show").replace("sample_share = 0.01", "sample_share = 0.02"))
    fleet.tariff("policy", "apply", policy)
    assert "sample_share = 0.02" in fleet.tariff("policy", "show")
    fleet.tariff("budget", release.roomy_budget)
    matchers = [f"{fleet.ip}:{port}" for port in (7410, 7411)]
    for seat, address in enumerate(matchers):
        has_cells = "cells" in release.policy(1)
        place = ["--cell", "local-0", "--seat", seat] if has_cells else ["--region", "local"]
        place += ["--listen", address]
        fleet.start(f"matcher{seat}", "matcher", *place, "--coordinators", fleet.coordinator)
    for number in (0, 1):
        place = ["--region", "local", "--class", "standard", "--number", number]
        fleet.start(f"host{number}", "host", *place, "--matchers", ",".join(matchers), "--ranker", "fennel")
    fleet.start_gateway(fleet.coordinator)


def answers(fleet):
    return fleet.run("rank", "--features", "200,90,1").returncode == 0


def assert_serves(fleet, release):
    raise_the_budget_and_start_nodes(fleet, release)
    wait_for(lambda: answers(fleet), "an answer")


def start_member(fleet, release):
    with tarfile.open(release.folder / "member.tar.xz") as archive:
        archive.extractall(fleet.folder / "store")
    fleet.start_store()


def test_a_members_folder_opens_with_its_history(fleet, release):
    start_member(fleet, release)
    fleet.start_coordinator()
    assert_whole(fleet, release)
    assert len(fleet.history()) == len(release.history)
    fleet.tariff("policy", "rollback", release.history[2]["version"], "--exact")
    assert_policy(fleet, release, release.history[2]["version"])
    assert_serves(fleet, release)


@pytest.mark.parametrize("name", ["0.5.0", "0.6.0"])
def test_the_census_still_counts_the_nodes_that_it_did(fleet, name):
    release = Release(name)
    start_member(fleet, release)
    fleet.start_coordinator()
    shown = json.loads(fleet.run("status", "--hosts", "--json").stdout)
    assert_holds(shown["matchers"], release.json("status.json")["matchers"])


def test_a_drain_of_a_process_holds_its_machine_even_after_an_undone_undrain(fleet):
    """Release 0.5.0 called a host without a name MACHINE-PID."""
    release, former, name = Release("0.5.0"), "local/standard/rank-6699", "local/standard/rank"
    start_member(fleet, release)
    fleet.start_coordinator()
    fleet.tariff("budget", 1)
    place = ["--region", "local", "--coordinators", fleet.coordinator]
    fleet.start("matcher", "matcher", *place, "--listen", f"{fleet.ip}:7410")
    fleet.start_gateway(fleet.coordinator)
    fleet.wrapper = ["unshare", "--map-root-user", "--uts", "sh", "-c", 'hostname rank && exec "$@"', "-"]
    fleet.start("host", "host", *place, "--class", "standard", "--ranker", "fennel")

    def state():
        hosts = json.loads(fleet.run("status", "--hosts", "--json").stdout).get("hosts", [])
        return {host["name"]: host["state"] for host in hosts}.get(name)

    wait_for(lambda: state() == "drained", "the host to be drained")
    assert not answers(fleet)
    assert former in fleet.run("undrain", name).stderr
    fleet.tariff("undrain", former)
    wait_for(lambda: answers(fleet), "an answer")
    fleet.tariff("policy", "rollback", "--force")
    wait_for(lambda: state() == "drained", "the drain to hold again")
    wait_for(lambda: not answers(fleet), "the answers to end")
    fleet.tariff("undrain", "--gone")
    assert former in fleet.tariff("policy", "show")


@pytest.mark.parametrize("store", ["behind", "empty"])
@pytest.mark.parametrize("name", ["0.5.0", "0.6.0"])
def test_a_coordinators_folder_refills_the_store(fleet, name, store):
    release = Release(name)
    start_member(fleet, release) if store == "behind" else fleet.start_store("--new")
    with open(fleet.certs / "ca.crt", "a") as authorities:
        authorities.write((release.folder / "authority.crt").read_text())
    folder = shutil.copytree(release.folder / "coordinator", fleet.folder / "c0")
    place = ["--name", "c0", "--region", "local", "--listen", fleet.coordinator]
    fleet.start("coordinator", "coordinator", *place, "--store", fleet.store, "--data", folder)
    wait_for(lambda: "kept" in fleet.run("policy", "show").stdout, "the change that only the folder has")
    assert_policy(fleet, release, "kept")


def restore(fleet, release):
    fleet.start_store()
    fleet.await_log("store", "every disk is empty")
    fleet.tariff("store", "restore", release.folder / "backup.db")
    fleet.start_coordinator()


def test_a_backup_restores_with_its_history(fleet, release):
    restore(fleet, release)
    assert_whole(fleet, release)
    if release.roomy_budget < 1:
        # The absent region may have been given more since the backup.
        fleet.tariff("retire", "far/unknown")
    assert_serves(fleet, release)


def test_a_raise_after_restoring_a_tight_cap_needs_no_retire(fleet):
    release = Release("0.1.0")
    restore(fleet, release)
    assert_whole(fleet, release)
    raise_the_budget_and_start_nodes(fleet, release)
    # Twice as long as a lease.
    until = time.monotonic() + 12
    while not (served := answers(fleet)) and time.monotonic() < until:
        time.sleep(0.5)
    assert served, "no answer while the absent region is not retired"
    fleet.tariff("retire", "far/unknown")
    wait_for(lambda: answers(fleet), "an answer")


def test_a_policy_file_means_what_it_meant(fleet, release):
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", release.folder / "policy.toml")
    assert_policy(fleet, release, 1)


@pytest.mark.parametrize("name, rate", [("0.4.0", 1116), ("0.5.0", 1208), ("0.6.0", 928)])
def test_a_decision_log_stands_for_the_traffic_that_it_did(fleet, name, rate):
    folder = Release(name).folder
    log = fleet.folder / "decisions.jsonl"
    log.write_bytes(lzma.decompress((folder / "decisions.jsonl.xz").read_bytes()))
    case = ["--hosts", 2, "--duration", 4, "--out", fleet.folder / "whatif.html"]
    report = json.loads(fleet.tariff("whatif", log, "--fleet", folder / "policy.toml", *case, "--json"))
    assert f"{rate} requests a second" in report["assumptions"][0]
