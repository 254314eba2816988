"""Changing a running fleet's policy, and who may."""

import concurrent.futures
import json
import os
import select
import shutil
import signal
import socket
import socketserver
import ssl
import struct
import subprocess
import threading
from pathlib import Path

import pytest

from harness import ROOT, TARIFF, wait_for
from operating import ROOMY_FLAGS, ROOMY_FLEET, ask, await_deepest, await_status, edited_policy, region_of


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(ROOMY_FLEET, ROOMY_FLAGS)


def last_change(fleet):
    return ask(fleet, "policy", "history")["entries"][0]["change"]


def test_files_are_checked_and_compared_without_a_fleet(tmp_path):
    def run(*arguments):
        return subprocess.run([TARIFF, "policy", *arguments], capture_output=True, text=True, env={})

    example, edited = ROOT / "deploy" / "policy.toml", tmp_path / "edited.toml"
    assert "25 depths, 2 regions, 260 hosts" in run("validate", example).stdout
    assert "1 region, 2 hosts" in run("validate", ROOT / "examples/python/policy.toml").stdout
    edited.write_text(example.read_text().replace("budget = 0.8", "budget = 0.7"))
    diff = run("diff", edited, "--base", example, "--check")
    assert (diff.returncode, diff.stdout.splitlines()[0]) == (3, "~ regions.west.budget = 0.8 -> 0.7")
    assert run("diff", example, "--base", example, "--check").returncode == 0
    edited.write_text(example.read_text().replace("deadline_ms = 180", "deadline_ms = 0"))
    rejected = run("validate", edited)
    assert rejected.returncode == 2 and f"{edited}:3: deadline_ms: must be from 1" in rejected.stderr
    assert run("show").returncode == run("nonsense").returncode == 2


def test_a_change_reaches_answers_and_is_rolled_back_as_a_new_version(fleet):
    fleet.tariff("certs", fleet.certs, "--operators", "ada")
    first = ask(fleet, "policy", "show")
    path = edited_policy(fleet, lambda text: 'disabled = ["medium", "large"]\n' + text)
    assert [each["path"] for each in ask(fleet, "policy", "diff", path)["differences"]] == ["disabled"]
    fleet.tariff("policy", "apply", path, "--dry-run")
    assert ask(fleet, "policy", "show") == first

    version = ask(fleet, "policy", "apply", path, "--wait", "--as", "ada", "-m", "a bad model")["version"]
    answer = await_deepest(fleet)
    assert answer["depth"].endswith("_none") and int(answer["version"]) >= int(version)
    change = last_change(fleet)
    assert (change["version"], change["reason"]) == (version, "a bad model") and "ada" in change["author"]

    assert int(ask(fleet, "policy", "rollback", "--wait")["version"]) > int(version)
    assert ask(fleet, "policy", "show")["policy"] == first["policy"]
    assert "large" in await_deepest(fleet)["depth"]
    assert last_change(fleet)["reason"] == "rollback to version 1"
    assert "disabled" in fleet.tariff("policy", "show", version).stdout


def test_a_command_that_changes_nothing_says_so_and_hides_no_change_from_rollback(fleet):
    assert "changes nothing" in fleet.tariff("unpin").stdout
    assert fleet.tariff("policy", "rollback", check=False).returncode == 2
    fleet.tariff("price", "set", 0.5, "--region", "east")
    fleet.tariff("drain", "west")
    before = ask(fleet, "policy", "show")["policy"]
    assert "changes nothing" not in fleet.tariff("budget", 0.5).stdout
    for arguments, caveat in (
        (("budget", 0.5), ""),
        (("price", "clear"), "leaves the price floor on east/*\n"),
        (("undrain", "west/gen2/0"), "leaves the drain of west\n"),
    ):
        assert fleet.tariff(*arguments).stdout.startswith(caveat + "This changes nothing.")
    fleet.tariff("policy", "rollback")
    assert ask(fleet, "policy", "show")["policy"] == before


def test_the_demos_settings_reach_the_store(fleet):
    shell = ["sh", "-c", '. "$0" && tariff store status', fleet.folder / "fleet" / "env"]

    def status():
        return subprocess.run(shell, capture_output=True, text=True, env={}, check=True).stdout

    # A guard learns that its etcd leads a moment after it learns of the quorum.
    wait_for(lambda: "leading" in status(), "a leader")


def test_a_command_that_waits_for_a_paused_store_points_to_it(fleet):
    guards = [Path(f"/proc/{node.pid}") for node in fleet.find("store")]
    lists = [path for guard in guards for path in guard.glob("task/*/children")]
    etcds = [int(pid) for path in lists for pid in path.read_text().split()]
    for pid in etcds:
        os.kill(pid, signal.SIGSTOP)
    try:
        result = fleet.tariff("budget", 0.5, "--timeout", 3, check=False)
    finally:
        for pid in etcds:
            os.kill(pid, signal.SIGCONT)
    assert result.returncode == 4 and "store" in result.stderr


