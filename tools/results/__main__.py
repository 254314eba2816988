"""Measures again, and rewrites the tables and plots of docs/results.md."""

import argparse
import os
import re
import subprocess
from pathlib import Path

from runs import ROOT, Runner
from sections import SECTIONS, TUNING_SEED, USUAL, Bench

FIRST_SEED = 201  # no scenario's own, and not the one that rivals are tuned on


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/results", description=__doc__)
    usual = [section.__name__ for section in USUAL]
    parser.add_argument("--only", nargs="+", choices=SECTIONS, default=usual, help="default: the first five")
    parser.add_argument("--real", action="store_true", help="run real processes, one run at a time")
    parser.add_argument("--seeds", type=int, choices=range(1, 11), default=3, help="for the scenario table")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="simulations at once")
    parser.add_argument("--page", type=Path, default=ROOT / "docs/results.md")
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/tariff")
    return parser.parse_args()


def provenance(name: str, bench: Bench, commit: str) -> str:
    seeds = bench.seeds if name in ("scenarios", "compute", "real_herd") else bench.seeds[:1]
    if name == "tuning":
        seeds = [TUNING_SEED]
    kind = "Simulated"
    if bench.real or name in ("agreement", "real_herd"):
        model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        machine = f"{os.cpu_count()} cores ({model[1] if model else 'of unknown make'})"
        kind = f"Real processes with emulated lanes, on {machine}"
    return f"*{kind}. Commit {commit}, seed{'s' * (len(seeds) > 1)} {', '.join(map(str, seeds))}.*"


def main() -> None:
    arguments = parse_arguments()
    page = arguments.page
    seeds = list(range(FIRST_SEED, FIRST_SEED + arguments.seeds))
    runner = Runner(arguments.program, max(1, arguments.jobs))
    bench = Bench(runner, seeds, arguments.real, page.with_suffix(""))
    bench.figures.mkdir(exist_ok=True)
    describe = ["git", "-C", str(ROOT), "log", "-1", "--format=%h"]
    commit = subprocess.run(describe, capture_output=True, text=True, check=False).stdout.strip() or "unknown"
    for name in arguments.only:
        start, end = f"<!-- {name} -->", f"<!-- end of {name} -->"
        body = f"{provenance(name, bench, commit)}\n\n{SECTIONS[name](bench)}"
        before, _, rest = page.read_text().partition(start)
        page.write_text(f"{before}{start}\n{body}\n{end}{rest.partition(end)[2] or os.linesep}")


main()
