"""Makes the calls that a host would, without one."""

import numpy as np
from tariff.v1.ranker_pb2 import ScoreCall, ScoreRequest
from tariff.v1.ranking_pb2 import Values

INVALID_ARGUMENT, INTERNAL = 3, 13


def values(lists):
    def one(given):
        array = np.ravel(given)
        return Values(**{{"f": "floats", "i": "ints", "U": "strings"}[array.dtype.kind]: array.tolist()})

    return {name: it if isinstance(it, Values) else one(it) for name, it in lists.items()}


def asked(ids, features=None, context=None, /, **fields):
    candidates = {"ids": ids, "features": values(features or {}), "context": values(context or {})}
    return ScoreRequest(scorer="model", items={"ids": ids}, request={"candidates": candidates, **fields})


def score(scorer, *requests):
    """Returns each request's scores, or its error's code and text."""
    responses = scorer.score(ScoreCall(requests=requests)).responses
    for request, response in zip(requests, responses, strict=True):
        assert response.error_code or response.ids == request.items.ids
    return [(it.error_code, it.error) if it.error_code else list(it.scores or it.double_scores)
            for it in responses]
