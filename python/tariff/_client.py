"""Clients of a gateway or a proxy."""

import os
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Coroutine, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Generic, TypeVar

import grpc
import numpy as np
from numpy.typing import ArrayLike, NDArray

from tariff._arrays import as_array, to_array, write_values
from tariff._errors import BadRequest, Refused
from tariff.v1 import ranking_pb2
from tariff.v1.ranking_pb2 import Candidates, Outcomes, RankRequest, RankResponse, Refusal, Reported

METHOD = "/tariff.v1.Ranking/Rank"
MOST_REQUEST_BYTES = 1 << 20
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # gRPC's own waits grow to two minutes, long after a gateway is back.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A new client would otherwise inherit such a wait from one that has just closed.
    ("grpc.use_local_subchannel_pool", 1),
    # As with Tariff's other clients, $http_proxy does not apply.
    ("grpc.enable_http_proxy", 0),
]

# Between two new channels to an address that cannot be reached.
REDIAL_S = 0.5
# gRPC takes a longer one for a deadline that has passed.
LONGEST_TIMEOUT_S = 1e8

T = TypeVar("T")
Ranked = TypeVar("Ranked")
Counted = TypeVar("Counted")


@dataclass(frozen=True, eq=False)
class Answer:
    items: NDArray[np.uint64]  # best first
    scores: NDArray[np.float32]
    depth: str
    warning: str
    message: ranking_pb2.Answer = field(repr=False)  # has the rest, such as `receipt` and `payload`


def _ids(given: ArrayLike) -> list[int]:
    # A list needs no detour through NumPy.
    if isinstance(given, list):
        return given
    ids = as_array("ids", given)
    if ids.ndim != 1 or (ids.size and ids.dtype.kind not in "iu"):
        raise BadRequest(f"ids must be one row of whole numbers, and are {ids.dtype} of shape {ids.shape}")
    return list(ids.tolist())


def _fill(candidates: Candidates, ids: ArrayLike, features: Mapping[str, ArrayLike],
          context: Mapping[str, ArrayLike]) -> None:
    candidates.SetInParent()
    listed = _ids(ids)
    try:
        candidates.ids.extend(listed)
    except (TypeError, ValueError) as error:
        raise BadRequest(f"ids must be whole numbers from 0 to 2**64 - 1: {error}") from None
    for name, given in features.items():
        array = as_array(name, given)
        # The wire has no shapes, so nothing later could tell that a feature is transposed.
        if array.shape[:1] != (len(listed),):
            raise BadRequest(f"the feature '{name}' has the shape {array.shape}, "
                             f"and needs a row for each of {len(listed)} ids")
        write_values(name, array, candidates.features[name])
    for name, given in context.items():
        write_values(name, as_array(name, given), candidates.context[name])


def _encode(request: RankRequest) -> bytes:
    body: bytes = request.SerializeToString()
    if len(body) > MOST_REQUEST_BYTES:
        raise BadRequest(f"the request has {len(body):,} bytes, and the limit is {MOST_REQUEST_BYTES:,}")
    return body


def _check(response: RankResponse) -> RankResponse:
    if response.HasField("refusal"):
        number = response.refusal.reason
        reason = Refusal.Reason.Name(number if number in Refusal.Reason.values() else 0)
        raise Refused(reason, "see docs/runbook.md#tariffrefusing")
    return response


def _answer(response: RankResponse) -> Answer:
    answer = response.answer
    return Answer(to_array(answer.items, np.uint64), to_array(answer.scores, np.float32), answer.depth,
                  answer.warning, answer)


def _reported(response: RankResponse) -> Reported:
    return response.reported


def _read_credentials(certs: str | os.PathLike[str]) -> grpc.ChannelCredentials:
    return grpc.ssl_channel_credentials(
        *(Path(certs, name).read_bytes() for name in ("ca.crt", "client.key", "client.crt")))


class _Channel:
    """A gRPC channel, and how many calls are under way on it."""

    def __init__(self, channel: Any) -> None:
        self.close = channel.close
        self._method = channel.unary_unary(METHOD, None, RankResponse.FromString)
        self.opened = time.monotonic()
        self.calls = 0

    def send(self, body: bytes, timeout: float) -> Any:
        return self._method(body, timeout=min(timeout, LONGEST_TIMEOUT_S))


