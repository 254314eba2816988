"""Serves tariff.v1.Ranker, for `tariff-host --ranker ADDRESS`."""

import errno
import gc
import ipaddress
import signal
import socket
import sys
import threading
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor

import grpc

from tariff._errors import BadModel, DeviceLost
from tariff._identity import identity_of
from tariff._scorer import Scorer
from tariff.v1.ranker_pb2 import DescribeResponse, ScoreCall, ScoreCallResponse

# Each of a host's lanes holds a stream, and so a thread. Threads start only as they are needed.
MOST_THREADS = 2048
GRACE_S = 5


class Server:
    """Checks and warms up `scorers`, and then serves them in the background.

    Their names are the policy's, or "PRODUCT/NAME". `address` is HOST:PORT on loopback, or unix:PATH.
    `answer_items` is the length of an answer whose request does not say.
    Rankers count as copies of one if their code and weights are seen to be equal. A stated `version`
    stands for both instead, and must change with either.
    """

    def __init__(self, scorers: Mapping[str, Scorer], address: str = "127.0.0.1:7500", *,
                 answer_items: int = 10, version: str | None = None) -> None:
        if not _is_local(address):
            raise ValueError(f"a ranker listens at HOST:PORT on loopback or at unix:PATH, not at {address}")
        if not scorers or answer_items < 1:
            raise ValueError("a ranker needs a scorer, and answer_items of at least 1")
        if any("*" in name for name in scorers):
            raise ValueError('a scorer is one model, so its name is "NAME" or "PRODUCT/NAME", without "*"')
        self._scorers = dict(scorers)
        self._lost: DeviceLost | None = None
        self._stopping = threading.Event()
        # Libraries keep handles and compiled kernels for each thread, so all runs take turns on a warm one.
        self._models = ThreadPoolExecutor(1, "tariff-models")
        for name, scorer in scorers.items():
            try:
                self._models.submit(scorer.prepare).result()
            except BadModel as error:
                raise BadModel(f"scorer '{name}': {error}") from error.__cause__
        described = DescribeResponse(
            scorers=list(scorers), answer_items=answer_items, streams=True,
            listwise_scorers=[name for name, it in scorers.items() if it.listwise],
            batch_items=max(it.batch_items for it in scorers.values()),
        )
        models = [it.makeup() for it in scorers.values()] if version is None else version
        self._identity = described.identity = identity_of(models, described.SerializeToString())
        description = described.SerializeToString()
        handler = grpc.method_handlers_generic_handler("tariff.v1.Ranker", {
            "Describe": grpc.unary_unary_rpc_method_handler(lambda _call, _context: description),
            "ScoreStream": grpc.stream_stream_rpc_method_handler(self._stream),
        })
        options = [("grpc.so_reuseport", 0), ("grpc.max_receive_message_length", -1)]
        self._server = grpc.server(ThreadPoolExecutor(MOST_THREADS), [handler], options=options)
        if _is_taken(address):
            raise RuntimeError(f"another ranker listens at {address}, so stop that first")
        port = self._server.add_insecure_port(address)
        self.address = address if address.startswith("unix:") else f"{address.rpartition(':')[0]}:{port}"
        self._server.start()

    def stop(self) -> None:
        """Makes `wait` return. A signal handler may call this."""
        self._stopping.set()

    def wait(self) -> None:
        """Serves until `stop`, and lets running calls end. Raises DeviceLost if that ended it."""
        self._stopping.wait()
        self._server.stop(GRACE_S).wait()
        self._models.shutdown(wait=False)
        if self._lost:
            raise self._lost

    def __enter__(self) -> "Server":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
        self.wait()

    def _stream(self, calls: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        for body in calls:
            try:
                yield self._models.submit(self._answer, body, context).result()
            except DeviceLost as error:
                self._lost = self._lost or error
                self.stop()
                context.abort(grpc.StatusCode.UNAVAILABLE, "the ranker has lost its device")

    def _answer(self, body: bytes, context: grpc.ServicerContext) -> bytes:
        # Calls that the host gave up behind a hung one would run outside its budget.
        if not context.is_active():
            return b""
        call = ScoreCall.FromString(body)
        name, product = call.requests[0].scorer, call.requests[0].request.product or "default"
        if scorer := self._scorers.get(f"{product}/{name}") or self._scorers.get(name):
            reply = scorer.score(call)
        else:
            reply = ScoreCallResponse()
            for _ in call.requests:
                reply.responses.add(error_code=grpc.StatusCode.UNIMPLEMENTED.value[0],
                                    error=f"this ranker has no scorer '{name}' for the product '{product}'")
        for response in reply.responses:
            response.identity = self._identity
        return bytes(reply.SerializeToString())


def serve(scorers: Mapping[str, Scorer], address: str = "127.0.0.1:7500", *, answer_items: int = 10,
          version: str | None = None) -> None:
    """Runs a Server as the program's main job, until SIGTERM or SIGINT."""
    # A full collection over all that PyTorch has imported takes longer than many deadlines.
    gc.collect()
    server = Server(scorers, address, answer_items=answer_items, version=version)
    gc.freeze()
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: server.stop())
    print(f"serving {', '.join(scorers)} at {server.address}", file=sys.stderr, flush=True)
    server.wait()


def _is_taken(address: str) -> bool:
    """gRPC deletes whatever socket lies at a path, both when it starts to listen there and when it stops."""
    if not address.startswith("unix:"):
        return False
    with socket.socket(socket.AF_UNIX) as probe:
        probe.setblocking(False)
        return probe.connect_ex(address.removeprefix("unix:")) in (0, errno.EAGAIN)


def _is_local(address: str) -> bool:
    host = address.rpartition(":")[0].strip("[]")
    try:
        return address.startswith("unix:") or host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
