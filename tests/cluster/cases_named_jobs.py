"""Slurm jobs that the user has named. They need root."""

import contextlib
import os
import shutil
import signal

import psutil

from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.lab import share_python
from tests.support.scenes.sites import isolated
from tests.support.scenes.stores import comes
from tests.support.slurm import Notebook, Slurm


@case("promise")
@isolated
def job_with_a_name_of_its_own_ends_when_its_driver_is_killed():
    """P34, P23: a mesh's job ends when its driver dies.

    Trigger: `job={"job-name": "ocean"}`, and the driver is killed with all that is below it. The
    job keeps its nodes for two minutes or, if it has a spare and so no script, for longer.
    Cause: slurm/task.py ran `scancel --name=$SLURM_JOB_NAME`. But that is the step's name,
    which step.py sets to "skerry", so no job matches.
    """
    if not shutil.which("slurmctld"):
        raise Skipped("it needs Slurm")
    os.chdir("/mnt")  # Alice must be able to reach it.
    share_python()
    own = Notebook(slurm := Slurm())
    job = {"job-name": "ocean"} if TRIGGER else {}
    said = own(f"mesh = sk.Mesh(4, cluster='slurm', spares=1, job={job}); print('open')")
    assert said.endswith("open"), said
    driver = psutil.Process(own.process.pid)
    family = [driver, *driver.children(recursive=True)]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for process in family:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
    assert comes(lambda: not slurm.jobs(), 40), f"it still has its nodes: {slurm.jobs()}"


if __name__ == "__main__":
    main()
