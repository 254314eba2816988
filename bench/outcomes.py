"""What became of a steady load's requests, from the lab's record or from the summaries of rank-load."""

import csv
import math
import statistics
from dataclasses import dataclass
from pathlib import Path

COLUMNS = "offered/s answers/s  refused   late stalled p99 ms  value  share"


@dataclass
class Outcomes:
    seconds: float
    offered: int = 0
    answered: int = 0
    refused: int = 0
    # After the deadline or never. Those that their own caller's stall explains count apart.
    late: int = 0
    stalled: int = 0
    p99_ms: float = math.nan
    # Of the answered requests, over that of as many of the most valuable.
    value: float = math.nan
    # Of the checker's optimum, which takes Tariff's own processor time to be free.
    share: float = math.nan

    @property
    def goodput(self) -> float:
        return self.answered / self.seconds

    @property
    def refused_share(self) -> float:
        return self.refused / self.offered

    def __str__(self) -> str:
        return (f"{self.offered / self.seconds:9.0f} {self.goodput:9.0f} {self.refused_share:8.3%} "
                f"{self.late:6} {self.stalled:7} {self.p99_ms:6.1f} {self.value:6.3f} {self.share:6.3f}")


def of_record(record: Path, from_s: float, seconds: float, deadline_ms: int) -> Outcomes:
    outcomes = Outcomes(seconds)
    values, answered_value, times_us = [], 0.0, []
    with open(record) as file:
        rows = csv.reader(file)
        header = next(rows)
        value, sent, received, stall, outcome = map(
            header.index, ("value", "sent_us", "received_us", "client_stall_us", "outcome"))
        for row in rows:
            if int(row[sent]) < from_s * 1e6:
                continue
            values.append(float(row[value]))
            took_us = int(row[received]) - int(row[sent]) if row[received] else math.inf
            if took_us - int(row[stall]) > deadline_ms * 1000:
                outcomes.late += 1
            elif took_us > deadline_ms * 1000:
                outcomes.stalled += 1
            elif row[outcome] != "answered":
                outcomes.refused += 1
            else:
                answered_value += values[-1]
                times_us.append(took_us)
    outcomes.offered, outcomes.answered = len(values), len(times_us)
    if times_us:
        outcomes.p99_ms = sorted(times_us)[len(times_us) * 99 // 100] / 1000
        outcomes.value = answered_value / sum(sorted(values)[-len(times_us):])
    return outcomes


def of_summaries(summaries: list[dict[str, float]], seconds: float) -> Outcomes:
    """rank-load does not measure its own stalls, and its values are log-normal with a sigma of 1."""
    def total(key: str) -> float:
        return sum(summary[key] for summary in summaries)

    sent, answered, refused = (int(total(key)) for key in ("sent", "answered", "refused"))
    outcomes = Outcomes(seconds, sent, answered, refused, late=sent - answered - refused)
    if answered:
        normal = statistics.NormalDist()
        best_part = normal.cdf(1 + normal.inv_cdf(answered / sent)) if answered < sent else 1
        outcomes.value = total("answered_value") / (sent * math.exp(0.5) * best_part)
        outcomes.p99_ms = max(summary["p99_us"] for summary in summaries) / 1000
    return outcomes
