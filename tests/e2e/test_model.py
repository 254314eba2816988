"""Spin checks the protocol's models in full, and finds a fault whenever a rule is left out."""

import re
import subprocess
from pathlib import Path

import pytest

MODELS = sorted((Path(__file__).parents[2] / "model").glob("*.pml"))


@pytest.mark.parametrize("model", MODELS, ids=lambda path: path.stem)
def test_a_model_is_safe_and_needs_every_rule(model, tmp_path):
    subprocess.run(["spin", "-a", model], cwd=tmp_path, check=True)
    subprocess.run("gcc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c".split(), cwd=tmp_path, check=True)

    def search(weakened):
        command = ["./pan", "-n", "-E", "-m1000000"]
        return subprocess.check_output(command, cwd=tmp_path, env={"WEAKEN": weakened}, text=True)

    whole = search("0")
    assert "errors: 0" in whole and "too small" not in whole and "Search not completed" not in whole, whole
    rules = re.findall(r"^#define ([A-Z_]+) (\d+)$", model.read_text().split("\n\n")[1], re.MULTILINE)
    assert len(rules) >= 4
    assert [name for name, number in rules if "assertion violated" not in search(number)] == []
