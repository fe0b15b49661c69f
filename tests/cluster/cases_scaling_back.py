"""A mesh that has had fewer cores, or has been about to, can get back all that it had."""

import contextlib
import os
from unittest import mock

import pytest

import skerry as sk
from skerry.cluster.remote import secret
from skerry.system.watchdog import comes_true
from tests.support.cases import TRIGGER, case, main, own_network
from tests.support.clusters import command, has, wait_for

HEAD = "127.0.0.1"


@contextlib.contextmanager
def node_of_four_cores(memory):
    own_network()
    os.environ[secret.VARIABLE] = os.path.abspath("secret")
    sk.init_store("store")
    with command(
        "node", f"--head={HEAD}", "--name=a", "--data=a", "--cores=4", f"--memory={memory}"
    ):
        wait_for(HEAD, has("a"))
        yield


@contextlib.contextmanager
def mesh_of_large_workers(**options):
    """Each of its two workers needs the memory of two of the node's four cores."""
    options |= {"cluster": HEAD, "store": "store", "memory_limit": "360 MiB"}
    with node_of_four_cores("800MiB"), sk.Mesh(2, **options) as mesh:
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


@case("lost", seconds=180)
def mesh_that_woke_on_too_few_cores_gets_its_arrays_back_once_more_are_free():
    options = {"cluster": HEAD, "store": "store", "min_cores": 1, "spill": False}
    with node_of_four_cores("400MiB"), sk.Mesh(4, **options) as mesh:
        x = sk.arange(count := 2**24).persist()  # 32 MiB on each worker
        x += 1
        assert int(x[-1]) == count and mesh.release()
        if TRIGGER:
            with sk.Mesh(3, cluster=HEAD, memory_limit="90 MiB"):
                with pytest.raises(sk.MeshError, match="too little memory"):
                    int(x[0])

        def is_back():
            with contextlib.suppress(sk.MeshError):
                mesh.recover()
                return True

        assert comes_true(is_back, 60, 1)
        assert int(x.sum()) == count * (count + 1) // 2


@case("promise", seconds=120)
def scale_that_is_repeated_after_ctrl_c_gives_cores_back():
    with node_of_four_cores("2GiB"), sk.Mesh(2, cluster=HEAD, store="store") as mesh:
        x = sk.arange(100) + 1
        if TRIGGER:
            checkpoint = "skerry.driver.recovery.policy.CheckpointPolicy.secure"
            with mock.patch(checkpoint, side_effect=KeyboardInterrupt):
                with pytest.raises(KeyboardInterrupt):
                    mesh.scale(1)
        assert mesh.scale(1) == 1 and int(x.sum()) == 5050


if __name__ == "__main__":
    main()
