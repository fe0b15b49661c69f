"""A read gives what was opened, or raises, whatever has happened to the file or the folder."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from types import SimpleNamespace

import fsspec
import netCDF4
import numpy as np
import obstore.fsspec
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats import versions
from tests.io.store.conftest import s3  # noqa: F401
from tests.support.servers import LazyReferences, Server

SKERRY = {"chunked_array_type": "skerry"}


def packed(value, scale):
    ds = xr.Dataset({"sst": (("t", "x"), np.full((4, 5), value))})
    ds.sst.encoding = {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}
    return ds


@pytest.mark.parametrize("is_opened_again", [False, True])
def test_a_replaced_netcdf_file_is_noticed_as_it_is_chunked(mesh, tmp_path, is_opened_again):
    path = tmp_path / "ocean.nc"
    packed(10.0, 0.5).to_netcdf(path)
    packed(20.0, 0.25).to_netcdf(tmp_path / "newer.nc")
    with xr.open_dataset(path) as old:
        assert old.chunk(**SKERRY).sst.mean() == 10
        os.replace(tmp_path / "newer.nc", path)
        with xr.open_dataset(path) as new:
            assert new.chunk(**SKERRY).sst.mean() == 20
            if not is_opened_again:
                new.close()
            with pytest.raises(sk.StoreError, match="replaced since it was opened"):
                old.chunk(**SKERRY)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.filterwarnings("ignore:Consolidated")
def test_so_is_a_zarr_store_which_may_grow_all_the_same(mesh, tmp_path, version):
    packed(10.0, 0.5).to_zarr(tmp_path, zarr_format=version)
    old, array = xr.open_zarr(tmp_path, chunks=None), zarr.open_array(tmp_path / "sst")
    packed(10.0, 0.5).to_zarr(tmp_path, append_dim="t")
    assert old.chunk(**SKERRY).sst.mean() == sk.open_zarr(array).mean() == 10
    packed(20.0, 0.25).to_zarr(tmp_path, mode="w", zarr_format=version)
    for use in (lambda: old.chunk(**SKERRY), lambda: sk.open_zarr(array)):
        with pytest.raises(sk.StoreError, match="replaced since it was opened"):
            use()


def test_so_is_a_zip_file_that_fsspec_opens_though_its_chunks_keep_their_sizes(mesh, tmp_path):
    def publish(value):
        zarr.create_array(tmp_path / "x", data=np.full(8, value), compressors=None, overwrite=True)
        os.replace(shutil.make_archive(tmp_path / "new", "zip", tmp_path / "x"), tmp_path / "a.zip")

    publish(1)
    old = sk.open_zarr(url := f"zip::file://{tmp_path}/a.zip")
    publish(2)
    with pytest.raises(sk.StoreError, match="has changed since it was opened"):
        old.to_numpy()
    assert_array_equal(sk.open_zarr(url), 2)


def test_a_store_with_a_relative_path_is_read_where_it_was_opened(mesh, tmp_path, monkeypatch):
    arrays = []
    for run in range(2):
        zarr.create_array(tmp_path / f"{run}/x", data=np.full(8, run + 1), chunks=(4,))
        monkeypatch.chdir(tmp_path / str(run))
        store = zarr.storage.WrapperStore(zarr.storage.LocalStore("x", read_only=True))
        arrays.append(sk.open_zarr(store))
    assert_array_equal(10 * arrays[0] + arrays[1], 12)


def test_a_file_that_was_read_in_chunks_is_not_left_locked(mesh, tmp_path):
    ds, path = packed(10.0, 0.5), tmp_path / "ocean.nc"
    ds.sst.encoding["chunksizes"] = 2, 5
    ds.to_netcdf(path)
    assert sk.open_netcdf(path, "sst").mean() == 10
    mesh.wait()
    ds.to_netcdf(path, mode="a")


def test_a_stopped_reader_of_netcdf_is_noticed_as_a_stuck_worker_is(tmp_path):
    ds, path = packed(10.0, 0.5), tmp_path / "ocean.nc"
    ds.to_netcdf(path, encoding={"sst": {"chunksizes": (2, 5)}})
    with sk.Mesh(1, deadline=5) as mesh:
        assert sk.open_netcdf(path, "sst").mean() == 10
        (reader,) = psutil.Process(mesh.workers[0].pid).children()
        reader.suspend()
        try:
            with pytest.raises(sk.MeshError, match="neither computed nor done I/O"):
                float(sk.open_netcdf(path, "sst").mean())
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                reader.kill()


def test_names_that_stay_on_the_driver_can_be_assigned_to(mesh, tmp_path):
    packed(10.0, 0.5).assign(name=("t", list("abcd"))).to_netcdf(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc", chunks={}, **SKERRY) as ds:
        ds["name"][1] = "z"
        assert list(ds["name"].values) == list("azcd")


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("way", ["copied over", "closed first", "moved aside"])
def test_no_way_of_replacing_a_file_gives_new_numbers_the_old_scale(mesh, tmp_path, engine, way):
    path, newer = tmp_path / "ocean.nc", tmp_path / "newer.nc"
    packed(10.0, 0.5).to_netcdf(path, engine=engine)
    packed(20.0, 0.25).to_netcdf(newer, engine=engine)
    with contextlib.ExitStack() as files:
        old = files.enter_context(xr.open_dataset(path, engine=engine))
        if way == "copied over":
            path.write_bytes(newer.read_bytes())
        else:
            old.close() if way == "closed first" else path.rename(tmp_path / "older.nc")
            newer.replace(path)
            files.enter_context(xr.open_dataset(path, engine=engine))
        with pytest.raises(sk.StoreError, match="replaced since it was opened"):
            old.isel(t=[0, 2]).chunk(**SKERRY)


def test_a_scale_that_the_user_has_corrected_is_no_sign_of_that(mesh, tmp_path):
    packed(10.0, 0.5).to_netcdf(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc", decode_cf=False) as raw:
        assert raw.chunk(**SKERRY).sst.mean() == 20
        raw.sst.attrs["scale_factor"] = 2.0
        assert xr.decode_cf(raw).chunk(**SKERRY).sst.mean() == 40


ENCODINGS = {
    "fill": ({"_FillValue": -1.0}, {"_FillValue": -99.0}),
    "gains a fill": ({}, {"_FillValue": -99.0}),
    "loses a fill": ({"_FillValue": -99.0}, {}),
    "gains a scale": ({}, {"scale_factor": 0.5}),
    "and an offset": ({"_FillValue": -1.0}, {"_FillValue": -1.0, "add_offset": 5.0}),
    "units": ({"units": "days since 2000-01-01"}, {"units": "hours since 2000-01-01"}),
}


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("change", ENCODINGS)
def test_nor_any_other_part_of_the_old_decoding(mesh, tmp_path, engine, change):
    days = np.datetime64("2001", "ns") + np.arange(4).astype("m8[D]")
    ds = xr.Dataset({"v": ("t", days if change == "units" else [1.0, np.nan, 3, 4])})
    path, (before, after) = tmp_path / "ocean.nc", ENCODINGS[change]
    ds.to_netcdf(path, engine=engine, encoding={"v": before})
    for options in {}, {"decode_cf": False}, {"mask_and_scale": False}:
        with xr.open_dataset(path, engine=engine, **options) as sound:
            assert sound.chunk(**SKERRY).compute().equals(sound.compute())
    (old := xr.open_dataset(path, engine=engine)).close()
    ds.to_netcdf(path, engine=engine, encoding={"v": after})
    with pytest.raises(sk.StoreError, match="replaced since it was opened"):
        old.chunk(**SKERRY)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
@pytest.mark.filterwarnings("ignore:.*multiple fill values")
def test_no_sound_file_is_taken_for_a_replaced_one(mesh, tmp_path, engine):
    attributes = [
        {"_FillValue": np.int8(-1), "_Unsigned": "true"},
        {"_FillValue": np.int8(-1), "missing_value": np.array([2, 3], "i1"), "scale_factor": 0.1},
        {"missing_value": np.float32(1e20)},
        {"_FillValue": np.int8(3), "units": "days since 2000-01-01", "calendar": "standard"},
    ]
    with netCDF4.Dataset(path := tmp_path / "ocean.nc", "w") as file:
        for group, length in (file, 6), (file.createGroup("inner"), 8):
            group.createDimension(dim := f"x{length}", None)
            for k, own in enumerate(map(dict, attributes)):
                x = group.createVariable(f"v{k}", "i1", dim, fill_value=own.pop("_FillValue", None))
                x[:] = np.arange(length) - 1
                x.setncatts(own)
    with xr.open_datatree(path, engine=engine) as tree:
        assert tree.chunk(**SKERRY).compute().equals(tree.compute())


@pytest.mark.parametrize("kind", ["dates", "names"])
def test_a_damaged_index_costs_only_its_variable_whatever_that_holds(tmp_path, kind):
    """The middle of it is damaged, since xarray itself reads the first and last dates."""
    size = 2**20 if kind == "dates" else 4096
    values = np.arange(size).astype("M8[s]" if kind == "dates" else "S4")
    chunks = (size // 4,) if kind == "dates" else (size // 4, 4)
    encoding = {"v": {"chunksizes": chunks, "fletcher32": True}}
    xr.Dataset({"v": ("t", values)}).to_netcdf(path := tmp_path / "ocean.nc", encoding=encoding)
    content = bytearray(path.read_bytes())
    second_size = content.index(b"TREE\1") + 24 + 8 * (len(chunks) + 3)
    content[second_size : second_size + 4] = bytes(4)
    path.write_bytes(content)
    script = """if True:
        import pytest, skerry as sk, xarray as xr
        with sk.Mesh(1):
            ds = xr.open_dataset("ocean.nc", chunks={}, chunked_array_type="skerry")
            with pytest.raises(sk.StoreError, match="crashed"):
                ds.v.values
            assert sk.arange(10).sum() == 45
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)


