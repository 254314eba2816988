"""The promises, on real processes with real signals and dropped packets. The checker judges each run."""

import json
import platform
import re

import pytest

from harness import lab, play

pytestmark = pytest.mark.faults

FLEET = """
seed = 11
duration_s = {duration_s}
warmup_s = 4
clock_skew_s = 1000
{top}
events = [{events}]
regions.east.hosts = {{ gen1 = 2, gen2 = 3, gen3 = 1 }}
regions.east.rate = {rate}
regions.east.rtt_ms = {{ central = 25, west = 60 }}
regions.central = {{ hosts = {{ gen1 = 2, gen2 = 3, gen3 = 1 }}, rate = 250, rtt_ms = {{ west = 40 }} }}
regions.west = {{ hosts = {{ gen1 = 2, gen2 = 3, gen3 = 1 }}, rate = 250 }}
"""

FAULTS = {
    "region_dies_with_the_control_plane_down": """
        { at_s = 4, do = "kill", role = "control", for_s = 8 },
        { at_s = 6, do = "kill", role = "all", region = "east", for_s = 8 }""",
    "region_goes_silent_and_then_becomes_an_island": """
        { at_s = 4, do = "isolate", role = "all", region = "east", from = "everyone", for_s = 4 },
        { at_s = 11, do = "isolate", role = "all", region = "west", from = "other_regions", for_s = 4 },
        { at_s = 12, do = "budget", region = "central", value = 0.7 }""",
    "routers_and_hosts_crash_pause_and_slow_down": """
        { at_s = 4, do = "kill", role = "router", fraction = 0.5, for_s = 3 },
        { at_s = 10, do = "pause", role = "router", fraction = 0.5, for_s = 3 },
        { at_s = 5, do = "pause", region = "west", fraction = 0.5, for_s = 2 },
        { at_s = 9, do = "slow", region = "east", class = "gen2", factor = 0.4, for_s = 5 },
        { at_s = 15, do = "kill", region = "central", fraction = 0.5, for_s = 0.2 }""",
    "store_loses_disks_and_leaders_during_changes": """
        { at_s = 3, do = "budget", region = "east", value = 0.8 },
        { at_s = 4, do = "kill", role = "store", region = "east", disk = "old", for_s = 1 },
        { at_s = 4.1, do = "policy", disabled = ["rerank"] },
        { at_s = 8, do = "pause", role = "control", fraction = 0.5, for_s = 3 },
        { at_s = 8.1, do = "budget", value = 0.7 },
        { at_s = 12, do = "kill", role = "store", for_s = 2 },
        { at_s = 12, do = "kill", role = "store", region = "west", disk = "empty", for_s = 2 },
        { at_s = 13, do = "floor", value = 0.01 }""",
    "half_the_fleet_is_cut_off_from_control_during_changes": """
        { at_s = 3, do = "budget", value = 0.75 },
        { at_s = 5, do = "isolate", role = "host", fraction = 0.5, from = "control", for_s = 12 },
        { at_s = 5, do = "isolate", role = "router", fraction = 0.5, from = "control", for_s = 12 },
        { at_s = 7, do = "budget", region = "east", value = 0.5 },
        { at_s = 10, do = "policy", disabled = ["large"] },
        { at_s = 13, do = "budget", region = "east", value = 0.9 }""",
}


def judge(folder, events="", flags=(), rate=250, duration_s=20, top=""):
    run = play(folder, FLEET.format(events=events, rate=rate, duration_s=duration_s, top=top), *flags)
    result = lab("check", run / "scenario.toml", run)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("name", FAULTS)
def test_promises_hold(tmp_path, name):
    assert judge(tmp_path, FAULTS[name])["broken"] == []


@pytest.mark.skipif(tuple(map(int, re.findall(r"\d+", platform.release())[:2])) < (6, 15),
                    reason="a socket can choose its least retransmission timeout only from Linux 6.15")
@pytest.mark.parametrize("loss, most", [(0.05, 100), (0.15, 1000)])
def test_a_region_whose_routers_lose_packets_still_serves(tmp_path, loss, most):
    run = play(tmp_path, """
        seed = 11
        duration_s = 12
        warmup_s = 2
        regions.east = { hosts = { gen1 = 4, gen2 = 4, gen3 = 2 }, rate = 500 }
        events = [{ at_s = 2, for_s = 8, do = "isolate", role = "router", from = "everyone", loss = LOSS }]
        """.replace("LOSS", str(loss)))
    # Of the 4,000 requests meanwhile, TCP's own timeouts cost over 1,000 and over 3,000.
    assert json.loads(lab("check", run / "scenario.toml", run).stdout)["refused"] < most


def test_overload_is_refused_only_after_depth_is_gone(tmp_path):
    burst = "[[6, 250], [6.5, 3000], [12, 3000], [12.5, 250]]"
    verdict = judge(tmp_path, rate=burst, duration_s=16, top="host_budget = 0.4")
    assert verdict["refused"] > 0
    assert verdict["goodput"] >= 0.9


@pytest.mark.parametrize("seed", [1, 2])
def test_promises_hold_under_random_faults(tmp_path, seed):
    assert judge(tmp_path, flags=["--random-faults", seed], duration_s=30)["broken"] == []
