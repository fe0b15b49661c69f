"""A long exchange hands its next rounds to the links before it waits for this one."""

import socket
from types import SimpleNamespace

import numpy as np
import pytest

import skerry as sk
from skerry.layout import Layout, Spec
from skerry.net.link import RemoteLink
from skerry.net.seal import Opened
from skerry.net.transport import Tag
from skerry.plan.exchange import Exchange, Source
from skerry.worker.exchange import Exchanger
from skerry.worker.send_ahead import AHEAD, Outbox
from tests.driver.passes.support import steps, watching

S = sk.Shard


def willing(room):
    """A worker whose links take so many messages, which it keeps in `taken`."""

    def offer(peer, data):
        worker.taken += [(peer, data.copy())] * (has_room := len(worker.taken) < worker.room)
        return has_room

    worker = SimpleNamespace(taken=[], room=room, offer=offer)
    return worker


@pytest.mark.parametrize("dims", [(0, 1), (1, 0)])
def test_a_transposition_among_few_machines_is_always_rounds_ahead(dims):
    old, new = (Layout.of((4,), (256, 256), [S(d)]) for d in dims)
    step = Exchange((Source.all_of(old),), (Spec(new, np.dtype(float)),), floor=2**13)
    worker, rounds, sent = willing(np.inf), step.rounds.total, []
    worker.rank, worker.mesh = 1, (4,)
    worker.transfer = lambda sends, _: sent.append((len(sends), len(worker.taken)))
    Exchanger(step, worker).fill([np.ones(old.local_shape(1))])
    assert rounds > 8 and step.rounds.phases == 1
    each = len(worker.taken) / rounds  # messages in a round
    assert all(
        not left and gone >= each * min(k + AHEAD, rounds) for k, (left, gone) in enumerate(sent)
    )
    assert sum(data.size for _, data in worker.taken) == 3 * 64 * 64


@pytest.mark.parametrize("mesh", [(2, 2), (4, 4), (4, 8), (8, 8)])
def test_between_machines_a_socket_can_hold_the_rounds_that_go_ahead(mesh):
    shape = 48, 48, 540 * mesh[0], 540 * mesh[1]
    with sk.Mesh(mesh, machines=4, dry_run=True, sandbox=False) as dry:
        x = sk.random.default_rng(0).random(shape, placements=(S(2), S(3))).persist()
        with watching(dry) as seen:
            x.redistribute((S(1), S(0))).persist()
    (step,) = steps(seen[0], Exchange)
    assert (1 + AHEAD) * step.most_received / step.most_peers / step.rounds.slices < 2**22


@pytest.mark.parametrize("rounds", [range(12), range(1, 12, 2), range(3, 12, 4)])
@pytest.mark.parametrize("seed", range(5))
def test_each_message_goes_once_and_in_order_whatever_a_link_takes(rounds, seed):
    worker, rng = willing(0), np.random.default_rng(seed)
    outbox = Outbox(worker, 7, rounds, lambda k: [np.full((2, 2), 2 * k + j)[:, 0] for j in (0, 1)])
    for index in range(12):
        worker.room = len(worker.taken) + int(rng.integers(5))
        worker.taken += outbox.due(index)
        assert len(worker.taken) >= 2 * sum(k <= index for k in rounds)
    assert [data[0] for _, data in worker.taken] == [2 * k + j for k in rounds for j in (0, 1)]


def test_offers_alone_can_send_a_message_that_is_longer_than_the_kernels_buffers():
    data, tag = np.random.default_rng(0).integers(0, 256, 2**22 + 5, np.uint8), Tag(1, 2)
    ours, theirs = links = RemoteLink(0, 1, True), RemoteLink(1, 0, True)
    with (pair := socket.socketpair())[0], pair[1]:
        for link, sock in zip(links, pair):
            sock.setblocking(False)
            link.open(Opened(link.peer, sock, bytes(32)))
        theirs.will_receive(got := np.zeros_like(data))
        answers = []
        while len(answers) < 1000 and not any(answers):
            answers.append(ours.offer(tag, data))
            theirs.receive(tag)
    assert answers[-1] and not answers[0] and not theirs.events
    np.testing.assert_array_equal(got, data)
