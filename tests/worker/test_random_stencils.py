"""Halos are hidden, kept and sent ahead only at sizes that other random programs seldom reach."""

from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.plan.stages import Halo, Stage
from tests.driver.passes.support import steps, watching
from tests.support.loops import compiled_loops, threads
from tests.worker.random_stencils import Loop


def upload(data, dims):
    return sk.asarray(data, placements=[*map(sk.Shard, dims)] if dims else [sk.Replicate()] * 2)


def check(mesh, seed):
    """Gives the paths that the loop has taken."""
    loop, program, runs = Loop(seed, mesh.ndim), mesh._program, []
    policy = program.policy._replace(tile=1024, floor=64, long_axis=2)
    error = mesh.stats().bytes_moved - program.ledger.moved
    for is_compiled, cores in [(True, 1 + seed % 3), (False, 1)][: 1 if loop.is_exact else 2]:
        with (
            compiled_loops(mesh, is_compiled),
            threads(mesh, cores),
            mock.patch.object(program, "policy", policy),
            watching(mesh) as seen,
        ):
            runs.append([x.to_numpy() for x in loop.run(upload, mesh.wait)])
    wanted = loop.run(lambda data, _: data, lambda: None)
    for got, plain, want in zip(runs[0], runs[-1], wanted, strict=True):
        assert got.tobytes() == (want if loop.is_exact else plain).tobytes(), str(loop)
        np.testing.assert_allclose(got, want, 0, 1e-3 * abs(want).max(), err_msg=str(loop))
    assert mesh.stats().bytes_moved - program.ledger.moved == error, str(loop)
    stages, halos = ([x for found in seen for x in steps(found, kind)] for kind in (Stage, Halo))
    paths = {
        "hidden": any(x.fetches for x in stages),
        "sent ahead": any(x.sends for x in stages),
        "kept": any(not x.share for x in halos),
    }
    return {name for name, is_taken in paths.items() if is_taken}


def test_random_loops_of_stencils_give_numpys_bits(mesh):
    assert set().union(*(check(mesh, seed) for seed in range(16))) == {
        "hidden",
        "sent ahead",
        "kept",
    }


@pytest.mark.long
@pytest.mark.parametrize("seed", range(16, 1000))
def test_many_more_do(mesh, seed):
    check(mesh, seed)
