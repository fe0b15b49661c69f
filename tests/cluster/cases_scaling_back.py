"""A mesh that has been scaled down and up again asks for as much memory as it did at first."""

import contextlib
import os

import pytest

import skerry as sk
from skerry.cluster.remote import secret
from tests.support.cases import TRIGGER, case, main, own_network
from tests.support.clusters import command, has, wait_for

HEAD = "127.0.0.1"


@contextlib.contextmanager
def mesh_of_large_workers(**options):
    """Each of its two workers needs the memory of two of the node's four cores."""
    own_network()
    os.environ[secret.VARIABLE] = os.path.abspath("secret")
    sk.init_store("store")
    with command("node", f"--head={HEAD}", "--name=a", "--data=a", "--cores=4", "--memory=800MiB"):
        wait_for(HEAD, has("a"))
        with sk.Mesh(2, cluster=HEAD, store="store", memory_limit="360 MiB", **options) as mesh:
            yield mesh


@case("lost", seconds=120)
def refused_scale_keeps_the_arrays_within_reach():
    """If the arrays cannot fit, `scale` raises and the mesh goes back to its earlier size."""
    with mesh_of_large_workers(spill=False) as mesh:
        x = sk.arange(count := 2**26).persist()  # 256 MiB on each worker
        x += 1
        assert int(x[-1]) == count
        if TRIGGER:
            with pytest.raises((sk.PlanError, sk.MeshError)):
                mesh.scale(1)
        for _ in range(2):
            with contextlib.suppress(sk.PlanError, sk.MeshError):
                mesh.recover()
                mesh.scale(2)
        assert int(x.sum()) == count * (count + 1) // 2


@case("promise", seconds=120)
def scaling_down_and_up_again_keeps_the_memory_limit():
    """`memory_limit=` is honoured while the cluster has the memory."""
    with mesh_of_large_workers() as mesh:
        limit = mesh.memory_limit
        mesh.scale(1 if TRIGGER else 2)
        mesh.scale(2)
        assert mesh.memory_limit == limit, f"the limit was {limit}, and is {mesh.memory_limit}"


if __name__ == "__main__":
    main()
