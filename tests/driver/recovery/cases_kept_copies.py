"""What `persist()` and `release()` keep, and what a recovery does without."""

import contextlib
import os
import shutil

import numpy as np
import psutil
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.processes import assert_all_end
from tests.support.scenes.mishaps import mounted, noise, save_over_from_another_script
from tests.support.stores import begun


def _lose_a_worker(mesh):
    (worker := psutil.Process(mesh.workers[0].pid)).kill()
    assert_all_end([worker])


def _file(rows=1200, columns=1000):
    data = noise(rows, columns)
    zarr.create_array("source", data=data, chunks=(100, columns), compressors=None)
    return data


@case("lost")
def array_persisted_from_a_read_only_store_outlives_its_version():
    """P114, P57. `lineage.reads_files` passes over every load, pinned or not. So `persist()` keeps
    no copy of one that has no pin, and does not raise. It is even dropped to make room."""
    os.mkdir("work")
    with sk.Mesh(1, store=begun("saves")):
        sk.save(sk.asarray(data := noise(1200, 1000)), "state")
    how = "--bind", "-o", "ro" if TRIGGER else "rw", "saves"
    with mounted("theirs", *how), sk.Mesh(2, store=begun("theirs"), memory_limit="12 MiB"):
        x = sk.load("state").persist()
        save_over_from_another_script()
        _others = [sk.full(data.shape, k / 2).persist() for k in range(3)]
        assert np.array_equal(x.to_numpy(), data)


@case("promise")
def job_with_a_large_long_double_array_is_checkpointed():
    """P30, P222. A checkpoint is saved in the array's own dtype, which Zarr lacks. Under `resume=`
    one such array fails the whole checkpoint, every time, and the mesh never gives way."""
    os.mkdir("work")
    with sk.Mesh(2, machines=2, store=begun("saves"), resume="job") as mesh:
        _total = sk.ones((1200, 1000), dtype=np.longdouble if TRIGGER else float) / 3
        assert mesh.release()


@case("promise")
def long_doubles_come_back_from_a_release_with_all_their_digits():
    """P30. The small ones are kept by the driver, and the large ones by the store."""
    kinds = np.longdouble, np.clongdouble
    data = [noise(rows, 501).astype(kind) / 3 for kind in kinds for rows in (0, 3, 601)]
    with sk.Mesh(2, machines=2, store=begun("saves")) as mesh:
        arrays = [(sk.asarray(x) / 7).persist() for x in data]
        assert mesh.release()
        assert all(np.array_equal(x.to_numpy(), want / 7) for x, want in zip(arrays, data))


@case("promise")
def recovery_succeeds_once_the_parent_of_a_persisted_slice_is_deleted():
    """P28. A family lets go of its root in `Program.callbacks`, which `recover()` does not run. So
    it goes on refusing for an array that the user has deleted, as its error said to."""
    data = _file()
    with sk.Mesh(2) as mesh:
        whole = sk.open_zarr("source") * 2
        south = whole[600:].persist()
        if not TRIGGER:
            whole = None
        mesh.wait()
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        with contextlib.suppress(sk.MeshError):
            mesh.recover()
        del whole
        mesh.recover()
        assert np.array_equal(south.to_numpy(), 2 * data[600:])


if __name__ == "__main__":
    main()
