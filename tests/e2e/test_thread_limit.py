"""A node that the system gives no thread as it starts."""

import subprocess

import pytest

from by_hand import ByHand
from harness import TARIFF


@pytest.mark.parametrize("words", [
    "host --region east --class plain --number 0 --ranker fennel --real-cpu --matchers {ip}:7500",
    "coordinator --name c --region east --listen {ip}:7420 --store {ip}:7430",
    "store run --new --listen {ip}:7430 --members {ip}:7430 --data {folder}/data",
], ids=["host", "coordinator", "store"])
def test_it_exits_and_says_why(tmp_path, words):
    fleet = ByHand(tmp_path)
    # Each thread's stack would be this large, for which there is no room.
    limit = ["prlimit", f"--stack={1 << 47}"]
    command = [TARIFF, *words.format(ip=fleet.ip, folder=tmp_path).split(), "--certs", fleet.certs]
    ended = subprocess.run([*limit, *command], capture_output=True, text=True, timeout=60)
    assert ended.returncode == 8, ended.stderr
    assert "cannot start a thread" in ended.stderr
