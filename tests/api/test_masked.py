"""What is computed from a masked array with nothing masked, against NumPy."""

import numpy as np
import pytest
import xarray as xr

import skerry as sk

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

X = np.array([[4.0, 0, -6, np.nan], [1, 2, 3, np.nan], [0.5, 7, 0, np.nan]])
AREAS = {"bare": np.ma.array([2.0, 1, 3, 5]), "full": np.ma.array([2.0, 0, 3, 5], mask=False)}


def run(program, xp, area):
    names = {"np": np, "xp": xp, "xr": xr, "ma": np.ma.array, "area": AREAS[area]}
    names |= {"x": xp.asarray(X.copy()), "k": xp.arange(12).reshape(3, 4)}
    *steps, last = f"y = x * area; z = np.log(y); {program}".split("; ")
    exec("\n".join(steps), names)
    return eval(last, names)


@pytest.mark.parametrize("area", AREAS)
@pytest.mark.parametrize(
    "program",
    [
        *(f"np.{name}(y)" for name in ("log", "log10", "sqrt", "arcsin", "arctanh", "arccosh")),
        *("1 / y", "x // y", "x % y", "y ** 0.5", "y ** -1", "xp.log(xp.add(area, x))", "z ** 0"),
        *(
            "np.fmax(z, 1)",
            "z.clip(0, 1)",
            "z.astype('f4')",
            "z.round(1).copy()",
            "divmod(z, 2)[1]",
        ),
        *("z.T[1:]", "z.reshape(2, 6)[[1, 0]]", "z[k > 2]", "np.roll(z, 1)", "np.log(y.T[::2])"),
        *(f"(1 / y).{name}()" for name in ("sum", "prod", "mean", "var", "std", "min", "max")),
        *(f"np.{name}(1 / y, axis=0)" for name in ("sum", "mean", "std", "max", "nansum")),
        *(f"np.{name}(z)" for name in ("nansum", "nanmean", "nanmin", "nanmax", "nanstd")),
        *("(z > 0).sum()", "(z < 99).all(1)", "(k // ma([0, 1, 2, 3])).min()", "y.sum(0)"),
        *("np.nansum(y / area.sum())", "np.sqrt(y.mean(0))", "y.mean()", "np.diff(y) / 2"),
        *("np.divide(area, x * 1e-310)", "np.divide.outer(z[0], y[2])", "x.max() / area"),
        *("s = x[0, 0]; s /= area; s", "s = x[0, 1]; s *= area; 1 / s", "x /= area; 1 / x"),
        *("y /= x; y", "y **= 0.5; y.sum()", "y += z; y", "v = z[0]; z *= 2; v"),
        *("np.log(xp.asarray(y))", "np.log(np.where(k, y, 0))", "np.log(y[0, 1])"),
        *("np.log(x[ma([0, 1])])", "np.log(xp.asarray(area))", "xp.asarray(y)[0] = 9; y"),
        *("np.where(np.isnan(y / 2), 0, y / 2)", "(area * (1 / y)).sum()", "y[0] = 0; 1 / y"),
        *("xr.DataArray(z)", "np.log(xr.DataArray(y))", "np.log(xr.DataArray(x) * area)"),
        *(
            "np.shape(z), (np.ndim(z), np.size(z))",
            "z = 1 / y; z[1, :1].base; z.sum()",
            "np.iscomplexobj(z)",
        ),
        *("np.nansum(np.ones_like(z))", "xr.DataArray(np.nan_to_num(z))", "np.atleast_3d(z)"),
        *("np.asarray(np.nan_to_num(y / 2))", "np.ma.filled(k // ma([0, 1, 2, 3]), 7)"),
        *(
            "np.nansum(k // ma([0, 1, 2, 3]) + 1)",
            "np.diff((x * ma(2.0)).var(0))",
            "np.log(abs(np.fft.rfft(y[:, :2] * 0)))",
        ),
        *("xr.DataArray(k * ma([1, 1, 2, 3], mask=False)) + 0.5", "np.average(x, 0, area[:3])"),
        *(
            f"n = np.nan_to_num(y / 2); {step}"
            for step in (
                *(
                    "np.asarray(n / 2)",
                    "np.asarray(n**2)",
                    "n *= 2; np.asarray(n)",
                    "n + z * y / 2",
                ),
                *("(n / 2 + 1).mean()", "xr.DataArray(n * 2)", "xr.DataArray(k) * (n * 2)"),
            )
        ),
        *("np.nan_to_num(y.std(0)).sum()", "np.asarray(np.nan_to_num(y.mean(0)) * 2)"),
        *("xr.DataArray(x) % area", "xr.DataArray(k) // ma([0, 1, 2, 3])"),
    ],
)
def test_later_steps_mask_what_numpys_do(mesh, program, area):
    found, expected = np.asarray(run(program, sk, area)), run(program, np, area)
    expected = expected.filled(np.nan) if np.ma.is_masked(expected) else np.asarray(expected)
    np.testing.assert_allclose(found, expected, strict=True)


@pytest.mark.parametrize(
    "program",
    [
        *("np.cumsum(z)", "np.sort(z)", "z.argmax()", "z @ x.T", "np.stack([z, z])", "z[0, 1]"),
        *("np.ma.filled(y.mean(0), 0)", "y.std(0).sum()", "np.nan_to_num(y.std(0)).mean()"),
        *("(y - np.cumsum(y, 0).mean(0)).max()", "z[...] = z * 2", "(1 / y)[z > 0] = 1"),
        "v = x * ma(1.0); v[...] = y; v.mean(0).max()",
        *("x[...] = z", "v = z[0]; z[0] = 1", "x += z", "np.add(z, 1, out=x)", "np.log(x, out=y)"),
        *("z[0] = 1", "z[k > 4] = y[0, 0]", "z.fill(1)", "z.real[0] = 1", "z[z > 0] = 0"),
        *("v = y[0]; v /= 0", "(k // ma([0, 1, 2, 3])).to_numpy()", "z.ravel('K')"),
        *("np.log(np.cumsum(y, 0))", "y.mean(0).mean()", "xp.log(y, y)", "np.add.reduce(z)"),
    ],
)
def test_a_step_that_would_lose_the_mask_is_refused(mesh, program):
    with pytest.raises(TypeError, match="mask would be lost"):
        run(f"{program}; None", sk, "full")


def test_masked_floats_are_shown_and_written_as_nan(mesh, tmp_path):
    z, expected = run("z", sk, "full"), run("z", np, "full").filled(np.nan)
    sk.to_zarr(z.persist(), tmp_path / "z")
    np.testing.assert_allclose(sk.open_zarr(tmp_path / "z").to_numpy(), expected)
    assert (str(z), repr(z)) == (str(expected), repr(sk.asarray(z)))


@pytest.mark.parametrize(
    "line",
    [
        *("np.ma.median(y, 0)", "np.ma.sort(y)", "np.array(y, subok=True)", "np.require(y)"),
        *("np.ma.array(y).mean(0)", "np.ma.masked_less(y, 1)", "np.asarray(y.mask)"),
        *("np.ma.getdata(y)[:, 0]", "np.asarray(y)[:, 0]"),
    ],
)
def test_numpy_reads_the_mask_where_it_keeps_subclasses(mesh, line):
    data, area = np.arange(1.0, 13).reshape(4, 3), np.ma.array([2.0, 0, 8])
    found, expected = (eval(line, {"np": np, "y": x / area}) for x in (sk.asarray(data), data))
    assert (type(found), found.tolist()) == (type(expected), expected.tolist())
