"""Persisted views, whose files have gone."""

import contextlib
import gc
import os
import shutil

import numpy as np
import psutil
import pytest
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.processes import assert_all_end
from tests.support.scenes.mishaps import noise
from tests.support.stores import begun


def _file(rows=1200, columns=1000):
    data = noise(rows, columns)
    zarr.create_array("source", data=data, chunks=(100, columns), compressors=None)
    return data


@case("lost")
def persisted_slice_outlives_its_file_though_another_slice_is_written_to():
    """P57. `Family.replace_root` drops the value of every view that is not on the write's own
    chain, and with it the checkpoint. The view is then taken from the root's file again."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        north, south = x[:600].persist(), x[600:].persist()
        del x
        shutil.rmtree("source")
        if TRIGGER:
            north -= 273.15
        else:
            north = north - 273.15
        assert np.array_equal(south.to_numpy(), data[600:])


@case("lost")
def view_of_a_persisted_slice_may_be_written_to_once_that_slice_is_dropped():
    """P57. `Family.persisted` goes by handles, and `leave` forgets one that is dropped, though its
    views live. A write to such a view then starts from the root, which is still in its file."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        recent = x[600:].persist()
        shutil.rmtree("source")
        _kept = None if TRIGGER else recent
        recent = recent.T
        recent[0] = data[:, 0] = 0
        assert np.array_equal(recent.to_numpy(), data[600:].T)


@case("lost")
def windows_of_a_persisted_slice_outlive_that_slice_and_its_file():
    """P57. `Handle._slide` gives windows no value, so nothing holds the persisted elements once
    their own handle goes, and the windows are taken from the root's file."""
    data, windows = _file(), np.lib.stride_tricks.sliding_window_view
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        recent = x[600:].persist()
        shutil.rmtree("source")
        _kept = None if TRIGGER else recent
        recent = windows(recent, 3, axis=0)
        assert np.array_equal(recent.max(-1).to_numpy(), windows(data[600:], 3, axis=0).max(-1))


@case("lost")
def slice_that_was_checkpointed_before_it_was_persisted_may_be_written_to():
    """P57. Any save or release copies small arrays to the driver. `sources.keep` then gives False,
    as the slice needs no file already, so `persist` does not add it to `Family.persisted`."""
    data = _file()
    with sk.Mesh(2, machines=2, store=begun("saves")):
        x = sk.open_zarr("source")
        first = x[:100].persist(copy=False)
        if TRIGGER:
            sk.save(sk.ones(3), "unrelated")
        first.persist()
        shutil.rmtree("source")
        first[0] = data[0] = 0
        assert np.array_equal(first.to_numpy(), data[:100])


@case("promise")
def slice_taken_before_its_array_was_persisted_comes_from_memory():
    """P57, P37; reading.md: "its slices and joins come from memory". `persist` of a root leaves its
    family's views with their own reads of the file."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        early = x[:300]
        x.persist()
        shutil.rmtree("source")
        assert np.array_equal((early if TRIGGER else x[:300]).to_numpy(), data[:300])


def _lose_a_worker(mesh):
    (worker := psutil.Process(mesh.workers[0].pid)).kill()
    assert_all_end([worker])


@case("lost")
def two_persisted_slices_of_a_dropped_formula_are_recovered_without_its_file():
    """P57, P28. `Family.root` keeps the whole formula stored while two views live, though the user
    has no handle on it. `Replay` wants all that is stored, so `recover()` refuses for good."""
    data = _file()
    with sk.Mesh(2) as mesh:
        x = sk.open_zarr("source") * 2
        north, south = x[:600].persist(), x[600:].persist()
        del x
        if not TRIGGER:
            del north
        mesh.wait()
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        mesh.recover()
        assert np.array_equal(south.to_numpy(), 2 * data[600:])


@case("lost")
def two_persisted_slices_of_a_functions_result_are_recovered_without_that_function():
    """P14, P57. The same root, here of a function whose file has gone. It is run again, and the
    mesh fails for good, even under "recover"."""
    np.save("offset.npy", 3.0)
    with sk.Mesh(2, on_failure="recover", pure=False) as mesh:
        x = sk.map_blocks(lambda b: b + np.load("offset.npy"), sk.zeros((1200, 1000)), dtype=float)
        north, south = x[:600].persist(), x[600:].persist()
        del x
        if not TRIGGER:
            del north
        mesh.wait()
        os.remove("offset.npy")
        _lose_a_worker(mesh)
        assert (south.to_numpy() == 3).all()


@case("lost")
def persisted_climatology_for_every_day_is_recovered_without_its_file():
    """P57, P28. `Repeated.persisted` keeps `table`, which stays stored and has no copy. The user
    has no handle on it, and `recover()` refuses for as long as the persisted array lives."""
    data, months = _file(), np.arange(12000) % 12
    with sk.Mesh(2) as mesh:
        daily = sk.open_zarr("source").reshape(100, 12, 1000).max(axis=0)[months]
        daily = (daily if TRIGGER else daily + 0).persist()
        mesh.wait()
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        mesh.recover()
        assert np.array_equal(daily[12:24].to_numpy(), data.reshape(100, 12, 1000).max(axis=0))


@case("lost")
def persisted_windows_are_reduced_without_their_file_after_a_recovery():
    """P57, P14. `reducing._source` reduces windows from the array behind them, even if the windows
    themselves were persisted, and only they have a copy."""
    data, windows = _file(), np.lib.stride_tricks.sliding_window_view
    with sk.Mesh(2, on_failure="recover") as mesh:
        threes = windows(sk.open_zarr("source"), 3, axis=0).persist()
        shutil.rmtree("source")
        if TRIGGER:
            _lose_a_worker(mesh)
        assert np.array_equal(threes.max(-1).to_numpy(), windows(data, 3, axis=0).max(-1))


@case("lost")
def persisted_array_may_be_written_through_a_slice_that_was_taken_earlier():
    """P57, P37. The earlier slice still reads the file, so its error is written into the array."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        surface = x[:300]
        x.persist()
        shutil.rmtree("source")
        surface = surface if TRIGGER else x[:300]
        surface += 1
        data[:300] += 1
        assert np.array_equal(x.to_numpy(), data)


