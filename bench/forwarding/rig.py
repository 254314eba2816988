"""One role of Tariff, or HAProxy, on a core of its own, with what it needs around it and its callers."""

import argparse
import collections
import contextlib
import json
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness import BIN, Fleet, popen

Row = dict[str, Any]
TOOLS = BIN.parent / "bench"
CORES = sorted(os.sched_getaffinity(0))

# Gateways, cells and hosts; then the places in CORES of gateways, owner matchers, hosts and callers.
Layout = tuple[int, int, int, list[int], list[int], Iterable[int], list[int]]


def wide_gateway(count: int) -> Layout:
    """One gateway on so many cores. The rest of the fleet is the same up to a quarter of the machine."""
    rest = list(range(max(count, len(CORES) // 4), max(len(CORES), count + 4)))
    cells, callers = len(rest) // 4, len(rest) // 3
    hosts = rest[cells:-callers]
    return 1, cells, cells * -(-len(hosts) // cells), list(range(count)), rest[:cells], hosts, rest[-callers:]


LAYOUTS: dict[str, Layout] = {
    **{f"gateway{count}": wide_gateway(count) for count in (1, 2, 4, 8)},
    "gateway": (1, 3, 9, [0], [1, 2, 3], range(4, 9), [9, 10, 11]),
    "router": (1, 1, 8, [0], [0], range(1, 9), [9, 10, 11]),
    "matcher": (3, 1, 5, [1, 2, 3], [0], range(4, 9), [9, 10]),
    "matcher20": (3, 1, 20, [1, 2, 3], [0], range(4, 9), [9, 10]),
    "matcher100": (2, 1, 100, [1, 2], [0], range(3, 10), [10, 11]),
    "proxy": (1, 1, 3, [1], [2], [3], [4, 5]),
    "host": (1, 1, 1, [1], [2], [0], [3, 4]),
}
SCENARIO = """seed = 1
duration_s = 3600
deadline_ms = {deadline}
min_entry_routers = {gateways}
classes.plain.lanes = {lanes}
classes.plain.speed = {{ light = {speed}, medium = {speed}, large = {speed}, rerank = {speed} }}
regions.east = {{ hosts = {{ plain = {hosts} }}, rate = 100 }}
"""
HAPROXY = """global
  nbthread 1
  maxconn 4000
  tune.h2.max-concurrent-streams 10000
  tune.h2.initial-window-size 8388608
  tune.bufsize {buffer}
  ssl-default-bind-ciphersuites TLS_AES_128_GCM_SHA256
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
defaults
  mode http
  timeout connect 5s
  timeout client 60s
  timeout server 60s
frontend public
  bind 127.0.0.1:12000 ssl crt {folder}/router.pem ca-file {certs}/ca.crt verify required alpn h2
  bind 127.0.0.1:12001 proto h2
  default_backend hosts
backend hosts
  balance roundrobin
  http-reuse always
  default-server pool-purge-delay 1h
  default-server ssl crt {folder}/client.pem ca-file {certs}/ca.crt verify required alpn h2
"""


def cores(places: Iterable[int]) -> set[int]:
    return {CORES[place % len(CORES)] for place in places}


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def pin(pid: int, places: Iterable[int]) -> None:
    for thread in threads(pid):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores(places))


def usage(pids: list[int]) -> tuple[float, int]:
    """Microseconds on a processor, and the main threads' sleeps."""
    # As clock_getcpuclockid gives them.
    clocks = [~pid << 3 | 2 for pid in pids]
    statuses = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return (sum(map(time.clock_gettime, clocks)) * 1e6,
            sum(int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0]) for status in statuses))


def router_command(gateway: list[Any], matcher: list[Any]) -> list[Any]:
    renamed = {"--cell": "--cell", "--name": "--name", "--seat": "--seat",
               "--listen": "--matcher-listen", "--advertise": "--matcher-advertise"}
    words = [word for old, new in renamed.items() for word in (new, matcher[matcher.index(old) + 1])]
    return [gateway[0], "router", *gateway[2:], *words, "--threads", 1]


class Rig:
    """The processes of one role's test."""

    def __init__(self, role: str, flags: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.role, self.flags, self.stack = role, flags, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.subject = role.rstrip("0123456789")
        self.routers: list[Any] = []
        self.start_tariff() if role in LAYOUTS else self.start_peer()

    def start_tariff(self) -> None:
        gateways, cells, hosts, gateway_cores, matcher_cores, host_cores, self.callers = LAYOUTS[self.role]
        flags = self.flags
        scenario = SCENARIO.format(gateways=max(gateways, 2), hosts=hosts, lanes=flags.lanes,
                                   speed=flags.speed, deadline=flags.deadline_ms)
        fleet = self.fleet = Fleet(self.folder, scenario, ["--cell-hosts", hosts // cells])
        self.stack.callback(fleet.close)
        self.certs = fleet.certs
        for node in fleet.nodes.values():
            pin(node.pid, [*host_cores, *self.callers] if self.role != "host" else self.callers)
        for node in fleet.find("gateway")[gateways:]:
            node.stop(signal.SIGTERM)
        owners = [node for node in fleet.find("matcher") if node.name.endswith("-0")]
        standbys = [node for node in fleet.find("matcher") if node not in owners]
        # Hosts choose their matchers, so a second one could take load from the one that is measured.
        while (flags.no_standby or self.subject in ("matcher", "router")) and standbys:
            standbys.pop().stop()
        roles = {"gateway": fleet.find("gateway")[:gateways], "matcher": owners, "host": fleet.find("host")}
        joined = owners.pop() if self.role == "router" else None
        if joined:
            joined.stop(signal.SIGTERM)
            self.subject = "gateway"
        for kind, nodes in roles.items():
            for node in nodes:
                command = list(node.command)
                if kind == "gateway" and joined:
                    command = router_command(command, joined.command)
                if kind == "gateway" and not flags.plaintext:
                    command += ["--tls"]
                if kind != "host" and flags.batch_us is not None:
                    command += ["--batch-us", flags.batch_us]
                if kind == "host" and flags.real_lanes:
                    command += ["--real-cpu"]
                if flags.env and (kind == self.subject or len(nodes) < 10):
                    command = ["env", *flags.env, *command]
                if command != node.command:
                    node.stop(signal.SIGTERM)
                    node.command = command
                    fleet.start(node)
        for kind, places in zip(roles, (gateway_cores, matcher_cores, list(host_cores))):
            for index, node in enumerate(roles[kind]):
                shared = kind == "host" and self.role[:-1] == "gateway"
                pin(node.pid, places if shared or len(roles[kind]) == 1 else [places[index % len(places)]])
        if flags.real_lanes and self.role == "host":
            for thread in threads(roles["host"][0].pid)[1:]:
                os.sched_setaffinity(int(thread.name), cores(range(5, 12)))
        if not flags.priced:
            fleet.tariff("pin", "200_none")
        roles["standby"] = standbys
        self.groups = {kind: [node.pid for node in nodes] for kind, nodes in roles.items() if nodes}
        self.routers = roles["gateway"] + owners + standbys
        self.targets = [node.address for node in roles["gateway"]]
        if self.role == "proxy":
            command = [BIN / "tariff", "proxy", "--gateways", self.targets[0], "--no-discover",
                       "--listen", "127.0.0.1:12002", *([] if flags.plaintext else ["--certs", self.certs])]
            proxy = self.spawn(command, [0], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            self.groups["proxy"], self.targets = [proxy.pid], ["127.0.0.1:12002"]
        time.sleep(1.5)

    def spawn(self, command: list[Any], places: Iterable[int], **options: Any) -> Any:
        process = popen(["taskset", "-c", ",".join(map(str, cores(places))), *command], **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_peer(self) -> None:
        self.certs = self.folder / "certs"
        subprocess.run([BIN / "tariff", "certs", self.certs, "--hosts", "127.0.0.1"], check=True,
                       capture_output=True)
        count = 3 if len(CORES) < 12 else 5
        self.callers = list(range(count + 1, count + 4))
        backends = [self.spawn([TOOLS / "rank-backend", "--certs", self.certs], [1 + index],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
                    for index in range(count)]
        addresses = [backend.stdout.readline().strip() for backend in backends]
        self.groups = {"backend": [backend.pid for backend in backends]}
        if self.role == "direct":
            self.subject, self.targets = "backend", addresses
            return
        config = self.folder / "proxy.cfg"
        for name in ("router", "client"):
            pair = [(self.certs / f"{name}.{part}").read_text() for part in ("crt", "key")]
            (self.folder / f"{name}.pem").write_text("".join(pair))
        text = HAPROXY.format(folder=self.folder, certs=self.certs, buffer=self.flags.haproxy_buffer)
        config.write_text(text + "".join(f"  server s{n} {at}\n" for n, at in enumerate(addresses)))
        command = [shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", config]
        self.groups[self.role] = [self.spawn(command, [0]).pid]
        self.targets = [f"127.0.0.1:{12001 if self.flags.plaintext else 12000}"]
        time.sleep(0.5)

    def start_load(self, mode: str, payload: int, rate: float, seconds: int) -> list[Any]:
        callers = self.callers if rate > 3000 else self.callers[:1]
        loads = []
        for index, place in enumerate(callers):
            command = [TOOLS / "rank-load", "--mode", mode, "--seconds", seconds, "--payload-bytes", payload,
                       "--deadline-ms", self.flags.deadline_ms,
                       "--rate", round(rate / len(callers)),
                       "--connections", 1 if mode == "stream" else 2,
                       "--target", self.targets[index % len(self.targets)]]
            command += ["--in-flight", self.flags.in_flight // len(callers)] if self.flags.in_flight else []
            command += [] if self.flags.plaintext or self.role == "proxy" else ["--certs", self.certs]
            loads.append(popen(["taskset", "-c", *cores([place]), *command], stdout=subprocess.PIPE,
                               stderr=subprocess.DEVNULL, text=True))
        return loads

    def finish_load(self, loads: list[Any], seconds: int) -> Row:
        results = []
        for load in loads:
            try:
                results.append(json.loads(load.communicate(timeout=seconds + 15)[0]))
            except (subprocess.TimeoutExpired, ValueError):
                load.kill()
                load.wait()
        assert len(results) == len(loads), "a caller hung or crashed"
        counts = ("sent", "answered", "refused", "late", "failed")
        row = {key: sum(result[key] for result in results) for key in counts}
        row["lost"] = row["sent"] - row["answered"] - row["refused"] - row["late"] - row["failed"]
        row["ok"] = row["refused"] < 0.001 * row["sent"] and row["late"] + row["failed"] + row["lost"] == 0
        row["goodput"] = round(row["answered"] / seconds)
        row["p50"] = round(statistics.mean(result["p50_us"] for result in results))
        return row | {key: max(result[f"{key}_us"] for result in results) for key in ("p99", "p999")}

    def counters(self) -> collections.Counter[str]:
        totals: collections.Counter[str] = collections.Counter()
        for line in "".join(node.get() for node in self.routers).splitlines():
            if line.startswith(("tariff_gateway_re", "tariff_matcher_re")):
                name, value = line.rsplit(" ", 1)
                name = name.removeprefix("tariff_").replace("_total", "").replace('"', "")
                totals[name] += round(float(value))
        return totals

    def run(self, mode: str, payload: int, rate: float, note: str, seconds: int = 0) -> Row:
        seconds = seconds or self.flags.seconds
        counted = self.counters()
        loads = self.start_load(mode, payload, rate, seconds)
        groups = self.groups | {"caller": [load.pid for load in loads]}
        time.sleep(1.1)
        room = {name: len(set().union(*map(os.sched_getaffinity, pids))) for name, pids in groups.items()}
        start, before = time.monotonic(), {name: usage(pids) for name, pids in groups.items()}
        time.sleep(seconds - 0.2)
        took, after = time.monotonic() - start, {name: usage(pids) for name, pids in groups.items()}
        row: Row = {"case": f"{self.role}:{mode}:{payload}", "note": note}
        row |= self.finish_load(loads, seconds)
        # rank-load rounds its gaps down to microseconds, so it sends a little more than it is asked to.
        rate = row["rate"] = round(row["sent"] / seconds)
        row["us"] = {name: round((after[name][0] - before[name][0]) / took / rate, 2) for name in groups}
        row["busy"] = {name: round((after[name][0] - before[name][0]) / took / 1e6 / room[name], 2)
                       for name in groups}
        row["wakes"] = round((after[self.subject][1] - before[self.subject][1]) / took / rate, 4)
        row["counters"] = self.counters() - counted
        print(json.dumps(row), flush=True)
        if not row["ok"]:
            time.sleep(1.2)
        return row
