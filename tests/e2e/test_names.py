"""Nodes that dial by name, while names are stale or stand for several addresses."""

import socket
import subprocess
import time

from harness import ROOT, wait_for
from name_servers import isolated


def start_control(fleet):
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", ROOT / "tests/net/policy.toml")


def start_relay(fleet, ip, coordinators=None):
    place = ["--name", ip, "--region", "east", "--listen", f"{ip}:7420"]
    fleet.start(ip, "relay", *place, "--coordinators", coordinators or fleet.coordinator)
    fleet.await_log(ip, "ready\n")


def start_matcher(fleet):
    place = ["--region", "east", "--listen", "127.0.0.1:7500"]
    fleet.start("matcher", "matcher", *place, "--coordinators", "up.test:7420")


def links_to(ip, port=7420):
    """The ports that they come from."""
    listed = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", f"{ip}:{port}"], text=True)
    return {line.split()[2] for line in listed.splitlines()}


@isolated
def test_a_link_follows_its_name_though_the_peer_would_keep_it(fleet, names):
    start_control(fleet)
    for ip in ("127.0.7.1", "127.0.7.2"):
        start_relay(fleet, ip)
    names.addresses["up"] = ["127.0.7.1"]
    start_matcher(fleet)
    wait_for(lambda: links_to("127.0.7.1"), "a link")
    names.addresses["up"] = ["127.0.7.2"]
    wait_for(lambda: links_to("127.0.7.2") and not links_to("127.0.7.1"), "the move")


@isolated
def test_a_link_outlives_its_name_and_look_ups_back_off(fleet, names):
    start_control(fleet)
    start_relay(fleet, "127.0.7.1")
    names.addresses["up"] = ["127.0.7.1"]
    start_matcher(fleet)
    link, asked = wait_for(lambda: links_to("127.0.7.1"), "a link"), []
    names.gone.add("up")
    names.ignored = lambda server, name: asked.append(time.monotonic())
    wait_for(lambda: asked and asked[-1] - asked[0] > 7, "more look-ups")
    assert max(later - earlier for earlier, later in zip(asked, asked[1:])) > 2
    assert links_to("127.0.7.1") == link


@isolated
def test_nodes_and_commands_pass_over_an_address_that_accepts_and_hangs(fleet, names):
    start_control(fleet)
    with socket.create_server(("127.0.0.2", 7420)):
        names.addresses["up"] = ["127.0.0.2", fleet.ip]
        fleet.tariff("status", "--coordinators", "up.test:7420")
        start_relay(fleet, "127.0.7.1", "up.test:7420")


@isolated
def test_a_host_that_waits_for_a_place_dials_again(fleet, names):
    start_control(fleet)
    names.addresses["up"] = [fleet.ip]
    start_matcher(fleet)
    place = ["--region", "east", "--class", "unlisted"]
    fleet.start("host", "host", *place, "--ranker", "fennel", "--matchers", "127.0.0.1:7500")

    def lasting_link():
        link = links_to("127.0.0.1", 7500)
        time.sleep(1.5)
        return link & links_to("127.0.0.1", 7500)

    parked = wait_for(lasting_link, "a link that is kept waiting")
    wait_for(lambda: lasting_link() - parked, "another")
