"""Writes the models as a folder for `tariff-host --models`: export.py FOLDER."""

import sys
from pathlib import Path

import torch
from shop import load

SCORER = """
[scorers.{name}]
file = "{name}.onnx"
listwise = false
inputs.item = "$id"
dims.item = ["batch", "items"]
dims.price = ["batch", "items"]
dims.history = ["batch", "length"]
dims.output = ["batch", "items"]
"""

folder = Path(sys.argv[1])
folder.mkdir(parents=True, exist_ok=True)
# The exporter fixes any dimension whose size here is 1.
sample = torch.ones(2, 5, dtype=torch.int64), torch.ones(2, 5), torch.ones(2, 3, dtype=torch.int64)
shapes = [{0: torch.export.Dim.DYNAMIC, 1: torch.export.Dim.DYNAMIC}] * len(sample)
manifest = ""
for name, model in load().items():
    torch.onnx.export(model, sample, folder / f"{name}.onnx", dynamic_shapes=shapes, dynamo=True,
                      external_data=False, verbose=False)
    manifest += SCORER.format(name=name)
(folder / "models.toml").write_text(manifest)
