"""Masked arrays are refused as operands, and are converted only if nothing is masked."""

import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr

import skerry as sk

X = np.array([[4.0, 0, -6, np.nan], [1, 2, 3, np.nan], [0.5, 7, 0, np.nan]])
AREA = np.array([2.0, 1, 3, 5])
MASKS = {"nomask": np.ma.nomask, "none masked": False, "one masked": [0, 1, 0, 0]}
OPERATIONS = [
    *(f"x {sign} area" for sign in ("+", "*", "/", "//", "%", "**", "@", "<", "==")),
    *("x.__itruediv__(area)", "x.max() / area", "divmod(x, area)[1]", "np.divide(area, x)"),
    *("xp.multiply(area, x)", "np.multiply.outer(x, area)", "np.maximum(x, area)"),
    *("np.divide(x, area, out=x)", "x.clip(0, area)"),
    *("np.average(x, 1, weights=area)", "np.trapezoid(x, area)", "np.dot(x, area)"),
    *("np.stack([x[0], area])", "np.concatenate([x, area[None]])", "np.einsum('ij,j', x, area)"),
    *("(xr.DataArray(x) * area).data", "(xr.DataArray(x) / area).data"),
    "x.astype('i8').astype('m8[s]') * area",
    "xr.apply_ufunc(np.add, xr.DataArray(x), area, dask='parallelized').data",
]
CONVERSIONS = [
    *("xp.asarray(area)", "xp.array(area, 'f4')", "xp.asarray([area, area])"),
    *("xp.ascontiguousarray(area)", "x / xp.asarray(area)", "np.where(area > 2, x, np.nan)"),
    *("np.where(x > 0, x, area)", "x.__setitem__(0, area) or x"),
    "np.add(x, 1, where=area > 2, out=x)",
]
# NumPy goes by what lies beneath the mask of a key, and xarray makes NaN of what is masked.
WHATEVER_IS_MASKED = [
    *("x[:, area > 2]", "x[:, area.astype(int) % 4]", "x.__setitem__((..., area > 2), 0) or x"),
    "(xr.DataArray(x) * xr.DataArray(area, dims='dim_1')).data",
]


def run(line, xp, area):
    with np.errstate(all="ignore"):
        return eval(line, {"np": np, "xr": xr, "xp": xp, "x": xp.asarray(X.copy()), "area": area})


@pytest.mark.parametrize("line", OPERATIONS)
def test_a_masked_operand_is_refused_and_the_advice_mends_it(mesh, line):
    for mask in MASKS.values():
        area = np.ma.array(AREA, mask=mask)
        with pytest.raises(TypeError, match=r"mask would be lost.*filled\(np.nan\)"):
            run(line, sk, area)
        found, expected = (run(line, xp, area.filled(np.nan)) for xp in (sk, np))
        np.testing.assert_array_almost_equal(found.to_numpy().astype(float), expected.astype(float))


def test_so_is_a_dask_array_of_masked_chunks(mesh):
    with pytest.raises(TypeError, match="mask would be lost"):
        sk.asarray(X) / dask.array.ma.masked_greater(dask.array.asarray(AREA), 9)


@pytest.mark.parametrize("line", CONVERSIONS)
def test_where_numpys_result_is_plain_an_array_with_nothing_masked_is_taken(mesh, line):
    for mask in np.ma.nomask, False:
        found, expected = (run(line, xp, np.ma.array(AREA, mask=mask)) for xp in (sk, np))
        assert type(expected) is np.ndarray
        np.testing.assert_array_equal(found.to_numpy(), expected, strict=True)


@pytest.mark.parametrize("line", CONVERSIONS)
def test_a_conversion_never_drops_a_masked_element(mesh, line):
    with pytest.raises(TypeError, match="mask would be lost"):
        run(line, sk, np.ma.array(AREA, mask=MASKS["one masked"]))


@pytest.mark.parametrize("line", WHATEVER_IS_MASKED)
def test_keys_and_data_arrays_take_any_masked_array(mesh, line):
    for mask in MASKS.values():
        found, expected = (run(line, xp, np.ma.array(AREA, mask=mask)) for xp in (sk, np))
        np.testing.assert_array_equal(found.to_numpy(), expected, strict=True)


def test_a_function_may_hold_a_masked_array(mesh):
    area = np.ma.array(AREA, mask=MASKS["one masked"])
    found = sk.apply_along_axis(lambda row, by: (row / by).sum(), 1, sk.asarray(X), area)
    np.testing.assert_allclose(found.to_numpy(), (X / area).sum(1))


def test_land_can_be_zeroed_after_a_division_by_what_netcdf4_has_read(mesh, tmp_path):
    with netCDF4.Dataset(tmp_path / "grid.nc", "w") as file:
        file.createDimension("x", 4)
        file.createVariable("dx", "f8", "x")[:] = AREA
        with pytest.raises(TypeError, match="set_always_mask"):
            sk.asarray(X) / file["dx"][:]
        ways = [file["dx"][:].filled(np.nan), sk.asarray(file["dx"][:]), sk.asarray(file["dx"])]
        file.set_always_mask(False)
        ways.append(file["dx"][:])
    for dx in ways:
        g = sk.asarray(X) / dx
        g[np.isnan(g)] = 0
        np.testing.assert_array_equal(g.to_numpy(), np.nan_to_num(X / AREA))
