"""A store in a bucket, behind a link that is slow but sound."""

import contextlib
import http.client
import os
import socket
import subprocess
import sys
import threading
import time

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main, own_network


def comes(is_so, seconds=30, pause=0.2):
    end = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > end:
            return False
        time.sleep(pause)
    return True


def noise(*shape, seed=0):
    return np.random.default_rng(seed).random(shape)


class Link:
    """A proxy whose connections share `rate` bytes a second, or any number while that is 0."""

    def __init__(self, target):
        self.rate, self._free, self._lock, self._target = 0, 0.0, threading.Lock(), target
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
        self.port = self._listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            ends = self._listener.accept()[0], socket.create_connection(self._target)
            for way in ends, ends[::-1]:
                threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(2**14):
                if rate := self.rate:
                    with self._lock:
                        self._free = due = max(self._free, time.monotonic()) + len(data) / rate
                    time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def slow_for(self, seconds, rate):
        self.rate, timer = rate, threading.Timer(seconds, setattr, (self, "rate", 0))
        timer.daemon = True
        timer.start()


@contextlib.contextmanager
def bucket():
    """An imitation of S3 with a bucket called "lab", behind a link, in a network of its own."""
    own_network()
    os.environ.update(HOME=os.getcwd(), AWS_EC2_METADATA_DISABLED="true")
    link = Link(place := ("127.0.0.1", 9000))
    os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{link.port}", AWS_REGION="us-east-1")
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")

    def is_made():
        with contextlib.suppress(OSError):
            (connection := http.client.HTTPConnection(*place)).request("PUT", "/lab")
            return connection.getresponse().status == 200

    words = "from moto.server import main; main()", "-H", place[0], "-p", str(place[1])
    server = subprocess.Popen([sys.executable, "-c", *words], stderr=subprocess.DEVNULL)
    try:
        assert comes(is_made, 60), "the imitation of S3 did not start"
        yield link
    finally:
        server.kill()
        server.wait()


@known_bug
@case("promise", seconds=150)
def save_in_a_bucket_cannot_be_loaded_over_a_slow_link():
    """An ordinary fault, or plain use from home: for half a minute the link to S3 gives 4 Mbit/s,
    and no request is ever without new bytes for a second. Only a read that gets nowhere for 20 s
    should fail."""
    x = noise(4000, 6400)
    with bucket() as link, sk.Mesh(4, store="s3://lab/saves"):
        sk.save(sk.asarray(x), "x")
        if TRIGGER:
            link.slow_for(30, rate=500_000)
        assert np.array_equal(sk.load("x").to_numpy(), x)


if __name__ == "__main__":
    main()
