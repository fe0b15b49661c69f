"""A saved `Dataset` or `DataArray` comes back with its labels, and xarray can open it as Zarr."""

import json
import shutil
import subprocess
import sys

import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk
from skerry.io.store.format import format2
from skerry.io.store.saving import StagedWrite
from skerry.tools.cli import main
from tests.driver.recovery.test_blows import lose
from tests.driver.recovery.test_resuming import rerun, unfinished
from tests.support.stores import begun

SST = np.random.default_rng(0).normal(size=(6, 4, 5)).astype("f4")


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("store")


@pytest.fixture(scope="module")
def plain(root):
    with sk.Mesh(2, store=begun(f"file://{root}"), shard_above=0) as mesh:
        yield mesh


def dataset(put=np.asarray):
    days = np.arange("2001-01-01", "2001-01-07", dtype="M8[D]").astype("M8[s]")
    coords = {
        "time": ("time", days, {"axis": "T"}),
        "model_time": ("time", xr.date_range("0001", periods=6, calendar="360_day")),
        "basin": ["Atlantic", "Süd", "", "南極"],
        "lat": (("basin", "x"), SST[0].astype(">f8")),
        "lon": (("basin", "x"), put(SST[1])),
        "depth": ((), 5.0, {"units": "m"}),
        "run": "first",
    }
    variables = {
        "sst": (("time", "basin", "x"), put(SST), {"valid_range": np.array([-2, 40], "i2")}),
        "in_dask": ("x", da.arange(5, chunks=2)),
        "ice": ("x", SST[0, 0] > 0),
        "seen": ("time", put(np.where(SST[:, 0, 0] > 0, days, np.datetime64("NaT", "s")))),
        "ship": ("x", np.array(["Aranda", "b", "c", "d", "é"], object)),
        "code": ("x", np.array([b"a", b"bc", b"", b"d", b"e"])),
        "crs": ((), np.int32(7)),
    }
    attrs = {"title": "ocean", "gap": np.float32("nan"), "grid": {"n": [1, 2.5, None]}}
    whole = xr.Dataset(variables, coords, attrs)
    whole.sst.encoding = {"dtype": "int16", "scale_factor": np.float32(0.01), "_FillValue": -999}
    return whole


def same(loaded, expected):
    xr.testing.assert_identical(loaded.compute(), expected.compute())
    for name in [*getattr(expected, "data_vars", ()), *expected.coords]:
        assert loaded[name].dtype.name == expected[name].dtype.name
    assert set(loaded.xindexes) == set(expected.xindexes)


def test_a_dataset_outlives_a_disk_and_loads_on_another_mesh(tmp_path, capsys):
    with sk.Mesh((3, 1), machines=3, store=begun(tmp_path), shard_above=0):
        sk.save(dataset(sk.asarray), "result")
    shutil.rmtree(tmp_path / "machine-0" / "versions")
    assert main(["store", "verify", str(tmp_path)]) == 1
    assert main(["store", "repair", str(tmp_path)]) == 0
    assert main(["store", "ls", str(tmp_path)]) == 0 and "14 arrays" in capsys.readouterr().out
    shutil.rmtree(tmp_path / "machine-1" / "versions")
    with sk.Mesh((1, 2), store=tmp_path):
        loaded = sk.load("result", placements={"sst": (sk.Replicate(), sk.Shard(2))})
        assert loaded.sst.data.placements[1] == sk.Shard(2)
        ours = {name for name, x in loaded.variables.items() if isinstance(x.data, sk.Array)}
        assert ours == {"sst", "in_dask", "ice", "seen", "lon"}
        same(loaded, dataset())
    assert loaded.sst.encoding == dataset().sst.encoding
    assert type(loaded.gap) is np.float32 and loaded.sst.valid_range.dtype == "i2"


def test_xarray_opens_it_as_zarr_also_once_its_metadata_is_repaired(plain, root):
    sk.save(dataset(lambda x: sk.asarray(x, device=plain)), "shown")
    for _ in range(2):
        opened = xr.open_zarr(root / "shown", consolidated=False, chunks=None)
        xr.testing.assert_equal(opened, dataset().compute())
        assert opened.title == "ocean" and opened.sst.valid_range == [-2, 40]
        assert main(["store", "verify", str(root)]) == 0
        for header in list((root / "shown").glob("**/zarr.json")):
            header.write_text("{}")
        assert main(["store", "repair", str(root)]) == 0


CALENDARS = "standard", "proleptic_gregorian", "julian", "noleap", "all_leap"
LINE = xr.DataArray(np.arange(3.0), dims="x")
KEPT = {
    **{
        x: LINE.assign_coords(
            x=xr.date_range(
                "1500", periods=3, freq="400000000000001us", calendar=x, use_cftime=True
            )
        )
        for x in CALENDARS
    },
    "no name": LINE,
    "a number for a name": LINE.rename(3).assign_coords(data=1),
    "a coordinate": LINE.assign_coords(x=[3, 2, 1]).x,
    "a scalar": LINE.assign_coords(x=xr.date_range("2001", periods=3, calendar="noleap"))[1],
    "no index": LINE.assign_coords(x=[3, 2, 1]).drop_indexes("x"),
    "a second index": LINE.assign_coords(name=("x", list("abc"))).set_xindex("name"),
    "durations": LINE.assign_coords(x=pd.to_timedelta([1, 2, 3], "D")),
    "pandas' strings": LINE.assign_coords(x=pd.Index(list("abc"))),
    "NumPy's new strings": LINE.assign_coords(name=("x", np.array(list("abé"), "T"))),
    "strings in a table": xr.DataArray(np.array([["a", "bc"], ["", "é"]]).T),
    "odd names": LINE.rename(x="a b/c").assign_coords({"a b/c": [1, 2, 3], "_": 0}).rename("."),
    "undecoded": LINE.assign_attrs(_FillValue=1.0, scale_factor=2.0, raw=b"\xff", pair=(1, "a")),
    "a long axis": xr.Dataset(coords={"x": np.arange(700_001)}),
    "empty": LINE.assign_coords(x=list("abc"))[:0],
    "nothing": xr.Dataset(attrs={"history": "long " * 20_000}),
}


