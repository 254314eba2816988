"""A network of a test's own, with its name servers."""

import importlib
import socket
import subprocess
import sys
import threading
from contextlib import closing
from pathlib import Path

import pytest

from by_hand import ByHand
from known_bug import BrokenPromise, promise

EXIT_BROKEN_PROMISE = 42


def isolated(scene):
    """Makes a test that plays the scene in new namespaces, so that no look-up leaves them."""

    def test(tmp_path):
        enter = ["unshare", "-rmn", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
        if subprocess.run([*enter, "true"]).returncode != 0:
            pytest.skip("this system allows no user namespace")
        play = [sys.executable, __file__, scene.__module__, scene.__name__, tmp_path]
        result = subprocess.run([*enter, *play], timeout=300)
        promise(result.returncode != EXIT_BROKEN_PROMISE, "what the scene printed")
        assert result.returncode == 0

    test.scene = scene
    return test


class NameServers:
    """Two of them, for which NAME.test is `addresses[NAME]`, and store-N.test is 127.0.5.N+1."""

    def __init__(self, folder):
        self.ignored = lambda server, name: False
        self.gone = set()
        self.addresses = {f"store-{number}": [f"127.0.5.{number + 1}"] for number in range(5)}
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
            known = name in self.addresses and name not in self.gone
            told = self.addresses[name] if known and question.endswith(b"\0\1\0\1") else []
            record = b"".join(b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(ip) for ip in told)
            head = bytes([0x85, 0x80 if known else 0x83, 0, 1, 0, len(told), 0, 0, 0, 0])
            port.sendto(query[:2] + head + question + record, asker)


if __name__ == "__main__":
    with closing(ByHand(Path(sys.argv[3]))) as own:
        try:
            getattr(importlib.import_module(sys.argv[1]), sys.argv[2]).scene(own, NameServers(own.folder))
        except BrokenPromise as broken:
            print(broken)
            sys.exit(EXIT_BROKEN_PROMISE)
