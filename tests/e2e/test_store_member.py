"""A member of the store, as its machine and its network see it."""

import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from contextlib import closing

import pytest

from by_hand import ByHand
from harness import ROOT, wait_for

POLICY = ROOT / "tests/net/policy.toml"
ETCD, ETCDCTL = shutil.which("etcd"), shutil.which("etcdctl")


@pytest.fixture
def fleet(tmp_path):
    with closing(ByHand(tmp_path)) as started:
        yield started


@pytest.fixture
def stand_in(tmp_path, monkeypatch):
    """Puts a bash script of this name first on the PATH."""
    (tmp_path / "bin").mkdir()
    monkeypatch.setenv("PATH", f"{tmp_path / 'bin'}:{os.environ['PATH']}")

    def put(name, script):
        (tmp_path / "bin" / name).write_text(f"#!/bin/bash\n{script}\n")
        (tmp_path / "bin" / name).chmod(0o755)

    return put


def handshake(fleet, port, version):
    """The certificate that the member shows, or None if it refuses."""
    context = ssl.create_default_context(cafile=fleet.certs / "store-ca.crt")
    context.load_cert_chain(fleet.certs / "store.crt", fleet.certs / "store.key")
    context.minimum_version = context.maximum_version = version
    context.set_alpn_protocols(["h2"])
    with socket.create_connection((fleet.ip, port), timeout=30) as plain:
        try:
            with context.wrap_socket(plain, server_hostname=fleet.ip) as secured:
                return secured.getpeercert()
        except ssl.SSLError:
            return None


def test_every_port_takes_only_tls_1_3_and_a_renewed_certificate(fleet):
    fleet.start_store("--new")
    fleet.await_log("store", "ready\n")
    ports = (7430, 7431, 7432)
    assert not any(handshake(fleet, port, ssl.TLSVersion.TLSv1_2) for port in ports)
    first = handshake(fleet, 7430, ssl.TLSVersion.TLSv1_3)
    assert first
    for file in fleet.certs.glob("store.*"):
        file.unlink()
    fleet.tariff("certs", fleet.certs, "--hosts", fleet.ip)
    for port in ports:
        wait_for(lambda: handshake(fleet, port, ssl.TLSVersion.TLSv1_3) not in (first, None))


@pytest.mark.parametrize("lost", [["hosts"], ["router.*", "coordinator.*"]])
def test_a_certificate_that_is_renewed_without_hosts_still_names_the_members(fleet, lost):
    for file in [file for pattern in ["store.*", *lost] for file in fleet.certs.glob(pattern)]:
        file.unlink()
    fleet.tariff("certs", fleet.certs)
    fleet.start_store("--new")
    fleet.await_log("store", "ready\n")


def test_a_member_and_a_coordinator_take_up_a_new_authority(fleet):
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", POLICY)
    fleet.tariff("budget", 0.5)
    new = fleet.folder / "new"
    fleet.tariff("certs", new, "--hosts", fleet.ip)
    with open(fleet.certs / "store-ca.crt", "a") as both:
        both.write((new / "store-ca.crt").read_text())
    for name in ("store.crt", "store.key", "store-client.crt", "store-client.key"):
        os.replace(new / name, fleet.certs / name)
    wait_for(lambda: fleet.run("store", "backup", fleet.folder / "backup").returncode == 0)
    wait_for(lambda: fleet.run("budget", 0.6).returncode == 0)


def ends_of(fleet, credential):
    series = f'tariff_certificate_expiry_timestamp_seconds{{of="{credential}"}} '

    def ends():
        with urllib.request.urlopen(f"http://{fleet.ip}:7421/metrics") as page:
            lines = page.read().decode().splitlines()
        return [float(line.split()[1]) for line in lines if line.startswith(series)]

    wait_for(ends)
    return ends()


def test_a_coordinator_tells_when_the_members_certificate_ends(fleet):
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", POLICY, "--http", f"{fleet.ip}:7421")
    end = ssl.cert_time_to_seconds(handshake(fleet, 7430, ssl.TLSVersion.TLSv1_3)["notAfter"])
    assert ends_of(fleet, "store") == [pytest.approx(end, abs=60)]


def test_a_coordinator_tells_when_a_members_own_client_certificate_ends(fleet):
    certs = fleet.certs
    fleet.certs = shutil.copytree(certs, fleet.folder / "member-certs")
    signer = ["-CA", certs / "store-ca.crt", "-CAkey", certs / "store-ca.key"]
    own, request = fleet.certs / "store-client.crt", fleet.folder / "request"
    for words in (["-x509toreq", "-in", own, "-key", own.with_suffix(".key"), "-out", request],
                  ["-req", "-in", request, *signer, "-days", "3", "-out", own]):
        subprocess.run(["openssl", "x509", "-copy_extensions", "copy", *words], check=True)
    fleet.start_store("--new")
    fleet.certs = certs
    fleet.start_coordinator("--policy", POLICY, "--http", f"{fleet.ip}:7421")
    assert ends_of(fleet, "store-member-client") == [pytest.approx(time.time() + 3 * 86400, abs=600)]


@pytest.mark.parametrize("fault", ["empty", "names nobody", "byte order mark"])
def test_a_member_serves_on_whatever_is_put_in_place_of_its_certificate(fleet, fault):
    fleet.start_store("--new")
    fleet.await_log("store", "ready\n")
    new = fleet.folder / "new"
    new.mkdir()
    for file in fleet.certs.glob("store-ca.*"):
        shutil.copy(file, new)
    fleet.tariff("certs", new, "--hosts", "elsewhere" if fault == "names nobody" else fleet.ip)
    text = {"empty": "", "byte order mark": "\ufeff" + (new / "store.crt").read_text()}
    shutil.copy(new / "store.key", fleet.certs)
    (fleet.certs / "store.crt").write_text(text.get(fault, (new / "store.crt").read_text()), "utf-8")
    time.sleep(3)
    fleet.tariff("store", "status")
    fleet.tariff("store", "backup", fleet.folder / "backup", "--accept-loss")


