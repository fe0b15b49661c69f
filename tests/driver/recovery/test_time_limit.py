"""When a mesh gives up its job. `tests/cluster/test_slurm.py` has it do so under a real Slurm."""

import math
import time
from types import SimpleNamespace as Stub

import numpy as np
import pytest
import reanalysis
import zarr

import skerry as sk
from skerry.cluster.remote.slurm.commands import JobStatus
from skerry.cluster.remote.slurm.job import SlurmJob
from skerry.driver.recovery.time_limit import ShortBatches, TimeLimit
from skerry.plan.steps import Report
from tests.support.stores import begun

DATA = np.arange(2e6).reshape(2000, 1000)


def test_a_request_to_move_that_outlasts_its_job_does_not_give_up_the_next():
    def begin_job(seconds):
        session = Stub(failure=None, finished=0, busy=False, worked=0.0, secured=0.0)
        supervisor.newest = supervisor.current = session
        launcher.ends = time.monotonic() + seconds
        limit.poll()

    def release():
        released.append(supervisor.current)
        limit.poll()  # as its thread does, while the checkpoint is being written
        return True

    busy = Stub(acquire=lambda blocking: False)
    program, released = Stub(lock=busy, before_next=[], graph=Stub(nbytes=0)), []
    supervisor, launcher = Stub(failure=None), Stub(can_renew=True)
    checkpoints = Stub(release=release, seconds_for=lambda _: 0, count_in=lambda _: 0)
    limit = TimeLimit(program, supervisor, checkpoints, launcher)
    begin_job(-1)
    program.before_next.pop()()
    begin_job(3600)
    while program.before_next:
        program.before_next.pop()()
    assert len(released) == 1


@pytest.mark.parametrize(("began_with", "is_futile"), [(20, False), (60, True)])
def test_a_jobs_overtime_does_not_make_the_next_seem_futile(began_with, is_futile):
    """Slurm ends a job of a minute 29 s late. Its last workers had all of it, or only its end."""
    session = Stub(failure=None, finished=0, busy=True, worked=0.0, secured=0.0)
    supervisor = Stub(failure=None, newest=session, current=None)
    launcher = Stub(can_renew=True, ends=time.monotonic() + 60)
    limit = TimeLimit(Stub(), supervisor, Stub(), launcher)
    limit.poll()
    launcher.ends, session.worked = time.monotonic() - 29, began_with + 29
    limit.poll()
    assert launcher.is_futile == is_futile


def note(job, end, limit, left):
    SlurmJob._note_time_left(job, JobStatus("RUNNING", "", end, limit, left, "n1", "None"))
    return job._ends


def test_asking_slurm_again_does_not_forget_the_overtime():
    """It is asked twice a minute, and a site may allow many minutes of overtime."""
    job = Stub(_ends=(ends := time.monotonic() - 100), _end="12:01", _lag=0.0)
    assert note(job, "12:01", 60.0, 0.0) == ends
    assert note(job, "12:13", 780.0, 600.0) >= ends + 700  # Its limit has been raised.


@pytest.mark.parametrize("behind_at_first", [0, 120])
def test_a_calendar_that_is_behind_adds_no_time_to_a_job(monkeypatch, behind_at_first):
    monkeypatch.setattr("skerry.cluster.remote.slurm.job.time", Stub(monotonic=lambda: 0.0))
    job = Stub(_ends=math.inf, _end="", _lag=0.0)
    assert note(job, "12:10", 600, 600 + behind_at_first) == 600
    assert note(job, "12:10", 600, 720) == 600
    assert note(job, "12:20", 1200, 1320) == 1200
    assert note(job, "NONE", math.inf, math.inf) == math.inf
    assert note(job, "12:05", 300, 320) == 200


@pytest.mark.parametrize("shards", [2.2, 5.5])
def test_short_batches_do_not_get_a_job_that_fits_refused(shards):
    shape = reanalysis.SIZES["medium"]
    limit = shards * math.prod(shape) * 8 / 32
    with sk.Mesh((4, 8), dry_run=True, sandbox=False, memory_limit=limit, spill=False) as mesh:
        program = mesh._program
        ShortBatches(program, Stub(ends=time.monotonic() + 60, can_renew=True)).poll()
        program.short_batches.pace = lambda _: None  # They stay short, as if each were slow.
        inputs = reanalysis.inputs(sk, shape, 0)
        mesh.wait()
        results = reanalysis.run(sk, **{k: inputs.pop(k) for k in list(inputs)}, watch=False)
        assert mesh.stats().peak_bytes <= limit and results


@pytest.fixture
def limited(tmp_path):
    """A mesh whose job has a time limit, and which is asked to move on between any two batches."""
    zarr.create_array(tmp_path / "in", data=DATA, chunks=(100, 1000))
    with sk.Mesh(2, store=begun((tmp_path / "store").as_uri())) as mesh:
        moves = []

        def between():
            if len(moves) < 2:
                moves.append(mesh._program.checkpoints.release())
            mesh._time_limit.between_batches()

        launcher = Stub(ends=time.monotonic() + 3600, can_renew=True)
        ShortBatches(mesh._program, launcher, between).poll()
        x = sk.open_zarr(tmp_path / "in", placements=(sk.Shard(0),))
        for _ in range(40):
            x = sk.add(*sk.apply_gufunc(np.modf, "(n)->(n),(n)", x, output_dtypes=[float] * 2)) + 1
        yield mesh, x, moves


@pytest.mark.parametrize("end", ["read", "wait", "persist", "save", "write"])
def test_a_chain_on_a_file_can_move_to_another_job_whatever_needs_it(limited, tmp_path, end):
    mesh, x, moves = limited
    if end == "wait":
        mesh.wait()
    elif end == "persist":
        x = x.persist()
    elif end == "save":
        sk.save(x, "x")
        x = sk.load("x")
    elif end == "write":
        sk.to_zarr(x, tmp_path / "out")
        x = sk.open_zarr(tmp_path / "out")
    assert (x.to_numpy() == DATA + 40).all() and moves == [True, True]


def test_a_few_rows_of_a_chain_on_a_file_do_not_read_all_of_it(limited, tmp_path):
    mesh, _, _ = limited
    x = sk.open_zarr(tmp_path / "in", placements=(sk.Shard(0),))
    for _ in range(100):
        x = x + 1
    assert (x[:2].to_numpy() == DATA[:2] + 100).all()
    assert sum(x[3] for x in mesh._program.ask(Report()).values()) < DATA.nbytes / 2
