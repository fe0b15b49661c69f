"""What zarr's and HDF5's own writers and settings allow. Some need a newer zarr than is pinned."""

import os
import subprocess
import sys
import time
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.releases import needs

warnings.simplefilter("ignore")


def wait_for(path, process):
    while not os.path.exists(path):
        assert process.poll() is None, "the other program has ended"
        time.sleep(0.02)


SLOW_WRITER = """
import os, time
import xarray as xr, skerry as sk

def slowly(block):
    open("begun", "w").close()
    while not os.path.exists("finish"):
        time.sleep(0.02)
    return block

with sk.Mesh(1, pure=True):  # so that it waits within the write
    sst = sk.map_blocks(slowly, sk.full((10, 2000), 2.0, "f4"), dtype="f4")
    part = xr.Dataset({"sst": (("time", "cell"), sst)})
    part.to_zarr("sst.zarr", mode="a", region={"time": slice(10, 20)})
"""


@case("lost")
def two_programs_that_fill_one_shard_both_keep_their_values():
    """P70, P54. Plain use: two jobs fill different regions of a sharded Zarr array at the same
    time, with zarr 3.3 or later, which an install with no pins gets on Python 3.12 and later.

    Expected: one region holds 1 and the other 2. Got: both writes return, and both regions hold 1.
    The later job's values are gone, and the other job's are in their place. If its region had old
    values, those stay. That is silent whenever the stored chunks have equal lengths, as they always
    have with no compressor. Otherwise the later job mostly fails with zstd's bare RuntimeError.
    With no waiting, two programs that began together lost data in 21 of 36 rounds. With zarr 3.1.6
    they lost none. One script that writes four regions from four threads loses three of them.

    Cause: io/formats/zarr/publish/staging.py. `StagedStore` redirects only `get`. Since 3.3, zarr
    reads part of a shard by `get` for the index and `get_ranges` for the chunks, and `WrapperStore`
    hands `get_ranges` straight to the inner store. So `ChunkStagedWrite.merge` reads `ours` from
    the published shard, at the offsets of the staged one, and then deletes the staged one.
    Elsewhere: any other read through that store, and every other subclass of `WrapperStore`. Two
    tests in tests/io/formats/test_caches.py fail for that reason with zarr 3.5.
    """
    import xarray as xr
    import zarr

    needs("zarr", zarr.__version__, 3, 3)
    layout = {"chunks": (10, 2000), "shards": (20, 2000)} if TRIGGER else {"chunks": (20, 2000)}
    blank = xr.Dataset({"sst": (("time", "cell"), np.full((20, 2000), np.nan, "f4"))})
    blank.to_zarr("sst.zarr", encoding={"sst": layout})
    Path("slow.py").write_text(SLOW_WRITER)
    with sk.Mesh(1), subprocess.Popen([sys.executable, "slow.py"]) as slow:
        try:
            wait_for("begun", slow)
            time.sleep(2)
            part = xr.Dataset({"sst": (("time", "cell"), sk.full((10, 2000), 1.0, "f4"))})
            part.to_zarr("sst.zarr", mode="a", region={"time": slice(0, 10)})
        finally:
            Path("finish").touch()
    assert slow.returncode == 0, "the slower write failed"
    stored = zarr.open_array("sst.zarr/sst")[...]
    found = [np.unique(half).tolist() for half in np.split(stored, 2)]
    assert found == [[1.0], [2.0]], f"both writes returned, and the regions hold {found}"


