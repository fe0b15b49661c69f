"""An opened archive can be pickled, as names of files. Most other arrays are refused."""

import pickle
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr

import skerry as sk

OURS = {"chunks": {}, "chunked_array_type": "skerry"}


def year(k):
    days = xr.date_range(f"{2001 + k}", periods=4)
    sst = np.random.default_rng(k).normal(size=(4, 50, 60))
    variables = {"sst": (("time", "y", "x"), sst), "ship": ("time", list("abcd"))}
    static = {"depth": (("y", "x"), np.arange(3000.0).reshape(50, 60)), "crs": 1}
    return xr.Dataset(variables, {"time": days, **static})


@pytest.fixture
def paths(tmp_path):
    for k in range(3):
        year(k).to_netcdf(tmp_path / f"{k}.nc")
    return sorted(tmp_path.glob("*.nc"))


def test_another_process_reads_it_on_its_own_mesh(mesh, paths, tmp_path):
    pickled = pickle.dumps(xr.open_mfdataset(paths, **OURS))
    assert len(pickled) < year(0).sst.nbytes  # Only the depths, which xarray merged, are in it.
    code = (
        "import pickle, sys, skerry as sk\n"
        "with sk.Mesh(1) as mesh:\n"
        "    archive = pickle.load(sys.stdin.buffer)\n"
        "    assert archive.sst.data.mesh is mesh\n"
        "    pickle.dump(archive.compute(), sys.stdout.buffer)"
    )
    done = subprocess.run([sys.executable, "-c", code], input=pickled, stdout=-1, check=True)
    xr.testing.assert_equal(pickle.loads(done.stdout), xr.concat(map(year, range(3)), "time"))


@pytest.mark.parametrize(
    "select",
    [
        lambda x: x,
        lambda x: x.isel(time=2, x=slice(50, 3, -7)),
        lambda x: x.isel(y=slice(1, None)).transpose("x", ...),
        lambda x: x.isel(time=[0, 1, 3]),
        lambda x: x.chunk(y=20),
    ],
)
def test_a_selection_is_kept_with_its_chunks(mesh, tmp_path, select):
    year(0).to_zarr(tmp_path, encoding={"sst": {"chunks": (1, 25, 60)}})
    opened = select(xr.open_zarr(tmp_path, **OURS))
    twin = pickle.loads(pickle.dumps(opened))
    assert isinstance(twin.sst.data, sk.Array) and twin.sst.chunks == opened.sst.chunks
    xr.testing.assert_equal(twin.compute(), select(year(0)).compute())


def test_so_are_times(mesh, tmp_path):
    sk.to_zarr(sk.asarray(days := np.arange(5).astype("M8[s]")), tmp_path / "days")
    twin = pickle.loads(pickle.dumps(sk.open_zarr(tmp_path / "days")[1:]))
    np.testing.assert_array_equal(twin.to_numpy(), days[1:], strict=True)


def test_so_is_a_byte_order(mesh, paths):
    twin = pickle.loads(pickle.dumps(sk.open_netcdf(paths[0], "sst").astype(">f8")))
    np.testing.assert_array_equal(twin.to_numpy(), year(0).sst.values.astype(">f8"), strict=True)


def test_a_file_that_has_changed_since_it_was_opened_raises(mesh, paths):
    pickled = pickle.dumps(sk.open_netcdf(paths[0], "sst"))
    paths[1].replace(paths[0])
    with pytest.raises(sk.StoreError, match="changed since it was opened"):
        pickle.loads(pickled).to_numpy()


def test_what_is_no_longer_only_a_file_is_refused(mesh, paths):
    computed, persisted, written, viewed = (sk.open_netcdf(paths[0], "sst") for _ in range(4))
    written[0] = 1
    view = viewed[1]
    viewed[1, 0] = 1
    for x in computed + 1, persisted.persist(), written, view, viewed, sk.ones(3):
        with pytest.raises(TypeError, match=r"cannot be pickled; use sk\.save"):
            pickle.dumps(x)


def test_a_result_is_not_gathered_beyond_the_limit_on_conversions(mesh, paths):
    sst = xr.open_dataset(paths[0], **OURS).sst
    with pytest.raises(TypeError, match="cannot be pickled"):
        pickle.dumps(sst.expand_dims(member=1000) + 1)


def test_a_function_still_cannot_hold_one(mesh, paths):
    sst = xr.open_dataset(paths[0], **OURS).sst
    held = sst.data
    for apply in (
        lambda f: sk.map_blocks(f, held, dtype=float),
        lambda f: sst.map_blocks(f, template=sst),
        lambda f: xr.apply_ufunc(f, sst, dask="parallelized", output_dtypes=[float]),
    ):
        with pytest.raises(TypeError, match="cannot be pickled"):
            apply(lambda block: block + held.ndim).compute()


def test_a_process_that_imports_skerry_only_by_unpickling_has_our_wrappers(mesh, tmp_path):
    sk.to_zarr(sk.arange(6.0), tmp_path / "x")
    code = (
        "import pickle, sys, pandas as pd\n"
        "x = pickle.load(sys.stdin.buffer)\n"
        "print(pd.Series([1.0, 2.0, 3.0]).isin([x[2]]).tolist())"
    )
    pickled = pickle.dumps(sk.open_zarr(tmp_path / "x"))
    done = subprocess.run([sys.executable, "-c", code], input=pickled, stdout=-1, check=True)
    assert done.stdout == b"[False, True, False]\n"
