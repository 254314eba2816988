"""Lays several requests out as one run of a model, and takes its scores apart again."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from tariff._arrays import Array
from tariff._errors import BadModel
from tariff._inputs import Feature, Input, Mask, Owner
from tariff.v1.ranking_pb2 import RankRequest


@dataclass(eq=False)
class Part:
    """Some of one request's items, with the rows of each Feature."""

    rows: dict[str, Array]
    items: int
    request: int = 0  # its place in the call
    first: int = 0  # its first item's place in the request
    padded: bool = False  # for a trial: its lists are padded to their longest


class Layout:
    def __init__(self, inputs: Mapping[str, Input], listwise: bool, batch_items: int) -> None:
        self.listwise, self.batch_items = listwise, batch_items
        self.features = {name: it for name, it in inputs.items() if isinstance(it, Feature)}
        self._masks = {name: it.of for name, it in inputs.items() if isinstance(it, Mask)}
        self._owners = [name for name, it in inputs.items() if isinstance(it, Owner)]
        if len(self.features) + len(self._masks) + len(self._owners) != len(inputs):
            raise BadModel("each input must be a Floats, Ints, Mask or Owner")
        leads = {it.lead for it in self.features.values()}
        # Items lie in a row for each request, or else end to end.
        self.nested = ("batch", "items") in leads
        if self.nested == (("items",) in leads):
            raise BadModel('some input must have "items", and either all or none of those have "batch" too')
        if self.nested and self._owners:
            raise BadModel('an Owner is for a model whose items have no "batch"')
        for name, of in self._masks.items():
            if of not in self.features:
                raise BadModel(f"the mask '{name}' is of '{of}', which is no input of Floats or Ints")
        knows_owners = self.nested or bool(self._owners) or ("batch",) not in leads
        self.shares = knows_owners and not listwise and () not in leads
        self._unpadded = [name for name, it in self.features.items() if it.has_length and it.pad is None]

    def read(self, request: RankRequest, items: int, place: int) -> list[Part]:
        rows = {name: it.read(request, items, self.listwise) for name, it in self.features.items()}
        whole = Part(rows, items, place)
        if items <= self.batch_items:
            return [whole]
        if self.listwise:
            raise BadModel(f"a stage has {items} items, and this listwise model's batch_items is "
                           f"{self.batch_items}")
        return [self.cut(whole, at, at + self.batch_items) for at in range(0, items, self.batch_items)]

    def made_up(self, rng: np.random.Generator, items: int, length: int) -> Part:
        return Part({name: it.made_up(rng, items, length) for name, it in self.features.items()}, items)

    def cut(self, part: Part, start: int, stop: int) -> Part:
        rows = self._rows(part, slice(start, stop))
        return Part(rows, min(stop, part.items) - start, part.request, part.first + start)

    def pick(self, part: Part, places: Array) -> Part:
        return Part(self._rows(part, places), len(places))

    def runs(self, parts: Sequence[Part]) -> Iterator[list[Part]]:
        """Groups the parts that may share a run, which holds at most `batch_items` with its padding."""
        alike = defaultdict(list)
        for part in parts:
            alike[tuple(part.rows[name].shape[1] for name in self._unpadded)].append(part)
        for group in alike.values():
            run: list[Part] = []
            size = 0
            for part in sorted(group, key=lambda it: -it.items):
                if run and (not self.shares or size + self._room(part, run) > self.batch_items):
                    yield run
                    run, size = [], 0
                run.append(part)
                size += self._room(part, run)
            yield run

    def join(self, parts: Sequence[Part]) -> dict[str, Array]:
        """Returns the model's arguments. They are copies, so a model may write to them."""
        counts = np.array([part.items for part in parts])
        # An empty list is padded even alone, as it would be beside others.
        least = {name: it.longest if parts[0].padded else 1 for name, it in self.features.items()}
        arrays = {name: _stack([part.rows[name] for part in parts], it.pad, least[name])
                  for name, it in self.features.items()}
        for name, of in self._masks.items():
            kept = 1 + self.features[of].has_length
            ones = [np.ones(part.rows[of].shape[:kept], bool) for part in parts]
            arrays[name] = _stack(ones, None if self.features[of].pad is None else False, least[of])
        if self.nested:
            # A short row repeats its last item, which is valid input wherever zeros are not.
            columns = np.arange(counts.max())
            picks = (counts.cumsum() - counts)[:, None] + np.minimum(columns, counts[:, None] - 1)
        for name in arrays:
            lead = self.features[self._masks.get(name, name)].lead
            if lead == ("batch", "items"):
                arrays[name] = arrays[name][picks]
                if name in self._masks:
                    arrays[name][columns >= counts[:, None]] = False
            elif not lead:
                arrays[name] = arrays[name][0, ...]
        for name in self._owners:
            arrays[name] = np.repeat(np.arange(len(parts), dtype=np.int64), counts)
        return arrays

    def split(self, parts: Sequence[Part], scores: Array) -> list[Array]:
        """Returns each part's scores, without those of padding."""
        counts = [part.items for part in parts]
        shape = (len(parts), max(counts)) if self.nested else (sum(counts),)
        if scores.shape not in (shape, (*shape, 1)):
            raise BadModel(f"the model returned the shape {scores.shape}, where one score for each item "
                           f"is {shape}. If it has several heads, return one of them or their sum")
        scores = scores.reshape(shape)
        if self.nested:
            return [row[:count] for row, count in zip(scores, counts)]
        ends = np.cumsum(counts).tolist()
        return [scores[end - count:end] for end, count in zip(ends, counts)]

    def _rows(self, part: Part, places: slice | Array) -> dict[str, Array]:
        return {name: it[places] if self.features[name].has_items else it for name, it in part.rows.items()}

    def _room(self, part: Part, run: Sequence[Part]) -> int:
        return run[0].items if self.nested else part.items


def _stack(parts: Sequence[Array], pad: float | None, least: int) -> Array:
    """Joins rows, and with `pad` fills their lists to one length of `least` or more."""
    if pad is None:
        # By itself, NumPy would follow the strides of repeated context, and put the columns first.
        shape = (sum(map(len, parts)), *parts[0].shape[1:])
        return np.concatenate(parts, out=np.empty(shape, parts[0].dtype))
    length = max(least, *(it.shape[1] for it in parts))
    joined = np.full((sum(map(len, parts)), length, *parts[0].shape[2:]), pad, parts[0].dtype)
    at = 0
    for rows in parts:
        joined[at:at + len(rows), :rows.shape[1]] = rows
        at += len(rows)
    return joined