@case("wrong")
def an_enumerated_variable_is_written_with_its_own_names():
    """P41, P1. Plain use, for files with NetCDF 4's enumerated types: two such variables of one
    shape and integer type, each with a fill value, are opened and written again.

    Expected: the cloud types are still clear, cumulus and stratus, as with NumPy and with Dask.
    Got: the new file says that they are sea, land and ice. If the other type lacks one of the
    numbers, the write raises "trying to assign illegal value to Enum variable" instead.

    Cause: xarray keeps an enumeration in its dtype's `metadata`, casts the data to that dtype, and
    has the writer read it back from the result. Dtypes that differ only in that are equal and hash
    alike, so the cache of plan/engine.py, `plan_for`, gives back whichever came first.
    driver/operations.py, `checked_dtype`, neither drops the metadata nor keeps it apart.
    Elsewhere: `x.dtype.metadata` of any array may be another's, and h5py's writers go by it too.
    """
    import netCDF4
    import xarray as xr

    kinds = {
        "surface": {"sea": 0, "land": 1, "ice": 2, "missing": 255},
        "cloud": {"clear": 0, "cumulus": 1, "stratus": 2, "missing": 255},
    }
    with sk.Mesh(2):
        for name in kinds if TRIGGER else ["cloud"]:
            with netCDF4.Dataset(f"{name}.nc", "w") as file:
                file.createDimension("cell", 900)
                kind = file.createEnumType("u1", f"{name}_type", kinds[name])
                codes = file.createVariable(name, kind, ("cell",), fill_value=255)
                codes[:] = (np.arange(900) % 3).astype("u1")
            opened = xr.open_dataset(f"{name}.nc", chunks={}, chunked_array_type="skerry")
            opened.isel(cell=slice(600)).to_netcdf(f"part-of-{name}.nc")
    with netCDF4.Dataset("part-of-cloud.nc") as file:
        names = getattr(file["cloud"].datatype, "enum_dict", None)
    assert names == kinds["cloud"], f"the cloud types are now {names}"


@case("wrong")
def members_of_a_partly_written_netcdf_file_are_not_mixed_up():
    """P1, P8, P191. Rare: a sound file in HDF5's newer format (`libver="latest"`, which a writer
    needs if others are to read as it goes), whose one unlimited dimension is not the first, and
    which has been sized for more steps than it has yet.

    Expected: what xarray reads from the file. Got: other members' values from other days, with no
    error. The mean of the first member is 916.5, and should be 49.5.

    Cause: io/formats/netcdf/hdf5_chunks.py, `_index_of`, believes the `chunk_offset` that h5py's
    `chunk_iter` gives. For an index that is an extensible array, HDF5 moves the unlimited dimension
    to the front, but counts the offsets as if it had not. So chunk (member m, block k) is reported
    at (0, 3k + m). A full variable then has offsets beyond its end, and goes to the library. In one
    that is partly written they all look sound.
    Elsewhere: every route that reads NetCDF 4 by that index.
    """
    import h5netcdf
    import xarray as xr

    with h5netcdf.File("run.nc", "w", libver="latest" if TRIGGER else "earliest") as file:
        file.dimensions = {"member": 3, "time": None, "cell": 2000}
        how = {"chunks": (1, 10, 2000), "fillvalue": np.nan, "compression": "gzip"}
        sst = file.create_variable("sst", ("member", "time", "cell"), "f8", **how)
        file.resize_dimension("time", 365)
        sst[:, :100] = 1000 * np.arange(3)[:, None, None] + np.arange(100)[:, None] + np.zeros(2000)
    with sk.Mesh(2):
        ours = xr.open_dataset("run.nc", chunks={}, chunked_array_type="skerry")
        got = ours.sst.isel(member=0, time=slice(100)).values
    expected = xr.load_dataset("run.nc").sst.isel(member=0, time=slice(100)).values
    assert np.array_equal(got, expected), f"the mean is {got.mean()}, and not {expected.mean()}"


