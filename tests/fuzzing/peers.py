"""Peers that hold the secret, and say whatever they are told to."""

import contextlib
import queue
import socket

from skerry.cluster import numerics
from skerry.cluster.channel import frame
from skerry.cluster.messages import AgentInfo
from skerry.cluster.remote.protocol import Machine
from skerry.net.auth import Acceptor, listen
from skerry.net.sockets import Endpoint
from tests.fuzzing.harm import PYTHON, altered, damaged

KEY = b"a secret of some length"
MACHINE = Machine("id", "a", "127.0.0.1", 4, 2**30, numerics.versions(), ("v3",), "/data", 7403)


def host_at(address):
    return AgentInfo(0, 9, address, {0: Endpoint(0, 10, address, "\0x", True)}, "a", {"exp": "1"})


def spoilt(messages, rng):
    """Their bytes, damaged on the way; or sound bytes of messages of which one is wrong."""
    if rng.random() < 0.25:
        return damaged(b"".join(map(frame, messages)), rng)
    messages, at = list(messages), rng.randrange(len(messages))
    messages[at] = altered(messages[at], rng, (*PYTHON, *messages))
    return b"".join(map(frame, messages))


class Peer:
    """It gives every caller the bytes in `says`, and then says no more."""

    def __init__(self, identity, key=KEY):
        self.says, self._callers = b"", queue.SimpleQueue()
        listener = listen("127.0.0.1")
        self.place = listener.getsockname()
        self.door = Acceptor([listener], key, identity)
        self.door.attend(self._answer)

    def _answer(self, _, sock):
        while self._callers.qsize() > 8:
            self._callers.get().close()
        self._callers.put(sock)
        with contextlib.suppress(OSError):
            sock.send(self.says)
            sock.shutdown(socket.SHUT_WR)
