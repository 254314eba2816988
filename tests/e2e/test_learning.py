"""Outcomes through a stock gRPC client, and the operator's commands for models, on real processes."""

import importlib
import json
import math
import subprocess

import grpc
import pytest

from harness import ROOT, wait_for

SCENARIO = """
seed = 1
duration_s = 3600
deadline_ms = 2000
value_model = "none"
outcomes = { share = 1, delay_s = 0.2, noise = 0.1 }
regions.east = { hosts = { gen2 = 4 }, rate = 300 }
"""


@pytest.fixture
def ranking(tmp_path, monkeypatch):
    command = ["protoc", f"-I{ROOT}/proto", f"--python_out={tmp_path}", "tariff/v1/ranking.proto"]
    subprocess.run(command, check=True)
    monkeypatch.syspath_prepend(tmp_path)
    return importlib.import_module("tariff.v1.ranking_pb2")


def test_any_gateway_takes_a_receipt_and_says_what_it_rejects(make_fleet, ranking):
    first, second = (
        grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]).unary_unary(
            "/tariff.v1.Ranking/Rank", ranking.RankRequest.SerializeToString, ranking.RankResponse.FromString)
        for address in make_fleet(SCENARIO).addresses("gateway")[:2])
    assert not first(ranking.RankRequest(value=1, features=[9, 9, 1])).answer.receipt
    answer = first(ranking.RankRequest(value=1, features=[9, 9, 1], receipt=True)).answer
    assert not answer.HasField("measured")
    report = ranking.RankRequest()
    whole = answer.receipt
    for receipt, quality in [(whole, 1), (whole[1:], 1), (whole, math.nan), (b"", 1)]:
        report.report.outcomes.add(receipt=receipt, quality=quality)
    assert second(report).reported == ranking.Reported(accepted=1, rejected=3, why="the receipt is damaged")


def test_the_command_delivers_a_report(make_fleet):
    fleet = make_fleet(SCENARIO)
    ranked = fleet.tariff("rank", "--features", "9,9,1", "--fields", '{"receipt": true}', "--json")
    receipt = json.loads(ranked.stdout)["answer"]["receipt"]
    report = {"report": {"outcomes": [{"receipt": receipt, "quality": 1}]}}
    reported = fleet.tariff("rank", "--fields", json.dumps(report), "--json")
    assert json.loads(reported.stdout)["reported"]["accepted"] == 1


def test_a_learned_model_can_be_inspected_and_rolled_back(make_fleet):
    fleet = make_fleet(SCENARIO)

    def learning():
        return json.loads(fleet.tariff("status", "--json").stdout).get("learning", {})

    with fleet.load():
        wait_for(lambda: learning().get("blind_source") == "LEARNED")
    assert "gain without an estimate" in fleet.tariff("model", "list").stdout
    assert "3200_large_rerank" in fleet.tariff("model", "show").stdout
    assert "no model 999" in fleet.tariff("model", "rollback", 999, check=False).stderr

    fleet.tariff("model", "rollback", 1)
    wait_for(lambda: "model 1, FROZEN" in fleet.tariff("status").stdout)
    wait_for(lambda: all("tariff_gateway_model 1\n" in node.get() for node in fleet.find("gateway")))
    assert "the freeze at model 1" in fleet.tariff("policy", "apply", fleet.policy).stdout
    fleet.tariff("model", "thaw")
    wait_for(lambda: not learning()["frozen"])
