"""Tests of open bugs. They run, and count as expected failures only if the bug's own promise breaks."""
import pytest


class BrokenPromise(Exception):
    pass


def promise(holds, what):
    if not holds:
        raise BrokenPromise(what)


def known_bug(reason, certain=True):
    """A bug that depends on timing is not `certain`: its test may pass."""
    return pytest.mark.xfail(reason=reason, raises=BrokenPromise, strict=certain)
