"""examples/python beside stock hosts: as it is, with a model added, and with a ranker that hangs or fails."""

import importlib
import re
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace

import grpc
import pytest

from example_fleet import EXAMPLES, ExampleFleet
from harness import BIN, ROOT, wait_for

POLICY = EXAMPLES / "python/policy.toml"
DEADLINE_S = 0.3
# For this process's own share of a round trip, on a busy machine.
MARGIN_S = 0.1
TYPO, WORD = "tarrifen", "tarife"
HOSTS = ["local/standard/0", "local/standard/1"]


@pytest.fixture(scope="module")
def example(tmp_path_factory):
    stubs = tmp_path_factory.mktemp("stubs")
    protos = sorted((ROOT / "proto/tariff/v1").glob("*.proto"))
    subprocess.run(["protoc", f"-I{ROOT}/proto", f"--python_out={stubs}", *protos], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(stubs)
        patch.syspath_prepend(EXAMPLES / "python")
        ranker, client = map(importlib.import_module, ["ranker", "client"])
        yield SimpleNamespace(stubs=stubs, ranker=ranker, client=client)


@pytest.fixture
def example_fleet(tmp_path):
    with closing(ExampleFleet(tmp_path)) as fleet:
        yield fleet


class Fickle:
    """The example's ranker, in this process, with scorers that can be made to hang or fail."""

    def __init__(self, ranker, names):
        self._faults = {}
        self._mended = threading.Event()
        scorers = {name: self._wrap(name, ranker.SCORERS.get(name)) for name in names}
        self.server, self.port = ranker.serve(ranker.Speller(scorers), "127.0.0.1:0")

    def _wrap(self, name, scorer):
        def score(query, word):
            if self._faults.get(name) == "hang":
                self._mended.wait()
            if self._faults.get(name) == "error":
                raise RuntimeError("the model is gone")
            return scorer(query, word)

        return score

    def spoil(self, scorer, fault):
        self._faults[scorer] = fault

    def mend(self):
        self._faults.clear()
        self._mended.set()


@pytest.fixture
def pair(example, example_fleet):
    """Starts two hosts, and gives their rankers and a way to send requests."""
    rankers = []

    def start(policy=POLICY, first_has=("letters", "runs", "edits")):
        example_fleet.start(policy)
        for number, names in enumerate([first_has, example.ranker.SCORERS]):
            rankers.append(Fickle(example.ranker, names))
            example_fleet.add_host(number, BIN / "tariff-host", "--ranker", f"127.0.0.1:{rankers[-1].port}")
        wait_for(lambda: {response.answer.host for response in ask(value=0)} == set(HOSTS))

    def ask_once(value, word=TYPO):
        began = time.monotonic()
        response = example.client.correct(channel, word, value)
        assert time.monotonic() - began < DEADLINE_S + MARGIN_S
        return response

    def ask(value=100, count=12):
        with ThreadPoolExecutor(3) as pool:
            return list(pool.map(ask_once, [value] * count))

    with grpc.insecure_channel(example_fleet.gateway) as channel:
        yield SimpleNamespace(start=start, ask=ask, ask_once=ask_once, rankers=rankers)
    for ranker in rankers:
        ranker.mend()
        ranker.server.stop(0)


def served(responses):
    assert not [str(response) for response in responses if not response.HasField("answer")]
    return {(response.answer.host, response.answer.depth) for response in responses}


def test_the_example_runs_as_documented(example, example_fleet):
    example_fleet.start(POLICY)
    address, stubs = f"{example_fleet.ip}:7500", str(example.stubs)
    ranker = [sys.executable, EXAMPLES / "python/ranker.py", "--listen", address]
    example_fleet.spawn("ranker", *ranker, PYTHONPATH=stubs)
    example_fleet.add_host(0, BIN / "tariff-host", "--ranker", address)

    def correct(value):
        command = [sys.executable, EXAMPLES / "python/client.py", TYPO, "--gateway", example_fleet.gateway]
        run = subprocess.run([*command, "--value", value], env={"PYTHONPATH": stubs}, stdout=subprocess.PIPE)
        return run.stdout.decode().split()

    wait_for(lambda: correct("100")[:2] == ["thorough", WORD])
    assert correct("0")[0] == "quick"


def test_a_new_idle_fleet_lowers_its_price_within_three_requests(example, example_fleet):
    example_fleet.start(POLICY)
    ranker = Fickle(example.ranker, example.ranker.SCORERS)
    example_fleet.add_host(0, BIN / "tariff-host", "--ranker", f"127.0.0.1:{ranker.port}")
    with grpc.insecure_channel(example_fleet.gateway) as channel:
        for _ in range(3):
            time.sleep(1)
            answer = wait_for(lambda: (it := example.client.correct(channel, TYPO, 100).answer).depth and it)
    ranker.server.stop(0)
    # Not the depth, which a busy machine may cut. At the stated costs, a millisecond adds about 10.
    assert 0 < answer.price < 0.1


def test_a_request_that_the_ranker_rejects_gets_its_error_and_harms_no_other(pair):
    pair.start()
    for _ in range(20):
        with pytest.raises(grpc.RpcError) as caught:
            pair.ask_once(1, word="x" * 41)
        assert caught.value.code() == grpc.StatusCode.INVALID_ARGUMENT
        assert "1 to 40 bytes" in caught.value.details()
        assert pair.ask_once(0).HasField("answer")


def test_a_request_that_leaves_rankers_unavailable_takes_three_at_most(example, example_fleet, tmp_path):
    taken = set()

    class BehindASidecar(example.ranker.Speller):
        def score(self, call, context):
            if call.request.payload == b"deadly":
                taken.add(self)
            if self in taken:
                context.abort(grpc.StatusCode.UNAVAILABLE, "no worker")
            return super().score(call, context)

    policy = tmp_path / "six.toml"
    policy.write_text(POLICY.read_text().replace("standard = 2", "standard = 6"))
    example_fleet.start(policy)
    servers = [example.ranker.serve(BehindASidecar(example.ranker.SCORERS), "127.0.0.1:0") for _ in range(6)]
    for number, (_, port) in enumerate(servers):
        example_fleet.add_host(number, BIN / "tariff-host", "--ranker", f"127.0.0.1:{port}")
    with grpc.insecure_channel(example_fleet.gateway) as channel:
        wait_for(lambda: example.client.correct(channel, TYPO, 0).HasField("answer"))
        assert example.client.correct(channel, "deadly", 0).HasField("refusal")
    assert 1 <= len(taken) <= 3
    for server, _ in servers:
        server.stop(0)


@pytest.mark.parametrize("word", ["hang", "stuck"])
def test_a_host_whose_thread_hangs_for_good_restarts_and_serves_again(example, example_fleet, word):
    example_fleet.start(POLICY)
    host = example_fleet.add_host(0, BIN.parent / "tests/bin/hanging-host", "--hang-s", 1)
    with grpc.insecure_channel(example_fleet.gateway) as channel:
        for lives in (2, 3):
            wait_for(lambda: example.client.correct(channel, TYPO, 0).HasField("answer"))
            assert example.client.correct(channel, word, 0).HasField("refusal")
            wait_for(lambda: example_fleet.host_log(0).count("ready\n") == lives)
        wait_for(lambda: example.client.correct(channel, TYPO, 0).HasField("answer"))
    host.terminate()
    assert host.wait(timeout=30) == 0


def test_a_slow_call_does_not_end_a_hung_hosts_wait_for_its_turn(example, example_fleet, tmp_path):
    policy = tmp_path / "wide.toml"
    policy.write_text(POLICY.read_text().replace("lanes = 1", "lanes = 2"))
    example_fleet.start(policy)
    # Its turn is the tenth.
    example_fleet.add_host(0, BIN.parent / "tests/bin/hanging-host", "--lanes", 2, "--hang-s", 3)
    with grpc.insecure_channel(example_fleet.gateway) as channel:
        wait_for(lambda: example.client.correct(channel, TYPO, 0).HasField("answer"))
        for word, seconds in (("hang", 3.5), ("slow", 2)):
            example.client.correct(channel, word, 0)
            time.sleep(seconds)
    assert example_fleet.host_log(0).count("ready\n") == 1


def test_a_host_whose_own_thread_hangs_still_exits_on_sigterm(example, example_fleet):
    example_fleet.start(POLICY)
    host = example_fleet.add_host(0, BIN.parent / "tests/bin/hanging-host", "--hang-s", 3)
    with grpc.insecure_channel(example_fleet.gateway) as channel:
        wait_for(lambda: example.client.correct(channel, TYPO, 0).HasField("answer"))
        example.client.correct(channel, "stuck", 0)
    host.terminate()
    host.wait(timeout=30)


def test_a_host_that_does_not_fit_the_policy_says_how(example, example_fleet):
    example_fleet.start(POLICY)
    rankers = [Fickle(example.ranker, names) for names in (["vowels"], ["letters", "runs"])]
    for number, ranker in enumerate(rankers):
        flags = ["--ranker", f"127.0.0.1:{ranker.port}", "--lanes", number + 1]
        example_fleet.spawn_host(number, BIN / "tariff-host", *flags)
    useless = "no work: the ranker lacks letters, runs, edits, and has vowels\n"
    wait_for(lambda: useless in example_fleet.host_log(0))
    wait_for(lambda: "only some depths: the ranker lacks edits" in example_fleet.host_log(1))
    assert "--lanes 2, but its class has 1" in example_fleet.host_log(1)
    for ranker in rankers:
        ranker.server.stop(0)


def test_a_host_that_lacks_a_new_model_keeps_serving(pair, example_fleet, tmp_path):
    before = tmp_path / "before.toml"
    before.write_text("".join(line for line in POLICY.read_text().splitlines(True) if "edits" not in line))
    pair.start(before, first_has=("letters", "runs"))
    wait_for(lambda: (HOSTS[1], "careful") in served(pair.ask()))

    example_fleet.apply(POLICY)
    seen = set()
    wait_for(lambda: seen.update(served(pair.ask(100) + pair.ask(0))) or (
        (HOSTS[1], "thorough") in seen and HOSTS[0] in dict(seen)
    ))
    assert (HOSTS[0], "thorough") not in seen


@pytest.mark.parametrize("fault", ["hang", "error"])
@pytest.mark.parametrize("scorer", ["letters", "edits"])
def test_one_bad_ranker_costs_no_answer_and_its_host_returns(pair, scorer, fault):
    pair.start()
    pair.rankers[0].spoil(scorer, fault)
    seen = served(pair.ask(count=60))
    # Callers without pause can fill the one sound lane with baselines, which rightly come first. At a pace
    # that leaves it time, requests of the same value must get all the depth again within two seconds.
    for _ in range(20):
        time.sleep(0.1)
        latest = served([pair.ask_once(100)])
        seen |= latest
        if (HOSTS[1], "thorough") in latest:
            break
    assert (HOSTS[1], "thorough") in latest
    assert (HOSTS[0], "thorough") not in seen

    pair.rankers[0].mend()
    wait_for(lambda: (HOSTS[0], "thorough") in served(pair.ask()))


@pytest.mark.parametrize("fault", ["hang", "error"])
def test_with_every_ranker_bad_requests_are_refused_in_time(pair, fault):
    pair.start()
    for ranker in pair.rankers:
        ranker.spoil("letters", fault)
    assert all(response.HasField("refusal") for response in pair.ask(count=20))

    for ranker in pair.rankers:
        ranker.mend()
    wait_for(lambda: all(response.HasField("answer") for response in pair.ask()))


@pytest.mark.parametrize("fault", ["hang", "error"])
def test_with_every_ranker_bad_status_says_that_the_fleet_is_down(pair, example_fleet, fault):
    def health():
        pair.ask()
        return example_fleet.status()["health"]

    pair.start()
    wait_for(lambda: health() == "SERVING", "answers to show")
    for ranker in pair.rankers:
        ranker.spoil("letters", fault)
    wait_for(lambda: health() == "DOWN", "the outage to show")


def test_the_manuals_commands_work_when_pasted(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/integration.md").read_text(), re.S)
    script, = (block for block in blocks if "ranker.py" in block)
    # The page's ports are fixed, so it gets a network of its own. Its processes end with the namespace.
    alone = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
    script = f'ip link set lo up\nPATH="{BIN}:$PATH"\n' + script.replace("/tmp/spell", f"{tmp_path}/spell")
    result = subprocess.run([*alone, "bash", "-c", script], cwd=ROOT, capture_output=True, text=True,
                            timeout=120)
    assert f"thorough {WORD}" in result.stdout, result.stdout + result.stderr
    assert "UNAVAILABLE: failed to connect" not in result.stderr


def test_a_grpc_rankers_depth_may_be_one_call(example, example_fleet, tmp_path):
    policy = tmp_path / "one_call.toml"
    text = re.sub(r"(?m)^(runs|edits|careful|thorough) = .*\n", "", POLICY.read_text())
    policy.write_text(text.replace("item_cost_us = 3", "item_cost_us = 3, one_call = true"))
    calls = []
    speller = example.ranker.Speller({"letters": example.ranker.letters})
    score = speller.score
    speller.score = lambda call, context: calls.append(call.positions.count) or score(call, context)
    server, port = example.ranker.serve(speller, "127.0.0.1:0")
    example_fleet.start(policy)
    example_fleet.add_host(0, BIN / "tariff-host", "--ranker", f"127.0.0.1:{port}")

    def calls_of_a_wide_answer():
        calls.clear()
        return example.client.correct(channel, TYPO, 100).answer.depth == "wide" and calls

    with grpc.insecure_channel(example_fleet.gateway) as channel:
        assert wait_for(calls_of_a_wide_answer, "a wide answer") == [1728]
    server.stop(0)


def test_no_call_passes_its_own_scorers_batch_items(example, example_fleet):
    api, speller = example.ranker.ranker_pb2, example.ranker.Speller(example.ranker.SCORERS)
    limits, most = {"edits": 1001}, dict.fromkeys(example.ranker.SCORERS, 0)

    def describe(_call, _context):
        return api.DescribeResponse(scorers=most, answer_items=3, streams=True, batch_items=1000,
                                    scorer_batch_items=limits).SerializeToString()

    def stream(calls, context):
        for call in map(api.ScoreCall.FromString, calls):
            items = sum(it.positions.count + len(it.items.ids) for it in call.requests)
            most[call.requests[0].scorer] = max(most[call.requests[0].scorer], items)
            responses = [speller.score(it, context) for it in call.requests]
            yield api.ScoreCallResponse(responses=responses).SerializeToString()

    server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("tariff.v1.Ranker", {
        "Describe": grpc.unary_unary_rpc_method_handler(describe),
        "ScoreStream": grpc.stream_stream_rpc_method_handler(stream)})])
    command = BIN / "tariff-host", "--ranker", f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    example_fleet.start(POLICY)
    assert example_fleet.spawn_host(0, *command).wait(60) != 0
    assert "must give the scorer edits from 1 to batch_items" in example_fleet.host_log(0)
    limits["edits"] = 30
    example_fleet.add_host(1, *command)
    with grpc.insecure_channel(example_fleet.gateway) as channel:
        wait_for(lambda: example.client.correct(channel, TYPO, 100).answer.depth == "thorough")
    server.stop(0)
    assert most["edits"] <= 30 < most["letters"] <= 1000
