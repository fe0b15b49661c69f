"""A file that changes while it is being opened is opened again, and never gives a mixture.

Each change is made just before a variable is stamped, which is after it has been described.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import zipfile
from functools import partial

import h5py
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.io.formats.reading import archives, reader_process

pytestmark = pytest.mark.filterwarnings(
    "ignore:Consolidated", "ignore::zarr.errors.UnstableSpecificationWarning"
)

SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}
ENGINES = "netcdf4", "h5netcdf", "scipy", "zarr"
REPLACED = "since it was opened"


def forecast(
    sst=10.0, scale=0.5, first=0, since="2000", cycle=1, ship="Ada", units="K", days=4, run="00Z"
):
    ds = xr.Dataset(
        {"cycle": cycle, "sst": (("t", "x"), np.full((days, 5), sst))},
        {"t": ("t", first + np.arange(days), {"units": f"days since {since}-01-01"})},
    )
    ds.coords["x"] = np.array([f"{ship} {k}" for k in range(5)], object)
    ds.attrs["run"], ds.sst.attrs["units"] = run, units
    ds.sst.encoding = {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}
    return ds


def publish(ds, path, engine, **options):
    new = path.with_name("new")
    if engine == "zarr":
        ds.to_zarr(new)
        shutil.rmtree(path, ignore_errors=True)
    else:
        ds.to_netcdf(new, engine=engine, **options)
    os.replace(new, path)


@pytest.fixture
def meanwhile(monkeypatch):
    """`meanwhile(change)` has that called once, just before a file's `sst` is stamped."""
    file_version, changes = archives.Watched.__init__, []

    def change_and_file_version(self, file, *rest):
        if changes and (file.name.endswith("sst") or file.shape == (4, 5)):
            changes.pop()()
        file_version(self, file, *rest)

    monkeypatch.setattr(archives.Watched, "__init__", change_and_file_version)
    yield changes.append
    assert not changes


def assert_opens_as_it_now_is(path, opener=xr.open_dataset, **options):
    with opener(path, **options, **SKERRY) as ours, opener(path, **options) as plain:
        xr.testing.assert_identical(ours.compute(), plain.load())


CHANGES = {
    "packing": {"scale": 0.25},
    "coordinates": {"first": 100},
    "epoch": {"since": "2010"},
    "scalar": {"cycle": 2},
    "names": {"ship": "Eve"},
    "units": {"units": "degC"},
    "attributes": {"run": "12Z"},
}


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("change", CHANGES)
def test_new_values_are_not_put_beside_the_old(mesh, tmp_path, meanwhile, engine, change):
    publish(forecast(), path := tmp_path / "ocean", engine)
    newer = forecast(20.0, **CHANGES[change])
    meanwhile(lambda: publish(newer, path, engine))
    assert_opens_as_it_now_is(path, engine=engine)


@pytest.mark.parametrize("engine", ["netcdf4", "zarr"])
def test_nor_does_skerry_decode_them_with_the_old_scale(mesh, tmp_path, meanwhile, engine):
    publish(forecast(), path := tmp_path / "ocean", engine)
    meanwhile(lambda: publish(forecast(20.0, 0.25), path, engine))
    assert (sk.open_zarr if engine == "zarr" else sk.open_netcdf)(path, "sst").mean() == 20


@pytest.mark.parametrize("engine", ENGINES)
def test_nor_does_a_later_chunk(mesh, tmp_path, meanwhile, engine):
    publish(forecast(), path := tmp_path / "ocean", engine)
    meanwhile(lambda: publish(forecast(20.0, 0.25), path, engine))
    with xr.open_dataset(path, engine=engine) as ds, pytest.raises(sk.StoreError, match=REPLACED):
        ds.sst.chunk(chunked_array_type="skerry")


@pytest.mark.parametrize("change", ["packing", "coordinates"])
def test_nor_if_the_file_is_written_over(mesh, tmp_path, meanwhile, change):
    publish(forecast(), path := tmp_path / "ocean", "netcdf4")
    publish(forecast(20.0, **CHANGES[change]), newer := tmp_path / "newer", "netcdf4")
    meanwhile(lambda: path.write_bytes(newer.read_bytes()))
    with xr.open_dataset(path, **SKERRY) as ds:
        xr.testing.assert_identical(ds.compute(), xr.load_dataset(newer))


