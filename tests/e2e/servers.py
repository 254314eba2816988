"""Fleets of `tariff server`, in front of mock replicas of an HTTP service."""

import http.client
import json
import os
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from harness import BIN, TARIFF, loopback_address, popen, wait_for
from service_fleet import POLICY, Replica

# Under a cap, matchers serve only on leases, which each change of coordinators must carry on.
CAPPED = POLICY + "regions.local.budget_lanes = 3\n"


class Servers:
    """Each machine has a name, which is also that of its folder, and a loopback address of its own."""

    def __init__(self, folder: Path, policy: str = POLICY):
        self.folder = folder
        self.policy = folder / "policy.toml"
        self.policy.write_text(policy)
        self._first_policy = policy
        self.nodes: dict[str, subprocess.Popen] = {}
        self._ips: dict[str, str] = {}
        self._replicas: dict[str, Replica] = {}

    def ip(self, name: str) -> str:
        return self._ips.setdefault(name, loopback_address())

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def start(self, name: str, *command: object) -> None:
        with open(self.folder / f"{name}.log", "w") as log:
            self.nodes[name] = popen([*command, "--data", self.folder / name], stdout=log, stderr=log)

    def await_log(self, name: str, words: str = "ready\n") -> None:
        node = self.nodes[name]
        wait_for(lambda: node.poll() is not None or words in self.log(name), f"`{words}` from {name}")
        assert words in self.log(name), self.log(name)

    def failure(self, name: str) -> tuple[int, str]:
        return self.nodes.pop(name).wait(timeout=60), self.log(name)

    def kill(self, *names: str) -> None:
        for name in names:
            node = self.nodes.pop(name)
            node.kill()
            node.wait()

    def found(self, name: str, *flags: object) -> None:
        place = ["--name", name, "--listen", self.ip(name)]
        self.start(name, TARIFF, "server", "--new", self.policy, *place, *flags)
        self.await_log(name)

    def through(self, server: str, kind: str) -> list:
        return ["--join", self.ip(server), "--secret-file", self.folder / server / f"{kind}.secret"]

    def join(self, name: str, server: str, *flags: object) -> None:
        place = ["--name", name, "--listen", self.ip(name)]
        self.start(name, TARIFF, "server", *self.through(server, "server"), *place, *flags)

    def restart(self, name: str) -> None:
        self.start(name, TARIFF, "server")

    def host(self, name: str, *flags: object, prefix: Sequence[object] = ()) -> None:
        if name not in self._replicas:
            self._replicas[name] = Replica((self.ip(name), 8000), 200)
        service = ["--service", f"http://{self.ip(name)}:8000", "--depth-query", "depth", "--lanes", 2]
        named = [] if "--name" in flags else ["--name", name]
        self.start(name, *prefix, BIN / "tariff-host", *service, *flags, *named)

    def run(self, server: str, *words: object) -> subprocess.CompletedProcess:
        """An operator's command on that server."""
        command = ["sh", "-c", '. "$0" && exec "$@"', self.folder / server / "env", TARIFF, *map(str, words)]
        bare = {"PATH": os.environ["PATH"]}
        return subprocess.run(command, capture_output=True, text=True, timeout=120, env=bare)

    def tariff(self, server: str, *words: object) -> str:
        result = self.run(server, *words)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def change(self, server: str, deadline_ms: int, *flags: object) -> subprocess.CompletedProcess:
        policy = self._first_policy.replace("deadline_ms = 3000", f"deadline_ms = {deadline_ms}")
        self.policy.write_text(policy)
        return self.run(server, "policy", "apply", self.policy, *flags)

    def await_voters(self, *names: str) -> None:
        """Both the store and the coordinators have exactly these members."""

        def store_has_them() -> bool:
            members = json.loads(self.run(names[0], "store", "status", "--json").stdout)["members"]
            voting = {one["address"] for one in members if one["phase"] == "voting" and one["quorum"]}
            return len(members) == len(names) and voting == {f"{self.ip(name)}:7474" for name in names}

        def named_by(name: str) -> str:
            return self.log(name).rpartition("the coordinators that vote are ")[2].partition("\n")[0]

        wait_for(store_has_them, "the store's members")
        wait_for(lambda: {*map(named_by, names)} == {", ".join(sorted(names))}, "the coordinators")

    def ask(self, server: str, value: float = 10, port: int = 7480) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(self.ip(server), port, timeout=30)
        try:
            connection.request("GET", "/search", headers={"X-Tariff-Value": str(value)})
            response = connection.getresponse()
            response.read()
            return response
        finally:
            connection.close()

    def await_answer(self, server: str, port: int = 7480) -> None:
        def answers() -> bool:
            try:
                return self.ask(server, port=port).headers["X-Tariff-Depth"] == "full"
            except ConnectionError:
                return False

        wait_for(answers, f"the deepest answer from {server}")

    def close(self) -> None:
        self.kill(*self.nodes)
        for replica in self._replicas.values():
            replica.stop()


class Load:
    """Callers that stay with their servers, and note each request that is not answered."""

    def __init__(self, fleet: Servers, *servers: str):
        self.answered = 0
        self.failures: list[str] = []
        self._going = True
        self._threads = [threading.Thread(target=self._call, args=(fleet, name)) for name in servers * 2]

    def _call(self, fleet: Servers, server: str) -> None:
        while self._going:
            try:
                response = fleet.ask(server)
                failure = "" if response.status == 200 else response.headers["X-Tariff-Refusal"]
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            if failure == "":
                self.answered += 1
            else:
                self.failures.append(f"{time.strftime('%X')} {server}: {failure}")
            time.sleep(0.01)

    def __enter__(self) -> "Load":
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._going = False
        for thread in self._threads:
            thread.join()
