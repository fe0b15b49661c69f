"""xarray gives what it gives without us: the same copies, coordinates, chunks and dtypes."""

import numpy as np
import pytest

import skerry as sk
from skerry.api.chunks import labels_of

xr = pytest.importorskip("xarray")


def sample():
    rng, days = np.random.default_rng(0), xr.date_range("2000", periods=12)
    coords = {"time": days, "y": np.arange(6.0), "x": np.arange(8.0)}
    return xr.DataArray(rng.normal(15, 3, (12, 6, 8)), coords, list(coords), "sst")


def on_mesh(labelled):
    return labelled.copy(data=sk.asarray(labelled.values))


def subtract(x):
    x -= 1


def assign(x):
    x[{x.dims[0]: 0}] = -1


SELECTIONS = {
    "slice": lambda ds: ds.sst.isel(time=slice(2, 5)),
    "day": lambda ds: ds.sst.isel(time=0),
    "of the data set": lambda ds: ds.isel(y=slice(3)).sst,
    "transpose": lambda ds: ds.sst.transpose("x", ...),
    "stack": lambda ds: ds.sst.stack(cell=("y", "x")),
    "squeeze": lambda ds: ds.sst.isel(time=slice(1)).squeeze(),
    "shallow copy": lambda ds: ds.copy().sst,
    "persisted": lambda ds: ds.sst.persist(),
    "itself": lambda ds: ds.sst,
}


@pytest.mark.parametrize("write", [subtract, assign])
@pytest.mark.parametrize("joined", [False, True])
def test_writes_are_shared_with_a_file_only_where_dasks_are(mesh, tmp_path, write, joined):
    sample().to_dataset().to_zarr(tmp_path / "sst.zarr", consolidated=False)

    def outcome(select, to_source, **how):
        ds = xr.open_zarr(tmp_path / "sst.zarr", consolidated=False, **how)
        ds = xr.concat([ds, ds + 1], "time") if joined else ds
        part = select(ds)
        write(ds.sst if to_source else part)
        return ds.sst.values, part.values

    for name, select in SELECTIONS.items():
        for to_source in False, True:
            ours = outcome(select, to_source, chunked_array_type="skerry")
            np.testing.assert_equal(ours, outcome(select, to_source), name)


def test_writes_that_must_reach_a_lazy_array_do(mesh):
    expected, ours = sample(), sample().chunk(time=4, chunked_array_type="skerry")
    for x in expected, ours:
        x.loc[{"y": slice(1, 2)}] -= 5
        x[{"y": xr.DataArray([0, 3], dims="p"), "x": xr.DataArray([1, 2], dims="p")}] = 0
        x.data[3][1] = 7  # outside xarray, views are NumPy's
    xr.testing.assert_equal(ours.compute(), expected)


def test_an_array_that_the_user_wrapped_keeps_numpys_views(mesh):
    ours = on_mesh(sample())
    ours += sample().chunk(chunked_array_type="skerry")
    subtract(ours.isel(time=0))
    np.testing.assert_array_equal(ours.values[0], 2 * sample().values[0] - 1)


@pytest.mark.parametrize("templated", [False, True])
@pytest.mark.parametrize("most_repeated", [0, 2**20])
def test_map_blocks_gives_the_functions_coordinates(mesh, monkeypatch, templated, most_repeated):
    monkeypatch.setattr("skerry.integrations.xarray.blocks._MOST_REPEATED", most_repeated)
    sst = sample().assign_coords(area=(("y", "x"), np.ones((6, 8))), depth=5, name="gulf")

    def changed(block):
        noon = block.time.values + np.timedelta64(12, "h")
        more = {"noon": ("time", noon), "columns": block.sizes["x"], "depth": block.depth + 1}
        return block.assign_coords(area=block.area * 2 + block.y, **more)

    expected, ours = changed(sst), on_mesh(sst).chunk(time=5, y=4)
    blank = expected.assign_coords(area=sst.area, depth=5, noon=("time", sst.time.values))
    result = ours.map_blocks(changed, template=blank if templated else None)
    xr.testing.assert_identical(result.compute(), expected)


