"""What every daemon must bear from the machine around it."""

import contextlib
import dataclasses
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
from pathlib import Path

import pytest

from harness import Fleet, is_running, popen, wait_for

SCENARIO = """
seed = 1
duration_s = 3600
deadline_ms = 2000
regions.east = { hosts = { gen2 = 2 }, rate = 50 }
"""


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    started = Fleet(tmp_path_factory.mktemp("fleet"), SCENARIO)
    yield started
    started.close()


def copy_of(fleet, node, port, *flags, **changes):
    """A node like another, on ports of its own, with some flags' values changed."""
    address, http = f"{fleet.ip}:{port}", f"{fleet.ip}:{port + 1}"
    changes = {"--listen": address, "--http": http} | {f"--{key}": value for key, value in changes.items()}
    command = [changes.get(before, word) for before, word in zip([None, *node.command], node.command)]
    return dataclasses.replace(node, name=f"extra-{port}", kind="extra", address=address, http=http,
                               log=str(fleet.folder / f"extra-{port}.log"), command=[*command, *flags])


def is_answered(fleet, gateway):
    return fleet.tariff("rank", "--gateways", gateway.address, "--surface", "feed", "--features", "99,99,1",
                        *(["--tls"] if "--tls" in gateway.command else []), check=False).returncode == 0


def handshake(fleet, node, protocols):
    context = ssl.create_default_context(cafile=fleet.certs / "ca.crt")
    context.load_cert_chain(fleet.certs / "client.crt", fleet.certs / "client.key")
    context.set_alpn_protocols(protocols)
    host, port = node.address.split(":")
    plain = socket.create_connection((host, int(port)))
    with context.wrap_socket(plain, server_hostname="localhost") as link:
        return link.selected_alpn_protocol(), link.getpeercert()


def expiry(node, labels):
    found = re.search(rf"^tariff_certificate_expiry_timestamp_seconds{{{labels}}} (\S+)", node.get(), re.M)
    return found and (float(found[1]) - time.time()) / 86400


def issue(folder, name, days):
    subprocess.run(["openssl", "req", "-x509", "-key", f"{name}.key", "-out", f"{name}.crt",
                    "-days", str(days), "-subj", f"/OU={name}/CN={days}", "-CA", "ca.crt", "-CAkey", "ca.key",
                    "-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE"],
                   cwd=folder, check=True, capture_output=True)


def test_a_hangup_ends_no_role(fleet):
    for kind in ("gateway", "matcher", "coordinator", "host"):
        node = fleet.find(kind)[0]
        node.stop()
        node.command = ["env", "--default-signal=HUP", *node.command]
        fleet.start(node)
        node.send_signal(signal.SIGHUP)
        time.sleep(0.05)
        assert is_running(node.pid), kind


def test_a_gateway_whose_output_is_stalled_serves_and_exits(fleet):
    node = copy_of(fleet, fleet.find("gateway")[0], 12000, "--tls", number="7")
    never_read, full = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while os.write(full, b"x"):
            pass
    os.set_blocking(full, True)
    process = popen(node.command, stdout=full, stderr=full)
    wait_for(lambda: is_answered(fleet, node), "an answer")
    process.terminate()
    assert process.wait(60) == 0
    os.close(never_read)
    os.close(full)


def test_a_certificates_end_is_announced_and_its_renewal_taken_up(fleet):
    certs = shutil.copytree(fleet.certs, fleet.folder / "short-certs")
    issue(certs, "router", days=2)
    node = copy_of(fleet, fleet.find("gateway")[0], 12010, "--tls", number="8", certs=str(certs))
    fleet.start(node)
    wait_for(lambda: "router.crt: the certificate or its authority's expires" in Path(node.log).read_text())
    assert expiry(node, 'of="router"') == pytest.approx(2, abs=0.1)
    issue(certs, "router", days=90)
    wait_for(lambda: (("commonName", "90"),) in handshake(fleet, node, ["h2"])[1]["subject"], "the renewal")
    assert expiry(node, 'of="router"') == pytest.approx(90, abs=0.1)
    assert is_answered(fleet, node)


def test_matchers_export_when_their_hosts_certificates_end(fleet):
    certs = shutil.copytree(fleet.certs, fleet.folder / "host-certs")
    issue(certs, "host", days=3)
    host, matcher = fleet.find("host")[0], fleet.find("matcher")[0]
    host.stop()
    host.command = copy_of(fleet, host, 12030, certs=str(certs)).command
    fleet.start(host)
    wait_for(lambda: expiry(matcher, 'of="host"') < 4, "the end")
    issue(certs, "host", days=60)
    wait_for(lambda: 59 < expiry(matcher, 'of="host"') < 61, "the renewal")


def test_a_router_is_ready_only_once_its_matcher_serves_too(fleet):
    seed = fleet.find("matcher")[0].address
    node = copy_of(fleet, fleet.find("gateway")[0], 12040, "--matcher-listen", f"{fleet.ip}:12042",
                   "--probes", f"{fleet.ip}:12043", "--seeds", seed, number="10")
    node.command[node.command.index("gateway")] = "router"
    probes = dataclasses.replace(node, http=f"{fleet.ip}:12043")
    coordinators = fleet.find("coordinator")
    try:
        # Its gateway can start from the seed, but its matcher must read the version.
        for coordinator in coordinators:
            coordinator.send_signal(signal.SIGSTOP)
        fleet.start(node, wait=False)
        wait_for(lambda: is_answered(fleet, node), "an answer")
        wait_for(lambda: "\ntariff_serving 1\n" in node.get(), "its gateway")
        with pytest.raises(urllib.error.HTTPError, match="503"):
            probes.get("/ready")
        assert "ready" not in Path(node.log).read_text().splitlines()
    finally:
        for coordinator in coordinators:
            coordinator.send_signal(signal.SIGCONT)
    wait_for(lambda: "ready" in Path(node.log).read_text().splitlines(), "its matcher")
    probes.get("/ready")
    node.stop(signal.SIGTERM)


def test_the_grpc_port_chooses_http2_in_either_order(fleet):
    node = copy_of(fleet, fleet.find("gateway")[0], 12020, "--tls", number="9")
    fleet.start(node)
    for offer in (["h2", "http/1.1"], ["http/1.1", "h2"]):
        assert handshake(fleet, node, offer)[0] == "h2"


@pytest.mark.parametrize("kind", ["gateway", "matcher", "coordinator", "host"])
def test_two_nodes_with_one_identity_are_both_told(fleet, kind):
    first = fleet.find(kind)[1]
    second = copy_of(fleet, first, 12100 + 2 * len(fleet.nodes), ledger=str(fleet.folder / "second.ledger"))
    fleet.start(second, wait=False)
    for node in (first, second):
        wait_for(lambda: "has the same identity as this one" in Path(node.log).read_text(), node.name)
    assert "\ntariff_duplicate_identity 1\n" in first.get()
    second.stop()
    # It has been restarted, which is not the same.
    assert "same identity" not in Path(fleet.find(kind)[0].log).read_text()
