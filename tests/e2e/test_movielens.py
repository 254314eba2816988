"""examples/movielens, with a small model and a light load."""

import os
import subprocess

import pytest

from harness import BIN, ROOT, loopback_address


@pytest.mark.skipif(not (BIN / "tariff-host-onnx").exists() and "CI" not in os.environ, reason="`make onnx`")
def test_one_command_trains_serves_and_compares(tmp_path):
    flags = "--trees 20 --rates 40 --pins dot --warm-up 1 --seconds 2.5".split()
    command = [ROOT / "examples/movielens/run", tmp_path / "m", "--ip", loopback_address(), *flags]
    environment = os.environ | {"PATH": f"{BIN}:{os.environ['PATH']}"}
    run = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
    assert run.returncode == 0, run.stderr
    tariff, pinned = (line.split() for line in run.stdout.splitlines()[1:])
    assert (tariff[1], pinned[1:3], pinned[5]) == ("Tariff", ["pin", "dot"], "dot")
    # NDCG: a random answer would get about 0.02.
    assert 0.15 < float(pinned[3]) < float(tariff[2])
