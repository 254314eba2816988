"""Times the Python package by itself, and fits a line to a PyTorch model's calls. No fleet is needed.

    run.py              what a caller and a ranker spend on lists of several sizes
    run.py DEVICE       what calls of the example's heavy model cost on that device, such as cuda
"""

import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import tariff
from tariff.v1.ranker_pb2 import ScoreCall
from tariff.v1.ranking_pb2 import RankRequest

ITEMS, WIDTH, HISTORY = 100_000, 16, 50
RNG = np.random.default_rng(0)


class Unsent(tariff.Client):
    def _rank(self, body: bytes, timeout: float) -> Any:
        return body


def arrays(items: int) -> dict[str, Any]:
    features = {"price": RNG.random(items, np.float32), "dense": RNG.random((items, WIDTH), np.float32)}
    history = RNG.integers(1, ITEMS, RNG.integers(HISTORY // 2, HISTORY))
    return {"ids": RNG.permutation(ITEMS)[:items], "features": features, "context": {"history": history}}


def call_of(requests: int, items: int) -> ScoreCall:
    call = ScoreCall()
    for _ in range(requests):
        request = RankRequest.FromString(Unsent("").rank(**arrays(items)))
        call.requests.add(request=request, items={"ids": request.candidates.ids})
    return call


def median_us(work: Callable[[], object], clock: Callable[[], float] = time.thread_time) -> float:
    times = []
    for _ in range(60):
        began = clock()
        work()
        times.append(clock() - began)
    return statistics.median(times[10:]) * 1e6


def overheads() -> None:
    inputs: dict[str, Any] = {
        "item": tariff.Ints("$id", "items", below=ITEMS),
        "price": tariff.Floats("price", "items"),
        "dense": tariff.Floats("dense", "items", WIDTH),
        "history": tariff.Ints("history", "batch", "length", below=ITEMS, longest=HISTORY, pad=0),
        "owner": tariff.Owner(),
    }
    scorer = tariff.Scorer(lambda price, **_: price, inputs, listwise=False, batch_items=16_384)
    client = Unsent("")
    print("requests  items each  caller, us a request  ranker, us a call")
    for requests, items in [(1, 10), (1, 500), (1, 10_000), (32, 10), (32, 500)]:
        given, body = arrays(items), call_of(requests, items).SerializeToString()
        caller = median_us(lambda: client.rank(**given))
        ranker = median_us(lambda: scorer.score(ScoreCall.FromString(body)).SerializeToString())
        print(f"{requests:8} {items:11} {caller:21.0f} {ranker:18.0f}")


def line(device: str) -> None:
    import torch
    from tariff.torch import Scorer

    sys.path.append(str(Path(__file__).resolve().parents[2] / "examples/pytorch"))
    from shop import Heavy

    torch.set_num_threads(1)
    inputs: dict[str, Any] = {
        "item": tariff.Ints("$id", "batch", "items", below=ITEMS),
        "price": tariff.Floats("price", "batch", "items"),
        "history": tariff.Ints("history", "batch", "length", below=ITEMS, longest=HISTORY, pad=0),
    }
    calls = {requests * items: call_of(requests, items)
             for requests, items in [(1, 25), *((count, 100) for count in (1, 2, 4, 8, 16, 24, 32, 40))]}
    sizes = np.array(list(calls))
    print("items", *sizes)
    for width in (64, 1024) if device != "cpu" else (64,):
        scorer = Scorer(Heavy(width), inputs, listwise=False, device=device)
        scorer.prepare()
        wall = np.array([median_us(lambda: scorer.score(it), time.perf_counter) for it in calls.values()])
        charged = [statistics.median(scorer.score(it).took_us for _ in range(21)) for it in calls.values()]
        each, fixed = np.polyfit(sizes, wall, 1, w=1 / wall)
        error = np.abs((fixed + each * sizes) / wall - 1).max()
        print(f"width {width}: {fixed:.0f} us and {each:.2f} an item, which is at worst {error:.0%} off")
        print("  wall, us", *wall.round().astype(int), "\n  charged ", *charged)


if __name__ == "__main__":
    line(sys.argv[1]) if sys.argv[1:] else overheads()
