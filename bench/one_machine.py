#!/usr/bin/python3
"""Plays scenarios/scale/one_machine.toml at other sizes, and shows where the time goes.

    bench/one_machine.py 6x4x4 6x4x8 --table

A size is REGIONSxHOSTSxLANES: the hosts of each region, and the lanes of each host. The rate follows from the
lanes, so that each request has as much compute as in the scenario, which is 6x4x8.

--table adds two parts. Each role's threads are running, in the kernel, waiting for a core or asleep. Each
request is on its way in until its first work starts on a lane, at its host until its last work ends, and then
on its way back. The way in includes the queue for a lane.
"""

import argparse
import csv
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from main_job import describe

RATE_PER_LANE = 2625
SECONDS = 12
WARMUP = 4
PHASES = ("way in", "at host", "way back", "whole")


def scenario(size: str, load: float, routers: int, trip_ms: int) -> tuple[str, int]:
    regions, hosts, lanes = map(int, size.split("x"))
    rate = round(hosts * lanes * RATE_PER_LANE * load)
    cell_hosts = -(-2 * hosts // routers)
    text = (f"seed = 41\nduration_s = {SECONDS}\nwarmup_s = {WARMUP}\ndeadline_ms = 50\n"
            f"gateway_rate = 1000000\nmin_entry_routers = {routers}\ncell_hosts = {cell_hosts}\n"
            f"[classes.card]\nlanes = {lanes}\n"
            "speed = { light = 40, medium = 40, large = 40, rerank = 40 }\n")
    for region in range(regions):
        trips = ", ".join(f"r{other} = {trip_ms}" for other in range(region + 1, regions))
        text += f"[regions.r{region}]\nhosts = {{ card = {hosts} }}\nrate = {rate}\nrtt_ms = {{ {trips} }}\n"
    return text, rate * regions


@dataclass
class Thread:
    role: str
    ran: float
    in_kernel: float
    waited: float


def descendants(pid: int) -> list[int]:
    children = [int(child) for file in Path(f"/proc/{pid}/task").glob("*/children")
                for child in file.read_text().split()]
    return [pid, *(one for child in children for one in descendants(child))]


def role_of(pid: int) -> str:
    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    if Path(f"/proc/{pid}/comm").read_text().strip() == "load":
        return "caller"
    if words[0].endswith("tariff-host"):
        return "host"
    return words[1] if words[1:2] in (["gateway"], ["matcher"], ["router"]) else "other"


def read_threads(root: int) -> dict[str, Thread]:
    threads = {}
    for pid in descendants(root):
        try:
            role = role_of(pid)
            for task in Path(f"/proc/{pid}/task").iterdir():
                ran, waited, _ = (int(word) / 1e9 for word in (task / "schedstat").read_text().split())
                kernel_ticks = int((task / "stat").read_text().rpartition(")")[2].split()[12])
                threads[task.name] = Thread(role, ran, kernel_ticks / 100, waited)
        except (FileNotFoundError, ProcessLookupError):
            continue
    return threads


def describe_threads(before: dict[str, Thread], after: dict[str, Thread], seconds: float) -> list[str]:
    by_role = defaultdict(list)
    for name, last in after.items():
        first = before.get(name, Thread(last.role, 0, 0, 0))
        by_role[last.role].append(Thread(last.role, last.ran - first.ran, last.in_kernel - first.in_kernel,
                                         last.waited - first.waited))
    lines = []
    for role, threads in sorted(by_role.items()):
        busy = [thread for thread in threads if thread.ran > 0.05 * seconds] or threads
        ran, kernel, waited = (100 * sum(getattr(thread, part) for thread in busy) / len(busy) / seconds
                               for part in ("ran", "in_kernel", "waited"))
        lines.append(f"  {role}: {sum(thread.ran for thread in threads) / seconds:.1f} cores; "
                     f"{len(busy)} threads: ran {ran:.0f}% (kernel {kernel:.0f}, "
                     f"most {100 * max(thread.ran for thread in busy) / seconds:.0f}) "
                     f"for core {waited:.0f} asleep {100 - ran - waited:.0f}")
    return lines


def sampled_rows(path: Path, column: int) -> list[dict[str, str]]:
    """The rows of one request in a hundred. Python would take minutes over all."""
    program = f"NR == 1 || ${column} ~ /00$/"
    chosen = subprocess.run(["awk", "-F,", program, path], capture_output=True, text=True, check=True)
    return list(csv.DictReader(chosen.stdout.splitlines()))


def describe_requests(folder: Path) -> list[str]:
    spans: dict[tuple[str, ...], tuple[int, int]] = {}
    for row in sampled_rows(folder / "grants.csv", 4):
        key = (row["request_id"], row["region"], row["host"])
        start, end = int(row["start_us"]), int(row["start_us"]) + int(row["duration_us"])
        spans[key] = (min(start, spans.get(key, (start, end))[0]), max(end, spans.get(key, (start, end))[1]))
    requests = []
    rows = sampled_rows(folder / "record.csv", 1)
    refused = Counter(int(row["sent_us"]) // 1_000_000 for row in rows if row["outcome"] == "refused")
    for row in rows:
        span = spans.get((row["request_id"], row["region"], row["host"]))
        if span is not None and row["outcome"] == "answered" and int(row["sent_us"]) >= WARMUP * 1e6:
            sent, received = int(row["sent_us"]), int(row["received_us"])
            requests.append((span[0] - sent, span[1] - span[0], received - span[1], received - sent))
    if not requests:
        return ["  no request was answered"]
    columns = [sorted(column) for column in zip(*requests)]
    columns.append(sorted(request[0] + request[2] for request in requests))
    shown = [name + " " + "/".join(f"{column[int(share * (len(column) - 1))] / 1000:.1f}"
                                   for share in (0.5, 0.9, 0.99, 1))
             for name, column in zip((*PHASES, "in+back"), columns)]
    slowest = sorted(requests, key=lambda request: request[3])[-len(requests) // 100:]
    causes = Counter(PHASES[request.index(max(request[:3]))] for request in slowest)
    return ["  ms p50/p90/p99/most: " + "; ".join(shown),
            "  hundreds refused by second: " + " ".join(str(refused[second]) for second in range(SECONDS)),
            "  slowest 1% were longest: "
            + ", ".join(f"{phase} {100 * count // len(slowest)}%" for phase, count in causes.most_common())]


def play(program: str, path: Path, folder: Path, extra: list[str]) -> tuple[str, list[str]]:
    """Returns the stolen time, and what the threads did after the warm-up."""
    command = [program, "lab", "run", str(path), "--out", str(folder), *extra]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        assert run.stdout is not None
        said = []
        threads: list[str] = []
        for line in run.stdout:
            said.append(line)
            if "processes were ready" in line:
                time.sleep(1 + WARMUP)
                began, before = time.monotonic(), read_threads(run.pid)
                time.sleep(SECONDS - WARMUP - 2)
                seconds = time.monotonic() - began
                threads = describe_threads(before, read_threads(run.pid), seconds)
    if run.returncode != 0:
        raise SystemExit("the scenario could not be played:\n" + "".join(said)[-1000:])
    return next(line for line in said if line.startswith("Stolen")).split()[4], threads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sizes", nargs="+")
    parser.add_argument("--program", default="build/bin/tariff")
    parser.add_argument("--load", type=float, default=1, help="multiplies the rate, and not the lanes")
    parser.add_argument("--routers", type=int, default=2, help="in each region; an even number")
    parser.add_argument("--apart", action="store_true", help="run each router's gateway and matcher apart")
    parser.add_argument("--trip", type=int, default=0, help="ms between regions; 100 keeps requests at home")
    parser.add_argument("--table", action="store_true")
    flags = parser.parse_args()
    for size in flags.sizes:
        with tempfile.TemporaryDirectory() as scratch:
            text, rate = scenario(size, flags.load, flags.routers, flags.trip)
            path, folder = Path(scratch) / "one_machine.toml", Path(scratch) / "run"
            path.write_text(text)
            stolen, threads = play(flags.program, path, folder, [] if flags.apart else ["--routers"])
            print(f"{size} {rate}/s stolen {stolen}: {describe(flags.program, folder)}", flush=True)
            if flags.table:
                print("\n".join(threads + describe_requests(folder)), flush=True)


if __name__ == "__main__":
    main()