@pytest.fixture
def once_described(monkeypatch):
    """`once_described(change)` has that called once, before xarray chunks any variable."""
    guess, changes = xr.backends.api.guess_chunkmanager, []

    def change_and_guess(manager):
        if changes:
            changes.pop()()
        return guess(manager)

    monkeypatch.setattr(xr.backends.api, "guess_chunkmanager", change_and_guess)
    yield changes.append
    assert not changes


def cruise(ship="Ada", first=0, units="K", run="00Z", depth=5.0, days=4, start=0):
    """Its dates and strings are not indexes, and the strings come last."""
    when = "t", first + np.arange(days, dtype="i4"), {"units": "days since 2000-01-01"}
    variables = {"depth": depth, "when": when, "sst": ("t", np.ones(days), {"units": units})}
    variables["ship"] = "x", np.full(2, ship, object)
    return xr.Dataset(variables, {"t": start + np.arange(days, dtype="i4")}, {"run": run})


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize(
    "change",
    [
        {"ship": "Eve"},
        {"first": 9},
        {"start": 9},
        {"run": "12Z"},
        {"units": "C", "days": 8},
        {"depth": 6.0},
    ],
    ids=str,
)
def test_nor_if_that_is_before_any_of_it_is_stamped(mesh, tmp_path, once_described, engine, change):
    """What xarray had not yet read may be the new file's."""
    publish(cruise(), path := tmp_path / "ocean", engine)
    publish(cruise(**change), newer := tmp_path / "newer", engine)
    once_described(lambda: shutil.copyfile(newer, path))
    errors = sk.StoreError, UnicodeDecodeError  # xarray itself may meet other bytes in SciPy's map
    with contextlib.suppress(*errors), xr.open_dataset(path, engine=engine, **SKERRY) as ds:
        xr.testing.assert_identical(ds.compute(), xr.decode_cf(cruise(**change)))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
@pytest.mark.parametrize("days", [4, 70_000])
@pytest.mark.parametrize("change", [shutil.copyfile, os.replace])
def test_nor_if_its_dates_come_last_or_are_many(
    mesh, tmp_path, once_described, engine, days, change
):
    for name, first in {"ocean": 0, "newer": 9}.items():
        ds = cruise(first=first, days=days)[["sst", "when"]]
        ds.to_netcdf(tmp_path / name, engine=engine, encoding={"when": {"chunksizes": (days,)}})
    once_described(lambda: change(tmp_path / "newer", tmp_path / "ocean"))
    options = {"engine": engine, **SKERRY}
    with contextlib.suppress(sk.StoreError), xr.open_dataset(tmp_path / "ocean", **options) as ds:
        assert ds.when[0] == np.datetime64("2000-01-10")


@pytest.mark.parametrize("engine", ENGINES)
def test_nor_if_it_has_nothing_but_scalars(mesh, tmp_path, once_described, engine):
    def write_over():
        publish(xr.Dataset({"sst": ((), 10.0, {"units": "C"})}), tmp_path / "newer", engine)
        copy = partial(shutil.copytree, dirs_exist_ok=True) if engine == "zarr" else shutil.copyfile
        copy(tmp_path / "newer", path)

    publish(xr.Dataset({"sst": ((), 283.0, {"units": "K"})}), path := tmp_path / "ocean", engine)
    once_described(write_over)
    assert_opens_as_it_now_is(path, engine=engine)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
@pytest.mark.parametrize("group", [None, "top"])
@pytest.mark.parametrize("change", ["ship", "run", "append"])
def test_nor_beside_a_group_that_has_no_lazy_array(
    mesh, tmp_path, once_described, engine, group, change
):
    def publish_tree(ds):
        groups = {"top": xr.Dataset(attrs=ds.attrs), "top/a": ds[["sst"]], "top/b": ds[["ship"]]}
        publish(xr.DataTree.from_dict(groups), path, engine)

    path, options = tmp_path / "ocean", {"engine": engine, "group": group, **SKERRY}
    publish_tree(cruise())
    if change == "append":
        groups = {"top/a": cruise(days=8)[["sst"]], "top/b": cruise()[["ship"]]}
        longer = xr.DataTree.from_dict({"top": xr.Dataset(attrs={"run": "12Z"}), **groups})
        once_described(lambda: publish(longer, path, engine))
        xr.open_datatree(path, **options).close()
    else:
        once_described(lambda: publish_tree(cruise(**{change: "new"})))
        assert_opens_as_it_now_is(path, xr.open_datatree, engine=engine, group=group)


