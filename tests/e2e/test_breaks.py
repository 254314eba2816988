"""Operators' commands where the store's history, the first policy or the output is not what it was."""

import os
import shutil
import subprocess
import tomllib
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from by_hand import ByHand
from harness import ROOT, TARIFF, wait_for

POLICY = ROOT / "tests/net/policy.toml"


@pytest.fixture
def control(tmp_path):
    with closing(ByHand(tmp_path)) as fleet:
        shutil.copy(POLICY, tmp_path / "first.toml")
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", tmp_path / "first.toml")
        yield fleet


def restore(control, file):
    control.stop("store")
    shutil.rmtree(control.folder / "store")
    control.start_store()
    wait_for(lambda: control.run("store", "restore", file).returncode == 0)


def test_a_backup_spares_a_file_with_changes_that_a_restore_gave_up(control):
    earlier, later = control.folder / "earlier.db", control.folder / "later.db"
    for share, file in ((0.8, earlier), (0.2, later)):
        control.tariff("budget", share)
        control.tariff("store", "backup", file)
    saved = later.read_bytes()
    restore(control, earlier)
    control.tariff("budget", 0.5, "--timeout", 60)
    assert "a restore may have given up" in control.run("store", "backup", later).stderr
    assert later.read_bytes() == saved
    control.tariff("store", "backup", earlier)


def start_of_two(fleet, number):
    addresses = [f"{fleet.ip}:7420", f"{fleet.ip}:7421"]
    place = ["--name", f"c{number}", "--region", "local", "--listen", addresses[number]]
    state = ["--store", fleet.store, "--data", fleet.folder / f"c{number}", "--policy", POLICY]
    fleet.start(f"c{number}", "coordinator", *place, "--peers", ",".join(addresses), *state)


@pytest.fixture
def gone_back(tmp_path):
    """The store has an old disk, and only the folders of the two stopped coordinators have a cut."""
    with closing(ByHand(tmp_path)) as fleet:
        fleet.start_store("--new")
        for number in (0, 1):
            start_of_two(fleet, number)
        fleet.tariff("budget", 0.8, "--timeout", 60)
        fleet.stop("store")
        shutil.copytree(tmp_path / "store", tmp_path / "old", ignore=shutil.ignore_patterns("*.sock"))
        fleet.start_store()
        fleet.tariff("budget", 0.5, "--timeout", 60)
        fleet.stop("store", "c0", "c1")
        shutil.rmtree(tmp_path / "store")
        (tmp_path / "old").rename(tmp_path / "store")
        fleet.start_store()
        yield fleet


@pytest.fixture
def behind(gone_back):
    """One coordinator is back, but cannot refill the store alone."""
    start_of_two(gone_back, 0)
    wait_for(lambda: "lost versions" in gone_back.run("policy", "show", "--timeout", 1).stderr)
    return gone_back


def test_no_backup_is_taken_of_a_store_that_is_behind(behind):
    wait_for(lambda: "a backup would lack" in behind.run("store", "backup", behind.folder / "b.db").stderr)
    assert not (behind.folder / "b.db").exists()


def test_nor_is_one_taken_without_an_operators_key(behind):
    file = behind.folder / "b.db"
    (behind.certs / "operator.key").unlink()
    wait_for(lambda: "a backup would lack" in behind.run("store", "backup", file).stderr)
    file.unlink(missing_ok=True)
    behind.stop("c0", "store")
    behind.start_store()
    wait_for(lambda: behind.run("store", "status").returncode == 0)
    assert behind.run("store", "backup", file).returncode == 4 and not file.exists()
    behind.tariff("store", "backup", file, "--accept-loss")
    for number in (0, 1):
        start_of_two(behind, number)
    wait_for(lambda: behind.run("store", "backup", file).returncode == 0, "the refill")


def test_nor_before_any_coordinator_has_seen_the_store(gone_back):
    file = gone_back.folder / "b.db"
    wait_for(lambda: "a backup would lack" in gone_back.run("store", "backup", file).stderr or file.exists())
    assert not file.exists(), "it lacks the cut"


