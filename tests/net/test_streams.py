"""Large messages to a neighbour go on several streams, which only the transport can tell."""

import itertools
import math
import time

import numpy as np
import pytest

import skerry as sk
from skerry.net import streams
from skerry.units import KiB, MiB
from tests.net.test_conformance import SIZES, everyone_to_everyone, on_every_rank


@pytest.mark.parametrize("shape", [(1,), (2,), (3, 1), (2, 5), (3, 4, 2)])
def test_both_ends_agree_on_who_is_a_neighbour(shape):
    found = [streams.neighbours(rank, shape) for rank in range(math.prod(shape))]
    assert all(rank in found[peer] for rank, own in enumerate(found) for peer in own)
    assert {len(own) for own in found} == {sum(min(length - 1, 2) for length in shape)}


def links_by_peer(worker):
    peers = [link.peer for link in worker.transport._links.values()]
    return [peers.count((worker.rank + step) % 4) for step in (1, 2, 3)]


def offer_then_send(worker, sender, receiver, sizes):
    """An offer is cut short by a stream that is not open yet, or else by one that is full."""
    rng = np.random.default_rng(0)
    messages = [rng.integers(0, 256, size, np.uint8) for size in sizes]
    if worker.rank == sender:
        left = itertools.dropwhile(lambda data: worker.offer(receiver, data), messages)
        worker.transfer([(receiver, data) for data in left], ())
    elif worker.rank == receiver:
        time.sleep(0.1)
        worker.transfer((), got := [(sender, np.empty(size, np.uint8)) for size in sizes])
        return all((data == want).all() for (_, data), want in zip(got, messages))


def disagree(worker):
    """Two parts of one, and three of the other, are all of the same size."""
    if worker.rank == 0:
        worker.transfer([(1, np.zeros(384 * KiB, np.uint8))], ())
    elif worker.rank == 1:
        worker.transfer((), [(0, np.zeros(256 * KiB, np.uint8))])


def test_messages_arrive_whole_and_only_busy_neighbours_get_more_links():
    with sk.Mesh(4, machines=4) as mesh:
        assert all(on_every_rank(mesh, everyone_to_everyone, [MiB] * 8).values())
        assert on_every_rank(mesh, links_by_peer) == {rank: [1, 1, 1] for rank in range(4)}
        for ends in (0, 1), (3, 2), (0, 1), (3, 2):
            sizes = [5, MiB + 1, 300 * KiB, 7, *[3 * MiB] * 9, 9]
            assert on_every_rank(mesh, offer_then_send, *ends, sizes) == {ends[1]: True}
        assert all(on_every_rank(mesh, everyone_to_everyone, SIZES + SIZES[::-1]).values())
        assert on_every_rank(mesh, links_by_peer) == {rank: [4, 1, 4] for rank in range(4)}
        with pytest.raises(sk.MeshError, match="out of step"):
            on_every_rank(mesh, disagree)
