"""Trains the models, serves them as two products, and prints NDCG for Tariff and each pinned depth."""

import argparse
import itertools
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import grpc
import numpy as np
from tariff.v1 import ranking_pb2

from export import export
from model import SCORERS, Model, ndcg, retrieve
from train import DEPTHS, Query, Ratings, item_cost_us, mean_ndcg, train

HERE = Path(__file__).resolve().parent
# Each host's scorers. A request that needs the large model is handed off.
HOSTS = [["dot", "small"], ["large"]]
# Together the hosts may spend one lane.
HOST_BUDGET = 0.5
# The most of a viewer's movies that each product knows of. `welcome` is for newcomers.
PRODUCTS = {"picks": 100, "welcome": 3}


@dataclass
class Visit(Query):
    product: str


def visits_of(queries: list[Query]) -> list[Visit]:
    return [Visit(it.seen[:most], it.hidden, product) for it in queries for product, most in PRODUCTS.items()]


def policy(model: Model, visits: list[Visit], qualities: bool) -> str:
    lines = ["format = 1", "deadline_ms = 180", f"host_budget = {HOST_BUDGET}"]
    for product in PRODUCTS:
        queries: list[Query] = [visit for visit in visits if visit.product == product]
        lines += [f"[products.{product}.scorers]"]
        lines += [f"{it} = {{ item_cost_us = {item_cost_us(model, it, queries):.3f} }}" for it in SCORERS]
        lines += [f"[products.{product}.depths]"]
        for name, quality in mean_ndcg(model, queries).items():
            stages = ", ".join(f"{{ {scorer} = {items} }}" for scorer, items in zip(SCORERS, DEPTHS[name]))
            stated = f", quality = {quality:.4f}" if qualities else ""
            lines += [f"{name} = {{ stages = [{stages}]{stated} }}"]
    lines += ["[classes.standard]", "lanes = 1", "[regions.local]", f"hosts = {{ standard = {len(HOSTS)} }}"]
    return "\n".join(lines) + "\n"


