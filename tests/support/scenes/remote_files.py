"""Web servers, buckets and other programs, for the cases on other people's files."""

import contextlib
import email.utils
import gzip
import http.server
import re
import threading
from pathlib import Path

import numpy as np

SKERRY = {"chunked_array_type": "skerry"}

DIMS = ("time", "x")


def noise(*shape):
    return np.random.default_rng(0).random(shape)


@contextlib.contextmanager
def web_server(
    status_of=lambda path: None,
    is_cut=lambda path: False,
    absent=404,
    longest_range=2**40,
    tag=lambda about: about.st_mtime_ns,
    token=None,
    cache=None,
    descriptions=None,  # a dict, to keep the first answer to each HEAD
    untagged=None,  # a method whose answers have a date, but no ETag
    compresses=False,  # every whole answer, whatever the client accepts
):
    """It serves the working folder on the loopback, and allows no listing. It gives its URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def answer(self, status, body=b"", headers=()):
            self.send_response(status)
            for header in ("Content-Length", len(body)), *headers:
                self.send_header(*header)
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(body)

        def do_GET(self):
            if token and self.headers["Authorization"] != token:
                return self.answer(401)
            if status := 403 if "list-type" in self.path else status_of(self.path):
                return self.answer(status)
            if not (file := Path(self.path.lstrip("/"))).is_file():
                return self.answer(absent)
            if self.command == "GET" and is_cut(self.path):
                self.send_response(200)
                self.send_header("Connection", "close")
                return self.end_headers()
            body, about = file.read_bytes(), file.stat()
            if cache is not None:  # as in front of a server that says "Vary: Accept-Encoding"
                entry = file, self.headers["Accept-Encoding"]
                body, about = cache.setdefault(entry, (body, about))
            if descriptions is not None and self.command == "HEAD":
                body, about = descriptions.setdefault(file, (body, about))
            date = email.utils.formatdate(about.st_mtime, usegmt=True)
            headers = [("ETag", f'"{tag(about)}"'), ("Last-Modified", date)] if tag else []
            headers = headers[self.command == untagged :]
            asked = re.match(r"bytes=(\d*)-(\d*)", self.headers.get("Range", ""))
            if compresses and not asked:
                body, headers = gzip.compress(body), [*headers, ("Content-Encoding", "gzip")]
            if not (asked and longest_range):
                return self.answer(200, body, headers)
            start = int(asked[1]) if asked[1] else max(0, len(body) - int(asked[2]))
            part = body[start : int(asked[2]) + 1 if asked[1] and asked[2] else None]
            part = part[:longest_range]
            headers.append(("Content-Range", f"bytes {start}-{start + len(part) - 1}/{len(body)}"))
            return self.answer(206, part, headers)

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()
