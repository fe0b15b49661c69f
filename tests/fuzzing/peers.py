"""Peers that hold the secret, and say whatever they are told to."""

import contextlib
import queue
import socket

from skerry.cluster.messages import AgentInfo
from skerry.cluster.remote.protocol import PILOT, Machine
from skerry.net import tls
from skerry.net.connections import acceptor, listen
from skerry.net.transport import Endpoint
from skerry.net.wire import frame
from tests.fuzzing.harm import PYTHON, altered, damaged

KEY = b"a secret of some length"
MACHINE = Machine("a", "127.0.0.1", 4, 2**30, "v3", "/data", 7403)


def host_at(address):
    return AgentInfo(0, 9, address, {0: Endpoint(0, 10, address, "\0x", True)}, "a", {"exp": "1"})


def spoilt(messages, rng):
    """Their bytes, damaged on the way; or sound bytes of messages of which one is wrong."""
    if rng.random() < 0.25:
        return damaged(b"".join(map(frame, messages)), rng)
    messages, at = list(messages), rng.randrange(len(messages))
    frames = list(map(frame, messages))
    frames[at] = wrong(messages[at], rng, messages)
    return b"".join(frames)


def wrong(message, rng, others=()):
    """The sound frame of a message that has one part altered."""
    while True:
        with contextlib.suppress(OverflowError):  # the format has no room for that number
            return frame(altered(message, rng, (*PYTHON, *others)))


class Peer:
    """It gives every caller the bytes in `says`, and then says no more."""

    def __init__(self, name, key=KEY):
        self.says, self._callers = b"", queue.SimpleQueue()
        listener = listen("127.0.0.1")
        self.place = listener.getsockname()
        self.acceptor = acceptor([listener], key if name == PILOT else tls.issue(key, str(name)))
        self.acceptor.attend(self._answer)

    def close(self):
        self.acceptor.close()
        while self._callers.qsize():
            self._callers.get().close()

    def _answer(self, channel):
        while self._callers.qsize() > 8:
            self._callers.get().close()
        self._callers.put(channel)
        with contextlib.suppress(OSError):
            channel.send(self.says)
            channel.sock.shutdown(socket.SHUT_WR)
