#!/usr/bin/python3
"""Compares Tariff with nginx in front of the same replicas of an HTTP service.

    bench/against_nginx.py

The load swings from 0.5 to 3 times its usual rate, and one replica is killed at the first peak. nginx sends a
fixed depth, or picks one by how many requests it has open. Its best setting of each kind is shown, and is
then given more replicas until it delivers Tariff's worth. Replicas sleep, so a few cores will do.
"""

import argparse
import asyncio
import math
import os
import random
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
from harness import popen, wait_for  # noqa: E402
from service_fleet import ServiceFleet, listens, start_nginx  # noqa: E402

LANES = 2
DEADLINE = 0.3
CALL_SECONDS, ITEM_SECONDS = 0.002, 60e-6
QUALITY = {100: 1.0, 400: 1.3, 1600: 1.5}
# At the middle depth, the usual rate keeps this much of the first fleet busy.
USUAL_BUSY = 0.65
WARM_UP = 8
SWINGS = 2


def policy(replicas: int, budget: float) -> str:
    depths = "".join(f"depths.d{items} = {{ stages = [{{ search = {items} }}], quality = {quality} }}\n"
                     for items, quality in QUALITY.items())
    return (f"format = 1\ndeadline_ms = {DEADLINE * 1000:.0f}\nhost_budget = {budget}\n"
            f"classes.standard.lanes = {LANES}\nregions.local.hosts = {{ standard = {replicas} }}\n"
            f"scorers.search = {{ item_cost_us = {ITEM_SECONDS * 1e6:.0f}, one_call = true }}\n{depths}")


async def serve_replica(ip: str, port: int) -> None:
    """It works on LANES calls at once and queues the rest. It skips one whose caller has left."""
    lanes = asyncio.Semaphore(LANES)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                head = await reader.readuntil(b"\r\n\r\n")
                query = parse_qs(urlsplit(head.split()[1].decode()).query)
                depth = query["depth"][0].encode()
                async with lanes:
                    if reader.at_eof():
                        return
                    await asyncio.sleep(CALL_SECONDS + ITEM_SECONDS * int(depth) * float(query["cost"][0]))
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(depth), depth))
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            writer.close()

    await (await asyncio.start_server(serve, ip, port, backlog=1024)).serve_forever()


@dataclass
class Request:
    at: float
    value: float
    cost: float


def draw_requests(rate: float, seconds: float, seed: int) -> list[Request]:
    """Those of the warm-up come before 0, at the usual rate. Values and costs are log-normal."""
    dice = random.Random(seed)
    requests, at = [], float(-WARM_UP)
    while (at := at + dice.expovariate(3 * rate)) < seconds:
        factor = 1 if at < 0 else 0.5 * 6 ** (0.5 - 0.5 * math.cos(2 * math.pi * SWINGS * at / seconds))
        if dice.random() < factor / 3:
            requests.append(Request(at, dice.lognormvariate(0, 1.2), dice.lognormvariate(-0.02, 0.2)))
    return requests


@dataclass
class Result:
    """`worth` is value times quality over the answers in time, as a multiple of the value of all requests."""

    worth: float = 0
    outcomes: Counter = field(default_factory=Counter)

    def __str__(self) -> str:
        counts = self.outcomes
        depths = "/".join(str(counts[items]) for items in QUALITY)
        return f"worth {self.worth:.3f}, {counts['late']} late, {counts['failed']} failed, depths {depths}"