def test_a_change_within_one_tick_of_a_coarse_clock_is_noticed(tmp_path, monkeypatch):
    """Such a file system is stood in for by cutting each time down to whole seconds."""

    def coarse(path):
        status = os.stat(path)
        fields = {name: getattr(status, name) for name in ("st_dev", "st_ino", "st_size")}
        changed = status.st_ctime_ns // 10**9 * 10**9
        return SimpleNamespace(**fields, st_ctime_ns=changed, st_mtime_ns=changed)

    monkeypatch.setattr(versions, "nfs", SimpleNamespace(stat=lambda path, _: coarse(path)))
    file_versions = []
    for names in "ab", "a":
        for name in names:
            (tmp_path / name).write_bytes(os.urandom(8))
        file_versions += [versions.of_path(str(tmp_path / name)) for name in names]
    assert len(set(file_versions)) == 3


def replace_netcdf(path, value, scale):
    ds = xr.Dataset({"area": ("x", np.ones(5)), **packed(value, scale)})  # chunked first
    ds.to_netcdf(f"{path}.new", engine="netcdf4")
    os.replace(f"{path}.new", path)


def closed_and_undecoded(path):
    with xr.open_dataset(path, decode_cf=False) as ds:
        return ds


@pytest.mark.parametrize(
    "opened",
    [
        lambda path: xr.open_dataset(fsspec.filesystem("file").open(path), chunks={}, **SKERRY),
        lambda path: xr.open_dataset(fsspec.filesystem("file").open(path)),
        lambda path: xr.open_dataset(f"file://{path}", engine="h5netcdf", chunks={}, **SKERRY),
        lambda path: xr.open_dataset(path, diskless=True),
        closed_and_undecoded,
        lambda path: xr.decode_cf(closed_and_undecoded(path)),
    ],
)
def test_a_replaced_netcdf_file_is_noticed_however_it_was_opened(mesh, tmp_path, opened):
    def mean(ds):
        return float(xr.decode_cf(ds.chunk(**SKERRY)).sst.mean())

    replace_netcdf(path := tmp_path / "ocean.nc", 10.0, 0.5)
    assert mean(opened(path)) == 10
    ds = opened(path)
    replace_netcdf(path, 20.0, 0.25)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        mean(ds)


