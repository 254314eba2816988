"""What a node needs in a company's cluster: probes, signals as process 1, and its etcd and certificates."""

import os
import subprocess
import urllib.request

from harness import TARIFF, popen, wait_for
from kubelet import Init, status_of
from name_servers import isolated

POLICY = """format = 1
deadline_ms = 1000
scorers.light.item_cost_us = 15
depths.200_none = { stages = [{ light = 200 }], quality = 3.89 }
depths.800_none = { stages = [{ light = 800 }], quality = 4.85 }
classes.gen2 = {}
regions.local = { hosts.gen2 = 2, budget = 0.6 }
"""
# RSA keys under an intermediate, in the layout of a mounted Secret.
OWN_CERTIFICATES = """
make() {
  openssl req -x509 -newkey rsa:2048 -nodes -keyout $1.key -out $1.crt -subj $2 \
    ${3:+-CA $3.crt -CAkey $3.key} \
    -addext basicConstraints=CA:$4 -addext subjectAltName=IP:$IP
}
mkdir ..data; cd ..data
make ca /CN=root "" true; make issuer /CN=issuer ca true; cp ca.crt store-ca.crt
for name in coordinator router host operator client store-client etcd root; do
  make $name /OU=$name/CN=$name issuer false; cat issuer.crt >> $name.crt
done
cd ..; ln -s ..data/* .
"""


def roles(own):
    place = ["--region", "local", "--coordinators", own.coordinator]
    return {
        "store": [
            "store",
            "run",
            "--listen",
            own.store,
            "--members",
            own.store,
            "--data",
            own.folder / "store",
            "--new",
        ],
        "coordinator": [
            "coordinator",
            "--name",
            "c",
            "--region",
            "local",
            "--listen",
            own.coordinator,
            "--store",
            own.store,
            "--policy",
            own.folder / "policy.toml",
        ],
        "matcher": ["matcher", *place, "--listen", f"{own.ip}:7410"],
        "gateway": ["gateway", *place, "--listen", f"{own.ip}:7400"],
        "host": ["host", *place, "--class", "gen2", "--ranker", "fennel"],
        "relay": ["relay", *place, "--name", "r", "--listen", f"{own.ip}:7421"],
        "proxy": ["proxy", "--gateways", f"{own.ip}:7400", "--listen", f"{own.ip}:7401"],
    }


@isolated
def test_every_role_is_live_at_once_and_ready_only_when_it_serves(own, _servers):
    (own.folder / "policy.toml").write_text(POLICY)
    commands = roles(own)
    commands["gateway"].append("--tls")
    at = {name: f"0.0.0.0:{7900 + number}" for number, name in enumerate(commands)}
    for name in list(commands)[1:]:
        own.start(name, *commands[name], "--probes", at[name])
    for name in list(commands)[1:]:
        wait_for(lambda: status_of(f"http://{at[name]}/live") == 200, f"{name} to be live")
        assert status_of(f"http://{at[name]}/ready") == 503, name
    own.start("store", *commands["store"], "--probes", at["store"])
    for name, address in at.items():
        wait_for(lambda: status_of(f"http://{address}/ready") == 200, f"{name} to be ready")
        assert urllib.request.urlopen(f"http://{address}/live").read() == b"yes\n"
        assert {status_of(f"http://{address}{path}") for path in ("/", "/metrics", "/status.json")} == {404}
    own.drain(*commands)


@isolated
def test_every_role_stops_as_process_1_while_it_starts(own, _servers):
    # Opening this blocks, which holds the node in its start.
    os.mkfifo(own.folder / "slow.toml")
    for name, command in roles(own).items():
        stuck = (
            [*command[:-1], "--certs", own.certs]
            if name == "store"
            else [name, "--config", own.folder / "slow.toml"]
        )
        node = Init([TARIFF, *stuck], own.folder / f"{name}.log")
        if name == "store":
            own.await_log(name, "every disk is empty")
        with open(os.devnull if name == "store" else own.folder / "slow.toml", "w"):
            node.terminate()
            assert node.outer.wait(timeout=30) == (0 if name == "store" else 143)


@isolated
def test_a_fleet_runs_under_a_prefix_of_a_shared_etcd_with_a_companys_certificates(own, _servers):
    (own.folder / "policy.toml").write_text(POLICY)
    own.certs = own.folder / "own"
    own.certs.mkdir()

    def sh(script):
        return subprocess.run(
            ["sh", "-ec", script],
            cwd=own.certs,
            env=os.environ | {"IP": own.ip},
            check=True,
            capture_output=True,
            text=True,
        ).stdout

    sh(OWN_CERTIFICATES)
    url = f"https://{own.store}"
    popen(
        f"etcd --listen-client-urls {url} --advertise-client-urls {url} --cert-file etcd.crt "
        "--key-file etcd.key --client-cert-auth --trusted-ca-file ca.crt".split(),
        cwd=own.certs,
        stderr=subprocess.DEVNULL,
    )
    ctl = f"etcdctl --endpoints {url} --cacert ca.crt --cert root.crt --key root.key --command-timeout 60s"
    for words in (
        "user add root:x",
        "user grant-role root root",
        "user add store-client:x",
        "role add ranking",
        "role grant-permission ranking --prefix readwrite /ranking/",
        "user grant-role store-client ranking",
        "auth enable",
    ):
        sh(f"{ctl} {words}")

    commands = roles(own)
    commands["coordinator"] += ["--store-prefix", "/ranking/"]
    for name in ("coordinator", "matcher", "gateway", "host"):
        own.start(name, *commands[name])
    wait_for(lambda: own.run("rank", "--features", "200,90,1").returncode == 0, "an answer")
    own.tariff("budget", "0.5", "--wait")
    own.stop("coordinator")
    own.start("coordinator", *commands["coordinator"])
    own.await_log("coordinator", "ready\n")
    assert len(own.history()) == 2
    for number in range(256):
        own.tariff("price", "set", f"0.{number}1")

    def keys():
        return sh(f"{ctl} get '' --prefix --keys-only").split()

    wait_for(lambda: sum("/history/" in key for key in keys()) == 256, "the history to be trimmed")
    assert all(key.startswith("/ranking/tariff/") for key in keys())

    sh(f"{ctl} role revoke-permission ranking --prefix /ranking/")
    own.await_log("coordinator", "denies this coordinator access: etcdserver: permission denied")
    wait_for(lambda: "STORE (etcdserver: permission denied)" in own.run("status").stdout, "status to say so")
    assert "permission denied" in own.run("budget", "0.6", "--timeout", "2").stderr
    sh(f"{ctl} role grant-permission ranking --prefix readwrite /ranking/")
    wait_for(lambda: "permission denied" not in own.run("status").stdout, "the denial to end")
    own.tariff("budget", "0.7")
