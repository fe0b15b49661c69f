"""Interrupting a read from a slow server."""

import contextlib
import os
import signal
import threading
import time

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def new_home():
    os.makedirs("home")
    os.environ.update(HOME=os.path.abspath("home"), XDG_STATE_HOME=os.path.abspath("home/state"))


def when(condition, action):
    def wait():
        while not condition():
            time.sleep(0.001)
        action()

    threading.Thread(target=wait, daemon=True).start()


@known_bug
@case("promise", 120)
def ctrl_c_does_not_stop_a_read_of_small_chunks_from_a_slow_server():
    """Plain use: an analyst reads an archive of small chunks from a server that takes a second for
    each, and presses Ctrl-C. An earlier result of a function is still alive. Expected the mesh to
    be ready for the next line."""
    import http.server

    import zarr

    class Slow(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            if "/c/" in self.path:
                has_begun.set()
                time.sleep(1 if TRIGGER else 0.01)
            super().do_GET()

    new_home()
    zarr.create_array("t", data=np.ones((60, 32)), chunks=(1, 2))
    http.server.ThreadingHTTPServer.request_queue_size, has_begun = 128, threading.Event()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Slow)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with sk.Mesh(1):
        earlier = sk.map_blocks(lambda block: block + 1, sk.ones(9), dtype=float)
        assert float(earlier.sum()) == 18
        x = sk.open_zarr(f"http://127.0.0.1:{server.server_port}/t")
        has_begun.clear()
        when(has_begun.is_set, lambda: os.kill(os.getpid(), signal.SIGINT))
        with contextlib.suppress(KeyboardInterrupt):
            x.to_numpy()
            time.sleep(5)
        began = time.monotonic()
        assert float(earlier.sum()) == 18
        assert (took := time.monotonic() - began) < 8, f"the next line took {took:.0f} s"


if __name__ == "__main__":
    main()