def test_flags_outrank_the_environment(fleet):
    fleet.start_store("--new")
    fleet.await_log("store", "ready\n")
    real, fleet.store, fleet.coordinator = fleet.store, f"{fleet.ip}:7440", "no address"
    fleet.tariff("store", "status", "--members", real)
    fleet.tariff("store", "backup", fleet.folder / "backup", "--members", real, "--accept-loss")


def test_a_member_outlives_a_hangup(fleet):
    fleet.start_store("--new")
    fleet.await_log("store", "ready\n")
    os.killpg(fleet.pid("store"), signal.SIGHUP)
    fleet.start_coordinator("--policy", POLICY)
    assert '"generation": 1' in fleet.tariff("store", "status", "--json")


def test_a_member_that_is_known_by_name_listens_only_at_that_names_address(fleet):
    hosts = fleet.folder / "hosts"
    hosts.write_text(f"{fleet.ip} store-1\n")
    fleet.wrapper = ["unshare", "-rm", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts]
    if subprocess.run([*fleet.wrapper, "true"]).returncode != 0:
        pytest.skip("this system allows no user namespace")
    shutil.rmtree(fleet.certs)
    fleet.tariff("certs", fleet.certs, "--hosts", "store-1")
    fleet.store = "store-1:7430"
    fleet.start_store("--new")
    fleet.await_log("store", "ready\n")
    sockets = subprocess.run(["ss", "-Hltn"], capture_output=True, text=True, check=True).stdout
    assert all(f"{fleet.ip}:{port} " in sockets.replace("]", "") for port in (7430, 7431, 7432))


@pytest.mark.parametrize("version", ["3.3.25", "3.4.20", "3.5.7", "3.7.0"])
def test_an_etcd_that_cannot_work_is_named_at_the_start(fleet, stand_in, version):
    stand_in("etcd", f"echo etcd Version: {version}")
    result = fleet.run("store", "run", "--listen", fleet.store, "--data", fleet.folder / "store", "--new")
    assert result.returncode != 0
    assert f"the etcd on the PATH is {version}; the store needs" in result.stderr


def test_the_reason_why_a_tool_failed_is_kept(fleet, stand_in):
    stand_in("etcdctl", '[[ $1 == version ]] || { echo "Error: out of inodes" >&2; exit 1; }')
    fleet.start_store("--new")
    fleet.await_log("store", "etcdctl ended with code 1: Error: out of inodes")


def test_recovery_goes_on_from_the_database_if_etcd_cannot_replay_the_log(fleet, stand_in):
    stand_in("etcd", f'[[ $* == *force-new-cluster=true* ]] && exit 1\nexec {ETCD} "$@"')
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", POLICY)
    fleet.tariff("budget", 0.5, "-m", "must be kept")
    # This makes etcd flush its database.
    fleet.tariff("store", "backup", fleet.folder / "backup")
    fleet.stop("store", "coordinator")
    fleet.start_store()
    wait_for(lambda: fleet.run("store", "recover", "--accept-loss").returncode == 0)
    fleet.start_coordinator()
    assert "must be kept" in [change["reason"] for change in fleet.history()]


def play_etcd_3_6(stand_in):
    """The installed release plays the part."""
    stand_in("etcdctl", "exit 1")
    stand_in("etcdutl", f'exec {ETCDCTL} "$@"')
    stand_in("etcd", f"""[[ $1 == --version ]] && echo etcd Version: 3.6.4 && exit
        [[ $* == *--experimental* ]] && exit 1
        flags=("${{@/--peer-skip/--experimental-peer-skip}}")
        exec {ETCD} "${{flags[@]/--watch-progress/--experimental-watch-progress}}" """)


def test_etcd_3_6_is_not_started_on_a_stale_list_of_members(fleet, stand_in):
    """A store that etcd 3.4 has made lists the seed's private member."""
    if " 3.4." not in subprocess.check_output([ETCD, "--version"], text=True):
        pytest.skip("needs etcd 3.4")
    addresses = [f"{fleet.ip}:{7430 + 10 * number}" for number in range(3)]

    def member(number):
        place = ["--listen", addresses[number], "--data", fleet.folder / f"data{number}"]
        return "store", "run", *place, "--members", ",".join(addresses)

    for number in range(3):
        fleet.start(f"member{number}", *member(number), "--new")
    for number in range(3):
        fleet.await_log(f"member{number}", "ready\n")
    # Time for etcd to flush its database, and for the guards' first check of it.
    time.sleep(3)
    fleet.stop("member2")
    play_etcd_3_6(stand_in)
    result = fleet.run(*member(2))
    assert result.returncode != 0 and "First run every member on etcd 3.5.26" in result.stderr

    shutil.rmtree(fleet.folder / "data2")
    fleet.start("member2", *member(2))
    fleet.await_log("member2", "First run every member on etcd 3.5.26")
    assert not list((fleet.folder / "data2").glob("copy-*"))


def test_etcd_3_6_is_given_its_own_tool_and_flags(fleet, stand_in):
    play_etcd_3_6(stand_in)
    fleet.start_store("--new")
    fleet.start_coordinator("--policy", POLICY)
    assert "Stored as version" in fleet.tariff("budget", 0.5)
