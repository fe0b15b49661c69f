"""A small read-only HTTP server, which tells nothing to a caller without the token."""

from __future__ import annotations

import contextlib
import hmac
import json
import secrets
import socket
import threading
import time
import weakref
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib import resources
from typing import TYPE_CHECKING
from urllib.parse import parse_qs

from skerry.cluster.remote import secret
from skerry.driver.display.live.snapshot import Snapshots
from skerry.system.threads import in_background

if TYPE_CHECKING:  # they import this package, when they are shown
    from skerry.driver.mesh import Mesh

_LINGER = 2.5  # seconds for which an open page may still ask how the mesh ended
_MOST_CALLERS = 32
_MAKING_ROOM = 1.0  # seconds for a caller's thread to end
_HEADERS = {
    "Cache-Control": "no-store",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
    "Content-Security-Policy": "default-src 'none'; script-src 'unsafe-inline'; "
    "style-src 'unsafe-inline'; img-src data:; connect-src 'self'; frame-ancestors 'none'",
}
_serving: weakref.WeakValueDictionary[int, _Server] = weakref.WeakValueDictionary()  # by port


def serve(mesh: Mesh, port: int, host: str) -> str:
    """Serve the page until the mesh is closed, and return its link."""
    if mesh.dry_run:
        return "(a dry run has no live page)"
    if mesh._program.closed:
        mesh._program.check()
    if (last := _serving.get(port)) and last.mesh._program.closed:
        last.end()  # it only lingers, and the next mesh wants the same link
    server = _Server(mesh, (host, port))
    _serving[server.server_address[1]] = server
    in_background(server.serve_forever)
    in_background(server.follow_mesh)
    return server.link


def link_to(mesh: Mesh) -> str:
    """The link to this mesh's page, which is served from now on if it was not already."""
    links = (server.link for server in _serving.values() if server.mesh is mesh)
    return next(links, None) or serve(mesh, 0, "127.0.0.1")


class _Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self, mesh: Mesh, address: tuple[str, int]) -> None:
        shared = mesh.cluster and secret.location().exists()
        key = secret.read(secret.location()) if shared else secrets.token_bytes(32)
        super().__init__(address, _Handler)
        # Derived from the secret, so that a link which gets out cannot be used to run code.
        message = f"skerry live page {self.server_address[1]}".encode()
        self.token = hmac.new(key, message, "sha256").hexdigest()[:32]
        name = socket.gethostname() if address[0] in ("", "0.0.0.0") else address[0]
        self.mesh, self.link = mesh, f"http://{name}:{self.server_address[1]}/?token={self.token}"
        self.snapshots, self.room = Snapshots(mesh), threading.Semaphore(_MOST_CALLERS)
        self.strangers: dict[object, socket.socket] = {}  # who have shown no token, oldest first

    def verify_request(self, request: socket.socket, address: object) -> bool:  # type: ignore[override]
        """Strangers must neither fill the analyst's process with threads, nor keep the room."""
        if not self.room.acquire(blocking=False):
            with contextlib.suppress(OSError, LookupError):
                self.strangers.pop(next(iter(self.strangers.copy()), None)).shutdown(
                    socket.SHUT_RDWR
                )
            if not self.room.acquire(timeout=_MAKING_ROOM):
                return False
        self.strangers[request] = request
        return True

    def finish_request(self, request: socket.socket, address: object) -> None:  # type: ignore[override]
        try:
            super().finish_request(request, address)
        except OSError:
            pass  # the browser has gone
        finally:
            self.strangers.pop(request, None)
            self.room.release()

    def follow_mesh(self) -> None:
        while not self.mesh._closing.wait(self.snapshots.interval):
            self.snapshots.record()
        time.sleep(_LINGER)
        self.end()

    def end(self) -> None:
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    raw_requestline: bytes
    timeout = 5

    def parse_request(self) -> bool:
        """The token is in the first line, so a stranger's headers are never read into memory."""
        query = self.raw_requestline.partition(b"?")[2].partition(b" ")[0].decode("latin-1")
        given = parse_qs(query).get("token", [""])[0]
        if hmac.compare_digest(given.encode(), self.server.token.encode()):
            self.server.strangers.pop(self.request, None)
            return super().parse_request()
        self.requestline, self.request_version = "", self.protocol_version
        advice = b"Use the whole link that mesh.dashboard() gave, with its token.\n"
        self._answer(HTTPStatus.FORBIDDEN, "text/plain", advice)
        return False

    def do_GET(self) -> None:
        if self.path.partition("?")[0] == "/state":
            state = json.dumps(self.server.snapshots.take())
            self._answer(HTTPStatus.OK, "application/json", state.encode())
        else:
            page = resources.files(__package__).joinpath("page.html").read_bytes()
            self._answer(HTTPStatus.OK, "text/html; charset=utf-8", page)

    def _answer(self, status: HTTPStatus, kind: str, body: bytes) -> None:
        self.send_response(status)
        for name, text in {"Content-Type": kind, "Content-Length": len(body), **_HEADERS}.items():
            self.send_header(name, str(text))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        """Every request's address holds the token."""
