"""`skerry.scipy.interpolate`, beside SciPy."""

import numpy as np
import pytest
import xarray as xr
from scipy import interpolate

import skerry as sk
from skerry.scipy import interpolate as our_interpolate
from tests.scipy.comparing import On, compare, field, ours, same, theirs

KNOTS, POINTS = np.geomspace(1, 50, 9), np.linspace(0.5, 49, 6)
MAKERS = [
    ("CubicSpline", {"bc_type": "natural"}),
    ("PchipInterpolator", {"extrapolate": False}),
    ("interp1d", {"fill_value": "extrapolate"}),
    ("interp1d", {"kind": "cubic", "bounds_error": False, "fill_value": (0, 1)}),
    ("make_interp_spline", {"k": 2}),
    ("make_smoothing_spline", {"lam": 0.5}),
]


@pytest.mark.parametrize(("name", "options"), MAKERS)
def test_along_an_axis(mesh, name, options):
    for y, axis in (field(2, 9, 5), 1), (field(4, 9, dtype="f4"), -1), (field(9, 1, dtype="i4"), 0):
        given = f"interpolate.{name}", KNOTS, On(y)
        found, right = (make(*given, axis=axis, **options) for make in (ours, theirs))
        for points in POINTS, POINTS.reshape(2, 3), 7.5, POINTS[:1]:
            same(found(points), right(points))
        if name != "interp1d":
            same(found(POINTS, 1), right(POINTS, 1))
            same(found.antiderivative().derivative(2)(POINTS), right.derivative()(POINTS))
            same(found.integrate(2, 9), right.integrate(2, 9))


def test_functions_and_two_operands(mesh):
    y, slopes = field(2, 3, 9, 5)
    compare("interpolate.pchip_interpolate", KNOTS, On(y), POINTS, 1, axis=1)
    given = "interpolate.CubicHermiteSpline", KNOTS, On(y), On(slopes), 1
    same(ours(*given)(POINTS), theirs(*given)(POINTS))


@pytest.mark.parametrize("name", ["CubicSpline", "interp1d"])
def test_a_table_in_the_script_at_points_on_the_mesh(mesh, name):
    points = field(4, 7) * 9 + 1
    for y, axis in (field(9), 0), (field(2, 9, 3), 1):
        found = getattr(our_interpolate, name)(KNOTS, y, axis=axis)
        assert isinstance(found, getattr(interpolate, name))
        same(found(sk.asarray(points)), found(points))


def test_later_writes_change_nothing(mesh):
    knots, y = KNOTS.copy(), sk.asarray(values := field(4, 9))
    made = our_interpolate.interp1d(knots, y)
    knots += 1
    y += 1
    same(made(POINTS[1:]), interpolate.interp1d(KNOTS, values)(POINTS[1:]))


def test_errors_and_advice(mesh):
    y = sk.asarray(field(9, 4))
    with pytest.raises(ValueError, match="strictly increasing"):
        our_interpolate.CubicSpline(KNOTS[::-1], y)
    with pytest.raises(ValueError, match="below the interpolation range"):
        our_interpolate.interp1d(KNOTS, y, axis=0)(POINTS)
    assert (our_interpolate.CubicSpline(KNOTS, y).x == KNOTS).all()
    with pytest.raises(sk.PlanError, match=r"to_numpy\(\)"):
        our_interpolate.CubicSpline(KNOTS, sk.zeros((9, 10**6))).roots()
    with pytest.raises(ValueError, match="read-only"):
        our_interpolate.CubicSpline(KNOTS, y).c[0] = 0
    assert our_interpolate.CubicSpline(KNOTS, y.to_numpy()).roots().shape == (4,)


@pytest.mark.parametrize("method", ["linear", "nearest"])
@pytest.mark.parametrize("dtype", ["f8", "f4", "i4"])
def test_a_grid_at_scattered_points(mesh, method, dtype):
    given = "interpolate.interpn", (KNOTS, np.arange(5)[::-1]), On(field(9, 5, 3, dtype=dtype))
    places = field(4, 6, 2) * [40, 3.5] + [1, 0]
    compare(*given, places, method)
    if (method, dtype) != ("nearest", "i4"):  # SciPy raises, as this grid descends
        compare(*given, (POINTS[:, None], [0, 2.5, 9]), method, bounds_error=False)
    compare(*given, (POINTS[:, None], [0, 2.5, 9]), method, bounds_error=False, fill_value=-1)
    compare(*given, [0.5, 4.5], method, bounds_error=False, fill_value=None)
    with pytest.raises(ValueError, match="out of bounds"):
        ours(*given, places * 2, method)


@pytest.mark.parametrize("kind", ["slinear", "cubic"])
def test_a_gap_spoils_what_it_does_in_scipy(mesh, kind):
    y = field(9, 6, 5)
    y[4, 2, 1] = np.nan
    given = "interpolate.interp1d", KNOTS, On(y), kind, 0
    same(ours(*given)(POINTS[1:]), theirs(*given)(POINTS[1:]))


def test_akima_of_lines_of_very_different_sizes_is_scipys():
    knots, y = np.arange(9.0), np.random.default_rng(0).random((9, 2)) * [1e-12, 1]
    with sk.Mesh(2, shard_above=0):
        on_mesh = sk.asarray(y, placements=(sk.Shard(1),))
        found = np.asarray(our_interpolate.Akima1DInterpolator(knots, on_mesh)([3.5]))
    np.testing.assert_allclose(found, interpolate.Akima1DInterpolator(knots, y)([3.5]))


@pytest.mark.parametrize(("count", "ndim"), [(1, 1), (2, 2), (2, 3), (3, 3), (3, 4)])
@pytest.mark.parametrize("dtype", ["f8", "f4"])
def test_scattered_points_have_scipys_bits(mesh, count, ndim, dtype):
    values, places = field(*[9] * ndim, dtype=dtype), 1 + 40 * field(50, count)
    found = our_interpolate.interpn([KNOTS] * count, sk.asarray(values), places)
    np.testing.assert_array_equal(found, interpolate.interpn([KNOTS] * count, values, places))


def test_settings_may_have_coordinates_on_the_mesh(mesh):
    def labelled(values):
        x = xr.DataArray(values)
        return x.assign_coords(depth=(x.dims, sk.asarray(values)))

    def deeper(window, by):
        return window.sum() + float(by.depth)

    y, at = field(9, 4), [0.5, 7, 60]
    options = {"axis": 0, "bounds_error": False}
    ends = labelled(1.0), labelled(2.0)
    made = our_interpolate.interp1d(labelled(KNOTS), sk.asarray(y), fill_value=ends, **options)
    same(made(at), interpolate.interp1d(KNOTS, y, fill_value=(1, 2), **options)(at))
    found = sk.scipy.ndimage.generic_filter(
        sk.asarray(y), deeper, 1, extra_keywords={"by": ends[1]}
    )
    assert isinstance(found, sk.Array)
    same(found, y + 2)
