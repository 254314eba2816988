"""The lab itself: that its faults and delays are real, and that it leaves nothing behind."""

import itertools
import json
import os
import re
import shlex
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import TARIFF, is_running, lab, loopback_address, play, popen, read_csv, wait_for

# West has users and no hosts, so each of its requests must cross to the east.
TWO_REGIONS = """
seed = 3
duration_s = 8
warmup_s = 1
clock_skew_s = 5000
events = [{events}]
regions.east = {{ hosts = {{ gen2 = 4 }}, rate = 80, rtt_ms = {{ west = {rtt_ms} }} }}
regions.west = {{ hosts = {{}}, rate = 40 }}
"""
SILENCE_AND_CHANGE = """
    { at_s = 1, do = "budget", value = 0.8 },
    { at_s = 2, do = "isolate", fraction = 0.5, from = "everyone", for_s = 3 }"""

needs_namespaces = pytest.mark.skipif(
    subprocess.run(["unshare", "--map-root-user", "--net", "true"], capture_output=True).returncode != 0,
    reason="this system forbids user namespaces, as many containers do",
)


def answers(record, start_s=0, end_s=1e9):
    return [r for r in record if r["outcome"] == "answered" and start_s < int(r["sent_us"]) / 1e6 < end_s]


def hosts_that_answered(record, start_s, end_s):
    return {int(row["host"]) for row in answers(record, start_s, end_s)}


def descendants(pid):
    files = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(word) for file in files for word in file.read_text().split()]
    return children + [grandchild for child in children for grandchild in descendants(child)]


@needs_namespaces
def test_delays_cuts_and_clocks_are_real(tmp_path):
    run = play(tmp_path, TWO_REGIONS.format(events=SILENCE_AND_CHANGE, rtt_ms=70))
    record = read_csv(run / "record.csv")

    def quickest_us(origin):
        rows = [row for row in answers(record) if row["origin"] == origin]
        return min(int(row["received_us"]) - int(row["sent_us"]) for row in rows)

    assert quickest_us("east") < 70_000 < quickest_us("west")
    assert hosts_that_answered(record, 0, 1.8) >= {0, 1}
    assert hosts_that_answered(record, 3, 4.5) == {2, 3}
    assert hosts_that_answered(record, 6, 8) >= {0, 1}
    assert [row["node"] for row in read_csv(run / "faults.csv")] == ["east/gen2/0", "east/gen2/1"]
    assert [row["read_back"] for row in read_csv(run / "changes.csv")] == ["1"]
    # The hosts' clocks are up to 5000 s off, and the lab has put their ledgers back on its own.
    assert all(0 < int(row["start_us"]) < 10e6 for row in read_csv(run / "grants.csv"))
    costs = {row["role"]: float(row["us_per_request"]) for row in read_csv(run / "costs.csv")}
    assert min(costs[role] for role in ("client", "gateway", "matcher", "host", "scoring", "store")) > 0


@needs_namespaces
def test_routers_serve_again_after_a_kill_and_a_pause(tmp_path):
    events = """
        { at_s = 2, do = "kill", role = "router", region = "east", fraction = 0.5, for_s = 1 },
        { at_s = 5, do = "pause", role = "router", region = "east", fraction = 0.5, for_s = 1 }"""
    run = play(tmp_path, TWO_REGIONS.format(events=events, rtt_ms=20), "--routers")
    record = read_csv(run / "record.csv")
    for start_s, end_s in [(1, 2), (4.2, 5), (7, 8)]:
        assert {row["origin"] for row in answers(record, start_s, end_s)} == {"east", "west"}
    assert {row["outcome"] for row in record} <= {"answered", "refused"}
    roles = {row["role"] for row in read_csv(run / "costs.csv")}
    assert "router" in roles and "matcher" not in roles


