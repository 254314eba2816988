"""Who may use a plaintext port. The nodes run as root, and callers as other users."""

import grp
import os
import pwd
import socket
import subprocess
import sys
from contextlib import closing
from urllib.request import urlopen

import pytest

from by_hand import ByHand
from example_fleet import ExampleFleet
from harness import BIN, ROOT, wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can call as another user")
NOBODY, DAEMON = pwd.getpwnam("nobody"), pwd.getpwnam("daemon")
UNLISTED = 54321
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


def connect(user, address, interface=b""):
    """A socket belongs to the user who made it."""
    os.seteuid(user)
    try:
        made = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
    finally:
        os.seteuid(0)
    made.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface)
    made.settimeout(60)
    made.connect(address)
    return made


def is_served(user, address, interface=b""):
    with connect(user, address, interface) as connection:
        connection.sendall(HTTP2_PREFACE)
        return connection.recv(1) != b""


@pytest.fixture
def fleet(tmp_path):
    with closing(ByHand(tmp_path)) as made:
        made.start_store("--new")
        made.start_coordinator("--policy", ROOT / "tests/net/policy.toml")
        yield made


def start(fleet, role, *flags):
    place = {
        "gateway": ["--region", "local", "--coordinators", fleet.coordinator],
        "proxy": ["--gateways", f"{fleet.ip}:7409"],
    }
    ports = ["--listen", f"{fleet.ip}:7400", "--http", f"{fleet.ip}:7480"]
    fleet.start(role, role, *place[role], *ports, *flags)
    fleet.await_log(role, "serving gRPC")
    return fleet.ip, 7400


@pytest.mark.parametrize("role", ["gateway", "proxy"])
def test_a_local_user_without_a_key_is_not_served(fleet, role):
    address = start(fleet, role)
    assert is_served(0, address)
    assert not is_served(NOBODY.pw_uid, address)
    assert not is_served(NOBODY.pw_uid, (f"::ffff:{fleet.ip}", 7400))
    fleet.await_log(role, f"user {NOBODY.pw_uid} may not use this plaintext port")


def test_a_caller_that_is_bound_to_the_loopback_interface_is_known(fleet):
    address = start(fleet, "gateway")
    assert is_served(0, address, b"lo")
    assert not is_served(NOBODY.pw_uid, address, b"lo")
    fleet.await_log("gateway", f"user {NOBODY.pw_uid} may not use this plaintext port")


def test_a_request_that_no_plaintext_gateway_takes_names_this_cause_too(tmp_path):
    assert "--local-users" in ByHand(tmp_path).run("rank", "--timeout", 0.1).stderr


def test_named_users_and_a_groups_members_are_served(fleet):
    group = grp.getgrgid(NOBODY.pw_gid).gr_name
    address = start(fleet, "gateway", "--local-users", UNLISTED, "--local-group", group)
    for _ in range(2):
        served = [is_served(user, address) for user in (NOBODY.pw_uid, UNLISTED, DAEMON.pw_uid, UNLISTED + 1)]
        assert served == [True, True, False, False]
    assert is_served(NOBODY.pw_uid, (f"::ffff:{fleet.ip}", 7400))


def test_a_page_tells_another_user_why_it_is_refused(fleet):
    start(fleet, "gateway")
    with connect(NOBODY.pw_uid, (fleet.ip, 7480)) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
        page = connection.makefile("rb").read()
    assert page.startswith(b"HTTP/1.1 403") and b"--local-group" in page and b"tariff_" not in page
    with urlopen(f"http://{fleet.ip}:7480/metrics", timeout=60) as own:
        assert b"tariff_" in own.read()


def test_probes_stay_open_to_all(fleet):
    start(fleet, "gateway", "--probes", f"{fleet.ip}:7481")
    with connect(NOBODY.pw_uid, (fleet.ip, 7481)) as connection:
        connection.sendall(b"GET /live HTTP/1.1\r\n\r\n")
        assert connection.makefile("rb").read().endswith(b"yes\n")


@pytest.mark.parametrize("flag", ["--local-users", "--local-group"])
def test_an_unknown_name_is_an_error(tmp_path, flag):
    result = ByHand(tmp_path).run("proxy", "--gateways", "127.0.0.1:1", flag, "no-such-name")
    assert (result.returncode, "no-such-name" in result.stderr) == (2, True), result.stderr


@pytest.mark.parametrize("kind", ["--ranker", "--models"])
def test_a_host_calls_no_ranker_or_model_server_of_another_user(tmp_path, kind):
    """The stranger serves no method but Describe."""
    stranger = """if True:
        import grpc, os, sys
        from concurrent.futures import ThreadPoolExecutor
        describe = grpc.unary_unary_rpc_method_handler(lambda *_: b"\\n\\1a\\20\\1")
        handler = grpc.method_handlers_generic_handler("tariff.v1.Ranker", {"Describe": describe})
        server = grpc.server(ThreadPoolExecutor(2), [handler])
        os.seteuid(int(sys.argv[2]))
        server.add_insecure_port(sys.argv[1])
        os.seteuid(0)
        server.start()
        server.wait_for_termination()
    """
    with closing(ExampleFleet(tmp_path)) as fleet:
        address = f"{fleet.ip}:7500"
        subprocess.run([BIN / "tariff", "certs", fleet.folder / "certs"], check=True, capture_output=True)
        (tmp_path / "models.toml").write_text(f'[scorers.a]\nserver = "{address}"\n')
        fleet.spawn("stranger", sys.executable, "-c", stranger, address, NOBODY.pw_uid)
        host = BIN / "tariff-host", kind, address if kind == "--ranker" else tmp_path
        fleet.spawn_host(0, *host)
        wait_for(lambda: f"user {NOBODY.pw_uid} listens at {address}" in fleet.host_log(0), "a refusal")
        fleet.spawn_host(1, *host, "--local-users", "nobody")
        called = f"{fleet.ip}:7420" if kind == "--ranker" else "UNIMPLEMENTED"
        wait_for(lambda: called in fleet.host_log(1), "a call")
