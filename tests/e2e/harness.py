"""Starts real fleets for the end-to-end tests."""

import contextlib
import csv
import json
import os
import random
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("TARIFF_BIN_DIR", ROOT / "build" / "bin")).resolve()
TARIFF = str(BIN / "tariff")

# Three regions, so that the store outlives any one of them.
SMALL_FLEET = """
seed = 1
duration_s = 3600
regions.east = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 150, rtt_ms = { central = 10, west = 20 } }
regions.central = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 150, rtt_ms = { west = 10 } }
regions.west = { hosts = { gen1 = 1, gen2 = 2, gen3 = 1 }, rate = 150 }
"""


def wait_for(condition, what="the condition", timeout_s=60):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.05)
    return value


def read_csv(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def loopback_address():
    """An address whose ports no other fleet is using."""
    draw = random.SystemRandom().randint
    return f"127.{draw(1, 254)}.{draw(1, 254)}.{draw(1, 254)}"


def popen(command, **options):
    """Starts a process that is scheduled apart from the tests, and ends with them however they end."""
    command = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
    return subprocess.Popen(command, start_new_session=True, **options)


@dataclass
class Node:
    name: str  # east/gen1/0, east-gateway-0, east-0-matcher-1, east-coordinator-0, east-store-0
    kind: str  # host, gateway, matcher, coordinator or store
    region: str
    cell: str
    address: str
    http: str
    pid: int
    log: str
    command: list

    def get(self, path="/metrics"):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.http}{path}", timeout=10) as response:
            return response.read().decode()

    def send_signal(self, number):
        os.kill(self.pid, number)

    def stop(self, number=signal.SIGKILL):
        self.send_signal(number)
        wait_for(lambda: not is_running(self.pid), f"{self.name} to end")


class Fleet:
    """`tariff demo` without traffic. Gateways take plaintext gRPC. Ports from 12000 up on `ip` are free."""

    def __init__(self, folder, scenario=SMALL_FLEET, flags=(), program=TARIFF):
        self.folder = folder
        self.program = program
        self.ip = loopback_address()
        self._extras = []
        self._loads = 0
        self._flags = ["--address", self.ip, *flags]
        # Without one, it is the fleet of `make run`.
        if scenario is not None:
            (folder / "scenario.toml").write_text(scenario)
            self._flags += ["--scenario", folder / "scenario.toml"]
        path = folder / "fleet.json"
        command = [self.program, "demo", "--no-traffic", "--dir", folder / "fleet", "--describe", path]
        command += self._flags
        self._demo = popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        wait_for(lambda: path.exists() or self._demo.poll() is not None, "the fleet", timeout_s=150)
        assert path.exists(), self._demo.stderr.read()
        description = json.loads(path.read_text())
        self.certs = Path(description["certs"])
        self.policy = Path(description["policy"])
        self.nodes = {node["name"]: Node(**node) for node in description["nodes"]}
        self.env = os.environ | {
            "TARIFF_CERTS": str(self.certs),
            "TARIFF_COORDINATORS": ",".join(self.addresses("coordinator")),
            "TARIFF_GATEWAYS": ",".join(self.addresses("gateway", self.find("gateway")[0].region)),
        }

    def find(self, kind, region=None):
        return [node for node in self.nodes.values() if node.kind == kind and region in (node.region, None)]

    def addresses(self, kind, region=None):
        return [node.address for node in self.find(kind, region)]

    def tariff(self, *arguments, check=True):
        """Runs a command against this fleet."""
        command = [self.program, *map(str, arguments)]
        result = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=120)
        assert not check or result.returncode == 0, result.stdout + result.stderr
        return result

    def start(self, node, wait=True):
        """Starts a node that was stopped, or a new one, such as `dataclasses.replace` makes of another."""
        log = Path(node.log)
        with log.open("a") as output:
            before = output.tell()
            process = popen(node.command, stdout=output, stderr=output)
        self._extras.append(process)
        node.pid = process.pid
        self.nodes[node.name] = node

        def is_ready():
            lines = log.read_bytes()[before:].splitlines()
            assert process.poll() is None, lines
            return b"ready" in lines

        if wait:
            wait_for(is_ready, f"{node.name} to be ready")

    @contextlib.contextmanager
    def load(self):
        """Sends the scenario's traffic through the client library. Afterwards the list holds record.csv."""
        self._loads += 1
        out, rows = self.folder / f"load-{self._loads}", []
        command = [self.program, "lab", "load", "--out", out, "--seed", self._loads, *self._flags]
        with popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout.readline() == "ready\n"
                yield rows
            finally:
                process.terminate()
        assert process.returncode == 0
        rows += read_csv(out / "record.csv")

    def close(self):
        for process in self._extras:
            process.kill()
            process.wait()
        self._demo.terminate()
        self._demo.communicate(timeout=60)


def lab(*arguments):
    """Runs `tariff lab`, and returns how it went."""
    command = [TARIFF, "lab", *arguments]
    with popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        out, errors = process.communicate()
    return subprocess.CompletedProcess(arguments, process.returncode, out, errors)


def play(folder, scenario, *flags):
    """Runs a scenario's text on real processes, and returns the run's folder."""
    (folder / "scenario.toml").write_text(scenario)
    result = lab("run", folder / "scenario.toml", "--out", folder / "run", *flags)
    assert result.returncode == 0, result.stderr
    return folder / "run"
