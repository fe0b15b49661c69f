"""A mesh on a Dask cluster that adapts, freezes or is interrupted."""

import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import threading

import psutil

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main, own_network


def python(code):
    return [sys.executable, "-c", textwrap.dedent(code)]


@contextlib.contextmanager
def ending_all_that_is_started():
    try:
        yield
    finally:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                process.kill()


def local_client(workers):
    from distributed import Client

    return Client(n_workers=workers, threads_per_worker=1, host="127.0.0.1", dashboard_address=None)


@known_bug
@case("hang", seconds=120)
def mesh_waits_for_ever_on_a_cluster_that_adapts_more_slowly():
    """Plain use: a Dask cluster has `adapt(maximum=4, target_duration="10s")`, or that setting in a
    site's configuration, and a mesh asks for two workers. Expected the cluster to grow to two."""
    own_network()
    with ending_all_that_is_started():
        client = local_client(0)
        client.cluster.adapt(minimum=0, maximum=4, target_duration="10s" if TRIGGER else "5s")
        with sk.Mesh(2, cluster=client, queue_timeout=40):
            assert float(sk.ones(5).sum()) == 5


@case("hang", seconds=180)
def recovery_waits_for_ever_once_the_machine_of_dasks_scheduler_freezes():
    """An ordinary fault: one machine has Dask's scheduler and one of its three workers, and is
    paused for good. The mesh has two workers and `on_failure="recover"`. Expected the answer, or a
    `MeshError` such as Ray's paused head gives in 23 s."""
    own_network()
    from distributed import Client

    dask, address = [sys.executable, "-m", "dask"], "tcp://127.0.0.1:8786"
    options = "--host=127.0.0.1", "--no-dashboard"
    with ending_all_that_is_started():
        scheduler = subprocess.Popen([*dask, "scheduler", *options])
        for _ in range(3):
            subprocess.Popen([*dask, "worker", address, "--nthreads=1", "--no-nanny", *options])
        client = Client(address, timeout=60)
        client.wait_for_workers(3)
        mesh = sk.Mesh(2, cluster=client, on_failure="recover", shard_above=0)
        x, outcome = sk.arange(1000), []
        assert int(x.sum()) == 499500
        worker = psutil.Process(client.run(os.getpid)[mesh.workers[1].machine])
        for process in worker, *worker.children(recursive=True), *[scheduler] * TRIGGER:
            process.send_signal(signal.SIGSTOP)

        def read():
            try:
                outcome.append(int((x + 1).sum()))
            except sk.MeshError:
                outcome.append(500500)

        (thread := threading.Thread(target=read, daemon=True)).start()
        thread.join(75)
        assert outcome == [500500], f"the read gave {outcome or 'nothing in 75 s'}"


@known_bug
@case("crash", seconds=120)
def ctrl_c_ends_a_mesh_on_a_local_dask_cluster():
    """Plain use: a script or a notebook has `Client()` and a mesh on it. Ctrl-C, like Jupyter's
    stop button, sends SIGINT to the whole process group. Expected the finished array to stay, and
    the mesh to be ready."""
    own_network()
    job = f"""
        import os, signal, time, skerry as sk
        from distributed import Client
        client = Client(n_workers=2, threads_per_worker=1, host="127.0.0.1", dashboard_address=None)
        mesh = sk.Mesh(2, cluster=client, shard_above=0)
        x = sk.arange(1000)
        assert int(x.sum()) == 499500
        signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            os.{"killpg" if TRIGGER else "kill"}(os.getpid(), signal.SIGINT)
            time.sleep(60)
        except KeyboardInterrupt:
            mesh.cancel()
        time.sleep(4)
        try:
            print(int(x.sum()), flush=True)
        except sk.MeshError as error:
            print(repr(error), flush=True)
        time.sleep(60)
    """
    with ending_all_that_is_started():
        script = subprocess.Popen(
            python(job),
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        assert (said := script.stdout.readline().strip()) == "499500", said


if __name__ == "__main__":
    main()
