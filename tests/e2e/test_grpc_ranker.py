"""Fennel behind gRPC, with calls that requests share."""

import pytest

from harness import lab, play, read_csv

# The budget binds, and the ranker works on while its host is paused.
SCENARIO = """
seed = 6
duration_s = 7
warmup_s = 2
deadline_ms = 600
host_budget = 0.5
payload_bytes = 2000

[classes.gpu]
speed = { light = 2, medium = 4, large = 6, rerank = 7 }
call_us = 5000
batch_items = 4000

[regions.east]
hosts = { gpu = 2 }
rate = 200

[[events]]
at_s = 3
do = "pause"
fraction = 0.5
for_s = 1
"""


@pytest.mark.faults
def test_the_promises_hold_and_rankings_are_right_when_requests_share_calls(tmp_path):
    run = play(tmp_path, SCENARIO, "--grpc-ranker", "stream")
    checked = lab("check", run / "scenario.toml", run)
    assert checked.returncode == 0, checked.stdout
    assert len({(row["candidates"], row["model"]) for row in read_csv(run / "record.csv")}) > 3
    # A call for each request would take more than its part.
    assert min(int(row["duration_us"]) for row in read_csv(run / "grants.csv")) < 5000