def test_a_bad_change_stores_nothing(fleet):
    def spoil(text):
        return text.replace("deadline_ms = 1000", "deadline_ms = 500").replace("lanes = 1", "lanes = 0")

    for arguments in (
        ("policy", "apply", edited_policy(fleet, spoil)),
        ("policy", "rollback"),
        ("policy", "rollback", 99999),
        ("budget", "nan"),
        ("budget", 0.5, "--region", "north"),
        ("budget", 0.5, "--region", ""),
        ("price", "set", "inf"),
        ("drain", "east", "east/gen2/99"),
        ("drain", "east", "west"),
        ("pin", "deepest"),
    ):
        result = fleet.tariff(*arguments, check=False)
        assert result.returncode == 2 and result.stderr, arguments
    assert "for a half, give 0.5" in fleet.tariff("budget", "50%", check=False).stderr
    assert last_change(fleet)["version"] == "1"


def test_applying_and_rolling_back_keep_emergency_settings(fleet):
    path = edited_policy(fleet, lambda text: text.replace("deadline_ms = 1000", "deadline_ms = 900"))
    for arguments in (("pin",), ("drain", "west"), ("price", "set", 0.5, "--class", "gen2")):
        fleet.tariff(*arguments)
    assert len(ask(fleet, "policy", "apply", path)["kept"]) == 3
    assert len(ask(fleet, "policy", "rollback", 1)["kept"]) == 3
    policy = ask(fleet, "policy", "show")["policy"]
    assert (policy["deadline_ms"], policy["pinned_depth"], policy["drained"]) == (1000, "200_none", ["west"])
    fleet.tariff("policy", "apply", path, "--exact")
    fleet.tariff("policy", "diff", path, "--exact", "--check")


def test_an_old_file_or_version_does_not_lift_a_budget_cut(fleet):
    cut = ask(fleet, "budget", 0.5, "--region", "east")["version"]
    for arguments in (("apply", fleet.policy), ("rollback", 1)):
        result = fleet.tariff("policy", *arguments, check=False)
        assert result.returncode == 3 and "regions.east.budget from 0.5 to 0.9" in result.stderr
    assert last_change(fleet)["version"] == cut
    fleet.tariff("policy", "apply", fleet.policy, "--if-version", cut)
    fleet.tariff("policy", "diff", fleet.policy, "--check")


def test_a_budget_in_lanes_outlasts_a_file_that_lacks_it(fleet):
    fleet.tariff("budget", "--lanes", 1.5)
    assert "the budget of the fleet at 1.5 lanes" in fleet.tariff("policy", "apply", fleet.policy).stdout
    assert ask(fleet, "status")["budget"] == 1.5
    assert "fleet_budget_lanes = 1.5" in fleet.tariff("policy", "show").stdout


def test_one_of_many_concurrent_changes_wins_if_version(fleet):
    coordinators = fleet.addresses("coordinator")

    def attempt(index):
        through = coordinators[index % len(coordinators)]
        flags = ("--if-version", seen, "--coordinators", through)
        return fleet.tariff("budget", shares[index], *flags, check=False).returncode

    for turn in range(3):
        seen, shares = last_change(fleet)["version"], [(70 + 8 * turn + index) / 100 for index in range(8)]
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            codes = list(pool.map(attempt, range(8)))
        assert sorted(codes) == [0] + [3] * 7
        assert ask(fleet, "policy", "show")["policy"]["fleet_budget"] == shares[codes.index(0)]
    assert len(ask(fleet, "policy", "history")["entries"]) == 4


def test_a_change_is_made_once_past_dead_and_paused_coordinators(fleet):
    dead, paused = fleet.find("coordinator")[0], fleet.find("coordinator")[2]
    dead.stop()
    paused.send_signal(signal.SIGSTOP)
    addresses = ",".join([dead.address, paused.address, *fleet.addresses("coordinator")[1::2]])
    try:
        fleet.tariff("budget", 0.6, "--coordinators", addresses, "--wait")
    finally:
        paused.send_signal(signal.SIGCONT)
    assert len(ask(fleet, "policy", "history")["entries"]) == 2
    assert fleet.tariff("pin", "--coordinators", dead.address, "--timeout", 0.3, check=False).returncode == 4


