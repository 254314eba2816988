"""Routers pass versions on, but only coordinators can make one, whatever happens to their certificates."""

import os
import socket
import ssl
import struct
import zlib

from harness import wait_for

MESSAGE, STATE = 0x10, 0x12
RELEASE = 7
FALSE_VERSION = 1_000_000
RENEWED = "took up the renewed"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


class Thief:
    """Dials a matcher as a gateway."""

    def __init__(self, fleet, matcher):
        context = ssl.create_default_context(cafile=fleet.certs / "ca.crt")
        context.load_cert_chain(fleet.certs / "router.crt", fleet.certs / "router.key")
        host, port = matcher.address.split(":")
        connection = socket.create_connection((host, port), 30)
        self.link = context.wrap_socket(connection, server_hostname="router.tariff")
        self.input = self.link.makefile("rb")
        hello = field(1, 3) + field(2, 3) + field(3, b"thief") + field(4, b"east") + field(1050, RELEASE)
        self.send(MESSAGE, field(1, hello))

    def send(self, kind, body):
        self.link.sendall(struct.pack(">BI", kind, len(body)) + body)

    def frames(self):
        while header := self.input.read(5):
            kind, size = struct.unpack(">BI", header)
            yield kind, self.input.read(size)

    def renumber_a_version(self):
        """Of a field, the last copy counts. 41 is the deflated remainder, whose field 1 is the state."""
        packed = next(body for kind, body in self.frames() if kind == STATE)
        remainder = zlib.decompressobj().decompress(packed[packed.index(b"\0\0\x78\x9c") + 2:])
        remainder += field(1, field(2, FALSE_VERSION))
        deflated = struct.pack("<I", len(remainder)) + zlib.compress(remainder)
        # A frame that begins as the true one is taken for a copy of that.
        self.send(STATE, field(2, FALSE_VERSION) + packed + field(2, FALSE_VERSION) + field(41, deflated))


def version_of(node):
    lines = node.get().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("tariff_version "))


def logged(node, words):
    with open(node.log) as log:
        return log.read().count(words)


def test_a_stolen_router_key_gives_no_node_a_false_version(fleet):
    matcher = fleet.find("matcher", "east")[0]
    thief = Thief(fleet, matcher)
    thief.renumber_a_version()
    wait_for(lambda: logged(matcher, "not what was signed") or version_of(matcher) == FALSE_VERSION)
    assert max(version_of(node) for node in fleet.find("matcher") + fleet.find("gateway")) < FALSE_VERSION
    fleet.tariff("budget", 0.5, "--wait")


def test_a_new_authority_needs_no_new_version(fleet):
    # A host restarts without coordinators only once a planner has stored its claim: KnownBugOfClaims.*.
    wait_for(lambda: all("\ntariff_host_claimed 1" in host.get() for host in fleet.find("host", "east")))
    for member in fleet.find("store"):
        member.stop()
    new = fleet.folder / "new"
    fleet.tariff("certs", new, "--hosts", fleet.ip)
    nodes = fleet.find("coordinator") + fleet.find("matcher") + fleet.find("gateway")

    def hand_out(files):
        before = [logged(node, RENEWED) for node in nodes]
        for name, text in files.items():
            (fleet.certs / "next").write_text(text)
            os.replace(fleet.certs / "next", fleet.certs / name)
        wait_for(lambda: all(logged(node, RENEWED) > count for node, count in zip(nodes, before)))

    authority = (new / "ca.crt").read_text()
    hand_out({"ca.crt": (fleet.certs / "ca.crt").read_text() + authority})
    keys = [file for kind in ("coordinator", "router", "host") for file in new.glob(kind + ".*")]
    hand_out({file.name: file.read_text() for file in keys})
    hand_out({"ca.crt": authority})

    def restart(*some):
        for node in some:
            node.stop()
            fleet.start(node)

    restart(*fleet.find("host", "east"))
    # Routers alone now hold the version, and its signature.
    for coordinator in fleet.find("coordinator"):
        coordinator.stop()
    gateway = fleet.find("gateway", "east")[0]
    if "--seeds" not in gateway.command:
        gateway.command += ["--seeds", fleet.addresses("matcher", "east")[0]]
    restart(fleet.find("host", "east")[0], gateway)
