"""Halos that are kept between batches, or sent on a guess."""

import contextlib
import os
import signal

import numpy as np
import pytest

import skerry as sk
from skerry.plan.steps import Report
from tests.worker.test_fetching import diffused, in_slabs, mixed, uploaded


def held(mesh):
    mesh.wait()
    with mesh._program.lock:
        return sum(x.held_bytes for x in mesh._program.ask(Report()).values())


def moved_by_a_turn(mesh, x, data, turn):
    before, predicted = mesh.stats().bytes_moved, mesh._program.ledger.moved
    np.testing.assert_array_equal((diffused(x) + turn).to_numpy(), diffused(data) + turn)
    moved = mesh.stats().bytes_moved - before
    assert moved == mesh._program.ledger.moved - predicted
    return moved


@pytest.mark.parametrize("hidden", [False, True])
def test_a_loop_keeps_the_halo_of_what_has_not_changed(mesh, hidden):
    empty = held(mesh)
    (data,), (x,) = uploaded(mesh, (48, 61, 92), (1, 2))
    with in_slabs(mesh, 0) if hidden else contextlib.nullcontext():
        first, *later = (moved_by_a_turn(mesh, x, data, k) for k in range(4))
        assert first and later == [first, 0, 0]
        x[3], data[3] = 7, 7
        mesh.wait()
        assert [moved_by_a_turn(mesh, x, data, k) for k in range(3)] == [first, first, 0]
    del x
    assert held(mesh) <= empty


def test_kept_halos_go_with_a_cancellation_and_a_recovery():
    with sk.Mesh((2, 2), shard_above=0) as mesh:
        (data,), (x,) = uploaded(mesh, (48, 61, 92), (1, 2))
        bare = held(mesh)

        def lose_a_worker():
            os.kill(mesh.workers[1].pid, signal.SIGKILL)
            with pytest.raises(sk.MeshError):
                x.sum().to_numpy()
            mesh.recover()

        for upset in (mesh.cancel, lose_a_worker):
            moved = [moved_by_a_turn(mesh, x, data, k) for k in range(3)]
            assert moved[0] and not moved[2] and held(mesh) > bare
            y = x + 1
            mesh._program.flush()
            del y
            upset()
            assert held(mesh) == bare


def turns(limit, count=4):
    """The bytes that each moves in a dry run, and the peak."""
    with sk.Mesh(
        (4, 4), machines=2, dry_run=True, sandbox=False, memory_limit=limit, spill=False
    ) as mesh:
        x = sk.random.default_rng(0).random((16, 16, 4000, 4000))
        x, totals = x.redistribute((sk.Shard(2), sk.Shard(3))), []
        for _ in range(count + 1):
            mesh.wait()
            totals.append(mesh.stats().bytes_moved)
            x = diffused(x)
            x = mixed(x) + x.max()
        return np.diff(totals).tolist(), mesh._program.ledger.peak


def test_a_guess_is_counted_when_it_is_sent_and_needs_room():
    (first, second, *later), peak = turns("8 GiB")
    assert 1.1 * first < second < 1.9 * first and later == [first, first]
    moved, tight = turns(peak - 1)
    assert moved == [first] * 4 and tight < peak
