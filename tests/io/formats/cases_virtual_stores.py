"""Stores whose chunks are ranges of other files."""

import contextlib
import importlib.util
import json
import os
import warnings
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, main

warnings.simplefilter("ignore")


@case("wrong")
def values_keep_their_labels_if_kerchunks_index_is_written_again():
    """P53, P115, P8. An ordinary fault, if an uncommon one: a file of Kerchunk's references is
    written again after it was opened, and now leads to other parts of the same data file. Here it
    is an index of 30 days that moves along one year's file.

    Expected: the days that were opened, as with Dask, or StoreError. Got: the values of days 100 to
    129 under the labels 0 to 29, with no error.

    Cause: fsspec pickles a file system as its arguments, so each worker reads the index anew, by
    its name. io/formats/zarr/stores.py, `FileVersions._of_entry`, gives a chunk only the version of
    the file that it lies in, and nothing of the index or of the chunk's offset and length.
    Elsewhere: chunks that the index holds itself have no version at all; references in Parquet; a
    recovery; and the digests of `resume=`.
    """
    import h5py
    import xarray as xr

    with h5py.File("year.nc", "w") as file:
        year = np.arange(365.0)[:, None] + np.zeros(500)
        stored = file.create_dataset("sst", data=year, chunks=(1, 500))
        days = [stored.id.get_chunk_info_by_coord((day, 0)) for day in range(365)]
        labels = file.create_dataset("day", data=np.arange(365.0)).id.get_offset()

    def write_index(first):
        path = os.path.abspath("year.nc")
        plain = {"dtype": "<f8", "order": "C", "zarr_format": 2}
        plain |= dict.fromkeys(["compressor", "filters", "fill_value"])
        metadata = {
            ".zgroup": {"zarr_format": 2},
            "day/.zarray": {"shape": [30], "chunks": [30], **plain},
            "day/.zattrs": {"_ARRAY_DIMENSIONS": ["day"]},
            "sst/.zarray": {"shape": [30, 500], "chunks": [1, 500], **plain},
            "sst/.zattrs": {"_ARRAY_DIMENSIONS": ["day", "cell"]},
        }
        index = {key: json.dumps(x) for key, x in metadata.items()}
        index["day/0"] = [path, labels + 8 * first, 8 * 30]
        for k, day in enumerate(days[first : first + 30]):
            index[f"sst/{k}.0"] = [path, day.byte_offset, day.size]
        Path("month.json").write_text(json.dumps({"version": 1, "refs": index}))

    write_index(0)
    with sk.Mesh(2):
        where = {"storage_options": {"fo": os.path.abspath("month.json")}, "zarr_format": 2}
        month = xr.open_zarr("reference://", **where, chunked_array_type="skerry")
        if TRIGGER:
            write_index(100)
        try:
            got, day = month.sst.values[:, 0], month.day.values
        except sk.StoreError:
            assert TRIGGER
        else:
            assert np.array_equal(got, day), f"days {day[:3]} have the values of days {got[:3]}"


@case("wrong")
def a_file_behind_icechunks_virtual_chunks_is_not_read_in_two_versions():
    """P53, P115. Rare: an Icechunk repository whose virtual chunks were given no checksum, which is
    the default of `set_virtual_ref`, and whose data file is rewritten between two reads.

    Expected: one version, or StoreError, as for the same file behind Kerchunk's references.
    Got: one opened array has old values in its first half and new ones in its second.

    Cause: io/formats/zarr/stores.py, `FileVersions.has_versions`, takes every Icechunk session for
    a snapshot. A virtual chunk is only a path and an offset, and its file is in no snapshot.
    Elsewhere: any other second reading of such an array.
    """
    if not importlib.util.find_spec("icechunk"):
        raise Skipped("it needs Icechunk")
    import icechunk
    import xarray as xr
    import zarr

    np.ones(4000).tofile("sst.bin")
    here, config = f"file://{os.getcwd()}/", icechunk.RepositoryConfig.default()
    files = icechunk.VirtualChunkContainer(here, icechunk.local_filesystem_store(os.getcwd()))
    config.set_virtual_chunk_container(files)
    storage = icechunk.local_filesystem_storage(os.path.abspath("repository"))
    made = icechunk.Repository.create(storage, config, authorize_virtual_chunk_access={here: None})
    session = made.writable_session("main")
    how = {"chunks": (1000,), "dtype": "f8", "compressors": None, "dimension_names": ["cell"]}
    zarr.create_group(session.store).create_array("sst", shape=(4000,), **how)
    for k in range(4):
        session.store.set_virtual_ref(f"sst/c/{k}", f"{here}sst.bin", offset=8000 * k, length=8000)
    session.commit("Refer to the file")
    store = made.readonly_session("main").store
    with sk.Mesh(2):
        try:
            sst = xr.open_zarr(store, consolidated=False, chunked_array_type="skerry").sst
            west = sst[:2000].mean().item()
            if TRIGGER:
                np.full(4000, 2.0).tofile("sst.bin")
            east = sst[2000:].mean().item()
        except sk.StoreError:
            assert TRIGGER
        else:
            assert west == east == 1, f"the halves of one array have means of {west} and {east}"


@case("promise")
def icechunk_at_a_relative_path_is_written_after_a_change_of_folder():
    """P41. Icechunk 2 keeps the path as it was given, and workers sought it in their own folder."""
    import icechunk.xarray
    import xarray as xr

    os.mkdir("run")
    with sk.Mesh(2), contextlib.chdir("run"):
        sk.compat.enable()
        storage = icechunk.local_filesystem_storage("r" if TRIGGER else os.path.abspath("r"))
        session = icechunk.Repository.create(storage).writable_session("main")
        ds = xr.Dataset({"a": (("t", "x"), np.ones((6, 8)))})
        icechunk.xarray.to_icechunk(ds.chunk(t=2, chunked_array_type="skerry"), session)
        assert xr.open_zarr(session.store, chunks=None, consolidated=False).equals(ds)


if __name__ == "__main__":
    main()
