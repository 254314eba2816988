#!/usr/bin/python3
"""Compares a gateway process's processor time for a request with 1 product and with 150.

Two fleets run side by side, and are loaded in turn. Each gateway has a core to itself:
    PYTHONPATH=tests/e2e taskset -c 0-11 python3 bench/forwarding/products.py
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

from harness import BIN, Fleet
from rig import CORES, pin, usage

OTHER_CORES = range(2, len(CORES))
FLEET = """seed = 1
duration_s = 3600
classes.plain = { lanes = 16, speed = { light = 100, medium = 100, large = 100, rerank = 100 } }
regions.east = { hosts = { plain = 6 }, rate = 100 }
surfaces.feed = { product = "default", share = 1, value_median = 1, value_sigma = 1 }
"""


def start(folder: Path, products: list[str], gateway_core: int) -> Fleet:
    tables = "".join(f"products.{name} = {{ salt = {salt} }}\n" for salt, name in enumerate(products))
    fleet = Fleet(folder, FLEET + tables)
    for node in fleet.nodes.values():
        pin(node.pid, [gateway_core] if node == fleet.find("gateway")[0] else OTHER_CORES)
    return fleet


def measure(fleet: Fleet, products: list[str], rate: int, seconds: int) -> dict[str, object]:
    gateway = fleet.find("gateway")[0]
    command = [BIN.parent / "bench/rank-load", "--target", gateway.address, "--mode", "stream"]
    command += ["--rate", str(rate), "--seconds", str(seconds), "--products", *products]
    before = usage([gateway.pid])[0]
    load = json.loads(subprocess.run(command, check=True, capture_output=True, text=True).stdout)
    if load["answered"] < 0.999 * load["sent"]:
        raise SystemExit(f"too few requests were answered: {load}")
    each = (usage([gateway.pid])[0] - before) / load["all"]
    return {"products": len(products), "rate": rate, "gateway_us": round(each, 2), "p50_us": load["p50_us"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[10_000, 40_000])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3)
    flags = parser.parse_args()
    with contextlib.ExitStack() as stack:
        fleets = []
        for core, count in enumerate((1, 150)):
            products = ["default", *(f"p{number}" for number in range(1, count))]
            fleet = start(Path(stack.enter_context(tempfile.TemporaryDirectory())), products, core)
            stack.callback(fleet.close)
            fleets.append((fleet, products))
        pin(os.getpid(), OTHER_CORES)
        for rate in flags.rates:
            for fleet, products in fleets * flags.rounds:
                print(json.dumps(measure(fleet, products, rate, flags.seconds)), flush=True)


if __name__ == "__main__":
    main()