async def offer(ip: str, port: int, requests: list[Request], kill: Callable[[], None],
                kill_at: float) -> Result:
    """Sends each request at its time, whatever became of the others."""
    idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []
    result = Result()
    value = sum(request.value for request in requests if request.at >= 0)

    async def depth_of(request: Request) -> int | None:
        reader, writer = idle.pop() if idle else await asyncio.open_connection(ip, port)
        writer.write(f"GET /search?cost={request.cost:.3f} HTTP/1.1\r\nHost: service\r\n"
                     f"X-Tariff-Value: {request.value:.4g}\r\n\r\n".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        body = await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
        if b"connection: close" not in head:
            idle.append((reader, writer))
        return int(body) if head.split()[1] == b"200" else None

    async def ask(request: Request) -> None:
        sent = time.monotonic()
        try:
            depth = await asyncio.wait_for(depth_of(request), 10)
        except (OSError, asyncio.IncompleteReadError):
            depth = None
        if request.at < 0:
            return
        late = time.monotonic() - sent > DEADLINE
        result.outcomes["late" if late else depth or "failed"] += 1
        if depth and not late:
            result.worth += request.value * QUALITY[depth] / value

    start = time.monotonic() + WARM_UP
    asyncio.get_running_loop().call_later(WARM_UP + kill_at, kill)
    calls = []
    for request in requests:
        await asyncio.sleep(start + request.at - time.monotonic())
        calls.append(asyncio.create_task(ask(request)))
    await asyncio.gather(*calls)
    return result


# Starts what stands before so many replicas, and returns its port.
Front = Callable[[ServiceFleet, int], int]


def tariff(budget: float) -> Front:
    def start(fleet: ServiceFleet, replicas: int) -> int:
        fleet.start_routers(policy(replicas, budget))
        for number in range(replicas):
            place = ["--class", "standard", "--number", number, "--lanes", LANES]
            service = ["--service", f"http://{fleet.ip}:{8000 + number}", "--depth-query", "depth"]
            fleet.start_role(f"host{number}", "host", *place, *service)
        for name in "gateway0", *(f"host{number}" for number in range(replicas)):
            fleet.await_log(name, "ready\n")
        return 7480

    return start


def nginx(deepest_below: float, middle_below: float) -> Front:
    """The limits are of its open requests for each lane."""
    least, middle, deepest = QUALITY

    def start(fleet: ServiceFleet, replicas: int) -> int:
        def depth_at(count: int) -> int:
            each = count / (replicas * LANES)
            return deepest if each < deepest_below else middle if each < middle_below else least

        steps = "".join(f"{count} {depth_at(count)};" for count in range(1000))
        # Otherwise one timeout would bench a sound replica for 10 s.
        servers = "".join(f"server {fleet.ip}:{8000 + number} max_fails=0;" for number in range(replicas))
        start_nginx(fleet, 8080, f"""error_log /dev/null; keepalive_requests 1000000; map_hash_max_size 8192;
            map $connections_writing $depth {{ default {depth_at(1000)}; {steps} }}
            upstream replicas {{ least_conn; {servers} keepalive 64; }}
            server {{ listen {fleet.ip}:8080; location / {{
                proxy_pass http://replicas$request_uri&depth=$depth;
                proxy_http_version 1.1; proxy_set_header Connection "";
                proxy_read_timeout {DEADLINE * 1000:.0f}ms; proxy_next_upstream error; }} }}""")
        return 8080

    return start


# By default a host leaves a tenth of its lanes' time unspent, which nginx does not.
TARIFFS = {"Tariff": tariff(0.9), "Tariff with host_budget = 1": tariff(1)}
SETTINGS = {
    "at a fixed depth": {"100": nginx(0, 0), "400": nginx(0, math.inf)},
    "by queue length": {f"1600 below {deepest}, 400 below {middle}": nginx(deepest, middle)
                        for deepest, middle in [(0.7, 2), (1, 4), (0.7, 6), (1, 6), (1, 10)]},
}


def run(front: Front, replicas: int, requests: list[Request], seconds: float) -> Result:
    with tempfile.TemporaryDirectory() as folder, closing(ServiceFleet(Path(folder))) as fleet:
        ports = range(8000, 8000 + replicas)
        processes = [popen([sys.executable, __file__, "--replica", fleet.ip, port]) for port in ports]
        try:
            wait_for(lambda: all(listens(fleet.ip, port) for port in ports), "the replicas")
            port = front(fleet, replicas)
            return asyncio.run(offer(fleet.ip, port, requests, processes[0].kill, seconds / SWINGS / 2))
        finally:
            for process in processes:
                process.kill()
                process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--replicas", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=30, help="of each run, after its warm-up")
    parser.add_argument("--rounds", type=int, default=3, help="each with requests of its own")
    parser.add_argument("--replica", nargs=2, help=argparse.SUPPRESS)
    flags = parser.parse_args()
    if flags.replica:
        return asyncio.run(serve_replica(flags.replica[0], int(flags.replica[1])))
    rate = USUAL_BUSY * flags.replicas * LANES / (CALL_SECONDS + 400 * ITEM_SECONDS)
    print(f"{rate:.0f} requests a second as a rule; load average {os.getloadavg()[0]:.0f}")

    def worth_of(name: str, front: Front, seed: int, replicas: int = flags.replicas) -> float:
        result = run(front, replicas, draw_requests(rate, flags.seconds, seed), flags.seconds)
        print(f"seed {seed}, {replicas:2} replicas, {name}: {result}", flush=True)
        return result.worth

    fronts = dict(TARIFFS)
    for kind, settings in SETTINGS.items():
        tried = {name: worth_of(f"nginx {kind} ({name})", front, 0) for name, front in settings.items()}
        best = max(tried, key=tried.__getitem__)
        fronts[f"nginx {kind} ({best})"] = settings[best]
    rounds = [{name: worth_of(name, front, seed) for name, front in fronts.items()}
              for seed in range(1, flags.rounds + 1)]
    medians = {name: statistics.median(one[name] for one in rounds) for name in fronts}
    print("medians:", "; ".join(f"{name} {worth:.3f}" for name, worth in medians.items()))

    rival = max(fronts.keys() - TARIFFS.keys(), key=medians.__getitem__)
    replicas, worth = flags.replicas, rounds[0][rival]
    for name in sorted(TARIFFS, key=rounds[0].__getitem__):
        while worth < rounds[0][name] and replicas < 4 * flags.replicas:
            replicas += 1
            worth = worth_of(rival, fronts[rival], 1, replicas)
        needs = replicas if worth >= rounds[0][name] else f"over {replicas}"
        print(f"for the worth of {flags.replicas} replicas behind {name}, {rival} needs {needs}")


if __name__ == "__main__":
    main()
