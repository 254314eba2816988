#!/usr/bin/python3
"""Plays scenarios on real processes, and prints a line for each run: its share of the optimum, what was
late or refused, and the processor time of a request by role.

    taskset -c 0-11 bench/main_job.py scenarios/fast/bidder.toml 'scenarios/steady.toml --duration 30'

With several --program, they take turns. The first one's checker judges all runs.
"""

import argparse
import csv
import json
import shlex
import subprocess
import tempfile
from pathlib import Path
from typing import Any

# The rest of a run's processor time goes to the lab's stand-ins for callers, models and the network.
ROLES = ("gateway", "matcher", "router", "host", "coordinator", "store")


def play(program: str, words: list[str], folder: Path) -> None:
    ran = subprocess.run([program, "lab", "run", *words, "--out", folder], capture_output=True, text=True)
    if ran.returncode != 0:
        raise SystemExit(f"{shlex.join(words)} could not be played:\n{ran.stderr[-2000:]}")


def check(checker: str, folder: Path) -> dict[str, Any]:
    command = [checker, "lab", "check", str(folder / "scenario.toml"), str(folder)]
    return json.loads(subprocess.run(command, capture_output=True, text=True).stdout)


def describe(checker: str, folder: Path) -> str:
    figures = check(checker, folder)
    with open(folder / "costs.csv") as costs:
        micros = {row["role"]: float(row["us_per_request"]) for row in csv.DictReader(costs)}
    by_role = " ".join(f"{role[:4]} {time:.0f}" for role, time in micros.items())
    return (f"share {figures['share_of_optimum']:.3f} late {figures['late']} lost {figures['lost']} "
            f"refused {figures['refused']}/{figures['requests']} p99 {figures['latency_p99_ms']:.0f} "
            f"us {sum(micros.get(role, 0) for role in ROLES):.0f} ({by_role}) "
            f"broken: {','.join(figures['broken']) or 'nothing'}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", nargs="+", help="a scenario, and any flags of `tariff lab run`, as one word")
    parser.add_argument("--program", action="append", help="build/bin/tariff by default")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a folder for the runs' files")
    flags = parser.parse_args()
    programs = flags.program or ["build/bin/tariff"]
    for number, words in enumerate(map(shlex.split, flags.runs)):
        name = Path(words[0]).stem
        for repeat in range(flags.repeats):
            for turn, program in enumerate(programs):
                with tempfile.TemporaryDirectory() as scratch:
                    folder = (flags.keep or Path(scratch)) / f"{name}-{number}-{repeat}-{turn}"
                    play(program, words, folder)
                    label = f"{name} {program}" if len(programs) > 1 else name
                    print(f"{label}: {describe(programs[0], folder)}", flush=True)


if __name__ == "__main__":
    main()
