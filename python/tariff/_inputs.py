"""What a model's inputs mean, and how each is read from a request. Dimensions are named as in models.toml."""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import DTypeLike

from tariff._arrays import Array, read_numbers, to_array
from tariff._errors import BadModel, BadRequest
from tariff.v1.ranking_pb2 import RankRequest

LEADS = [("batch", "items"), ("items",), ("batch",), ()]
BUILT_IN = ("$id", "$user_id", "$features")


class Feature(ABC):
    """An input that features fill.

    Its values are held as rows: one for each item if it has "items", and otherwise one for the request.
    """

    def __init__(self, names: str | Sequence[str], dims: Sequence[str | int], dtype: DTypeLike,
                 shortest: int, longest: int | None, pad: float | None) -> None:
        self.names = [names] if isinstance(names, str) else list(names)
        self.dtype, self.pad = np.dtype(dtype), pad
        self.lead = next(lead for lead in LEADS if tuple(dims[:len(lead)]) == lead)
        self.has_items = "items" in self.lead
        self.has_length = tuple(dims[len(self.lead):][:1]) == ("length",)
        rest = dims[len(self.lead) + self.has_length:]
        self.widths = tuple(it for it in rest if isinstance(it, int) and it > 0)
        self.shortest, self.longest = shortest, longest or 0
        self._subject = f"the input from {' and '.join(map(repr, self.names))}"
        if len(self.widths) != len(rest):
            raise BadModel(f'{self._subject} has the dimensions {list(dims)}. They must be "batch", "items", '
                           '"length" and then sizes, in that order, and each may be left out')
        if len(self.names) != 1 and self.widths[-1:] != (len(self.names),):
            raise BadModel(f"{self._subject} needs a last dimension of {len(self.names)}, one a feature")
        if self.has_length and not 0 <= shortest <= self.longest > 0:
            raise BadModel(f'{self._subject} has a "length", so state `longest`, at or above `shortest`')
        if not self.has_length and (shortest or longest is not None or pad is not None):
            raise BadModel(f'{self._subject} has no "length", so it takes no shortest, longest or pad')
        if any(name.startswith("$") and name not in BUILT_IN for name in self.names):
            raise BadModel(f"{self._subject}: the built-in features are {', '.join(BUILT_IN)}")

    def read(self, request: RankRequest, items: int, listwise: bool) -> Array:
        """Returns the request's rows, or raises BadRequest."""
        if len(self.names) == 1:
            rows = self._read_one(self.names[0], self.widths, request, items, listwise)
        else:
            columns = [self._read_one(it, self.widths[:-1], request, items, listwise) for it in self.names]
            if len({column.shape for column in columns}) > 1:
                raise BadRequest(f"the features {self.names} must have one length")
            rows = np.stack(columns, -1)
        self._check(rows)
        return rows

    def made_up(self, rng: np.random.Generator, items: int, length: int) -> Array:
        """Returns random rows that `read` could have returned, as near to `length` as is allowed."""
        lengths = [min(max(length, self.shortest), self.longest)] * self.has_length
        return self._draw(rng, (items if self.has_items else 1, *lengths, *self.widths)).astype(self.dtype)

    def _read_one(self, name: str, widths: tuple[int, ...], request: RankRequest, items: int,
                  listwise: bool) -> Array:
        values, of_items = _find(name, request)
        if of_items and not self.has_items:
            raise BadRequest(f"the feature '{name}' must be in the context, and is given for each item")
        if listwise and self.has_items and not of_items and name != "$user_id":
            raise BadRequest(f"the feature '{name}' must be given for each item, and is in the context")
        rows = items if of_items else 1
        each, width = values.size // rows, math.prod(widths)
        length = each // width
        fits = self.shortest <= length <= self.longest if self.has_length else length == 1
        if not fits or values.size != rows * length * width:
            wanted = f"{self.shortest} to {self.longest} entries of {width}" if self.has_length else width
            raise BadRequest(f"the feature '{name}' has {each} values{' an item' * of_items}, "
                             f"and the model takes {wanted}")
        values = self._convert(name, values).reshape(rows, *[length] * self.has_length, *widths)
        return np.broadcast_to(values, (items, *values.shape[1:])) if self.has_items > of_items else values

    def _convert(self, name: str, values: Array) -> Array:
        if values.dtype == self.dtype:
            return values
        with np.errstate(all="ignore"):
            converted = values.astype(self.dtype)
            if values.dtype.kind == self.dtype.kind == "f":
                changed = np.isfinite(values) != np.isfinite(converted)
            else:
                changed = (converted.astype(values.dtype) != values) | ((converted < 0) != (values < 0))
        if changed.any():
            raise BadRequest(f"the feature '{name}' has {values[changed][0]}, which {self.dtype} cannot hold")
        return converted

    def _reject(self, rows: Array, wrong: Array, wanted: str) -> BadRequest:
        at = tuple(np.argwhere(wrong)[0])
        name = self.names[at[-1] if len(self.names) > 1 else 0]
        return BadRequest(f"the feature '{name}' has {rows[at]}, and the model takes {wanted}")

    @abstractmethod
    def _check(self, rows: Array) -> None: ...

    @abstractmethod
    def _draw(self, rng: np.random.Generator, shape: tuple[int, ...]) -> Array: ...