def start_of_three(fleet, *numbers):
    """Starts those of three coordinators, each with a folder."""
    addresses = [f"{fleet.ip}:{7420 + number}" for number in range(3)]
    fleet.coordinator = ",".join(addresses)
    for number in numbers:
        peers = ",".join(address for address in addresses if address != addresses[number])
        place = ["--name", f"c{number}", "--region", "local", "--listen", addresses[number], "--peers", peers]
        state = ["--store", fleet.store, "--data", fleet.folder / f"c{number}", "--policy", POLICY]
        fleet.start(f"c{number}", "coordinator", *place, *state)


def test_nor_after_a_coordinator_without_the_change_has_written_on(tmp_path):
    """Two of three coordinators have saved a cut. The third meets the store's old disk alone."""
    with closing(ByHand(tmp_path)) as fleet:
        start = partial(start_of_three, fleet)
        fleet.start_store("--new")
        start(0, 1, 2)
        fleet.tariff("budget", 0.8, "--timeout", 60)
        fleet.stop("store", "c2")
        shutil.copytree(tmp_path / "store", tmp_path / "old", ignore=shutil.ignore_patterns("*.sock"))
        fleet.start_store()
        fleet.tariff("budget", 0.5, "--timeout", 60)
        fleet.stop("store", "c0", "c1")
        shutil.rmtree(tmp_path / "store")
        (tmp_path / "old").rename(tmp_path / "store")
        fleet.start_store()
        start(2)
        fleet.run("price", "set", 0.02, "--timeout", 5)
        file = tmp_path / "b.db"
        assert fleet.run("store", "backup", file).returncode == 4 and not file.exists()
        start(0, 1)
        wait_for(lambda: fleet.run("store", "backup", file).returncode == 0, "the refill")
        fleet.stop("c0", "c1", "c2")
        for number in range(3):
            shutil.rmtree(tmp_path / f"c{number}")
        restore(fleet, file)
        start(0, 1, 2)
        assert "fleet_budget = 0.5" in fleet.tariff("policy", "show", "--timeout", 60)


def test_in_a_move_only_the_store_with_every_change_is_saved_and_no_restore_is_advised(tmp_path):
    with closing(ByHand(tmp_path)) as fleet:
        old, new = fleet.store, f"{fleet.ip}:7440"
        fleet.start_store("--new")
        place = ["--listen", new, "--members", new, "--data", tmp_path / "new"]
        fleet.start("new", "store", "run", *place, "--new")
        fleet.await_log("new", "ready\n")
        start_of_three(fleet, 0, 1, 2)
        fleet.tariff("budget", 0.8, "--timeout", 60)
        file = tmp_path / "b.db"

        def move(number, store):
            fleet.store = store
            fleet.stop(f"c{number}")
            start_of_three(fleet, number)
            fleet.await_log(f"c{number}", "ready\n")

        for number, (whole, lacking) in enumerate([(old, new), (new, old)]):
            move(number, new)
            if whole == new:
                # The refill waits for the last one, which then goes back to watch the old store.
                move(2, new)
                fleet.await_log("c2", "the coordinators that vote")
                fleet.tariff("budget", 0.7, "--timeout", 60)
                move(2, old)
            wait_for(lambda: fleet.run("price", "set", number + 1).returncode == 0, "a change")
            fleet.tariff("store", "backup", file, "--members", whole)
            saved = file.read_bytes()
            refused = fleet.run("store", "backup", file, "--members", lacking)
            assert refused.returncode == 4 and "the store has lost versions" in refused.stderr, refused.stderr
            assert file.read_bytes() == saved


def test_a_rollback_after_a_restore_undoes_the_last_change(control):
    control.tariff("budget", 0.8)
    control.tariff("budget", 0.2)
    control.tariff("store", "backup", control.folder / "backup.db")
    restore(control, control.folder / "backup.db")
    control.tariff("policy", "rollback", "--timeout", 60)
    assert "fleet_budget = 0.8" in control.tariff("policy", "show")


def refill_an_old_disk(control, meanwhile=lambda: None):
    """Returns the version of a cut, the first of two changes that the disk lacks."""
    control.stop("store")
    shutil.copytree(control.folder / "store", control.folder / "old", ignore=shutil.ignore_patterns("*.sock"))
    control.start_store()
    control.tariff("budget", 0.5, "--timeout", 60)
    lost = control.history()[0]["version"]
    control.tariff("price", "set", 0.02)
    control.stop("store")
    meanwhile()
    shutil.rmtree(control.folder / "store")
    (control.folder / "old").rename(control.folder / "store")
    control.start_store()
    assert "fleet_budget = 0.5" in control.tariff("policy", "show", "--timeout", 60)
    return lost


