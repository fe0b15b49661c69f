"""A stage trades its halos as its tiles run. No tile may read or write ahead of the trade."""

import contextlib
import os
import signal
import threading
import time
from concurrent.futures import CancelledError
from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.plan.stages import Stage
from skerry.plan.steps import Task
from skerry.system.threads import in_background
from skerry.worker.context import State, Worker
from skerry.worker.stages import fetching as fetching_module
from tests.driver.passes.support import steps, watching
from tests.support.loops import compiled_loops, threads

_transfer = Worker.transfer


def _slow_down(worker, _, seconds, ranks):
    def transfer(self, sends, receives):
        time.sleep(seconds)
        _transfer(self, sends, receives)

    Worker.transfer = transfer if seconds and worker.rank in ranks else _transfer


SLOW_DOWN = Task(_slow_down, replies=True)


@contextlib.contextmanager
def in_slabs(mesh, delay=0.002, ranks=range(6)):
    """Small halos are cut too, and are slower than the tiles. Gives the stages that trade any."""
    program, found = mesh._program, []
    policy = program.policy._replace(tile=256, floor=64)
    with program.lock:
        program.ask(SLOW_DOWN, (), (delay, ranks))
    try:
        with mock.patch.object(program, "policy", policy), watching(mesh) as seen:
            yield found
    finally:
        found += [x for schedule in seen for x in steps(schedule, Stage) if not x.alone]
        with program.lock, contextlib.suppress(sk.MeshError):
            program.begin(0)  # which ends a cancellation
            program.ask(SLOW_DOWN, (), (0, ()))


def diffused(x, axes=(-2, -1), reach=1):
    return x + 0.1 * sum(np.roll(x, k, axis) - x for axis in axes for k in (reach, -reach))


def with_walls(x):
    north = np.concatenate([x[..., 1:, :], x[..., -1:, :]], axis=-2)
    south = np.concatenate([x[..., :1, :], x[..., :-1, :]], axis=-2)
    return x + 0.1 * (north - south) + 0.2 * np.roll(x, 1, -1)


def assigned(x):
    x[..., 1:-1, 1:-1] = 0.5 * (x[..., 2:, 1:-1] + x[..., 1:-1, :-2])
    return x


def padded(x):
    wide = np.pad(x, [(0, 0), (1, 1), (1, 1)], mode="edge")
    return wide[:, 2:, 1:-1] + wide[:, :-2, 1:-1] - wide[:, 1:-1, 2:]


def twice(x, shifted):
    return (shifted - x) / (shifted * x).max()


def coupled(a, b):
    return a + 0.1 * (np.roll(b, 1, -1) - np.roll(b, -1, -2)), b - 0.1 * np.roll(a, -1, -1)


# The shape, the two dimensions that are sharded, and the program.
CASES = {
    "members first": ((12, 3, 61, 92), (2, 3), lambda x: diffused(diffused(x))),
    "a short first dimension": ((2, 18, 61, 92), (2, 3), lambda x: diffused(x)),
    "members between": ((90, 12, 140), (0, 2), lambda x: diffused(x, (0, 2))),
    "members last": ((130, 125, 7), (0, 1), lambda x: diffused(x, (0, 1))),
    "along every dimension": ((24, 61, 92), (1, 2), lambda x: diffused(x, (0, 1, 2))),
    "deep": ((24, 130, 190), (1, 2), lambda x: diffused(x, reach=3)),
    "walls": ((24, 101, 140), (1, 2), lambda x: with_walls(with_walls(with_walls(x)))),
    "an assignment": ((24, 61, 92), (1, 2), assigned),
    "reversed members": ((24, 61, 92), (1, 2), lambda x: diffused(x)[::-1] * 2),
    "a reduction": ((24, 61, 92), (1, 2), lambda x: diffused(x).max(axis=1)),
    "an empty shard": ((2, 40, 140), (2, 0), lambda x: diffused(x, (2,))),
    "a difference": ((24, 61, 92), (1, 2), lambda x: 2 * np.diff(x)),
    "a reshape": ((12, 3, 61, 92), (2, 3), lambda x: diffused(x.reshape(36, 61, 92))),
    "padding": ((24, 61, 92), (1, 2), lambda x: padded(x)),
    "two readers": ((24, 61, 92), (1, 2), lambda x: twice(x, np.roll(x, 1, 2))),
    "two arrays": ((24, 61, 92), (1, 2), lambda x, y: coupled(*coupled(x, y))),
}


def uploaded(mesh, shape, dims, count=1):
    data = list(np.random.default_rng(0).random((count, *shape)))
    arrays = [sk.asarray(x, placements=tuple(map(sk.Shard, dims)), device=mesh) for x in data]
    mesh.wait()
    return data, arrays


@pytest.mark.parametrize("cores", [1, 3])
@pytest.mark.parametrize("name", CASES)
def test_a_slow_halo_gives_numpys_bits_and_the_predicted_bytes(mesh, name, cores):
    shape, dims, program = CASES[name]
    data, arrays = uploaded(mesh, shape, dims, program.__code__.co_argcount)
    error = mesh.stats().bytes_moved - mesh._program.ledger.moved
    with compiled_loops(mesh, cores > 1), threads(mesh, cores), in_slabs(mesh) as fetching:
        got = program(*arrays)
        del arrays  # so that they are written over
        mesh.wait()
    assert fetching
    assert mesh.stats().bytes_moved - mesh._program.ledger.moved == error
    got = [x.to_numpy() for x in got] if type(got) is tuple else got.to_numpy()
    np.testing.assert_array_equal(got, program(*data))