def pins_of(text: str) -> list[str]:
    """One depth for all products, or one for each."""
    depths = text.split(",")
    if len(depths) not in (1, len(PRODUCTS)) or not set(depths) <= set(DEPTHS):
        raise argparse.ArgumentTypeError(f"give one of {', '.join(DEPTHS)}, or one for each product")
    return depths * (len(PRODUCTS) // len(depths))


class Fleet:
    """Runs until `stack` closes."""

    def __init__(self, stack: ExitStack, folder: Path, ip: str) -> None:
        self._stack, self._folder, self._ip = stack, folder, ip
        self._certs = folder / "fleet/certs"
        self._start("fleet", HERE.parent / "fleet.sh", folder / "policy.toml", folder / "fleet", ip)
        self._await("fleet.log", "export")
        for number in range(len(HOSTS)):
            self._start(
                f"host{number}", "tariff-host", "--region", "local", "--class", "standard",
                "--coordinators", f"{ip}:7420", "--certs", self._certs,
                "--models", folder / f"models{number}", "--number", number, "--http", f"{ip}:{7440 + number}",
            )
        for log in [*(f"host{number}.log" for number in range(len(HOSTS))), "fleet/gateway.log"]:
            self._await(log, "ready\n")
        channel = stack.enter_context(grpc.insecure_channel(f"{ip}:7400"))
        coding = ranking_pb2.RankRequest.SerializeToString, ranking_pb2.RankResponse.FromString
        self.rank = channel.stream_stream("/tariff.v1.Ranking/RankStream", *coding)
        self.report = channel.unary_unary("/tariff.v1.Ranking/Rank", *coding)

    def _start(self, name: str, *command: object) -> None:
        words = ["setpriv", "--pdeathsig", "TERM", *map(str, command)]
        with open(self._folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(words, stdout=log, stderr=log)
        self._stack.enter_context(process)
        self._stack.callback(process.terminate)

    def _await(self, log: str, text: str) -> None:
        give_up = time.monotonic() + 60
        while text not in (self._folder / log).read_text():
            if time.monotonic() > give_up:
                sys.exit(f"the fleet did not start: see {self._folder / log}")
            time.sleep(0.1)

    def pin(self, depths: list[str]) -> None:
        """By product. An empty list unpins them all."""
        access = ["--wait", "--coordinators", f"{self._ip}:7420", "--certs", str(self._certs)]
        for index, product in enumerate(PRODUCTS):
            words = [*(["pin", depths[index]] if depths else ["unpin"]), "--product", product]
            run = subprocess.run(["tariff", *words, *access], capture_output=True, text=True)
            if run.returncode:
                sys.exit(run.stderr)

    def spent_s(self) -> float:
        pages = [urllib.request.urlopen(f"http://{self._ip}:{7440 + n}/metrics") for n in range(len(HOSTS))]
        lines = (line for page in pages for line in page)
        return sum(float(line.split()[-1]) for line in lines if line.startswith(b"tariff_host_spend_"))


def request_for(query: Visit, tag: int) -> ranking_pb2.RankRequest:
    """Its candidates are the most popular movies that the viewer has not seen."""
    features = [len(query.seen), np.log1p(query.seen).mean()]
    request = ranking_pb2.RankRequest(tag=tag, value=1, product=query.product, features=features)
    request.candidates.ids.extend(retrieve(query.seen).tolist())
    request.candidates.context["seen"].ints.extend(query.seen.tolist())
    return request


def teach(fleet: Fleet, queries: list[Visit], rate: float, seconds: float) -> None:
    """Sends requests, and reports each answer's NDCG as its outcome."""

    def requests() -> Iterator[ranking_pb2.RankRequest]:
        began = time.monotonic()
        for tag, query in zip(range(round(rate * seconds)), itertools.cycle(queries)):
            time.sleep(max(0, began + tag / rate - time.monotonic()))
            request = request_for(query, tag)
            request.receipt = True
            yield request

    batch = ranking_pb2.RankRequest()
    for response in fleet.rank(requests()):
        if response.HasField("answer"):
            quality = ndcg(list(response.answer.items), queries[response.tag % len(queries)].hidden)
            batch.report.outcomes.add(receipt=response.answer.receipt, quality=quality)
        if len(batch.report.outcomes) >= rate / 4:
            fleet.report(batch)
            batch.Clear()


def play(fleet: Fleet, queries: list[Visit], rate: float, warm_up: float, seconds: float) -> str:
    """Sends the same requests at the same random times on each call. A refusal scores 0."""
    dues = np.cumsum(np.random.default_rng(0).exponential(1 / rate, round(rate * (warm_up + seconds))))
    first = round(rate * warm_up)
    spent_before = measured_from = 0.0
    made = [request_for(query, 0) for query in queries]

    def requests() -> Iterator[ranking_pb2.RankRequest]:
        nonlocal spent_before, measured_from
        began = time.monotonic()
        for tag, (due, request) in enumerate(zip(dues, itertools.cycle(made))):
            time.sleep(max(0, began + due - time.monotonic()))
            if tag == first:
                spent_before, measured_from = fleet.spent_s(), time.monotonic()
            request.tag = tag
            yield request

    responses = [it for it in fleet.rank(requests()) if it.tag >= first and not it.HasField("pulse")]
    reached = len(responses) / (time.monotonic() - measured_from)
    compute_ms = (fleet.spent_s() - spent_before) * 1e3 / len(responses)
    hidden = [queries[it.tag % len(queries)].hidden for it in responses]
    quality = np.mean([ndcg(list(it.answer.items), liked) for it, liked in zip(responses, hidden)])
    depths = Counter(it.answer.depth or "refused" for it in responses).most_common(3)
    served = ", ".join(f"{depth} {count / len(responses):.0%}" for depth, count in depths)
    if reached < 0.9 * rate:
        served += f"; this client managed only {reached:.0f} requests a second"
    return f"{quality:7.4f} {compute_ms:10.2f}  {served}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the model, the policy and the logs")
    parser.add_argument("--rates", type=float, nargs="+", default=[200, 400, 800, 1600], help="a second")
    parser.add_argument("--pins", nargs="*", type=pins_of, default=list(map(pins_of, DEPTHS)),
                        help="to compare with: DEPTH for both products, or DEPTH,DEPTH")
    parser.add_argument("--warm-up", type=float, default=2, help="seconds before each measurement")
    parser.add_argument("--seconds", type=float, default=5, help="of each measurement")
    parser.add_argument("--trees", type=int, default=600, help="in the large model")
    parser.add_argument("--no-qualities", action="store_true", help="leave them out of the policy")
    parser.add_argument("--learn", type=float, default=0, help="seconds of reporting outcomes at each rate")
    parser.add_argument("--ip", default="127.0.0.1", help="a loopback address for the fleet")
    options = parser.parse_args()
    folder = options.folder.resolve()
    if folder.exists():
        parser.error(f"{folder} exists already")
    folder.mkdir()

    ratings, random = Ratings(), np.random.default_rng(1)
    trainers, calibrators, held_out = np.split(random.permutation(len(ratings.stars)), [400, 535])
    model = train(ratings, trainers, options.trees, random)
    for number, scorers in enumerate(HOSTS):
        export(model, scorers, PRODUCTS, folder / f"models{number}")
    calibration = visits_of(ratings.queries(calibrators, 3, random))
    (folder / "policy.toml").write_text(policy(model, calibration, not options.no_qualities))
    queries = visits_of(ratings.queries(held_out, 8, random))
    # The same viewers' earlier requests: other halves of their movies.
    earlier = visits_of(ratings.queries(held_out, 200 if options.learn else 0, random))
    with ExitStack() as stack:
        fleet = Fleet(stack, folder, options.ip)
        print(f"{'rate':>6} {'allocator':24} {'NDCG@10':>7} {'ms/request':>10}  depths served")
        for rate, pin in itertools.product(options.rates, [[], *options.pins]):
            fleet.pin(pin)
            if options.learn and not pin:
                teach(fleet, earlier, rate, options.learn)
            result = play(fleet, queries, rate, options.warm_up, options.seconds)
            name = f"pin {','.join(dict.fromkeys(pin))}" if pin else "Tariff"
            print(f"{rate:6.0f} {name:24} {result}", flush=True)


if __name__ == "__main__":
    main()
