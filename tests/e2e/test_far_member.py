"""A store member that is further from the others than they are from each other."""

import asyncio
import threading
import time
from contextlib import closing, contextmanager, suppress

from by_hand import ByHand
from harness import loopback_address

PORTS = (7400, 7401, 7402)
PEER_PORT = 7401
DELAY_S = 0.05
# etcd's own retry comes after 5 s and two election timeouts.
ETCDS_RETRY_S = 6.2


async def copy(reader, writer, delay_s):
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(delay_s, writer.write, data)
    loop.call_later(delay_s, writer.close)


@contextmanager
def far_away(front, back):
    """Passes connections to `front` on to `back`, whose words to its peers then come late."""

    async def forward(reader, writer):
        port = writer.get_extra_info("sockname")[1]
        try:
            answers, questions = await asyncio.open_connection(back, port)
        except OSError:
            return writer.close()
        await asyncio.gather(copy(reader, questions, 0), copy(answers, writer, DELAY_S * (port == PEER_PORT)))

    async def serve():
        servers = [await asyncio.start_server(forward, front, port) for port in PORTS]
        await asyncio.to_thread(done.wait)
        for server in servers:
            server.close()

    done = threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[serve()])
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_a_far_member_serves_soon_after_it_has_rejoined(tmp_path):
    *ips, hidden = (loopback_address() for _ in range(4))
    with far_away(ips[2], hidden), closing(ByHand(tmp_path, certs=tmp_path / "certs")) as fleet:
        fleet.tariff("certs", fleet.certs, "--hosts", ",".join(ips))
        members = [f"{ip}:{PORTS[0]}" for ip in ips]

        def start(index, *flags):
            place = ["--listen", members[index], "--members", ",".join(members)]
            fleet.start(str(index), "store", "run", *place, "--data", tmp_path / str(index), *flags)

        start(0, "--new")
        start(1, "--new")
        start(2, "--new", "--bind", hidden)
        for name in "012":
            fleet.await_log(name, "ready\n")
        for _ in range(2):
            fleet.stop("2")
            start(2, "--bind", hidden)
            fleet.await_log("2", "current, and voting")
            voted = time.monotonic()
            fleet.await_log("2", "ready\n")
            assert time.monotonic() - voted < ETCDS_RETRY_S * 0.7
