"""What workers say to one another besides arrays, and to their compiler, spoilt."""

import contextlib
import mmap
import os
import pickle
import socket
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path

import numpy as np

import skerry as sk
from skerry.net.mpi import joining
from skerry.units import MiB
from skerry.worker.loops import compiler
from skerry.worker.loops.nest import Tiles
from skerry.worker.spmd import collective_check
from skerry.worker.spmd.collective_check import Call
from tests.fuzzing.harm import damaged


class Tape:
    """A transport that keeps what is sent. As a real one does, it refuses a wrong size."""

    def __init__(self):
        self.messages = []

    def transfer(self, _, sends, receives):
        self.messages += [data.tobytes() for _, data in sends]
        for _, room in receives:
            if room.nbytes != len(message := self.messages.pop(0)):
                raise sk.MeshError("out of step")
            room.view(np.uint8)[:] = np.frombuffer(message, np.uint8)


def test_what_a_rank_joins_with(trials):
    items = "prted --prtemca ess_base_vpid 1", b"PMIX_RANK=1\0PMIX_NAMESPACE=job@1\0"

    @trials(300, 100_000)
    def check(rng):
        tape, item, at = Tape(), rng.choice(items), rng.randrange(2)
        joining._deal(tape, 0, [0, 1], [None, item])
        tape.messages[at] = damaged(tape.messages[at], rng)
        with contextlib.suppress(sk.MeshError):
            assert joining._deal(tape, 1, [0, 1], []) == item


def test_a_collective_check(trials):
    calls = {Call("all_reduce", (0,), "op=sum", "float64", (3, 4), "job.py:7"): [0, 1]}

    @trials(300, 100_000)
    def check(rng):
        tape, at = Tape(), rng.randrange(2)
        transfer = partial(tape.transfer, None)
        collective_check._send(transfer, [1], calls)
        tape.messages[at] = damaged(tape.messages[at], rng)
        with contextlib.suppress(sk.MeshError):
            assert collective_check._receive(transfer, [1]) == [calls]


def test_the_compiler_outlives_any_request(trials, caplog):
    caplog.set_level("ERROR")
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    sound, shelf = pickle.dumps(Tiles()), mmap.mmap(-1, 256 * MiB)
    thread = threading.Thread(target=compiler.serve, args=(theirs, shelf), daemon=True)
    thread.start()
    with ours:
        ours.settimeout(30)

        @trials(50, 20_000)
        def check(rng):
            ours.send(rng.randbytes(16) + damaged(sound, rng))

        ours.send((key := b"a sound request.") + sound)
    thread.join()
    assert shelf.find(key) > 0


def receive_anything(count):
    """A job of one rank, which sends itself messages of any tag and size."""
    from mpi4py import MPI

    from skerry.net.mpi.messages import MpiTransport
    from skerry.net.transport import Endpoint, Peers, Tag

    rng, endpoint = np.random.default_rng(), Endpoint(0, 0, ("127.0.0.1", 1), "", False)
    transport = MpiTransport(MPI, Peers(0, [endpoint], b"", 2.0), lambda _: None, lambda *_: None)
    for _ in range(count):
        tag, memory = Tag(*rng.integers(2**62, size=2).tolist()), np.zeros(300, np.uint8)
        room = memory[: rng.integers(1, 100)]
        sound = transport._label(tag, room), len(room)
        label = int(rng.choice([sound[0], sound[0] ^ 1 << rng.integers(23), 0]))
        data = rng.integers(1, 256, rng.choice([len(room), rng.integers(300)]), np.uint8)
        with transport._lock:
            sending = MPI.COMM_WORLD.Isend(data, 0, label)
        try:
            transport.transfer(tag, [], [(0, room)])
            assert (label, len(data)) == sound and np.array_equal(room, data)
        except sk.MeshError:
            assert (label, len(data)) != sound and not memory[len(room) :].any()
        with transport._lock:
            sending.Wait()
    transport._lock.acquire()  # MPI is about to end


def test_a_message_of_any_tag_and_size(thorough):
    count = 100_000 if thorough else 300
    code = f"from tests.fuzzing.test_workers import *; receive_anything({count})"
    env = {"HOME": str(Path.home()), **os.environ}  # Open MPI will not start without it
    subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parents[2], env=env, check=True)
