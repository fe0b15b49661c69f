"""A thread that has finished its own tiles takes another's."""

import threading
import time
from unittest import mock

import numpy as np

import skerry as sk
from skerry.plan.steps import Task
from skerry.worker.stages import running
from skerry.worker.stages.dealing import dealt
from tests.support.loops import threads

_take = running._Run.take


def test_each_part_is_taken_once_and_from_the_far_end():
    parts = [range(k, k + 2) for k in range(0, 12, 2)]
    slow, fast = dealt(parts, [range(6), range(6, 12)])
    assert next(slow) == parts[0]
    assert list(fast) == [*parts[3:], parts[2], parts[1]] and not list(slow)


def _slow_main_thread(worker, _, is_on):
    """Replies with the tiles that the main thread and the other have taken since the last call."""

    def take(run, tiles, between):
        is_main = threading.current_thread() is threading.main_thread()
        take.counts[not is_main] += len(tiles)
        time.sleep(0.5 if is_main else 0.005)
        _take(run, tiles, between)

    worker.reply, take.counts = getattr(running._Run.take, "counts", 0), [0, 0]
    running._Run.take = take if is_on else _take


def test_a_slow_thread_is_helped_with_a_stencil_and_a_sum(meshes):
    mesh, data = meshes((1,)), np.random.default_rng(0).random((64, 30, 30))
    program, task = mesh._program, Task(_slow_main_thread, replies=True)

    def results():
        x = sk.asarray(data, device=mesh)
        mesh.wait()
        x = x + 0.1 * sk.roll(x, 1, 2)
        total = x.sum()
        return total.to_numpy().tobytes(), x.to_numpy().tobytes()

    with mock.patch.object(program, "policy", program.policy._replace(tile=900)):
        want = results()
        with threads(mesh, 2):
            program.ask(task, (), (True,))
            got = results()
            slow, fast = program.ask(task, (), (False,))[0]
    assert got == want and 0 < 2 * slow < fast
