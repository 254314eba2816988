"""Traces, where a request's time went, and the dashboard."""

import json
import re
import subprocess
import urllib.parse
import urllib.request
from contextlib import closing

import grpc

from by_hand import ByHand
from harness import ROOT, loopback_address, popen, wait_for
from operating import FEATURES, need, rank
from test_python_ranker import POLICY, TYPO, example  # noqa: F401

TRACE = "00-0af7651916cd43dd8448eb211c80319c-00f067aa0ba902b7-01"


def test_a_traceparent_header_reaches_the_ranker_and_the_decision_log(example, tmp_path):  # noqa: F811
    seen, log = set(), tmp_path / "decisions"

    class Traced(example.ranker.Speller):
        def score(self, call, context):
            seen.add(call.request.traceparent)
            return super().score(call, context)

    server, port = example.ranker.serve(Traced(example.ranker.SCORERS), "127.0.0.1:0")
    (tmp_path / "policy.toml").write_text("sample_share = 1\n" + POLICY.read_text())
    with closing(ByHand(tmp_path / "fleet")) as fleet:
        place = ["--region", "local", "--coordinators", fleet.coordinator]
        fleet.start_store("--new")
        fleet.start_coordinator("--policy", tmp_path / "policy.toml")
        fleet.start("matcher", "matcher", *place, "--listen", f"{fleet.ip}:7410", "--decisions", log)
        fleet.start("host", "host", *place, "--class", "standard", "--ranker", f"127.0.0.1:{port}")
        fleet.start_gateway(fleet.coordinator)
        fleet.await_log("gateway", "ready\n")
        messages = example.client.ranking_pb2
        call = grpc.insecure_channel(f"{fleet.ip}:7400", [("grpc.enable_http_proxy", 0)]).unary_unary(
            "/tariff.v1.Ranking/Rank",
            messages.RankRequest.SerializeToString,
            messages.RankResponse.FromString,
        )
        for header, field in [(TRACE, ""), (TRACE, "its own"), ("x" * 300, "")]:
            request = messages.RankRequest(value=1, payload=TYPO.encode(), traceparent=field)
            wait_for(
                lambda: call(request, metadata=[("traceparent", header)]).HasField("answer"), "an answer"
            )
        assert seen == {TRACE, "its own", ""}

        def logged():
            return {json.loads(line).get("traceparent", "") for line in log.read_text().splitlines()}

        wait_for(lambda: logged() == seen, "all three in the log")
    server.stop(0)


def test_explain_says_where_the_time_went(shared_fleet):
    times = rank(shared_fleet, command="explain")["explanation"]
    assert times["gateway_ms"] >= times["matcher_ms"] >= times["host_ms"] > 1
    assert times["lane_ms"] > 1
    assert re.search(r"\d ms +on the host", shared_fleet.tariff("explain", *FEATURES).stdout)


def test_every_query_of_the_dashboard_gets_numbers_from_prometheus(shared_fleet, tmp_path):
    need("prometheus")
    targets = [node.http for node in shared_fleet.nodes.values() if node.kind != "store"]
    labels = {"region": "of-the-target", "product": "of-the-target"}
    job = {"job_name": "tariff", "static_configs": [{"targets": targets, "labels": labels}]}
    (tmp_path / "prometheus.yml").write_text(
        json.dumps({"global": {"scrape_interval": "1s"}, "scrape_configs": [job]})
    )
    address = f"{loopback_address()}:9090"

    def numbers(query):
        query = query.replace("$product", ".+").replace("$__rate_interval", "20s")
        try:
            page = urllib.request.urlopen(f"http://{address}/api/v1/query?query={urllib.parse.quote(query)}")
        except OSError:
            return []
        return [it for it in json.load(page)["data"]["result"] if it["value"][1] != "NaN"]

    panels = json.loads((ROOT / "deploy/dashboard.json").read_text())["panels"]
    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address={address}",
    ]
    with shared_fleet.load(), popen(command, cwd=tmp_path, stderr=subprocess.DEVNULL) as server:
        try:
            for target in (target for panel in panels for target in panel["targets"]):
                for series in wait_for(lambda: numbers(target["expr"]), target["expr"]):
                    assert set(re.findall(r"{{(\w+)}}", target["legendFormat"])) == set(series["metric"])
                    assert "of-the-target" not in series["metric"].values()
        finally:
            server.kill()
