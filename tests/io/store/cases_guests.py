"""What a person with a certificate can have a disk server do."""

import contextlib
import socket
import threading
from pathlib import Path

import pytest

from skerry.io.store import standalone
from skerry.io.store.format.keys import key_of
from tests.io.store.test_standalone import Servers
from tests.support.cases import TRIGGER, case, main


@case("security")
def disk_server_copies_only_from_the_stores_own_servers():
    """An address that a guest gives for a source is never called."""
    servers, was_called = Servers(Path.cwd(), pytest.MonkeyPatch()), threading.Event()
    other = socket.create_server(("127.0.0.1", 0))

    def answer():
        while True:
            with other.accept()[0]:
                was_called.set()

    threading.Thread(target=answer, daemon=True).start()
    try:
        servers.start(0, 1, 2)
        servers.become("ann")
        path = f"{key_of('x', 'ann')}-{'0' * 16}-{'0' * 8}/c.0"
        source = ["127.0.0.1", other.getsockname()[1] if TRIGGER else servers.ports[1]]
        with standalone.Standalone(servers.url).catalog() as catalog, contextlib.suppress(OSError):
            catalog.disk_pool.call("machine-0", "fetch", path, 1000, "", 1, {"machine-1": source})
    finally:
        servers.stop(*servers.processes)
    assert not was_called.is_set(), "it has called a port that is no server's"


if __name__ == "__main__":
    main()
