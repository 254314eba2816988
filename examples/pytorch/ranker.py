"""Serves the models on a GPU, or without one on the processor: ranker.py [ADDRESS]."""

import sys

import tariff.torch
import torch
from shop import ITEMS, load

inputs = {
    "item": tariff.Ints("$id", "batch", "items", below=ITEMS),
    "price": tariff.Floats("price", "batch", "items"),
    "history": tariff.Ints("history", "batch", "length", below=ITEMS, longest=200, pad=0),
}
device = "cuda" if torch.cuda.is_available() else "cpu"
torch.set_num_threads(1)
scorers = {name: tariff.torch.Scorer(model, inputs, listwise=False, device=device)
           for name, model in load().items()}
tariff.serve(scorers, *sys.argv[1:])
