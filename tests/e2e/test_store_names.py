"""Members that are known by name, in a network of their own whose name servers fail."""

import shutil
import socket
import subprocess
import sys
import threading
import time
from contextlib import closing
from pathlib import Path

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for

MEMBERS = [f"store-{number}.test:7430" for number in range(3)]


def isolated(scene):
    """Makes a test that plays the scene in new namespaces, so that no look-up leaves them."""

    def test(tmp_path):
        enter = ["unshare", "-rmn", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
        if subprocess.run([*enter, "true"]).returncode != 0:
            pytest.skip("this system allows no user namespace")
        result = subprocess.run([*enter, sys.executable, __file__, scene.__name__, tmp_path], timeout=300)
        assert result.returncode == 0

    test.scene = scene
    return test


class NameServers:
    """Two of them, for which store-N.test is 127.0.5.N+1."""

    def __init__(self, folder):
        self.ignored = lambda server, name: False
        self.gone = set()
        for server in (1, 2):
            port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            port.bind((f"127.0.6.{server}", 53))
            threading.Thread(target=self.serve, args=(server, port), daemon=True).start()
        (folder / "resolv.conf").write_text("nameserver 127.0.6.1\nnameserver 127.0.6.2\n")
        subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)

    def serve(self, server, port):
        while True:
            query, asker = port.recvfrom(512)
            question = query[12:query.index(0, 12) + 5]
            name = question[1:1 + question[0]].decode()
            if self.ignored(server, name):
                continue
            known = name.startswith("store-") and name not in self.gone
            record = b""
            if known and question.endswith(b"\0\1\0\1"):
                record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + bytes([127, 0, 5, int(name[-1]) + 1])
            head = bytes([0x85, 0x80 if known else 0x83, 0, 1, 0, bool(record), 0, 0, 0, 0])
            port.sendto(query[:2] + head + question + record, asker)


def start(fleet, members, number, *flags):
    place = ["--listen", members[number], "--members", fleet.store, "--data", fleet.folder / str(number)]
    fleet.start(f"store{number}", "store", "run", *place, *flags)


def create(fleet, members):
    shutil.rmtree(fleet.certs)
    fleet.tariff("certs", fleet.certs, "--hosts", ",".join(member.split(":")[0] for member in members))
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


if __name__ == "__main__":
    with closing(ByHand(Path(sys.argv[2]))) as own:
        globals()[sys.argv[1]].scene(own, NameServers(own.folder))