@pytest.mark.parametrize("summed", [(), ("y", "x")])
def test_map_blocks_streams_a_file_that_has_other_coordinates(tmp_path, monkeypatch, summed):
    monkeypatch.setattr("skerry.integrations.xarray.blocks.AUTO_BYTES", 2**20)
    days = np.arange(600, dtype="f4")
    coords = {"depth": 5.0, "day": ("time", days), "year": ("time", days // 365)}
    sst = xr.DataArray(days, coords, "time", "sst").expand_dims({"y": 200, "x": 200}, (1, 2))
    sst.to_zarr(tmp_path / "in", encoding={"sst": {"chunks": (10, 200, 200)}}, consolidated=False)

    def changed(block):
        return (block + 1).max(summed).assign_coords(depth=block.depth * 2, day=block.day + 1)

    with sk.Mesh(2, memory_limit="40 MiB", spill=False):
        ours = xr.open_zarr(tmp_path / "in", chunked_array_type="skerry", consolidated=False).sst
        template = changed(sst)
        ours.map_blocks(changed, template=template).to_zarr(tmp_path / "out", consolidated=False)
    written = xr.open_zarr(tmp_path / "out", chunks=None, consolidated=False).sst
    xr.testing.assert_equal(written, template)


def test_a_scalar_is_written_beside_an_array_from_the_same_file(mesh, tmp_path):
    sample().to_zarr(tmp_path / "in", consolidated=False)

    def summary(sst):
        return xr.Dataset({"kelvin": sst + 273.15, "hottest": sst.max()})

    ours = xr.open_zarr(tmp_path / "in", chunked_array_type="skerry", consolidated=False).sst
    summary(ours).to_zarr(tmp_path / "out", consolidated=False)
    written = xr.open_zarr(tmp_path / "out", chunks=None, consolidated=False)
    xr.testing.assert_equal(written, summary(sample()))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("function", [lambda h: h**0.5, lambda h: 1 / h, lambda h: h.clip(1, 2)])
def test_a_vectorized_function_that_needs_numpys_numbers_gets_them_as_with_dask(mesh, function):
    depth = xr.DataArray([4.0, 0.0, -4.0])
    how = {"vectorize": True, "dask": "parallelized", "output_dtypes": [float]}
    result = xr.apply_ufunc(function, on_mesh(depth), **how)
    np.testing.assert_array_equal(result.values, function(depth.values))


def test_a_vectorized_functions_masked_result_is_nan_and_no_nan_becomes_an_integer(mesh):
    sst = xr.DataArray([[4.0, np.nan], [np.nan, np.nan]], dims=("x", "time"))

    def applied(function, dtype, field):
        how = {"vectorize": True, "dask": "parallelized", "output_dtypes": [dtype]}
        return xr.apply_ufunc(function, field, input_core_dims=[["time"]], **how).values

    for field in sst, on_mesh(sst):
        means = applied(lambda series: np.ma.masked_invalid(series).mean(), float, field)
        np.testing.assert_array_equal(means, [4, np.nan])
        with pytest.raises(ValueError, match="NaN to integer"):
            applied(lambda series: series[0], int, field)
        with pytest.raises(OverflowError):
            applied(lambda series: np.int64(70_000), np.int16, field)


def test_map_blocks_refuses_names_that_are_not_the_templates(mesh):
    ours = on_mesh(sample().assign_coords(name="gulf")).chunk(time=5)
    with pytest.raises(ValueError, match="a block's 'name' is bay"):
        ours.map_blocks(lambda x: x.assign_coords(name="bay"), template=ours).compute()


def test_no_block_sees_what_another_did_to_an_argument(mesh):
    def shifted(block, offset):
        offset += 1
        return block * 0 + offset[0]

    ours, given = on_mesh(sample()).chunk(time=1), lambda: {"offset": np.zeros(1)}
    results = [
        ours.map_blocks(shifted, kwargs=given()),
        ours.map_blocks(shifted, [np.zeros(1)]),
        xr.apply_ufunc(shifted, ours, kwargs=given(), dask="parallelized"),
        sk.map_blocks(shifted, ours.data, **given()),
        sk.map_blocks(shifted, ours.data, np.zeros(1)),
        sk.apply_gufunc(shifted, "()->()", ours.data, **given()),
        sk.map_overlap(shifted, ours.data, depth=0, **given()),
    ]
    assert [np.unique(np.asarray(x)).tolist() for x in results] == [[1]] * len(results)


def test_numpys_generalised_ufuncs_get_the_chunks_too(mesh):
    x = sk.ones((4, 6, 6), placements=(sk.Shard(1), sk.Shard(2))).rechunk((1, -1, -1))
    squared = sk.apply_gufunc(np.matmul, "(),()->()", x, x, output_dtypes=float)
    assert np.unique(squared.to_numpy()).tolist() == [6]


KEEPING_TIME = [
    lambda x: x.ffill("time"),
    lambda x: x.bfill("time"),
    lambda x: x.interpolate_na("time"),
    lambda x: x.interp(time=x.time[2:7] + np.timedelta64(1, "h")),
    lambda x: x.interp(time=x.time[2:7], method="cubic"),
    lambda x: x.interp(x=[0.5, 1.5]),
    lambda x: x.cumsum("time"),
    lambda x: x.cumprod("time"),
    lambda x: x.diff("time"),
    lambda x: x.differentiate("time"),
    lambda x: x.cumulative_integrate("x"),
    lambda x: x.rolling(time=3).mean(),
    lambda x: x.rolling(time=3).median(),
    lambda x: x.coarsen(time=2).mean(),
    lambda x: x.pad(y=1),
    lambda x: x.prod("y"),
    lambda x: x.quantile([0.1, 0.9], "y"),
    lambda x: x.idxmax("y"),
    lambda x: x.sortby("time", ascending=False),
    lambda x: x.stack(cell=("y", "x")).unstack(),
    lambda x: x.groupby("time.month") - x.groupby("time.month").mean(),
    lambda x: x.groupby("y").mean(),
    lambda x: x.weighted(x.y).mean("y"),
    lambda x: x.polyfit("y", 1).polyfit_coefficients,
    lambda x: x.polyfit("y", 2, skipna=False).polyfit_coefficients,
    lambda x: xr.dot(x, x.y, dim="y"),
    lambda x: xr.corr(x, x + 1, "y"),
]


@pytest.mark.parametrize("step", KEEPING_TIME)
def test_a_dimension_that_was_asked_for_whole_stays_so(mesh, step):
    result = step(on_mesh(sample()).chunk(time=-1))
    assert labels_of(result.data)[result.get_axis_num("time")] == (result.sizes["time"],)


def test_linear_algebra_keeps_the_chunks_of_its_batch(mesh):
    x = (sk.zeros((10, 3, 3)) + sk.eye(3)).rechunk({0: 4})
    results = np.linalg.inv(x), np.linalg.solve(x, x), np.linalg.det(x), *np.linalg.eigh(x)
    more = *np.linalg.svd(x), np.multiply.outer(x, [1, 2]), np.cov(x[:, 0]), np.corrcoef(x[:, 0])
    assert {result.chunks[0] for result in (*results, *more)} == {(4, 4, 2)}


def test_a_running_sum_by_group_keeps_its_chunks(mesh):
    pytest.importorskip("flox")
    plain = sample().assign_coords(kind=("time", np.arange(12) % 3))
    result = (
        plain.copy(data=sk.asarray(plain.values).rechunk({0: 5, 1: 4})).groupby("kind").cumsum()
    )
    assert result.chunksizes["time"] == (5, 5, 2) and result.chunksizes["y"] == (4, 2)
    np.testing.assert_allclose(
        result.transpose(*plain.dims).values[::3], plain.values[::3].cumsum(0)
    )


@pytest.mark.parametrize("method", ["linear", "nearest", "cubic", "pchip"])
@pytest.mark.parametrize("places", ["f4", "f8"])
def test_interp_has_xarrays_dtype_and_values(mesh, method, places):
    sst = sample().astype("f4").assign_coords(x=np.arange(8, dtype=places))
    points = xr.DataArray(np.array([0.5, 2.25], places), dims="p")
    sloping = xr.DataArray(np.linspace(1, 2, 6), {"y": sst.y})
    for where in {"x": points.values}, {"x": points, "y": points}, {"x": sloping}:
        for x in (sst, sst[0, 0]) if where["x"] is points.values else (sst,):
            expected = x.interp(where, method=method)
            result = on_mesh(x).interp(where, method=method).compute()
            assert result.dtype == expected.dtype, where
            xr.testing.assert_allclose(result, expected)


def test_interp_by_a_polynomial_of_high_order_has_xarrays_dtype(mesh):
    series = xr.DataArray(np.arange(24, dtype="f4").reshape(2, 12), {"x": range(12)}, ("y", "x"))
    how = {"x": [0.5, 7.25], "method": "polynomial", "kwargs": {"order": 9}}
    assert on_mesh(series).interp(**how).dtype == series.interp(**how).dtype


@pytest.mark.parametrize("skipna", [False, True])
def test_polyfit_over_dates_is_accurate_with_or_without_skipping(mesh, skipna):
    u, time = np.linspace(-1, 1, 240), xr.date_range("2020-03-01", periods=240, freq="h")
    values = np.random.default_rng(0).normal(101_325, 20, (240, 40))
    fit = on_mesh(xr.DataArray(values, {"time": time}, ("time", "cell"))).polyfit("time", 3, skipna)
    curve = xr.polyval(xr.DataArray(time, dims="time"), fit.polyfit_coefficients.compute())
    assert abs(curve.values - np.vander(u, 4) @ np.polyfit(u, values, 3)).max() < 0.1