def mixed(x):
    """Its tiles go another way than those of a stencil, as the main job's analysis does."""
    return x - 0.5 * x.mean(axis=0)


def mixed_with_levels(x):
    """Its cells are written late, and some only when the last tile has run."""
    return 0.5 * np.roll(x, 1, 1) - 0.5 * x.mean(axis=0)


@pytest.mark.parametrize("cores", [1, 3])
@pytest.mark.parametrize("reads", [False, True], ids=["in a batch", "across reads"])
@pytest.mark.parametrize("maker", [mixed, mixed_with_levels])
def test_edges_leave_as_the_stage_before_makes_them(mesh, maker, reads, cores):
    (want,), (x,) = uploaded(mesh, (12, 10, 41, 62), (2, 3))
    error = mesh.stats().bytes_moved - mesh._program.ledger.moved
    with compiled_loops(mesh, cores > 1), threads(mesh, cores), in_slabs(mesh, 0) as trading:
        for _ in range(4):
            x, want = diffused(x), diffused(want)
            x, want = maker(x) + x.max(), maker(want) + want.max()
            if reads:
                assert float(x.min()) == pytest.approx(want.min())
        mesh.wait()
    assert sum(bool(stage.sends) for stage in trading) == 3
    assert mesh.stats().bytes_moved - mesh._program.ledger.moved == error
    np.testing.assert_allclose(x.to_numpy(), want, rtol=1e-12)


def test_most_edges_leave_early_behind_a_product_of_many_terms(mesh):
    (want,), (x,) = uploaded(mesh, (40, 10, 41, 62), (2, 3))
    weights = np.random.default_rng(1).random((40, 40))

    def program(x):
        x = np.tensordot(weights, x, 1)
        return diffused(x) + x.max()

    with in_slabs(mesh, 0) as trading:
        x = program(x)
        mesh.wait()
    ((_, members),) = (stage.sends.only for stage in trading if stage.sends)
    assert 24 < len(members) < 40
    np.testing.assert_allclose(x.to_numpy(), program(want), rtol=1e-12)


def test_an_error_on_one_rank_leaves_no_neighbour_waiting(mesh):
    (data,), (x,) = uploaded(mesh, (24, 61, 92), (1, 2))
    powers = np.ones((61, 92), int)
    powers[3, 3] = -1
    with in_slabs(mesh) as fetching:
        spoilt = (9 * diffused(x)).astype(int) ** sk.asarray(powers)
        with pytest.raises(ValueError, match="negative integer powers"):
            spoilt.to_numpy()
    assert fetching
    np.testing.assert_array_equal(diffused(x).to_numpy(), diffused(data))


def _refuse_threads(worker, _, is_on):
    """As a limit on a user's processes does. Replies whether the worker thinks that it has one."""
    refusal = mock.Mock(side_effect=RuntimeError("can't start new thread"))
    fetching_module.in_background = refusal if is_on and worker.rank % 2 else in_background
    worker.reply = worker.is_overlapping


def test_a_rank_that_cannot_start_a_thread_takes_turns(mesh):
    (want,), (x,) = uploaded(mesh, (12, 10, 41, 62), (2, 3))
    task = Task(_refuse_threads, replies=True)
    mesh._program.ask(task, (), (True,))
    try:
        with in_slabs(mesh, 0) as trading:
            for _ in range(2):
                x, want = diffused(x), diffused(want)
                x, want = mixed(x) + x.max(), mixed(want) + want.max()
            np.testing.assert_allclose(x.to_numpy(), want, rtol=1e-12)
    finally:
        flags = mesh._program.ask(task, (), (False,))
    assert any(x.sends for x in trading) and not any(flags.values())


def when_a_rank_waits(mesh, act):
    """Rank 0 is slow, so that its tiles wait, and its agent must see that."""

    def watch():
        give_up = time.monotonic() + 30
        while time.monotonic() < give_up and not seen:
            time.sleep(0.02)
            readings = mesh._supervisor.current.readings
            trading = (x for x in readings if x.rank == 0 and x.received > before)
            seen.extend(x for x in trading if x.state == State.WAITING)
        with contextlib.suppress(sk.MeshError):
            act()

    before = max([0, *(x.received for x in mesh._supervisor.current.readings if x.rank == 0)])
    seen, thread = [], threading.Thread(target=watch)
    thread.start()
    return seen, thread


@pytest.mark.parametrize("transport", ["tcp", "mpi"])
def test_cancelling_drains_the_trade_and_a_lost_peer_ends_it(transport):
    if transport == "mpi":
        pytest.importorskip("mpi4py")
    with sk.Mesh((2, 2), machines=2, shard_above=0, transport=transport) as mesh:
        (data,), (x,) = uploaded(mesh, (24, 61, 92), (1, 2))
        with in_slabs(mesh, 0.15, [0]) as fetching, pytest.raises(CancelledError):
            x = diffused(x)
            seen, thread = when_a_rank_waits(mesh, mesh.cancel)
            mesh.wait()
        thread.join()
        assert fetching and seen
        with in_slabs(mesh):
            np.testing.assert_array_equal(x.to_numpy(), diffused(data))
        pid = mesh.workers[3].pid
        with in_slabs(mesh, 0.15, [0]), pytest.raises(sk.MeshError, match="rank 3"):
            x = diffused(x)
            seen, thread = when_a_rank_waits(mesh, lambda: os.kill(pid, signal.SIGKILL))
            mesh.wait()
        thread.join()
        mesh.recover()
        np.testing.assert_array_equal(x.to_numpy(), diffused(diffused(data)))