@needs_namespaces
def test_stalls_and_squeezes_are_real_and_wake_no_paused_process(tmp_path):
    events = """{ at_s = 0.5, do = "pause", fraction = 0.25, for_s = 7 },
                { at_s = 1, do = "stall", length_ms = [400, 400], share = 0.9, for_s = 2 }"""
    (tmp_path / "s.toml").write_text(TWO_REGIONS.format(events=events, rtt_ms=10))
    command = [TARIFF, "lab", "run", tmp_path / "s.toml", "--out", tmp_path, "--squeeze", "1,4,6"]
    cores_of_hosts, said = [], ""
    with popen(command, stderr=subprocess.PIPE, text=True) as run:
        for line in run.stderr:
            said += line
            if "squeeze," in line:
                names = {pid: Path(f"/proc/{pid}/comm").read_text() for pid in descendants(run.pid)}
                hosts = [pid for pid, name in names.items() if "tariff-host" in name]
                cores_of_hosts.append({len(os.sched_getaffinity(pid)) for pid in hosts})
    assert cores_of_hosts == [{1}, {len(os.sched_getaffinity(0))}]
    assert re.search(r"stopped 4 processes \d+ times.*Squeeze: the fleet used.*Stolen by", said, re.S), said
    record = read_csv(tmp_path / "record.csv")
    assert len(answers(record, 1, 2.8)) < len(answers(record, 4, 5.8)) * 0.8
    assert hosts_that_answered(record, 1, 7) == {1, 2, 3}


@needs_namespaces
@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_run_leaves_nothing_running(tmp_path, ending):
    paused = '{ at_s = 0.5, do = "pause", role = "all" }'
    (tmp_path / "s.toml").write_text(TWO_REGIONS.format(events=paused, rtt_ms=10))
    with popen([TARIFF, "lab", "run", tmp_path / "s.toml", "--out", tmp_path], stderr=subprocess.PIPE) as run:
        assert any(b"pause" in line for line in run.stderr)
        pids = descendants(run.pid)
        run.send_signal(ending)
    assert len(pids) >= 20
    wait_for(lambda: not any(map(is_running, pids)), "the fleet to end")


@needs_namespaces
def test_bad_input_is_named_and_other_files_are_spared(tmp_path):
    scenario = tmp_path / "s.toml"
    scenario.write_text(TWO_REGIONS.format(events="", rtt_ms=-1))
    assert "s.toml:7: rtt_ms must be" in lab("run", scenario, "--out", tmp_path).stderr
    scenario.write_text(TWO_REGIONS.format(events="", rtt_ms=1))
    (tmp_path / "fleet" / "logs").mkdir(parents=True)
    assert "not a fleet's" in lab("run", scenario, "--out", tmp_path).stderr
    assert (tmp_path / "fleet" / "logs").exists()


def run_on_machines(folder, events, prefix=(), use_of_second=""):
    """Loopback addresses stand in for three machines. Returns their records, and the merged verdict."""
    ips = [loopback_address() for _ in range(3)]
    scenario, machines, certs = folder / "s.toml", folder / "machines.csv", folder / "certs"
    scenario.write_text(TWO_REGIONS.format(events=events, rtt_ms=0))
    lines = ["\ufeffaddress,cores,region", f"{ips[0]},2,east", f"{ips[1]},2,east{use_of_second}", "",
             f"{ips[2]},1,west"]
    machines.write_text("\r\n".join(lines))
    subprocess.run([TARIFF, "certs", certs, "--hosts", ",".join(ips)], check=True, capture_output=True)
    flags = ["--machines", machines, "--certs", certs, "--start-at", int(time.time()) + 20]
    command = "setpriv --pdeathsig KILL " + shlex.join(map(str, [TARIFF, "lab", "run", scenario, *flags]))
    script = f"for m in 0 1 2; do {command} --machine $m --out $m || : > failed & done; wait"
    result = subprocess.run([*prefix, script], cwd=folder, capture_output=True, text=True)
    assert not (folder / "failed").exists(), result.stderr
    for m in "012":
        checked = lab("check", scenario, folder / m, "--machines", 3, "--summary", folder / f"{m}.sum")
        assert checked.returncode == 0, checked.stderr
    verdict = json.loads(lab("merge", scenario, *folder.glob("*.sum")).stdout)
    return [row for m in "012" for row in read_csv(folder / m / "record.csv")], verdict


@needs_namespaces
def test_machines_share_a_run(tmp_path):
    events = '{ at_s = 2, do = "kill", fraction = 0.75, for_s = 3 }'
    record, verdict = run_on_machines(tmp_path, events, ["unshare", "--map-root-user", "sh", "-c"])
    assert verdict["requests"] == len({row["request_id"] for row in record}) == pytest.approx(960, abs=160)
    assert hosts_that_answered(record, 3, 4.5) == {3}
    assert [len(list(tmp_path.glob(f"{m}/fleet/logs/*matcher*"))) for m in "012"] == [1, 1, 0]