@case("promise")
def a_missing_chunk_raises_if_zarr_has_been_told_that_it_must():
    """P8, P41. An ordinary fault: a copy of a store lacks a chunk. The script guards against that
    with `array.read_missing_chunks = False`, a setting of zarr 3.2 and later.

    Expected: an error, as from zarr, and from xarray with or without Dask. Got: the chunk is read
    as the fill value, and the mean passes over it. P191 says that an absent chunk is the fill
    value, which is zarr's default, but here the user has turned that off and is not told.

    Cause: io/formats/zarr/plain.py, `PlainZarr._read_part`, never looks at `array.config`.
    Elsewhere: `sk.open_zarr`, and an absent chunk within a shard.
    """
    import xarray as xr
    import zarr

    needs("zarr", zarr.__version__, 3, 2)
    sst = xr.Dataset({"sst": (("time", "cell"), np.arange(2400.0).reshape(60, 40))})
    sst.to_zarr("sst.zarr", encoding={"sst": {"chunks": (10, 40)}})
    if TRIGGER:
        os.remove("sst.zarr/sst/c/5/0")
    zarr.config.set({"array.read_missing_chunks": False})
    with sk.Mesh(2):
        try:
            mean = xr.open_zarr("sst.zarr", chunked_array_type="skerry").sst.mean().item()
        except (sk.StoreError, zarr.errors.ChunkNotFoundError):
            assert TRIGGER
        else:
            assert mean == 1199.5, f"nothing was raised, and the mean is {mean}, not 1199.5"


@case("crash")
def a_dataset_is_written_under_the_fused_pipeline_of_zarr():
    """P41, P54. Plain use, with a documented setting of zarr 3.3 and later: its faster pipeline.

    Expected: the dataset is written and appended to. Got: StoreError, "c/0 is missing from
    .../.skerry-draft-..., so nothing was written", for any dataset with a coordinate, in every mode
    but "w". The message is untrue as well: the chunk has been written, straight into the store.

    Cause: that pipeline calls `get_sync`, `set_sync` and `delete_sync`, which `WrapperStore` hands
    to the inner store. So they go round `StagedStore`, `SyncedStore` and `MetadataLast` in
    io/formats/zarr/publish/, with their staged writes, their syncs and their checks of links.
    Elsewhere: with "w" the write returns, but those chunks have not been synced.
    """
    import xarray as xr
    import zarr

    needs("zarr", zarr.__version__, 3, 3)
    if TRIGGER:
        zarr.config.set({"codec_pipeline.path": "zarr.core.codec_pipeline.FusedCodecPipeline"})
    with sk.Mesh(2):
        day = xr.Dataset({"sst": (("time", "cell"), sk.ones((1, 40)))})
        day.assign_coords(time=[1]).to_zarr("sst.zarr")
        day.assign_coords(time=[2]).to_zarr("sst.zarr", append_dim="time")
    stored = xr.open_zarr("sst.zarr", chunks=None)
    assert stored.time.values.tolist() == [1, 2] and (stored.sst == 1).all()


@case("promise")
def zarr_with_chunks_of_several_lengths_opens():
    """P191, "any chunks that zarr reads". Rare: a rectilinear grid, such as a chunk for each month,
    which zarr 3.2 and xarray 2026.9 read once `array.rectilinear_chunks` is set.

    Expected: its values, or a StoreError and a page that says so. Got: zarr's bare
    NotImplementedError about its `chunks` attribute.

    Cause: io/formats/zarr/encodings.py, `encoding_of`, and arrays.py, `ZarrFile`, read
    `array.chunks` and `array.shards`. Elsewhere: writes into such an array fail as obscurely.
    """
    import xarray as xr
    import zarr

    needs("zarr", zarr.__version__, 3, 2)
    zarr.config.set({"array.rectilinear_chunks": True})
    sst, chunks = np.arange(360.0).reshape(90, 4), [[31, 28, 31], [4]] if TRIGGER else (30, 4)
    how = {"shape": sst.shape, "dtype": "f8", "chunks": chunks, "dimension_names": ("time", "cell")}
    zarr.create_group("sst.zarr").create_array("sst", **how)[...] = sst
    with sk.Mesh(2):
        try:
            got = xr.open_zarr("sst.zarr", chunked_array_type="skerry").sst.values
        except sk.StoreError:
            assert TRIGGER
        else:
            assert np.array_equal(got, sst)


if __name__ == "__main__":
    main()
