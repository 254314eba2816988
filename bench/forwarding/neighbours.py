"""What one caller gets from a gateway while other callers misbehave.

The bystander sends 200 unary calls a second, and scoring is all but free.
Run from the root: PYTHONPATH=tests/e2e python3 bench/forwarding/neighbours.py [NEIGHBOUR...]
"""

import contextlib
import json
import re
import resource
import selectors
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness import Fleet, popen
from run import SCENARIO, TOOLS

SECONDS = 4
Connect = Callable[[], socket.socket]
# A neighbour gets ready, yields, and then misbehaves while the bystander is measured.
Neighbour = Callable[[Connect], Iterator[None]]


def frame(kind: int, flags: int, stream: int, body: bytes = b"") -> bytes:
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def opening(stream: int) -> bytes:
    path = b"/tariff.v1.Ranking/RankStream"
    return frame(1, 4, stream, b"\x83\x86\x01\x01x\x04%c%s\x0f\x10\x10application/grpc" % (len(path), path))


def message(body: bytes) -> bytes:
    return struct.pack(">BI", 0, len(body)) + body


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(4, 1, 0)
OPEN_WINDOWS = frame(4, 0, 0, struct.pack(">HI", 4, 2**31 - 1)) + frame(8, 0, 0, struct.pack(">I", 2**30))
PING = message(b"\x68\x01")
# It lacks features, so it costs the gateway an error and the hosts nothing.
MALFORMED = message(b"\x1a\x04feed")


def pour(links: list[socket.socket], chunk: Callable[[int], bytes]) -> None:
    """Sends each link chunk(0), chunk(1) and so on as fast as it takes them, and discards what comes back."""
    selector = selectors.DefaultSelector()
    for link in links:
        link.setblocking(False)
        selector.register(link, selectors.EVENT_READ | selectors.EVENT_WRITE, [0, b""])
    end = time.monotonic() + SECONDS
    while time.monotonic() < end:
        for key, events in selector.select(0.1):
            link, (count, rest) = key.fileobj, key.data  # type: ignore[assignment]
            try:
                if events & selectors.EVENT_READ:
                    link.recv(1 << 20)
                if events & selectors.EVENT_WRITE:
                    count, rest = (count, rest) if rest else (count + 1, chunk(count))
                    key.data[:] = count, rest[link.send(rest):]
            except OSError:
                selector.unregister(link)


def nobody(connect: Connect) -> Iterator[None]:
    yield


def closing(connect: Connect) -> Iterator[None]:
    """15,000 connections with a stream each close at once."""
    links = []
    for count in range(15_000):
        links.append(connect())
        links[-1].sendall(PREFACE + opening(1) + frame(0, 0, 1, PING))
        if count % 500 == 0:
            links[-1].recv(1)
    links[-1].recv(1)
    yield
    time.sleep(1)
    links.clear()


def flooding(connect: Connect) -> Iterator[None]:
    """30 connections send requests as fast as the gateway reads them."""
    links, requests = [connect() for _ in range(30)], frame(0, 0, 1, MALFORMED * 1400)
    yield
    pour(links, lambda count: requests if count else PREFACE + OPEN_WINDOWS + opening(1))


def deaf(connect: Connect) -> Iterator[None]:
    """The same, and no response is ever read."""
    links, requests = [connect() for _ in range(30)], frame(0, 0, 1, MALFORMED * 1400)
    yield
    pour(links, lambda count: requests if count else PREFACE + opening(1))


def uploading(connect: Connect) -> Iterator[None]:
    """30 connections each leave 50 uploads of a megabyte unfinished."""
    def upload(count: int) -> bytes:
        stream = 2 * count - 1
        start = opening(stream) + frame(0, 0, stream, struct.pack(">BI", 0, 1_040_000))
        return start + frame(0, 0, stream, bytes(16_000)) * 64

    links = [connect() for _ in range(30)]
    yield
    pour(links, lambda count: PREFACE if count == 0 else upload(count) if count <= 50 else b"")


def measure(neighbour: Neighbour, folder: Path) -> str:
    with contextlib.closing(Fleet(folder, SCENARIO.format(hosts=2, lanes=1, speed=100))) as fleet:
        fleet.tariff("pin", "200_none")
        gateway = fleet.find("gateway")[0]
        host, port = gateway.address.split(":")
        steps = neighbour(lambda: socket.create_connection((host, int(port))))
        next(steps)
        command = [TOOLS / "rank-load", "--target", gateway.address, "--rate", 200, "--seconds", SECONDS,
                   "--connections", 1]
        bystander = popen(command, stdout=subprocess.PIPE)
        time.sleep(1)
        next(steps, None)
        got = json.loads(bystander.communicate()[0])
        peak_kb = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{gateway.pid}/status").read_text())[0]
    return (f"unanswered {got['sent'] - got['answered']} of {got['sent']}, "
            f"p50 {got['p50_us'] / 1000:.1f} ms, p99 {got['p99_us'] / 1000:.1f} ms, "
            f"gateway's peak {int(peak_kb) >> 10} MiB")


def main() -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    neighbours = {one.__name__: one for one in (nobody, closing, flooding, deaf, uploading)}
    for name in sys.argv[1:] or neighbours:
        with tempfile.TemporaryDirectory() as folder:
            print(f"{name:10}", measure(neighbours[name], Path(folder)), flush=True)


if __name__ == "__main__":
    main()