@pytest.mark.parametrize(("engine", "change"), [("netcdf4", "coordinates"), ("scipy", "packing")])
def test_nor_if_it_is_away_as_it_is_chunked(mesh, tmp_path, engine, change):
    publish(forecast(), path := tmp_path / "ocean", engine)
    with xr.open_dataset(path, engine=engine) as ds:
        path.unlink()
        sst = ds.sst.chunk(chunked_array_type="skerry")
        publish(forecast(20.0, **CHANGES[change]), path, engine)
        assert sst.mean() == 10


def test_nor_if_it_is_a_zip_file(mesh, tmp_path, meanwhile):
    def pack(ds):
        publish(ds, folder := tmp_path / "ocean", "zarr")
        with zipfile.ZipFile(tmp_path / "new.zip", "w") as archive:
            for member in filter(os.path.isfile, folder.rglob("*")):
                archive.write(member, member.relative_to(folder))
        os.replace(tmp_path / "new.zip", tmp_path / "ocean.zip")

    pack(forecast())
    meanwhile(lambda: pack(forecast(20.0, 0.25)))
    assert sk.open_zarr(tmp_path / "ocean.zip", "sst").mean() == 20


@pytest.mark.parametrize("engine", ["netcdf4", "zarr"])
@pytest.mark.parametrize("change", ["coordinates", "names"])
def test_nor_beside_the_coordinates_that_a_group_inherits(
    mesh, tmp_path, meanwhile, engine, change
):
    def publish_tree(ds):
        groups = {"/": ds[["t", "x"]], "/run": ds[["sst"]].drop_vars(["t", "x"])}
        tree = xr.DataTree.from_dict(groups)
        (tree.to_zarr if engine == "zarr" else tree.to_netcdf)(tmp_path / "new")
        shutil.rmtree(path, ignore_errors=True)
        os.replace(tmp_path / "new", path)

    path = tmp_path / "ocean"
    publish_tree(forecast())
    with xr.open_datatree(path, engine=engine, **SKERRY) as tree:
        assert tree["run"].sst.mean() == 10
    meanwhile(lambda: publish_tree(forecast(20.0, **CHANGES[change])))
    assert_opens_as_it_now_is(path, xr.open_datatree, engine=engine)


@pytest.mark.parametrize("by_xarray", [False, True])
@pytest.mark.parametrize("engine", [*ENGINES, "in place"])
def test_an_append_meanwhile_is_harmless(mesh, tmp_path, meanwhile, engine, by_xarray):
    def append():
        if engine == "zarr":
            forecast(first=4, run="12Z")[["sst"]].pipe(xr.decode_cf).to_zarr(path, append_dim="t")
        elif engine == "in place":
            with netCDF4.Dataset(path, "a") as file:
                file["t"][4], file["sst"][4] = 4, 10
        else:  # by way of a copy, as our own appends to NetCDF are made
            publish(forecast(days=8, run="12Z"), path, engine)

    classic = {"format": "NETCDF3_CLASSIC", "unlimited_dims": ["t"]} if engine == "in place" else {}
    publish(
        forecast(), path := tmp_path / "ocean", engine.replace("in place", "netcdf4"), **classic
    )
    meanwhile(append)
    days = 5 if engine == "in place" else 8  # It is opened again.
    days = 4 if engine == "zarr" and not by_xarray else days  # One array has only grown.
    if by_xarray:
        with xr.open_dataset(path, engine=engine.replace("in place", "netcdf4"), **SKERRY) as ds:
            xr.testing.assert_identical(
                ds.compute(), xr.decode_cf(forecast(days=days, run="12Z" if days == 8 else "00Z"))
            )
    else:
        assert (sk.open_zarr if engine == "zarr" else sk.open_netcdf)(
            path, "sst"
        ).sum() == 50 * days


