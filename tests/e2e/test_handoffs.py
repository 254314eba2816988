"""Each kind of ranker with its stages on two hosts, and a gRPC ranker that has a cache."""

import importlib
import os
import re
import signal
import subprocess
import time
from collections import Counter
from contextlib import closing
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
from google.protobuf.json_format import MessageToJson

import test_cpp_ranker
from example_fleet import EXAMPLES, ExampleFleet
from harness import BIN, wait_for
from model_fleet import POLICY, TWO_SCORERS, api  # noqa: F401
from test_cpp_ranker import built  # noqa: F401

FIRST, SECOND = "local/standard/0", "local/standard/1"


@pytest.fixture
def site(tmp_path, api):  # noqa: F811
    with closing(ExampleFleet(tmp_path)) as fleet, grpc.insecure_channel(fleet.gateway) as channel:
        coding = api.RankRequest.SerializeToString, api.RankResponse.FromString
        rank = channel.unary_unary("/tariff.v1.Ranking/Rank", *coding)
        yield SimpleNamespace(fleet=fleet, rank=rank, policy=tmp_path / "own.toml")


@pytest.fixture
def speller(api, monkeypatch):  # noqa: F811
    """The example's module, and a way to serve one of its rankers that gives the host's command."""
    monkeypatch.syspath_prepend(EXAMPLES / "python")
    module, servers = importlib.import_module("ranker"), []

    def serve(ranker):
        server, port = module.serve(ranker, "127.0.0.1:0")
        servers.append(server)
        return [BIN / "tariff-host", "--ranker", f"127.0.0.1:{port}"]

    yield module, serve
    for server in servers:
        server.stop(0)


@pytest.fixture
def over_grpc(api, speller):  # noqa: F811
    module, serve = speller
    held = [{name: module.SCORERS[name] for name in names} for names in (["letters"], ["runs", "edits"])]
    stages = [("letters", 1728), ("runs", 200), ("edits", 100)]
    depths = {"quick": [("letters", 400)], "wide": stages[:1], "careful": stages[:2], "thorough": stages}

    def right(depth):
        items = range(len(module.WORDS))
        for scorer, count in depths[depth]:
            scores = {item: -module.SCORERS[scorer]("tarrifen", module.WORDS[item]) for item in items[:count]}
            items = sorted(scores, key=scores.get)
        return items[:3]

    return SimpleNamespace(
        policy=(EXAMPLES / "python/policy.toml").read_text(),
        hosts=[serve(module.Speller(scorers)) for scorers in held],
        request=api.RankRequest(payload=b"tarrifen"),
        right={depth: right(depth) for depth in depths},
    )


@pytest.fixture
def in_cpp(api, built):  # noqa: F811
    return SimpleNamespace(
        policy=(EXAMPLES / "cpp-ranker/policy.toml").read_text(),
        hosts=[["env", f"SEARCH_SCORERS={held}", built / "search-host", "--lanes", 2]
               for held in ("coarse", "fine,exact")],
        request=api.RankRequest(payload=b"tariff"),
        right={depth: test_cpp_ranker.right_answer("tariff", depth) for depth in test_cpp_ranker.STAGES},
    )


@pytest.fixture
def from_onnx(api, tmp_path):  # noqa: F811
    if not (BIN / "tariff-host-onnx").exists() and not os.environ.get("CI"):
        pytest.skip("needs `make onnx`")
    models = importlib.import_module("onnx_models")
    for column, name in enumerate(["first", "second"]):
        (tmp_path / name).mkdir()
        models.save(models.linear(weights=np.eye(2)[:, [column]]), tmp_path / name / "model.onnx")
        manifest = f'answer_items = 3\n[scorers.{name}]\nfile = "model.onnx"\n'
        (tmp_path / name / "models.toml").write_text(manifest)
    # The second model would like 11 best, but the first does not keep it.
    features = {"x": api.Values(floats=[1, 9, 4, 1, 2, 7, 3, 5])}
    return SimpleNamespace(
        policy=POLICY + TWO_SCORERS,
        hosts=[[BIN / "tariff-host", "--lanes", 2, "--models", tmp_path / it] for it in ("first", "second")],
        request=api.RankRequest(candidates=api.Candidates(ids=[11, 12, 13, 14], features=features)),
        right={"quick": [12, 14, 13], "deep": [13, 14, 12]},
    )


def write_policy(path, text, deadline_ms):
    path.write_text(re.sub(r"deadline_ms = \d+", f"deadline_ms = {deadline_ms}", text))
    return path


