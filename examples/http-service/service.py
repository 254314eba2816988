#!/usr/bin/python3
"""A search service that knows nothing of Tariff: GET /search?q=WORD&depth=N compares WORD with N words.

    service.py [HOST:PORT]
"""

import difflib
import itertools
import json
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

SYLLABLES = ["ta", "ri", "fo", "ne", "lu", "ka", "mi", "so", "de", "pa", "vi", "go"]
WORDS = ["".join(parts) for parts in itertools.product(SYLLABLES, repeat=3)]


class Search(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        query = parse_qs(urlsplit(self.path).query)
        depth = query.get("depth", ["100"])[0]
        if "q" not in query or not depth.isdecimal():
            return self.reply(400, {"error": "give q=WORD, and perhaps depth=NUMBER"})
        best = difflib.get_close_matches(query["q"][0], WORDS[: int(depth)], n=3, cutoff=0)
        self.reply(200, {"searched": int(depth), "best": best})

    def reply(self, status: int, content: dict) -> None:
        body = json.dumps(content).encode() + b"\n"
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if __name__ == "__main__":
    host, _, port = (sys.argv[1] if sys.argv[1:] else "127.0.0.1:8000").rpartition(":")
    ThreadingHTTPServer((host, int(port)), Search).serve_forever()