@pytest.mark.parametrize("kind", KEPT)
def test_these_come_back_as_they_were(plain, root, kind):
    sk.save(KEPT[kind], "kept")
    same(sk.load("kept"), KEPT[kind])
    opened = xr.open_zarr(root / "kept", consolidated=False, chunks=None).load()
    if kind == "undecoded":
        np.testing.assert_array_equal(opened["data"], [0, np.nan, 4])


@pytest.mark.parametrize(
    ("x", "advice"),
    [
        (LINE.expand_dims(y=[1]).stack(z=["x", "y"]), r"reset_index\('z'\)"),
        (LINE.assign_coords(x=pd.interval_range(0, 3)), "'x'.*interval.*astype"),
        (LINE.assign_coords(x=pd.date_range("2001", periods=3, tz="CET")), "'x'.*CET"),
        (LINE.assign_coords(ship=("x", np.array(["a", None, "b"]))), "'ship'.* and str"),
        (LINE.assign_attrs(model=object()), "attribute 'model'"),
        (xr.Dataset({1: LINE}), "strings for names"),
        (LINE.assign_attrs(history="x" * 2**21), "Make variables"),
    ],
)
def test_what_would_not_come_back_is_refused(plain, x, advice):
    sk.save(LINE, "earlier")
    with pytest.raises((TypeError, ValueError), match=advice):
        sk.save(x, "earlier")
    same(sk.load("earlier"), LINE)


def test_an_opened_file_is_written_alike_after_a_save(plain, tmp_path):
    first, second = tmp_path / "first.nc", tmp_path / "second.nc"
    dataset().drop_attrs().to_netcdf(first, unlimited_dims=["time"])
    sk.save(xr.open_dataset(first, chunks={}, chunked_array_type="skerry"), "opened")
    sk.load("opened").to_netcdf(second)
    raw = [xr.load_dataset(path, decode_cf=False) for path in (first, second)]
    xr.testing.assert_equal(*raw)
    assert raw[1].encoding["unlimited_dims"] == {"time"}


def test_a_save_that_fails_leaves_the_old_labels_with_the_old_arrays(plain, monkeypatch):
    sk.save(old := LINE.assign_coords(x=[1, 2, 3]), "whole")
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(StagedWrite, "finish", lambda _: 1 / 0)
        sk.save(dataset(), "whole")
    same(sk.load("whole", placements=(sk.Shard(0),)), old)


def test_only_a_dataset_needs_this_release(plain, root):
    def manifest(name):
        version = (root / name).resolve().name
        return (root / ".skerry" / "manifests" / version / "0").read_bytes(), version

    sk.save(LINE, "labelled")
    sk.save(LINE.data, "bare")
    assert b"labels" not in manifest("bare")[0]
    text, version = manifest("labelled")
    assert "labels" in json.loads(text)["features"]  # which an earlier release does not know
    with pytest.raises(ValueError, match="do not fit"):
        format2.decode(text.replace(b'"dims":["x"]', b'"dims":[]'), version)


def test_a_dry_run_has_the_true_coordinates(plain, root):
    sk.save(dataset(), "real")

    def job():
        with sk.Mesh((4, 4), store=f"file://{root}"):
            sk.save(sk.load("real").sel(basin="Süd", time=slice("2001-01-03", None)), "imagined")
            assert sk.load("imagined").sst.groupby("time.day").mean().day.values[0] == 3

    sk.explain(job)
    with pytest.raises(FileNotFoundError):
        sk.load("imagined")


def test_a_recovery_reads_the_dataset_again(tmp_path):
    with sk.Mesh(2, machines=2, store=begun(tmp_path), shard_above=0, on_failure="recover") as mesh:
        sk.save(dataset(sk.asarray), "result")
        loaded = sk.load("result")
        mesh.wait()
        lose(mesh, 1)
        sk.save(loaded, "again")
        same(sk.load("again"), dataset())


@pytest.mark.parametrize(("title", "labels"), [("a", "pq"), ("b", "pq"), ("a", "pr")])
def test_resuming_skips_a_save_only_if_its_labels_are_the_same(tmp_path, title, labels):
    def saved(title, labels):
        x = xr.DataArray(sk.ones(2), {"x": list(labels)}, attrs={"title": title})
        sk.save(x, "result")
        same(sk.load("result"), x)
        return (tmp_path / "store" / "result").resolve()

    with unfinished(tmp_path, 1):
        first = saved("a", "pq")
    with rerun(tmp_path, 1):
        assert (saved(title, labels) == first) == ((title, labels) == ("a", "pq"))


def test_bare_arrays_need_no_xarray(tmp_path):
    code = (
        "import sys, skerry as sk\n"
        f"with sk.Mesh(1, store={begun(f'file://{tmp_path}')!r}):\n"
        "    sk.save({'x': sk.ones(2)}, 'x'), sk.load('x')\n"
        "assert 'xarray' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", code], check=True)
