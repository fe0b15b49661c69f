"""Another program changes a store just after xarray has read it to prepare a write."""

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from xarray.backends import ZarrStore

import skerry as sk
from tests.io.formats.test_publishing import objects  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:Object at", "ignore:Consolidated metadata")
DAY = np.timedelta64(1, "D").astype("m8[ns]")
# Dates are stored as counts since the first, so only their units tell one store from another.
LABELS = {"numbers": lambda days: days, "dates": lambda days: np.datetime64("2020") + days * DAY}


def forecast(start, stop, value=-1.0, labels="numbers", full=np.full):
    time = LABELS[labels](np.arange(start, stop))
    sst = xr.Variable("time", full(len(time), value), encoding={"chunks": (2,)})
    return xr.Dataset({"sst": sst}, {"time": time})


@pytest.fixture
def meanwhile(monkeypatch):
    """It takes what is to happen once xarray has found the region of the next write."""
    waiting, find = [], ZarrStore._validate_and_autodetect_region

    def found(store, dataset):
        dataset = find(store, dataset)
        if waiting:
            waiting.pop()()
        return dataset

    monkeypatch.setattr(ZarrStore, "_validate_and_autodetect_region", found)
    yield waiting.append
    assert not waiting


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize(
    ("labels", "mode", "options"),
    [
        ("numbers", "w", {}),
        ("numbers", "a", {}),
        ("dates", "w", {}),
        ("dates", "w", {"zarr_format": 2}),
        ("numbers", "w", {"group": "a/b"}),
        ("numbers", "w", {"consolidated": False}),
    ],
)
def test_a_region_is_not_written_once_its_labels_have_moved(
    mesh, tmp_path, meanwhile, labels, mode, options, compute
):
    forecast(0, 8, labels=labels).to_zarr(target := tmp_path / "out", **options)
    later = forecast(2, 10, labels=labels)
    meanwhile(lambda: later.to_zarr(target, mode=mode, **options))
    part = forecast(4, 6, 1.0, labels, sk.full)
    with pytest.raises(sk.StoreError, match=r"another program has changed .*time"):
        part.to_zarr(target, region="auto", compute=compute, **options)
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None, **options), later)
    assert not list(target.rglob("*skerry*"))
    part.to_zarr(target, region="auto", **options)
    assert_array_equal(xr.open_zarr(target, chunks=None, **options).sst[2:4], 1)


def test_a_refusal_says_how_to_mend_consolidated_metadata_that_is_out_of_date(mesh, tmp_path):
    forecast(0, 8, labels="dates").to_zarr(target := tmp_path / "out")
    zarr.open_array(target / "time").attrs["calendar"] = "standard"
    part = forecast(4, 6, 1.0, "dates", sk.full)
    with pytest.raises(sk.StoreError, match="consolidate_metadata"):
        part.to_zarr(target, region="auto")
    zarr.consolidate_metadata(target)
    part.to_zarr(target, region="auto")
    assert_array_equal(xr.open_zarr(target, chunks=None).sst[4:6], 1)


def test_nor_is_one_of_a_tree(mesh, tmp_path, meanwhile):
    forecast(0, 8).to_zarr(target := tmp_path / "out")
    meanwhile(lambda: forecast(2, 10).to_zarr(target, mode="w"))
    tree = xr.DataTree(forecast(4, 6, 1.0, full=sk.full))
    with pytest.raises(sk.StoreError, match="another program"):
        tree.to_zarr(target, mode="r+", region="auto")
    assert_array_equal(xr.open_zarr(target, chunks=None).sst, -1)


def test_nor_is_one_in_an_object_store(mesh, objects, meanwhile):  # noqa: F811
    forecast(0, 8).to_zarr(objects)
    meanwhile(lambda: forecast(2, 10).to_zarr(objects, mode="w"))
    with pytest.raises(sk.StoreError, match="another program"):
        forecast(4, 6, 1.0, full=sk.full).to_zarr(objects, region="auto")
    assert_array_equal(xr.open_zarr(objects, chunks=None).sst, -1)


@pytest.mark.parametrize("labels", LABELS)
@pytest.mark.parametrize("layout", [{"chunks": (100,)}, {"chunks": (2,), "shards": (100,)}])
def test_but_an_append_moves_no_label(mesh, tmp_path, meanwhile, labels, layout):
    forecast(0, 8, labels=labels).to_zarr(target := tmp_path / "out", encoding={"time": layout})
    meanwhile(lambda: forecast(8, 10, 2.0, labels).to_zarr(target, append_dim="time"))
    forecast(6, 8, 1.0, labels, sk.full).to_zarr(target, region="auto")
    assert_array_equal(xr.open_zarr(target, chunks=None).sst, [-1] * 6 + [1, 1, 2, 2])


@pytest.mark.parametrize("start", [np.datetime64("2020", "ns"), 0 * DAY], ids=["dates", "leads"])
def test_times_are_not_appended_in_the_units_of_a_store_that_has_gone(
    mesh, tmp_path, meanwhile, start
):
    def steps(counts, step, full=np.full):
        time = start + np.array(counts) * step
        return xr.Dataset({"sst": ("time", full(len(time), 1.0))}, {"time": time})

    steps([0, 1], DAY).to_zarr(target := tmp_path / "out")
    meanwhile(lambda: steps([0, 1], DAY // 24).to_zarr(target, mode="w"))
    with pytest.raises(sk.StoreError, match="another program"):
        steps([2, 3], DAY, sk.full).to_zarr(target, append_dim="time")
    xr.testing.assert_identical(xr.open_zarr(target, chunks=None), steps([0, 1], DAY // 24))
