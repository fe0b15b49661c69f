"""A source is read lazily only if it has a version, or the user has said that it is unchanging."""

import contextlib
import functools
import http.server
import os
import shutil
import subprocess
import sys
import threading
import time

import dask.array
import h5py
import numpy as np
import pytest
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from numpy.testing import assert_array_equal
from obstore.store import HTTPStore

import skerry as sk
from skerry.driver.data import transfers
from skerry.io.formats import versions
from tests.support.servers import Listed, Server

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}
SIZE = 1000


def field(value, **attributes):
    return xr.Dataset({"sst": ("x", np.full(SIZE, float(value)), attributes)})


@contextlib.contextmanager
def web_server(folder, tells_dates=True):
    class Handler(http.server.SimpleHTTPRequestHandler):
        def send_header(self, name, value):
            if tells_dates or name != "Last-Modified":
                super().send_header(name, value)

        def do_PROPFIND(self):  # This is how obstore asks for a listing.
            self.send_error(403)

        def log_message(self, *_):
            pass

    handler = functools.partial(Handler, directory=folder)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def write(folder, value):
    field(value).to_netcdf(folder / "a.nc", engine="h5netcdf")
    field(value).to_zarr(folder / "a.zarr", mode="w", encoding={"sst": {"chunks": SIZE // 2}})
    field(value).sst.values.tofile(folder / "a.bin")


def by_another_engine(path, **options):
    """It may be given the folder of its file, and then has no version."""
    file = path / "a.bin" if path.is_dir() else path

    class Records(xr.backends.BackendArray):
        shape, dtype = (SIZE,), np.dtype(float)

        def __getitem__(self, key):
            return np.fromfile(file)[key.tuple]

    class Engine(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.Dataset({"sst": ("x", xr.core.indexing.LazilyIndexedArray(Records()))})

    return xr.open_dataset(path, engine=Engine, **options).sst


def delayed(path):
    return dask.array.from_delayed(dask.delayed(np.fromfile)(path), (SIZE,), float)


def served(folder, said, **server):
    return xr.open_dataset(Server(**server).open(f"{folder}/a.nc"), **SKERRY, **said).sst.data


# Each takes a folder, the address of a server of it that tells no dates, and what the user says.
WITHOUT_VERSIONS = {
    "only a size": lambda at, url, said: served(at, said),
    "mirrors": lambda at, url, said: served(at, said, header="ETag", is_steady=False),
    "sk.open_zarr": lambda at, url, said: sk.open_zarr(f"{url}/a.zarr", "sst", **said),
    "xr.open_zarr": lambda at, url, said: xr.open_zarr(f"{url}/a.zarr", **SKERRY, **said).sst.data,
    "engine": lambda at, url, said: by_another_engine(at, from_array_kwargs=said, **SKERRY).data,
    "said as it is opened": lambda at, url, said: (
        by_another_engine(at, **said).chunk(**SKERRY).data
    ),
    "said as it is chunked": lambda at, url, said: (
        by_another_engine(at).chunk(from_array_kwargs=said, **SKERRY).data
    ),
    "asarray of Dask's": lambda at, url, said: sk.asarray(delayed(at / "a.bin"), **said),
    "durations of Dask's": lambda at, url, said: sk.asarray(
        delayed(at / "a.bin").astype("m8[s]"), **said
    ).view(np.int64),
    "chunk of Dask's": lambda at, url, said: (
        xr.DataArray(delayed(at / "a.bin")).chunk(from_array_kwargs=said, **SKERRY).data
    ),
}


@pytest.mark.parametrize("way", WITHOUT_VERSIONS)
def test_a_source_with_no_version_is_read_at_once_or_refused(mesh, tmp_path, monkeypatch, way):
    write(tmp_path, 1)
    with web_server(tmp_path, tells_dates=False) as url:
        opened = functools.partial(WITHOUT_VERSIONS[way], tmp_path, url)
        early = opened({})
        write(tmp_path, 2)
        assert_array_equal(early, np.ones(SIZE))
        with monkeypatch.context() as patch:
            patch.setattr(transfers, "_driver_room", lambda: SIZE)
            with pytest.raises(sk.PlanError, match="unchanging=True"):
                opened({})
            vouched_for = opened({"unchanging": True})
        assert_array_equal(vouched_for, np.full(SIZE, 2))


def test_so_is_one_that_a_function_holds(mesh, tmp_path, monkeypatch):
    def applied(**said):
        held = by_another_engine(tmp_path, cache=False, **said)
        return sk.map_blocks(lambda x: x + held.values[0], sk.zeros(4), dtype=float)

    write(tmp_path, 1)
    early = applied()
    write(tmp_path, 2)
    assert_array_equal(early, 1)
    monkeypatch.setattr("skerry.integrations.xarray.held_files._MOST_WITHOUT_VERSION", SIZE)
    with pytest.raises(sk.StoreError, match="unchanging=True"):
        applied().to_numpy()
    assert_array_equal(applied(unchanging=True), 2)


def test_a_dry_run_computes_no_graph_of_dasks(tmp_path):
    with sk.Mesh(4, dry_run=True, sandbox=False):
        assert sk.asarray(delayed(tmp_path / "absent")).shape == (SIZE,)


@pytest.mark.parametrize("client", ["fsspec", "obstore"])
def test_a_store_that_cannot_be_listed_is_read_lazily_and_checked(mesh, tmp_path, client):
    write(tmp_path, 1)
    with web_server(tmp_path) as url:
        store = f"{url}/a.zarr"
        if client == "obstore":
            objects = HTTPStore.from_url(store, client_options={"allow_http": True})
            store = zarr.storage.ObjectStore(objects, read_only=True)
        used, unread = (xr.open_zarr(store, **SKERRY).sst for _ in range(2))
        assert_array_equal(used, np.ones(SIZE))
        write(tmp_path, 2)
        with pytest.raises(sk.StoreError, match="has changed since it was opened"):
            unread.to_numpy()


@pytest.mark.parametrize("way", ["dask", "skerry", "zarr"])
def test_a_version_does_not_come_from_a_cached_listing(mesh, tmp_path, way):
    write(tmp_path, 1)
    if way == "zarr":
        files = AsyncFileSystemWrapper(Listed("ETag"), asynchronous=True)
        x = sk.open_zarr(zarr.storage.FsspecStore(files, True, f"{tmp_path}/a.zarr"), "sst")
    else:
        file = Listed("ETag").open(f"{tmp_path}/a.nc")
        x = xr.open_dataset(file, chunks={}, chunked_array_type=way).sst.data
    assert sk.asarray(x[0]) == 1
    write(tmp_path, 2)
    with pytest.raises(sk.StoreError, match="since it was opened"):
        sk.asarray(x[1]).item()


def test_a_version_does_not_come_from_a_cached_stat(tmp_path, monkeypatch):
    """An NFS client's `stat` goes on giving an old answer until the file is opened."""
    (path := tmp_path / "a").write_text("old")
    before, cached = versions.of_path(str(path)), os.stat(path)
    path.write_text("new")
    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", lambda *_, **__: cached)
        after = versions.of_path(str(path))
    assert after != before


def write_source(folder, kind, value):
    if kind == "storage":
        np.full(4, float(value)).tofile(folder / "new")
    else:
        with h5py.File(folder / "new", "w") as file:
            file["sst"] = np.full(4, float(value))
    os.replace(folder / "new", folder / "source")


def refer(path, kind, source):
    with h5py.File(path, "w") as file:
        if kind == "link":
            file["sst"] = h5py.ExternalLink(source.name, "sst")
        elif kind == "storage":
            file.create_dataset("sst", (4,), float, external=[(str(source), 0, 32)])
        else:
            layout = h5py.VirtualLayout((4,), float)
            layout[:] = h5py.VirtualSource(source.name, "sst", (4,))
            file.create_virtual_dataset("sst", layout)


@pytest.mark.parametrize("kind", ["virtual", "nested", "link", "storage"])
@pytest.mark.parametrize("engine", [None, "netcdf4", "h5netcdf"])
def test_an_hdf5_files_version_covers_those_that_it_takes_values_from(mesh, tmp_path, kind, engine):
    def opened(**said):
        if not engine:
            return sk.open_netcdf(path, "sst", **said)
        options = {"phony_dims": "sort"} if engine == "h5netcdf" else {}
        with xr.open_dataset(path, engine=engine, **options, **SKERRY, **said) as ds:
            return ds.sst.data

    write_source(tmp_path, kind, 1)
    refer(path := tmp_path / "first.h5", kind, tmp_path / "source")
    if kind == "nested":
        refer(path := tmp_path / "second.h5", kind, tmp_path / "first.h5")
    assert opened().sum() == opened(unchanging=True).sum() == 4
    for change in lambda: write_source(tmp_path, kind, 2), (tmp_path / "source").unlink:
        unread = opened()
        change()
        with pytest.raises(sk.StoreError, match="since it was opened"):
            unread.to_numpy()
    # xarray itself fails on a link that leads nowhere.
    with pytest.raises((OSError, KeyError) if kind == "link" else sk.StoreError):
        opened()
    if kind == "virtual":
        assert opened(unchanging=True).sum() == 0


def test_a_file_that_is_written_over_while_open_is_not_described_from_a_cache(mesh, tmp_path):
    field(283, units="K").to_netcdf(path := tmp_path / "a.nc")
    field(10, units="C").to_netcdf(tmp_path / "b.nc")
    with xr.open_dataset(path):
        shutil.copyfile(tmp_path / "b.nc", path)
        with contextlib.suppress(sk.StoreError), xr.open_dataset(path, **SKERRY) as ds:
            assert (ds.sst.units, ds.sst.mean()) == ("C", 10)
    with xr.open_dataset(path, **SKERRY) as ds:
        assert (ds.sst.units, ds.sst.mean()) == ("C", 10)


def run(folder, script):
    start = f"""import os, shutil, sys, pytest, xarray as xr, skerry as sk
SKERRY = {SKERRY}
if True:"""
    subprocess.run([sys.executable, "-c", start + script], cwd=folder, check=True)


def test_a_file_that_was_opened_before_any_mesh_is_right_or_refused(tmp_path):
    field(1).to_netcdf(tmp_path / "old.nc")
    time.sleep(0.03)  # The start of a process is known only to a hundredth of a second.
    script = """
        for name in "open.nc", "closed.nc", "replaced.nc", "new.nc":
            shutil.copy("old.nc", name)
        ds = {x: xr.open_dataset(x + ".nc") for x in ("old", "open", "closed", "replaced")}
        ds["old"].close(), ds["closed"].close(), os.replace("new.nc", "replaced.nc")
        with sk.Mesh(1):
            for name in "old", "open", "closed":
                assert ds[name].chunk(**SKERRY).sst.mean() == 1
            for name in ["replaced"]:
                with pytest.raises(sk.StoreError, match="unchanging"):
                    ds[name].chunk(**SKERRY)
                said = {"unchanging": True}
                assert ds[name].chunk(**SKERRY, from_array_kwargs=said).sst.mean() == 1
                assert xr.open_dataset(name + ".nc", **SKERRY).sst.mean() == 1
    """
    run(tmp_path, script)


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
def test_so_is_one_that_is_replaced_during_the_opening_that_starts_the_mesh(tmp_path, engine):
    for name, value in {"a": 1, "b": 2}.items():
        ds = field(value).assign_coords(x=value + np.arange(SIZE))
        (ds.to_zarr if engine == "zarr" else ds.to_netcdf)(tmp_path / name)
    script = f"""
        def replace_and_guess(manager, guess=xr.backends.api.guess_chunkmanager):
            if os.path.exists("b"):
                os.rename("a", "c"), os.rename("b", "a")
            return guess(manager)

        xr.backends.api.guess_chunkmanager = replace_and_guess
        with pytest.raises(sk.StoreError, match="since it was opened"):
            xr.open_dataset("a", engine="{engine}", **SKERRY)
        ds = xr.open_dataset("a", engine="{engine}", **SKERRY)
        assert ds.x[0] == ds.sst.mean() == 2
    """
    run(tmp_path, script)


@pytest.mark.parametrize("options", ["", "decode_cf=False", "decode_times=False"])
def test_that_opening_takes_any_coordinates_and_keeps_its_scalars(tmp_path, options):
    days = xr.date_range("2000", periods=2)
    coords = {"day": days, "lead": days - days[0], "ship": ["Ada", "Évé"], "code": [b"ab", b"c"]}
    coords |= {"model": xr.date_range("0001", periods=2, calendar="noleap"), "z": [1, np.nan]}
    ds = field(1).assign(rho=1025).assign_coords(coords)
    ds.z.encoding = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}
    tree = xr.DataTree.from_dict({"/": ds, "/inner": xr.Dataset({"g": 9.8})})
    tree.to_zarr(tmp_path / "a.zarr", zarr_format=2)
    script = f"""
        tree = xr.open_datatree("a.zarr", **SKERRY, {options})
        assert tree["sst"].mean() == 1
        shutil.rmtree("a.zarr")
        assert tree["rho"] == 1025 and tree["inner/g"] == 9.8
    """
    run(tmp_path, script)


@pytest.mark.parametrize("dtype", ["f8", "M8[s]"])
def test_a_damaged_coordinate_does_not_end_a_script_that_has_a_mesh(tmp_path, dtype):
    encoding = {"x": {"chunksizes": (200,), "fletcher32": True}}
    ds = xr.Dataset(coords={"x": ("x" if dtype == "f8" else "t", np.arange(600).astype(dtype))})
    ds.to_netcdf(path := tmp_path / "a.nc", encoding=encoding)
    content = bytearray(path.read_bytes())
    first_size = content.index(b"TREE\1") + 24
    content[first_size : first_size + 4] = bytes(4)
    path.write_bytes(content)
    script = """
        with sk.Mesh(1), pytest.raises(sk.StoreError, match="crashed"):
            xr.open_dataset("a.nc", **SKERRY)
    """
    run(tmp_path, script)
