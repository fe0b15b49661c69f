"""A link that has no room to keep its sealed records seals them again, under the same nonces."""

import contextlib
import socket
from types import SimpleNamespace

import numpy as np
import pytest

from skerry.net.link import Backlog, RemoteLink
from skerry.net.seal import RECORD
from skerry.net.transport import Tag

SIZES = [5, 3000, RECORD, 2 * RECORD + 1, *[700] * 80, RECORD - 1]


def wire(encrypt, backlog, meddle=lambda messages: None):
    """All that a slow reader gets. `meddle` is called each time that the socket has filled."""
    rng, got = np.random.default_rng(0), bytearray()
    messages = [rng.integers(0, 256, size, np.uint8) for size in SIZES]
    (shared := Backlog()).nbytes = backlog
    link, (near, far) = RemoteLink(0, 1, encrypt, shared), socket.socketpair()
    with near, far:
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 9000)
        near.setblocking(False)
        far.setblocking(False)
        link.open(SimpleNamespace(sock=near, key=bytes(32)))
        for message in messages:
            link.will_send(Tag(1, 2), message)
        while link.events:
            link.send()
            meddle(messages)
            got += far.recv(int(rng.integers(1, 20_000)))
        with contextlib.suppress(BlockingIOError):
            while True:
                got += far.recv(RECORD)
    assert shared.nbytes == backlog
    return np.frombuffer(got, np.uint8)


@pytest.mark.parametrize("encrypt", [True, False])
def test_the_wire_has_the_same_bytes_as_if_they_had_been_kept(encrypt):
    assert np.array_equal(wire(encrypt, 2**40), wire(encrypt, 0))


def test_no_part_of_a_record_is_sent_twice_even_if_its_text_changes():
    def flip(messages):
        for message in messages:
            message ^= 1

    changed, steady = wire(True, 2**40, flip), wire(True, 0)
    assert len(changed) == len(steady)
    # Each byte of the key stream hides one text or the other. Only the tags differ by more.
    assert np.count_nonzero((changed ^ steady) > 1) <= 16 * (len(SIZES) + 2)
