"""The folders of released servers and joined hosts open whole. tests/released/record-servers.sh made them."""

import hashlib
import http.client
import json
import re
import ssl
import tarfile
import tomllib
from contextlib import closing

import pytest

from harness import wait_for
from servers import Servers
from test_released_data import Release, assert_holds, recorded_addresses

RECORDED_IPS = {"a": 130, "b": 131, "c": 132, "kept": 140, "revoked": 141}


class ReleasedServers(Servers):
    def ip(self, name):
        return f"127.177.159.{RECORDED_IPS[name]}"


@pytest.mark.parametrize("recorded, names", [("one-server", "a"), ("three-servers", "abc")])
def test_a_fleet_that_lost_power_goes_on_from_its_folders(tmp_path, monkeypatch, recorded, names):
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    with tarfile.open(Release("0.6.0").folder / f"{recorded}.tar.xz") as archive:
        archive.extractall(tmp_path)
    # The manual's step for a copy of the only voter's folder.
    (tmp_path / "a/sole-voter").unlink(missing_ok=True)
    with recorded_addresses("servers"), closing(ReleasedServers(tmp_path)) as fleet:
        for name in names:
            fleet.restart(name)
        for name in "kept", "revoked":
            fleet.host(name, "--join", fleet.ip("a"))
        for name in names:
            fleet.await_answer(name)
        assert fleet.failure("revoked")[0] == 7
        shown = wait_for(lambda: fleet.run("a", "policy", "show").stdout, "the policy")
        assert_holds(tomllib.loads(shown), tomllib.loads((tmp_path / "shown.toml").read_text()))
        history = json.loads(fleet.tariff("a", "policy", "history", "--json"))["entries"]
        assert_holds(history, json.loads((tmp_path / "history.json").read_text())["entries"])
        machines = fleet.tariff("a", "machines", "list")
        assert machines.split() == (tmp_path / "machines.txt").read_text().split()
        fleet.tariff("a", "budget", 0.2, "--kw", "--region", "local")


def field(number: int, value: bytes) -> bytes:
    size = bytes([len(value)]) if len(value) < 128 else bytes([len(value) & 0x7F | 0x80, len(value) >> 7])
    return bytes([number << 3 | 2]) + size + value


def fields(message: bytes):
    """The number, the value and the encoding of each field of a small protobuf message."""
    while message:
        end = 2 if message[1] < 128 else 3
        size = message[1] & 0x7F | (message[2] << 7 if end == 3 else 0)
        size = size if message[0] & 7 == 2 else 0
        yield message[0] >> 3, message[end:end + size], message[:end + size]
        message = message[end + size:]


def sync_as_a_host_of_0_6_0(fleet: Servers, server: str, host: str) -> None:
    """It shows no part, and keeps only the first eight fields of a machine."""
    password = re.search(rb'password: "(\w+)"', (fleet.folder / host / "identity").read_bytes())[1]
    context = ssl.create_default_context(cafile=fleet.folder / host / "certs/authority.crt")
    context.check_hostname = False

    def sync(kept: bytes) -> bytes:
        digest = hashlib.sha256(kept).hexdigest().encode()
        link = http.client.HTTPSConnection(fleet.ip(server), 7470, timeout=30, context=context)
        with closing(link):
            link.request("POST", "/tariff/join/1", field(1, password) + field(5, field(1, digest)))
            return b"".join(value for number, value, _ in fields(link.getresponse().read()) if number == 4)

    def known(machine: bytes) -> bytes:
        return field(2, b"".join(whole for number, _, whole in fields(machine) if number <= 8))

    sync(b"".join(known(value) if number == 2 else whole for number, value, whole in fields(sync(b""))))


def test_a_restarted_server_hears_a_host_of_0_6_0_after_a_revocation(tmp_path):
    with closing(Servers(tmp_path)) as fleet:
        fleet.found("a")
        for name in "kept", "revoked":
            fleet.host(name, *fleet.through("a", "host"))
            fleet.await_log(name, "joined as")
        fleet.tariff("a", "machines", "revoke", "host", "revoked", "--timeout", 60)
        fleet.kill("a", "kept", "revoked")
        fleet.restart("a")
        fleet.await_log("a", "It does not hear any of its hosts")
        sync_as_a_host_of_0_6_0(fleet, "a", "kept")
        assert fleet.change("a", 2900, "--timeout", 60).returncode == 0