def test_a_rollback_after_a_refill_undoes_the_last_change(control):
    lost = refill_an_old_disk(control)
    wait_for(lambda: len(control.history()) == 4, "the history")
    control.tariff("policy", "rollback")
    now, then = (tomllib.loads(control.tariff("policy", "show", *version)) for version in ([], [lost]))
    assert now == then


def test_a_rollback_after_a_refill_does_not_go_back_to_the_old_disk(control):
    def lose_the_copy_of_the_history():
        state = Path(os.environ["XDG_STATE_HOME"])
        wait_for(lambda: len(list(state.glob("*/*.archive/*history*"))) == 3, "the coordinator's copy")
        shutil.rmtree(next(state.glob("*/*.archive")))

    lost = refill_an_old_disk(control, lose_the_copy_of_the_history)
    for words in (["rollback"], ["rollback", lost], ["show", lost]):
        result = control.run("policy", *words)
        assert (result.returncode, "refilled" in result.stderr) == (2, True), result.stderr


def test_a_coordinators_copy_is_restored_as_a_change(control):
    control.tariff("budget", 0.5)
    kept = int(control.history()[0]["version"])
    assert control.run("policy", "restore", kept + 10**6, "--timeout", 2).returncode != 0
    control.tariff("policy", "restore", kept)
    assert int(control.history()[0]["version"]) > kept + 10**6
    assert "restored from version" in control.tariff("policy", "history")
    assert "fleet_budget = 0.5" in control.tariff("policy", "show")
    control.tariff("budget", 0.6)


def test_the_first_policy_file_is_needed_only_by_a_new_fleet(control):
    first = control.folder / "first.toml"
    first.unlink()
    control.stop("coordinator")
    control.start_coordinator("--policy", first)
    control.tariff("budget", 0.5)

    control.stop("coordinator", "store")
    shutil.rmtree(control.folder / "store")
    control.start_store("--new")
    place = ["--name", "c", "--region", "local", "--listen", control.coordinator, "--store", control.store]
    result = control.run("coordinator", *place, "--certs", control.certs, "--policy", first)
    assert (result.returncode, "first.toml" in result.stderr) == (2, True), result.stderr


def test_an_empty_store_gets_no_first_policy_while_a_coordinator_rejects_connections(control):
    control.stop("coordinator", "store")
    shutil.rmtree(control.folder / "store")
    control.start_store("--new")
    control.await_log("store", "ready\n")
    hidden = f"{control.ip}:7421"
    place = ["--name", "c", "--region", "local", "--listen", control.coordinator, "--store", control.store]
    control.start("coordinator", "coordinator", *place, "--policy", POLICY, "--peers", hidden)
    result = control.run("budget", 0.5, "--timeout", 8)
    assert result.returncode != 0
    wait_for(lambda: hidden in control.run("status", "--timeout", 1).stderr, "the missing one to be named")
    wait_for(lambda: "a backup would lack" in control.run("store", "backup", control.folder / "b.db").stderr)
    control.stop("coordinator")
    control.start_coordinator("--policy", POLICY)


@pytest.mark.parametrize("words", [["policy", "validate", POLICY], ["--help"], ["--version"]])
def test_output_that_cannot_be_written_is_a_failure(words):
    with open("/dev/full", "w") as full:
        result = subprocess.run([TARIFF, *words], stdout=full, stderr=subprocess.PIPE, text=True)
    assert (result.returncode, result.stderr) == (1, "tariff: cannot write to standard output\n")


def test_an_empty_word_is_no_number_and_a_leading_zero_is_not_octal(control):
    before = control.history()
    for words in (["model", "rollback"], ["policy", "rollback"], ["pin", "--if-version"], ["price", "set"]):
        assert control.run(*words, "").returncode == 2, words
    assert control.history() == before
    assert "no version 100;" in control.run("policy", "rollback", "0100").stderr
