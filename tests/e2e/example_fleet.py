"""The fleet that examples/fleet.sh starts, on a loopback address of its own, with hosts that a test adds."""

import json
import os
import subprocess

from harness import BIN, ROOT, loopback_address, wait_for

EXAMPLES = ROOT / "examples"


class ExampleFleet:
    def __init__(self, folder):
        self.folder = folder / "fleet"
        self.ip = loopback_address()
        self.gateway = f"{self.ip}:7400"
        self._logs = folder
        self._processes = []

    def spawn(self, name, *command, **variables):
        environment = {**os.environ, "PATH": f"{BIN}:{os.environ['PATH']}", **variables}
        # Should the tests be killed, fleet.sh gets the chance to stop its nodes.
        command = ["setpriv", "--pdeathsig", "TERM", *map(str, command)]
        with open(self._logs / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self._processes.append(process)
        return process

    def _await_ready(self, log):
        wait_for(lambda: log.exists() and "ready\n" in log.read_text(), f"`ready` in {log}")

    def start(self, policy):
        self.spawn("fleet", EXAMPLES / "fleet.sh", policy, self.folder, self.ip)
        self._await_ready(self.folder / "coordinator.log")

    def spawn_host(self, number, *command):
        return self.spawn(
            f"host{number}", *command, "--region", "local", "--class", "standard", "--number", number,
            "--coordinators", f"{self.ip}:7420", "--certs", self.folder / "certs",
        )

    def host_log(self, number):
        return (self._logs / f"host{number}.log").read_text()

    def add_host(self, number, *command):
        host = self.spawn_host(number, *command)
        self._await_ready(self._logs / f"host{number}.log")
        self._await_ready(self.folder / "gateway.log")
        return host

    def apply(self, policy, wait=True):
        self._operate("policy", "apply", policy, *["--wait"] * wait)

    def status(self):
        return json.loads(self._operate("status", "--json"))

    def _operate(self, *arguments):
        access = ["--coordinators", f"{self.ip}:7420", "--certs", self.folder / "certs"]
        return subprocess.check_output([BIN / "tariff", *arguments, *access], timeout=60)

    def close(self):
        for process in reversed(self._processes):
            process.terminate()
            process.wait(timeout=60)
