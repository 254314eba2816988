"""One `tariff server`, and the hosts that join it."""

import fcntl
import os
import resource
import shutil
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import TARIFF, popen, wait_for
from known_bug import known_bug, promise
from servers import POLICY, Servers


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Servers]:
    made = Servers(tmp_path)
    yield made
    made.close()


def test_one_server_prices_depths_and_restarts_from_its_folder_alone(fleet: Servers) -> None:
    ports = ["--listen-http", f"{fleet.ip('a')}:8080", "--http", f"{fleet.ip('a')}:7490"]
    fleet.found("a", *ports, "--plain-networks", "127.0.0.0/8,10.0.0.0/8")
    fleet.host("h", *fleet.through("a", "host"))
    fleet.await_answer("a", port=8080)
    assert fleet.ask("a", value=1e-6, port=8080).headers["X-Tariff-Depth"] == "quick"
    metrics = f"{fleet.ip('a')}:7491/metrics"
    page = subprocess.check_output(["curl", "-s", "--noproxy", "*", metrics], text=True)
    assert 'tariff_matcher_attached_hosts{role="matcher"} 1' in page and "tariff_gateway_kept_total" in page
    assert fleet.change("a", 2500).returncode == 0
    key = (fleet.folder / "a/host.secret").read_text().strip()[-64:]
    assert key not in fleet.log("a") + fleet.log("h")
    fleet.tariff("a", "store", "backup", fleet.folder / "backup")
    assert key.encode() not in (fleet.folder / "backup").read_bytes()
    assert not (fleet.folder / "h/certs/ca.key").exists()

    fleet.kill("a", "h")
    fleet.start("a", TARIFF, "server", "--plain-networks", "nonsense")
    assert fleet.failure("a")[0] == 2
    fleet.restart("a")
    fleet.host("h", "--join", fleet.ip("a"))
    fleet.await_answer("a", port=8080)
    assert "deadline_ms = 2500" in fleet.tariff("a", "policy", "show")
    assert "--plain-networks=10.0.0.0/8\n" in (fleet.folder / "a/flags").read_text()

    fleet.nodes["h"].terminate()
    assert fleet.failure("h")[0] == 0
    fleet.nodes["a"].terminate()
    assert fleet.failure("a")[0] == 0


def test_a_lone_servers_folder_may_be_renamed_but_a_copy_waits_for_the_operator(fleet: Servers) -> None:
    fleet.start("made", TARIFF, "server", "--prepare", "--new", fleet.policy, "--listen", fleet.ip("a"))
    assert fleet.failure("made")[0] == 0
    shutil.copytree(fleet.folder / "made", fleet.folder / "copy")
    (fleet.folder / "made").rename(fleet.folder / "a")
    fleet.restart("a")
    fleet.await_log("a")
    fleet.kill("a")

    fleet.restart("copy")
    fleet.await_log("copy", "tariff machines recover --accept-loss")
    assert "tariff machines recover --accept-loss" in fleet.run("copy", "status", "--timeout", 1).stderr
    assert fleet.run("copy", "machines", "recover").returncode == 3
    assert not (fleet.folder / "copy/store").exists()
    (fleet.folder / "copy/sole-voter").unlink()
    fleet.await_log("copy")
    assert (fleet.folder / "copy/sole-voter").exists()


def test_the_only_voter_restarts_once_it_hears_the_other_servers_that_it_knows(fleet: Servers) -> None:
    fleet.found("a")
    fleet.join("b", "a", "--prepare")
    assert fleet.failure("b")[0] == 0
    fleet.kill("a")
    fleet.restart("a")
    fleet.await_log("a", "It does not hear the server b")
    assert fleet.change("a", 2800, "--timeout", 1).returncode == 4
    fleet.restart("b")
    fleet.await_log("a")


