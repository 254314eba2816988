"""A fleet that grows from one `tariff server` to three, and loses some."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import wait_for
from servers import CAPPED, POLICY, Load, Servers

pytestmark = pytest.mark.faults


@pytest.fixture
def fleet(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Servers]:
    """It has grown under load. The hosts joined its first server, whose folder of then is in `alone`."""
    made = Servers(tmp_path, getattr(request, "param", POLICY))
    try:
        made.found("a")
        for name in "h1", "h2":
            made.host(name, *made.through("a", "host"))
        for name in "h1", "h2":
            made.await_log(name)
        made.await_answer("a")
        shutil.copytree(tmp_path / "a", tmp_path / "alone", ignore=shutil.ignore_patterns("*.part", "*.tmp"))
        (tmp_path / "mark").hardlink_to(tmp_path / "a/sole-voter")
        with Load(made, "a") as load:
            made.join("b", "a")
            made.await_answer("b")
            made.join("c", "b")
            made.await_answer("c")
            made.await_voters("a", "b", "c")
        assert load.answered > 0 and not load.failures
        yield made
    finally:
        made.close()


def await_change(fleet: Servers, server: str, deadline_ms: int) -> None:
    wait_for(lambda: fleet.change(server, deadline_ms).returncode == 0, "a change")


def test_one_is_killed_and_returns_with_an_old_folder_and_another_dies_for_good(fleet: Servers) -> None:
    assert fleet.change("a", 2900).returncode == 0
    with Load(fleet, "b", "c") as load:
        fleet.kill("a")
        assert "deadline_ms = 2900" in fleet.tariff("b", "policy", "show")
        await_change(fleet, "b", 2800)
        fleet.kill("h1")
        fleet.host("h1", "--join", fleet.ip("a"))
        fleet.host("h3", *fleet.through("c", "host"))
        fleet.await_log("h1")
        fleet.await_log("h3")

        shutil.rmtree(fleet.folder / "a")
        (fleet.folder / "alone").rename(fleet.folder / "a")
        fleet.restart("a")
        fleet.await_answer("a")
        fleet.await_voters("a", "b", "c")
    assert load.answered > 0 and not load.failures
    assert "h3" in fleet.tariff("a", "machines", "list")

    with Load(fleet, "a", "c") as load:
        fleet.kill("b")
        assert "deadline_ms = 2800" in fleet.tariff("a", "policy", "show")
        await_change(fleet, "a", 2700)
        fleet.tariff("c", "machines", "revoke", "server", "b")
        fleet.await_voters("a", "c")
        assert "deadline_ms = 2700" in fleet.tariff("c", "policy", "show")
        fleet.tariff("c", "retire", "b/matcher")
    assert load.answered > 0 and not load.failures
    fleet.restart("b")
    assert fleet.failure("b")[0] == 7


def test_a_copy_of_the_only_voters_folder_takes_no_change_while_the_others_are_down(fleet: Servers) -> None:
    assert fleet.change("a", 2900).returncode == 0
    fleet.kill("a", "b", "c")
    # In place, so that every file which is in both keeps its inode.
    for kept in "store", "coordinator":
        shutil.rmtree(fleet.folder / "a" / kept)
    shutil.copytree(fleet.folder / "alone", fleet.folder / "a", dirs_exist_ok=True)
    fleet.restart("a")
    fleet.await_log("a", "waits to hear from the others")
    assert fleet.change("a", 2800, "--timeout", 1).returncode == 4
    for name in "b", "c":
        fleet.restart(name)
    fleet.await_answer("a")
    wait_for(lambda: fleet.run("a", "policy", "show").returncode == 0, "a majority")
    assert "deadline_ms = 2900" in fleet.tariff("a", "policy", "show")


def put_back_snapshot(fleet: Servers) -> None:
    """As when the first server's whole disk goes back, so that its mark is the very file that it had."""
    shutil.rmtree(fleet.folder / "a")
    (fleet.folder / "alone").rename(fleet.folder / "a")
    (fleet.folder / "mark").replace(fleet.folder / "a/sole-voter")
    fleet.restart("a")


def test_a_snapshot_of_the_only_voter_takes_no_change_before_or_after_it_hears_a_host(fleet: Servers) -> None:
    assert fleet.change("a", 2900).returncode == 0
    wait_for(lambda: (fleet.folder / "h1/registry").read_text().count("votes") == 3, "the host's news")
    wait_for(lambda: fleet.ip("c") in (fleet.folder / "h1/part").read_text(), "the host's part")
    fleet.kill("a", "b", "c", "h1", "h2")
    put_back_snapshot(fleet)
    fleet.await_log("a")
    wait_for(lambda: "does not hear any of its hosts" in fleet.run("a", "status").stdout, "the wait")
    assert fleet.change("a", 2800, "--timeout", 1).returncode == 4
    fleet.host("h1", "--join", fleet.ip("a"))
    fleet.await_log("a", "waits to hear from the others")
    assert fleet.change("a", 2800, "--timeout", 1).returncode == 4
    assert "ready\n" not in fleet.log("h1")
    for name in "b", "c":
        fleet.restart(name)
    fleet.await_answer("a")
    assert "deadline_ms = 2900" in fleet.tariff("a", "policy", "show", "--timeout", 60)


