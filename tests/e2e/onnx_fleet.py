"""Fleets that serve one ONNX file. Importing this skips a module where ONNX Runtime is not built."""

import itertools
import json
import os
import re
from contextlib import closing

import pytest

from harness import BIN, wait_for
from model_fleet import ONE_SCORER, ModelFleet

if not (BIN / "tariff-host-onnx").exists() and not os.environ.get("CI"):
    pytest.skip("needs `make onnx`", allow_module_level=True)
if not os.environ.get("CI"):
    pytest.importorskip("onnx")

import onnx_models as models  # noqa: E402

FIRST = '[scorers.first]\nfile = "first.onnx"\n'
LOADED = "is loaded"
# The tests' models call their dimensions by what they mean.
MEANINGS = {"n": "items", "item": "items", "rows": "items", "b": "batch", "list": "batch", "h": "length"}


def dims(model, **shapes):
    """Declares the model by MEANINGS. `shapes`, by input or for the `output`, replace its own."""
    def shape_of(port):
        return [it.dim_value or it.dim_param for it in port.type.tensor_type.shape.dim]

    own = {port.name: shape_of(port) for port in model.graph.input}
    own["output"] = shape_of(model.graph.output[-1])
    return "".join(f"dims.{name} = {json.dumps([MEANINGS.get(it, it) for it in shape])}\n"
                   for name, shape in (own | shapes).items())


@pytest.fixture
def shop(tmp_path, api):
    with closing(ModelFleet(tmp_path, api)) as fleet:
        yield fleet


def serve(fleet, first, keys="", depths=ONE_SCORER, external=False):
    models.save(first, fleet.models / "first.onnx", external)
    fleet.describe(FIRST + keys)
    host = fleet.start_with(depths)
    fleet.await_ready()
    return host


def refusal_of(fleet, model, keys=""):
    """The log of a host that exits at its start. `model` may also be a file's bytes, or None for no file."""
    if model is not None:
        content = model if isinstance(model, bytes) else model.SerializeToString()
        (fleet.models / "first.onnx").write_bytes(content)
    fleet.describe(FIRST + keys)
    assert fleet.spawn_host(0, BIN / "tariff", "host", "--models", fleet.models).wait(timeout=60) != 0
    return fleet.host_log(0)


@pytest.fixture(scope="module")
def switch(tmp_path_factory, api):
    """Gives one long-lived fleet another model, and returns the fleet once it serves that."""
    with closing(ModelFleet(tmp_path_factory.mktemp("switch"), api)) as fleet:
        serve(fleet, models.linear())
        numbers = itertools.count()

        def to(model, keys=""):
            file = f"{next(numbers)}.onnx"
            models.save(model, fleet.models / file)
            fleet.describe(f'[scorers.first]\nfile = "{file}"\n{keys}')
            news = wait_for(lambda: re.search(rf"/{file}\).*\n", fleet.host_log(0)), f"news of {file}")
            assert LOADED in news[0]
            return fleet

        yield to


@pytest.fixture(scope="module")
def declare(switch):
    """As `switch`, with the model's `dims`."""
    return lambda model, keys="", **shapes: switch(model, dims(model, **shapes) + keys)
