"""Replaces a released fleet's nodes with today's."""

import os
import signal
from pathlib import Path

from harness import BIN, TARIFF, wait_for

RELEASED = Path(os.environ.get("TARIFF_RELEASED_BIN_DIR", f"{BIN.parent}-0.6.0/bin")) / "tariff"


def stop(nodes):
    for node in nodes:
        if node.pid:
            node.stop(signal.SIGTERM)
        node.pid = 0


def upgrade(fleet, nodes, wait=True, drained=None):
    """Stops all of them in this order, and then starts them in the reverse."""
    stop(nodes)
    for node in reversed(nodes):
        node.command[0] = BIN / Path(node.command[0]).name
        node.log += ".new"
        fleet.start(node, wait=False)
    for node in [node for node in nodes if wait and node is not drained]:
        wait_for(lambda: "ready" in Path(node.log).read_text().splitlines(), f"{node.name} to be ready")


def upgrade_control(fleet):
    for node in fleet.find("store") + fleet.find("coordinator"):
        upgrade(fleet, [node])
    fleet.program = TARIFF
