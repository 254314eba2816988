"""Tries a model on made-up requests, to refuse a declaration that is false and to warm the model up."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tariff._arrays import Array
from tariff._audit import SAME_SHAPE, Audit, ItemAudit, ListAudit, Run, largest
from tariff._errors import BadModel, DeviceLost
from tariff._layout import Layout, Part

ROUNDS = 3
IGNORES_PADDING = "ignores padding: a Mask is true for data, and padding comes last"


class Trials:
    def __init__(self, layout: Layout, run: Run, rounding: float) -> None:
        self._layout, self._run, self._rounding = layout, run, rounding
        self._rng = np.random.default_rng(0)
        self._longest = max(it.longest for it in layout.features.values())
        # A run of two such parts fits, and no other dimension is likely to have this size.
        self._items = max(1, min(11, layout.batch_items // 2))

    def run_all(self) -> Audit:
        """Returns what is to check real requests."""
        kind = ListAudit if self._layout.listwise else ItemAudit
        audit = kind(self._layout, self._run, self._rounding, self._scores([self.sample()])[0])
        if any(it.has_length for it in self._layout.features.values()):
            self._scores([self._part(self._items, 0)], " with its shortest lists (see `shortest`)")
        for _ in range(ROUNDS):
            self._try_repeating()
            if self._layout.listwise:
                audit.check([part := self.sample()], self._scores([part]))
            elif self._items > 1:
                self._try_other_items()
            if self._layout.shares and self._layout.batch_items > 1:
                self._try_sharing()
            elif any(it.pad is not None for it in self._layout.features.values()):
                self._try_padding()
        self._warm_up()
        return audit

    def sample(self) -> Part:
        return self._part(self._items, self._longest)

    def _try_repeating(self) -> None:
        part = self.sample()
        self._compare(self._scores([part])[0], self._scores([part])[0], self._rounding * SAME_SHAPE,
                      "from one run to the next, as with dropout")

    def _try_padding(self) -> None:
        part = self._part(self._items, max(1, self._longest // 4))
        self._compare(self._scores([part])[0], self._scores([replace(part, padded=True)])[0], self._rounding,
                      f"with padding. See that the model {IGNORES_PADDING}")

    def _try_other_items(self) -> None:
        part, mixed = self.sample(), self.sample()
        for name, rows in part.rows.items():
            mixed.rows[name][0] = rows[0]  # the first item, or the context
        scores = self._scores([part])[0]
        how = "with the other items of its list. State listwise=True"
        self._compare(scores, self._scores([mixed])[0][:1], self._rounding * SAME_SHAPE, how)
        tail = self._layout.cut(part, part.items // 2, part.items)
        self._compare(scores[::-1], self._scores([tail])[0][::-1], self._rounding, how)

    def _try_sharing(self) -> None:
        long = self.sample()
        for length in (0, 1, self._longest // 2, self._longest):
            short = self._part(self._items // 2 + 1, length)
            if len(list(self._layout.runs([long, short]))) > 1:
                continue
            alone = np.concatenate([self._scores([part])[0] for part in (long, short)])
            how = f"beside another request. See that the model keeps requests apart, and {IGNORES_PADDING}"
            shared = self._scores([long, short])
            self._compare(alone, np.concatenate(shared), self._rounding, how)
            self._compare(alone, np.concatenate(self._scores([short, long])[::-1]), self._rounding, how)
            beside_another = self._scores([self.sample(), short])[1]
            self._compare(shared[1], beside_another, self._rounding * SAME_SHAPE, how)

    def _warm_up(self) -> None:
        """A device loads kernels and allocates memory when it first meets a size."""
        items = self._layout.batch_items
        while items:
            self._scores([self._part(items, self._longest)], f" of {items} items (see `batch_items`)")
            items = items * 2 // 3

    def _part(self, items: int, length: int) -> Part:
        return self._layout.made_up(self._rng, items, length)

    def _scores(self, parts: Sequence[Part], which: str = "") -> list[Array]:
        try:
            return self._run(parts)
        except DeviceLost:
            raise
        except Exception as error:
            given = ", ".join(f"{name}: {it.dtype}{list(it.shape)}"
                              for name, it in self._layout.join(parts).items())
            raise BadModel(f"a made-up request{which} failed. Given {given}, {cause(error)}") from error

    def _compare(self, expected: Array, scores: Array, rounding: float, how: str) -> None:
        """`scores` should be the front of `expected`."""
        scale = largest(expected)
        expected = expected[:len(scores)]
        wrong = ~np.isclose(scores, expected, rtol=0, atol=rounding * scale)
        if wrong.any():
            raise BadModel(f"an item's score changed from {expected[wrong][0]:.7g} to {scores[wrong][0]:.7g} "
                           f"{how}. If that is only rounding, raise `rounding`")


def cause(error: Exception) -> str:
    return str(error) if isinstance(error, BadModel) else f"the model raised {type(error).__name__}: {error}"