def test_an_encoding_for_a_later_write_is_not_taken_for_a_replacement(mesh, tmp_path):
    packed(10.0, 0.5).drop_encoding().to_netcdf(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc") as ds:
        ds.sst.encoding = packed(10.0, 0.5).sst.encoding
    assert ds.chunk(**SKERRY).sst.mean() == 10


def test_nor_is_an_attribute_that_is_given_to_a_decoded_variable(mesh, tmp_path):
    packed(10.0, 0.5).drop_encoding().to_netcdf(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc") as ds:
        ds.sst.attrs["missing_value"] = -999.0
    assert ds.chunk(**SKERRY).sst.mean() == 10


@pytest.mark.parametrize("chunks", [{}, None])
def test_a_replaced_netcdf_file_is_noticed_in_an_object_store(mesh, s3, chunks):  # noqa: F811
    def put(value, scale):
        files.pipe_file("ocean/sst.nc", bytes(packed(value, scale).to_netcdf(engine="h5netcdf")))

    def opened():
        return xr.open_dataset(files.open("ocean/sst.nc"), chunks=chunks, **SKERRY)

    config = {name.lower(): value for name, value in s3.items()}
    files = obstore.fsspec.FsspecStore("s3", config=config, client_options={"allow_http": True})
    put(10.0, 0.5)
    assert files.glob("ocean/*.nc")
    assert opened().chunk(**SKERRY).sst.mean() == 10
    plain = files.open("ocean/sst.nc")
    plain.details = {"size": plain.size}  # as over HTTP
    assert xr.open_dataset(plain, chunks=chunks, **SKERRY).chunk(**SKERRY).sst.mean() == 10
    ds = opened()
    put(20.0, 0.25)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        float(ds.chunk(**SKERRY).sst.mean())


def served(path, value, scale):
    packed(value, scale).to_netcdf(f"{path}.new", engine="h5netcdf")
    os.replace(f"{path}.new", path)


@pytest.mark.parametrize("chunks", [{}, None])
def test_so_is_one_whose_server_tells_nothing_but_its_size(mesh, tmp_path, chunks):
    def opened():
        return xr.open_dataset(Server().open(path), chunks=chunks, **SKERRY)

    served(path := str(tmp_path / "sst.nc"), 10.0, 0.5)
    assert opened().chunk(**SKERRY).sst.mean() == 10
    ds = opened()
    served(path, 20.0, 0.25)
    if chunks is not None:  # It has been read at once.
        assert ds.sst.mean() == 10
        return
    with pytest.raises(sk.StoreError, match="since it was opened"):
        float(ds.chunk(**SKERRY).sst.mean())


def test_so_is_one_with_the_same_scale_whose_server_tells_its_date(mesh, tmp_path):
    served(path := str(tmp_path / "sst.nc"), 10.0, 0.5)
    os.utime(path, (1e9, 1e9))
    ds = xr.open_dataset(Server(header="Last-Modified").open(path), chunks={}, **SKERRY)
    served(path, 20.0, 0.5)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        float(ds.sst.mean())


def test_a_file_object_of_an_earlier_version_does_not_give_the_latest(mesh, tmp_path):
    served(path := str(tmp_path / "sst.nc"), 10.0, 0.5)
    os.utime(path, (1e9, 1e9))
    earlier = Server(header="ETag").open(path)
    earlier.read()  # Its cache now holds that version, as s3fs does with `version_id=`.
    earlier.seek(0)
    served(path, 20.0, 0.5)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        float(xr.open_dataset(earlier, chunks={}, **SKERRY).sst.mean())


def test_references_in_parquet_may_hold_chunks_themselves_or_lack_them(mesh, tmp_path):
    array = {"shape": [4], "chunks": [2], "dtype": "<f8", "fill_value": 0, "order": "C"}
    array |= {"compressor": None, "filters": None, "zarr_format": 2}
    metadata = {".zgroup": {"zarr_format": 2}, "a/.zarray": array, "b/.zarray": array}
    (tmp_path / ".zmetadata").write_text(json.dumps({"metadata": metadata, "record_size": 2}))
    np.ones(2).tofile(raw := str(tmp_path / "raw"))
    for name, second in ("a", np.ones(2).tobytes()), ("b", None):
        (tmp_path / name).mkdir()
        columns = {"path": [raw, None], "offset": [0, 0], "size": [16, 0], "raw": [None, second]}
        pd.DataFrame(columns).to_parquet(tmp_path / name / "refs.0.parq")
    references = LazyReferences(str(tmp_path))
    fs = fsspec.filesystem("reference", fo=references, remote_protocol="file", asynchronous=True)
    store = zarr.storage.FsspecStore(fs, read_only=True, path="")
    assert sk.open_zarr(store, "a").sum() == 4
    assert sk.open_zarr(store, "b")[:2].sum() == 2


@pytest.mark.filterwarnings("ignore:Consolidated")
def test_so_is_a_zarr_store_behind_fsspec_whose_files_keep_their_times(mesh, tmp_path):
    def unpack(value, scale):
        packed(value, scale).to_zarr(tmp_path, mode="w", zarr_format=2)
        for path in tmp_path.rglob("*"):
            os.utime(path, (1e9, 1e9))

    unpack(10.0, 0.5)
    used, unread = (xr.open_zarr(fsspec.get_mapper(tmp_path), **SKERRY) for _ in range(2))
    assert used.sst.mean() == 10
    unpack(20.0, 0.25)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        float(unread.sst.mean())


@pytest.mark.parametrize("is_remote", [False, True])
def test_so_is_a_file_that_references_lead_to(mesh, tmp_path, request, monkeypatch, is_remote):
    monkeypatch.chdir(tmp_path)
    files, targets, url = fsspec.filesystem("file"), None, "raw"
    if is_remote:
        config = {name.lower(): value for name, value in request.getfixturevalue("s3").items()}
        options = {"config": config, "client_options": {"allow_http": True}}
        files, url = obstore.fsspec.FsspecStore("s3", **options), "s3://ocean/raw"
        targets = obstore.fsspec.FsspecStore("s3", asynchronous=True, **options)
    array = {"shape": [4], "chunks": [2], "dtype": "<f8", "fill_value": 0, "order": "C"}
    array |= {"compressor": None, "filters": None, "zarr_format": 2}
    references = {"a/.zarray": json.dumps(array), "a/0": [url, 0, 16], "a/1": [url, 16, 16]}
    references[".zgroup"] = json.dumps({"zarr_format": 2})

    def opened():
        fs = fsspec.filesystem("reference", fo=references, fs=targets, asynchronous=True)
        return sk.open_zarr(zarr.storage.FsspecStore(fs, read_only=True, path=""), "a")

    files.pipe_file(url, np.ones(4).tobytes())
    assert opened().sum() == 4
    unread = opened()
    files.pipe_file(url, np.zeros(4).tobytes())
    with pytest.raises(sk.StoreError, match="since it was opened"):
        float(unread.sum())


def test_so_is_a_file_that_another_engine_reads(mesh, tmp_path):
    path = tmp_path / "model.bin"

    class Records(xr.backends.BackendArray):
        shape, dtype = (6,), np.dtype(float)

        def __getitem__(self, key):
            return np.fromfile(path)[key.tuple]

    class Engine(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.Dataset({"sst": ("x", xr.core.indexing.LazilyIndexedArray(Records()))})

    np.ones(6).tofile(path)
    used, unread = (xr.open_dataset(path, engine=Engine, chunks={}, **SKERRY) for _ in range(2))
    assert used.sst.sum() == 6
    unchunked = xr.open_dataset(path, engine=Engine)
    np.zeros(6).tofile(path)
    assert unread.sst.sum() == 6
    with pytest.raises(sk.StoreError, match="since it was opened"):
        unchunked.chunk(**SKERRY)
