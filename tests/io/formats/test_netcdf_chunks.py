"""Workers encode and decode the chunks of NetCDF 4 themselves. The library is the reference."""

import contextlib
import os
import zlib

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats.netcdf import extents, hdf5_chunks, reader
from skerry.io.formats.reading.archives import Watched

VALUES = np.random.default_rng(0).integers(-99, 99, (23, 211, 223)).astype("f4")
DIMS = "t", "y", "x"
ENCODINGS = [
    {"zlib": True},
    {"zlib": True, "complevel": 1, "shuffle": False, "chunksizes": (5, 100, 223)},
    {"zlib": True, "fletcher32": True, "chunksizes": (23, 31, 33), "dtype": "f8"},
    {"fletcher32": True, "chunksizes": (3, 211, 223), "dtype": "i1", "_FillValue": -128},
    {"zlib": True, "dtype": "i2", "scale_factor": 0.5, "_FillValue": -999},
    {"chunksizes": (4, 200, 200)},
]


def dataset(values):
    return xr.Dataset({"v": (DIMS, values), "w": (DIMS, -values)})


@pytest.mark.parametrize(
    ("engine", "encoding", "options"),
    [
        *(("netcdf4", encoding, {}) for encoding in ENCODINGS),
        ("netcdf4", {"compression": "zstd"}, {}),
        ("netcdf4", ENCODINGS[1], {"format": "NETCDF4_CLASSIC", "unlimited_dims": ["t"]}),
        ("netcdf4", ENCODINGS[1], {"group": "a/b", "unlimited_dims": ["t", "y"]}),
        ("h5netcdf", ENCODINGS[2], {"group": "a"}),
        ("h5netcdf", ENCODINGS[1], {"unlimited_dims": ["t"]}),
        ("h5netcdf", {}, {}),
    ],
)
def test_no_value_passes_through_the_driver(mesh, tmp_path, downloads, engine, encoding, options):
    options = options | {"engine": engine, "encoding": {"v": encoding, "w": encoding}}
    dataset(sk.asarray(VALUES)).to_netcdf(tmp_path / "ours.nc", **options)
    assert max(downloads, default=0) < 100
    assert os.listdir(tmp_path) == ["ours.nc"]
    dataset(VALUES).to_netcdf(tmp_path / "plain.nc", **options)
    for by in {"netcdf4", engine}:
        ours, plain = (
            xr.load_dataset(tmp_path / name, engine=by, group=options.get("group"))
            for name in ("ours.nc", "plain.nc")
        )
        xr.testing.assert_identical(ours, plain)
        np.testing.assert_equal(ours.v.encoding | {"source": 0}, plain.v.encoding | {"source": 0})


def test_the_rest_of_a_last_chunk_is_gaps_once_the_file_grows(mesh, tmp_path):
    options = {"encoding": {"v": ENCODINGS[1]}, "unlimited_dims": ["t"]}
    dataset(sk.asarray(VALUES)).to_netcdf(path := tmp_path / "a.nc", **options)
    with netCDF4.Dataset(path, "a") as file:
        file["v"][24] = 1
    assert np.isnan(xr.load_dataset(path).v[23]).all()


def test_a_variable_may_have_the_name_of_a_dimension(mesh, tmp_path):
    named = xr.Dataset({"n": (DIMS, sk.asarray(VALUES)), "other": (("t", "n"), VALUES[:, 0])})
    named.to_netcdf(path := tmp_path / "a.nc", encoding={"n": {"zlib": True}})
    assert_array_equal(xr.load_dataset(path).n, VALUES)
    assert_array_equal(sk.open_netcdf(path, "n").to_numpy(), VALUES)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_the_groups_of_a_tree_are_all_written(mesh, tmp_path, engine):
    tree = xr.DataTree.from_dict({name: dataset(sk.asarray(VALUES)) for name in "ab"})
    encoding = {f"/{name}": {"v": ENCODINGS[1]} for name in "ab"}
    tree.to_netcdf(path := tmp_path / "a.nc", engine=engine, encoding=encoding)
    for name in "ab":
        xr.testing.assert_equal(xr.load_dataset(path, group=name), dataset(VALUES))


