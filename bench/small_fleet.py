"""A fleet at a deadline of 50 ms whose only limit is the processor time of Tariff's own processes.

It is scenarios/scale/one_machine.toml with two regions. The control plane gets the first of this process's
cores, the gateways, matchers and hosts the next few, and the callers the rest.
"""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Optional

import main_job
import outcomes
from outcomes import Outcomes

DEADLINE_MS = 50
WARM_UP_S = 2
ON_THE_PATH = ("gateway", "matcher", "host")
# The clean limit is the highest rate that has no more refused, and nothing late.
CLEAN = 0.001

# Takes requests a second, and the seconds to measure.
Load = Callable[[float, int], Outcomes]


def parser(description: Optional[str]) -> argparse.ArgumentParser:
    flags = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    flags.add_argument("--build", type=Path, default=Path("build"), help="the folder that has bin/tariff")
    flags.add_argument("--fleet-cores", type=int, help="for routers and hosts; a quarter by default")
    flags.add_argument("--limit", type=float, help="take this rate as the clean limit, and do not search")
    flags.add_argument("--seconds", type=int, default=5, help="how long each rate is measured")
    flags.add_argument("--address", default="127.0.0.1", help="the loopback address for the nodes")
    return flags


def confine(pid: int, cores: list[int]) -> None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)
            for child in (thread / "children").read_text().split():
                confine(int(child), cores)


class Fleet:
    def __init__(self, flags: argparse.Namespace, folder: Path, far_region: bool, shared_cores: bool) -> None:
        self.flags, self.folder, self.far_region = flags, folder, far_region
        self.program = str(flags.build / "bin/tariff")
        self.cores = sorted(os.sched_getaffinity(0))
        count = flags.fleet_cores or len(self.cores) // 4
        if not 0 < count <= len(self.cores) - 2:
            sys.exit("This needs at least four cores, and two more than --fleet-cores.")
        self.control, self.path = self.cores[:1], self.cores[1:1 + count]
        self.callers = self.path if shared_cores else self.cores[1 + count:]
        self.nodes: list[dict[str, Any]] = []
        self.seed = 0

    def of_kind(self, *kinds: str) -> list[dict[str, Any]]:
        return [node for node in self.nodes if node["kind"] in kinds and node["region"] != "far"]

    def start(self, cores: list[int], *words: object) -> subprocess.Popen[str]:
        return subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, text=True,
                                preexec_fn=lambda: os.sched_setaffinity(0, cores))

    def scenario(self, rate: float, seconds: int) -> Path:
        """The load rises to `rate` in its first second."""
        self.seed += 1
        ramp = [[0, round(min(rate, 10_000) / 2)], [1, round(rate / 2)]]
        far = "regions.far = { hosts = { card = 1 }, rate = 1, rtt_ms = { bay = 80, cove = 80 } }"
        path = self.folder / "scenario.toml"
        path.write_text(f"""
            seed = {self.seed}
            duration_s = {WARM_UP_S + seconds}
            warmup_s = {WARM_UP_S}
            deadline_ms = {DEADLINE_MS}
            gateway_rate = 1000000
            classes.card = {{ lanes = 8, speed = {{ light = 40, medium = 40, large = 40, rerank = 40 }} }}
            regions.bay = {{ hosts = {{ card = 3 }}, rate = {ramp}, rtt_ms = {{ cove = 0 }} }}
            regions.cove = {{ hosts = {{ card = 3 }}, rate = {ramp} }}
            {far if self.far_region else ""}""")
        return path

    def through_library(self, rate: float, seconds: int, meanwhile: Optional[Callable[[float], None]] = None,
                        scored: bool = False) -> Outcomes:
        """`meanwhile` is called as the load begins, with the time at which it ends."""
        with tempfile.TemporaryDirectory(dir=self.folder) as run:
            with self.start(self.callers, self.program, "lab", "load", "--address", self.flags.address,
                            "--scenario", self.scenario(rate, seconds), "--out", run) as load:
                if load.stdout is None or load.stdout.readline() != "ready\n":
                    sys.exit("The load did not start.")
                # It only writes the record. Its children send.
                os.sched_setaffinity(load.pid, self.control)
                if meanwhile:
                    meanwhile(time.monotonic() + WARM_UP_S + seconds)
                load.communicate()
            if load.returncode != 0:
                sys.exit("The load failed.")
            found = outcomes.of_record(Path(run, "record.csv"), WARM_UP_S, seconds, DEADLINE_MS)
            if scored:
                found.share = main_job.check(self.program, Path(run))["share_of_optimum"]
        return found

    def from_many(self, rate: float, seconds: int, mode: str, connections: int) -> Outcomes:
        """Through rank-load, with that many connections or client libraries in all."""
        gateways = self.of_kind("gateway")
        program = self.flags.build / "bench/rank-load"
        loads = [self.start(self.callers, program, "--target", gateway["address"],
                            "--mode", mode, "--rate", round(rate / len(gateways)), "--seconds", seconds,
                            "--deadline-ms", DEADLINE_MS, "--connections", connections // len(gateways))
                 for gateway in gateways]
        return outcomes.of_summaries([json.loads(load.communicate()[0]) for load in loads], seconds)

    def clean_limit(self, load: Load, least_share: float = -math.inf) -> float:
        """Within a tenth. A rate that only just fails is tried twice, since the machine may have stalled."""
        def is_clean(rate: float) -> bool:
            for _ in range(2):
                found = load(rate, 2)
                print(f"{'search':>7} {found}", flush=True)
                if found.refused_share <= CLEAN and found.late == 0 and not found.share < least_share:
                    return True
                if found.refused_share > 10 * CLEAN or found.share < least_share:
                    break
            return False

        if self.flags.limit:
            return self.flags.limit
        clean, unclean, rate = 0.0, math.inf, 10_000.0 * len(self.path)
        while unclean > 1.1 * clean:
            if rate < 500:
                sys.exit("No rate is clean. Are the cores idle?")
            clean, unclean = (rate, unclean) if is_clean(rate) else (clean, rate)
            rate = 1.5 * rate if unclean == math.inf else math.sqrt(clean * unclean) or rate / 2
        return clean


@contextlib.contextmanager
def running(flags: argparse.Namespace, far_region: bool = False,
            shared_cores: bool = False) -> Iterator[Fleet]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        fleet = Fleet(flags, Path(folder), far_region, shared_cores)
        described = Path(folder, "nodes.json")
        with fleet.start(fleet.path, fleet.program, "demo", "--no-traffic", "--address", flags.address,
                         "--scenario", fleet.scenario(1000, 86_400), "--dir", Path(folder, "fleet"),
                         "--describe", described) as demo:
            try:
                while not described.exists():
                    if demo.poll() is not None:
                        sys.exit("The fleet did not start.")
                    time.sleep(0.1)
                fleet.nodes = [node for node in json.loads(described.read_text())["nodes"] if node["pid"]]
                confine(demo.pid, fleet.control)
                for node in fleet.of_kind(*ON_THE_PATH):
                    confine(node["pid"], fleet.path)
                os.sched_setaffinity(0, fleet.control)
                print(f"Cores: fleet {fleet.path}, callers {fleet.callers}\n{'':7} {outcomes.COLUMNS}")
                yield fleet
            finally:
                demo.terminate()
                demo.communicate()
