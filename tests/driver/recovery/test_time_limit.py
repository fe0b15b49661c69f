"""When a mesh gives up its job. `tests/cluster/test_slurm.py` has it do so under a real Slurm."""

import math
import time
from types import SimpleNamespace as Stub

import pytest
import reanalysis

import skerry as sk
from skerry.driver.recovery.time_limit import ShortBatches, TimeLimit


def test_a_request_to_move_that_outlasts_its_job_does_not_give_up_the_next():
    def begin_job(seconds):
        session = Stub(failure=None, finished=0, busy=False, worked=0.0, secured=0.0)
        supervisor.newest = supervisor.current = session
        launcher.ends = time.monotonic() + seconds
        limit.look()

    def release():
        released.append(supervisor.current)
        limit.look()  # as its thread does, while the checkpoint is being written
        return True

    busy = Stub(acquire=lambda blocking: False)
    program, released = Stub(lock=busy, before_next=[], graph=Stub(nbytes=0)), []
    supervisor, launcher = Stub(failure=None), Stub(can_renew=True)
    limit = TimeLimit(program, supervisor, Stub(release=release), launcher)
    begin_job(-1)
    program.before_next.pop()()
    begin_job(3600)
    while program.before_next:
        program.before_next.pop()()
    assert len(released) == 1


@pytest.mark.parametrize("shards", [2.2, 5.5])
def test_short_batches_do_not_get_a_job_that_fits_refused(shards):
    shape = reanalysis.SIZES["medium"]
    limit = shards * math.prod(shape) * 8 / 32
    with sk.Mesh((4, 8), dry_run=True, memory_limit=limit, spill=False) as mesh:
        program = mesh._program
        ShortBatches(program, Stub(ends=time.monotonic() + 60, can_renew=True)).look()
        program.on_cut = lambda _: None  # They stay short, as they do if each is slow.
        inputs = reanalysis.inputs(sk, shape, 0)
        mesh.wait()
        results = reanalysis.run(sk, **{k: inputs.pop(k) for k in list(inputs)}, watch=False)
        assert mesh.stats().peak_bytes <= limit and results