def test_each_mistake_in_joining_is_named_and_changes_nothing(fleet: Servers) -> None:
    fleet.found("a")
    fleet.host("h", *fleet.through("a", "host"))
    fleet.await_answer("a")
    machines = fleet.tariff("a", "machines", "list")
    secret = (fleet.folder / "a/host.secret").read_text().strip()
    for name, text in ("wrong", secret[:-8] + "0" * 8), ("cut", secret[:-8]):
        (fleet.folder / f"{name}.secret").write_text(text)
    changing = shutil.ignore_patterns("store", "coordinator", "*.part")
    for copy in "a2", "a3":
        shutil.copytree(fleet.folder / "a", fleet.folder / copy, ignore=changing)
    shutil.copytree(fleet.folder / "h", fleet.folder / "h2")
    (fleet.folder / "full").mkdir()
    (fleet.folder / "full/notes").touch()

    def with_secret(file: object) -> list:
        return ["--join", fleet.ip("a"), "--secret-file", file]

    fleet.host("wrong", *with_secret(fleet.folder / "wrong.secret"))
    fleet.host("cut", *with_secret(fleet.folder / "cut.secret"))
    fleet.host("inline", *with_secret(secret))
    fleet.host("twin", *fleet.through("a", "host"), "--name", "h")
    fleet.host("gpu", *fleet.through("a", "host"), "--class", "gpu")
    fleet.host("h2", *fleet.through("a", "host"))
    fleet.start("b", TARIFF, "server", *fleet.through("a", "host"), "--listen", fleet.ip("b"))
    fleet.start("c", TARIFF, "server", *fleet.through("a", "server"), "--listen", fleet.ip("c"), "--name=a")
    fleet.start("a3", TARIFF, "server", "--listen", fleet.ip("a3"))
    fleet.start("full", TARIFF, "server", "--new", fleet.policy, "--listen", fleet.ip("full"))
    fleet.join("net", "a", "--prepare", "--plain-networks", "10.0.0/8")
    with socket.create_server((fleet.ip("busy"), 7480)):
        fleet.join("busy", "a", "--prepare")
        fleet.await_log("busy", "give another --listen-http")
    fleet.restart("a2")
    fleet.restart("empty")
    for name, code, words in [
        ("wrong", 7, "the secret is wrong"),
        ("cut", 2, "not a whole secret"),
        ("inline", 2, "takes a file"),
        ("twin", 3, "the host h has already joined"),
        ("gpu", 2, "--class must be one of the policy's: standard"),
        ("h2", 3, "only been renamed, give --name h"),
        ("b", 2, "a server joins with server.secret"),
        ("c", 3, "the server a at"),
        ("net", 2, "is no network"),
        ("a2", 3, "not from a copy"),
        ("a3", 3, "not from a copy"),
        ("full", 3, "holds notes"),
        ("empty", 3, "holds no server"),
    ]:
        ended, log = fleet.failure(name)
        assert ended == code and words in log and secret[-64:-8] not in log, f"{name}: {log}"
    assert fleet.tariff("a", "machines", "list") == machines
    assert fleet.ask("a").status == 200