@case("wrong")
def persisted_slice_keeps_its_values_when_a_source_with_no_version_is_replaced():
    """P57, P8. The source is unchanged until `persist()` has returned, after which it may be
    replaced. A write to one slice has the other read from it again; see `Family.replace_root`."""
    import dask.array

    np.save(path := os.path.abspath("source.npy"), data := noise(1200, 1000))

    def rows(block_id=(0, 0)):
        return np.load(path)[100 * block_id[0] :][:100]

    lazy = dask.array.map_blocks(rows, chunks=((100,) * 12, (1000,)), meta=np.empty((0, 0)))
    with sk.Mesh(2):
        x = sk.asarray(lazy, unchanging=True)
        north, south = x[:600].persist(), x[600:].persist()
        del x
        np.save(path, data + 1)
        if TRIGGER:
            north -= 273.15
        assert np.array_equal(south.to_numpy(), data[600:]), "it has the new file's values"


@case("lost")
def persisted_slice_outlives_a_write_to_its_parent_once_the_file_has_gone():
    """P57. The parent cannot be read, so the write is refused, and the slice stays as it was."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        south = x[600:].persist()
        shutil.rmtree("source")
        writes = "x += 1", "x[500:700] *= 2", "x[x > 0] = 0", "x[...] = x[::-1]", "x.T[3] -= 1"
        for write in writes if TRIGGER else ():
            with pytest.raises(sk.StoreError):
                exec(write, {"x": x})
            assert np.array_equal(south.to_numpy(), data[600:]), write
        south += 1
        assert np.array_equal(south.to_numpy(), data[600:] + 1)


@case("lost")
def slice_is_still_persisted_after_a_write_to_its_parent():
    """P57, P14. The same write, while the file is there, gave the slice a value with no copy."""
    data = _file()
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.open_zarr("source")
        south = x[600:].persist()
        (x if TRIGGER else south)[...] += 1
        del x
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        assert np.array_equal(south.to_numpy(), data[600:] + 1)


@case("lost")
def persisted_slice_may_be_written_through_the_same_slice_taken_again():
    """P57. The second one was read from the file, and then assigned over the first."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        south = x[600:].persist()
        shutil.rmtree("source")
        (x[600:] if TRIGGER else south)[...] += 1
        assert np.array_equal(south.to_numpy(), data[600:] + 1)


@case("promise")
def result_that_replaced_its_source_is_recovered_though_it_was_read_first():
    """P14, P55. `to_zarr` persists a result that replaces its own source. But `sinks.is_read_from`
    stops at any stored value, so it keeps no copy of one that has been computed already."""
    data = _file()
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.open_zarr("source") * 2
        if TRIGGER:
            mesh.wait()
        sk.to_zarr(x, "source", overwrite=True)
        _lose_a_worker(mesh)
        assert np.array_equal(x.to_numpy(), 2 * data)


