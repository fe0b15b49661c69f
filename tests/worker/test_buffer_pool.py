"""Freed shards are used again, and never raise a worker's peak."""

import resource

import numpy as np
from footprint import Footprint

import skerry as sk
from skerry.units import MiB
from skerry.worker import memory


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


def test_large_arrays_start_in_different_sets_of_the_cache() -> None:
    memory.pool.clear()
    fields = [memory.empty((4 * MiB,), np.dtype(np.uint8)) for _ in range(24)]
    starts = {memory.address(field) % 4096 for field in fields}
    assert len(starts) == len(fields)
    assert not any(start % 64 for start in starts)
