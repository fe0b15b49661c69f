"""A schedule from an earlier run is the one that the passes would make, or it is not used."""

import json
import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
import reanalysis

import skerry as sk
from skerry.cluster import numerics
from skerry.driver.passes import printing, schedule
from skerry.driver.program import plan_cache
from skerry.worker.loops.disk_cache import DiskCache
from tests.support.programs import assert_same_bits, generate, run
from tests.support.programs.staged import generate_staged

JOB = """
import json, sys, zlib, numpy as np, reanalysis, skerry as sk
from skerry.driver.passes import schedule
planned = []
schedule.observers.append(lambda name, batch, _: planned.append(len(batch.calls)))
with sk.Mesh((2, 3), machines=2, memory_limit="1 GiB") as mesh:
    with mesh._program.not_idle():  # so that the batches do not depend on the clock
        inputs = reanalysis.inputs(sk, (6, 3, 150, 260), int(sys.argv[1]))
        mesh.wait()
        planned.clear()
        results = reanalysis.run(sk, **inputs)
        stats = mesh.stats()
    bits = [zlib.crc32(x.to_numpy().tobytes()) for x in results.values()]
print(json.dumps([max(planned, default=0), bits, stats.bytes_moved]))
"""


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.delenv("SKERRY_PLAN_CACHE")
    monkeypatch.setenv("PYTHONPATH", str(Path(reanalysis.__file__).parent))
    monkeypatch.setattr(schedule, "known", {})
    return tmp_path / "skerry/plans"


@pytest.fixture
def recalled(folder, monkeypatch):
    """The batches whose schedules came from the disk. Each is compared with a new one."""
    batches, recall = [], plan_cache.PlanCache.recall

    def checked(self, batch):
        was_known = batch in schedule.known
        recall(self, batch)
        if not was_known and (kept := schedule.known.get(batch)):
            new = schedule._planned(batch)
            assert printing.format_schedule(kept) == printing.format_schedule(new)
            assert kept._replace(instructions=[]) == new._replace(instructions=[])
            for ours, theirs in zip(kept.instructions, new.instructions, strict=True):
                assert ours[1:] == theirs[1:] and ours.step.holds == theirs.step.holds
            batches.append(batch)

    monkeypatch.setattr(plan_cache.PlanCache, "recall", checked)
    monkeypatch.setattr(plan_cache, "FEWEST_CALLS", 2)
    monkeypatch.setattr(plan_cache, "_PATIENCE", 60)
    monkeypatch.setattr(plan_cache, "_MOST_MISSES", 10**9)
    return batches


def job(seed, **variables):
    script = f"from skerry.driver.program import plan_cache; plan_cache._PATIENCE = 60\n{JOB}"
    command = [sys.executable, "-c", script, str(seed)]
    return json.loads(subprocess.check_output(command, env=os.environ | variables, timeout=300))


def as_a_new_run():
    schedule.known.clear()
    plan_cache._steps.clear()


def stirred(mesh, function=np.sin):
    with mesh._program.not_idle():
        x = sk.asarray(np.arange(90_000.0).reshape(300, 300), device=mesh)
        return float((function(x) + sk.roll(x, 1, 0)).sum())


def test_a_second_run_on_other_data_plans_no_long_batch(folder):
    longest, *_ = job(1)
    assert longest >= plan_cache.FEWEST_CALLS
    (longest, *kept), (_, *new) = job(2), job(2, SKERRY_PLAN_CACHE="0")
    assert longest < plan_cache.FEWEST_CALLS and kept == new


@pytest.mark.parametrize("make", [generate, generate_staged])
def test_random_programs_get_the_same_schedules_and_bits(recalled, make, thorough):
    with sk.Mesh((2, 3), machines=2) as mesh:
        for seed in range(500 if thorough else 12):
            first = run(program := make(seed), mesh)
            as_a_new_run()
            assert_same_bits(first, run(program, mesh))
    assert recalled


def test_a_damaged_plan_is_made_again(folder, recalled):
    with sk.Mesh(2) as mesh:
        first = stirred(mesh)
        sound = {path: path.read_bytes() for path in folder.iterdir()}
        for path, data in sound.items():
            path.write_bytes(data[:-40] + bytes([data[-40] ^ 1]) + data[-39:])
        as_a_new_run()
        assert stirred(mesh) == first and sound and not recalled
        as_a_new_run()
        assert stirred(mesh) == first and recalled


@pytest.mark.parametrize("change", ["source", "limit", "fuse", "mesh", "function"])
def test_a_plan_is_not_used_for_anything_else(recalled, monkeypatch, change):
    with sk.Mesh(2, memory_limit="1 GiB") as mesh:
        stirred(mesh)
    as_a_new_run()
    if change == "source":
        monkeypatch.setattr(numerics, "versions", lambda: {"Skerry": "another"})
    limit = "2 GiB" if change == "limit" else "1 GiB"
    with sk.Mesh(2 + (change == "mesh"), memory_limit=limit, fuse=change != "fuse") as mesh:
        stirred(mesh, np.cos if change == "function" else np.sin)
    assert not [x for x in recalled if len(x.calls) > 3]


def test_nothing_is_kept_of_a_users_function_or_by_a_dry_run(folder, recalled):
    with sk.Mesh(2, dry_run=True, sandbox=False) as mesh:
        x = sk.sin(sk.ones((300, 300))) + 1
        mesh.wait()
    assert not folder.exists()
    with sk.Mesh(2) as mesh, mesh._program.not_idle():
        x = sk.apply_along_axis(lambda row: row + 1, 1, sk.ones((300, 300)))
        assert float(x.sum()) == 180_000
    assert not any(b"lambda" in path.read_bytes() for path in folder.glob("*"))


def test_a_mesh_whose_batches_keep_differing_keeps_only_the_first(folder, recalled, monkeypatch):
    monkeypatch.setattr(plan_cache, "_MOST_MISSES", 3)
    with sk.Mesh(2) as mesh:
        for function in (np.sin, np.cos, np.tan, np.tanh, np.sqrt):
            stirred(mesh, function)
    assert len(list(folder.iterdir())) == 3


def test_a_folder_that_hangs_is_asked_once(folder, monkeypatch):
    asked, freed = [], threading.Event()
    monkeypatch.setattr(plan_cache, "FEWEST_CALLS", 2)
    monkeypatch.setattr(
        plan_cache, "DiskCache", lambda *x: asked.append(freed.wait()) or DiskCache(*x)
    )
    threads = set(threading.enumerate())
    try:
        with sk.Mesh(2) as mesh:
            assert stirred(mesh) != stirred(mesh, np.cos) and not asked
    finally:
        freed.set()
    for thread in set(threading.enumerate()) - threads:
        thread.join(60 * ("_promptly" in thread.name))
    assert len(asked) == 1
