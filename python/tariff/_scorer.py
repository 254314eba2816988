"""Scores the requests of a call together, so that none can spoil another's answer."""

import logging
import math
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import grpc
import numpy as np

from tariff._arrays import Array, write_reals
from tariff._audit import Audit
from tariff._errors import BadModel, BadRequest, DeviceLost
from tariff._inputs import Input
from tariff._layout import Layout, Part
from tariff._trials import Trials, cause
from tariff.v1.ranker_pb2 import ScoreCall, ScoreCallResponse, ScoreRequest, ScoreResponse

LOG = logging.getLogger("tariff")
LOG_PERIOD_S = 1
MOST_ERROR_LETTERS = 1000


@dataclass
class Result:
    """What becomes of one request of a call."""

    scores: Array
    error: Exception | None = None
    retries_s: float = 0  # the time of the further runs that it caused


class Scorer:
    """A model that takes NumPy arrays by the names of `inputs`, and returns a score for each item.

    `listwise` says whether an item's score may depend on the other items. If not, lists are split and
    joined into runs of at most `batch_items`. `rounding` is how far that may move a score, as a share of
    the largest; a server checks this at its start, and on a sample of requests.
    """

    def __init__(self, model: Callable[..., Any], inputs: Mapping[str, Input], *, listwise: bool,
                 batch_items: int = 4096, rounding: float = 1e-4) -> None:
        if batch_items < 1:
            raise BadModel("batch_items must be at least 1")
        self.listwise, self.batch_items = listwise, batch_items
        self._model = model
        self._layout = Layout(inputs, listwise, batch_items)
        self._trials = Trials(self._layout, self._scores, rounding)
        self._sample = self._trials.sample()
        self._audit: Audit | None = None
        self._logged = -math.inf
        self._uncharged_s = 0.0

    def prepare(self) -> None:
        """Checks the declaration and warms the model up, or raises BadModel."""
        self._audit = self._trials.run_all()

    def makeup(self) -> object:
        """All that decides its scores."""
        checks_and_clocks = ("_trials", "_sample", "_audit", "_logged", "_uncharged_s")
        return type(self), {name: it for name, it in vars(self).items() if name not in checks_and_clocks}

    def score(self, call: ScoreCall) -> ScoreCallResponse:
        """Answers a host's call. One thread at a time may call this."""
        began = self._clock()
        results = [Result(np.zeros(len(asked.items.ids), np.float32)) for asked in call.requests]
        parts = []
        for place, (asked, result) in enumerate(zip(call.requests, results)):
            try:
                if asked.HasField("positions"):
                    raise BadRequest("the request has no candidates")
                if result.scores.size:
                    parts += self._layout.read(asked.request, result.scores.size, place)
            except (BadRequest, BadModel) as error:
                result.error = error
        for run in self._layout.runs(parts):
            if (failure := self._attempt(run, results)) is not None:
                retried = self._clock()
                self._find_cause(run, failure, results)
                # The host would otherwise take the retries for what all these requests' items cost.
                failed = [results[part.request] for part in run if results[part.request].error]
                for result in failed:
                    result.retries_s += (self._clock() - retried) / len(failed)
        reply = ScoreCallResponse()
        for asked, result in zip(call.requests, results):
            self._respond(asked, result, reply.responses.add())
        reply.took_us = max(1, round((self._clock() - began) * 1e6))
        return reply

    def _run(self, arguments: dict[str, Array]) -> tuple[Array, float | None]:
        """Returns the model's output, and the seconds that it took by a device's own clock."""
        output = self._model(**arguments)
        if not isinstance(output, np.ndarray) or output.dtype.kind != "f" or output.itemsize > 8:
            raise not_scores(output)
        return output, None

    def _clock(self) -> float:
        """Seconds by the wall clock, except that a run on a device counts by the device's."""
        return time.perf_counter() - self._uncharged_s

    def _scores(self, parts: Sequence[Part]) -> list[Array]:
        arguments = self._layout.join(parts)
        began = time.perf_counter()
        output, device_s = self._run(arguments)
        if device_s is not None:
            self._uncharged_s += time.perf_counter() - began - device_s
        # This copies, since a model may use its output's memory again.
        scores = self._layout.split(parts, output.astype(np.promote_types(output.dtype, np.float32)))
        if np.isnan(output).any() and any(np.isnan(it).any() for it in scores):
            raise BadModel("the model gave an item the score NaN")
        return scores

    def _attempt(self, run: list[Part], results: list[Result]) -> Exception | None:
        """Fills in the scores of all of the run's parts, or of none."""
        try:
            scores = self._scores(run)
            if self._audit and run[0] is not self._sample:
                self._audit.check(run, scores)
        except DeviceLost:
            raise
        except Exception as error:
            return error
        for part, own in zip(run, scores):
            result = results[part.request]
            if own.itemsize > result.scores.itemsize:
                result.scores = result.scores.astype(own.dtype)
            result.scores[part.first:part.first + part.items] = own
        return None

    def _find_cause(self, run: list[Part], failure: Exception, results: list[Result]) -> None:
        """Halves a failed run. A request is blamed only if it fails alone just after made-up items passed."""
        if self._attempt([self._sample], [Result(np.zeros(self._sample.items))]) is not None:
            for part in run:
                results[part.request].error = failure
        elif len(run) > 1:
            for half in (run[:len(run) // 2], run[len(run) // 2:]):
                if (again := self._attempt(half, results)) is not None:
                    self._find_cause(half, again, results)
        elif (again := self._attempt(run, results)) is not None:
            results[run[0].request].error = blamed = BadRequest(cause(again))
            blamed.__cause__ = again

    def _respond(self, asked: ScoreRequest, result: Result, response: ScoreResponse) -> None:
        error = result.error
        if error is None:
            response.MergeFromString(asked.items.SerializeToString())  # Both have `ids` as field 1.
            if result.scores.dtype == np.float32:
                write_reals(response, ScoreResponse.SCORES_FIELD_NUMBER, result.scores, "<f4")
            else:
                write_reals(response, ScoreResponse.DOUBLE_SCORES_FIELD_NUMBER, result.scores, "<f8")
            return
        blamed = isinstance(error, BadRequest)
        code = grpc.StatusCode.INVALID_ARGUMENT if blamed else grpc.StatusCode.INTERNAL
        text = f"scorer '{asked.scorer}': {error if blamed else cause(error)}"
        response.error_code = code.value[0]
        response.error = text[:MOST_ERROR_LETTERS].encode(errors="replace").decode()
        response.took_us = round(result.retries_s * 1e6)
        # A caller hears only of its baseline's errors.
        if time.monotonic() - self._logged > LOG_PERIOD_S:
            self._logged = time.monotonic()
            LOG.warning("%s", response.error, exc_info=error.__cause__ if blamed else error)


def not_scores(output: object) -> BadModel:
    kind = getattr(output, "dtype", type(output).__name__)
    return BadModel(f"the model returned {kind}, and must return one array of reals, of up to 64 bits")
