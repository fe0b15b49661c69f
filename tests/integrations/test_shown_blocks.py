"""A function gets the blocks that `chunks` shows, and what it returns is kept or refused."""

import re

import numpy as np
import pytest
import xarray as xr

import skerry as sk

OURS = {"chunked_array_type": "skerry"}
DIMS = "time", "lat", "lon"
MAPS = xr.DataArray(np.arange(40 * 24.0).reshape(40, 4, 6), dims=DIMS, name="t")
ALONG_TIME = {"input_core_dims": [["time"]], "output_core_dims": [["time"]]}
ALONG_TIME |= {"dask": "parallelized", "output_dtypes": ["f4"]}


def anomaly(block):
    return block - block.mean((0, 1), keepdims=True)


@pytest.fixture(scope="module")
def large(tmp_path_factory):
    """74 MiB of maps, as NumPy holds them and in an archive."""
    values = np.random.default_rng(0).standard_normal((300, 180, 360), "f4")
    maps = xr.DataArray(values + np.linspace(-9, 9, 180, dtype="f4")[:, None], dims=DIMS, name="t")
    path = tmp_path_factory.mktemp("large") / "maps.zarr"
    maps.to_zarr(path, encoding={"t": {"chunks": (30, 180, 360)}}, consolidated=False)
    return maps, path


SOURCES = {
    "whole time": lambda _, path: xr.open_zarr(path, consolidated=False, **OURS).t.chunk(time=-1),
    "as opened": lambda _, path: xr.open_zarr(path, consolidated=False, **OURS).t,
    "from memory": lambda maps, _: maps.chunk(time=-1, **OURS),
    "no chunks": lambda maps, _: maps.copy(data=sk.asarray(maps.values)),
}


@pytest.mark.parametrize("source", SOURCES)
def test_apply_ufunc_does_not_cut_a_large_block(mesh, large, source):
    x = SOURCES[source](*large)
    assert [len(own) for own in x.chunks[1:]] == [1, 1]
    found, expected = (xr.apply_ufunc(anomaly, y, **ALONG_TIME) for y in (x, large[0]))
    assert np.allclose(found.values, expected, atol=1e-2)


@pytest.mark.parametrize("source", ["whole time", "from memory"])
def test_nor_do_apply_gufunc_and_map_overlap(mesh, large, source):
    x, values = SOURCES[source](*large).data, large[0].values
    found = sk.apply_gufunc(anomaly, "(t)->(t)", x, axis=0, output_dtypes="f4")
    assert np.allclose(found, values - values.mean((1, 2), keepdims=True), atol=1e-2)
    found = sk.map_overlap(lambda b: b - b.mean(1, keepdims=True), x, depth={2: 1}, dtype="f4")
    assert np.allclose(found, values - values.mean(1, keepdims=True), atol=1e-2)


@pytest.mark.parametrize(
    "call",
    [
        lambda x: xr.apply_ufunc(anomaly, x, **ALONG_TIME),
        lambda x: x.map_blocks(lambda b: b - b.mean("time"), template=x),
        lambda x: x.map_blocks(lambda b: b.mean("time")),
    ],
)
def test_a_block_that_does_not_fit_is_refused_with_chunks_that_do(call):
    with sk.Mesh((4, 4), dry_run=True, sandbox=False, memory_limit="2 GiB"):
        x = xr.DataArray(sk.zeros((3650, 720, 1440), "f4"), dims=DIMS).chunk(time=-1)
        with pytest.raises(sk.PlanError, match="chunks say, and memory_limit is") as refusal:
            call(x)
        advice = re.search(r"\.chunk\(\{.*\}\)", str(refusal.value))[0]
        assert "time" not in advice
        call(eval(f"x{advice}", {"x": x}))


def test_the_advice_names_the_operands_own_axes():
    def summed(x):
        return sk.apply_gufunc(lambda b: b.cumsum(-1), "(t)->(t)", x, axis=0, output_dtypes="f4")

    with sk.Mesh((4, 4), dry_run=True, sandbox=False, memory_limit="4 GiB"):
        x = sk.zeros((1461, 720, 1440), "f4").rechunk({0: 10})
        with pytest.raises(sk.PlanError, match=r"each place along \[1\]") as refusal:
            summed(x)
        advice = re.search(r"\.rechunk\(\{.*\}\)", str(refusal.value))[0]
        assert summed(eval(f"x{advice}", {"x": x})).persist().shape == x.shape


def test_a_listed_function_needs_no_chunks_however_large_the_array():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False, memory_limit="4 GiB"):
        x = xr.DataArray(sk.zeros((3650, 720, 1440), "f4"), dims=DIMS).chunk(time=-1)
        assert xr.apply_ufunc(np.sort, x, **ALONG_TIME).shape == (720, 1440, 3650)


