"""A whole store whose files, links or S3 server give spoilt bytes."""

import contextlib
import socket
import socketserver
import threading

import pytest
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.store.disks.disk import Disk
from skerry.io.store.locations import open_store
from skerry.io.store.repair import repair
from skerry.net.channel import Channel
from skerry.net.rpc import Request
from skerry.net.wire import frame
from tests.fuzzing.harm import damaged
from tests.fuzzing.reading import DATA
from tests.support.stores import begun


def test_a_damaged_message_is_never_believed(trials):
    record = {"arrays": [[None, [16, 20]]]}
    sound = Request("accept", [["store", 1, ["a", "b"]], "a" * 32, "0" * 25, record])

    @trials(500, 300_000)
    def check(rng):
        near, far = socket.socketpair()
        with near, far, contextlib.suppress(ConnectionError):
            near.send(damaged(frame(sound), rng))
            near.shutdown(socket.SHUT_WR)
            assert Channel(far).take(Request, 30) == sound


def test_any_file_on_one_disk(trials, tmp_path):
    """It is damaged, and may be joined by a stray of any kind. No load may even be refused."""
    with sk.Mesh(3, machines=3, shard_above=0, store=begun(tmp_path)):
        sk.save(sk.asarray(DATA), "x")
        store = open_store(tmp_path, idle=True)

        @trials(10, 5_000)
        def check(rng):
            path = rng.choice(sorted(x for x in tmp_path.glob("*/*/**/*") if x.is_file()))
            # A pin is an empty file, and the last trial's may be removed at any moment.
            sound = b"" if path.parent.name == "pins" else path.read_bytes()
            name = damaged(path.name.encode(), rng).translate(None, b"/\0")[:99]
            stray = path.parents[rng.randrange(2)] / f"{name.decode(errors='surrogateescape')}~"
            rng.choice([stray.touch, stray.mkdir])()
            path.write_bytes(damaged(sound, rng))
            try:
                assert_array_equal(sk.load("x").to_numpy(), DATA)
                with store.catalog() as catalog:
                    assert [version.name for version in catalog.versions()] == ["x"]
                    repair(catalog, deep=True)
            finally:
                if "versions" in path.parts or not path.name.isalpha():
                    path.write_bytes(sound)  # a membership is written anew by the repair
                stray.rmdir() if stray.is_dir() else stray.unlink()


@pytest.mark.long
def test_whatever_an_s3_server_answers(trials, s3, monkeypatch, tmp_path):
    server, harm = ("127.0.0.1", int(s3["AWS_ENDPOINT_URL"].rpartition(":")[2])), []

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(server) as sock, contextlib.suppress(OSError):
                sock.sendall(self.request.recv(2**16))
                answer = sock.makefile("rb").read()
                self.request.sendall(harm.pop()(answer) if harm else answer)

    def spoil(answer, rng):
        head, _, body = answer.partition(b"\r\n\r\n")
        if rng.random() < 0.3:
            return damaged(answer, rng)
        new = damaged(body, rng)
        return head.replace(b"th: %d" % len(body), b"th: %d" % len(new)) + b"\r\n\r\n" + new

    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    with sk.Mesh(1, store="s3://ocean/fuzzed"):
        sk.save(sk.asarray(DATA), "x")
    store = open_store("s3://ocean/fuzzed")
    with store.catalog() as catalog:
        sound = catalog.find("x")
    Disk("s3://ocean/fuzzed").call("renew", sound.folder)
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", "http://{}:{}".format(*proxy.server_address))

        @trials(0, 2_000)
        def check(rng):
            harm[:] = [lambda answer: spoil(answer, rng), *[bytes] * rng.randrange(6)]
            with store.catalog() as catalog, contextlib.suppress(OSError):
                catalog.disk_pool.call("store", "versions")
                assert catalog.find("x") == sound
                assert catalog.versions() in ([sound], [])  # a listing has no checksum

        proxy.shutdown()
