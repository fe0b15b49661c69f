"""A small stage runs on whole shards the first time, and as a loop nest from then on."""

import numpy as np
import pytest

import skerry as sk
from skerry.plan.steps import Task
from skerry.worker.copying import assign
from skerry.worker.stages import forms


def _count_lowerings(worker, _):
    worker.reply = forms.form.cache_info().misses


def lowerings(mesh):
    with mesh._program.lock:
        return max(mesh._program.ask(Task(_count_lowerings, replies=True)).values())


def smoothed(x):
    x = np.sqrt(0.25 * (x[2:, 1:-1] + x[:-2, 1:-1] + x[1:-1, :1:-1] + x[1:-1, :-2]))
    return np.where(x > 0.1, np.exp(x), x).T, np.sum(x * x, axis=0)


def test_only_a_stage_that_comes_again_is_lowered_and_its_bits_are_the_same():
    data = np.random.default_rng(0).standard_normal((601, 403))
    with sk.Mesh((2, 2), fuse=False) as mesh:
        want = [y.to_numpy().tobytes() for y in smoothed(sk.asarray(data))]
    with sk.Mesh((2, 2)) as mesh:
        x = sk.asarray(data)
        for is_lowered in (False, True):
            results = smoothed(x)
            mesh.wait()
            assert bool(lowerings(mesh)) == is_lowered
            assert [y.to_numpy().tobytes() for y in results] == want


@pytest.mark.parametrize("dtype", ["?", "f4", "c16"])
def test_a_copy_in_blocks_is_numpys(dtype):
    rng = np.random.default_rng(0)
    whole = rng.integers(0, 2 if dtype == "?" else 999, (5, 3, 70, 512)).astype(dtype)
    for _ in range(100):
        stops = [rng.integers(1, n + 1) for n in whole.shape]
        data = whole[tuple(map(slice, stops))][:, :, :: rng.choice([1, -1, 2])]
        data = data.transpose(rng.permutation(4))
        order = rng.permutation(4)
        into = np.zeros(np.take(data.shape, order), dtype).transpose(np.argsort(order))
        assign(into, data)
        np.testing.assert_array_equal(into, data)
