"""The figures of docs/results.md."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from runs import Result, Row

# Okabe and Ito's colours, which colour-blind readers can tell apart.
COLOURS = ["#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#555555"]
PERIOD_S = 0.25  # of series.csv
ROWS_PER_POINT = 4


def _mean(column: str, scale: float = 1) -> Callable[[list[Row]], float]:
    return lambda rows: scale * sum(float(row[column]) for row in rows) / len(rows)


def _share(part: Callable[[Row], float], weight: str, empty: float) -> Callable[[list[Row]], float]:
    def figure(rows: list[Row]) -> float:
        total = sum(float(row[weight]) for row in rows)
        return sum(map(part, rows)) / total if total else empty

    return figure


PANELS: dict[str, Callable[[list[Row]], float]] = {
    "price": _share(lambda row: float(row["price"]) * float(row["inflow"]), "inflow", float("nan")),
    "answers a second": _mean("inflow", 1 / PERIOD_S),
    "spend, share of lanes": _mean("spend"),
    "p99 of answers, ms": lambda rows: max(float(row["p99_ms"]) for row in rows) or float("nan"),
    "no answer in time, %": _share(lambda row: 100 * (int(row["refused"]) + int(row["late"])), "offered", 0),
}


def _tidy(axes: Any) -> None:
    axes.grid(color="#e4e4e4")
    axes.spines[["top", "right"]].set_visible(False)


def _course(result: Result, region: str, figure: Callable[[list[Row]], float]) -> list[float]:
    rows = [row for row in result.series if row["region"] == region]
    return [figure(rows[at:at + ROWS_PER_POINT]) for at in range(0, len(rows), ROWS_PER_POINT)]


def _mark_events(axes: Any, settings: dict[str, Any]) -> None:
    for event in settings.get("events", []):
        if "for_s" in event:
            axes.axvspan(event["at_s"], event["at_s"] + event["for_s"], color="#f1f1f1", zorder=0)
        else:
            axes.axvline(event["at_s"], color="#999999", linewidth=0.8, linestyle=":")


def _draw_fleet_spend(axes: Any, result: Result, settings: dict[str, Any]) -> None:
    hosts = {name: sum(region["hosts"].values()) for name, region in settings["regions"].items()}
    weighted = [_course(result, name, _mean("spend", count)) for name, count in hosts.items()]
    spend = [sum(second) / sum(hosts.values()) for second in zip(*weighted)]
    axes.plot([second + 0.5 for second in range(len(spend))], spend, color="black", label="fleet")
    steps = [(0, settings["fleet_budget"])]
    budgets = [event for event in settings["events"] if event["do"] == "budget"]
    steps += [(event["at_s"], event["value"]) for event in budgets if "region" not in event]
    steps.append((len(spend), steps[-1][1]))
    axes.step(*zip(*steps), where="post", color="black", linestyle="--", linewidth=1, label="fleet budget")


def failure(path: Path, title: str, settings: dict[str, Any], results: dict[str, Result]) -> None:
    """A column for each allocator, a row for each figure and a line for each region."""
    figure = Figure(figsize=(10, 9), layout="constrained")
    grid = figure.subplots(len(PANELS), len(results), sharex=True, sharey="row")
    for column, (allocator, result) in enumerate(results.items()):
        grid[0][column].set_title(allocator)
        grid[-1][column].set_xlabel("seconds; faults are shaded, and operators' changes dotted")
        for row, (label, measure) in enumerate(PANELS.items()):
            axes = grid[row][column]
            for colour, region in zip(COLOURS, settings["regions"]):
                values = _course(result, region, measure)
                axes.plot([second + 0.5 for second in range(len(values))], values, color=colour, label=region)
            if label.startswith("spend") and "fleet_budget" in settings:
                _draw_fleet_spend(axes, result, settings)
            if label.startswith("p99"):
                axes.axhline(settings.get("deadline_ms", 180), color="black", linestyle="--", linewidth=1)
            grid[row][0].set_ylabel(label)
            _mark_events(axes, settings)
            _tidy(axes)
    for axes, _ in grid:
        axes.set_ylim(bottom=min(0, axes.get_ylim()[0]))
    grid[-1][0].legend(*grid[2][0].get_legend_handles_labels(), ncols=3, fontsize="small", loc="upper left")
    figure.suptitle(title)
    figure.savefig(path, dpi=90)


def _whole_fleet(result: Result, figure: Callable[[list[Row]], float]) -> dict[float, float]:
    seconds: dict[int, list[Row]] = {}
    for row in result.series:
        seconds.setdefault(int(float(row["second"])), []).append(row)
    return {second + 0.5: figure(rows) for second, rows in seconds.items() if second >= result.warmup_s}


def cut(path: Path, title: str, settings: dict[str, Any], results: dict[str, Result]) -> None:
    """A line for each allocator, through a scenario whose two events cut the budget and restore it."""
    lift = _share(lambda row: float(row["worth"]) - float(row["baseline_worth"]), "baseline_worth", 0)
    panels: dict[str, Callable[[list[Row]], float]] = {
        "quality above the baseline's, %\n(weighted by value)": lambda rows: 100 * lift(rows),
        "lane time spent, %": _mean("spend", 100),
    }
    start, end = (event["at_s"] for event in settings["events"])
    figure = Figure(figsize=(8, 4.6), layout="constrained")
    grid = figure.subplots(len(panels), sharex=True, height_ratios=[2, 1])
    for axes, (label, measure) in zip(grid, panels.items()):
        axes.axvspan(start, end, color="#f1f1f1", zorder=0)
        for colour, style, (allocator, result) in zip(COLOURS, ("-", "--"), results.items()):
            course = _whole_fleet(result, measure)
            axes.plot(list(course), list(course.values()), style, color=colour, linewidth=2, label=allocator)
        axes.set(ylabel=label, ylim=(0, 1.1 * axes.get_ylim()[1]))
        _tidy(axes)
    grid[0].text((start + end) / 2, 0.93 * grid[0].get_ylim()[1], "budget halved", ha="center")
    grid[0].legend(loc="lower left", ncols=2)
    grid[0].set_title(title)
    grid[-1].set_xlabel("seconds")
    figure.savefig(path, dpi=100)
