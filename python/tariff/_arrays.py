"""Converts between NumPy arrays and the protocol's repeated fields.

Protobuf makes a Python object of each element that it takes or gives, at 30 to 100 ns apiece. But on the wire
a list of real numbers is a `bytes` field that holds an array's memory, so those pass as such a field.
"""

from collections.abc import Collection
from typing import Any

import numpy as np
from google.protobuf import any_pb2, wrappers_pb2
from google.protobuf.message import Message
from numpy.typing import ArrayLike, DTypeLike, NDArray

from tariff._errors import BadRequest
from tariff.v1.ranking_pb2 import Values

Array = NDArray[Any]

# Stock messages whose `value` is a field of bytes, by that field's number.
CARRIERS: dict[int, Any] = {1: wrappers_pb2.BytesValue, 2: any_pb2.Any}
LENGTH_DELIMITED = 2


def write_reals(message: Message, number: int, array: Array, dtype: str) -> None:
    """`number` is under 16, so that its tag is one byte, which takes the place of the carrier's."""
    if array.size:
        carrier = wrappers_pb2.BytesValue(value=array.astype(dtype, copy=False).tobytes())
        message.MergeFromString(bytes([number << 3 | LENGTH_DELIMITED]) + carrier.SerializeToString()[1:])


def read_reals(message: Message, number: int, dtype: str) -> Array:
    return np.frombuffer(CARRIERS[number].FromString(message.SerializeToString()).value, dtype)


def to_array(field: Collection[Any], dtype: DTypeLike) -> Array:
    return np.fromiter(field, dtype, len(field))


def read_numbers(name: str, values: Values) -> Array:
    if values.strings:
        raise BadRequest(f"the feature '{name}' must be numbers, and is strings")
    if values.floats:
        return read_reals(values, Values.FLOATS_FIELD_NUMBER, "<f4")
    if values.doubles:
        return read_reals(values, Values.DOUBLES_FIELD_NUMBER, "<f8")
    return to_array(values.ints, np.int64)


def write_values(name: str, array: Array, values: Values) -> None:
    kind = array.dtype.kind
    if kind == "f" and array.itemsize <= 4:
        write_reals(values, Values.FLOATS_FIELD_NUMBER, array, "<f4")
    elif kind == "f":
        write_reals(values, Values.DOUBLES_FIELD_NUMBER, array, "<f8")
    elif kind in "biu":
        if kind == "u" and array.max(initial=0) > np.uint64(np.iinfo(np.int64).max):
            raise BadRequest(f"the feature '{name}' has {array.max()}, which is too large for an int64")
        values.ints.extend(array.astype(np.int64, copy=False).ravel().tolist())
    elif kind in "UTO":
        try:
            values.strings.extend(array.ravel().tolist())
        except (TypeError, ValueError) as error:
            raise BadRequest(f"the feature '{name}' must be all numbers or all strings: {error}") from None
    else:
        raise BadRequest(f"the feature '{name}' must be numbers or strings, and is {array.dtype}")


def _is_masked(given: object) -> bool:
    """NumPy drops the masks of rows in a list. A row of plain numbers is not searched."""
    if isinstance(given, (list, tuple)):
        return bool(given) and isinstance(given[0], (list, tuple, np.ndarray)) and any(map(_is_masked, given))
    return isinstance(given, np.ma.MaskedArray) and bool(np.any(given.mask))


def as_array(name: str, given: ArrayLike) -> Array:
    if _is_masked(given):
        raise BadRequest(f"'{name}' has masked values, so fill them in")
    try:
        array = np.asarray(given)
    except (TypeError, ValueError, RuntimeError) as error:
        raise BadRequest(f"'{name}' is no array: {error}") from None
    # NumPy makes floats of whole numbers that lie on both sides of 2**63, or of signed and unsigned ones.
    if isinstance(given, (list, tuple)) and array.dtype == np.float64 and (np.abs(array) >= 2**53).any():
        exact = np.array(given, object)
        if all(isinstance(it, (int, np.integer)) for it in exact.flat):
            numbers = [int(it) for it in exact.flat]
            if min(numbers) < 0 and max(numbers) >= 2**63:
                raise BadRequest(f"'{name}' has {max(numbers)}, which is too large for an int64")
            return np.array(numbers, np.int64 if min(numbers) < 0 else np.uint64).reshape(array.shape)
    return array
