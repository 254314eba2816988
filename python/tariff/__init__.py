"""Calls a Tariff fleet, and serves models as its rankers. See docs/python.md.

`tariff.torch` serves PyTorch models, and `tariff.v1` has the protocol's messages.
"""

import pkgutil

from tariff._client import Answer, AsyncClient, Client
from tariff._errors import BadModel, BadRequest, DeviceLost, Refused
from tariff._inputs import Floats, Ints, Mask, Owner
from tariff._scorer import Scorer
from tariff._server import Server, serve

# A program may have generated further stubs of its own under `tariff`, such as ranking_pb2_grpc.
__path__ = pkgutil.extend_path(__path__, __name__)

__all__ = [
    "Answer", "AsyncClient", "BadModel", "BadRequest", "Client", "DeviceLost", "Floats", "Ints", "Mask",
    "Owner", "Refused", "Scorer", "Server", "serve",
]
