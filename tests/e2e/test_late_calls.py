"""Plain gRPC callers, whose time only their gateway keeps."""

import contextlib
import signal
import socket
import threading
import time

import grpc
import pytest

import test_grpc
from harness import Fleet
from known_bug import known_bug, promise

protos = test_grpc.protos
DEADLINE_S = 0.5
SCENARIO = f"""
seed = 1
duration_s = 3600
deadline_ms = {DEADLINE_S * 1000:.0f}
regions.east = {{ hosts = {{ gen2 = 1 }}, rate = 50 }}
"""


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    fleet = Fleet(tmp_path_factory.mktemp("fleet"), SCENARIO)
    yield fleet.find("gateway")[0]
    fleet.close()


@contextlib.contextmanager
def narrow_link(address, bytes_a_second):
    """Yields an address that leads to `address`, for one connection whose uploads are slow."""
    host, port = address.rsplit(":", 1)

    def pump(source, sink, seconds_a_byte):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                sink.sendall(data)
                time.sleep(len(data) * seconds_a_byte)

    def serve():
        with listener.accept()[0] as near, socket.create_connection((host, int(port))) as far:
            threading.Thread(target=pump, args=(far, near, 0), daemon=True).start()
            pump(near, far, 1 / bytes_a_second)

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"{host}:{listener.getsockname()[1]}"


def seconds_until_a_response(api, request):
    """The gRPC timeout is long, so that a late response can be seen."""
    began = time.monotonic()
    api.rank(request, timeout=60)
    return time.monotonic() - began


def connected(protos, address):
    api = test_grpc.Api(protos, address)
    grpc.channel_ready_future(api.channel).result(timeout=60)
    return api


@known_bug("a direct call is late while its gateway gets no processor", certain=False)
def test_a_direct_call_gets_a_response_in_time_though_its_gateway_stalls(protos, gateway):
    api = connected(protos, gateway.address)
    waking = threading.Timer(3 * DEADLINE_S, gateway.send_signal, [signal.SIGCONT])
    gateway.send_signal(signal.SIGSTOP)
    waking.start()
    taken = seconds_until_a_response(api, api.request())
    waking.join()
    promise(taken < DEADLINE_S, f"the response took {taken:.2f} s")


def test_a_large_call_whose_upload_queues_gets_a_response_in_time(protos, gateway):
    with narrow_link(gateway.address, bytes_a_second=128 << 10) as address:
        api = connected(protos, address)
        taken = seconds_until_a_response(api, api.request(payload=bytes(256 << 10)))
        api.channel.close()
    assert taken < 2 * DEADLINE_S
