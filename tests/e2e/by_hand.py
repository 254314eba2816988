"""A fleet whose nodes a test starts one by one, as an operator would."""

import json
import os
import subprocess
from pathlib import Path

from harness import TARIFF, loopback_address, popen, wait_for


class ByHand:
    """Its store has one member. Without `certs`, it makes credentials of its own."""

    def __init__(self, folder: Path, ip: str = "", certs: Path | None = None):
        folder.mkdir(exist_ok=True)
        self.folder = folder
        self.ip = ip or loopback_address()
        self.store = f"{self.ip}:7430"
        self.coordinator = f"{self.ip}:7420"
        self.coordinator_name = folder.name
        self.certs = certs or folder / "certs"
        self.wrapper: list = []  # goes before each node's command
        self._nodes: dict[str, subprocess.Popen] = {}
        if not certs:
            self.tariff("certs", self.certs, "--hosts", self.ip)

    def run(self, *words: object) -> subprocess.CompletedProcess:
        settings = {
            "TARIFF_CERTS": str(self.certs),
            "TARIFF_COORDINATORS": self.coordinator,
            "TARIFF_GATEWAYS": f"{self.ip}:7400",
            "TARIFF_MEMBERS": self.store,
        }
        command = [TARIFF, *map(str, words)]
        return subprocess.run(command, env=os.environ | settings, capture_output=True, text=True, timeout=120)

    def tariff(self, *words: object) -> str:
        result = self.run(*words)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def history(self) -> list[dict]:
        history = json.loads(self.tariff("policy", "history", "--json"))
        return [entry["change"] for entry in history["entries"]]

    def start(self, name: str, *words: object) -> None:
        with open(self.folder / f"{name}.log", "w") as log:
            command = [*self.wrapper, TARIFF, *words, "--certs", self.certs]
            self._nodes[name] = popen(command, stdout=log, stderr=log)

    def pid(self, name: str) -> int:
        return self._nodes[name].pid

    def start_store(self, *flags: object) -> None:
        place = ["--listen", self.store, "--members", self.store, "--data", self.folder / "store"]
        self.start("store", "store", "run", *place, *flags)

    def start_coordinator(self, *flags: object) -> None:
        place = ["--name", self.coordinator_name, "--region", "local", "--listen", self.coordinator]
        self.start("coordinator", "coordinator", *place, "--store", self.store, *flags)
        self.await_log("coordinator", "ready\n")

    def start_gateway(self, coordinators: str) -> None:
        place = ["--region", "local", "--listen", f"{self.ip}:7400"]
        self.start("gateway", "gateway", *place, "--coordinators", coordinators)

    def await_log(self, name: str, words: str) -> None:
        wait_for(lambda: words in (self.folder / f"{name}.log").read_text(), f"`{words}` from {name}")

    def drain(self, *names: str) -> None:
        for name in names:
            self._nodes[name].terminate()
        for name in names:
            assert self._nodes[name].wait(timeout=60) == 0

    def stop(self, *names: str) -> None:
        for name in names:
            node = self._nodes.pop(name)
            node.kill()
            node.wait()

    def close(self) -> None:
        self.stop(*self._nodes)
