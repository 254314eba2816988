"""Runs scenarios, simulated or on real processes, and keeps what they did."""

import csv
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
Row = dict[str, str]


@dataclass(frozen=True)
class Run:
    scenario: str
    seed: int
    allocator: str = "tariff"
    flags: tuple[str, ...] = ()
    real: bool = False

    @property
    def path(self) -> Path:
        return ROOT / "scenarios" / f"{self.scenario}.toml"

    @property
    def needs_the_machine(self) -> bool:
        return self.real or "--threads" in self.flags

    def settings(self) -> dict[str, Any]:
        return tomllib.loads(self.path.read_text())


@dataclass(frozen=True)
class Result:
    verdict: dict[str, Any]
    series: list[Row]
    warmup_s: float
    machine: str
    stolen: float  # the share of the machine's time that its hypervisor took meanwhile

    def per_request(self, column: str) -> float:
        rows = [row for row in self.series if float(row["second"]) >= self.warmup_s]
        return sum(float(row[column]) for row in rows) / sum(float(row["offered"]) for row in rows)

    @property
    def share(self) -> float:
        return float(self.verdict["share_of_optimum"])

    @property
    def lift(self) -> float:
        """The worth of the mean request, above what the baseline would have given."""
        return self.per_request("worth") - self.per_request("baseline_worth")


def _digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def _machine() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{os.cpu_count()} cores ({model[1] if model else 'of unknown make'})"


def _stolen_and_all_ticks() -> tuple[int, int]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


class Runner:
    """Makes each run of a program once, and keeps its result in a folder."""

    def __init__(self, program: Path, kept: Path) -> None:
        self._program = program
        self._kept = kept / _digest(program.read_bytes())
        self._kept.mkdir(parents=True, exist_ok=True)

    def __getitem__(self, run: Run) -> Result:
        return Result(**json.loads(self._file(run).read_text()))

    def make(self, runs: Iterable[Run], jobs: int) -> None:
        missing = [run for run in runs if not self._file(run).exists()]
        for alone in (False, True):
            batch = [run for run in missing if run.needs_the_machine == alone]
            with ThreadPoolExecutor(1 if alone else jobs) as pool:
                for done, (run, _) in enumerate(zip(batch, pool.map(self._make, batch)), 1):
                    print(f"{done}/{len(batch)}", run.scenario, run.allocator, *run.flags, file=sys.stderr)

    def _file(self, run: Run) -> Path:
        return self._kept / f"{_digest(repr(run).encode() + run.path.read_bytes())}.json"

    def _make(self, run: Run) -> None:
        flags = [str(run.path), "--seed", str(run.seed), *run.flags]
        if run.allocator != "tariff":
            flags += ["--allocator", run.allocator]
        with tempfile.TemporaryDirectory() as folder:
            series = Path(folder, "series.csv")
            before = _stolen_and_all_ticks()
            if run.real:
                self._lab("run", *flags, "--out", folder)
                verdict = self._lab("check", f"{folder}/scenario.toml", folder)
            else:
                verdict = self._lab("simulate", *flags, "--check", "--no-scoring", "--series", str(series))
            stolen, ticks = (now - then for now, then in zip(_stolen_and_all_ticks(), before))
            rows = list(csv.DictReader(series.read_text().splitlines()))
        warmup_s = run.settings().get("warmup_s", 10)
        result = Result(json.loads(verdict), rows, warmup_s, _machine(), stolen / max(ticks, 1))
        unfinished = self._file(run).with_suffix(".part")
        unfinished.write_text(json.dumps(asdict(result)))
        unfinished.replace(self._file(run))

    def _lab(self, *words: str) -> str:
        done = subprocess.run([self._program, "lab", *words], capture_output=True, text=True, check=False)
        # A broken promise is a result, and comes with a verdict.
        if done.returncode != 0 and not done.stdout.startswith("{"):
            raise SystemExit(f"tariff lab {' '.join(words)} ended with {done.returncode}:\n{done.stderr}")
        return done.stdout
