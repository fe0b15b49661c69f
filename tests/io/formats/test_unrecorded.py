"""What xarray opened before any mesh is used only if it can be proved to be as it was described."""

import os
import shutil
import time

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry import integrations
from skerry.io.formats import versions
from skerry.io.formats.zarr import openers
from tests.io.formats.test_versions import SIZE, by_another_engine, run, web_server
from tests.support.servers import Server

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:The data type")

SKERRY = {"chunked_array_type": "skerry"}
ENGINES = ["zarr", "netcdf4", "h5netcdf"]
REFUSED = "since it was opened"


def forecast(sst=10.0, first=0, units="K", run="00Z", ship="Ada", lat=(-1.0, 1.0)):
    days = xr.date_range("2000", periods=40)[first : first + 4]
    variables = {"sst": (("t", "lat"), sst + np.arange(8.0).reshape(4, 2), {"units": units})}
    variables |= {"rho": 1025.0, "ship": ("lat", np.full(2, ship, object))}
    return xr.Dataset(variables, {"t": days, "lat": list(lat)}, {"run": run})


def write(ds, path, engine):
    """A NetCDF file is written over in place, as by `cp`."""
    if engine == "zarr":
        ds.to_zarr(path, mode="w")
    else:
        ds.to_netcdf(f"{path}.new", engine=engine)
        shutil.copyfile(f"{path}.new", path)


@pytest.fixture
def early(mesh, monkeypatch):
    """`early(opener, ...)` calls that as if no mesh had opened yet."""

    def call(opener, *args, **kwargs):
        with monkeypatch.context() as patch:
            patch.setattr(integrations.for_xarray, "is_on", False)
            opened.append(opener(*args, **kwargs))
        return opened[-1]

    opened = []
    yield call
    for ds in opened:
        ds.close()


@pytest.fixture
def restart(monkeypatch):
    """`restart()` makes every file so far older than the process."""

    def call():
        now = time.time()
        monkeypatch.setattr(versions, "_start_of_process", lambda: now)
        time.sleep(0.03)  # Files get their times from a clock that lags.

    return call


USES = {
    "whole": lambda ds: ds,
    "one variable": lambda ds: ds.sst,
    "renamed": lambda ds: ds.rename(lat="y"),
    "annotated": lambda ds: ds.assign_attrs(note="mine").assign_coords(member=3),
    "sliced": lambda ds: ds.isel(t=slice(1, 3), lat=slice(None, None, -1)),
    "one day": lambda ds: ds.sel(t="2000-01-03"),
    "listed": lambda ds: ds.isel(t=[3, 0]),
}
# These leave nothing that could be compared.
DERIVED = {
    "shifted": lambda ds: ds.assign_coords(lat=ds.lat + 90),
    "dropped": lambda ds: ds.sel(t="2000-01-03", drop=True),
}


@pytest.mark.parametrize("engine", [*ENGINES, "scipy"])
@pytest.mark.parametrize(
    ("use", "chunks"), [*((x, None) for x in USES), *((x, {}) for x in list(USES)[:4])]
)
def test_a_source_that_has_just_been_written_needs_no_argument(
    early, tmp_path, engine, use, chunks
):
    write(forecast(), path := tmp_path / "a", engine)
    ds = USES[use](early(xr.open_dataset, path, engine=engine, chunks=chunks))
    xr.testing.assert_identical(ds.chunk(**SKERRY).compute(), USES[use](forecast()))


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize(
    "change", [{"first": 1}, {"lat": (1.0, -1.0)}, {"units": "C"}, {"run": "12Z"}], ids=str
)
def test_one_that_has_been_replaced_is_refused(early, restart, tmp_path, engine, chunks, change):
    write(forecast(), path := tmp_path / "a", engine)
    restart()
    ds = early(xr.open_dataset, path, engine=engine, chunks=chunks)
    write(forecast(20.0, **change), path, engine)
    for use in "whole", "sliced", "one day":
        with pytest.raises(sk.StoreError, match=REFUSED):
            USES[use](ds).chunk(**SKERRY)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("use", DERIVED)
