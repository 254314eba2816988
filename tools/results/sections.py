"""Each section of docs/results.md: the runs that it needs, and its Markdown."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from itertools import chain, pairwise
from pathlib import Path
from statistics import fmean

from runs import ROOT, Result, Run, Runner
from swings import Swings

SCENARIOS = [
    "steady", "uneven", "herding", "version_skew", "region_loss", "churn", "bad_estimates", "overload",
    "deep_cut", "dark_restarts", "costly_calls", "accelerators", "cold_start", "noisy_model",
]
RIVALS = ["simple", "dcaf", "dcaf-mean-cost", "fixed", "brownout"]
ABLATIONS = ["no-routing", "no-matching", "no-host-choice"]
COMPARED_ON = ["steady", "uneven", "herding", "region_loss", "further/bursts"]
FAILURES = ["herding", "region_loss", "version_skew"]
FAILURE_FIGURES = {
    "worst_3s_share": "worst 3 s", "region_spend_peak": "region spend peak",
    "fleet_spend_peak": "fleet spend peak",
}
SPEND_FIGURES = ["region_spend_peak", "region_spend_low", "host_spend_low"]
SAVED_ON = ["steady", "budget_cut", "region_loss"]
SAVED_AGAINST = ["fixed", "dcaf", "simple"]
FLEET_SIZES = [0.2, 0.4, 0.6, 0.8, 1]  # each leaves whole numbers of hosts
SETTINGS = {
    "simple": [f"{backlog}:{gain}" for backlog in (0.25, 0.3, 0.35, 0.4) for gain in (2, 4, 8, 16)],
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
class Section:
    runs: list[Run]
    write: Callable[[], str]  # once they are made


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

    def each_seed(self, run: Run) -> list[Run]:
        return [replace(run, seed=seed) for seed in self.seeds]

    def results(self, runs: Iterable[Run]) -> list[Result]:
        return [self.runner[run] for run in runs]

    def image(self, name: str, text: str) -> str:
        return f"![{text}]({self.figures.name}/{name}.png)"


def table(header: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    names = list(header)
    return "\n".join("| " + " | ".join(row) + " |" for row in [names, ["---"] * len(names), *rows])


def _span(results: list[Result], figure: str, digits: int = 3) -> str:
    values = [result.verdict[figure] for result in results if result.verdict.get(figure) is not None]
    ends = dict.fromkeys(f"{end(values):.{digits}f}" for end in (min, max) if values)
    return "–".join(ends)


def _broken(results: list[Result]) -> str:
    names = sorted({name for result in results for name in result.verdict["broken"]})
    return ", ".join(f"`{name}`" for name in names) or "nothing"


def _summary(bench: Bench, cases: dict[str, Run]) -> Section:
    figures = {
        "share_of_optimum": ("share of optimum", 3), "worst_3s_share": ("worst 3 s", 3),
        "goodput": ("goodput", 2), "refused": ("refused", 0),
        "latency_p50_ms": ("p50 ms", 0), "latency_p99_ms": ("p99 ms", 0),
        **{figure: (figure.replace("_", " "), 2) for figure in SPEND_FIGURES},
    }

    def row(label: str, run: Run) -> list[str]:
        results = bench.results(bench.each_seed(run))
        spans = (_span(results, figure, digits) for figure, (_, digits) in figures.items())
        return [label, *spans, _broken(results)]

    header = ["scenario", *(name for name, _ in figures.values()), "broken"]
    runs = [each for run in cases.values() for each in bench.each_seed(run)]
    return Section(runs, lambda: table(header, (row(*case) for case in cases.items())))


def scenarios(bench: Bench) -> Section:
    cases = {f"`{name}`": bench.run(name) for name in SCENARIOS}
    cases |= {f"`steady`, traffic x{x}": bench.run("steady", "tariff", "--traffic", x) for x in ("0.5", "2")}
    further = [f"further/{path.stem}" for path in sorted((ROOT / "scenarios/further").glob("*.toml"))]
    return _summary(bench, cases | {f"`{name}`": bench.run(name) for name in further})


def _comparison(bench: Bench, allocators: list[str]) -> Section:
    runs = {
        allocator: [bench.each_seed(bench.run(name, allocator)) for name in COMPARED_ON]
        for allocator in allocators
    }

    def cell(results: list[Result]) -> str:
        median_ms = fmean(result.verdict["latency_p50_ms"] for result in results)
        broke = any(result.verdict["broken"] for result in results)
        return f"{fmean(result.share for result in results):.3f}, {median_ms:.0f} ms{' †' * broke}"

    def write() -> str:
        return table(["share of optimum, p50", *(f"`{name}`" for name in COMPARED_ON)], (
            [f"`{name}`", *(cell(bench.results(each)) for each in row)] for name, row in runs.items()
        ))

    return Section([run for row in runs.values() for run in chain(*row)], write)


def rivals(bench: Bench) -> Section:
    return _comparison(bench, ["tariff", *RIVALS, "naive", *ABLATIONS])


def share_of_hosts_needed(lifts: dict[float, float], wanted: float) -> float:
    """The curve is concave, so a straight line between its points errs towards more hosts."""
    if lifts[min(lifts)] >= wanted:
        return min(lifts)
    for (fewer, less), (more, most) in pairwise(lifts.items()):
        if less < wanted <= most:
            return fewer + (more - fewer) * (wanted - less) / (most - less)
    raise SystemExit("a rival beats Tariff's largest fleet, so add a larger one to FLEET_SIZES")


def savings(bench: Bench) -> Section:
    def sized(scenario: str, seed: int) -> dict[float, Run]:
        flags = {size: () if size == 1 else ("--hosts", str(size)) for size in FLEET_SIZES}
        return {size: Run(scenario, seed, "tariff", flags[size], bench.real) for size in FLEET_SIZES}

    def saved(rival: Run) -> int:
        hosts = sum(sum(region["hosts"].values()) for region in rival.settings()["regions"].values())
        lifts = {size: bench.runner[run].lift for size, run in sized(rival.scenario, rival.seed).items()}
        return round(hosts * (1 - share_of_hosts_needed(lifts, bench.runner[rival].lift)))

    def cell(scenario: str, rival: str) -> str:
        return ", ".join(str(saved(run)) for run in bench.each_seed(bench.run(scenario, rival)))

    def write() -> str:
        rows = ([f"`{name}`", *(cell(name, rival) for rival in SAVED_AGAINST)] for name in SAVED_ON)
        return table(["hosts saved, by seed", *(f"against `{rival}`" for rival in SAVED_AGAINST)], rows)

    own = (run for name in SAVED_ON for seed in bench.seeds for run in sized(name, seed).values())
    others = (bench.each_seed(bench.run(name, rival)) for name in SAVED_ON for rival in SAVED_AGAINST)
    return Section([*own, *chain(*others)], write)


def cut(bench: Bench) -> Section:
    runs = {"Tariff": bench.run("budget_cut"), "a fixed depth": bench.run("budget_cut", "fixed")}

    def write() -> str:
        import plots  # so that a machine which only makes runs needs no Matplotlib

        results = {label: bench.runner[run] for label, run in runs.items()}
        title = f"100 hosts through a budget cut ({bench.kind})"
        plots.cut(bench.figures / "budget_cut.png", title, runs["Tariff"].settings(), results)
        return bench.image("budget_cut", "Quality and spend through a budget cut")

    return Section(list(runs.values()), write)


def failures(bench: Bench) -> Section:
    allocators = ["tariff", "naive"]

    def write() -> str:
        import plots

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
        images = (bench.image(name, f"Through {name}") for name in FAILURES)
        return "\n\n".join([table(header, rows), *images])

    return Section([bench.run(name, allocator) for name in FAILURES for allocator in allocators], write)


def _herd(bench: Bench, runs: dict[str, list[Run]], window_s: int) -> Section:
    def row(allocator: str, change: str) -> list[str]:
        swings = Swings(bench.results(runs[allocator]), *DEMAND_CHANGES[change], window_s)
        prices = ", ".join(f"{swings.price_swing(at_s, at_s + 8):.0%}" for at_s in (0, 8, 16))
        figures = (f"{figure:.1%}" for figure in (*swings.inflow_peaks(), swings.chance()))
        return [allocator, change, *figures, prices]

    header = ["allocator", "the region", "excess until routes follow", "overshoot", "chance"]
    return Section(list(chain(*runs.values())), lambda: table(
        [*header, "price swing in seconds 0-8, 8-16, 16-24"],
        (row(allocator, change) for allocator in runs for change in DEMAND_CHANGES),
    ))


def herd(bench: Bench) -> Section:
    # The simulator has no machines for so many gateways, so processor time is free here.
    flags = ("--gateways", "4000", "--hosts", "10", "--traffic", "10", "--machines", "free", "--threads", "8")
    runs = {f"`{name}`": [Run("herding", bench.seeds[0], name, flags)] for name in HERDED}
    return _herd(bench, runs | {"`naive`, at the usual size": [Run("herding", bench.seeds[0], "naive")]}, 1)


def real_herd(bench: Bench) -> Section:
    runs = {f"`{name}`": [Run("herding", seed, name, real=True) for seed in bench.seeds] for name in HERDED}
    return _herd(bench, runs, 2)


def tuning(bench: Bench) -> Section:
    def runs(rival: str, setting: str) -> list[Run]:
        names = COMPARED_ON if rival == "simple" else ["steady"]
        return [Run(name, TUNING_SEED, f"{rival}:{setting}", real=bench.real) for name in names]

    def row(rival: str) -> list[str]:
        results = {each: bench.results(runs(rival, each)) for each in SETTINGS[rival]}
        shares = {each: fmean(result.share for result in results[each]) for each in results}
        best_first = sorted(shares.items(), key=lambda entry: -entry[1])
        return [f"`{rival}`", "; ".join(f"`{each}` {share:.3f}" for each, share in best_first)]

    every = [run for rival, settings in SETTINGS.items() for each in settings for run in runs(rival, each)]
    header = ["rival", "setting: share of optimum, best first"]
    return Section(every, lambda: table(header, map(row, SETTINGS)))


def real(bench: Bench) -> Section:
    cases = {
        f"`{name}`" + (", by `simple`" if allocator == "simple" else ""): Run(name, 0, allocator, real=True)
        for name in COMPARED_ON for allocator in ("tariff", "simple")
    }
    return _summary(bench, cases)


USUAL: list[Callable[[Bench], Section]] = [savings, cut, rivals, scenarios, failures]
SECTIONS = {section.__name__: section for section in [*USUAL, real, herd, real_herd, tuning]}
