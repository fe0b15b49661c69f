"""What was stored only because there was room gives way, and never in vain."""

import numpy as np
import pytest

import skerry as sk
from skerry.units import MiB

SHAPE, SHARD = (2048, 2048), 16 * MiB


def noise(rows=SHAPE[0], seed=0):
    return sk.random.default_rng(seed).random((rows, SHAPE[1]))


def from_the_store():
    sk.save(noise(), "noise")
    return sk.load("noise") * 2


def assigned():
    x = noise()
    x[5:9] = 1
    return x


def after_many_steps():
    x = noise()
    for _ in range(40):
        x = x * 0.5 + 1
    return x


@pytest.mark.parametrize("make", [from_the_store, assigned, after_many_steps])
def test_it_gives_way_whatever_made_it_and_keeps_its_bits(tmp_path, make):
    options = {"spill": False, "store": tmp_path.as_uri()}
    with sk.Mesh(2, memory_limit=int(2.2 * SHARD), **options) as mesh, mesh._program.lock:
        x = make()
        total = float(x.sum())
        assert mesh._program.graph.nbytes >= SHARD
        noise(3072, seed=1).persist()
        assert float(x.sum()) == total


@pytest.mark.parametrize("shards", [1.5, 2.2, 2.6])
def test_it_gives_way_if_a_smaller_limit_would_have_kept_only_the_other_of_two(shards):
    with sk.Mesh(2, memory_limit=int(shards * SHARD), spill=False, dry_run=True) as mesh:
        arrays = [noise(seed=0), noise(seed=1)]
        mesh.wait()
        del arrays[0]
        noise(2700, seed=2).persist()
        assert mesh.stats().peak_bytes <= shards * SHARD


def test_a_refusal_costs_no_array():
    with sk.Mesh(2, memory_limit=int(2.5 * SHARD), spill=False, dry_run=True) as mesh:
        asked, x = noise().persist(), noise(seed=1)
        x.sum().persist()
        with pytest.raises(sk.PlanError):
            noise(4096, seed=2).persist()
        assert mesh._program.graph.nbytes == (asked.nbytes + x.nbytes) // 2


@pytest.mark.parametrize("dry_run", [True, False])
def test_what_came_from_an_upload_that_has_gone_stays(dry_run):
    with sk.Mesh(2, memory_limit=int(2.2 * SHARD), spill=False, dry_run=dry_run):
        x = sk.asarray(np.arange(2.0**22).reshape(SHAPE)) + 1
        x.sum().persist()
        with pytest.raises(sk.PlanError):
            noise(3072).persist()
        assert dry_run or float(x.max()) == 2**22


@pytest.mark.parametrize("make", [noise, assigned])
def test_explain_does_not_give_up_an_argument_that_was_persisted(make):
    with sk.Mesh(2, memory_limit=int(2.2 * SHARD), spill=False, dry_run=True):
        report = sk.explain(lambda x: (noise(3072).persist(), x), make().persist(), show=False)
        assert "To make it fit" in str(report)


def from_a_version_that_was_replaced():
    x = from_the_store()
    sk.save(sk.zeros(3), "noise")
    return x


def from_a_local_map():
    return sk.local_map(lambda _, own: -own, x := noise(), placements=x.placements) * 2


def from_a_source_with_no_version():
    ones = pytest.importorskip("dask.array").ones(SHAPE, chunks=(64, -1))
    return sk.asarray(ones, unchanging=True) * 2


@pytest.mark.parametrize(
    "make", [from_a_version_that_was_replaced, from_a_local_map, from_a_source_with_no_version]
)
def test_it_stays_unless_it_can_surely_be_made_again(tmp_path, make):
    with sk.Mesh(2, memory_limit=6 * SHARD, spill=False, store=tmp_path.as_uri()) as mesh:
        noise(11500).persist()  # So much fits, and a wait is then no reason to stay.
        x = make()
        mesh.wait()
        total = float(x.sum())
        with pytest.raises(sk.PlanError):
            noise(11000).persist()
        assert float(x.sum()) == total
