"""The loops that only move bits, and the masks and takes that move runs and whole rows."""

import functools
import itertools
import socket

import numpy as np
import pytest

import skerry as sk
from skerry.system import syscalls
from skerry.worker.copying import assign
from skerry.worker.loops import cache, copies
from tests.support.arrays import DTYPES
from tests.support.loops import compiled_loops

SIZES = "u1", "f2", "f4", "f8", "c16"
PLACEMENTS = [[sk.Shard(2), sk.Shard(0)], [sk.Shard(1)] * 2, [sk.Replicate(), sk.Shard(2)]]


def numbers(shape, dtype):
    return np.random.default_rng(0).integers(0, 100, shape).astype(dtype)


@pytest.mark.parametrize("dtype", SIZES[:-1])
def test_transposing(both_ways, dtype):
    def check(data):
        def make():
            assign((room := np.zeros(np.add(data.shape, 2), dtype))[1:-1, 1:-1, 1:-1], data)
            return room

        np.testing.assert_array_equal(both_ways(make), np.pad(data, 1))

    x = numbers((16, 21, 259), dtype)
    for order in itertools.permutations(range(3)):
        thin = x[::-1, :3], x[:2], x[..., :5], x[:9, :, :11]
        for view in (x, *thin, x[:1, ::-1], np.broadcast_to(x[0], x.shape)):
            check(view.transpose(order))


@pytest.mark.parametrize("dtype", SIZES)
@pytest.mark.parametrize("share", [0, 0.9, 1])
def test_packing_and_joining(both_ways, dtype, share):
    x, mask = numbers(999, dtype), np.random.default_rng(1).random(999) < share
    runs = np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2)
    runs[:, 1] -= runs[:, 0]

    def check(move, how):
        def there_and_back():
            packed, spread = np.zeros(mask.sum() + 1, dtype), np.zeros_like(x)
            move(x, how, packed[:-1])
            move(spread, how, packed[:-1], back=True)
            return np.concatenate([packed, spread])

        np.testing.assert_array_equal(both_ways(there_and_back), [*x[mask], 0, *x * mask])

    check(copies.pack, mask)
    check(copies.join_runs, runs)


def test_loops_of_different_types_with_equal_fields_are_told_apart():
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with ours, theirs, open(syscalls.memfd_create("loops"), "wb") as file:
        file.truncate(cache.CACHE_BYTES)
        loops = cache._Cache(file.fileno(), ours)
        loops.find(copies.Packing(8, True))
        loops.find(copies.Joining(8, True))
        assert len({theirs.recv(16, socket.MSG_DONTWAIT) for _ in range(2)}) == 2


def check_mask(data, mask, placements):
    x, ours = sk.asarray(data, placements=placements), sk.asarray(mask, placements=placements)
    np.testing.assert_array_equal(x[ours].to_numpy(), data[mask], strict=True)
    np.testing.assert_array_equal(x.T[ours.T].to_numpy(), data.T[mask.T])
    np.testing.assert_array_equal(np.argwhere(ours).to_numpy(), np.argwhere(mask))
    x[ours], want = sk.asarray(data[mask][::-1]), data.copy()
    want[mask] = data[mask][::-1]
    np.testing.assert_array_equal(x.to_numpy(), want)


@pytest.mark.parametrize("dtype", DTYPES)
def test_masks_on_uneven_and_empty_shards(mesh, dtype):
    data, chance = numbers((2, 5, 71), dtype), np.random.default_rng(2).random((2, 5, 71))
    for mask in (chance < 0, chance < 0.01, chance < np.c_[[0, 1, 0, 0.5, 0]], chance < 1):
        for placements in PLACEMENTS:
            check_mask(data, mask, placements)


@pytest.mark.parametrize("always", [False, True])
def test_a_lopsided_mask_of_several_batches(mesh, always):
    data = np.random.default_rng(3).random((4, 301, 701), "f4")
    with compiled_loops(mesh, always, small=False):
        check_mask(data, data < np.c_[np.linspace(-0.2, 1.2, 301)], PLACEMENTS[0])


def test_a_mask_sends_no_index_for_each_element(mesh):
    x = sk.asarray(data := numbers((6, 4, 4000), "u1"), placements=PLACEMENTS[2])
    mesh.wait()
    before = mesh.stats().bytes_moved
    x[x > 0].sum().item()
    assert mesh.stats().bytes_moved - before < 2 * data.nbytes


@pytest.mark.parametrize("index", [[4, 0, 3, 1, 2], [4] * 90 + [0, 1] * 5, [3], []])
def test_taking_long_rows(mesh, index):
    data, index = numbers((5, 2, 40_001), "f4"), np.array(index, int)
    for placements in ([sk.Shard(0)] * 2, PLACEMENTS[0]):
        x = sk.asarray(data, placements=placements)
        np.testing.assert_array_equal(x[index].to_numpy(), data[index])
        turned = x.transpose(1, 0, 2)[:, index].transpose(1, 0, 2)
        np.testing.assert_array_equal(turned.to_numpy(), data[index])


@pytest.mark.parametrize("dtype", SIZES)
def test_taking_short_rows(both_ways, dtype):
    rows = np.random.default_rng(0).integers(70, size=10_001, dtype="i4")[::2]
    for x in (numbers(shape, dtype) for shape in [70, (70, 2), (70, 3), (70, 2, 2), (70, 0)]):
        found = both_ways(functools.partial(copies.take, x, rows))
        np.testing.assert_array_equal(found, x[rows], strict=True)
