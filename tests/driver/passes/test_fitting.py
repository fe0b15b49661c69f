"""Schedules under a limit."""

import inspect
import math
import types

import limit_sweep
import pytest
import reanalysis

import skerry as sk
from skerry.driver.passes import fitting, schedule
from skerry.plan.stages import Stage
from skerry.units import GiB
from tests.driver.passes.support import (
    SHAPE,
    SHARD,
    archive,
    batch_of,
    planned,
    steps,
    stored,
    watching,
)


def test_fitting_gives_up_what_is_only_live_and_never_what_is_required(dry):
    x = stored(dry)
    arrays = [sk.exp(x + k) for k in range(4)]
    wished = batch_of(dry, arrays[1])
    assert schedule.schedule(wished).peak >= 4 * SHARD
    for room, kept in [(2.5, 2), (1.5, 1), (0.5, 1)]:
        _, found = fitting.fit(wished, int(room * SHARD), ())
        assert len(found.kept) == kept and wished.required <= {k for k, _ in found.kept}
        assert (found.peak <= room * SHARD) == (room > 1)


def test_a_loop_is_planned_once_and_few_schedules_are_remembered(dry, monkeypatch):
    monkeypatch.setattr(schedule, "MOST_CALLS", 100)
    monkeypatch.setattr(schedule, "known", {})
    x, found = stored(dry), []
    for k in range(3):
        x = x * (k + 0.5) - 7
        found.append(planned(dry, x))
        dry.wait()
    assert found[0] is found[1] is found[2]
    for count in range(1, 30):
        for _ in range(count):
            x = x + 1
        dry.wait()
        assert sum(len(batch.calls) for batch in schedule.known) <= 100


NORTH = "xp.concat([t[:, :, 1:, :], t[:, :, -1:, :]], axis=2)"
UPDATE = "(1.05 * shrink + shift).mT @ xp.reshape(anomalies, (members, -1))"
CHANGES = {
    "unchanged": ("range(3)", "range(3)"),
    "one forecast step": ("range(3)", "range(1)"),
    "eight forecast steps": ("range(3)", "range(8)"),
    "north by pad": (NORTH, "xp.pad(t, ((0, 0), (0, 0), (0, 1), (0, 0)), 'edge')[:, :, 1:]"),
    "vertical mixing": ("- 4.0 * t)", "- 4.0 * t) + 0.01 * (xp.roll(t, 1, axis=1) - t)"),
    "einsum": (UPDATE, "xp.einsum('mn,mzyx->nzyx', 1.05 * shrink + shift, anomalies)"),
    "transposed": (UPDATE, "(xp.reshape(anomalies, (members, -1)).mT @ (shrink + shift)).mT"),
    "250 members": ("(50, 50, 8640", "(250, 10, 8640"),
}


def main_job_peak(folder, change, limit, spill=False):
    """For two cycles at 3 TB, from load to save."""
    source, job = inspect.getsource(reanalysis), types.ModuleType("job")
    assert change[0] in source
    exec(source.replace(*change), vars(job))
    with sk.Mesh(
        (16, 32),
        store=folder,
        dry_run=True,
        sandbox=False,
        past_writes=True,
        memory_limit=limit,
        spill=spill,
    ) as mesh:
        inputs = job.inputs(sk, "tidewell", seed=0)
        sk.save(inputs | {"observed": inputs["observed"][:2]}, "inputs")
        inputs = sk.load("inputs")
        sk.save(job.run(sk, **inputs, watch=False), "results")
        assert not mesh.stats().bytes_spilled
        return mesh.stats().peak_bytes


@pytest.mark.parametrize("name", CHANGES)
def test_the_main_job_works_in_place_after_small_changes(tmp_path, name):
    assert main_job_peak(tmp_path, CHANGES[name], "7 GiB") <= 7 * GiB


@pytest.mark.parametrize("spill", [False, None])
@pytest.mark.parametrize("length", [2048, 150, 61])
def test_more_room_is_never_refused_wherever_the_batches_end(tmp_path, monkeypatch, length, spill):
    monkeypatch.setattr("skerry.driver.program.program.BATCH_LENGTH", length)
    for limit in (6.5, 8, 11, 16):
        peak = main_job_peak(tmp_path, CHANGES["unchanged"], int(limit * GiB), spill)
        assert peak <= limit * GiB


@pytest.mark.parametrize("is_held", [True, False])
def test_the_main_job_works_in_place_on_inputs_that_are_made_and_not_loaded(is_held):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB", spill=False) as mesh:
        inputs = reanalysis.inputs(sk, "tidewell", seed=0)
        x = inputs["ensemble"] if is_held else inputs.pop("ensemble")
        for _ in range(3):
            x = reanalysis.forecast(sk, x, inputs["u"], inputs["v"], inputs["ocean"])
        with watching(mesh) as schedules:
            x.persist()
        stages = [stage for planned in schedules for stage in steps(planned, Stage)]
        whole = [stage for stage in stages if not stage.lazy and stage.results[-1].shape == x.shape]
        assert 1 <= len(whole) <= 2 and mesh.stats().peak_bytes < 6.5 * GiB


@pytest.mark.parametrize("mib", range(4, 80, 6))
def test_buffers_that_are_too_large_only_together_are_not_refused(tmp_path, mib):
    with sk.Mesh(2, memory_limit=mib * 2**20, dry_run=True, sandbox=False):
        archive(tmp_path, (400, 400, 400), (2, 400, 400)).reshape(8, -1).std(1).persist()


