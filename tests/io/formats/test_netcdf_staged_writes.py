"""A NetCDF file is changed only by renaming a staged write, and only if its other writers can be
seen."""

import errno
import fcntl
import os

import dask
import netCDF4
import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.integrations import writing
from skerry.system import linux
from tests.io.formats.test_leftovers import FORMATS
from tests.io.formats.test_publishing import OLD, dataset, ours


def is_open_for_writing(path):
    with open(path) as file:
        return linux.has_writers(file.fileno())


@pytest.mark.parametrize("kind", FORMATS)
@pytest.mark.parametrize("is_one_of_many", [False, True])
def test_a_template_is_never_open_for_writing(mesh, tmp_path, monkeypatch, kind, is_one_of_many):
    path, write, seen = tmp_path / "out.nc", writing.write_into, []

    def write_and_look(*arguments):
        write(*arguments)
        seen.append((is_open_for_writing(path), path.read_bytes()))

    if is_one_of_many:
        later = xr.save_mfdataset([ours(OLD)], [path], compute=False, **FORMATS[kind])
    else:
        later = ours(OLD).to_netcdf(path, compute=False, **FORMATS[kind])
    assert not is_open_for_writing(path)
    template = path.read_bytes()
    monkeypatch.setattr(writing, "write_into", write_and_look)
    later.compute()
    assert seen == [(False, template)]
    xr.testing.assert_equal(xr.load_dataset(path), dataset(OLD))
    assert os.listdir(tmp_path) == ["out.nc"]


@pytest.mark.parametrize("kind", ["netcdf 4", "netcdf 3"])
def test_a_template_is_filled_once_its_other_writer_has_closed_it(mesh, tmp_path, kind):
    dataset(-OLD).to_netcdf(path := tmp_path / "out.nc")
    later = ours(OLD).to_netcdf(path, compute=False, **FORMATS[kind])
    with netCDF4.Dataset(path, "a") as file:
        with pytest.raises(sk.StoreError, match="close it, and write again"):
            later.compute()
        file.title = "an ocean"
    later.compute()
    xr.testing.assert_identical(xr.load_dataset(path), dataset(OLD).assign_attrs(title="an ocean"))


def test_a_template_may_be_appended_to_and_looked_at_before_it_is_filled(mesh, tmp_path):
    later = ours(OLD)[["sst"]].to_netcdf(path := tmp_path / "out.nc", compute=False)
    ours(OLD)[["salt"]].to_netcdf(path, mode="a")
    with netCDF4.Dataset(path):
        later.compute()
    xr.testing.assert_equal(xr.load_dataset(path), dataset(OLD))


@pytest.mark.parametrize("kind", FORMATS)
@pytest.mark.parametrize("has_locks", [True, False])
def test_an_append_is_refused_where_a_writer_could_be_hidden(
    mesh, tmp_path, monkeypatch, kind, has_locks
):
    def refuse(*_):
        raise OSError(errno.ENOLCK, "there are no locks")

    monkeypatch.setattr(linux, "is_local", lambda _: False)
    if not has_locks:
        monkeypatch.setattr(fcntl, "flock", refuse)
    path, options, added = tmp_path / "out.nc", FORMATS[kind], ours(OLD)[["salt"]]
    ours(OLD)[["sst"]].to_netcdf(path, compute=False, **options).compute()
    if has_locks and kind in ("netcdf 4", "h5netcdf"):
        added.to_netcdf(path, mode="a", **options)
    else:
        for compute in True, False:
            with pytest.raises(sk.StoreError, match='write it whole with mode="w"'):
                added.to_netcdf(path, mode="a", compute=compute, **options)
        with xr.open_dataset(path, chunks={}, chunked_array_type="skerry") as old:
            old.merge(added).to_netcdf(path, mode="w", **options)
    xr.testing.assert_equal(xr.load_dataset(path), dataset(OLD))


@pytest.mark.parametrize("kind", FORMATS)
def test_a_dataset_that_was_opened_on_a_template_sees_it_filled(mesh, tmp_path, kind):
    """One that was opened on the file which the template replaced goes on reading that."""
    path, options = tmp_path / "out.nc", FORMATS[kind]
    dataset(-OLD).to_netcdf(path, **options)
    with xr.open_dataset(path, engine=options.get("engine")) as old:
        later = ours(OLD).to_netcdf(path, compute=False, **options)
        with xr.open_dataset(path, engine=options.get("engine")) as new:
            later.compute()
            xr.testing.assert_equal(new, dataset(OLD))
        xr.testing.assert_equal(old, dataset(-OLD))


@pytest.mark.parametrize("kind", ["netcdf 4", "h5netcdf", "netcdf 3"])
@pytest.mark.parametrize("order", [1, -1], ids=["ours first", "dask's first"])
def test_a_template_may_be_shared_with_a_delayed_write_of_dasks(mesh, tmp_path, kind, order):
    path, options = tmp_path / "out.nc", FORMATS[kind] | {"compute": False}
    parts = [ours(OLD)[["sst"]], dataset(OLD)[["salt"]].chunk(chunked_array_type="dask")][::order]
    dask.compute([x.to_netcdf(path, mode, **options) for x, mode in zip(parts, "wa")])
    xr.testing.assert_equal(xr.load_dataset(path), dataset(OLD))


def test_one_delayed_call_may_put_our_group_and_numpys_in_one_file(mesh, tmp_path):
    path, parts = tmp_path / "out.nc", [ours(OLD), dataset(OLD)]
    xr.save_mfdataset(parts, [path, path], "a", groups=["a", "b"], compute=False).compute()
    for group in "ab":
        xr.testing.assert_equal(xr.load_dataset(path, group=group), dataset(OLD))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("theirs", [5.0, 6.0])
def test_a_fill_never_changes_a_coordinate_that_an_append_has_filled(
    mesh, tmp_path, engine, theirs
):
    path = tmp_path / "a.nc"
    ours = xr.Dataset({"sst": ("x", sk.ones(3))}, {"lat": ("x", sk.full(3, 5.0))})
    later = ours.to_netcdf(path, engine=engine, compute=False)
    added = xr.Dataset({"mask": ("x", np.zeros(3))}, {"lat": ("x", np.full(3, theirs))})
    added.to_netcdf(path, engine=engine, mode="a")
    if theirs == 5:
        later.compute()
        assert (xr.load_dataset(path).sst == 1).all()
    else:
        with pytest.raises(sk.StoreError, match="written over"):
            later.compute()
    xr.testing.assert_equal(xr.load_dataset(path).mask, added.mask)
