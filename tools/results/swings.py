"""How far regions' inflows and prices swing after a change in demand, against their settled levels."""

from dataclasses import dataclass
from statistics import fmean

from runs import Result

SETTLED_S = 10


@dataclass(frozen=True)
class Swings:
    """Of runs that differ in their seed alone. They are averaged, which thins chance and keeps a herd."""

    results: list[Result]
    start_s: int
    end_s: int
    window_s: int

    def _mean(self, result: Result, region: str, column: str, start_s: int, end_s: int) -> float:
        rows = [row for row in result.series if row["region"] == region]
        return fmean(float(row[column]) for row in rows if start_s <= float(row["second"]) < end_s)

    def _courses(self, column: str) -> list[list[float]]:
        """For each region and window, the share by which `column` is above its settled level."""
        def excess(region: str, at_s: int) -> float:
            return fmean(
                self._mean(result, region, column, at_s, at_s + self.window_s)
                / self._mean(result, region, column, self.end_s - SETTLED_S, self.end_s) - 1
                for result in self.results
            )

        starts = range(self.start_s, self.end_s - self.window_s + 1)
        return [[excess(region, at_s) for at_s in starts] for region in self._regions()]

    def _regions(self) -> list[str]:
        return list(dict.fromkeys(row["region"] for row in self.results[0].series))

    def inflow_peaks(self) -> tuple[float, float]:
        """The highest excess before a region's inflow has first come down to its settled level, and after."""
        before, after = [0.0], [0.0]
        for course in self._courses("inflow"):
            down = next((at for at, excess in enumerate(course) if excess <= 0), len(course))
            before += course[:down]
            after += course[down:]
        return max(before), max(after)

    def price_swing(self, from_s: int, to_s: int) -> float:
        """The furthest that a region's price is from its settled level, so long after the change."""
        return max(abs(excess) for course in self._courses("price") for excess in course[from_s:to_s])

    def chance(self) -> float:
        """The standard deviation that Poisson arrivals give a window of the least busy region."""
        least = min(
            sum(int(row["inflow"]) for result in self.results for row in result.series
                if row["region"] == region and self.end_s - SETTLED_S <= float(row["second"]) < self.end_s)
            for region in self._regions()
        )
        return float((least * self.window_s / SETTLED_S) ** -0.5)