def test_more_room_never_makes_a_file_of_large_chunks_fail(tmp_path):
    for mib in (80, 96, 128, 200, 400, 600, 700, 900):
        with sk.Mesh(2, memory_limit=mib * 2**20, dry_run=True, sandbox=False):
            folder = tmp_path / str(mib)
            archive(folder, (400, 1000, 1000), (8, 1000, 1000)).reshape(8, -1).std(1).persist()


def test_a_stage_whose_one_tile_is_the_whole_shard_spills_and_is_not_refused():
    with sk.Mesh(3, memory_limit="4 MiB", dry_run=True, sandbox=False):
        x = sk.random.default_rng(0).integers(0, 99, (1906, 1031)).redistribute((sk.Shard(0),))
        x = sk.cumsum((x.persist() + 1) % 7, axis=0) % 7
        ((sk.roll(x, 1, 0) * 3 + sk.roll(x, -1, 1)) % 7).persist()


def test_a_long_loop_of_small_work_is_planned_only_a_few_times(dry, monkeypatch):
    plans, x = [], stored(dry)[:, :512].copy()
    dry.wait()
    monkeypatch.setattr(schedule, "observers", [lambda name, *_: plans.append(name)])
    with watching(dry) as batches:
        for k in range(600):
            x = x + (k + 0.5) / 1e4 * (sk.roll(x, 1, 0) - x)
        dry.wait()
    assert len(batches) > 5 and plans.count("liveness") <= 3


@pytest.mark.parametrize("dry_run", [True, False])
def test_an_array_that_was_stored_unasked_makes_way_for_one_that_is_asked_for(dry_run):
    totals = set()
    for shards in (0.8, 1.3, 1.8, 2.5):
        with sk.Mesh(
            4, memory_limit=int(shards * SHARD), spill=False, dry_run=dry_run, sandbox=False
        ) as mesh:
            x = sk.sin(sk.random.default_rng(0).random(SHAPE))
            mesh.wait()
            y = x.astype("f4").persist()
            totals.add(dry_run or (float(x.sum()), float(y.sum())))
    assert len(totals) == 1


def test_a_file_is_read_again_sooner_than_a_live_array_is_spilled(tmp_path):
    with sk.Mesh(4, memory_limit="140 MiB", dry_run=True, sandbox=False) as mesh:
        x = sk.sort(archive(tmp_path, (400, 400, 600), (1, 400, 600)), axis=0)
        y = sk.sort(2 * x, axis=1)
        y.max(axis=0).persist()
        assert not mesh._program.ledger.spilled


@pytest.mark.parametrize("mib", [12, 20, 32, 45])
def test_an_exchange_from_a_file_is_not_refused_for_its_buffers(tmp_path, mib):
    with sk.Mesh(3, memory_limit=mib * 2**20, dry_run=True, sandbox=False):
        x = archive(tmp_path, (400, 400, 600), (10, 400, 600)) * 2
        x.redistribute((sk.Shard(2),)).std(axis=0).persist()


@pytest.mark.parametrize("seed", [65, 76, 244, 259, 357])
def test_random_programs_that_were_once_refused_under_a_larger_limit(tmp_path, seed):
    assert set(limit_sweep.faults(seed, tmp_path)) <= {"needless spill"}


def test_an_array_stays_pending_once_small_ones_have_passed_the_limit():
    """None of them is worth a file, so they take some of the slack."""
    with sk.Mesh(2, memory_limit="8 MiB") as mesh:
        small = [sk.arange(1000.0) + k for k in range(1100)]
        for x in small:
            x.persist()
        assert mesh.stats().held_bytes > mesh.memory_limit
        y = sk.arange(2**19, dtype=float) * 2
        mesh.wait()
        assert float(y.max()) == 2**20 - 2


@pytest.mark.parametrize("spill", [False, True])
def test_the_main_job_fits_though_its_caller_holds_the_inputs_that_it_made(spill):
    shape = 50, 25, 1080, 1080
    shard = 8 * math.prod(shape) // 4
    with sk.Mesh(
        (2, 2), dry_run=True, sandbox=False, memory_limit=int(1.3 * shard), spill=spill
    ) as mesh:
        inputs = reanalysis.inputs(sk, shape, 0)
        mesh.wait()
        found = {}
        for cycle in range(3):
            with watching(mesh) as seen:
                observed = inputs["observed"][cycle, None]
                found = reanalysis.run(sk, **inputs | found | {"observed": observed}, watch=False)
                found = {"ensemble": found["ensemble"]}
                mesh.wait()
            stages = [x for batch in seen for x in steps(batch, Stage)]
            assert sum(len(x.members) > 64 for x in stages) == 1, "the forecast is repeated"
        assert mesh.stats().bytes_spilled == 0 and mesh.stats().peak_bytes < 1.15 * shard


def test_a_loop_that_has_to_spill_keeps_its_small_inputs_and_is_not_planned_again(
    tmp_path, monkeypatch
):
    shape, plans = (32, 8, 724, 722), []
    options = {"dry_run": True, "sandbox": False, "past_writes": True}
    monkeypatch.setattr(schedule, "observers", [lambda name, *_: plans.append(name)])
    with sk.Mesh((2, 2), store=tmp_path.as_uri(), memory_limit=math.prod(shape), **options) as mesh:
        sk.save(reanalysis.inputs(sk, shape, 0), "inputs")
        x = sk.load("inputs")
        mesh.wait()
        state = x["ensemble"]
        for cycle in range(4):
            before = mesh.stats().bytes_read
            plans.clear()
            state = reanalysis.forecast(sk, state, x["u"], x["v"], x["ocean"])
            state = reanalysis.analysis(sk, state, x["observed"][cycle], x["precision"])
            state.max().persist()
        assert not plans and mesh.stats().bytes_read == before
