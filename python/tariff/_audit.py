"""Holds a declaration against requests' own values, which can show what made-up ones did not."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence

import numpy as np

from tariff._arrays import Array
from tariff._errors import BadModel, DeviceLost
from tariff._layout import Layout, Part

Run = Callable[[Sequence[Part]], list[Array]]

# The schedule and the tolerance are those of a host's check of its own models.
FIRST_RUNS = 64
RUNS_A_SAMPLE = 64
RUNS_SUSPECT = 100_000
OF_RANGE = 0.02
LEAST_ROUNDING = 1e-3
SWAPPED_ITEMS = 8
# Runs of one shape use the same kernels, so they may differ by only this share of `rounding`.
SAME_SHAPE = 0.01


def largest(scores: Array) -> float:
    return float(np.abs(scores[np.isfinite(scores)]).max(initial=0))


def spread(scores: Array) -> float:
    finite = scores[np.isfinite(scores)].astype(np.float64)
    return float(np.ptp(finite)) if finite.size else 0


def near(first: Array, second: Array, tolerance: float) -> bool:
    return bool(np.allclose(first, second, rtol=0, atol=tolerance))


class Audit(ABC):
    """Checks one request in each of the first runs, then in a sample of runs, and every request for long
    after one has failed. To check all would double a device's runs."""

    def __init__(self, layout: Layout, run: Run, rounding: float, usual: Array) -> None:
        """`usual` are scores of made-up items. A score near 0 has been rounded as much as they have."""
        self._layout, self._run, self._rounding = layout, run, rounding
        self._usual = largest(usual)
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
        for at in range(len(parts)) if suspect else [int(self._rng.integers(len(parts)))]:
            trusted_after, self._suspect_until = self._suspect_until, self._runs + RUNS_SUSPECT
            self._check_sampled(parts[at], scores[at])
            self._suspect_until = trusted_after

    @abstractmethod
    def _check_sampled(self, part: Part, scores: Array) -> None: ...


class ItemAudit(Audit):
    """For `listwise=False`: scores a request's best item again, alone and without padding."""

    def _check_sampled(self, part: Part, scores: Array) -> None:
        best = int(scores.argmax())
        rounding = max(self._rounding, LEAST_ROUNDING) * max(largest(scores), self._usual)
        # A failure of the run alone, as by a NaN in a list of one, is a contradiction too.
        alone = self._run([self._layout.cut(part, best, best + 1)])[0][0]
        if not near(scores[best], alone, OF_RANGE * spread(scores) + rounding):
            raise BadModel(f"on these values, an item scores {scores[best]:.7g} in its list, and {alone:.7g} "
                           "alone. State listwise=True. If that is only rounding, raise `rounding`")


class ListAudit(Audit):
    """For `listwise=True`: the model must keep its items' order, and compare them along "items".

    Each check ends for good once a run has shown that the model is sound in it, as made-up items mostly do.
    """

    _may_sort = _may_be_swapped = True

    def check(self, parts: Sequence[Part], scores: Sequence[Array]) -> None:
        if self._may_sort:
            self._check_order(parts[0], scores[0])
        if self._may_be_swapped and self._layout.nested:
            super().check(parts, scores)

    def _check_order(self, part: Part, scores: Array) -> None:
        """Sorted scores stay in place when the items are reversed. So would scores that go by the place, but
        those differ for copies of one item."""
        if spread(scores) <= self._rounding * SAME_SHAPE * largest(scores):
            return
        ordered = np.sort(scores)
        if any(np.array_equal(scores, it) for it in (ordered, ordered[::-1])):
            places, little = np.arange(part.items), spread(scores) / 4
            backwards = self._run([self._layout.pick(part, places[::-1])])[0]
            copies = self._run([self._layout.pick(part, places * 0)])[0]
            if near(scores, backwards, little) and near(copies, copies[0], little):
                raise BadModel("the model sorts its scores. Return each item's, in the order of its input")
        self._may_sort = False

    def _check_sampled(self, part: Part, scores: Array) -> None:
        """A model that takes the items first gets lists of one. Its items affect each other only as rows."""
        places = np.arange(min(part.items, SWAPPED_ITEMS))
        little = self._rounding * SAME_SHAPE * max(largest(scores), self._usual)

        def others_count(lay_out: Callable[[Array], list[Part]], tolerance: float) -> bool:
            beside_others, beside_copies = (self._run(lay_out(it))[0][0] for it in (places, places * 0))
            return not near(beside_others, beside_copies, tolerance)

        try:
            if others_count(lambda picks: [self._layout.pick(part, picks)], little):
                self._may_be_swapped = False
                return
            # Plainly more, so that a weak effect of both dimensions cannot pass for one of the rows alone.
            swapped = others_count(lambda picks: [self._layout.pick(part, it) for it in picks[:, None]],
                                   10 * little)
        except DeviceLost:
            raise
        except Exception:
            return  # A model that takes no short list, or no batch, shows nothing.
        if swapped:
            raise BadModel('the model compares items only along "batch". Transpose its input and output, or '
                           "give its attention batch_first=True")