class _Caller(ABC, Generic[Ranked, Counted]):
    def __init__(self, address: str, *, certs: str | os.PathLike[str] | None = None,
                 server_name: str = "router.tariff", timeout: float = 1.0) -> None:
        """Connects on the first call, to the gateway or proxy at HOST:PORT.

        With `certs`, a folder with ca.crt, client.crt and client.key, it uses mutual TLS, and expects
        `server_name` in the gateway's certificate. `timeout` is the default for calls, in seconds.
        """
        self._address, self._timeout = address, timeout
        self._options: list[tuple[str, int | str]] = [*CHANNEL_OPTIONS]
        self._certs = certs
        self._credentials = None
        if certs is not None:
            self._credentials = _read_credentials(certs)
            self._options.append(("grpc.ssl_target_name_override", server_name))
        self._channel: _Channel | None = None
        self._connecting = threading.Lock()

    def rank(self, ids: ArrayLike | None = None, features: Mapping[str, ArrayLike] | None = None,
             context: Mapping[str, ArrayLike] | None = None, *, value: float = 1.0,
             request_features: ArrayLike = (), timeout: float | None = None, **fields: Any) -> Ranked:
        """Ranks `ids`, which list the most promising first. Raises Refused or BadRequest.

        Each of `features` has a row for each id, and all ids share `context`. `request_features` is
        RankRequest.features, and `fields` are its others, such as user_id, product and answer_items.
        """
        try:
            request = RankRequest(value=value, features=np.ravel(request_features).tolist(), **fields)
        except ValueError as error:
            raise BadRequest(str(error)) from None
        if ids is not None:
            _fill(request.candidates, ids, features or {}, context or {})
        elif features or context:
            raise BadRequest("features and context need ids")
        return self._rank(_encode(request), self._timeout if timeout is None else timeout)

    def report(self, outcomes: Iterable[tuple[bytes, float]]) -> Counted:
        """Tells the fleet how good answers were, as pairs of a receipt and a quality."""
        listed = [Outcomes.Outcome(receipt=receipt, quality=quality) for receipt, quality in outcomes]
        return self._report(_encode(RankRequest(report=Outcomes(outcomes=listed))))

    @abstractmethod
    def _rank(self, body: bytes, timeout: float) -> Ranked: ...

    @abstractmethod
    def _report(self, body: bytes) -> Counted: ...

    def _begin(self, api: Any) -> _Channel:
        """Returns the channel for a call with `api`, which is grpc or grpc.aio."""
        with self._connecting:
            if self._channel is None and self._certs is None:
                self._channel = _Channel(api.insecure_channel(self._address, self._options))
            elif self._channel is None:
                # They may have been renewed, or be in the middle of that.
                with suppress(OSError):
                    self._credentials = _read_credentials(self._certs or "")
                self._channel = _Channel(api.secure_channel(self._address, self._credentials, self._options))
            self._channel.calls += 1
            return self._channel

    def _end(self, channel: _Channel, code: grpc.StatusCode | None) -> bool:
        """Returns whether the channel is now to be closed.

        One that is down is replaced, since older releases of gRPC attend to it only every 5 s.
        """
        with self._connecting:
            channel.calls -= 1
            down = code == grpc.StatusCode.UNAVAILABLE and time.monotonic() > channel.opened + REDIAL_S
            if down and channel is self._channel:
                self._channel = None
            return channel is not self._channel and not channel.calls

    def _failure(self, error: grpc.RpcError) -> Exception:
        if error.code() == grpc.StatusCode.INVALID_ARGUMENT:
            return BadRequest(error.details())
        reason = "TOO_MANY_REQUESTS" if error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED else "UNREACHABLE"
        how = "in plaintext" if self._credentials is None else "over TLS"
        return Refused(reason, f"{self._address}, {how}: {error.code().name}: {error.details()}")


class Client(_Caller[Answer, Reported]):
    """A client that blocks. Threads may share one, but no process may fork after its first call."""

    def close(self) -> None:
        if self._channel is not None:
            self._channel.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _rank(self, body: bytes, timeout: float) -> Answer:
        return self._call(body, timeout, _answer)

    def _report(self, body: bytes) -> Reported:
        return self._call(body, self._timeout, _reported)

    def _call(self, body: bytes, timeout: float, read: Callable[[RankResponse], T]) -> T:
        channel, code = self._begin(grpc), None
        try:
            return read(_check(channel.send(body, timeout)))
        except grpc.RpcError as error:
            code = error.code()
            raise self._failure(error) from None
        finally:
            if self._end(channel, code):
                channel.close()


class AsyncClient(_Caller[Coroutine[Any, Any, Answer], Coroutine[Any, Any, Reported]]):
    """A client whose calls are awaited. It belongs to the event loop of its first call."""

    async def close(self) -> None:
        if self._channel is not None:
            await self._channel.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _rank(self, body: bytes, timeout: float) -> Answer:
        return await self._call(body, timeout, _answer)

    async def _report(self, body: bytes) -> Reported:
        return await self._call(body, self._timeout, _reported)

    async def _call(self, body: bytes, timeout: float, read: Callable[[RankResponse], T]) -> T:
        channel, code = self._begin(grpc.aio), None
        try:
            return read(_check(await channel.send(body, timeout)))
        except grpc.RpcError as error:
            code = error.code()
            raise self._failure(error) from None
        finally:
            if self._end(channel, code):
                await channel.close()