def _find(name: str, request: RankRequest) -> tuple[Array, bool]:
    """Returns a feature's values, and whether they are for each item."""
    candidates = request.candidates
    if name == "$id":
        return to_array(candidates.ids, np.uint64), True
    if name == "$user_id":
        return np.array([request.user_id], np.uint64), False
    if name == "$features":
        return to_array(request.features, np.float64), False
    if name in candidates.features:
        return read_numbers(name, candidates.features[name]), True
    if name in candidates.context:
        return read_numbers(name, candidates.context[name]), False
    raise BadRequest(f"the request lacks the feature '{name}'")


class Floats(Feature):
    """An input of real numbers, from one feature or from several side by side.

    NaN and infinity are a request's error, unless `finite` is false. A "length" holds `shortest` to
    `longest` entries. `pad` is a value that the model ignores at a list's end, by itself or by a Mask.
    Without one, only lists of one length share a run.
    """

    def __init__(self, feature: str | Sequence[str], *dims: str | int, dtype: DTypeLike = np.float32,
                 finite: bool = True, shortest: int = 0, longest: int | None = None,
                 pad: float | None = None) -> None:
        super().__init__(feature, dims, dtype, shortest, longest, pad)
        self._finite = finite
        if self.dtype.kind != "f":
            raise BadModel(f"{self._subject} is Floats, which cannot be {self.dtype}")

    def _check(self, rows: Array) -> None:
        if self._finite and not np.isfinite(rows).all():
            raise self._reject(rows, ~np.isfinite(rows), "only finite numbers")

    def _draw(self, rng: np.random.Generator, shape: tuple[int, ...]) -> Array:
        return rng.uniform(0.05, 1, shape)


class Ints(Feature):
    """An input of whole numbers from `least` to `below` - 1. `below` may list a bound for each column.

    The bound is required, because an index outside a table leaves a GPU unusable for the whole process.
    The other arguments are as for Floats.
    """

    def __init__(self, feature: str | Sequence[str], *dims: str | int, below: int | Sequence[int],
                 least: int = 0, dtype: DTypeLike = np.int64, shortest: int = 0, longest: int | None = None,
                 pad: int | None = None) -> None:
        super().__init__(feature, dims, dtype, shortest, longest, pad)
        if self.dtype.kind not in "iub":
            raise BadModel(f"{self._subject} is Ints, which cannot be {self.dtype}")
        bounds = [int(it) for it in np.ravel(np.array(below, object))]
        if len(bounds) != 1 and self.widths[-1:] != (len(bounds),):
            raise BadModel(f"{self._subject} needs one bound in `below`, or one for each column")
        limits = None if self.dtype.kind == "b" else np.iinfo(self.dtype)
        low, high = (limits.min, limits.max) if limits else (0, 1)
        if not all(low <= least < it <= high + 1 for it in bounds):
            raise BadModel(f"{self._subject} needs `least` under `below`, and both within {self.dtype}")
        self._least = np.array(least, self.dtype)
        self._most: Array = np.array([it - 1 for it in bounds], self.dtype)

    def _check(self, rows: Array) -> None:
        wrong = (rows < self._least) | (rows > self._most)
        if wrong.any():
            most = np.broadcast_to(self._most, rows.shape)[wrong][0]
            raise self._reject(rows, wrong, f"{self._least} to {most}")

    def _draw(self, rng: np.random.Generator, shape: tuple[int, ...]) -> Array:
        return rng.integers(self._least, self._most, shape, self._most.dtype, endpoint=True)


@dataclass(frozen=True)
class Mask:
    """An input that is true where the input `of` has data, and false in its padding.

    It has that input's named dimensions, and none of its sizes.
    """

    of: str


@dataclass(frozen=True)
class Owner:
    """An int64 input of shape ["items"]: each item's row in the inputs that have "batch"."""


Input = Floats | Ints | Mask | Owner