@pytest.mark.parametrize("days", [10, (1, 1, 38)])
@pytest.mark.parametrize(
    "function",
    [
        lambda x: x.mean("time"),
        lambda x: x.count("time"),  # which every block of ten days agrees on
        lambda x: x.sum(),
        lambda x: xr.Dataset({"least": x.min("time"), "most": x.max("time")}),
    ],
)
def test_map_blocks_reduces_over_all_of_a_dimension(mesh, function, days):
    x, expected = MAPS.chunk(time=days, lat=2, **OURS), function(MAPS)
    xr.testing.assert_identical(x.map_blocks(function, template=expected).compute(), expected)
    if isinstance(expected, xr.DataArray):
        xr.testing.assert_identical(x.map_blocks(function).compute(), expected)


@pytest.mark.parametrize("days", [10, (1, 1, 38)])
@pytest.mark.parametrize("is_coordinate", [False, True])
def test_a_variable_without_a_dimension_must_be_the_same_in_all_its_blocks(
    mesh, days, is_coordinate
):
    ds = xr.Dataset({"t": MAPS, "area": MAPS[0].where(MAPS[0] > 3)})
    ds = ds.set_coords(["area"] * is_coordinate)
    x = ds.chunk(time=days, lat=2, **OURS)
    xr.testing.assert_identical(x.map_blocks(lambda b: b * 2, template=x).compute(), ds * 2)

    def changed(b):
        return b.assign({"area": b.area.variable + b.t.variable.mean("time")})

    with pytest.raises(ValueError, match=r"different values .* \.chunk\(\{'time': -1\}\)"):
        x.map_blocks(changed, template=x).area.compute()


@pytest.mark.parametrize("days", [MAPS, MAPS.to_dataset()], ids=["array", "dataset"])
def test_an_argument_of_the_same_name_does_not_hide_a_reduction(mesh, days):
    x, normal = days.chunk(time=10, **OURS), MAPS[0].to_dataset()
    assert (x.map_blocks(lambda b, c: (b - c).count("time"), [normal]).t.values == 40).all()


WAYS = {
    "template": lambda f, x: x.map_blocks(f, template=x),
    "ufunc": lambda f, x: xr.apply_ufunc(f, x, dask="parallelized", output_dtypes=[x.dtype]),
    "blocks": lambda f, x: x.data.map_blocks(f, dtype=x.dtype),
    "overlap": lambda f, x: sk.map_overlap(f, x.data, depth=1, dtype=x.dtype),
    "gufunc": lambda f, x: sk.apply_gufunc(f, "()->()", x.data, output_dtypes=x.dtype),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("stated", "returned"), [("f8", "bool"), ("f8", "int32"), ("c16", "float64")]
)
def test_another_kind_of_number_than_was_stated_is_refused(mesh, way, stated, returned):
    x = MAPS.astype(stated).chunk(time=10, **OURS)
    with pytest.raises(TypeError, match=f"state {returned} as its dtype"):
        np.asarray(WAYS[way](lambda b: b.real.astype(returned), x))


@pytest.mark.parametrize("way", WAYS)
def test_singles_are_widened_to_the_doubles_that_were_stated(mesh, way):
    found = WAYS[way](lambda b: b.astype("f4"), MAPS.chunk(time=10, **OURS))
    np.testing.assert_array_equal(np.asarray(found), MAPS.values, strict=True)


def test_a_vectorized_function_may_give_zero_among_its_floats(mesh):
    def root(line):
        return np.sqrt(line.sum()) if line[0] else 0

    how = {"input_core_dims": [["time"]], "vectorize": True, "dask": "parallelized"}
    found = xr.apply_ufunc(root, MAPS.chunk(lat=2, **OURS), **how)
    assert found[0, 0] == 0 and found[0, 1] == np.sqrt(MAPS[:, 0, 1].sum())


def test_a_librarys_function_keeps_its_own_kind(mesh):
    how = {"input_core_dims": [["time"]], "kwargs": {"axis": -1}, "output_dtypes": [float]}
    both = (
        xr.apply_ufunc(np.count_nonzero, x, dask="parallelized", **how)
        for x in (MAPS.chunk(lat=2, **OURS), MAPS)
    )
    np.testing.assert_array_equal(*(x.values for x in both), strict=True)