def test_a_change_that_such_a_snapshot_took_on_an_operators_word_is_lost_only_by_a_choice(
    fleet: Servers,
) -> None:
    assert fleet.change("a", 2900).returncode == 0
    fleet.kill("a", "b", "c", "h1", "h2")
    put_back_snapshot(fleet)
    fleet.await_log("a")
    fleet.tariff("a", "machines", "recover", "--accept-loss")
    await_change(fleet, "a", 2800)
    for name in "b", "c":
        fleet.restart(name)
    for name in "a", "b", "c":
        wait_for(lambda name=name: "the other history has" in fleet.run(name, "status").stdout, "the choice")
    assert fleet.change("b", 2700, "--timeout", 1).returncode != 0


def test_without_a_majority_changes_are_refused_until_lost_servers_are_replaced(fleet: Servers) -> None:
    assert fleet.change("a", 2900).returncode == 0
    fleet.kill("a", "b")
    refused = fleet.run("c", "machines", "revoke", "host", "h1", "--timeout", 1)
    assert refused.returncode == 4 and "no majority of the servers" in refused.stderr
    assert fleet.change("c", 2800, "--timeout", 1).returncode in (4, 5)
    fleet.await_answer("c")

    for name in "a", "b":
        shutil.rmtree(fleet.folder / name)
    fleet.join("a", "c")
    fleet.await_log("a", "no majority of the servers")
    fleet.kill("a")
    # More than the third server takes at once.
    for number in range(10):
        fleet.host(f"new{number}", *fleet.through("c", "host"))
    for name in "a", "b":
        fleet.join(name, "c", "--replace")
        fleet.await_log(name, "joined as")
    fleet.await_log("b", "waits to hear from the others")
    wait_for(lambda: "(2 of 3 voting)" in fleet.run("c", "status", "--timeout", 1).stderr, "the status")
    assert fleet.change("c", 2800, "--timeout", 1).returncode in (4, 5)
    fleet.tariff("c", "machines", "recover", "--accept-loss", "--timeout", 60)
    fleet.await_answer("a")
    fleet.await_voters("a", "b", "c")
    assert "deadline_ms = 2900" in fleet.tariff("a", "policy", "show")
    assert "host    h1                       joined" in fleet.tariff("b", "machines", "list")
    await_change(fleet, "b", 2700)


def test_recover_ends_the_wait_for_a_folder_that_was_lost_in_a_power_cut(fleet: Servers) -> None:
    await_change(fleet, "a", 2900)
    fleet.kill("a", "b", "c")
    shutil.rmtree(fleet.folder / "c")
    for name in "a", "b":
        fleet.restart(name)
    fleet.join("c", "a", "--replace")
    wait_for(lambda: "folder was lost" in fleet.run("a", "machines", "recover").stdout, "the wait")
    fleet.tariff("a", "machines", "recover", "--accept-loss", "--timeout", 60)
    assert "deadline_ms = 2900" in fleet.tariff("a", "policy", "show", "--timeout", 60)
    await_change(fleet, "a", 2800)
    wait_for(lambda: "no server waits" in fleet.run("a", "machines", "recover").stderr, "the wait's end")


def test_a_power_cut_just_after_a_spare_has_revoked_a_voter_needs_no_operator(fleet: Servers) -> None:
    fleet.join("d", "a")
    fleet.await_log("d")
    fleet.kill("c")
    fleet.tariff("d", "machines", "revoke", "server", "c", "--timeout", 60)
    fleet.kill("a", "b", "d")
    knows = [name for name in "abd" if "revoked" in fleet.tariff(name, "machines", "list")]
    assert "d" in knows and len(knows) > 1
    for name in "abd":
        fleet.restart(name)
    await_change(fleet, "a", 2900)


@pytest.mark.parametrize("fleet", [CAPPED], indirect=True, ids=["capped"])
def test_a_revoked_server_stops_and_a_fourth_takes_its_vote(fleet: Servers) -> None:
    fleet.join("d", "c")
    fleet.await_answer("d")
    assert fleet.change("a", 2900).returncode == 0
    with Load(fleet, "b", "c", "d") as load:
        said = fleet.tariff("b", "machines", "revoke", "server", "a")
        assert "tariff retire a/matcher" in said and "tariff certs --callers" in said
        code, log = fleet.failure("a")
        assert code == 7 and "has been revoked" in log
        fleet.await_voters("b", "c", "d")
        assert "deadline_ms = 2900" in fleet.tariff("d", "policy", "show")
        await_change(fleet, "d", 2800)
    assert load.answered > 0 and not load.failures
    fleet.restart("a")
    assert fleet.failure("a")[0] == 7
    assert fleet.run("a", "status", "--coordinators", f"{fleet.ip('b')}:7471").returncode == 7


@pytest.mark.parametrize("fleet", [CAPPED], indirect=True, ids=["capped"])
def test_revoking_a_dead_voter_sets_none_of_a_cap_aside_for_unknown_hosts(fleet: Servers) -> None:
    wait_for(lambda: "c/matcher" in fleet.run("a", "status", "--hosts").stdout, "the third matcher")
    # By then the stored census counts it.
    time.sleep(4)
    fleet.kill("c")
    fleet.tariff("a", "machines", "revoke", "server", "c")
    fleet.await_voters("a", "b")
    await_change(fleet, "b", 2800)
    status = fleet.tariff("a", "status", "--hosts")
    assert "unknown" not in status, status
