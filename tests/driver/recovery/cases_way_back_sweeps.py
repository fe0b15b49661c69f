"""A kill and a Ctrl-C at the moments of each call that gives up a way back, and then a lost worker.

Moments are as in `cases_sweeps`. The cases try a few that are evenly spread, and more of those at
which a lineage is forgotten. To try them all, call `sweep` with no count.
"""

import contextlib
import itertools
import shutil
import signal
import sys
from unittest import mock

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.driver.recovery.cases_sweeps import following
from tests.driver.recovery.cases_ways_back import kill_a_worker, recovering, undo_everything
from tests.support.cases import case, main

SHAPE = 600, 1000  # It is too large for the driver's memory, so its checkpoints go to the store.
FILES = "/driver/recovery/", "/program/lineage.py", "/program/graph.py", "/data/sinks.py"
_numbers = itertools.count()


def opened():
    xr.Dataset({"v": (("t", "x"), np.ones(SHAPE))}).to_zarr(path := f"{next(_numbers)}.zarr")
    return path, sk.open_zarr(path, "v")


# Each scene returns its work, and the arrays that must still be all twos after it.


def save(mesh):
    sk.save(sk.ones(SHAPE), "state")
    x = sk.load("state") + 1
    return lambda: sk.save(x, "state"), [x]


def persist(mesh):
    path, x = opened()
    x = x + 1
    return lambda: (x.persist(), shutil.rmtree(path)), [x]


def release(mesh):
    arrays = [sk.asarray(np.ones(shape)) + 1 for shape in (SHAPE, 5)]
    return mesh.release, arrays


def bound(mesh):
    arrays = [sk.ones(shape) + 1 for shape in (SHAPE, 5)]

    def work():
        with mock.patch("skerry.driver.program.lineage.MOST_NODES", 1):
            mesh._program.checkpoints.note_batch(10**6, 0)
            sk.ones(1)

    return work, arrays


def rewrite(mesh, **how):
    path, x = opened()
    arrays = [x + 1, x * 2]

    def work():
        done = xr.Dataset({"v": (("t", "x"), arrays[0])}).to_zarr(path, **how or {"mode": "r+"})
        if how:
            done.compute()
        assert (zarr.open_array(f"{path}/v")[...] == 2).all()

    return work, arrays


def template(mesh):
    return rewrite(mesh, mode="w", compute=False)


def redo(mesh):
    x = sk.zeros(SHAPE)
    for _ in range(4):
        x = x + sk.asarray(np.full(SHAPE[1], 0.5))
        mesh.wait()
    undo_everything(mesh)
    return x.to_numpy, [x]


def moments_of(scene, mesh):
    found, (work, _) = {}, scene(mesh)
    if scene is not redo:
        mesh.wait()
    with following(lambda moment, _: found.setdefault(moment)):
        work()
    return [x for x in found if any(part in x[0].co_filename for part in FILES)]


def strike(scene, mesh, moment, blow):
    """Return whether the moment came."""
    (work, arrays), struck = scene(mesh), []
    if scene is not redo:
        mesh.wait()

    def on_moment(present, _):
        if present == moment:
            sys.setprofile(None)
            struck.append(present)
            kill_a_worker(mesh) if blow == "kill" and mesh._supervisor.agents else None
            signal.raise_signal(signal.SIGINT) if blow == "ctrl_c" else None

    with contextlib.suppress(KeyboardInterrupt), following(on_moment):
        work()
    if blow == "ctrl_c":
        mesh.cancel()
    for is_last in False, True:
        assert all((x.to_numpy() == 2).all() for x in arrays)
        if not is_last:
            kill_a_worker(mesh)
    return bool(struck)


def sweep(scene, count=None, within="", blows=("ctrl_c", "kill")):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # So many losses would otherwise bring checkpoints, which would hide a lost way back.
    never = mock.patch("skerry.driver.recovery.policy.CheckpointPolicy._is_due", lambda *_: False)
    with never, recovering() as mesh:
        moments = [x for x in moments_of(scene, mesh) if within in x[0].co_qualname]
        stride, came = max(1, len(moments) // (count or len(moments))), 0
        for moment, blow in itertools.product(moments[stride // 2 :: stride], blows):
            try:
                came += strike(scene, mesh, moment, blow)
            except BaseException as error:
                error.add_note(f"This was {scene.__name__}, with {blow} at {moment}")
                raise
        assert came, f"no moment of {scene.__name__} came again"


@case("lost", seconds=300)
def ctrl_c_at_every_moment_of_forgetting_a_lineage():
    for part in "Lineage.give_up", "Node.cut":
        sweep(save, within=part, blows=["ctrl_c"])


@case("lost", seconds=300)
def blows_at_some_moments_of_saves_and_checkpoints():
    for scene in save, persist, release, bound:
        sweep(scene, 2)


@case("lost", seconds=300)
def blows_at_some_moments_of_writes_over_a_source_and_of_redoing_work():
    for scene in rewrite, template, redo:
        sweep(scene, 2)


if __name__ == "__main__":
    main()