@case("promise")
def result_that_replaced_its_source_is_recovered_though_its_operand_was_read_first():
    """P14, P55."""
    data = _file()
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.open_zarr("source") * 2
        if TRIGGER:
            mesh.wait()
        sk.to_zarr(x := x + 1, "source", overwrite=True)
        _lose_a_worker(mesh)
        assert np.array_equal(x.to_numpy(), 2 * data + 1)


@case("promise")
def array_whose_save_a_rerun_skipped_outlives_its_file():
    """P30. A real save leaves the array on the workers, so the script may go on to use it."""
    data = _file()
    for is_last in (False, True) if TRIGGER else (True,):
        with (
            contextlib.suppress(SystemExit),
            sk.Mesh(2, machines=2, store=begun("saves"), resume="job") as mesh,
        ):
            sk.save(x := sk.open_zarr("source") * 2, "doubled")
            if is_last:
                shutil.rmtree("source")
            total = x[::-1] + 1
            del x
            if not is_last:
                del total
                assert mesh.release()
                raise SystemExit
            assert np.array_equal(total.to_numpy(), 2 * data[::-1] + 1)


@case("wrong")
def parent_that_a_finalizer_has_revived_is_not_zeros():
    """P37."""

    class Model:
        def __del__(self):
            revived.append(self.state)

    data, revived = _file(), []
    with sk.Mesh(2):
        model = Model()
        model.state, model.itself = sk.open_zarr("source"), model if TRIGGER else None
        north = model.state[:600].persist()
        north += 1
        del model
        gc.collect()
        with contextlib.suppress(ValueError):
            assert np.array_equal(revived[0].to_numpy()[600:], data[600:])


@case("lost")
def slice_that_took_in_a_file_is_persisted_with_its_parent():
    """P57."""
    data = _file()
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.open_zarr("source")
        north = x[:600]
        coast = north[200:].persist(copy=TRIGGER)
        coast += x[800:]
        north.persist()
        del x
        mesh.wait()
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        assert np.array_equal(coast.to_numpy(), data[200:600] + data[800:])


def _sum_saved_arrays_in_a_rerun(runs, after_a_save=lambda mesh: None):
    data = _file(2400)
    options = {"machines": 2, "store": begun("saves"), "memory_limit": "30 MiB", "spill": False}
    for is_last in runs:
        with contextlib.suppress(SystemExit), sk.Mesh(2, resume="job", **options) as mesh:
            arrays = []
            for k in range(4):
                arrays.append(sk.open_zarr("source") * k)
                sk.save(arrays[k], f"times-{k}")
                after_a_save(mesh)
            if not is_last:
                mesh.release()
                raise SystemExit
            assert np.isclose(float(sum(arrays).sum()), 6 * data.sum())


@case("hang", seconds=60)
def saved_arrays_that_do_not_fit_together_are_summed_in_a_rerun():
    """Each was fetched from its save, and gave way to the next, for ever."""
    _sum_saved_arrays_in_a_rerun((False, True) if TRIGGER else (True,))


@case("promise", seconds=240)
def arrays_still_give_way_after_the_job_has_checkpointed_them():
    """A checkpoint comes when the clock says, so it must not decide whether a batch fits."""

    def checkpoint(mesh):
        with mesh._program.lock:
            mesh._program.job.checkpoint()

    _sum_saved_arrays_in_a_rerun((False, True), checkpoint if TRIGGER else bool)


@case("promise")
def slices_of_a_formula_that_have_been_read_leave_room_for_the_next():
    """P192. Each slice can be read alone, and both could at 444eece. The second raises `PlanError`.

    Cause: `_store_for_tiles` in driver/data/transfers.py stores a slice for as long as it has a
    name, and not only while it is read.
    """
    path = "source"
    zarr.create_array(path, shape=(120, 200, 500), chunks=(1, 200, 500), dtype="f8")[:] = 2
    with sk.Mesh(2, memory_limit="64 MiB", spill=False):
        anomaly = sk.open_zarr(path) - 1
        seasons = (anomaly[start : start + 50] for start in (0, 10))
        for season in list(seasons) if TRIGGER else seasons:
            assert (season.to_numpy() == 1).all()


def _archive():
    """Of 8 TB, none of which is on the disk."""
    zarr.create_array("archive", shape=(10**6, 10**6), dtype=float, chunks=(100, 1000))
    return sk.open_zarr("archive")