def test_what_cannot_be_compared_must_be_old_or_vouched_for(early, restart, tmp_path, engine, use):
    write(forecast(), path := tmp_path / "a", engine)
    ds, right = DERIVED[use](early(xr.open_dataset, path, engine=engine)), DERIVED[use](forecast())
    with pytest.raises(sk.StoreError, match=r"after the mesh.*unchanging"):
        ds.chunk(**SKERRY)
    assert ds.chunk(**SKERRY, from_array_kwargs={"unchanging": True}).compute().identical(right)
    with xr.open_dataset(path, engine=engine) as again:
        assert DERIVED[use](again).chunk(**SKERRY).compute().identical(right)
    restart()
    assert ds.chunk(**SKERRY).compute().identical(right)


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize("moved", ["a", ""], ids=["itself", "its folder"])
def test_an_old_source_that_takes_the_name_is_refused(early, restart, tmp_path, engine, moved):
    for first, name in enumerate(["run", "next"]):
        (tmp_path / name).mkdir()
        write(forecast(first=first), tmp_path / name / "a", engine)
    restart()
    (ds := early(xr.open_dataset, tmp_path / "run/a", engine=engine)).close()
    os.rename(tmp_path / "run" / moved, tmp_path / "aside")
    os.rename(tmp_path / "next" / moved, tmp_path / "run" / moved)
    with pytest.raises(sk.StoreError, match=REFUSED):
        ds.chunk(**SKERRY)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("many", ["files", "groups"])
def test_many_files_or_groups_are_each_compared(early, tmp_path, engine, many):
    def publish(first):
        if many == "files":
            return write(forecast(first=first), tmp_path / "b", engine)
        ds = forecast(first=first)
        groups = {"/": ds[["t"]], "/run": ds.drop_vars("t")}
        return write(xr.DataTree.from_dict(groups), tmp_path / "b", engine)

    write(forecast(), tmp_path / "a", engine)
    publish(4)
    if many == "files":
        paths = [tmp_path / "a", tmp_path / "b"]
        ds = early(xr.open_mfdataset, paths, engine=engine, data_vars="all")
    else:
        ds = early(xr.open_datatree, tmp_path / "b", engine=engine)
    assert ds.chunk({}, **SKERRY)["sst" if many == "files" else "run/sst"].mean() == 13.5
    publish(5)
    with pytest.raises(sk.StoreError, match=REFUSED):
        ds.chunk({}, **SKERRY)


@pytest.mark.parametrize("engine", ENGINES)
def test_so_is_what_a_function_holds(early, tmp_path, engine):
    def applied():
        return sk.map_blocks(lambda x: x + sst.values[0, 0], sk.zeros(4), dtype=float).to_numpy()

    write(forecast(), path := tmp_path / "a", engine)
    sst = early(xr.open_dataset, path, engine=engine, cache=False).sst
    assert_array_equal(applied(), 10)
    write(forecast(20.0, first=1), path, engine)
    with pytest.raises(sk.StoreError, match=REFUSED):
        applied()


@pytest.mark.parametrize("chunks", [None, {}])
def test_so_is_a_remote_store_unless_its_dates_are_old(early, tmp_path, chunks):
    write(forecast(), tmp_path / "a", "zarr")
    with web_server(tmp_path) as url:
        ds = early(xr.open_zarr, f"{url}/a", chunks=chunks)
        assert ds.chunk(**SKERRY).sst.mean() == 13.5
        with pytest.raises(sk.StoreError, match=REFUSED):
            DERIVED["shifted"](ds).chunk(**SKERRY)
        for path in tmp_path.rglob("*"):
            os.utime(path, (1e9, 1e9))
        assert DERIVED["shifted"](ds).chunk(**SKERRY).sst.mean() == 13.5
        write(forecast(first=1), tmp_path / "a", "zarr")
        with pytest.raises(sk.StoreError, match=REFUSED):
            ds.chunk(**SKERRY)


def test_a_remote_file_has_the_version_that_it_was_opened_at(early, tmp_path):
    forecast().to_netcdf(path := tmp_path / "a.nc", engine="h5netcdf")
    ds = early(xr.open_dataset, Server(header="ETag").open(str(path)))
    assert DERIVED["shifted"](ds).chunk(**SKERRY).sst.mean() == 13.5
    write(forecast(20.0, first=1), path, "h5netcdf")
    with pytest.raises(sk.StoreError, match=REFUSED):
        ds.chunk(**SKERRY)