@pytest.mark.parametrize("engine", ["netcdf4", "zarr"])
def test_so_is_a_new_variable(mesh, tmp_path, meanwhile, engine):
    def add():
        if engine == "zarr":
            salt.to_zarr(path, mode="a")
        else:
            publish(forecast(run="12Z").assign(salt), path, engine)

    salt = xr.Dataset({"salt": ("x", np.ones(5))}, attrs={"run": "12Z"})
    publish(forecast(), path := tmp_path / "ocean", engine)
    meanwhile(add)
    with xr.open_dataset(path, engine=engine, **SKERRY) as ds:
        assert ds.sst.mean() == 10


def test_so_is_an_append_that_writes_a_scalar_again(mesh, tmp_path, meanwhile):
    publish(forecast(), path := tmp_path / "ocean", "zarr")
    meanwhile(lambda: xr.decode_cf(forecast(first=4)).to_zarr(path, append_dim="t"))
    assert xr.open_zarr(path, **SKERRY).cycle == 1


@pytest.mark.parametrize("consolidated", [None, False])
def test_or_one_that_has_only_written_its_attributes_so_far(
    mesh, tmp_path, meanwhile, consolidated
):
    publish(forecast(), path := tmp_path / "ocean", "zarr")
    meanwhile(lambda: zarr.open_group(path, use_consolidated=False).attrs.put({"run": "12Z"}))
    assert xr.open_zarr(path, consolidated=consolidated, **SKERRY).sst.mean() == 10


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("consolidated", [False, True])
@pytest.mark.parametrize("options", [{}, {"decode_cf": False}, {"drop_variables": "cycle"}])
def test_so_is_consolidated_metadata_that_lags(mesh, tmp_path, version, consolidated, options):
    ds = forecast().assign_attrs(ragged=[[1], [2, 3]], nested={"a": float("nan")})
    ds.assign(salt=ds.sst.drop_encoding()).to_zarr(tmp_path, group="a/b", zarr_format=version)
    for place in "a/b", "a/b/sst":
        zarr.open(tmp_path / place).attrs["run"] = "corrected"
    options = {"group": "a/b", "consolidated": consolidated, **options}
    expected = xr.open_zarr(tmp_path, chunks=None, **options)
    xr.testing.assert_equal(xr.open_zarr(tmp_path, **options, **SKERRY).compute(), expected)


def constants(rho=1025.0, scale=0.5):
    ds = xr.Dataset({"rho": rho, "run": f"run {rho}", "began": np.datetime64(int(rho), "D")})
    ds.rho.encoding = {"dtype": "int32", "scale_factor": scale, "_FillValue": -1}
    return ds.assign_coords(depth=rho / 5)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("way", ["opened", "chunked later", "only scalars"])
@pytest.mark.parametrize("fate", ["removed", "replaced"])
def test_scalars_stay_as_they_were_opened(mesh, tmp_path, engine, way, fate):
    arrays = {} if way == "only scalars" else {"sst": forecast().sst}
    publish(constants().assign(arrays), path := tmp_path / "ocean", engine)
    with xr.open_dataset(path, engine=engine, **{} if way == "chunked later" else SKERRY) as ds:
        chunked = ds.chunk(chunked_array_type="skerry") if way == "chunked later" else ds
    if fate == "replaced":
        publish(constants(1030.0, 0.01).assign(arrays), path, engine)
    else:
        shutil.rmtree(path) if engine == "zarr" else path.unlink()
    xr.testing.assert_equal(chunked[["rho", "run", "began"]], constants())