@case("lost")
def slices_that_are_persisted_after_their_parent_has_gone_are_recovered_without_its_file():
    """P57, P28. Only `Family.leave` lets go of the root, and no member leaves after `persist()`.
    So the whole formula stays stored, with no handle on it, and `recover()` refuses."""
    data = _file()
    with sk.Mesh(2) as mesh:
        x = sk.open_zarr("source") * 2
        north, south = x[:600], x[600:]
        if TRIGGER:
            x = None
        north.persist()
        south.persist()
        del x
        mesh.wait()
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        mesh.recover()
        assert np.array_equal(south.to_numpy(), 2 * data[600:])


@case("promise")
def persisted_slice_of_a_huge_file_may_be_written_to_once_its_parent_is_dropped():
    """P37, P57. `Handle._write` still puts the slice back into the root. Once that is zeros, and
    no file, this is refused as too large, though `replace_root` would throw the result away."""
    with sk.Mesh(2):
        x = _archive()
        first, _second = x[:100, :1000].persist(), x[100:200, :1000].persist()
        if TRIGGER:
            del x
        first += 1
        assert float(first.sum()) == 10**5


@case("promise")
def huge_file_may_be_written_to_where_a_reshaped_slice_of_it_is_persisted():
    """P37. Unless both chains are plain windows, `after_write` puts them into zeros of the whole
    file's size, which is refused."""
    with sk.Mesh(2):
        x = _archive()
        years = x[:120, :1000].reshape(10, 12, 1000).persist(copy=TRIGGER)
        x[0, 0] = 1
        assert float(years.sum()) == 1


@case("wrong")
def persisted_windows_of_a_slice_follow_a_scalar_that_is_assigned_to_that_slice():
    """P37. `after_write` takes the windows from `new`, which has not been broadcast."""
    data, windows = noise(42, 1800).reshape(42, 30, 60), np.lib.stride_tricks.sliding_window_view
    zarr.create_array("source", data=data, chunks=(8, 30, 60))
    with sk.Mesh((2, 2)):
        x = sk.open_zarr("source")
        pairs = windows(x[:4], 2, axis=0).persist(copy=TRIGGER)
        x[:4] = data[:4] = 5
        got = pairs.to_numpy()
        assert np.array_equal(got, windows(data[:4], 2, axis=0)), (got.shape, np.unique(got)[:5])


@case("crash")
def persisted_view_of_a_row_follows_a_scalar_that_is_assigned_to_that_row():
    """P37. The write's chain is a prefix of the persisted one, so `after_write` takes the rest of
    that from `new`, which `fitted` has not broadcast. A worker fails, and the mesh with it."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        west = x[0][:500].persist(copy=TRIGGER)
        x[0] = data[0] = 0
        assert np.array_equal(west.to_numpy(), data[0][:500])


@case("wrong")
def finalizer_reads_the_parent_of_a_persisted_slice_and_not_zeros():
    """P37. Python clears the weak references into a cycle before it runs its finalizers. So
    `Family.leave` puts zeros in place of the root, which the parent then reads in `_through`."""

    class Model:
        def __init__(self):
            self.state, self.itself = sk.open_zarr("source"), self if TRIGGER else None

        def __del__(self):
            np.save("final.npy", self.state.to_numpy())

    data = _file()
    with sk.Mesh(2):
        model = Model()
        north = model.state[:600].persist()
        north += 1
        data[:600] += 1
        del model
        gc.collect()
        assert np.array_equal(np.load("final.npy"), data), np.load("final.npy").max()


@case("lost")
def slice_that_was_persisted_before_its_parent_is_recovered_without_the_file():
    """P57, P28. The write has the inner slice's entry in `Family.persisted` come from the file.
    `Family.persist` of the outer one leaves that entry, so `recover()` refuses."""
    data = _file()
    with sk.Mesh(2) as mesh:
        x = sk.open_zarr("source")
        north = x[:600]
        coast = north[200:].persist(copy=TRIGGER)
        north += 1
        north.persist()
        del x
        mesh.wait()
        shutil.rmtree("source")
        _lose_a_worker(mesh)
        mesh.recover()
        assert np.array_equal(coast.to_numpy(), data[200:600] + 1)


@case("lost")
def persisted_slice_outlives_its_file_though_a_list_of_other_rows_is_written_to():
    """P57. `set_by_arrays` writes a whole new parent, so `after_write` takes the persisted slice
    from that, and so from the file, though none of its rows was written to."""
    data = _file()
    with sk.Mesh(2):
        x = sk.open_zarr("source")
        south = x[600:].persist()
        x[[0, 1] if TRIGGER else slice(2)] = 0
        del x
        shutil.rmtree("source")
        assert np.array_equal(south.to_numpy(), data[600:])


if __name__ == "__main__":
    main()