@pytest.mark.parametrize("first", [0, 1])
def test_the_chunking_that_starts_the_mesh_is_compared_too(tmp_path, first):
    write(forecast(), tmp_path / "a", "zarr")
    write(forecast(20.0, first), tmp_path / "b", "zarr")
    script = f"""
        ds = xr.open_zarr("a")
        os.rename("a", "c"), os.rename("b", "a")
        if {first}:
            with pytest.raises(sk.StoreError, match="since it was opened"):
                ds.chunk(**SKERRY)
        else:
            assert ds.chunk(**SKERRY).sst.mean() == 23.5
    """
    run(tmp_path, script)


@pytest.mark.parametrize(
    ("engine", "change"),
    [("zarr", {"units": "C"}), ("zarr", {"run": "12Z"}), ("netcdf4", {"units": "C"})],
    ids=str,
)
def test_so_is_the_opening_that_does(tmp_path, engine, change):
    write(forecast(), tmp_path / "a", engine)
    write(forecast(20.0, **change), tmp_path / "b", engine)
    script = f"""
        def replace_and_guess(manager, guess=xr.backends.api.guess_chunkmanager):
            os.system("cp -rT b a")
            return guess(manager)

        xr.backends.api.guess_chunkmanager = replace_and_guess
        with pytest.raises(sk.StoreError, match="since it was opened"):
            xr.open_dataset("a", engine="{engine}", **SKERRY)
    """
    run(tmp_path, script)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("way", ["lazy", "decoded later", "formula"])
@pytest.mark.parametrize("scales", [(0.5, 0.25), (None, 0.5), (0.5, None)], ids=str)
def test_a_closed_file_is_not_read_with_an_old_scale(early, tmp_path, engine, way, scales):
    def publish(scale):
        attributes = {"scale_factor": scale} if scale else {}
        write(xr.Dataset({"sst": ("x", np.ones(4, "i2"), attributes)}), tmp_path / "a", engine)

    def opened():
        options = {"chunks": {}} if way == "formula" else {"mask_and_scale": way == "lazy"}
        with early(xr.open_dataset, tmp_path / "a", engine=engine, **options) as ds:
            return ds + 0 if way == "formula" else xr.decode_cf(ds)

    publish(scales[0])
    with opened() as ds:
        assert ds.chunk(**SKERRY).sst.mean() == (scales[0] or 1)
    (tmp_path / "a").unlink()
    publish(scales[0])
    ds = opened()
    publish(scales[1])
    with pytest.raises(sk.StoreError, match=REFUSED):
        ds.chunk(**SKERRY)


@pytest.mark.parametrize("chunks", [None, {}])
def test_another_engines_file_must_be_older_than_the_process(early, restart, tmp_path, chunks):
    np.ones(SIZE).tofile(path := tmp_path / "a.bin")
    restart()
    sst = early(by_another_engine, path, cache=False, chunks=chunks)
    recorded = by_another_engine(path, chunks=chunks)
    with pytest.raises(sk.StoreError, match=REFUSED):
        sst.chunk(**SKERRY)
    sst.encoding["source"] = str(path)
    assert sst.chunk(**SKERRY).mean() == 1
    np.zeros(SIZE).tofile(path)
    for opened in sst, recorded:
        with pytest.raises(sk.StoreError, match=REFUSED):
            opened.chunk(**SKERRY)


def test_a_store_in_s3_is_compared_or_is_old(early, s3, monkeypatch):
    for name, value in s3.items():
        monkeypatch.setenv(name, value)
    store = openers.store_at("s3://ocean/unrecorded", None, read_only=False)
    write(forecast(), store, "zarr")
    ds = early(xr.open_zarr, store)
    assert ds.chunk(**SKERRY).sst.mean() == 13.5
    with pytest.raises(sk.StoreError, match=REFUSED):
        DERIVED["shifted"](ds).chunk(**SKERRY)
    monkeypatch.setattr(versions, "_start_of_process", lambda: time.time() + 3600)
    assert DERIVED["shifted"](ds).chunk(**SKERRY).sst.mean() == 13.5


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
def test_a_bare_variable_that_starts_the_mesh_is_not_read_with_an_old_scale(tmp_path, engine):
    for name, scale in {"a": 0.5, "b": 0.25}.items():
        ds = xr.Dataset({"sst": ("x", np.ones(4, "i2"), {"scale_factor": scale})})
        write(ds, tmp_path / name, engine)
    script = f"""
        sst = xr.open_dataset("a", engine="{engine}").sst.variable
        os.system("cp -rT b a")
        with pytest.raises(sk.StoreError, match="since it was opened"):
            sst.chunk(**SKERRY)
    """
    run(tmp_path, script)
