"""benchmarks/reanalysis.py, unchanged and with no hints, against NumPy."""

import math

import numpy as np
import pytest
import reanalysis

import skerry as sk
from tests.support.programs import assert_same_bits
from tests.support.stores import begun


def results_of(xp, size):
    return reanalysis.run(xp, **reanalysis.inputs(xp, size, seed=1))


def assert_matches_numpy(results, size):
    for name, want in results_of(np, size).items():
        got = results[name].to_numpy()
        assert (got.shape, got.dtype) == (want.shape, want.dtype)
        assert np.abs(got - want).max() <= reanalysis.RTOL * np.abs(want).max(), name


@pytest.mark.parametrize(
    "shape", [(1, 1), (2, 3), pytest.param((7,), marks=pytest.mark.long), (2, 2, 2)], ids=str
)
def test_tiny(shape):
    with sk.Mesh(shape, shard_above=0):
        assert_matches_numpy(results_of(sk, "tiny"), "tiny")


def test_many_workers(thorough):
    """`make main-job` runs this at full size."""
    with sk.Mesh((16, 32) if thorough else (3, 6), shard_above=0):
        assert_matches_numpy(results_of(sk, "tiny"), "tiny")


def test_default_placements(thorough):
    shape, size = ((4, 8), "small") if thorough else ((2, 3), (6, 2, 128, 200))
    with sk.Mesh(shape):
        assert_matches_numpy(results_of(sk, size), size)


def test_little_memory_changes_no_bit(tmp_path):
    """The caller holds the loaded inputs, so they must be dropped and later read again."""
    size, found = (16, 4, 256, 512), []
    shard = 8 * math.prod(size) // 2
    for limit in (None, int(1.4 * shard)):
        with sk.Mesh(2, store=begun(tmp_path.as_uri()), memory_limit=limit, spill=False) as mesh:
            if limit is None:
                sk.save(reanalysis.inputs(sk, size, seed=1), "inputs")
            inputs = sk.load("inputs")
            results = reanalysis.run(sk, **inputs)
            found.append({name: results.pop(name).to_numpy() for name in list(results)})
            found[-1] |= {f"input {name}": x.to_numpy() for name, x in inputs.items()}
            assert limit is None or mesh.stats().peak_bytes <= limit
    assert_same_bits(*found, nan_payloads=True)


@pytest.mark.parametrize("spill", [False, True])
def test_three_terabytes_are_planned_in_8_gib_a_worker_with_nothing_spilled(spill, tmp_path):
    settings = {"memory_limit": "8 GiB", "spill": spill, "store": str(tmp_path)}
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, past_writes=True, **settings) as mesh:
        inputs = reanalysis.inputs(sk, "tidewell", seed=0)
        sk.save(inputs | {"observed": inputs["observed"][:3]}, "inputs")
        del inputs
        inputs = sk.load("inputs")
        sk.save(reanalysis.run(sk, **inputs, watch=False), "results")
        assert mesh.stats().bytes_spilled == 0


@pytest.mark.parametrize("shape", [(1,), (1, 1), (1, 3), (2, 1)], ids=str)
def test_a_mesh_axis_of_length_one_costs_no_second_shard(shape):
    """Such an axis moves from one dimension to another as the job goes, though no element does."""
    size, found = (24, 6, 180, 360), []
    for fuse in (False, True):
        with sk.Mesh(shape, fuse=fuse) as mesh:
            inputs = reanalysis.inputs(sk, size, seed=1)
            mesh.wait()
            t = inputs.pop("ensemble")
            for cycle in range(2):
                for _ in range(2):
                    t = reanalysis.forecast(sk, t, inputs["u"], inputs["v"], inputs["ocean"])
                t = reanalysis.analysis(sk, t, inputs["observed"][cycle], inputs["precision"])
                mesh.wait()
            shards = mesh.stats().peak_bytes * mesh.size / t.nbytes
            found.append({"ensemble": t.to_numpy()})
    assert shards < 1.3
    assert_same_bits(*found, nan_payloads=True)


def test_small_inputs_stay_when_the_loaded_ensemble_gives_way(tmp_path):
    """Or every cycle would read its observations again, and so need a plan of its own."""
    settings = {"memory_limit": "7 GiB", "spill": False, "store": str(tmp_path)}
    with sk.Mesh((2, 2), dry_run=True, sandbox=False, past_writes=True, **settings) as mesh:
        sk.save(reanalysis.inputs(sk, (50, 50, 1080, 1080), seed=0), "inputs")
        inputs = sk.load("inputs")
        mesh.wait()
        t, read = inputs["ensemble"], mesh.stats().bytes_read
        for cycle in range(2):
            t = reanalysis.forecast(sk, t, inputs["u"], inputs["v"], inputs["ocean"])
            t = reanalysis.analysis(sk, t, inputs["observed"][cycle], inputs["precision"])
            mesh.wait()
        assert mesh.stats().bytes_read == read
