"""Scattered points, and one level of each column, are taken from an archive as it streams."""

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk

RNG = np.random.default_rng(0)
SHAPE = 40, 6, 96, 128
TIMES = xr.date_range("2000", periods=SHAPE[0]).values
COORDS = {"time": TIMES, "z": np.arange(6.0), "y": np.geomspace(90, 1, 96), "x": np.arange(128)}
PLAIN = xr.DataArray(RNG.normal(size=SHAPE).astype("f4"), COORDS, list(COORDS), name="t")
PLAIN[:, :, 40:50, 60:90] = np.nan
PLAIN[0, 0] = -0.0


def along(values, dims="p"):
    return xr.DataArray(values, dims=dims)


TRACK = {
    "time": along(TIMES[0] + RNG.integers(-9000, 40 * 86400, 300).astype("m8[s]")),
    "y": along(np.r_[RNG.uniform(0, 91, 296), COORDS["y"][[0, 39, 50, -1]]]),
    "x": along(np.r_[np.nan, RNG.uniform(0, 128, 295), 0, 59, 90, 127]),
}
PLACES = {name: TRACK[name][1:] for name in "yx"}
SWATH = {name: along(at.values[:12].reshape(3, 4), ("a", "b")) for name, at in PLACES.items()}
LEVELS = along(RNG.integers(-6, 6, SHAPE[2:]), ("y", "x"))
CALLS = {
    "a track": lambda x: x.interp(TRACK),
    "a track at one level": lambda x: x.isel(z=2).interp(TRACK, method="nearest"),
    "extrapolated": lambda x: x.interp(TRACK, kwargs={"fill_value": None}),
    "filled": lambda x: (x > 0).astype("i2").interp(PLACES, kwargs={"fill_value": -1}),
    "a swath": lambda x: x.interp(SWATH),
    "stations": lambda x: x.sel(PLACES, method="nearest"),
    "profiles": lambda x: x.sel(PLACES | {"time": TRACK["time"][1:]}, method="nearest"),
    "the sea floor": lambda x: x.isel(z=LEVELS),
    "levels that lie otherwise": lambda x: x.isel(z=LEVELS.T),
    "the warmest level": lambda x: x.isel(z=x.fillna(0).argmax("z")),
    "NumPy's way": lambda x: np.take_along_axis(x.data, LEVELS.values[None, None], 1),
}


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    path = tmp_path_factory.mktemp("points") / "archive.zarr"
    PLAIN.to_zarr(path, encoding={"t": {"chunks": (1, 1, 96, 128)}}, consolidated=False)
    return lambda: xr.open_zarr(path, chunked_array_type="skerry", consolidated=False).t


@pytest.mark.parametrize("name", CALLS)
def test_as_xarray(mesh, archive, name):
    right = CALLS[name](PLAIN)
    split = sk.asarray(PLAIN.values, placements=(sk.Shard(2), sk.Shard(3)))
    for x in archive(), PLAIN.copy(data=split):
        found = CALLS[name](x)
        assert found.dtype == right.dtype and getattr(found, "dims", 0) == getattr(right, "dims", 0)
        found, expected = np.asarray(found), np.asarray(right)
        np.testing.assert_allclose(found, expected, 1e-5, 1e-6)
        assert name != "the sea floor" or found.tobytes() == expected.tobytes()


def test_a_level_that_is_out_of_bounds_raises(mesh, archive):
    with pytest.raises(IndexError):
        np.take_along_axis(archive().data, LEVELS.values[None, None] + 1, 1).to_numpy()


@pytest.mark.parametrize("name", ["a track", "stations", "profiles", "the sea floor"])
def test_nothing_is_spilled_at_real_size(tmp_path, name):
    sizes = {"time": 730, "z": 50, "y": 2700, "x": 3600}
    grid = {"time": xr.date_range("2000", periods=730), "z": np.arange(50.0)}
    grid |= {"y": np.linspace(0, 91, 2700), "x": np.linspace(0, 128, 3600)}
    xr.Dataset(coords=grid).to_zarr(path := tmp_path / "a.zarr", consolidated=False)
    layout = {"shape": tuple(sizes.values()), "chunks": (1, 1, 2700, 3600), "dtype": "f8"}
    zarr.create_array(path, name="t", dimension_names=list(sizes), **layout)
    floor = along(np.zeros((2700, 3600), "i1"), ("y", "x"))
    with sk.Mesh(
        (16, 32), dry_run=True, sandbox=False, memory_limit="3 GiB", past_writes=True
    ) as mesh:
        x = xr.open_zarr(path, chunked_array_type="skerry", consolidated=False).t
        found = x.isel(z=floor) if name == "the sea floor" else CALLS[name](x)
        sk.to_zarr(found.data, tmp_path / "b.zarr")
        assert not mesh.stats().bytes_spilled and mesh.stats().bytes_moved < x.nbytes / 20


def test_points_all_over_an_archive_spill_none_of_it(tmp_path):
    values = RNG.integers(0, 99, (400, 256, 512), "u1").astype("f4")
    zarr.create_array(tmp_path / "a.zarr", data=values, chunks=(4, 256, 512))
    key = tuple(RNG.integers(0, n, 20_000) for n in values.shape)
    with sk.Mesh(2, memory_limit="64 MiB") as mesh:
        assert (sk.open_zarr(tmp_path / "a.zarr")[key].to_numpy() == values[key]).all()
        assert not mesh.stats().bytes_spilled
