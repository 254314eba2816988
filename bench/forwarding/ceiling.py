"""Finds the most that one gateway, matcher or host carries on one core, beside one thread of HAProxy.

Run as root from the root, on 12 idle cores; it takes about 4 minutes, in a network namespace of its own:
    PYTHONPATH=tests/e2e taskset -c 0-11 python3 bench/forwarding/ceiling.py [ROLE[:MODE[:PAYLOAD_BYTES]]...]

ROLE is gateway, gateway1 to gateway8 (on 1, 2, 4 or 8 cores, of a machine with four times as many),
router (a gateway and its matcher), matcher (5 hosts), matcher20, matcher100, host, proxy, haproxy or direct
(no proxy, for latency). MODE is stream (the client library), unary (plain gRPC) or plain (a plain gRPC
stream). Every hop has mutual TLS, but for the one to `tariff proxy`. The ceiling is the highest rate of
Poisson arrivals at which --repeats runs in a row each have under 0.1% refused, and none late, failed or
lost. The last line sums it up.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import time

from rig import LAYOUTS, Rig, Row

# Below the rate at which Tariff begins to batch.
LIGHT = 500


def summary(rig: Rig, rows: list[Row]) -> Row:
    figures = ("rate", "goodput", "p50", "p99", "p999")
    middle = {key: statistics.median(row[key] for row in rows) for key in figures}
    return middle | {"cpu_us": statistics.median(row["us"][rig.subject] for row in rows), "runs": len(rows),
                     "busy": statistics.median(row["busy"][rig.subject] for row in rows),
                     "late": sum(row["late"] for row in rows)}


def study(rig: Rig, mode: str, payload: int) -> Row:
    flags = rig.flags

    def repeat(rate: float, note: str) -> Row:
        return summary(rig, [rig.run(mode, payload, rate, note) for _ in range(flags.repeats)])

    light = [rig.run(mode, payload, LIGHT, "light") for _ in range(flags.repeats if flags.full else 1)]
    found: Row = {"light": summary(rig, light)}
    if flags.rates:
        return found | {str(rate): repeat(rate, "fixed") for rate in flags.rates}
    if rig.role == "direct":
        return found
    # Climb by what the busiest process has left, then bisect.
    good, bad, rate = float(LIGHT), 0.0, 4000.0 if payload > 8192 else 12000.0
    for _ in range(14):
        row = rig.run(mode, payload, rate, "search", 1)
        if not row["ok"] and max(row["busy"].values()) < 0.75:
            row = rig.run(mode, payload, rate, "search", 1)
        good, bad = (rate, bad) if row["ok"] else (good, rate)
        if bad and bad / good < 1.08:
            break
        step = min(max(0.95 / max(row["busy"].values()), 1.25), 2.5)
        rate = (good * bad) ** 0.5 if bad else rate * step
    rows = []
    for _ in range(8 * flags.repeats):
        rows.append(rig.run(mode, payload, good, "confirm"))
        if not rows[-1]["ok"]:
            good, rows = good * 0.93, []
        if len(rows) == flags.repeats:
            break
    else:
        return found | {"ceiling": None}
    found["ceiling"] = summary(rig, rows)
    if flags.full:
        found["70%"] = repeat(0.7 * good, "70%")
        for factor in (1.25, 2):
            found[f"x{factor}"] = summary(rig, [rig.run(mode, payload, factor * good, f"x{factor}", 3)])
        time.sleep(1)
    return found


def arguments() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*",
                        default=["gateway", "gateway:unary", "matcher", "host", "haproxy"])
    parser.add_argument("--seconds", type=int, default=2, help="of each run, after one to warm up")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--full", action="store_true", help="also run at 0.7, 1.25 and 2 times it")
    parser.add_argument("--rates", type=int, nargs="*", help="run at these rates, and do not search")
    parser.add_argument("--in-flight", type=int, help="with --rates: a closed loop, which cannot overload")
    parser.add_argument("--deadline-ms", type=int, default=180)
    parser.add_argument("--lanes", type=int, default=4)
    parser.add_argument("--speed", type=float, default=1000, help="at 1000 a baseline takes 3 us")
    parser.add_argument("--priced", action="store_true", help="let prices choose depths, with no pin")
    parser.add_argument("--real-lanes", action="store_true", help="lanes are threads")
    parser.add_argument("--plaintext", action="store_true", help="between callers and gateways")
    parser.add_argument("--no-standby", action="store_true", help="kill each cell's second matcher")
    parser.add_argument("--batch-us", type=int)
    parser.add_argument("--env", action="append", help="NAME=VALUE for gateways, matchers and hosts")
    parser.add_argument("--haproxy-buffer", type=int, default=16384)
    return parser


def parse_case(case: str) -> tuple[str, str, int]:
    role, mode, payload = (case.split(":") + ["", ""])[:3]
    return role, mode or ("stream" if role in LAYOUTS else "unary"), int(payload or 0)


def enter_namespace() -> None:
    if not os.environ.get("CEILING_NAMESPACE"):
        os.environ["CEILING_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "prlimit", "--nofile=20000", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


def main() -> None:
    flags = arguments().parse_args()
    enter_namespace()
    results = {}
    for role, mode, payload in map(parse_case, flags.cases):
        with contextlib.ExitStack() as stack:
            name = f"{role}:{mode}:{payload}"
            results[name] = study(Rig(role, flags, stack), mode, payload)
            print("RESULT", name, json.dumps(results[name]), flush=True)
    brief = {name: {"ceiling_rps": (found.get("ceiling") or {}).get("rate"),
                    "cpu_us_at_ceiling": (found.get("ceiling") or {}).get("cpu_us"),
                    "cpu_us_at_500_rps": found["light"]["cpu_us"]} for name, found in results.items()}
    print(json.dumps(brief))


if __name__ == "__main__":
    main()
