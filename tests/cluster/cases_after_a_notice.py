"""What a mesh can do once a node has given notice."""

import contextlib
import subprocess
import sys
import threading
import time
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.sites import isolated, need, until

HEAD = "127.0.0.1:22000"


def plus_one(block):
    return block + 1


def start_nodes(cores, grace=0):
    """Return the nodes by their names, once they have a store. The first is the head."""
    need("ray")
    skerry, nodes = [sys.executable, "-P", "-m", "skerry"], {}
    for k, count in enumerate(cores):
        first = 22000 + 200 * k
        own = f"--name=n{k}", f"--data=data-{k}", f"--ports={first}-{first + 199}"
        sizes = f"--cores={count}", f"--memory={count}GiB", f"--grace={grace}"
        with open(log := Path(f"node-{k}.log"), "w") as file:
            words = *skerry, "node", f"--head={HEAD}", *own, *sizes
            nodes[f"n{k}"] = subprocess.Popen(words, stdout=file, stderr=file)
        assert until(lambda log=log: "has joined" in log.read_text(), 60), "a node did not start"
    assert until(lambda: not subprocess.run([*skerry, "store", "init", HEAD]).returncode, 60)
    return nodes


def not_the_head(mesh):
    """The name of one of its machines."""
    return max(worker.machine for worker in mesh.workers)


@known_bug
@case("hang", seconds=240)
@isolated
def mesh_that_has_outlived_a_machine_never_wakes_from_a_release():
    """An ordinary fault: a mesh of two machines and a spare, on a cluster of three, loses a machine
    and carries on. It then gives way, by `release()` or by its lease. Expected its next operation
    to carry on, as the two machines that it was running on are idle, or else `release()` to give
    False."""
    nodes = start_nodes([1, 1, 1])
    with sk.Mesh(2, cluster=HEAD, machines=2, spares=1, on_failure="recover") as mesh:
        x = sk.ones((1000, 1000)) + 1
        assert float(x.mean()) == 2
        if TRIGGER:
            (node := nodes[not_the_head(mesh)]).terminate()
            node.wait()
        assert float(x.mean()) == 2
        mesh.release()
        began, guard = time.monotonic(), threading.Timer(60, mesh.close)
        guard.start()
        try:
            assert float(x.mean()) == 2
        except sk.MeshError:
            assert time.monotonic() < began + 60, "it had not woken after 60 s"
            raise
        finally:
            guard.cancel()


@known_bug
@case("hang", seconds=240)
@isolated
def cancel_after_a_notice_leaves_the_mesh_unusable_for_good():
    """An ordinary fault, and plain use: a mesh has applied a function of the user's, and is idle,
    as in a notebook. One of its machines gives notice and goes. The user then calls
    `mesh.cancel()`, as interrupting any cell does. Expected the mesh to be ready for the next
    line."""
    nodes = start_nodes([1, 1, 1], grace=8)
    with sk.Mesh(2, cluster=HEAD, machines=2, spares=1, on_failure="recover") as mesh:
        x = sk.map_blocks(plus_one, sk.ones((1000, 1000)), dtype=float)
        assert float(x.mean()) == 2
        if TRIGGER:
            (node := nodes[not_the_head(mesh)]).terminate()
            node.wait()
        errors = []

        def can_read():
            try:
                mesh.cancel()
                return float(x.mean()) == 2
            except sk.MeshError as error:
                errors.append(error)

        assert until(can_read, 45), f"after 45 s: {errors[-1:]}"


@known_bug
@case("promise", seconds=240)
@isolated
def node_that_has_had_notice_starts_the_workers_of_a_new_mesh():
    """An ordinary fault: a node that has one mesh's workers is given notice, and another mesh opens
    during its grace. Expected the new mesh on other machines, or to wait for them."""
    nodes = start_nodes([1, 4], grace=90)
    with sk.Mesh(2, cluster=HEAD, machines=2) as first:
        assert not_the_head(first) == "n1"
        if TRIGGER:
            nodes["n1"].terminate()
        time.sleep(3)
        for _ in range(3):
            with (
                contextlib.suppress(sk.MeshError),
                sk.Mesh(1, cluster=HEAD, queue_timeout=5) as second,
            ):
                is_leaving = TRIGGER and second.workers[0].machine == "n1"
                assert not is_leaving, "a new mesh has its worker on the node that is leaving"


if __name__ == "__main__":
    main()