@pytest.mark.parametrize("kind", ["over_grpc", "in_cpp", "from_onnx"])
def test_a_second_host_adds_depth_and_can_cost_nothing_else(kind, request, site):
    ranker, fleet = request.getfixturevalue(kind), site.fleet
    ranker.request.value = 1000
    ranker.request.estimate.quality.update({depth: rank + 1 for rank, depth in enumerate(ranker.right)})
    deepest = list(ranker.right)[-1]
    fleet.start(write_policy(site.policy, ranker.policy, 900))
    _, second = (fleet.add_host(number, *command) for number, command in enumerate(ranker.hosts))
    versions = [0]

    def ask():
        response = site.rank(ranker.request, timeout=1)
        assert response.HasField("answer"), response
        assert list(response.answer.items) == ranker.right[response.answer.depth]
        assert response.answer.version >= versions[-1]
        versions.append(response.answer.version)
        return response.answer

    def await_deepest():
        answer = wait_for(lambda: (answer := ask()).depth == deepest and answer, "the deepest depth")
        assert (answer.first_host, answer.first_stages, answer.host) == (FIRST, 1, SECOND)

    def expect_only_the_first_host():
        assert {(it.host, it.first_host) for it in (ask() for _ in range(3))} == {(FIRST, "")}

    def explain():
        flags = ["--gateways", fleet.gateway, "--fields", MessageToJson(ranker.request)]
        return subprocess.check_output([BIN / "tariff", "explain", *flags], text=True, timeout=60)

    await_deepest()
    both = rf"First host +{FIRST}, which handed off after stage 1\nHost +{SECOND},(?s:.*)\n{deepest} .* yes"
    wait_for(lambda: re.search(both, explain()), "an explanation with both hosts")

    second.send_signal(signal.SIGSTOP)
    try:
        expect_only_the_first_host()
        before = versions[-1]
        fleet.apply(write_policy(site.policy, ranker.policy, 800), wait=False)
        wait_for(lambda: ask().version > before, "a version that the second host has not seen")
    finally:
        second.send_signal(signal.SIGCONT)
    await_deepest()

    second.kill()
    expect_only_the_first_host()


def test_the_second_hosts_warning_comes_with_the_first_hosts_answer(site, from_onnx, tmp_path):
    with open(tmp_path / "second/models.toml", "a") as manifest:
        manifest.write('inputs.x = "newer"\n')
    site.fleet.start(write_policy(site.policy, from_onnx.policy, 900))
    for number, command in enumerate(from_onnx.hosts):
        site.fleet.add_host(number, *command)
    from_onnx.request.value = 1000
    answer = wait_for(lambda: (it := site.rank(from_onnx.request, timeout=5).answer).warning and it)
    assert answer.depth == "quick"
    assert answer.warning == "for the scorer second, the request lacks the feature 'newer'"


def test_a_grpc_ranker_that_reports_hits_gets_its_users_back(site, speller, api):  # noqa: F811
    module, serve = speller

    class Caching(module.Speller):
        """Its last stage is slow for a key's first request."""

        def __init__(self):
            super().__init__(dict.fromkeys(module.SCORERS, lambda _query, word: len(set(word))))
            self._first_requests = {}

        def score(self, call, context):
            response = super().score(call, context)
            if call.scorer == "edits":
                first = self._first_requests.setdefault(call.request.affinity_key, call.request.request_id)
                response.warm = first != call.request.request_id
                time.sleep(0 if response.warm else 4e-4 * len(call.items.ids))
            return response

    site.fleet.start(write_policy(site.policy, (EXAMPLES / "python/policy.toml").read_text(), 900))
    for number in range(3):
        site.fleet.add_host(number, *serve(Caching()))
    ids = iter(range(1, 10**6))

    def host_of(key):
        request = api.RankRequest(request_id=next(ids), affinity_key=key, value=100, payload=b"ta")
        request.estimate.quality.update(quick=1, wide=1, careful=1, thorough=2)
        return site.rank(request, timeout=2).answer.host

    def most_are_loyal(keys):
        hosts = Counter((key, host_of(key)) for key in keys for _ in range(6))
        homes = [host for (_, host), count in hosts.items() if count == 6]
        return len(homes) >= 0.8 * len(keys) and len(set(homes)) > 1

    # Without affinity, each request would go to the host that has been idle for longest.
    wait_for(lambda: most_are_loyal([next(ids) for _ in range(10)]), "keys that keep to one host")
