"""Debian's nginx in front of gateways: with its stock settings, and with the example's."""

import socket
import ssl

import grpc
import pytest

from example_fleet import EXAMPLES
from harness import wait_for
from service_fleet import POLICY, ServiceFleet, listens, start_nginx

# Nothing listens there, so a gateway that is given it never reaches the fleet.
NOWHERE = 7429


@pytest.fixture
def fleet(tmp_path):
    started = ServiceFleet(tmp_path)
    try:
        started.start_routers(POLICY, "--tls", "--plain-networks", "127.0.0.0/8")
        started.add_replica()
        yield started
    finally:
        started.close()


def example(fleet):
    text = (EXAMPLES / "http-service/nginx.conf").read_text().replace("/etc/tariff/certs", str(fleet.certs))
    for old, port in [("2:7480", 7481), ("2:7400", 7401), ("1:7480", 7480), ("1:7400", 7400)]:
        text = text.replace(f"10.0.0.{old}", f"{fleet.ip}:{port}")
    # As its comment says, for this policy's deadline.
    return text.replace("10.0.0.9", fleet.ip).replace("proxy_read_timeout 1s", "proxy_read_timeout 4s")


def stock(fleet):
    return (f"upstream both {{ server {fleet.ip}:7480; server {fleet.ip}:7481; }}\n"
            f"server {{ listen {fleet.ip}:8080; location / {{ proxy_pass http://both; }} }}\n")


@pytest.mark.parametrize("settings, body", [(stock, None), (example, b"posted")])
def test_callers_get_answers_while_a_gateway_is_cut_off(fleet, settings, body):
    ports = ["--listen", f"{fleet.ip}:7401", "--listen-http", f"{fleet.ip}:7481"]
    fleet.start("lost", "gateway", "--region", "local", "--coordinators", f"{fleet.ip}:{NOWHERE}", *ports)
    wait_for(lambda: listens(fleet.ip, 7481), "the second gateway")
    start_nginx(fleet, 8080, settings(fleet))
    replies = [fleet.ask("/", body, f"{fleet.ip}:8080") for _ in range(20)]
    assert {(reply.status, reply.body.partition(b"\n")[2]) for reply in replies} == {(200, body or b"")}
    assert all(reply.headers["X-Tariff-Depth"] for reply in replies)


def test_callers_get_answers_while_a_gateway_drains(fleet):
    fleet.add_gateway(1)
    fleet.await_log("gateway1", "ready\n")
    start_nginx(fleet, 8080, example(fleet))
    statuses = [fleet.ask("/", b"posted", f"{fleet.ip}:8080").status for _ in range(10)]
    gateway = fleet._nodes["gateway1"]
    gateway.terminate()
    while gateway.poll() is None:
        statuses.append(fleet.ask("/", b"posted", f"{fleet.ip}:8080").status)
    assert set(statuses) == {200} and gateway.returncode == 0


def test_grpc_passes_with_the_stock_tls_of_nginx(fleet):
    start_nginx(fleet, 8080, example(fleet))
    with grpc.insecure_channel(f"{fleet.ip}:8081", options=[("grpc.enable_http_proxy", 0)]) as channel:
        packed = b"GET /grpc HTTP/1.1\r\n\r\n"
        # A RankRequest with only a payload, which is field 6.
        request = bytes([6 << 3 | 2, len(packed)]) + packed
        response = channel.unary_unary("/tariff.v1.Ranking/Rank")(request, 30)
    assert b"/grpc?depth=100\n" in response


def test_only_callers_may_use_tls_1_2_and_only_with_sound_ciphers(fleet):
    def version(port, credential, ciphers="DEFAULT"):
        context = ssl.create_default_context(cafile=fleet.certs / "ca.crt")
        context.load_cert_chain(fleet.certs / f"{credential}.crt", fleet.certs / f"{credential}.key")
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(ciphers)
        try:
            with socket.create_connection((fleet.ip, port), 30) as plain:
                with context.wrap_socket(plain, server_hostname="router.tariff") as link:
                    return link.version()
        except (ssl.SSLError, ConnectionError):
            return None

    fleet.add_gateway(1, "--tls")
    fleet.await_log("gateway1", "ready\n")
    assert version(7400, "client") == version(7481, "client") == "TLSv1.2"
    assert version(7400, "client", "ECDHE-ECDSA-AES128-SHA") is None
    assert version(7410, "router") is None
