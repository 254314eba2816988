"""CPU and latency of a gateway and a matcher, against HAProxy with the same load and as many backends.

Every hop has mutual TLS in both, and every host or backend is a process.
Run from the root: PYTHONPATH=tests/e2e python3 bench/forwarding/run.py
"""

import argparse
import contextlib
import json
import math
import shutil
import signal
import statistics
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from harness import BIN, Fleet, popen

TOOLS = BIN.parent / "bench"
# About what a request spends in a busy cell.
BACKEND_DELAY_MS = 70
# What one thread of HAProxy carries. It gets no more threads than it needs, since idle ones cost it CPU.
HAPROXY_THREAD_RATE = 5000

SCENARIO = """seed = 1
duration_s = 3600
classes.plain.lanes = {lanes}
classes.plain.speed = {{ light = {speed}, medium = {speed}, large = {speed}, rerank = {speed} }}
regions.east = {{ hosts = {{ plain = {hosts} }}, rate = 100 }}
"""

HAPROXY = """global
  nbthread {threads}
  maxconn 4000
  tune.h2.max-concurrent-streams 10000
  tune.h2.initial-window-size 8388608
  tune.bufsize {buffer}
defaults
  mode http
  timeout connect 5s
  timeout client 60s
  timeout server 60s
frontend public
  bind {ip}:12000 ssl crt {folder}/router.pem ca-file {certs}/ca.crt verify required alpn h2
  default_backend hosts
backend hosts
  balance roundrobin
  http-reuse always
  default-server pool-purge-delay 1h
  default-server ssl crt {folder}/client.pem ca-file {certs}/ca.crt verify required alpn h2
"""

Pids = dict[str, list[int]]


def start_haproxy(fleet: Fleet, flags: argparse.Namespace, stack: contextlib.ExitStack) -> Pids:
    delay_ms = 0 if flags.idle else BACKEND_DELAY_MS
    command = [TOOLS / "rank-backend", "--certs", fleet.certs, "--delay-ms", delay_ms]
    backends = [popen(command, stdout=subprocess.PIPE, text=True) for _ in range(flags.hosts)]
    servers = [f"  server s{backend.pid} {backend.stdout.readline()}" for backend in backends]
    for name in ("router", "client"):
        pair = [(fleet.certs / f"{name}.{part}").read_text() for part in ("crt", "key")]
        (fleet.folder / f"{name}.pem").write_text("".join(pair))
    config = fleet.folder / "haproxy.cfg"
    threads = math.ceil(flags.rate / HAPROXY_THREAD_RATE)
    settings = HAPROXY.format(threads=threads, ip=fleet.ip, folder=fleet.folder, certs=fleet.certs,
                              buffer=flags.haproxy_buffer)
    config.write_text(settings + "".join(servers))
    haproxy = popen([shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", config])
    for process in [*backends, haproxy]:
        stack.callback(process.kill)
    return {"haproxy": [haproxy.pid], "backends": [backend.pid for backend in backends]}


def restart_routers(fleet: Fleet, flags: argparse.Namespace) -> Pids:
    for node in fleet.find("matcher") + fleet.find("gateway"):
        node.stop(signal.SIGTERM)
        node.command += ["--tls"] if node.kind == "gateway" else []
        node.command += [] if flags.batch_us is None else ["--batch-us", flags.batch_us]
        fleet.start(node)
    # The client library finds the other gateway too.
    return {f"{kind}s": [node.pid for node in fleet.find(kind)] for kind in ("gateway", "matcher", "host")}


def cpu_us(pids: list[int]) -> float:
    threads = [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1000


def machine_ticks() -> list[int]:
    return [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]]


def measure(command: list[object], groups: Pids) -> dict[str, float]:
    before = {name: cpu_us(pids) for name, pids in groups.items()}
    result = json.loads(subprocess.check_output([str(word) for word in command]))
    row = {name: (cpu_us(pids) - before[name]) / result["all"] for name, pids in groups.items()}
    row["caller"] = result["cpu_us"] / result["all"]
    outcomes = {key: result[key] for key in ("answered", "refused", "late", "failed")}
    row |= outcomes | {"unended": result["sent"] - sum(outcomes.values())}
    return row | {key: result[f"{key}_us"] for key in ("p50", "p99", "p999", "refusal_p50", "refusal_p99")}


def compare(fleet: Fleet, flags: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    proxy, tariff = start_haproxy(fleet, flags, stack), restart_routers(fleet, flags)
    if flags.idle:
        fleet.tariff("pin", "200_none")
    load = [TOOLS / "rank-load", "--certs", fleet.certs, "--seconds", flags.seconds,
            "--connections", flags.callers, "--payload-bytes", flags.payload_bytes]
    to_proxy = [*load, "--target", f"{fleet.ip}:12000"]
    to_gateway = [*load, "--target", fleet.addresses("gateway")[0]]
    # HAProxy connects on demand, and under full load its handshakes would swamp it.
    for share in (0.02, 0.2):
        measure([*to_proxy, "--rate", math.ceil(share * flags.rate)], {})
    cases = {"haproxy unary": (to_proxy, proxy), "tariff unary": (to_gateway, tariff),
             "tariff stream": ([*to_gateway, "--mode", "stream"], tariff)}
    runs, ticks = defaultdict(list), machine_ticks()
    for _ in range(flags.repeats):
        for name, (command, groups) in cases.items():
            runs[name].append(measure([*command, "--rate", flags.rate], groups))
    spent = [after - before for before, after in zip(ticks, machine_ticks())]
    print("Microseconds of CPU a request, and of latency: median (worst) of the runs;",
          f"{spent[-1] / sum(spent):.1%} of the machine's time was stolen")
    for name, rows in runs.items():
        columns = {key: [row[key] for row in rows] for key in rows[0]}
        print(f"{name:14}", ", ".join(f"{key} {statistics.median(values):.0f} ({max(values):.0f})"
                                      for key, values in columns.items()))
    for name in ("tariff unary", "tariff stream"):
        ratios = [(row["gateways"] + row["matchers"]) / theirs["haproxy"]
                  for row, theirs in zip(runs[name], runs["haproxy unary"])]
        print(f"{name:14} gateways and matchers over HAProxy:", ", ".join(f"{ratio:.2f}" for ratio in ratios))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("--lanes", type=int, default=1, help="of each host")
    parser.add_argument("--payload-bytes", type=int, default=0)
    parser.add_argument("--rate", type=int, default=5000, help="requests a second")
    parser.add_argument("--callers", type=int, default=4, help="connections")
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--idle", action="store_true", help="make scoring all but free, to time the hops")
    parser.add_argument("--batch-us", type=int, help="of the gateway and the matchers")
    parser.add_argument("--haproxy-buffer", type=int, default=16384, help="its tune.bufsize")
    flags = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        scenario = SCENARIO.format(hosts=flags.hosts, lanes=flags.lanes, speed=100 if flags.idle else 1)
        fleet = Fleet(folder, scenario, ["--cell-hosts", flags.hosts])
        stack.callback(fleet.close)
        compare(fleet, flags, stack)


if __name__ == "__main__":
    main()
