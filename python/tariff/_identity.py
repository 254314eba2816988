"""Tells whether two rankers are copies of one, so that a host may join their scores.

Two models must never share an identity, while copies that get different ones only cannot share a proxy.
So the digest takes in all the code and data that a scorer can reach, and any doubt makes it random.
"""

import dis
import hashlib
import secrets
import sys
import types
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

# These hold no weights, so their names and versions stand for them.
LIBRARIES = {"_abc", "_operator", "abc", "builtins", "collections", "copyreg", "dataclasses", "enum",
             "functools", "itertools", "math", "numpy", "operator", "tariff", "torch", "typing"}
# Code that has one of these names may take weights from where no walk finds them.
ESCAPES = {"__dict__", "__globals__", "__import__", "classes", "eval", "exec", "fromfile", "genfromtxt",
           "globals", "hub", "load", "loadtxt", "memmap", "ops", "open", "vars"}
PLAIN = (type(None), type(...), bool, int, float, complex, str, bytes)
# A walk of this many objects takes a few seconds.
MOST_OBJECTS = 1_000_000


def identity_of(model: object, description: bytes) -> int:
    """Never 0, which stands for none."""
    digest = _Digest()
    try:
        digest.add((description, sys.version, model))
    except Exception:  # An object's own code describes it, and may fail in any way.
        return 1 + secrets.randbits(63)
    return 1 + (int.from_bytes(digest.hash.digest()[:8], "big") >> 1)


class _Opaque(Exception):
    pass


class _Digest:
    def __init__(self) -> None:
        self.hash = hashlib.sha256()
        self._left = MOST_OBJECTS
        # It holds each object, lest another get its id.
        self._seen: dict[int, tuple[int, object]] = {}

    def add(self, it: Any) -> None:
        if type(it) in PLAIN:
            return self._write(it)
        if id(it) in self._seen:
            return self._write(["seen", self._seen[id(it)][0]])
        # Whether equal tuples are one object is chance.
        if type(it) is not tuple:
            self._seen[id(it)] = len(self._seen), it
        parts = self._parts(it)
        self._left -= len(parts)
        if self._left < 0:
            raise _Opaque
        self._write([type(it).__name__, len(parts)])
        for part in parts:
            self.add(part)

    def _write(self, plain: object) -> None:
        self.hash.update(ascii(plain).encode() + b"\n")

    def _parts(self, it: Any) -> list[Any]:
        torch = sys.modules.get("torch")
        if type(it) in (tuple, list):
            return list(it)
        if type(it) in (dict, types.MappingProxyType):
            return list(it.items())
        if type(it) in (set, frozenset):
            return sorted(it)
        if isinstance(it, np.dtype):
            return [repr(it)]
        if type(it) is np.ndarray and not it.dtype.hasobject:
            return [repr(it.dtype), it.shape, _digest_of(it)]
        if torch and type(it) in (torch.Tensor, torch.nn.Parameter):
            values = it.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy()
            return [str(it.dtype), tuple(it.shape), _digest_of(values), vars(it)]
        if torch and type(it) in (torch.dtype, torch.device):
            return [getattr(it, "type", str(it))]
        if isinstance(it, types.ModuleType):
            return _library(it.__name__)
        if isinstance(it, types.MethodType):
            return [it.__func__, it.__self__]
        if isinstance(it, types.FunctionType):
            return _function(it)
        if isinstance(it, types.CodeType):
            return [it.co_code, it.co_consts, it.co_names, it.co_varnames, it.co_freevars, it.co_cellvars,
                    it.co_argcount, it.co_flags, getattr(it, "co_exceptiontable", None)]
        if isinstance(it, (staticmethod, classmethod)):
            return [it.__func__]
        if isinstance(it, property):
            return [it.fget]
        if isinstance(it, type):
            return _class(it)
        if isinstance(it, np.ufunc) and getattr(np, it.__name__, None) is it:
            return [it.__name__, *_library("numpy")]
        reduced = it.__reduce_ex__(4)
        if isinstance(reduced, str):
            if reduced in ESCAPES:
                raise _Opaque
            return [reduced, *_library(it.__module__)]
        # What an object leaves out of its pickle may be its weights.
        return [type(it), getattr(it, "__dict__", None),
                *[list(part) if isinstance(part, Iterator) else part for part in reduced]]


def _digest_of(array: Any) -> bytes:
    return hashlib.sha256(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data).digest()


def _is_library(module: str) -> bool:
    return module.partition(".")[0] in LIBRARIES


def _library(module: str) -> list[Any]:
    if not _is_library(module):
        raise _Opaque
    return [module, str(getattr(sys.modules[module.partition(".")[0]], "__version__", ""))]


def _is_named_in_library(it: Any, module: str) -> bool:
    """A class or function that a library has made for a model is not."""
    found: Any = sys.modules.get(module) if _is_library(module) else None
    for name in it.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is it


def _class(kind: type) -> list[Any]:
    if _is_named_in_library(kind, kind.__module__):
        return [kind.__qualname__, *_library(kind.__module__)]
    # A type of an extension keeps its state out of sight.
    if "__module__" not in vars(kind):
        raise _Opaque
    skipped = ("__dict__", "__weakref__", "__slotnames__", "_abc_impl")
    return [type(kind), kind.__bases__, {name: it for name, it in vars(kind).items() if name not in skipped}]


def _function(function: types.FunctionType) -> list[Any]:
    if _is_named_in_library(function, function.__module__ or ""):
        if function.__name__ in ESCAPES:
            raise _Opaque
        return [function.__qualname__, *_library(function.__module__)]
    return [function.__code__, function.__defaults__, function.__kwdefaults__, vars(function),
            [cell.cell_contents for cell in function.__closure__ or ()],
            list(_globals_of(function.__code__, function.__globals__))]


def _globals_of(code: types.CodeType, scope: Mapping[str, object]) -> Iterator[object]:
    for step in dis.get_instructions(code):
        if step.opname == "IMPORT_NAME" or (step.opcode in dis.hasname and step.argval in ESCAPES):
            raise _Opaque
        if step.opname in ("LOAD_GLOBAL", "LOAD_NAME") and step.argval in scope:
            yield step.argval, scope[step.argval]
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _globals_of(constant, scope)
