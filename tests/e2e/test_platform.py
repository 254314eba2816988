"""A product's salt, costs and cache on real processes, and what the lab cannot play."""

import json
from pathlib import Path

import pytest

from harness import lab, play

EVERYTHING = Path(__file__).parents[2] / "scenarios/platform/everything.toml"
SCENARIO = """
seed = 8
duration_s = 6
warmup_s = 2
deadline_ms = 800
zipf = 0.3
returning = { share = 0.7, after_s = 0.3 }
cache = { warm = 0.3, keep_s = 2 }

[products]
clips = { salt = 9, deadline_ms = 600, cost = { light = 0.3, medium = 2 }, without = ["rerank"] }

[surfaces]
clips = { product = "clips", share = 1, value_median = 1, value_sigma = 0.9 }

[classes]
small = { speed = { light = 1, medium = 1, large = 0, rerank = 0 } }
big = { speed = { light = 1, medium = 2, large = 3, rerank = 3 } }

[regions.east]
hosts = { small = 1, big = 1 }
rate = 80
"""


@pytest.mark.faults
@pytest.mark.parametrize("flags", [[], ["--grpc-ranker", "stream"], ["--real-cpu"]], ids=str)
def test_hosts_play_a_product_and_its_cache(tmp_path, flags):
    run = play(tmp_path, SCENARIO, *flags)
    checked = lab("check", run / "scenario.toml", run)
    assert checked.returncode == 0, checked.stdout
    # The hosts did save time, so the same files are no run of a world without the cache.
    (tmp_path / "cold.toml").write_text(SCENARIO.replace("cache =", "#"))
    cold = json.loads(lab("check", tmp_path / "cold.toml", run).stdout)
    assert "answers_not_covered_by_grants" in cold["broken"]


def test_what_an_allocator_cannot_play_is_refused(tmp_path):
    for command in (["simulate"], ["run", "--out", tmp_path]):
        assert "cannot play several products" in lab(*command, "--allocator", "dcaf", EVERYTHING).stderr
    refused = lab("run", "--out", tmp_path, "--allocator", "reference", EVERYTHING)
    assert "only `lab simulate`" in refused.stderr
