"""A fleet whose one host serves a folder of models, and a stock gRPC client of it."""

import importlib
import subprocess

import grpc
import pytest

from example_fleet import ExampleFleet
from harness import BIN, ROOT, wait_for

POLICY = """
format = 1
deadline_ms = 2000
classes.standard = { lanes = 2 }
regions.local.hosts.standard = 1
"""
ONE_SCORER = """
scorers.first = { item_cost_us = 0.01 }
depths.quick = { stages = [{ first = 5000 }] }
"""
TWO_SCORERS = """
scorers = { first = { item_cost_us = 0.01 }, second = { item_cost_us = 0.01 } }
depths.quick = { stages = [{ first = 5000 }], quality = 1 }
depths.deep = { stages = [{ first = 5000 }, { second = 3 }], quality = 2 }
"""


@pytest.fixture(scope="session")
def api(tmp_path_factory):
    stubs = tmp_path_factory.mktemp("stubs")
    protos = sorted((ROOT / "proto/tariff/v1").glob("*.proto"))
    subprocess.run(["protoc", f"-I{ROOT}/proto", f"--python_out={stubs}", *protos], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(stubs)
        yield importlib.import_module("tariff.v1.ranking_pb2")


class ModelFleet(ExampleFleet):
    def __init__(self, folder, api):
        super().__init__(folder)
        self.models = folder / "models"
        self.models.mkdir()
        self._api = api
        self._channel = grpc.insecure_channel(self.gateway)

    def describe(self, manifest):
        (self.models / "models.toml").write_text(manifest)

    def start_with(self, depths, *flags):
        policy = self.models.parent / "policy.toml"
        policy.write_text(POLICY + depths)
        self.start(policy)
        return self.spawn_host(0, BIN / "tariff-host", "--models", self.models, "--lanes", 2, *flags)

    def await_ready(self):
        self.await_log("ready\n")
        self._await_ready(self.folder / "gateway.log")

    def await_log(self, text, times=1):
        wait_for(lambda: self.host_log(0).count(text) >= times, f"{text!r} in {self.models}/../host0.log")

    def call(self, ids, context=None, answer_items=0, value=1e6, product="", **features):
        """Lists of values go as their first element's type."""
        def values(lists):
            kinds = {float: "floats", int: "ints", str: "strings"}
            return {name: self._api.Values(**{kinds[type(it[0])]: it} if it else {})
                    for name, it in lists.items()}

        candidates = self._api.Candidates(ids=ids, features=values(features), context=values(context or {}))
        request = self._api.RankRequest(value=value, candidates=candidates, answer_items=answer_items)
        request.product = product
        coding = self._api.RankRequest.SerializeToString, self._api.RankResponse.FromString
        return self._channel.unary_unary("/tariff.v1.Ranking/Rank", *coding)(request, timeout=30)

    def rank(self, *arguments, **named):
        response = self.call(*arguments, **named)
        assert response.HasField("answer"), response
        return response.answer

    def scores(self, *arguments, **named):
        answer = self.rank(*arguments, **named)
        assert list(answer.scores) == sorted(answer.scores, reverse=True)
        return dict(zip(answer.items, answer.scores, strict=True))

    def error(self, *arguments, **named):
        with pytest.raises(grpc.RpcError) as caught:
            self.call(*arguments, **named)
        assert caught.value.code() == grpc.StatusCode.INVALID_ARGUMENT
        return caught.value.details()

    def close(self):
        self._channel.close()
        super().close()
