"""Holds `listwise=False` against requests' own values, which can show what made-up ones did not."""

from collections.abc import Callable, Sequence

import numpy as np

from tariff._arrays import Array
from tariff._errors import BadModel
from tariff._layout import Layout, Part

# The schedule and the tolerance are those of a host's check of its own models.
FIRST_RUNS = 64
RUNS_A_SAMPLE = 64
RUNS_SUSPECT = 100_000
OF_RANGE = 0.02
LEAST_ROUNDING = 1e-3


class Audit:
    """Scores a request's best item again, alone and without padding.

    It checks one request in each of the first runs, then in a sample of runs, and every request for long
    after one has failed. To check all would double a device's runs.
    """

    def __init__(self, layout: Layout, run: Callable[[Sequence[Part]], list[Array]], rounding: float,
                 usual: Array) -> None:
        """`usual` are scores of made-up items. A score near 0 has been rounded as much as they have."""
        self._layout, self._run = layout, run
        self._rounding = max(rounding, LEAST_ROUNDING)
        self._usual = np.abs(usual[np.isfinite(usual)]).max(initial=0)
        self._rng = np.random.default_rng(0)
        self._runs = 0
        self._suspect_until = 0

    def check(self, parts: Sequence[Part], scores: Sequence[Array]) -> None:
        """Raises BadModel if this run's scores contradict the declaration."""
        self._runs += 1
        suspect = self._runs <= self._suspect_until
        due = suspect or self._runs <= FIRST_RUNS or self._runs % RUNS_A_SAMPLE == 0
        if not due or (len(parts) == 1 and parts[0].items == 1):
            return
        sampled = [] if suspect else [int(self._rng.integers(len(parts)))]
        for at in sampled or range(len(parts)):
            self._check_alone(parts[at], scores[at])

    def _check_alone(self, part: Part, scores: Array) -> None:
        best = int(scores.argmax())
        finite = scores[np.isfinite(scores)].astype(np.float64)
        spread = np.ptp(finite) if finite.size else 0
        tolerance = OF_RANGE * spread + self._rounding * np.abs(finite).max(initial=self._usual)
        # A failure of the run alone, as by a NaN in a list of one, is a contradiction too.
        trusted_after, self._suspect_until = self._suspect_until, self._runs + RUNS_SUSPECT
        alone = self._run([self._layout.cut(part, best, best + 1)])[0][0]
        if not np.isclose(scores[best], alone, rtol=0, atol=tolerance):
            raise BadModel(f"on these values, an item scores {scores[best]:.7g} in its list, and {alone:.7g} "
                           "alone. State listwise=True. If that is only rounding, raise `rounding`")
        self._suspect_until = trusted_after