def test_a_librarys_function_may_give_reals_among_its_complex_numbers(mesh):
    x = xr.DataArray([[[0.0, -1], [1, 0]], [[2, 0], [0, 3]]], dims=DIMS)
    how = {"input_core_dims": [DIMS[1:]], "output_core_dims": [["lat"]], "dask": "parallelized"}
    chunked = x.chunk(time=1, **OURS)
    found = xr.apply_ufunc(np.linalg.eigvals, chunked, output_dtypes=[complex], **how)
    np.testing.assert_array_equal(found.values, np.linalg.eigvals(x), strict=True)


@pytest.mark.parametrize("needs_ten_days", [False, True])
def test_a_static_variable_in_the_result_does_not_join_the_chunks(mesh, needs_ten_days):
    def less_its_first_day(block):
        assert block.sizes["time"] == 10 or not needs_ten_days
        return (block - block.isel(time=0)).assign(crs=0, weights=np.cos(block.lat))

    ds = MAPS.to_dataset().assign_coords(lat=range(4))
    blocks = [less_its_first_day(ds.isel(time=slice(k, k + 10))) for k in range(0, 40, 10)]
    expected = xr.concat(blocks, "time", data_vars="minimal")
    x = ds.chunk(time=10, lat=2, **OURS)
    found = x.map_blocks(less_its_first_day, template=expected).compute()
    xr.testing.assert_identical(found, expected)


def test_a_scalar_in_the_result_does_not_make_the_archive_one_block():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False, memory_limit="4 GiB"):
        ds = xr.Dataset({"t": (DIMS, sk.zeros((1461, 720, 1440), "f4"))}).chunk(time=10)
        assert ds.map_blocks(lambda b: (2 * b).assign(crs=0)).t.persist().chunks == ds.t.chunks


@pytest.mark.parametrize("days", [1, 10])
@pytest.mark.parametrize("reduction", ["count", "max"])
@pytest.mark.parametrize("is_coordinate", [False, True])
def test_a_reduction_beside_data_that_keep_the_dimension_is_refused(
    mesh, days, reduction, is_coordinate
):
    def with_reduction(block):
        found = block.assign(reduced=getattr(block.t, reduction)("time"))
        return found.set_coords(["reduced"] * is_coordinate)

    ds = MAPS.to_dataset()
    x, expected = ds.chunk(time=days, **OURS), with_reduction(ds)
    with pytest.raises(ValueError, match=r"different values .* \.chunk\(\{'time': -1\}\)"):
        x.map_blocks(with_reduction, template=expected).reduced.compute()
    found = x.chunk(time=-1).map_blocks(with_reduction, template=expected)
    xr.testing.assert_identical(found.compute(), expected)


def test_a_large_new_coordinate_is_compared_in_all_blocks(mesh):
    x = xr.DataArray(np.zeros((40, 600, 600), "f4"), dims=DIMS)
    x[35] = 9
    found = x.chunk(time=10, **OURS).map_blocks(lambda b: b.assign_coords(hot=b.any("time")))
    with pytest.raises(ValueError, match="different values"):
        found.hot.compute()


def test_a_function_that_works_in_place_is_applied_once(mesh):
    def less_one(block):
        block["t"] -= 1
        return block.assign(crs=0)

    ds = MAPS.to_dataset()
    found = ds.chunk(time=10, **OURS).map_blocks(less_one).compute()
    xr.testing.assert_identical(found, less_one(ds.copy(deep=True)))


def test_blocks_of_one_day_tell_a_range_from_a_land_mask(mesh):
    def with_maps(block):
        span = block.t.max("time") - block.t.min("time")
        return block.assign(span=span), block.assign(sea=block.t.notnull().any("time"))

    ds = MAPS.where(MAPS.lon > 0).to_dataset()
    x, (with_span, with_mask) = ds.chunk(time=1, lat=2, **OURS), with_maps(ds)
    found = x.map_blocks(lambda b: with_maps(b)[1], template=with_mask)
    xr.testing.assert_identical(found.compute(), with_mask)
    found = x.map_blocks(lambda b: with_maps(b)[0], template=with_span)
    with pytest.raises(ValueError, match="different values"):
        found.span.compute()
    xr.testing.assert_identical(found.t.compute(), ds.t)


def test_a_function_that_may_write_gets_only_the_blocks_that_were_asked_for(tmp_path):
    def logged(block):
        with open(tmp_path / "lengths", "a") as log:
            print(block.sizes["time"], file=log)
        return block.assign(crs=0)

    ds = MAPS.to_dataset()
    with sk.Mesh(2, pure=False, audit=0):
        ds.chunk(time=10, **OURS).map_blocks(logged, template=ds.assign(crs=0)).compute()
    assert set((tmp_path / "lengths").read_text().split()) == {"10"}
