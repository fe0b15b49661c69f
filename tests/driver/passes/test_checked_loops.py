"""A loop under a memory limit, on many machines, costs hardly more for being inside a `try`."""

import contextlib

import numpy as np
import pytest

import skerry as sk
from skerry.driver.data.saving import Load
from skerry.driver.program.graph import ancestors
from skerry.plan.bundles import Bundle
from tests.driver.passes.support import steps, watching

SHAPE = 16, 16, 1024, 2048
SHARD = 8 * np.prod(SHAPE) // 4


@contextlib.contextmanager
def loaded(folder, shards):
    options = {"dry_run": True, "sandbox": False, "past_writes": True, "spill": False}
    limit = int(shards * SHARD)
    with sk.Mesh((2, 2), machines=4, memory_limit=limit, store=folder, **options) as mesh:
        rng = sk.random.default_rng(0)
        sk.save({"x": rng.random(SHAPE), "drift": rng.random(SHAPE[2:])}, "start")
        inputs = sk.load("start")
        mesh.wait()
        yield mesh, inputs


def rescaled(x):
    mean = x.mean(axis=0, keepdims=True)
    anomalies = x - mean
    seen = anomalies[:, 0].reshape(len(x), -1)
    values, _ = sk.linalg.eigh(seen @ seen.T)
    return mean + anomalies * values[0]


def guarded_loop(x, drift):
    try:
        for _ in range(4):
            x = x + drift * sk.roll(x, 1, axis=3)
            x = rescaled(x)
    except np.linalg.LinAlgError:
        return None
    return x


def later_batches(folder, shards):
    """Those of the loop's turns but the first, each of which ends with a check of `eigh`."""
    with loaded(folder, shards) as (mesh, inputs), watching(mesh) as seen:
        assert guarded_loop(**inputs).shape == SHAPE
        assert len(seen) == 4
        return seen[1:]


@pytest.mark.parametrize("shards", [1.6, 6])
def test_the_check_of_a_call_stores_none_of_its_callers_large_variables(tmp_path, shards):
    for planned in later_batches(tmp_path, shards):
        kept = {slot for _, slot in planned.kept}
        made = (x for own in planned.instructions for x in zip(own.results, own.step.results))
        assert [x.shape for slot, x in made if slot in kept and x.shape[-3:] == SHAPE[1:]] == [
            SHAPE
        ]


@pytest.mark.parametrize("is_checked", [True, False])
def test_a_loops_state_does_not_wait_for_ever_behind_its_checks(tmp_path, is_checked):
    """Its first value is live, so every later one could be made from that, in ever more steps."""

    def run(first, drift):
        x, lengths = first, []
        try:
            for _ in range(60):
                x = 0.9 * x + first
                seen = x[:, 0, 0] if is_checked else drift[:16]
                sk.linalg.eigh(seen @ seen.T)
                lengths.append(len(list(ancestors([x._get().node], lambda y: y.name is not None))))
        except np.linalg.LinAlgError:
            return None
        return lengths

    with loaded(tmp_path, 6) as (_, inputs):
        assert max(run(inputs["x"], inputs["drift"])) < 30


def test_small_inputs_stay_loaded_if_to_drop_them_would_not_be_enough(tmp_path):
    def run(x, drift):
        for _ in range(4):
            x = x + drift * sk.roll(x, 1, axis=3)
            anomalies = x - x.mean(axis=0)  # for which there is no room
            anomalies[0, 0].sum().persist()
            x = x + anomalies
            del anomalies
        return x

    with loaded(tmp_path, 1.6) as (mesh, inputs), watching(mesh) as seen:
        assert run(**inputs).shape == SHAPE
    loads = [x for planned in seen for x in steps(planned, Load)]
    assert len(seen) >= 4 and not [x for x in loads if x.results[0].shape != SHAPE]


def test_a_gather_of_a_held_array_leaves_with_the_first_reduction(tmp_path):
    with loaded(tmp_path, 1.5) as (mesh, inputs):
        weights = sk.random.default_rng(1).random((8, SHAPE[2]))
        weights = weights.redistribute((sk.Shard(1), sk.Shard(1))).persist()
        with watching(mesh) as seen, mesh._program.lock:
            x = inputs["x"] - inputs["x"].max()
            inputs.clear()
            kept = x, x.min(), weights @ x.mean(axis=(0, 1))
            mesh.wait()
        assert len(kept) == 3
    assert {part.name for part in steps(seen[0], Bundle)[0].parts} == {"all-reduce", "all-gather"}
