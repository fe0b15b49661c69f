"""Replacements and deadlines."""

import collections
import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import threading
import time

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.stores import begun


@case("promise", seconds=240)
def successor_fails_when_its_save_was_replaced():
    """K59, P130. An ordinary fault. This is why CI fails now and then.

    A job saves over one name as it goes, and loses a machine. Only that machine's two last steps
    should be done again. But the epoch still begins from the first version, which has been removed,
    so the replacement fails, with a false reason ("gave a replacement other results"), and every
    rank restarts.

    `test_a_job_that_saves_as_it_goes_redoes_only_the_work_since[recover]` counts the calls of rank
    0, which survives, and expects 8. So it passes only by this bug. When a later epoch does begin,
    as on a busy machine, the replacement works, rank 0 has 6, and the test fails. See
    `Baselines._may_try`.
    """
    for turn in range(4):
        log, store = pathlib.Path(f"log-{turn}").absolute(), pathlib.Path(f"store-{turn}")

        def counted(comm, shard, log=log):
            with log.open("a") as file:
                file.write(str(comm.rank))
            return shard * 1.5

        with sk.Mesh((3,), machines=3, store=begun(store), on_failure="recover") as mesh:
            sk.save(sk.asarray(np.random.default_rng(0).random((900, 700))), "state")
            x, sums = sk.load("state"), []
            for cycle in range(6):
                x = sk.local_map(counted, x, placements=x.placements) + sk.roll(x, 1, axis=0)
                sums.append(sk.sum(x, axis=0))
                if cycle in (1, 3):
                    sk.save(x, "state" if TRIGGER else f"state-{cycle}")
            want = x.to_numpy()
            for worker in mesh.workers:
                if worker.machine == 1:
                    os.kill(worker.pid, signal.SIGKILL)
            shutil.rmtree(store / "machine-1", ignore_errors=True)
            assert x.to_numpy().tobytes() == want.tobytes()
            calls = collections.Counter(log.read_text())
            assert calls["0"] == calls["2"] == 6, (calls, mesh.recovery_counts)


@case("promise", seconds=120)
def pause_within_a_long_deadline_times_local_map_out():
    """P21. An ordinary fault: with `deadline=60`, a worker is paused for 33 s, which should fail
    nothing.

    `local_map`'s default timeout of 25 s counts the time for which the late rank was stopped.
    """

    def share(comm, own):
        end = time.process_time() + 3
        while time.process_time() < end:
            pass
        return own / comm.all_reduce(own.sum())

    with sk.Mesh(4, deadline=60, on_failure="recover") as mesh:
        x, pid = sk.ones(8, placements=(sk.Shard(0),)), mesh.workers[2].pid
        mesh.wait()
        waking = threading.Timer(34, os.kill, (pid, signal.SIGCONT))
        if TRIGGER:
            threading.Timer(1, os.kill, (pid, signal.SIGSTOP)).start()
            waking.start()
        try:
            assert float(sk.local_map(share, x, placements=x.placements).sum()) == 1
        finally:
            waking.cancel()


@case("promise", seconds=300)
def planning_in_panels_hides_a_dead_worker():
    """P6. An ordinary fault: a worker is killed while the driver, which shares its core with two
    busy programs, plans 32 operations. No error comes within 30 s. The driver was then in `divide`,
    in `driver/passes/panels/copying.py`.

    The source's chunks are all absent, so it takes no room. The control has a short plan.
    """
    import psutil
    import zarr

    chunks = 6, 25, 65
    zarr.create_array("sst.zarr", shape=(360, 2000, 3900), chunks=chunks, dtype="f8", fill_value=1)
    with sk.Mesh((2, 3), memory_limit="200 MiB") as mesh, contextlib.ExitStack() as stack:
        os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
        for _ in range(2 * TRIGGER):
            stack.callback(subprocess.Popen(["sh", "-c", "while :; do :; done"]).kill)
        worker = psutil.Process(mesh.workers[1].pid)
        x = sk.open_zarr("sst.zarr", placements=(sk.Shard(0), sk.Replicate()))
        for k in range(8 * TRIGGER):
            x = (x - x.mean(axis=0)) * 1.01 + k
        threading.Timer(3, worker.kill).start()
        signal.signal(signal.SIGALRM, lambda *_: sys.exit("no error within 30 s of the crash"))
        signal.alarm(33)
        try:
            sk.to_zarr(x, "anomaly.zarr", chunks=chunks)
        except sk.MeshError:
            signal.alarm(0)
        else:
            raise AssertionError("the write ended before the crash")


if __name__ == "__main__":
    main()
