"""Losses that cost a local mesh more than they should."""

import os
import signal
import time

import skerry as sk
from skerry.cluster.agent_process import AgentProcess
from tests.support.cases import TRIGGER, case, known_bug, main


def kill_a_worker(mesh):
    os.kill(mesh.workers[0].pid, signal.SIGKILL)
    time.sleep(0.5)


@known_bug
@case("promise")
def machine_that_is_lost_as_a_local_mesh_opens_ends_a_job_that_recovers():
    """An ordinary fault: a local mesh with `on_failure="recover"` is opening, and the process of
    one of its machines is killed before it has started its workers. Expected another attempt, as
    there is for a worker that is killed a moment later, and for a machine of a cluster."""

    def tell_and_kill(agent, settings, tell=AgentProcess.tell):
        del AgentProcess.tell
        os.kill(agent.pid, signal.SIGSTOP)
        tell(agent, settings)
        os.kill(agent.pid, signal.SIGKILL)

    if TRIGGER:
        AgentProcess.tell = tell_and_kill
    with sk.Mesh(2, machines=2, on_failure="recover"):
        assert float(sk.ones(1000).sum()) == 1000


@known_bug
@case("promise")
def successor_repeats_a_finished_write_of_large_chunks_and_so_all_restart():
    """An ordinary fault: a job has written a Zarr array whose chunks are about as large as a shard,
    and later loses a worker. Expected a successor, as after a write in smaller chunks."""
    with sk.Mesh(2, machines=2, on_failure="recover") as mesh:
        x = sk.random.default_rng(0).random((3000, 4000))
        total = float(x.sum())
        sk.to_zarr(x, "out.zarr", chunks=(2000 if TRIGGER else 100, 4000))
        kill_a_worker(mesh)
        assert float(x.sum()) == total
        assert not mesh.recovery_counts["restarts"], dict(mesh.recovery_counts)


if __name__ == "__main__":
    main()
