"""Another library's lock and the mesh's, which two threads take in opposite orders."""

import threading
from concurrent.futures import ThreadPoolExecutor

import h5py
import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("hang", seconds=60, long=True)
def one_thread_may_assign_to_hdf5_while_another_moves_a_dataset_to_the_mesh():
    """P7. Threads of a pool each do `out[k] = sk.asarray(grid) + k`, with h5py's datasets.

    Got: a deadlock for ever. A plain pool of four meets it; here a subclass only steers that.

    Cause: h5py held its lock while our `__array__` waited for `program.lock`, which `asarray` in
    api/functions/creation.py holds while it converts its argument, and so waits for h5py's.
    """

    class Steered(h5py.Dataset):
        def __array__(self, *args, **kwargs):
            if TRIGGER and not other.ident:
                other.start()
                other.join(20)
            return super().__array__(*args, **kwargs)

    with sk.Mesh(2), h5py.File("ocean.h5", "w") as file:
        grid, out = (file.create_dataset(name, (8,), "f8") for name in ("grid", "out"))
        other = threading.Thread(target=out.__setitem__, args=(..., sk.ones(8)))
        sk.asarray(Steered(grid.id))
        if not other.ident:
            other.start()
        other.join()
        assert out[...].all()


@case("hang")
def threads_may_give_h5py_our_arrays_as_values_keys_and_attributes():
    """P7."""

    def work(k):
        out[k] = xr.DataArray(sk.asarray(grid) * k)
        file[f"copy-{k}"] = sk.asarray(grid)
        out.attrs[f"range-{k}"] = [k, sk.asarray(grid).min()]
        assert out[k, sk.asarray(grid).argmax()] == k
        assert grid[sk.asarray(grid).argmax() :].all()
        return grid[sk.arange(2)].sum()

    with sk.Mesh(2), h5py.File("ocean.h5", "w") as file, ThreadPoolExecutor(4) as pool:
        grid = file.create_dataset("grid", data=sk.ones(8))
        out = file.create_dataset("out", (50, 8), "f8")
        assert sum(pool.map(work, range(50))) == 100
        assert out[:, 0].tolist() == list(range(50)) and file["copy-7"][...].all()
        assert out.attrs["range-7"].tolist() == [7, 1]


@case("wrong")
def hdf5_narrows_our_arrays_as_it_does_numpys():
    """They wrapped, where it clips."""
    with sk.Mesh(2), h5py.File("ocean.h5", "w") as file:
        out = file.create_dataset("out", (2, 2), "i1")
        out[0], out[1] = np.array([1, 300]), sk.asarray([1, 300])
        assert out[...].tolist() == [[1, 127]] * 2
        for k, make in enumerate([lambda xp: xp.asarray(300), lambda xp: xp.asarray([300]).sum()]):
            ours = file.create_dataset(f"ours {k}", data=make(sk), dtype="i1")
            assert ours[()] == file.create_dataset(f"numpy's {k}", data=make(np), dtype="i1")[()]
        assert out[sk.asarray(1), sk.asarray(1)] == 127


@case("hang", seconds=30, long=True)
def one_thread_may_loop_over_an_hdf5_group_while_another_moves_a_dataset_to_the_mesh():
    """P7. h5py holds its lock throughout a loop over `values()` or `items()`, and `visititems`."""
    has_h5pys, has_meshs = threading.Event(), threading.Event()

    class Steered(h5py.Dataset):
        def __array__(self, *args, **kwargs):
            has_meshs.set()
            has_h5pys.wait()
            return super().__array__(*args, **kwargs)

    def loop():
        has_meshs.wait()
        for dataset in file.values() if TRIGGER else list(file.values()):
            has_h5pys.set()
            sk.asarray(dataset)

    with sk.Mesh(2), h5py.File("ocean.h5", "w") as file, ThreadPoolExecutor(1) as pool:
        grid, looped = file.create_dataset("grid", (8,), "f8"), pool.submit(loop)
        sk.asarray(Steered(grid.id))
        looped.result()


if __name__ == "__main__":
    main()