@pytest.mark.parametrize("position", [3, 12, 5000, None])
def test_a_damaged_spool_leaves_the_old_file(mesh, tmp_path, monkeypatch, position):
    def damaging(path, variable, shape, receipts):
        with open(receipts[0], "r+b") as spool:
            if position is None:
                spool.truncate(0)
            else:
                byte = os.pread(spool.fileno(), 1, position)[0]
                os.pwrite(spool.fileno(), bytes([byte ^ 5]), position)
        unspool(path, variable, shape, receipts)

    unspool = hdf5_chunks.unspool
    monkeypatch.setattr(hdf5_chunks, "unspool", damaging)
    (path := tmp_path / "a.nc").write_text("old")
    with pytest.raises(sk.StoreError, match="damaged"):
        dataset(sk.asarray(VALUES)).to_netcdf(path, encoding={"v": ENCODINGS[1]})
    assert path.read_text() == "old"
    assert os.listdir(tmp_path) == ["a.nc"]


def read(path, key):
    """In this process, as a worker would."""
    with contextlib.closing(Watched(reader.open_netcdf(str(path), "v", decode=True))) as file:
        return file.read(tuple(slice(*side.indices(n)) for side, n in zip(key, file.shape)))


@pytest.mark.parametrize("encoding", [*ENCODINGS, {"compression": "zstd"}])
def test_usual_chunks_are_read_without_the_library(tmp_path, monkeypatch, encoding):
    monkeypatch.setattr(reader.NetcdfFile, "_by_library", None)
    dataset(VALUES)[["v"]].to_netcdf(path := tmp_path / "a.nc", encoding={"v": encoding})
    for key in np.s_[:, :, :], np.s_[7:, 99:, 30:37]:
        assert_array_equal(read(path, key), VALUES[key])


@pytest.mark.parametrize("oddity", ["absent", "unfiltered", "big-endian", "user's block", "scaled"])
def test_odd_chunks_are_read_as_the_library_has_them(tmp_path, oddity):
    path, values = tmp_path / "a.nc", VALUES[0, :8]
    with h5py.File(path, "w", userblock_size=512 * (oddity == "user's block")) as file:
        options = {"scaleoffset": 0} if oddity == "scaled" else {"compression": 1, "shuffle": True}
        dtype = ">f4" if oddity == "big-endian" else "f4"
        x = file.create_dataset("v", values.shape, dtype, chunks=(2, 223), fillvalue=7, **options)
        x[2 * (oddity in ("absent", "unfiltered")) :] = values[-1]
        if oddity == "unfiltered":
            x.id.write_direct_chunk((0, 0), zlib.compress(values[:2].tobytes()), filter_mask=1)
    with h5py.File(path) as file:
        assert_array_equal(read(path, np.s_[:, :]), file["v"])


def test_a_damaged_chunk_raises_and_the_others_are_read(tmp_path):
    dataset(VALUES)[["v"]].to_netcdf(path := tmp_path / "a.nc", encoding={"v": ENCODINGS[1]})
    with h5py.File(path) as file:
        start = file["v"].id.get_chunk_info_by_coord((0, 0, 0)).byte_offset
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"damage", start + 999)
    with pytest.raises(sk.StoreError, match="cannot be read"):
        read(path, np.s_[:, :, :])
    assert_array_equal(read(path, np.s_[5:, :, :]), VALUES[5:])


def test_room_for_a_variable_without_chunks_is_not_filled(tmp_path):
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createVariable("v", "f4", [file.createDimension("n", 2**24)], fill_value=np.nan)
    start, *_ = extents.allocated(str(path), "/v", (2**24,))
    assert path.stat().st_size >= start + 2**26
    assert not np.fromfile(path, "f4", 2**24, offset=start).any()