@needs_namespaces
def test_a_machine_for_callers_sends_its_regions_load_and_runs_no_node(tmp_path):
    change = '{ at_s = 2, do = "budget", value = 0.8 }'
    _, verdict = run_on_machines(tmp_path, change, ["unshare", "--map-root-user", "sh", "-c"], ",callers")
    origins = [{row["origin"] for row in read_csv(tmp_path / m / "record.csv")} for m in "012"]
    assert origins == [set(), {"east"}, {"west"}]
    assert not list(tmp_path.glob("1/fleet/logs/*"))
    assert verdict["lost"] == verdict["lost_changes"] == verdict["hosts_without_ledger"] == 0


@pytest.mark.faults
@needs_namespaces
@pytest.mark.skipif(os.geteuid() != 0, reason="cutting connections between machines needs root")
def test_machines_share_a_cut(tmp_path):
    prefix = ["unshare", "--net", "sh", "-c", 'ip link set lo up && sh -c "$0"']
    record, verdict = run_on_machines(tmp_path, SILENCE_AND_CHANGE, prefix)
    assert hosts_that_answered(record, 3, 4.5) == {2, 3}
    assert hosts_that_answered(record, 6, 8) >= {0, 1}
    assert verdict["lost_changes"] == verdict["unacknowledged_changes"] == 0


def test_the_demos_hints_work_and_ctrl_c_cleans_up():
    with popen([TARIFF, "demo", "--address", loopback_address()], stdout=subprocess.PIPE, text=True) as demo:
        try:
            welcome = "".join(itertools.takewhile(str.strip, demo.stdout))
            assert any("europe" in line for line in demo.stdout)
            pids = descendants(demo.pid)
            hints = re.findall(r"^  (.*)$", welcome, re.MULTILINE)
            result = subprocess.run(["sh", "-ec", "\n".join(hints[:-1])], capture_output=True, text=True)
            assert result.returncode == 0, welcome + result.stderr
            assert "/gen" in result.stdout
            status = ["sh", "-ec", f"{hints[0]}; tariff status"]
            lost = re.compile(r"^europe +\S+( when last heard)? +\?/4", re.MULTILINE)
            wait_for(lambda: lost.search(subprocess.check_output(status, text=True)), "the loss of a region")
            subprocess.run(["sh", "-ec", "\n".join(hints[:2])], stdout=subprocess.DEVNULL, check=True)
            subprocess.run(["sh", "-ec", hints[-1]], check=True)
            back = re.compile(r"^europe +\S+ +4/4.*^Laggards +none", re.MULTILINE | re.DOTALL)
            wait_for(lambda: back.search(subprocess.check_output(status, text=True)), "its return")
            pids = [*pids, *descendants(demo.pid)]
            subprocess.run(["sh", "-ec", hints[-2]], check=True)
            wait_for(lambda: lost.search(subprocess.check_output(status, text=True)), "its second loss")
        finally:
            demo.send_signal(signal.SIGINT)
        assert demo.wait() == 0
    assert not Path(hints[0].removeprefix(". ")).parent.exists()
    wait_for(lambda: not any(map(is_running, pids)), "the fleet to end")


def test_the_demos_description_follows_a_node_that_dies_and_restarts(fleet):
    def pid():
        nodes = json.loads((fleet.folder / "fleet.json").read_text())["nodes"]
        return next(node["pid"] for node in nodes if node["name"] == "east/gen3/0")

    fleet.nodes["east/gen3/0"].stop()
    wait_for(lambda: pid() is None, "the id to go")
    (fleet.folder / "fleet/restart").touch()
    assert is_running(wait_for(pid, "the new id"))


def test_a_demo_whose_port_is_taken_says_what_to_do():
    address = loopback_address()
    with socket.create_server((address, 7402)):
        result = subprocess.run([TARIFF, "demo", "--address", address], capture_output=True, text=True)
    assert result.returncode != 0
    assert f"{address}:7402" in result.stderr and "another demo" in result.stderr


def test_a_stopped_node_can_be_started_again_under_load(fleet):
    host = fleet.nodes["east/gen3/0"]
    host.stop()
    fleet.start(host)
    with fleet.load() as record:
        time.sleep(3)
    assert ("east", "gen3") in {(row["region"], row["class"]) for row in answers(record)}
    assert "tariff_" in host.get()