@pytest.mark.parametrize("how", ["open_datatree(path, **o)", "open_datatree(path).chunk(**o)"])
def test_so_do_those_of_a_tree_that_is_the_first_thing_that_a_script_chunks(tmp_path, how):
    groups = {"/": constants(), "/inner": forecast()}
    xr.DataTree.from_dict(groups).to_zarr(tmp_path / "ocean.zarr")
    script = f"""if True:
        import shutil, skerry as sk, xarray as xr
        with sk.Mesh(1):
            path, o = "ocean.zarr", {SKERRY}
            tree = xr.{how}
            shutil.rmtree(path)
            assert tree["rho"] == 1025 and tree["inner/cycle"] == 1
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("way", ["dataset", "array", "tree", "by default"])
def test_so_do_those_that_are_chunked_later_with_no_array(mesh, tmp_path, engine, way):
    xr.DataArray(sk.ones(2))  # which puts our patches in place
    publish(constants().assign_coords(x=[1, 2]), path := tmp_path / "ocean", engine)
    with xr.open_dataset(path, engine=engine) as ds:
        whole = {"array": ds.rho, "tree": xr.DataTree(ds)}.get(way, ds)
        with xr.set_options(chunk_manager="skerry" if way == "by default" else "dask"):
            chunked = whole.chunk(chunked_array_type=None if way == "by default" else "skerry")
    publish(constants(1030.0, 0.01), path, engine)
    assert (chunked if way == "array" else chunked["rho"]) == 1025


def test_a_damaged_scalar_costs_only_itself(mesh, tmp_path):
    publish(forecast(), path := tmp_path / "ocean", "zarr")
    assert zarr.open_array(path / "cycle").compressors
    (path / "cycle/c").write_bytes(b"not a chunk")
    ds = xr.open_zarr(path, **SKERRY)
    assert ds.sst.mean() == 10
    with pytest.raises(RuntimeError):
        int(ds.cycle)
    shutil.rmtree(path)
    with pytest.raises(sk.StoreError, match="is gone"):
        int(ds.cycle)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_no_sound_file_is_refused_whatever_it_holds(mesh, tmp_path, engine):
    with netCDF4.Dataset(path := tmp_path / "ocean.nc", "w") as file:
        for name, length in {"name": 2, "code": 2, "gaps": 3, "day": 2, "none": 0, "n": 3}.items():
            file.createDimension(name, length)
        file.createVariable("name", str, "name")[:] = np.array(["Ada", "Évé"], object)
        file.createVariable("code", "S1", ("code", "n"))[:] = [list("abc"), list("def")]
        file.createVariable("gaps", ">f4", "gaps", fill_value=-1, endian="big")[:] = 1, -1, 3
        file.createVariable("day", "i2", "day")[:] = 1, 2
        file["day"].setncatts({"units": "days since 0001-01-01", "calendar": "360_day"})
        file.createVariable("none", "f8", "none")
        file.createVariable("word", "S1", "n")[:] = list("abc")
        file.createVariable("crs", "S1")
        file.createVariable("unwritten", "i4")
        pair = file.createCompoundType(np.dtype([("a", "i1"), ("b", "f8")], align=True), "pairs")
        file.createVariable("pair", pair)
        file.createVariable("sst", "f8", "gaps")[:] = 1, 2, 3
    with xr.open_dataset(path, engine=engine) as plain:
        expected = plain.load()
    with xr.open_dataset(path, engine=engine, **SKERRY) as ds:
        xr.testing.assert_identical(ds.compute(), expected)
        assert ds.dtypes == expected.dtypes


@pytest.mark.parametrize("cache", [False, True])
@pytest.mark.parametrize("indexes", [False, True])
def test_nor_is_a_store_whose_dates_and_names_xarray_has_cached(mesh, tmp_path, cache, indexes):
    ds = forecast().assign(began=((), 3, {"units": "days since 2000-01-01", "calendar": "noleap"}))
    ds.t.attrs["calendar"], ds.x.encoding["dtype"] = "noleap", "S1"
    ds.to_zarr(tmp_path)
    options = {"engine": "zarr", "cache": cache, "create_default_indexes": indexes}
    expected = xr.open_dataset(tmp_path, **options)
    xr.testing.assert_identical(xr.open_dataset(tmp_path, **options, **SKERRY).compute(), expected)


def test_a_new_file_is_not_opened_again_for_each_of_its_variables(mesh, tmp_path, monkeypatch):
    """Each opening takes a time in proportion to all the variables."""
    group = xr.Dataset({f"v{k}": ("x", np.ones(3)) for k in range(20)})
    xr.DataTree.from_dict({"/": group, "/a/b": group}).to_netcdf(path := tmp_path / "ocean.nc")
    call, calls = reader_process.call, []
    monkeypatch.setattr(reader_process, "call", lambda *args: calls.append(args) or call(*args))
    xr.open_datatree(path, **SKERRY).close()
    assert len(calls) < 10


@pytest.mark.parametrize("engine", ["netcdf4", "zarr"])
@pytest.mark.parametrize("mask_and_scale", [False, True])
@pytest.mark.parametrize(
    "own", [([1, 2], {"long_name": "east"}), ([1.0, 2.0], {}), ([1, 2], {"missing_value": -9})]
)
def test_a_group_may_have_its_own_copy_of_a_coordinate(mesh, tmp_path, engine, mask_and_scale, own):
    """xarray shows the parent's in its place, which may have another dtype or other attributes."""
    path, write = tmp_path / "ocean", "to_zarr" if engine == "zarr" else "to_netcdf"
    for group, x in {None: ([1, 2], {"long_name": "x"}), "run": own}.items():
        ds = xr.Dataset({"sst": ("x", np.ones(2))}, {"x": ("x", *x)})
        getattr(ds, write)(path, group=group, mode="a" if group else "w")
    options = {"engine": engine, "mask_and_scale": mask_and_scale}
    with xr.open_datatree(path, **options) as plain:
        expected = plain.load()
    with xr.open_datatree(path, **options, **SKERRY) as tree:
        xr.testing.assert_identical(tree.compute(), expected)