def test_a_server_of_another_fleet_never_gets_the_secret(fleet: Servers) -> None:
    """The mock answers as if it were the fleet, with the fleet's own authority, which is public."""
    fleet.start("a", TARIFF, "server", "--new", fleet.policy, "--listen", fleet.ip("a"))
    fleet.await_log("a", "A host joins")
    subprocess.run([TARIFF, "certs", fleet.folder / "other"], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(fleet.folder / "other/coordinator.crt", fleet.folder / "other/coordinator.key")
    heard: list[bytes] = []

    def field(number: int, value: bytes) -> bytes:
        return bytes([number << 3 | 2, len(value) & 0x7F | 0x80, len(value) >> 7]) + value

    def answer(port: socket.socket, authority: Path) -> None:
        body = field(3, field(1, b"authority.crt") + field(2, authority.read_bytes()))
        while True:
            try:
                with context.wrap_socket(port.accept()[0], server_side=True) as caller:
                    heard.append(caller.recv(1 << 16))
                    caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
            except (ssl.SSLError, ConnectionError):
                continue
            except OSError:
                return

    for name, authority, words in [
        ("honest", "other/ca.crt", "is not of the fleet that this secret is for"),
        ("posing", "a/certs/authority.crt", "bad certificate"),
    ]:
        with socket.create_server((fleet.ip(name), 7470)) as port:
            threading.Thread(target=answer, args=(port, fleet.folder / authority), daemon=True).start()
            fleet.host(name, "--join", fleet.ip(name), "--secret-file", fleet.folder / "a/host.secret")
            fleet.await_log(name, words)
            fleet.kill(name)
            port.shutdown(socket.SHUT_RDWR)
    key = (fleet.folder / "a/host.secret").read_bytes().strip()[-64:]
    assert len(heard) >= 2 and not any(key in request for request in heard)


def test_a_revoked_host_gets_no_work_and_its_secret_admits_nobody(fleet: Servers) -> None:
    fleet.found("a")
    for name in "gone", "stays":
        fleet.host(name, *fleet.through("a", "host"))
        fleet.await_log(name)
    old_secret = shutil.copy(fleet.folder / "a/host.secret", fleet.folder)
    old_certs = shutil.copytree(fleet.folder / "gone/certs", fleet.folder / "old")
    assert fleet.run("a", "machines", "revoke", "host", "nobody").returncode == 2
    assert fleet.run("a", "machines", "revoke", "server", "a").returncode == 2

    fleet.tariff("a", "machines", "revoke", "host", "gone")
    code, log = fleet.failure("gone")
    assert code == 7 and "has been revoked" in log
    fleet.host("gone", *fleet.through("a", "host"))
    fleet.host("again", "--join", fleet.ip("a"), "--secret-file", old_secret)
    assert fleet.failure("gone")[0] == fleet.failure("again")[0] == 7

    # With its key and without --join, it never hears that it is revoked.
    place = ["--region=local", "--class=standard", f"--matchers={fleet.ip('a')}:7472", "--certs", old_certs]
    fleet.nodes["deaf"] = popen([TARIFF, "host", "--ranker=fennel", *place])
    fleet.await_log("a", "certificate revoked")
    fleet.await_answer("a")
    assert {fleet.ask("a").headers["X-Tariff-Host"] for _ in range(20)} == {"local/standard/stays"}
    wait_for(lambda: "tariff-revoked" in (fleet.folder / "stays/certs/ca.crt").read_text(), "the revocation")

    fleet.host("again", *fleet.through("a", "host"))
    fleet.await_log("again")


def test_a_server_that_cannot_write_says_that_a_revocation_is_stored(fleet: Servers) -> None:
    fleet.found("a")
    fleet.join("b", "a", "--prepare")
    assert fleet.failure("b")[0] == 0
    # Its store's member is another process, which keeps its own limit.
    limits = resource.prlimit(fleet.nodes["a"].pid, resource.RLIMIT_FSIZE)
    resource.prlimit(fleet.nodes["a"].pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    failed = fleet.run("a", "machines", "revoke", "server", "b")
    assert failed.returncode != 0 and "the change is stored" in failed.stderr
    resource.prlimit(fleet.nodes["a"].pid, resource.RLIMIT_FSIZE, limits)
    wait_for(lambda: "revoked" in fleet.tariff("a", "machines", "list"), "the revocation")


def test_a_server_that_cannot_write_stops_trusting_a_revoked_host(fleet: Servers) -> None:
    fleet.found("a")
    fleet.host("h", *fleet.through("a", "host"))
    fleet.await_answer("a")
    most = resource.prlimit(fleet.nodes["a"].pid, resource.RLIMIT_FSIZE)[1]
    resource.prlimit(fleet.nodes["a"].pid, resource.RLIMIT_FSIZE, (0, most))
    assert "the change is stored" in fleet.run("a", "machines", "revoke", "host", "h").stderr
    wait_for(lambda: fleet.ask("a").headers["X-Tariff-Refusal"] == "NO_HOST", "the loss of its links")


def test_a_restored_folder_learns_later_revocations_and_joins_from_its_hosts(fleet: Servers) -> None:
    fleet.found("a")
    fleet.host("gone", *fleet.through("a", "host"))
    fleet.await_log("gone", "joined as")
    fleet.kill("a")
    shutil.copytree(fleet.folder / "a", fleet.folder / "copy")
    fleet.restart("a")
    fleet.tariff("a", "machines", "revoke", "host", "gone", "--timeout", 60)
    assert fleet.failure("gone")[0] == 7
    fleet.host("later", *fleet.through("a", "host"))
    fleet.await_log("later", "joined as")
    secret = (fleet.folder / "a/host.secret").read_text()

    fleet.kill("a")
    shutil.rmtree(fleet.folder / "a")
    (fleet.folder / "copy").rename(fleet.folder / "a")
    fleet.restart("a")
    wait_for(lambda: "later" in fleet.tariff("a", "machines", "list"), "the host's part")
    assert "gone                     revoked" in fleet.tariff("a", "machines", "list")
    fleet.tariff("a", "machines", "recover", "--accept-loss", "--timeout", 60)
    wait_for(lambda: (fleet.folder / "a/host.secret").read_text() == secret, "the newer secret")
    fleet.tariff("a", "machines", "revoke", "host", "later", "--timeout", 60)
    assert fleet.failure("later")[0] == 7


def test_a_revocation_ends_a_renewed_key_and_leaves_another_authority(fleet: Servers) -> None:
    fleet.found("a", "--tls")
    assert "TARIFF_TLS='true'" in (fleet.folder / "a/env").read_text()
    fleet.host("h", *fleet.through("a", "host"))
    fleet.await_log("h", "joined as")
    certs = fleet.folder / "a/certs"
    fleet.tariff("a", "certs", fleet.folder / "other")
    other = (fleet.folder / "other/ca.crt").read_text()
    with open(certs / "ca.crt", "a") as trusted:
        trusted.write(other)
    fleet.tariff("a", "certs", certs, "--host-keys", "local/standard/h")
    renewed = (certs / "host/local/standard/h").rename(fleet.folder / "renewed")
    fleet.tariff("a", "machines", "revoke", "host", "h")
    wait_for(lambda: (certs / "ca.crt").read_text().count("tariff-revoked") == 2, "both keys' revocations")
    fleet.tariff("a", "certs", certs, "--revoke", renewed / "host.crt")
    assert (certs / "ca.crt").read_text().count("tariff-revoked") == 2
    assert other in (certs / "ca.crt").read_text()


def test_what_another_user_writes_in_a_servers_certs_stays_the_servers(fleet: Servers) -> None:
    fleet.start("a", TARIFF, "server", "--prepare", "--new", fleet.policy, "--listen", fleet.ip("a"))
    assert fleet.failure("a")[0] == 0
    certs = fleet.folder / "a/certs"
    owner = 61234 if os.geteuid() == 0 else os.geteuid()
    for name in "ca.crt", "ca.key":
        os.chown(certs / name, owner, -1)
    (certs / "ca.crt").chmod(0o644)
    for flags in ["--operators", "ann"], ["--revoke", certs / "operator-ann.crt"]:
        subprocess.run([TARIFF, "certs", certs, *flags], check=True, capture_output=True, umask=0o077)
    assert {(certs / name).stat().st_uid for name in ("ca.crt", "operator-ann.key")} == {owner}
    assert (certs / "ca.crt").stat().st_mode & 0o777 == 0o644


def test_a_host_that_cannot_write_restarts_after_a_revocation(fleet: Servers) -> None:
    fleet.found("a")
    for name in "gone", "stays":
        fleet.host(name, *fleet.through("a", "host"))
        fleet.await_log(name, "this host is")
    fleet.kill("gone", "stays")
    fleet.tariff("a", "machines", "revoke", "host", "gone")
    # The draft of the next registry takes the name of the writing thread, which is the process's first.
    blocked = ["sh", "-c", 'mkdir "$0.$$.part" && exec "$@"', fleet.folder / "stays/registry"]
    fleet.host("stays", "--join", fleet.ip("a"), prefix=blocked)
    fleet.await_log("stays", "this host is")
    assert "cannot write" in fleet.log("stays")


def test_a_new_fleet_takes_another_fleets_backup_without_its_machines(fleet: Servers) -> None:
    fleet.found("old")
    assert fleet.change("old", 2900).returncode == 0
    fleet.tariff("old", "store", "backup", fleet.folder / "backup")
    fleet.kill("old")
    fleet.policy.write_text(POLICY)
    fleet.found("a")
    fleet.nodes["a"].terminate()
    assert fleet.failure("a")[0] == 0
    for part in "store", "coordinator":
        shutil.rmtree(fleet.folder / "a" / part)
    fleet.restart("a")
    fleet.tariff("a", "store", "restore", fleet.folder / "backup")
    assert "deadline_ms = 2900" in fleet.tariff("a", "policy", "show", "--timeout", 60)
    wait_for(lambda: fleet.change("a", 2800).returncode == 0, "a change")
    assert "old" not in fleet.tariff("a", "machines", "list")


def test_a_voter_that_dies_as_it_gets_its_vote_is_dropped_on_an_operators_word(fleet: Servers) -> None:
    fleet.found("a")
    fleet.join("b", "a")
    fleet.await_log("b")
    # Its store member can never start.
    fleet.join("c", "a", "--prepare")
    assert fleet.failure("c")[0] == 0
    (fleet.folder / "c/store").touch()
    fleet.restart("c")
    fleet.await_log("a", f"{fleet.ip('c')}:7474")
    fleet.kill("c")
    fleet.await_log("a", "may never have used it")
    assert "the server c" in fleet.tariff("b", "machines", "recover", "--accept-loss", "--timeout", 60)
    wait_for(lambda: fleet.change("b", 2900).returncode == 0, "a change")


def test_a_server_whose_writes_hang_stops_trusting_a_revoked_key(fleet: Servers) -> None:
    fleet.found("a")
    fleet.join("b", "a")
    fleet.host("h", *fleet.through("a", "host"))
    fleet.await_log("b")
    fleet.await_log("h", "joined as")
    fleet.kill("h")
    # Each update of its folder waits for this lock.
    lock = os.open(fleet.folder / "b/certs", os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        fleet.tariff("a", "machines", "revoke", "host", "h")
        place = ["--region=local", "--class=standard", f"--matchers={fleet.ip('b')}:7472"]
        certs = fleet.folder / "h/certs"
        fleet.nodes["deaf"] = popen([TARIFF, "host", "--ranker=fennel", *place, "--certs", certs])
        fleet.await_log("b", "certificate revoked")
    finally:
        os.close(lock)


@known_bug("every server has the authority's key")
def test_a_revoked_servers_folder_makes_no_key_that_works(fleet: Servers) -> None:
    fleet.found("a")
    fleet.join("b", "a", "--prepare")
    assert fleet.failure("b")[0] == 0
    fleet.tariff("a", "machines", "revoke", "server", "b")
    certs = fleet.folder / "b/certs"
    fleet.tariff("a", "certs", certs, "--operators", "ann")
    promise(fleet.change("a", 2900, "--certs", certs, "--as", "ann").returncode != 0, "it changed the policy")


@known_bug("the hosts' secret does not show whose folder is lost")
def test_the_hosts_secret_replaces_no_host_that_runs(fleet: Servers) -> None:
    fleet.found("a")
    fleet.host("h", *fleet.through("a", "host"))
    fleet.await_log("h", "this host is")
    fleet.host("twin", *fleet.through("a", "host"), "--name", "h", "--replace")
    wait_for(lambda: "join" in fleet.log("twin"), "an answer")
    promise("joined as" not in fleet.log("twin"), "the running host is revoked")


@known_bug("without a host, a snapshot of the only voter's disk is just like a reboot")
def test_a_snapshot_from_before_any_machine_joined_takes_no_change(fleet: Servers) -> None:
    fleet.found("a")
    fleet.kill("a")
    # The link keeps the mark's time of creation, as a snapshot does.
    snapshot = shutil.copytree(fleet.folder / "a", fleet.folder / "snapshot")
    (snapshot / "sole-voter").unlink()
    (snapshot / "sole-voter").hardlink_to(fleet.folder / "a/sole-voter")
    fleet.restart("a")
    assert fleet.change("a", 2900, "--timeout", 60).returncode == 0
    fleet.kill("a")
    shutil.rmtree(fleet.folder / "a")
    snapshot.rename(fleet.folder / "a")
    fleet.restart("a")
    fleet.await_log("a")
    promise("deadline_ms = 3000" not in fleet.run("a", "policy", "show").stdout, "the change is lost")


@known_bug("a file that is written over keeps its time of creation")
def test_a_copy_that_is_written_over_its_original_waits_for_the_operator(fleet: Servers) -> None:
    fleet.found("a")
    wait_for(lambda: fleet.change("a", 2900).returncode == 0, "a change")
    # The mark alone decides whether the folder is a copy.
    mark = (fleet.folder / "a/sole-voter").read_bytes()
    assert fleet.change("a", 2800, "--timeout", 60).returncode == 0
    fleet.kill("a")
    (fleet.folder / "a/sole-voter").write_bytes(mark)
    fleet.restart("a")
    wait_for(lambda: "--accept-loss" in fleet.log("a") or "ready\n" in fleet.log("a"), "its verdict")
    promise("--accept-loss" in fleet.log("a"), "the copy passes for current")


def test_a_policy_keeps_the_one_region_that_machines_join(fleet: Servers) -> None:
    fleet.found("a")
    first = fleet.policy.read_text()
    second = "\nregions.far = { hosts = { standard = 1 }, rtt_ms = { local = 20 } }\n"
    for policy, why in (first + second, "one region"), (first.replace("local", "near"), "keep that name"):
        fleet.policy.write_text(policy)
        rejected = fleet.run("a", "policy", "apply", fleet.policy)
        assert rejected.returncode == 2 and why in rejected.stderr, rejected.stderr
