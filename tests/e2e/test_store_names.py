"""Members that are known by name, in a network of their own whose name servers fail."""

import os
import shutil
import signal
import time
from pathlib import Path

from harness import ROOT, wait_for
from name_servers import isolated

MEMBERS = [f"store-{number}.test:7430" for number in range(3)]


def start(fleet, members, number, *flags):
    place = ["--listen", members[number], "--members", fleet.store, "--data", fleet.folder / str(number)]
    fleet.start(f"store{number}", "store", "run", *place, *flags)


def children(pid):
    return map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())


def create(fleet, members, *more_hosts):
    shutil.rmtree(fleet.certs)
    hosts = [member.split(":")[0] for member in members]
    fleet.tariff("certs", fleet.certs, "--hosts", ",".join([*hosts, *more_hosts]))
    fleet.store = ",".join(members)
    for number in range(len(members)):
        start(fleet, members, number, "--new")
    for number in range(len(members)):
        fleet.await_log(f"store{number}", "ready\n")


@isolated
def test_a_name_that_gets_no_reply_holds_up_no_change(fleet, names):
    create(fleet, MEMBERS)
    fleet.stop("store2")
    names.ignored = lambda server, name: name == "store-2"
    fleet.start_coordinator("--policy", ROOT / "tests/net/policy.toml")
    wait_for(lambda: fleet.run("budget", 0.5).returncode == 0)
    for step in range(10):
        fleet.tariff("price", "set", step + 1, "--timeout", 8)
        time.sleep(0.3)


@isolated
def test_a_dead_first_name_server_hides_no_member_and_stops_no_rejoin(fleet, names):
    create(fleet, MEMBERS)
    names.ignored = lambda server, name: server == 1
    assert "silent" not in fleet.tariff("store", "status")
    fleet.stop("store0")
    start(fleet, MEMBERS, 0)
    fleet.await_log("store0", "current, and voting")


@isolated
def test_a_member_rejoins_while_the_name_of_another_is_gone(fleet, names):
    members = [*MEMBERS, "store-3.test:7430", "store-4.test:7430"]
    create(fleet, members)
    names.gone.add("store-4")
    fleet.stop("store4", "store0")
    began = time.monotonic()
    start(fleet, members, 0)
    fleet.await_log("store0", "current, and voting")
    assert time.monotonic() - began < 25


@isolated
def test_one_name_for_all_members_outlives_the_first(fleet, names):
    names.addresses["all"] = [f"127.0.5.{number}" for number in (1, 2, 3)]
    create(fleet, MEMBERS, "all.test")
    fleet.store = "all.test:7430"
    fleet.start_coordinator("--policy", ROOT / "tests/net/policy.toml")
    fleet.tariff("budget", 0.5)
    for pid in children(fleet.pid("store0")):
        os.kill(pid, signal.SIGSTOP)
    wait_for(lambda: fleet.run("budget", 0.6).returncode == 0, "a change")
    fleet.tariff("store", "backup", fleet.folder / "backup")
