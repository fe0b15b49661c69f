"""deploy/skerry.sbatch, as it is, under a real Slurm."""

import contextlib
import tempfile
from pathlib import Path

import numpy as np
import psutil
import pytest

import skerry as sk
from deploy.tests.slurm import NODES, Slurm, until

SCRIPT = Path(__file__).parents[1] / "skerry.sbatch"
JOB = """
import pathlib, sys, time
import skerry as sk

x = sk.arange(600_000, placements=(sk.Shard(0), sk.Shard(0))).reshape(600, 1000)
x.mesh.wait()
print("machines:", *sorted({worker.machine for worker in x.mesh.workers}), flush=True)
while "--pause" in sys.argv and not pathlib.Path("go").exists():
    time.sleep(0.1)
sk.save(x @ x.T, "product")
print("recoveries:", x.mesh.recoveries)
"""


@pytest.fixture(scope="module")
def slurm():
    with tempfile.TemporaryDirectory() as folder:  # pytest's paths are too long for its sockets
        own = Slurm(Path(folder))
        try:
            own.start()
            yield own
        finally:
            own.stop()


class Job:
    def __init__(self, slurm, folder, text, *words, **env):
        self.slurm, self.folder = slurm, folder
        (folder / "job.py").write_text(text)
        (folder / "log").touch()
        options = "--parsable", f"--nodes={len(NODES)}", f"--chdir={folder}", "--output=log"
        self.id = slurm.ask("sbatch", *options, SCRIPT, "job.py", "--mesh", "2x3", *words, **env)

    @property
    def log(self):
        return (self.folder / "log").read_text()

    def ends_as(self, state):
        try:
            assert self.slurm.finish(self.id) == state
            until(lambda: not self.slurm.processes(self.id), patience=30)
        finally:
            print(self.log)

    def check_what_it_saved(self):
        x = np.arange(600_000).reshape(600, 1000)
        with sk.Mesh(2, store=self.folder / "skerry-store"):
            np.testing.assert_array_equal(sk.load("product").to_numpy(), x @ x.T)


def test_a_job_uses_every_node_and_its_save_outlives_them(slurm, tmp_path):
    job = Job(slurm, tmp_path, JOB)
    job.ends_as("COMPLETED")
    assert "machines: n1 n2 n3" in job.log
    job.check_what_it_saved()


def test_a_job_finishes_without_a_node_that_is_killed(slurm, tmp_path):
    job = Job(slurm, tmp_path, JOB, "--recover", "--", "--pause", SKERRY_INTERFACE="lo")
    until(lambda: "machines:" in job.log)
    for process in slurm.processes(job.id)["n3"]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    (tmp_path / "go").touch()
    job.ends_as("COMPLETED")
    assert "recoveries: 0" not in job.log
    job.check_what_it_saved()


def test_an_error_in_the_script_fails_the_job(slurm, tmp_path):
    job = Job(slurm, tmp_path, "import skerry as sk\nsk.ones(3) + sk.ones(4)")
    job.ends_as("FAILED")
    assert "could not be broadcast" in job.log


def test_if_no_node_can_start_the_job_says_why(slurm, tmp_path):
    job = Job(slurm, tmp_path, JOB, SKERRY_FIRST_PORT="65000")
    job.ends_as("FAILED")
    assert "--ports must be" in job.log and "n1 n2 n3" in job.log


def test_a_node_that_never_joins_is_named(slurm, tmp_path):
    job = Job(slurm, tmp_path, JOB, SKERRY_PORT_STEP="40000", SKERRY_JOIN_SECONDS="10")
    job.ends_as("FAILED")
    assert any("did not join" in line and "n3" in line for line in job.log.splitlines())


def test_a_cancelled_job_leaves_no_process(slurm, tmp_path):
    job = Job(slurm, tmp_path, JOB, "--", "--pause")
    until(lambda: "machines:" in job.log)
    slurm.ask("scancel", job.id)
    job.ends_as("CANCELLED")
