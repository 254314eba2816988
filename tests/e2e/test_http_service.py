"""Stock HTTP clients call a service through a fleet."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from example_fleet import EXAMPLES, ExampleFleet
from harness import wait_for
from known_bug import known_bug, promise
from name_servers import isolated
from service_fleet import POLICY, Replica, ServiceFleet

VALUABLE = {"X_Tariff_Value": 1000}
ONE_WORKER_DRAINS = known_bug("a lone worker that drains looks like one that has restarted", certain=False)


@pytest.fixture
def new_fleet(tmp_path):
    fleet = ServiceFleet(tmp_path)
    yield fleet
    fleet.close()


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    started = ServiceFleet(tmp_path_factory.mktemp("service"))
    try:
        started.start_routers()
        started.add_replica()
        started.await_depth("full", **VALUABLE)
        yield started
    finally:
        started.close()


def curl(*words, data=b""):
    command = ["curl", "--silent", "--show-error", "--noproxy", "*", "--max-time", "30", *map(str, words)]
    return subprocess.run(command, input=data, stdout=subprocess.PIPE, check=True).stdout


def test_the_example_answers_deeply_only_where_that_pays(tmp_path):
    fleet = ExampleFleet(tmp_path)
    try:
        fleet.spawn("service", EXAMPLES / "http-service/service.py", f"{fleet.ip}:8000")
        fleet.start(EXAMPLES / "http-service/policy.toml")
        fleet.add_host(0, "tariff-host", "--service", f"http://{fleet.ip}:8000", "--depth-query", "depth")

        def searched(value):
            answer = curl(f"{fleet.ip}:7480/search?q=gomilu", "-H", f"X-Tariff-Value: {value}")
            return json.loads(answer).get("searched", 0)

        wait_for(lambda: searched(10) > 100, "a deep answer")
        assert wait_for(lambda: searched(0.0001), "an answer") == 100
    finally:
        fleet.close()


def test_the_request_and_the_answer_pass_unchanged(fleet):
    body, trace = os.urandom(200_000), "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
    reply = fleet.await_depth(
        "full", "/same?q=a%20b&depth=99999", body, Authorization="Bearer x", traceparent=trace,
        Host="other.test", X_Tariff_Timeout_Ms=2000, X_Tariff_User="ann", **VALUABLE,
    )
    assert (reply.status, reply.body) == (200, b"/same?q=a%20b&depth=1000\n" + body)
    assert (reply.headers["Set-Cookie"], reply.headers["X-Tariff-Stop"]) == ("seen=1", "DEEPEST")
    headers = fleet.calls("/same")[-1].headers
    assert (headers["Authorization"], headers["traceparent"]) == ("Bearer x", trace)
    assert headers["Host"] == f"{fleet.ip}:8000" and headers["X-Tariff-User"] is None
    assert 0 < int(headers["X-Tariff-Timeout-Ms"]) < 2000

    cheap = fleet.ask(X_Tariff_Value=1e-6)
    assert (cheap.body, cheap.headers["X-Tariff-Stop"]) == (b"/?depth=100\n", "PRICE")
    fleet.await_depth("full")


def test_curl_uploads_in_chunks_asks_for_a_head_and_reports_an_outcome(fleet):
    chunked = ["-H", "Transfer-Encoding: chunked", "-H", "Expect: 100-continue", "--data-binary", "@-"]
    assert curl(f"{fleet.http}/up", *chunked, data=b"x" * 99_999).endswith(b"\n" + b"x" * 99_999)
    assert curl("--head", fleet.http, fleet.http).count(b"HTTP/1.1 200") == 2
    assert b"Content-Length: 12\r\n" in curl("--head", fleet.http, "-H", "X-Tariff-Value: 0")

    report = {"report": {"outcomes": [{"receipt": fleet.ask().headers["X-Tariff-Receipt"], "quality": 1}]}}
    reported = curl(f"{fleet.http}/tariff/v1/rank", "-d", json.dumps(report))
    assert json.loads(reported) == {"reported": {"accepted": 1}}


def test_a_callers_connection_is_kept_alive_and_no_two_calls_share_one(fleet):
    connection = http.client.HTTPConnection(fleet.http, timeout=30)
    for _ in range(20):
        connection.request("GET", "/kept", headers={"X-Tariff-Value": "0"})
        response = connection.getresponse()
        assert (response.status, response.read(), response.will_close) == (200, b"/kept?depth=100\n", False)
    assert len({call.connection for call in fleet.calls("/kept")}) == len(fleet.calls("/kept"))


def test_a_caller_that_closes_its_sending_side_gets_its_response(fleet):
    with socket.create_connection((fleet.ip, 7480), 30) as link:
        link.sendall(b"GET /half HTTP/1.1\r\nHost: x\r\nX-Tariff-Value: 0\r\n\r\n")
        link.shutdown(socket.SHUT_WR)
        heard = link.makefile("rb").read()
    assert heard.startswith(b"HTTP/1.1 200 OK\r\n") and heard.endswith(b"\r\n\r\n/half?depth=100\n")


def test_a_4xx_is_the_callers_and_costs_one_call(fleet):
    reply = fleet.ask("/missing?status=404", **VALUABLE)
    assert reply.status == 404 and reply.body.startswith(b"/missing?status=404")
    assert len(fleet.calls("/missing")) == 1


def test_bad_input_gets_its_cause_and_reaches_no_service(fleet):
    for status, words, reply in [
        (400, "value must be a number from 0", fleet.ask("/bad", X_Tariff_Value=-1)),
        (400, "value must be a number from 0", fleet.ask("/bad", X_Tariff_Value="nan")),
        (400, "no product 'adz'", fleet.ask("/bad", X_Tariff_Product="adz")),
        (400, "must be an HTTP request", fleet.ask("/tariff/v1/rank", b"{}")),
        (413, "262144", fleet.ask("/bad", b"x" * 5_000_000)),
        (431, "32768", fleet.ask("/bad", Cookie="x" * 40_000)),
    ]:
        assert (reply.status, words in reply.json()["error"]) == (status, True), reply.body
    assert not fleet.calls("/bad")
    fleet.await_depth("full")


def test_the_ranking_api_takes_json(new_fleet):
    scorers = "scorers.light = { item_cost_us = 1 }\ndepths.quick = { stages = [{ light = 100 }] }\n"
    new_fleet.start_routers("format = 1\ndeadline_ms = 3000\nclasses.standard.lanes = 1\n" + scorers +
                            "regions.local.hosts = { standard = 1 }\n")
    new_fleet.start_role("host", "host", "--class", "standard", "--number", 0, "--ranker", "fennel")
    new_fleet.await_log("gateway0", "ready\n")
    request = '{"request_id": 5, "value": 2, "features": [200, 90, 1], "answer_items": 3}'
    response = json.loads(curl(f"{new_fleet.http}/tariff/v1/rank", "-d", request))
    assert (response["request_id"], len(response["answer"]["items"])) == ("5", 3)


@pytest.mark.parametrize("status, reason",
                         [(429, "RANKER_BUSY"), (503, "RANKER_BUSY"), (500, "RANKER_FAILED")])
def test_a_service_that_cannot_answer_makes_a_503_with_the_reason(new_fleet, status, reason):
    new_fleet.start_routers()
    new_fleet.add_replica()
    reply = new_fleet.ask(f"/?status={status}")
    assert (reply.status, reply.headers["X-Tariff-Refusal"]) == (503, reason)
    assert reply.json()["refusal"]["reason"] == reason


def test_the_depth_goes_in_a_json_field_once_the_service_is_ready(new_fleet):
    new_fleet.start_routers()
    flags = ["--depth-field", "options.effort", "--depth-values", "100=low,1000=high", "--health-path", "/up"]
    replica = new_fleet.add_replica(*flags, status=503)
    new_fleet.await_log("host0", "/up answered 503")
    assert new_fleet.ask("/early").status == 503 and not new_fleet.calls("/early")

    replica.status_for = lambda call: 200
    reply = new_fleet.await_depth("full", "/", b'{"id": 1.10, "options": {"effort": "max"}}', **VALUABLE)
    assert reply.body == b'/\n{"id": 1.10, "options": {"effort": "high"}}'
    assert "not JSON" in new_fleet.ask("/", b"id=1").json()["error"]

    def restart_under_the_call(call):
        replica.status_for = lambda call: 503 if call.path == "/up" else 200
        time.sleep(1)
        return 200

    replica.use_one_worker()
    replica.status_for = lambda call: restart_under_the_call(call) if call.path == "/loading" else 200
    assert new_fleet.ask("/loading", b"{}", X_Tariff_Value=0).status == 503 and new_fleet.calls("/loading")
    replica.status_for = lambda call: 200

    def apply(old, new, *flags):
        (new_fleet.folder / "new.toml").write_text(POLICY.replace(f"search = {old} ", f"search = {new} "))
        return new_fleet.run("policy", "apply", new_fleet.folder / "new.toml", *flags)

    wait_for(lambda: "--depth-values" in apply(100, 150, "--dry-run").stderr, "the baseline's rejection")
    assert apply(1000, 1200).returncode == 0
    new_fleet.await_log("host0", "an entry of --depth-values for full")


@pytest.mark.parametrize("one_worker", [False, pytest.param(True, marks=ONE_WORKER_DRAINS)])
def test_a_slow_call_keeps_its_response_while_its_service_drains(new_fleet, one_worker):
    new_fleet.start_routers()
    replica = new_fleet.add_replica("--depth-query", "depth", "--health-path", "/up")
    if one_worker:
        replica.use_one_worker()

    def drain_under_the_call(call):
        replica.status_for = lambda call: 503 if call.path == "/up" else 200
        time.sleep(0.5)
        return 200

    def is_answered():
        replica.status_for = lambda call: drain_under_the_call(call) if call.path.startswith("/last") else 200
        # These keep the host's estimate of a call low.
        for _ in range(20):
            new_fleet.await_depth("quick", X_Tariff_Value=0)
        return new_fleet.ask("/last", X_Tariff_Value=0).status == 200

    # On a busy machine, the probe that follows a call may be too slow to vouch for it.
    promise(any(is_answered() for _ in range(1 if one_worker else 30)), "a whole response is passed on")


@isolated
def test_calls_follow_the_services_name_while_its_old_address_still_listens(own, names):
    (own.folder / "service").mkdir()
    with contextlib.closing(ServiceFleet(own.folder / "service")) as fleet:
        fleet.start_routers()
        fleet.replicas = [Replica((ip, 8000), 200) for ip in ("127.0.7.1", "127.0.7.2")]
        names.addresses["search"] = ["127.0.7.1"]
        fleet.start_role("host", "host", "--class", "standard", "--number", 0, "--lanes", 2,
                         "--service", "http://search.test:8000", "--depth-query", "depth")
        fleet.await_depth("full", **VALUABLE)
        names.addresses["search"] = ["127.0.7.2"]
        wait_for(lambda: fleet.ask() and fleet.replicas[1].calls, "a call to the new address")
        names.ignored = lambda server, name: True
        fleet.replicas[0].calls.clear()
        assert {fleet.ask().status for _ in range(20)} == {200} and not fleet.replicas[0].calls


def test_no_answer_is_lost_or_mixed_up_while_a_replica_restarts_and_threads_share_the_load(new_fleet):
    new_fleet.start_routers()
    new_fleet.add_gateway(1, "--threads", 2)
    replica = new_fleet.add_replica()
    new_fleet.add_replica()
    new_fleet.await_log("gateway1", "serving on 2 threads")

    def check(number):
        if number == 100:
            replica.stop()
        reply = new_fleet.ask("/", b"%d" % number, f"{new_fleet.ip}:7481")
        assert reply.status == 200 and reply.body.endswith(b"\n%d" % number)

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        list(pool.map(check, range(200)))
    replica.start()
    wait_for(lambda: new_fleet.ask().headers["X-Tariff-Host"] == "local/standard/0", "the replica's return")


def test_a_stalled_service_gets_no_more_calls_than_it_has_lanes_and_then_serves_again(new_fleet):
    new_fleet.start_routers()
    replica = new_fleet.add_replica()
    new_fleet.await_depth("full", **VALUABLE)
    until = time.monotonic() + 5
    during = []

    def stall(call):
        if time.monotonic() < until:
            during.append(call)
            time.sleep(max(until - time.monotonic(), 0))
        return 200

    replica.status_for = stall
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda _: new_fleet.ask(X_Tariff_Timeout_Ms=1000), range(8)))
    assert {reply.status for reply in replies} == {503}
    new_fleet.await_depth("full", **VALUABLE)
    assert 1 <= len(during) <= 2


@known_bug("a handler that never looks at its connection holds its lane until --hang-s")
def test_a_handler_that_hangs_stops_no_other_request(new_fleet):
    new_fleet.start_routers(POLICY.replace("deadline_ms = 3000", "deadline_ms = 1000"))
    replica = new_fleet.add_replica()
    new_fleet.await_depth("full", **VALUABLE)
    ended = threading.Event()
    replica.status_for = lambda call: ("/hangs" not in call.path or ended.wait(60)) and 200
    wait_for(lambda: new_fleet.ask("/hangs") and len(new_fleet.calls("/hangs")) == 2, "two hung calls")
    until = time.monotonic() + 4
    while (status := new_fleet.ask().status) != 200 and time.monotonic() < until:
        time.sleep(0.1)
    ended.set()
    promise(status == 200, "a service that answers other requests gets them")


@known_bug("freed memory, and the copies of a passing answer, are outside --memory-mb", certain=False)
def test_bursts_of_long_answers_keep_a_gateway_within_its_memory(new_fleet):
    new_fleet.start_routers(POLICY, "--memory-mb", 32)
    new_fleet.add_replica()
    new_fleet.await_depth("full", **VALUABLE)

    def peak_mb():
        status = Path(f"/proc/{new_fleet.pid('gateway0')}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) / 1024

    before = peak_mb()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda n: new_fleet.ask(f"/?padding={(n % 7 + 1) << 20}", X_Tariff_Value=0), range(40)))
    promise(peak_mb() - before <= 32, "the gateway grows by no more than --memory-mb")


@known_bug("no probe follows a call that ends as soon as expected", certain=False)
def test_a_worker_that_restarts_quickly_under_a_call_gives_no_answer_while_it_loads(new_fleet):
    new_fleet.start_routers()
    replica = new_fleet.add_replica("--depth-query", "depth", "--health-path", "/up")
    new_fleet.await_depth("full", **VALUABLE)
    replica.status_for = lambda call: 503 if call.path == "/up" and new_fleet.calls("/loading") else 200
    reply = new_fleet.ask("/loading", X_Tariff_Value=0)
    promise(reply.status != 200, "a worker whose health path fails gives no answer")
