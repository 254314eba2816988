#!/usr/bin/env python3
"""Runs a gateway, hosts, callers and an operator beside three machines that run victim.sh.

Cut the victims' power meanwhile. It exits with 1 if an acknowledged change is lost, a host's version falls,
an answer is late, a request is lost, or the fleet has not recovered by the end.
"""

import argparse
import itertools
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

HOSTS = 4
RANK = ("rank", "--features", "200,90,1")
# The history is read this far back, and must hold each acknowledged change among the last half of that.
HISTORY = 100


def tariff(*words: object) -> Any:
    """The command's reply, or None if it failed."""
    ran = subprocess.run(["tariff", *map(str, words), "--json", "--timeout", "2"], capture_output=True)
    return json.loads(ran.stdout) if ran.returncode == 0 else None


def gaps(times: list[float], least: float) -> list[float]:
    return [round(end - start, 1) for start, end in itertools.pairwise(times) if end - start > least]


def operate(end: float) -> dict[str, Any]:
    """Moves the fleet's cap up and down, and looks for the earlier changes after each."""
    stored: dict[int, int] = {}
    lost: set[int] = set()
    times = []
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        if reply := tariff("budget", 0.6 + number % 2 / 10, "--force", "-m", number):
            stored[number] = int(reply["version"])
            times.append(time.monotonic())
        if history := tariff("policy", "history", "-n", HISTORY):
            changes = (entry["change"] for entry in history["entries"])
            kept = {change["reason"]: int(change["version"]) for change in changes}
            recent = stored.keys() & range(number - HISTORY // 2, number + 1)
            lost |= {earlier for earlier in recent if kept.get(str(earlier)) != stored[earlier]}
    return {"acknowledged": len(stored), "lost_changes": len(lost),
            "seconds_without_a_change": gaps(times, 1),
            "changes_stopped": not times or times[-1] < end - 2}


def ask(end: float) -> dict[str, Any]:
    """Sends one request at a time, so that each host's answers come in order."""
    newest: dict[str, int] = {}
    fallen = 0
    times = []
    while time.monotonic() < end:
        if reply := tariff(*RANK):
            answer = reply["answer"]
            host, version = json.dumps(answer["host"]), int(answer["version"])
            fallen += version < newest.get(host, 0)
            newest[host] = max(version, newest.get(host, 0))
            times.append(time.monotonic())
    return {"versions_seen": len(times), "fallen_versions": fallen,
            "seconds_without_an_answer": gaps(times, 0.5),
            "answers_stopped": not times or times[-1] < end - 2}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("victims", help="IP,IP,IP")
    parser.add_argument("certs")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--rate", type=int, default=2000)
    flags = parser.parse_args()
    victims = flags.victims.split(",")
    coordinators, matchers = (",".join(f"{ip}:{port}" for ip in victims) for port in (7000, 7100))
    gateway = "127.0.0.1:7200"
    common = ["--region", "east", "--coordinators", coordinators, "--certs", flags.certs]
    nodes = [subprocess.Popen(["tariff", "gateway", "--listen", gateway, *common])]
    nodes += [subprocess.Popen(["tariff-host", "--class", "gen2", "--number", str(number), "--lanes", "8",
                                "--ranker", "fennel", "--matchers", matchers, *common])
              for number in range(HOSTS)]
    os.environ.update(TARIFF_CERTS=flags.certs, TARIFF_COORDINATORS=coordinators, TARIFF_GATEWAYS=gateway)
    try:
        limit = time.monotonic() + 30
        while not tariff(*RANK):
            if time.monotonic() > limit:
                raise SystemExit("the fleet did not start to serve")
        end = time.monotonic() + flags.seconds
        with ThreadPoolExecutor() as pool:
            changes, versions = pool.submit(operate, end), pool.submit(ask, end)
            load = subprocess.check_output(["rank-load", "--target", gateway, "--mode", "stream",
                                            "--rate", str(flags.rate), "--seconds", str(flags.seconds)])
        figures = json.loads(load) | changes.result() | versions.result()
    finally:
        for node in nodes:
            node.kill()
    figures["lost"] = figures["sent"] - sum(figures[kind] for kind in ("answered", "refused", "late"))
    print(json.dumps(figures))
    faults = ("lost_changes", "changes_stopped", "fallen_versions", "answers_stopped", "late", "lost")
    raise SystemExit(any(figures[fault] for fault in faults))


if __name__ == "__main__":
    main()
