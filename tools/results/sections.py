"""Each section of docs/results.md: the runs that it needs, and its Markdown."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from itertools import pairwise
from pathlib import Path

import plots
from runs import ROOT, Result, Run, Runner
from swings import Swings

# The share of optimum to reach, over the run and in its worst three seconds.
TARGETS = {
    "steady": (0.98, 0.96), "uneven": (0.97, 0.92), "herding": (0.97, 0.92), "version_skew": (0.97, 0.92),
    "region_loss": (0.96, 0.90), "churn": (0.96, 0.90), "bad_estimates": (0.96, 0.90), "overload": None,
}
RIVALS = ["dcaf", "dcaf-mean-cost", "fixed", "brownout"]
ABLATIONS = ["no-routing", "no-matching", "no-host-choice"]
COMPARED_ON = ["steady", "uneven", "herding", "region_loss", "bad_estimates"]
FAILURES = ["herding", "region_loss", "version_skew"]
FAILURE_FIGURES = {
    "worst_3s_share": "worst 3 s", "region_spend_peak": "region spend peak",
    "fleet_spend_peak": "fleet spend peak",
}
SPEND_FIGURES = ["region_spend_peak", "region_spend_low", "host_spend_low"]
FLEET_SIZES = [0.4, 0.6, 0.8, 1, 1.4, 2]  # each leaves whole numbers of hosts
SETTINGS = {
    "fixed": ["0.9", "0.95", "1", "1.05", "1.1", "1.2"],
    "brownout": ["0.5", "0.7", "0.8", "0.85", "0.9", "0.95"],
    "dcaf": [f"{use}:{latency}" for use in (0.95, 1, 1.05, 1.15) for latency in (0.3, 0.45, 0.6, 0.9)],
    "dcaf-mean-cost": [f"{use}:{latency}" for use in (0.95, 1, 1.05, 1.15) for latency in (0.45, 0.9)],
}
TUNING_SEED = 101
HERDED = ["tariff", "stale-prices", "stale-everything"]
# In `herding`: when each change in demand is complete, and when the next begins.
DEMAND_CHANGES = {"turns cheap": (13, 40), "users return": (41, 70)}


@dataclass(frozen=True)
class Bench:
    runner: Runner
    seeds: list[int]
    real: bool
    figures: Path

    @property
    def kind(self) -> str:
        return "real processes" if self.real else "simulated"

    def run(self, scenario: str, allocator: str = "tariff", *flags: str) -> Run:
        return Run(scenario, self.seeds[0], allocator, flags, self.real)

    def image(self, name: str, text: str) -> str:
        return f"![{text}]({self.figures.name}/{name}.png)"


def table(header: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    names = list(header)
    return "\n".join("| " + " | ".join(row) + " |" for row in [names, ["---"] * len(names), *rows])


def _span(results: list[Result], figure: str, digits: int = 3) -> str:
    values = [result.verdict[figure] for result in results if result.verdict.get(figure) is not None]
    ends = dict.fromkeys(f"{end(values):.{digits}f}" for end in (min, max) if values)
    return " to ".join(ends)


def scenarios(bench: Bench) -> str:
    cases = {f"`{name}`": bench.run(name) for name in TARGETS}
    cases |= {f"`steady`, traffic x{x}": bench.run("steady", "tariff", "--traffic", x) for x in ("0.5", "2")}
    further = [f"further/{path.stem}" for path in sorted((ROOT / "scenarios/further").glob("*.toml"))]
    cases |= {f"`{name}`": bench.run(name) for name in further}
    runs = {label: [replace(run, seed=seed) for seed in bench.seeds] for label, run in cases.items()}
    bench.runner.make(run for each in runs.values() for run in each)
    rows = []
    for label, each in runs.items():
        results, target = [bench.runner[run] for run in each], TARGETS.get(each[0].scenario)
        broken = sorted({name for result in results for name in result.verdict["broken"]})
        rows.append([
            label, _span(results, "share_of_optimum"), _span(results, "worst_3s_share"),
            f"{target[0]:.2f}, {target[1]:.2f}" if target else "none", _span(results, "goodput"),
            _span(results, "refused", 0), _span(results, "latency_p99_ms", 0),
            *(_span(results, figure) for figure in SPEND_FIGURES),
            ", ".join(f"`{name}`" for name in broken) or "nothing",
        ])
    header = ["scenario", "share of optimum", "worst 3 s", "targets", "goodput", "refused", "p99 ms"]
    return table([*header, *(figure.replace("_", " ") for figure in SPEND_FIGURES), "broken"], rows)


def _shares(bench: Bench, allocators: list[str]) -> str:
    bench.runner.make(bench.run(name, allocator) for name in COMPARED_ON for allocator in allocators)
    return table(["share of optimum", *(f"`{name}`" for name in COMPARED_ON)], (
        [f"`{allocator}`", *(f"{bench.runner[bench.run(name, allocator)].share:.3f}" for name in COMPARED_ON)]
        for allocator in allocators
    ))


def rivals(bench: Bench) -> str:
    return _shares(bench, ["tariff", *RIVALS, "naive"])


def tiers(bench: Bench) -> str:
    return _shares(bench, ["tariff", *ABLATIONS])


def hosts_needed(lifts: dict[float, float], wanted: float) -> str:
    """The curve is concave, so a straight line between its points errs towards more hosts."""
    if lifts[min(lifts)] >= wanted:
        return f"under {min(lifts):.0%}"
    for (fewer, less), (more, most) in pairwise(lifts.items()):
        if less < wanted <= most:
            return f"{fewer + (more - fewer) * (wanted - less) / (most - less):.0%}"
    return f"over {max(lifts):.0%}"


def most_on(lifts: dict[float, float], hosts: float) -> float:
    """An upper bound on a concave curve: the line through the two points before `hosts`."""
    fewer, more = [size for size in lifts if size <= hosts][-2:]
    return lifts[more] + (lifts[more] - lifts[fewer]) * (hosts - more) / (more - fewer)


def _sized(bench: Bench, allocator: str, hosts: float, seed: int) -> Run:
    return Run("steady", seed, allocator, () if hosts == 1 else ("--hosts", str(hosts)), bench.real)


def _against_rivals(bench: Bench, seed: int) -> dict[tuple[str, str], str]:
    """By measure and target."""
    own = {size: bench.runner[_sized(bench, "tariff", size, seed)] for size in FLEET_SIZES if size <= 1}
    lifts = {size: result.lift for size, result in own.items()}
    best = {size: result.lift / result.share for size, result in own.items()}
    full = {name: bench.runner[_sized(bench, name, 1, seed)] for name in RIVALS}
    blind, dcaf = max(full["fixed"].lift, full["brownout"].lift), full["dcaf"]
    return {
        ("hosts for the worth of `fixed` or `brownout`", "at most 40%"): hosts_needed(lifts, blind),
        ("worth on 40% of the hosts, over theirs", "at least 100%"): f"{lifts[0.4] / blind:.1%}",
        ("hosts for the worth of `dcaf`", "at most 67%"): hosts_needed(lifts, dcaf.lift),
        ("hosts that the optimum needs for it", ""): hosts_needed(best, dcaf.lift),
        ("the optimum's worth on 67% of the hosts, over `dcaf`'s", ""):
            f"under {most_on(best, 0.67) / dcaf.lift:.0%}",
        ("hosts for the worth of `dcaf-mean-cost`", ""): hosts_needed(lifts, full["dcaf-mean-cost"].lift),
        ("distance to the optimum, over that of `dcaf`", "at most 20%"):
            f"{(1 - own[1].share) / (1 - dcaf.share):.0%}",
    }


def compute(bench: Bench) -> str:
    curves = {
        name: {size: _sized(bench, name, size, bench.seeds[0]) for size in FLEET_SIZES}
        for name in ["tariff", *RIVALS]
    }
    points = [("tariff", size) for size in FLEET_SIZES if size <= 1] + [(name, 1) for name in RIVALS]
    bench.runner.make([
        *(run for curve in curves.values() for run in curve.values()),
        *(_sized(bench, name, size, seed) for name, size in points for seed in bench.seeds),
    ])
    lifts = {name: {size: bench.runner[runs[size]].lift for size in runs} for name, runs in curves.items()}
    plots.frontier(bench.figures / "compute.png", f"Worth against compute on steady ({bench.kind})", lifts)
    columns = [_against_rivals(bench, seed) for seed in bench.seeds]
    header = ["measure", "target", *(f"seed {seed}" for seed in bench.seeds)]
    rows = ([*measure, *(column[measure] for column in columns)] for measure in columns[0])
    return f"{bench.image('compute', 'Worth against compute')}\n\n{table(header, rows)}"


def failures(bench: Bench) -> str:
    allocators = ["tariff", "naive"]
    bench.runner.make(bench.run(name, allocator) for name in FAILURES for allocator in allocators)
    rows = []
    for name in FAILURES:
        results = {allocator: bench.runner[bench.run(name, allocator)] for allocator in allocators}
        title = f"{name} ({bench.kind})"
        plots.failure(bench.figures / f"{name}.png", title, bench.run(name).settings(), results)
        for allocator, result in results.items():
            unanswered = result.per_request("refused") + result.per_request("late")
            figures = (_span([result], figure) for figure in FAILURE_FIGURES)
            rows.append([f"`{name}`", f"`{allocator}`", f"{unanswered:.3%}", *figures])
    header = ["scenario", "allocator", "no answer in time", *FAILURE_FIGURES.values()]
    return "\n\n".join([table(header, rows), *(bench.image(name, f"Through {name}") for name in FAILURES)])


def _herd(bench: Bench, runs: dict[str, list[Run]], window_s: int) -> str:
    bench.runner.make(run for each in runs.values() for run in each)
    rows = []
    for allocator, each in runs.items():
        results = [bench.runner[run] for run in each]
        for change, (start_s, end_s) in DEMAND_CHANGES.items():
            swings = Swings(results, start_s, end_s, window_s)
            prices = ", ".join(f"{swings.price_swing(at_s, at_s + 8):.0%}" for at_s in (0, 8, 16))
            figures = (f"{figure:.1%}" for figure in (*swings.inflow_peaks(), swings.chance()))
            rows.append([allocator, change, *figures, prices])
    header = ["allocator", "the region", "excess until routes follow", "overshoot", "chance"]
    return table([*header, "price swing in seconds 0-8, 8-16, 16-24"], rows)


def herd(bench: Bench) -> str:
    flags = ("--gateways", "4000", "--hosts", "10", "--traffic", "10")
    runs = {f"`{name}`": [Run("herding", bench.seeds[0], name, flags)] for name in HERDED}
    return _herd(bench, runs | {"`naive`, at the usual size": [Run("herding", bench.seeds[0], "naive")]}, 1)


def real_herd(bench: Bench) -> str:
    runs = {f"`{name}`": [Run("herding", seed, name, real=True) for seed in bench.seeds] for name in HERDED}
    return _herd(bench, runs, 2)


def tuning(bench: Bench) -> str:
    runs = {
        rival: {each: Run("steady", TUNING_SEED, f"{rival}:{each}", real=bench.real) for each in settings}
        for rival, settings in SETTINGS.items()
    }
    bench.runner.make(run for grid in runs.values() for run in grid.values())
    return table(["rival", "setting: share of optimum, best first"], (
        [f"`{rival}`", "; ".join(f"`{each}` {share:.3f}" for share, each in sorted(
            ((bench.runner[run].share, each) for each, run in grid.items()), reverse=True))]
        for rival, grid in runs.items()
    ))


def agreement(bench: Bench) -> str:
    names = ["steady", "uneven", "region_loss"]
    pairs = {name: [Run(name, bench.seeds[0], real=real) for real in (False, True)] for name in names}
    bench.runner.make(run for pair in pairs.values() for run in pair)

    def both(pair: list[Run], figure: str, digits: int) -> str:
        return " / ".join(_span([bench.runner[run]], figure, digits) for run in pair)

    figures = {"share_of_optimum": 3, "worst_3s_share": 3, "latency_p50_ms": 0, "latency_p99_ms": 0}
    return table(["simulated / real", "share of optimum", "worst 3 s", "p50 ms", "p99 ms"], (
        [f"`{name}`", *(both(pair, *figure) for figure in figures.items())] for name, pair in pairs.items()
    ))


USUAL: list[Callable[[Bench], str]] = [scenarios, rivals, compute, tiers, failures]
SECTIONS = {section.__name__: section for section in [*USUAL, herd, real_herd, tuning, agreement]}
