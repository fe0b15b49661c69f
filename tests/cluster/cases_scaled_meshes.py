"""How many cores a mesh has after `scale`, and how few it starts on."""

import contextlib
import os
import signal
import threading

import skerry as sk
from skerry.cluster.remote import secret
from tests.support.cases import TRIGGER, case, known_bug, main, own_network
from tests.support.clusters import command, has, wait_for

HEAD = "127.0.0.1"


@contextlib.contextmanager
def node(cores, memory):
    own_network()
    os.environ[secret.VARIABLE] = os.path.abspath("secret")
    sk.init_store("store")
    room = f"--cores={cores}", f"--memory={memory}"
    with command("node", f"--head={HEAD}", "--name=a", "--data=a", *room):
        wait_for(HEAD, has("a"))
        yield


@case("promise", seconds=120)
def released_mesh_is_scaled_to_the_cores_that_are_free():
    with node(2, "600MiB"), sk.Mesh(2, cluster=HEAD, store="store", queue_timeout=15) as mesh:
        x = sk.arange(1e6).persist()
        if not TRIGGER:
            mesh.scale(1)
        mesh.release()
        with sk.Mesh(1, cluster=HEAD):
            assert mesh.scale(1) == 1
            assert float(x[7]) == 7


@case("promise", seconds=120)
def scale_counts_the_cores_of_a_mesh_that_has_lost_a_worker_meanwhile():
    """With no core free, it looks for some seconds."""
    options = {"cluster": HEAD, "store": "store", "min_cores": 2, "on_failure": "recover"}
    with node(2, "2GiB"), sk.Mesh(3, **options) as mesh:
        assert int((x := sk.arange(10**5)).sum()) == 4999950000
        if TRIGGER:
            threading.Timer(1, os.kill, (mesh.workers[1].pid, signal.SIGKILL)).start()
        assert (cores := mesh.scale(3)) == 2, f"it says that it has {cores} cores"
        assert int(x.sum()) == 4999950000


@known_bug
@case("promise", seconds=120)
def mesh_of_large_workers_starts_once_its_min_cores_are_free():
    limit = "400MiB" if TRIGGER else "250MiB"  # A core has 300.
    with node(4, "1200MiB"):
        with sk.Mesh(6, cluster=HEAD, min_cores=3, memory_limit=limit, queue_timeout=15):
            assert float(sk.ones(1_000_000).sum()) == 1_000_000


if __name__ == "__main__":
    main()
