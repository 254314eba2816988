"""Measures again, and rewrites the tables and plots of docs/results.md."""

import argparse
import os
import re
from pathlib import Path

from runs import ROOT, Run, Runner
from sections import SECTIONS, USUAL, Bench

FIRST_SEED = 201  # no scenario's own, and not the one that rivals are tuned on


def part(text: str) -> slice:
    numbers = re.fullmatch(r"(\d+)/(\d+)", text)
    if not numbers or not 1 <= int(numbers[1]) <= int(numbers[2]):
        raise argparse.ArgumentTypeError("it takes I/N, with I from 1 to N")
    return slice(int(numbers[1]) - 1, None, int(numbers[2]))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tools/results", description=__doc__)
    usual = [section.__name__ for section in USUAL]
    parser.add_argument("--only", nargs="+", choices=SECTIONS, default=usual, help="default: the first five")
    parser.add_argument("--real", action="store_true", help="run real processes, one run at a time")
    parser.add_argument("--seeds", type=int, choices=range(1, 11), default=3, help="for tables with ranges")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="simulations at once")
    parser.add_argument("--page", type=Path, default=ROOT / "docs/results.md")
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/tariff")
    parser.add_argument("--keep", type=Path, default=ROOT / "build/results", help="where results are kept")
    parser.add_argument("--part", type=part, help="I/N: only make that part of the runs, and write no page")
    return parser.parse_args()


def provenance(runs: list[Run], runner: Runner) -> str:
    seeds = sorted({run.seed for run in runs})
    kind = "Simulated"
    if real := [runner[run] for run in runs if run.real]:
        machines = " or ".join(sorted({result.machine for result in real}))
        stolen = max(result.stolen for result in real)
        kind = f"Real processes and emulated lanes on {machines}, at most {stolen:.1%} stolen"
    return f"*{kind}, with seed{'s' * (len(seeds) > 1)} {', '.join(map(str, seeds))}.*"


def main() -> None:
    arguments = parse_arguments()
    page = arguments.page
    seeds = list(range(FIRST_SEED, FIRST_SEED + arguments.seeds))
    runner = Runner(arguments.program, arguments.keep)
    bench = Bench(runner, seeds, arguments.real, page.with_suffix(""))
    sections = {name: SECTIONS[name](bench) for name in arguments.only}
    runs = list(dict.fromkeys(run for section in sections.values() for run in section.runs))
    runner.make(runs[arguments.part or slice(None)], max(1, arguments.jobs))
    if arguments.part:
        return
    bench.figures.mkdir(exist_ok=True)
    for name, section in sections.items():
        start, end = f"<!-- {name} -->", f"<!-- end of {name} -->"
        body = f"{provenance(section.runs, runner)}\n\n{section.write()}"
        before, _, rest = page.read_text().partition(start)
        page.write_text(f"{before}{start}\n{body}\n{end}{rest.partition(end)[2] or os.linesep}")


main()
