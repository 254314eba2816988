"""A fleet in front of mock replicas of an HTTP service, which note their calls."""

import http.client
import json
import shutil
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from by_hand import ByHand
from harness import popen, wait_for

# Its deadline is far above the calls' time, so that a busy machine changes no depth.
POLICY = """
format = 1
deadline_ms = 3000
classes.standard.lanes = 2
regions.local.hosts = { standard = 2 }
scorers.search = { item_cost_us = 20 }
depths.quick = { stages = [{ search = 100 }], quality = 1 }
depths.full = { stages = [{ search = 1000 }], quality = 1.5 }
price_floors."*/*" = 0.001
"""


@dataclass
class Call:
    method: str
    path: str
    headers: Message
    body: bytes
    connection: socket.socket

    @property
    def query(self) -> dict[str, str]:
        return {name: values[0] for name, values in parse_qs(urlsplit(self.path).query).items()}


@dataclass
class Reply:
    status: int
    headers: Message
    body: bytes

    def json(self) -> dict:
        return json.loads(self.body)


class Replica:
    """It echoes each call. `status_for` may also take its time, and with 0 the replica hangs up."""

    def __init__(self, address: tuple[str, int], status: int):
        self.address = address
        self.calls: list[Call] = []
        self.status_for: Callable[[Call], int] = lambda call: int(call.query.get("status", status))
        self._sockets: list[socket.socket] = []
        self.start()

    def start(self) -> None:
        replica = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def setup(self) -> None:
                super().setup()
                replica._sockets.append(self.connection)

            def serve(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                call = Call(self.command, self.path, self.headers, body, self.connection)
                replica.calls.append(call)
                time.sleep(int(call.query.get("depth", 0)) * 20e-6)
                if not (status := replica.status_for(call)):
                    self.close_connection = True
                    return
                echo = self.path.encode() + b"\n" + body + bytes(int(call.query.get("padding", 0)))
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(echo)))
                self.send_header("Set-Cookie", "seen=1")
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else echo)

            do_GET = do_HEAD = do_POST = serve

        self._server = ThreadingHTTPServer(self.address, Handler)
        threading.Thread(target=self._server.serve_forever, args=(0.02,), daemon=True).start()

    def use_one_worker(self) -> None:
        """Later connections then wait in the backlog, as they do for a worker that is restarting."""
        self._server.process_request = self._server.process_request_thread

    def stop(self) -> None:
        self._server.shutdown()
        self._server.server_close()
        for open_socket in self._sockets:
            if open_socket.fileno() >= 0:
                try:
                    open_socket.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass


class ServiceFleet(ByHand):
    def __init__(self, folder: Path):
        super().__init__(folder)
        self.http = f"{self.ip}:7480"
        self.replicas: list[Replica] = []

    def start_routers(self, policy: str = POLICY, *gateway_flags: object) -> None:
        (self.folder / "policy.toml").write_text(policy)
        self.start_store("--new")
        self.start_coordinator("--policy", self.folder / "policy.toml")
        for number in range(2):
            self.start_role(f"matcher{number}", "matcher", "--listen", f"{self.ip}:741{number}")
        # A host that moves to a matcher which came late can run a request twice, and the tests count calls.
        for number in range(2):
            self.await_log(f"matcher{number}", "ready\n")
        self.add_gateway(0, *gateway_flags)

    def start_role(self, name: str, role: str, *flags: object) -> None:
        self.start(name, role, "--region", "local", "--coordinators", self.coordinator, *flags)

    def add_gateway(self, number: int, *flags: object) -> None:
        ports = ["--listen", f"{self.ip}:740{number}", "--listen-http", f"{self.ip}:748{number}"]
        self.start_role(f"gateway{number}", "gateway", *ports, *flags)
        self.await_log(f"gateway{number}", "serving HTTP")

    def add_replica(self, *flags: object, status: int = 200) -> Replica:
        """It waits for the host to serve, if the replica begins by answering 200."""
        number = len(self.replicas)
        self.replicas.append(Replica((self.ip, 8000 + number), status))
        service = ["--service", f"http://{self.ip}:{8000 + number}", *(flags or ["--depth-query", "depth"])]
        place = ["--class", "standard", "--number", number, "--lanes", 2]
        self.start_role(f"host{number}", "host", *place, *service)
        if status == 200:
            self.await_log(f"host{number}", "ready\n")
            self.await_log("gateway0", "ready\n")
        return self.replicas[-1]

    def ask(self, path: str = "/", body: bytes | None = None, address: str = "", **headers: object) -> Reply:
        """Underscores in a header's name stand for dashes."""
        connection = http.client.HTTPConnection(address or self.http, timeout=30)
        try:
            named = {name.replace("_", "-"): str(value) for name, value in headers.items()}
            connection.request("GET" if body is None else "POST", path, body, named)
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())
        finally:
            connection.close()

    def await_depth(self, depth: str, path: str = "/", body: bytes | None = None, **headers: object) -> Reply:
        def reply_at_depth() -> Reply | None:
            reply = self.ask(path, body, "", **headers)
            return reply if reply.headers["X-Tariff-Depth"] == depth else None

        return wait_for(reply_at_depth, f"an answer at {depth}")

    def calls(self, word: str = "") -> list[Call]:
        return [call for replica in self.replicas for call in replica.calls if word in call.path]

    def close(self) -> None:
        super().close()
        for replica in self.replicas:
            replica.stop()


def listens(ip: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((ip, port)) == 0


def start_nginx(fleet: ServiceFleet, port: int, settings: str) -> int:
    """`settings` are its http block, and listen on `port`. It ends with the fleet. Returns its process id."""
    own = fleet.folder / f"nginx{port}"
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    folders = "".join(f"{kind}_temp_path {own};\n" for kind in kinds)
    own.with_suffix(".conf").write_text(f"daemon off; master_process off; pid {own}.pid;\n"
                                        "events { worker_connections 4096; }\n"
                                        f"http {{ access_log off;\n{folders}{settings}}}\n")
    command = [shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", own.with_suffix(".conf")]
    fleet._nodes[own.name] = popen(command, stdin=subprocess.DEVNULL)
    wait_for(lambda: listens(fleet.ip, port), "nginx")
    return fleet.pid(own.name)