class ReplyLoser(socketserver.BaseRequestHandler):
    """Relays the handshake and the request to a coordinator, and loses the reply."""

    def handle(self):
        host, port = self.server.coordinator.split(":")
        with socket.create_connection((host, int(port))) as coordinator:
            flights = 0
            while data := (source := select.select([self.request, coordinator], [], [])[0][0]).recv(65536):
                if source is self.request:
                    flights += 1
                    coordinator.sendall(data)
                elif flights < 2:
                    self.request.sendall(data)


def test_a_change_whose_reply_is_lost_is_made_once(fleet):
    first, second = fleet.addresses("coordinator")[:2]
    with socketserver.ThreadingTCPServer((fleet.ip, 0), ReplyLoser) as relay:
        relay.coordinator, relay.daemon_threads = first, True
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        addresses = f"{fleet.ip}:{relay.server_address[1]},{second}"
        result = ask(fleet, "budget", 0.6, "--if-version", 1, "--coordinators", addresses, "--timeout", 60)
        relay.shutdown()
    versions = [entry["change"]["version"] for entry in ask(fleet, "policy", "history")["entries"]]
    assert versions == [result["version"], "1"]


def test_without_the_store_nothing_changes_and_status_says_why(fleet):
    for member in fleet.find("store"):
        member.stop()
    await_status(fleet, lambda status: not status["reaches_store"], "the store to be missed")
    assert "CANNOT REACH THE STORE" in fleet.tariff("status").stdout
    assert fleet.tariff("budget", 0.5, "--timeout", 1, check=False).returncode == 4


def test_a_change_that_cannot_reach_a_region_is_shown_as_only_stored(fleet):
    matchers = fleet.find("matcher", "west")
    # A gateway that runs would hand them the change before any work.
    routers = matchers + fleet.find("gateway", "west")
    await_status(fleet, lambda status: status["health"] == "IDLE", "every node to be heard")
    for router in routers:
        router.send_signal(signal.SIGSTOP)
    try:
        result = fleet.tariff("budget", 0.5, "--wait", "--wait-timeout", 4, "--json", check=False)
        status = await_status(fleet, lambda status: region_of(status, "east")["in_force"], "east to follow")
        text = fleet.tariff("status").stdout
    finally:
        for router in routers:
            router.send_signal(signal.SIGCONT)
    assert result.returncode == 6 and f"west ({matchers[0].name} is silent" in result.stderr
    assert status["change"]["version"] == json.loads(result.stdout)["version"]
    assert not status["in_force"] and "NOT YET IN FORCE in west" in text
    await_status(fleet, lambda status: status["in_force"], "the change to arrive")


def send_pin(fleet, credential):
    """Asks a coordinator to pin the depth, as the command would but with any of the fleet's certificates."""

    def field(key, body):
        return key + bytes([len(body)]) + body

    # Message.admin_request.change.pin.depth
    message = field(b"\x52", field(b"\x12", field(b"\x82\x01", field(b"\x0a", b"200_none"))))
    context = ssl.create_default_context(cafile=fleet.certs / "ca.crt")
    context.check_hostname = False
    context.set_alpn_protocols(["tariff/1"])
    context.load_cert_chain(fleet.certs / f"{credential}.crt", fleet.certs / f"{credential}.key")
    host, port = fleet.addresses("coordinator")[0].split(":")
    with context.wrap_socket(socket.create_connection((host, int(port)), timeout=30)) as link:
        try:
            link.sendall(struct.pack(">BI", 0x10, len(message)) + message)
            link.recv(4096)
        except (ssl.SSLError, ConnectionError):
            pass


def test_only_an_operators_certificate_changes_anything(fleet, tmp_path):
    shutil.copy(fleet.certs / "ca.crt", tmp_path)
    for suffix in ("crt", "key"):
        shutil.copy(fleet.certs / f"host.{suffix}", tmp_path / f"operator.{suffix}")
    assert fleet.tariff("pin", "--certs", tmp_path, check=False).returncode == 7

    # A coordinator that has just started takes no change from anyone.
    version = ask(fleet, "budget", 0.95, "--coordinators", fleet.addresses("coordinator")[0])["version"]
    for credential in ("host", "client", "router", "coordinator"):
        send_pin(fleet, credential)
    assert last_change(fleet)["version"] == version
    send_pin(fleet, "operator")
    assert ask(fleet, "policy", "show")["policy"]["pinned_depth"] == "200_none"


def test_a_dry_run_rejects_the_drain_of_an_unknown_label(make_fleet):
    fleet = make_fleet("seed = 1\nduration_s = 3600\nregions.east = { hosts = { gen2 = 2 }, rate = 10 }")
    assert fleet.tariff("drain", "eats", "--timeout", 60, check=False).returncode == 2
    assert fleet.tariff("drain", "eats", "--dry-run", check=False).returncode == 2
