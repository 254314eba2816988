"""The public API as a stock Python gRPC client sees it."""

import dataclasses
import importlib
import itertools
import math
import signal
import subprocess
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import grpc
import pytest
from google.protobuf import descriptor_pb2

from harness import ROOT, TARIFF, Fleet, wait_for

STANDARD_PROTOS = Path("/usr/share/grpc-proto/grpc")
Code = grpc.StatusCode
# The deadline is long, so that a busy test machine causes no refusals.
SCENARIO = """
seed = 1
duration_s = 3600
deadline_ms = 2000
regions.east = { hosts = { gen2 = 3 }, rate = 50 }
"""


@pytest.fixture(scope="module")
def protos(tmp_path_factory):
    stubs = tmp_path_factory.mktemp("stubs")
    for folder, file in [(ROOT / "proto", "tariff/v1/ranking.proto"),
                         (ROOT / "proto/grpc", "health.proto"),
                         (ROOT / "proto/grpc", "reflection.proto")]:
        subprocess.run(["protoc", f"-I{folder}", f"--python_out={stubs}", file], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(stubs)
        yield SimpleNamespace(ranking=importlib.import_module("tariff.v1.ranking_pb2"),
                              health=importlib.import_module("health_pb2"),
                              reflection=importlib.import_module("reflection_pb2"))


class Api:
    def __init__(self, protos, address, credentials=None, own_connection=False):
        options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", int(own_connection))]
        self.channel = (grpc.secure_channel(address, credentials, options) if credentials
                        else grpc.insecure_channel(address, options))
        self.protos, self.address = protos, address
        response = protos.ranking.RankResponse.FromString
        health = protos.health.HealthCheckResponse.FromString
        self.rank = self.channel.unary_unary("/tariff.v1.Ranking/Rank", serialize, response)
        self.stream = self.channel.stream_stream("/tariff.v1.Ranking/RankStream", serialize, response)
        self.check = self.channel.unary_unary("/grpc.health.v1.Health/Check", serialize, health)
        self.watch = self.channel.unary_stream("/grpc.health.v1.Health/Watch", serialize, health)

    def request(self, number=1, **fields):
        usual = {"request_id": number, "tag": number, "surface": "feed", "value": 1, "features": [99, 99, 1]}
        return self.protos.ranking.RankRequest(**usual | fields)


def serialize(message):
    return message if isinstance(message, bytes) else message.SerializeToString()


def failure(call, *arguments, **options):
    with pytest.raises(grpc.RpcError) as raised:
        call(*arguments, timeout=30, **options)
    return raised.value


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    started = Fleet(tmp_path_factory.mktemp("fleet"), SCENARIO)
    yield started
    started.close()


@pytest.fixture(scope="module")
def proxy(fleet):
    return start_proxy(fleet, 12100)


@pytest.fixture(params=["gateway", "proxy"])
def api(request, protos, fleet):
    """The same API, from a gateway and from the local proxy."""
    node = fleet.find("gateway")[0] if request.param == "gateway" else request.getfixturevalue("proxy")
    return Api(protos, node.address)


def start_proxy(fleet, port):
    address, gateways = f"{fleet.ip}:{port}", ",".join(fleet.addresses("gateway"))
    node = dataclasses.replace(fleet.find("gateway")[0], name=f"proxy-{port}", kind="proxy", address=address,
                               log=str(fleet.folder / f"proxy-{port}.log"),
                               command=[TARIFF, "proxy", "--listen", address, "--gateways", gateways])
    fleet.start(node)
    return node


def start_gateway(fleet, port, *flags):
    """Starts one more, from a settings file as an editor on Windows saves it."""
    settings = fleet.folder / f"settings-{port}.toml"
    lines = ["\ufeff" + f"certs = '{fleet.certs}'", "region = 'east'", "",
             f"coordinators = {fleet.addresses('coordinator')}", "[matcher]", "cell = 'other'",
             "[gateway]", "listen = '127.0.0.1:1'", f"number = {port}", "model = 'fennel'",
             "max_in_flight = 100"]
    settings.write_bytes("\r\n".join(lines).encode())
    address, model = f"{fleet.ip}:{port}", fleet.find("gateway")[0]
    node = dataclasses.replace(model, name=f"extra-{port}", kind="extra", address=address,
                               log=str(fleet.folder / f"extra-{port}.log"),
                               command=[TARIFF, "gateway", "--config", settings, "--listen", address, *flags])
    fleet.start(node)
    return node


def test_a_unary_call_gets_a_ranked_answer(api):
    response = api.rank(api.request(7, provisional=True), timeout=30)
    assert response.request_id == 7 and not response.provisional
    assert len(set(response.answer.items)) == 10
    assert response.answer.depth and response.answer.version > 0
    assert response.answer.host.startswith("east/gen2/")


def test_the_timeout_limits_the_time_that_a_host_gets(api):
    response = api.rank(api.request(explain=True), timeout=1.5)
    assert 0 < response.answer.explanation.time_left_ms < 1500


def test_a_stream_answers_each_request_once_and_outlives_malformed_ones(api, fleet):
    requests = [api.request(number, provisional=True, receipt=True) for number in range(1, 11)]
    requests[3:3] = [api.request(50, value=math.nan), b"\xff\xff"]
    responses = [one for one in api.stream(iter(requests), timeout=30) if not one.HasField("pulse")]
    final = [one for one in responses if not one.provisional]
    assert sorted(one.tag for one in final if one.HasField("answer")) == list(range(1, 11))
    assert sorted(one.tag for one in final if one.error) == [0, 50]
    assert all(one.answer.receipt for one in responses if one.HasField("answer"))
    baselines = [one.answer.depth for one in responses if one.provisional]
    # The proxy holds the baselines itself.
    assert set(baselines) == ({"200_none"} if api.address in fleet.addresses("gateway") else set())


@pytest.mark.parametrize("fields, code, words", [
    ({"value": math.inf}, Code.INVALID_ARGUMENT, "value"),
    ({"features": [1]}, Code.INVALID_ARGUMENT, "feature"),
    ({"time_left_us": 0}, Code.INVALID_ARGUMENT, "no time"),
    ({"payload": bytes(300_000)}, Code.INVALID_ARGUMENT, "payload"),
    ({"payload": bytes(3_000_000)}, Code.RESOURCE_EXHAUSTED, "over the limit of 1048576"),
], ids=["value", "features", "time", "payload", "message"])
def test_a_malformed_request_is_told_why_and_harms_no_other(api, fields, code, words):
    error = failure(api.rank, api.request(**fields))
    assert error.code() == code and words in error.details()
    assert api.rank(api.request(), timeout=30).HasField("answer")


def test_calls_that_are_not_the_api(api):
    assert failure(api.rank, b"\x1a\x01\xff").code() == Code.INVALID_ARGUMENT
    assert failure(api.channel.unary_unary("/tariff.v1.Ranking/Other"), b"").code() == Code.UNIMPLEMENTED


@pytest.mark.parametrize("compression", [grpc.Compression.Gzip, grpc.Compression.Deflate])
def test_a_caller_may_compress(api, compression):
    assert api.rank(api.request(payload=bytes(9000)), timeout=30, compression=compression).HasField("answer")
    error = failure(api.rank, api.request(payload=bytes(50_000_000)), compression=compression)
    assert error.code() == Code.RESOURCE_EXHAUSTED


def test_cancelled_calls_leave_nothing_open(api, fleet):
    for call in [api.rank.future(api.request(number)) for number in range(50)]:
        call.cancel()
    assert api.rank(api.request(), timeout=30).HasField("answer")
    wait_for(lambda: "\ntariff_open_requests 0\n" in fleet.find("gateway")[0].get(), "an idle gateway")


def test_health(api, protos):
    for service in ("", "tariff.v1.Ranking"):
        response = api.check(protos.health.HealthCheckRequest(service=service), timeout=30)
        assert response.status == response.SERVING
    assert failure(api.check, protos.health.HealthCheckRequest(service="other")).code() == Code.NOT_FOUND


@pytest.mark.parametrize("version", ["v1", "v1alpha"])
def test_reflection_shows_the_public_api_alone(api, protos, version):
    call = api.channel.stream_stream(f"/grpc.reflection.{version}.ServerReflection/ServerReflectionInfo",
                                     serialize, protos.reflection.ServerReflectionResponse.FromString)
    ask = protos.reflection.ServerReflectionRequest
    listed, found, hidden = call(iter([ask(list_services=""),
                                       ask(file_containing_symbol="tariff.v1.Ranking.Rank"),
                                       ask(file_containing_symbol="tariff.wire.Message")]), timeout=30)
    assert "tariff.v1.Ranking" in [service.name for service in listed.list_services_response.service]
    [encoded] = found.file_descriptor_response.file_descriptor_proto
    file = descriptor_pb2.FileDescriptorProto.FromString(encoded)
    assert [method.name for method in file.service[0].method] == ["Rank", "RankStream"]
    assert hidden.error_response.error_code == Code.NOT_FOUND.value[0]


def test_reflection_answers_for_a_symbol_of_very_many_parts(api, protos):
    call = api.channel.stream_stream("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
                                     serialize, protos.reflection.ServerReflectionResponse.FromString)
    ask = protos.reflection.ServerReflectionRequest(file_containing_symbol="a." * 500_000)
    [response] = call(iter([ask]), timeout=30)
    assert response.error_response.error_code == Code.NOT_FOUND.value[0]


def test_with_tls_only_clients_and_operators_get_in(protos, fleet):
    node = start_gateway(fleet, 12000, "--tls")

    def connect(name):
        files = ["ca.crt", f"{name}.key", f"{name}.crt"] if name else ["ca.crt"]
        contents = [(fleet.certs / file).read_bytes() for file in files]
        return Api(protos, node.address, grpc.ssl_channel_credentials(*contents))

    for api in map(connect, ["client", "operator"]):
        assert api.rank(api.request(), timeout=30).HasField("answer")
    for api in [*map(connect, ["host", "store-client", None]), Api(protos, node.address)]:
        assert failure(api.rank, api.request()).code() == Code.UNAVAILABLE


def test_behind_the_proxy_every_call_is_answered_in_time_while_a_gateway_is_paused(protos, fleet, proxy):
    api = Api(protos, proxy.address)
    for gateway in fleet.find("gateway"):
        calls = [api.rank.future(api.request(number), timeout=2) for number in range(1, 11)]
        gateway.send_signal(signal.SIGSTOP)
        try:
            calls += [api.rank.future(api.request(number), timeout=2) for number in range(11, 21)]
            streamed = list(api.stream((api.request(number) for number in range(21, 31)), timeout=2))
            responses = [call.result() for call in calls] + streamed
        finally:
            gateway.send_signal(signal.SIGCONT)
        assert sorted(one.request_id for one in responses if one.HasField("answer")) == list(range(1, 31))
        assert Api(protos, gateway.address).rank(api.request(), timeout=30).HasField("answer")


def test_calls_that_expired_during_a_pause_are_refused_and_later_ones_answered(api, fleet, proxy):
    node = next(node for node in [*fleet.find("gateway"), proxy] if node.address == api.address)
    assert api.rank(api.request(), timeout=30).HasField("answer")
    node.send_signal(signal.SIGSTOP)
    try:
        calls = [api.rank.future(api.request(number, time_left_us=300_000)) for number in range(1, 21)]
        time.sleep(1)
    finally:
        node.send_signal(signal.SIGCONT)
    assert all(call.result(timeout=30).HasField("refusal") for call in calls)
    assert api.rank(api.request(), timeout=30).HasField("answer")


def test_the_proxy_gives_a_report_its_own_time(protos, fleet):
    node = start_proxy(fleet, 12110)
    api = Api(protos, node.address)
    wait_for(lambda: api.rank(api.request(), timeout=30).HasField("answer"))
    node.send_signal(signal.SIGSTOP)
    try:
        call = api.rank.future(api.request(report={"outcomes": [{"receipt": b"x"}]}), timeout=30)
        time.sleep(2.5)  # over the policy's deadline
    finally:
        node.send_signal(signal.SIGCONT)
    assert call.result().reported.rejected == 1
    node.stop()


def test_a_large_payload_reaches_the_ranker_as_it_was_sent(api):
    # The stand-in returns a hash, and each copy is encrypted under a key of its own.
    payloads = [bytes(50_000), bytes(50_000), b"x" * 50_000]
    hashes = [api.rank(api.request(payload=payload), timeout=30).answer.payload for payload in payloads]
    assert hashes[0] == hashes[1] != hashes[2]


def test_a_ping_gets_a_pulse_with_the_policys_deadline(api):
    [response] = api.stream(iter([api.request(5, ping=True)]), timeout=30)
    assert response.tag == 5 and response.pulse.serving and response.pulse.deadline_us == 2_000_000


@pytest.mark.parametrize("start, port", [(start_gateway, 12001), (start_proxy, 12101)])
def test_sigterm_tells_watchers_and_answers_what_is_in_flight(protos, fleet, start, port):
    node = start(fleet, port)
    api, ended = Api(protos, node.address), threading.Event()
    statuses = api.watch(protos.health.HealthCheckRequest(), timeout=60)
    assert next(statuses).status == protos.health.HealthCheckResponse.SERVING

    def requests():
        yield from (api.request(number) for number in range(1, 11))
        ended.wait()

    responses = api.stream(requests(), timeout=60)
    answers = [next(responses)]
    node.send_signal(signal.SIGTERM)
    assert next(statuses).status == protos.health.HealthCheckResponse.NOT_SERVING
    answers += [next(responses) for _ in range(9)]
    ended.set()
    assert all(one.HasField("answer") for one in answers)
    node.stop(0)


@pytest.mark.parametrize("start, port", [(start_gateway, 12002), (start_proxy, 12102)])
def test_sigterm_ends_a_busy_stream_with_a_response_to_all_that_was_read(protos, fleet, start, port):
    node = start(fleet, port)
    api = Api(protos, node.address)

    def requests():
        for number in itertools.count(1):
            yield api.request(number)
            time.sleep(0.02)

    responses = []
    with pytest.raises(grpc.RpcError) as ended:
        for response in api.stream(requests(), timeout=60):
            responses.append(response)
            if len(responses) == 1:
                node.send_signal(signal.SIGTERM)
    assert ended.value.code() == Code.UNAVAILABLE and "drained" in ended.value.details()
    assert sorted(one.tag for one in responses) == list(range(1, responses[-1].received + 1))
    node.stop(0)


def test_a_proxy_that_has_no_policy_refuses_at_once(protos, fleet):
    address, nowhere = f"{fleet.ip}:12103", f"{fleet.ip}:12104"
    node = dataclasses.replace(fleet.find("gateway")[0], name="lone", kind="extra",
                               log=str(fleet.folder / "lone.log"),
                               command=[TARIFF, "proxy", "--listen", address, "--gateways", nowhere])
    fleet.start(node, wait=False)
    wait_for(lambda: "serving gRPC" in Path(node.log).read_text())
    api = Api(protos, address)

    def seconds(**options):
        began = time.monotonic()
        assert api.rank(api.request(), **options).HasField("refusal")
        return time.monotonic() - began

    assert min(seconds() for _ in range(5)) < 0.05
    assert min(seconds(timeout=30) for _ in range(5)) < 0.05
    node.stop()


def test_the_proxy_drops_the_request_of_a_cancelled_call(protos, fleet):
    gateway = start_gateway(fleet, 12005)
    address, http = f"{fleet.ip}:12105", f"{fleet.ip}:12106"
    node = dataclasses.replace(gateway, name="near", http=http, log=str(fleet.folder / "near.log"),
                               command=[TARIFF, "proxy", "--listen", address, "--http", http, "--no-discover",
                                        "--gateways", gateway.address])
    fleet.start(node)
    gateway.stop()
    api = Api(protos, address)

    def outlives_its_call():
        call = api.rank.future(api.request(), timeout=30)
        wait_for(lambda: call.done() or "tariff_open_requests 1" in node.get())
        call.cancel()
        time.sleep(0.2)
        is_open = "tariff_open_requests 1" in node.get()
        wait_for(lambda: "tariff_open_requests 0" in node.get())
        return is_open

    assert not all(outlives_its_call() for _ in range(5))
    node.stop()


@pytest.mark.skipif(not STANDARD_PROTOS.exists(), reason="needs Debian 12's grpc-proto")
@pytest.mark.parametrize("name", ["health", "reflection"])
def test_the_standard_services_are_defined_as_grpc_defines_them(name):
    def definitions(folder):
        command = ["protoc", f"-I{folder}", "-o/dev/stdout", f"{name}.proto"]
        printed = subprocess.run(command, capture_output=True, check=True).stdout
        file = descriptor_pb2.FileDescriptorSet.FromString(printed).file[0]
        return list(file.message_type), list(file.service)

    assert definitions(ROOT / "proto/grpc") == definitions(STANDARD_PROTOS / name / "v1")


def test_a_gateway_on_three_threads_is_one_gateway_and_drains_them_all(protos, fleet):
    first, address, http = fleet.find("gateway")[0], f"{fleet.ip}:12400", f"{fleet.ip}:12401"
    command = [TARIFF, "gateway", "--region", "east", "--number", 40, "--model", "fennel", "--threads", 3,
               "--coordinators", ",".join(fleet.addresses("coordinator")), "--certs", fleet.certs,
               "--listen", address, "--http", http]
    node = dataclasses.replace(first, name="threads", kind="threads", address=address, http=http,
                               log=str(fleet.folder / "threads.log"), command=command)
    fleet.start(node)
    wait_for(lambda: "tariff_threads 3" in node.get(), "three threads")
    apis = [Api(protos, address, own_connection=True) for _ in range(3)]
    for number, api in enumerate(apis * 2):
        assert api.rank(api.request(number), timeout=30).HasField("answer")
    wanted = {"tariff_gateway_answers_total 6", "tariff_grpc_connections 1",
              'tariff_grpc_connections{thread="1"} 1', 'tariff_grpc_connections{thread="2"} 1'}
    wait_for(lambda: wanted <= set(node.get().splitlines()), "a connection on each thread, and all answers")

    ended = threading.Event()
    streams = [api.stream(itertools.chain([api.request()], iter(ended.wait, True)), timeout=60)
               for api in apis]
    assert all(next(stream).HasField("answer") for stream in streams)
    node.stop(signal.SIGTERM)
    assert all("drained" in stream.details() for stream in streams)
    ended.set()
    log = Path(node.log).read_text()
    assert "before the drain is complete" not in log and "same identity" not in log


def test_the_fleet_of_make_run_ranks_for_two_products(protos, make_fleet):
    api = Api(protos, make_fleet(None).find("gateway")[0].address)

    def answered(product):
        response = api.rank(api.request(product=product, explain=True), timeout=30)
        return response.HasField("answer") and response.answer

    feed, ads = (wait_for(lambda: answered(product), "an answer") for product in ("", "ads"))
    assert (feed.explanation.product, ads.explanation.product) == ("default", "ads")
    assert len(ads.items) == len(feed.items) and ads.items != feed.items
    error = failure(api.rank, api.request(product="adds"))
    assert error.code() == Code.INVALID_ARGUMENT and "adds" in error.details()