@pytest.mark.parametrize("kind", [float, np.float16])
def test_a_file_of_half_floats_is_read_with_its_own_scale(mesh, tmp_path, meanwhile, kind):
    def write(scale):
        with h5py.File(tmp_path / "new", "w") as file:
            file["sst"] = np.ones((4, 5), "f2")
            file["sst"].attrs["scale_factor"] = kind(scale)
        os.replace(tmp_path / "new", tmp_path / "ocean.h5")

    write(2.0)
    options = {"engine": "h5netcdf", "phony_dims": "sort", **SKERRY}
    with xr.open_dataset(tmp_path / "ocean.h5", **options) as ds:
        assert ds.sst.mean() == 2
    meanwhile(lambda: write(3.0))
    with xr.open_dataset(tmp_path / "ocean.h5", **options) as ds:
        assert ds.sst.mean() == 3


def write_without_fills(path, first=0):
    """A grid mapping is there for its attributes alone, and is seldom given a value."""
    with netCDF4.Dataset(path, "w") as file:
        file.set_fill_off()
        for name, size in {"t": 4, "x": 5, "letter": 8000}.items():
            file.createDimension(name, size)
        when = file.createVariable("when", "i4", ("t",), chunksizes=(4,), compression="zlib")
        when[:], when.units = first + np.arange(4), "days since 2000-01-01"
        for kind in "f8", "f4", "i8", "i4", "S1":
            file.createVariable(f"crs_{kind}", kind).grid_mapping_name = "latitude_longitude"
        file.createVariable("note", "S1", ("t", "letter"), chunksizes=(1, 8000))[0] = b"a"
        file.createVariable("sst", "f8", ("t", "x"))[...] = 10


def test_a_new_file_may_have_variables_that_were_neither_written_nor_filled(mesh, tmp_path):
    """NetCDF's library gives whatever was in memory for those, so no two readings agree."""
    write_without_fills(tmp_path / "ocean.nc")
    with xr.open_dataset(tmp_path / "ocean.nc", **SKERRY) as ds:
        assert ds.sst.mean() == 10


def test_but_what_was_written_beside_them_is_still_compared(mesh, tmp_path, once_described):
    write_without_fills(path := tmp_path / "ocean.nc")
    write_without_fills(newer := tmp_path / "newer.nc", first=9)
    once_described(lambda: shutil.copyfile(newer, path))
    with contextlib.suppress(sk.StoreError), xr.open_dataset(path, **SKERRY) as ds:
        assert ds.when[0] == np.datetime64("2000-01-10")


def test_a_file_that_is_given_as_bytes_is_not_spelt_out(mesh):
    """Their text would take four times their memory."""

    class Contents(bytes):
        def __str__(self):
            raise AssertionError("the file's contents were taken for its name")

    contents = Contents(forecast().to_netcdf(engine="h5netcdf"))
    with xr.open_dataset(contents, engine="h5netcdf", **SKERRY) as ds:
        assert ds.sst.mean() == 10
