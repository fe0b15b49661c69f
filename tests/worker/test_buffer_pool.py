"""Freed shards are used again, and hardly raise a worker's peak."""

import resource

import numpy as np
import pytest
from footprint import Footprint

import skerry as sk
from skerry.units import MiB
from skerry.worker import memory
from skerry.worker.spill import spill

BYTE = np.dtype(np.uint8)


def test_a_small_array_costs_a_spare_shard_only_its_own_size() -> None:
    def churn(_: object, seat: np.ndarray) -> np.ndarray:
        def filled(nbytes: int) -> np.ndarray:
            array = memory.empty((nbytes,), np.dtype(np.uint8))
            memory.use_small_pages(array)  # so that faults count the pages
            array[...] = 1
            return array

        filled(64 * MiB)
        before = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        for _ in range(4):
            filled(8 * MiB)
            filled(64 * MiB)
        return seat + resource.getrusage(resource.RUSAGE_SELF).ru_minflt - before

    with sk.Mesh(1) as mesh:
        seat = sk.zeros(1)
        with Footprint(mesh) as cost:
            faults = float(sk.local_map(churn, seat, placements=seat.placements)[0])
    assert faults * memory.PAGE < 4 * 20 * MiB
    assert cost.added < 70 * MiB


@pytest.fixture
def pool(monkeypatch):
    monkeypatch.setattr(memory, "usage", memory.MemoryUsage())
    monkeypatch.setattr(memory, "pool", memory.BufferPool())
    monkeypatch.setattr(memory, "_POISON", False)  # so that no page is touched
    monkeypatch.setattr(spill, "limit", 0)
    return memory.pool


@pytest.mark.parametrize(("grows", "kept"), [(8, [56]), (64, [])])
def test_a_result_that_grows_costs_the_spares_only_its_own_size(pool, grows, kept) -> None:
    memory.empty((64 * MiB,), BYTE)
    memory.untouched((grows * MiB,), BYTE)
    assert [spare.kept // MiB for spare in pool.pages] == kept


@pytest.mark.parametrize(
    ("limit", "small", "kept"), [(1024, 4, 512), (1024, 8, 508), (512, 4, 508)]
)
def test_spares_pass_the_peak_by_little_and_never_the_limit(pool, limit, small, kept) -> None:
    spill.limit = limit * MiB
    memory.empty((512 * MiB,), BYTE)
    memory.empty((small * MiB,), BYTE)
    assert pool.pages[0].kept == kept * MiB


def test_a_small_workers_spares_never_pass_its_peak(pool) -> None:
    spill.limit = 1024 * MiB
    memory.empty((128 * MiB,), BYTE)
    memory.empty((MiB,), BYTE)
    assert pool.pages[0].kept == 126 * MiB


@pytest.mark.parametrize(("limit", "spares"), [(1024, 2), (128, 1)])
def test_a_loops_small_buffers_are_kept_beside_a_small_shard(pool, limit, spares) -> None:
    spill.limit, _shard = limit * MiB, memory.empty((128 * MiB,), BYTE)
    for nbytes in (3 * MiB, 2 * MiB + 1, 3 * MiB):
        memory.empty((nbytes,), BYTE)
    assert len(pool.pages) == spares


def test_large_arrays_start_in_different_sets_of_the_cache() -> None:
    memory.pool.clear()
    fields = [memory.empty((4 * MiB,), np.dtype(np.uint8)) for _ in range(24)]
    starts = {memory.address(field) % 4096 for field in fields}
    assert len(starts) == len(fields)
    assert not any(start % 64 for start in starts)
