"""Small collectives travel together, and by few links."""

import os

import numpy as np
import pytest
import reanalysis
import rounds

import skerry as sk
from skerry.plan.bundles import Bundle
from tests.driver.passes.support import SHARD, planned, steps, stored, watching

DATA = np.random.default_rng(0).normal(size=(37, 29))


def bundles(seen):
    return [step for found in seen for step in steps(found, Bundle)]


def summaries(x):
    """Of several monoids and dtypes, over both mesh axes and over one, with a gather and a scan."""
    return [
        x.sum() * 2,
        -x.max(axis=0),
        ~(x > 1).any(),
        abs((x * 9).astype("i2").min(axis=1)),
        sk.exp((1 + 0.01j * x).astype("c8").prod()),
        x[:, 3:9].redistribute([sk.Replicate()] * 2),
        sk.cumulative_sum(x, axis=1),
    ]


def test_a_bundle_changes_no_bit_and_moves_what_is_predicted(mesh):
    x = sk.asarray(DATA)
    before = mesh.stats().bytes_moved
    with watching(mesh) as seen, mesh._program.lock:
        together = summaries(x)
        moved = mesh.stats().bytes_moved - before
    assert max(len(step.parts) for step in bundles(seen)) >= len(together)
    assert moved == sum(x.step.moved for found in seen for x in found.instructions)
    with sk.Mesh((2, 3), shard_above=0, fuse=False) as other, watching(other) as seen:
        for ours, theirs in zip(together, summaries(sk.asarray(DATA)), strict=True):
            assert ours.to_numpy().tobytes() == theirs.to_numpy().tobytes()
    assert not bundles(seen)


def test_a_fault_stays_with_its_own_value(mesh):
    x = sk.asarray(np.arange(12).reshape(3, 4))
    with watching(mesh) as seen, mesh._program.lock:
        spoilt, sound = (x ** (x - 3)).sum() // 2, x.max() // 2
        mesh.wait()
    assert bundles(seen)
    assert int(sound) == 5
    with pytest.raises(ValueError, match="negative"):
        int(spoilt)


def test_a_failed_audit_stays_with_its_own_value(mesh):
    x = sk.asarray(DATA)
    with watching(mesh) as seen, mesh._program.lock:
        spoilt = sk.apply_gufunc(lambda v: v + os.getpid(), "()->()", x, output_dtypes=float)
        spoilt, sound = sk.sqrt(spoilt.sum()), sk.sqrt(x.max())
        mesh._program.flush()
    assert bundles(seen)
    assert float(sound) == np.sqrt(DATA.max())
    with pytest.raises(Exception, match="function"):
        float(spoilt)


def test_no_large_value_waits_for_a_bundle(dry):
    x = stored(dry)
    results = [sk.sqrt(sk.sort(x + k, axis=1)[:, 0].sum()) for k in range(4)]
    found = planned(dry, *results)
    assert [len(step.parts) for step in steps(found, Bundle)] == [4]
    assert found.peak < 1.5 * SHARD


def test_explain_gives_each_line_its_own_collective():
    with sk.Mesh((2, 3), dry_run=True, sandbox=False, shard_above=0):
        x = sk.asarray(DATA, placements=[sk.Shard(0), sk.Shard(1)])
        report = sk.explain(lambda x: (sk.sqrt(x.sum()), sk.exp(x.max(axis=0))), x)
    moved = [entry.collectives for entry in report.operations if entry.collectives]
    assert moved == [{"all-reduce": 2 * 5 * 8}, {"all-reduce": 2 * 29 * 8}]


def counted(shape, work):
    """The rounds, and the most peers of any rank."""
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh, rounds.watching(mesh) as take:
        _kept = work(take)
        return rounds.totals([rounds.count(*x) for x in take()])[::2]


def test_a_cycle_of_the_main_job_has_few_rounds_and_peers():
    def cycle(take):
        made = reanalysis.inputs(sk, "large", 0)
        state = {name: sk.empty(x.shape, dtype=x.dtype) for name, x in made.items()}
        del made
        take()
        return next(rounds.cycles(state)), state

    chain, peers = counted((10, 12), cycle)
    assert chain <= 30
    assert peers < 50


@pytest.mark.parametrize(
    ("shape", "hops", "peers"), [((12, 16), 2, 11 + 15), (144, 2, 22), ((2, 81), 3, 17)], ids=str
)
def test_a_small_all_to_all_goes_along_the_axes(shape, hops, peers):
    def transpose(take):
        ndim = np.size(shape)
        x = sk.empty((300, 200), placements=[sk.Shard(0)] * ndim)
        take()
        return x.redistribute([sk.Shard(1)] * ndim)

    assert counted(shape, transpose) == (hops, peers)


@pytest.mark.parametrize(("shape", "kept"), [((16, 32), 1 / 32), ((64, 64), 1 / 4096)], ids=str)
def test_forwarding_keeps_to_the_floor_of_the_memory_bound(shape, kept):
    """The larger goes in two legs. In the second, only the mesh's diagonal keeps a piece."""
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh:
        x = sk.empty((8192, 8192), placements=[sk.Shard(0)] * 2).persist()
        _moved = x.redistribute([sk.Shard(1)] * 2)
        stats = mesh.stats()
    assert stats.bytes_moved == x.nbytes * (2 - 1 / shape[0] - kept)
    assert stats.peak_bytes <= 2 * x.nbytes / np.prod(shape) + 4 * 2**20
