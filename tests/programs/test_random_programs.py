"""Promises 1 and 2, on random programs. `make programs` runs many more."""

import os
import random
import signal
import tempfile
import threading
from pathlib import Path

import pytest
from hypothesis import HealthCheck, Phase, given, settings
from hypothesis import strategies as st

import skerry as sk
from skerry.driver import hooks
from skerry.plan.exchange import TreeGather
from tests.programs import campaign
from tests.support.programs import assert_same_bits, check, generate, run, short_of_memory
from tests.support.programs.archived import generate_archived
from tests.support.programs.archives import Trial
from tests.support.programs.checks import KINDS, examine_archived, twins
from tests.support.programs.staged import examine_staged, generate_staged
from tests.support.stores import begun


@pytest.mark.parametrize("big", [False, True], ids=["small", "several tiles"])
def test_programs_match_numpy(meshes, thorough, big):
    @settings(
        max_examples=(3 if big else 30) * (60 if thorough else 1),
        deadline=None,
        derandomize=not thorough,
        phases=[Phase.generate, Phase.shrink],
        suppress_health_check=list(HealthCheck),
    )
    @given(
        st.builds(generate, st.integers(0, 2**32), big=st.just(big), length=st.integers(8, 20)),
        st.sampled_from([(2, 3), (3,), (1, 4), (2, 2, 2)]),
    )
    def matches(program, shape):
        check(program, meshes(shape))

    matches()


def test_a_tenth_of_the_memory_changes_no_bit(meshes, thorough):
    with sk.Mesh((2, 3)) as other:
        for seed in range(1000 if thorough else 25):
            program = generate(seed)
            ample = run(program, meshes((2, 3)))
            with short_of_memory(other, ample):
                assert_same_bits(ample, run(program, other))
        assert other.stats().bytes_spilled


def test_delays_reads_machines_and_fusion_change_no_bit(meshes, thorough):
    rng = random.Random(0)

    def disturb(arrays):
        if rng.random() < 0.25:
            pid = rng.choice(other.workers).pid
            os.kill(pid, signal.SIGSTOP)
            timers.append(threading.Timer(rng.uniform(0, 0.02), os.kill, (pid, signal.SIGCONT)))
            timers[-1].start()
        if arrays and rng.random() < 0.6:
            rng.choice(list(arrays.values())).to_numpy()

    timers = []
    with sk.Mesh((2, 3), machines=3, fuse=False) as other:
        for seed in range(1000 if thorough else 12):
            program = generate(seed)
            calm = run(program, meshes((2, 3)))
            assert_same_bits(calm, run(program, other, disturb), nan_payloads=True)
        for timer in timers:
            timer.join()


@pytest.mark.parametrize("shape", [(3,), (2, 2)], ids=str)
def test_stages_batches_memory_cancels_and_kills_change_no_bit(shape, thorough):
    with twins(shape) as meshes:
        fitted = [
            examine_staged(*meshes, generate_staged(seed))
            for seed in range(len(shape), 600 if thorough else 16, 2)
        ]
    assert any(fitted)


@pytest.mark.parametrize("big", [False, True], ids=["small", "several tiles"])
def test_files_thin_slices_and_memory_limits_change_no_bit(big, thorough):
    with twins((2, 2)) as meshes:
        for seed in range((2 if big else 6) * (50 if thorough else 1)):
            examine_archived(*meshes, generate_archived(seed, big=big))


@pytest.mark.parametrize("make", [generate, generate_staged, generate_archived])
def test_programs_reach_the_paths_for_long_mesh_axes(make, tmp_path):
    """On a real mesh, those need an axis of over 64 workers."""
    calls = []
    with (
        sk.Mesh((2, 2), store=begun((tmp_path / "store").as_uri())) as mesh,
        hooks.setting(hooks.on_plan, lambda plan, _: calls.extend(plan.calls)),
    ):
        for program in (x for x in map(make, range(1, 200, 2)) if x.policy.long_axis == 1):
            if make is generate_archived:
                Trial(program, tempfile.mkdtemp(dir=tmp_path)).run(mesh)
            else:
                run(program, mesh)
            if any(isinstance(call.step, TreeGather) for call in calls):
                return
    pytest.fail("no program gathered by a tree")


@pytest.mark.parametrize("name", ["prediction", "refusal", "more room"])
def test_dry_runs_of_programs_over_files(name):
    with twins((2, 2)) as meshes:
        for seed in range(6):
            KINDS["archived"].checks[name](*meshes, generate_archived(seed, big=False))


@pytest.mark.parametrize("path", sorted(Path(__file__).parent.glob("kept/*")), ids=lambda x: x.stem)
def test_programs_that_were_once_refused_for_memory(path):
    kind, shape, program, _ = campaign.parse(path)
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh:
        for name in ("refusal", "more room"):
            KINDS[kind].checks[name](mesh, mesh, program)


@pytest.mark.parametrize(
    "path", sorted(Path(__file__).parent.glob("wrong/*")), ids=lambda x: x.stem
)
def test_programs_that_once_went_wrong(path):
    assert not campaign.replay(path, shrinks=False).failures
