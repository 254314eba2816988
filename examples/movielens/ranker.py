"""Serves trained scorers as tariff.v1.Ranker. A request's payload is the movies seen, as 16-bit numbers."""

import argparse
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import numpy as np
from tariff.v1 import ranker_pb2

from model import ANSWER_ITEMS, SCORERS, Model, Movies

# A call of the large trees costs as much as a hundred of their items, so requests had better share it.
BATCH_ITEMS = 4000


class Ranker:
    def __init__(self, model: Model) -> None:
        self._model = model

    def describe(self, _call: ranker_pb2.DescribeRequest, _context: grpc.ServicerContext) -> object:
        return ranker_pb2.DescribeResponse(
            scorers=SCORERS, answer_items=ANSWER_ITEMS, streams=True, batch_items=BATCH_ITEMS
        )

    def stream(self, calls: Iterator[ranker_pb2.ScoreCall], _context: grpc.ServicerContext) -> object:
        return map(self._score, calls)

    def _read(self, asked: ranker_pb2.ScoreRequest) -> tuple[Movies, Movies]:
        seen = np.frombuffer(asked.request.payload, "<u2").astype(np.int64)
        if not len(seen) or seen.max() >= len(self._model.catalogue.facts):
            raise ValueError("the payload must list known movies")
        if asked.HasField("items"):
            return seen, np.fromiter(asked.items.ids, np.int64)
        return seen, self._model.catalogue.retrieve(seen)[asked.positions.first:][: asked.positions.count]

    def _score(self, call: ranker_pb2.ScoreCall) -> ranker_pb2.ScoreCallResponse:
        began = time.thread_time()
        result = ranker_pb2.ScoreCallResponse()
        viewers, responses = [], []
        for asked in call.requests:
            response = result.responses.add()
            try:
                viewers.append(self._read(asked))
                responses.append(response)
            except ValueError as error:
                response.error_code, response.error = grpc.StatusCode.INVALID_ARGUMENT.value[0], str(error)
        scores = self._model.score(call.requests[0].scorer, viewers) if viewers else []
        for response, (_, movies), own in zip(responses, viewers, scores):
            response.ids.extend(movies.tolist())
            response.scores.extend(own.tolist())
        result.took_us = round((time.thread_time() - began) * 1e6)
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="the folder of a trained model")
    parser.add_argument("listen", help="HOST:PORT or unix:PATH")
    options = parser.parse_args()
    ranker = Ranker(Model.load(options.model))
    handlers = {
        "Describe": grpc.unary_unary_rpc_method_handler(
            ranker.describe, ranker_pb2.DescribeRequest.FromString, lambda r: r.SerializeToString()
        ),
        "ScoreStream": grpc.stream_stream_rpc_method_handler(
            ranker.stream, ranker_pb2.ScoreCall.FromString, lambda r: r.SerializeToString()
        ),
    }
    # A stream holds its thread, so Describe needs one more than there are lanes.
    server = grpc.server(ThreadPoolExecutor(2))
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("tariff.v1.Ranker", handlers)])
    server.add_insecure_port(options.listen)
    server.start()
    server.wait_for_termination()


if __name__ == "__main__":
    main()
