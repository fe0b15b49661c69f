"""The memory that a worker still has after its arrays have gone, as the kernel counts it."""

import contextlib
import resource

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

MiB = 2**20


def resident(pid, field):
    """A size from the kernel's status of a process, in MiB."""
    with open(f"/proc/{pid}/status") as lines:
        return int(next(x for x in lines if x.startswith(field)).split()[1]) / 1024


def as_if_the_script_never_paused():
    """A worker lets its spare pages go after an idle second, which a busy machine may give it."""
    from skerry.cluster import rank

    assert rank._SPARES_KEPT
    rank._SPARES_KEPT = 3600


def maps_and_then_a_cube(mesh):
    """Keep the means of 900 maps, drop the maps, and make one array of their size."""
    # A shard of these maps has 0.5 MiB. In the control there are fewer, and it has 2 MiB.
    count, side = (900, 360) if TRIGGER else (225, 720)
    rng = sk.random.default_rng(0)
    maps = [rng.random((side, side)) for _ in range(count)]
    mesh.wait()
    means = [x.mean(0) for x in maps]
    mesh.wait()
    del maps
    assert mesh.stats().held_bytes < 8 * MiB
    cube = rng.random((count, side, side))
    mesh.wait()
    assert abs(float(cube.mean()) - 0.5) < 0.01 and abs(float(means[0].mean()) - 0.5) < 0.01


@known_bug
@case("crash")
def dropped_small_arrays_fail_the_mesh_under_a_cap_on_memory():
    """Plain use: under `ulimit -d` of 850 MiB, with the default limit, a script keeps a list of
    maps whose shards have under 1 MiB each, takes their means, drops the maps, and then makes one
    array as large as they were. At no time do its arrays pass 450 MiB a worker. Expected the
    answer, spill or a `PlanError`."""
    resource.setrlimit(resource.RLIMIT_DATA, (850 * MiB, 850 * MiB))
    with sk.Mesh(2) as mesh, contextlib.suppress(sk.PlanError):
        maps_and_then_a_cube(mesh)


@known_bug
@case("promise")
def dropped_small_arrays_take_a_worker_to_nearly_twice_its_limit():
    """Plain use: the same script with `memory_limit="512 MiB"` and no cap. Expected each worker's
    `VmHWM` to grow by at most the limit and 64 MiB."""
    with sk.Mesh(2, memory_limit="512 MiB") as mesh:
        before = {x.pid: resident(x.pid, "VmRSS") for x in mesh.workers}
        maps_and_then_a_cube(mesh)
        growth = max(resident(pid, "VmHWM") - idle for pid, idle in before.items())
    assert growth < 512 + 64, f"a worker grew by {growth:.0f} MiB under a limit of 512 MiB"


@known_bug
@case("crash")
def a_redistribution_within_the_limit_fails_the_mesh_under_a_cap_on_memory():
    """Plain use: under `ulimit -d` of 1,000 MiB, where the default limit is 750 MiB, `x =
    x.redistribute(...)` turns rows into columns for shards of 549 MiB. A sort along the split axis
    does the same. Expected the moved array, spill or a `PlanError`."""
    resource.setrlimit(resource.RLIMIT_DATA, (1000 * MiB, 1000 * MiB))
    side = 12_000 if TRIGGER else 9_000
    with sk.Mesh(2) as mesh:
        x = sk.random.default_rng(0).random((side, side), placements=[sk.Shard(0)])
        mesh.wait()
        corner = x[-1, :5].to_numpy()
        with contextlib.suppress(sk.PlanError):
            x = x.redistribute([sk.Shard(1)])
            mesh.wait()
            assert (x[-1, :5].to_numpy() == corner).all()


@known_bug
@case("crash")
def an_array_that_was_just_dropped_fails_the_mesh_under_a_cap_on_memory():
    """Plain use: under `ulimit -d` of 1,000 MiB, a loop takes the spread of one array after
    another, and they differ in length, as months do. Each is dropped before the next is made, and
    has at most 555 MiB a worker, where the default limit is 750 MiB. Expected the answers."""
    resource.setrlimit(resource.RLIMIT_DATA, (1000 * MiB, 1000 * MiB))
    with sk.Mesh(2, setup=as_if_the_script_never_paused):
        rng = sk.random.default_rng(0)
        for days in (31, 28, 31) if TRIGGER else (31, 31, 31):
            x = rng.random((days, 2166, 2166))
            assert abs(float(x.std()) - 12**-0.5) < 1e-3
            del x


@known_bug
@case("promise")
def a_dropped_array_stays_beside_the_workspace_of_the_next_step():
    """Plain use: with `memory_limit="512 MiB"`, a script drops an array of 458 MiB a worker, and
    within a second takes the SVD of a stack of two matrices. Its workspace is one that memory.md
    says is counted. Expected each worker's `VmHWM` to grow by at most the limit and 64 MiB."""
    with sk.Mesh(2, memory_limit="512 MiB", setup=as_if_the_script_never_paused) as mesh:
        before = {x.pid: resident(x.pid, "VmRSS") for x in mesh.workers}
        rng = sk.random.default_rng(0)
        x = rng.random((10_000, 12_000))
        assert abs(float(x.std()) - 12**-0.5) < 1e-3
        del x
        if not TRIGGER:
            mesh.wait()
        stack = rng.random((2, 2200, 2200), placements=[sk.Shard(0)])
        assert abs(float(sk.linalg.svd(stack).S[0, 0]) - 1100) < 5
        growth = max(resident(pid, "VmHWM") - idle for pid, idle in before.items())
    assert growth < 512 + 64, f"a worker grew by {growth:.0f} MiB under a limit of 512 MiB"


if __name__ == "__main__":
    main()
