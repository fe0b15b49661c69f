"""Writes, views and other packages' operands, with the default thresholds and the public API."""

import contextlib
import warnings

import numpy as np
import pandas as pd
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")


def as_numpy_does(job):
    """`job(xp)` makes its arrays with `xp`, and must give the same for Skerry as for NumPy."""
    wanted = np.array(job(np))
    with sk.Mesh(2):
        got = np.array(job(sk))
    assert got.shape == wanted.shape, f"shape {got.shape}, and NumPy's is {wanted.shape}"
    assert (got == wanted).all(), f"{got.ravel()[:4]}, and NumPy's is {wanted.ravel()[:4]}"


@case("lost")
def an_in_place_operator_with_a_data_array_or_a_series_writes_nothing():
    """P37: views and writes behave as NumPy's, or the write raises.

    Plain use: `row -= climatology` or `mask &= table.depth > 1`, where the right side is a
    `DataArray` or `Variable` that NumPy holds (as every indexed coordinate is), or pandas's
    `Series`, `Index` or `array`. Expected the array to change. Nothing raises and it is unchanged:
    the name is rebound to a new DataArray or Series, so a view's base, an alias or a caller's
    array loses the write.

    Cause: `in_place` in api/methods.py returns NotImplemented for what `_is_operand` does not know,
    and Python then does `x = x - other`. The control passes `.values`.
    """
    lost = []
    with sk.Mesh(2):
        for kind in xr.DataArray, pd.Series, pd.Index:
            climatology, x = kind(np.arange(8.0)), sk.ones((3, 8))
            for row in x:
                row -= climatology if TRIGGER else climatology.values
            if not (x.to_numpy() == 1 - np.arange(8.0)).all():
                lost.append(kind.__name__)
    assert not lost, f"the writes were lost with {lost}"


@case("wrong")
def numpys_polynomial_evaluators_pair_points_with_coefficients():
    """P1 and P19: a NumPy function gives NumPy's answer, or raises `TypeError`.

    Plain use: `np.polynomial.polynomial.polyval(x, c)`, `legval` and their like, with a column of
    `c` for each polynomial, and `polyvalfromroots(x, roots)`. Expected every polynomial at every
    point. If the last length of `x` broadcasts with the number of columns or roots, they give
    another shape and other values with no error: one number for three points and three roots.
    With other lengths, `polyval` raises `ValueError` about shapes.

    Cause: these have no dispatch, and add their axes only `if isinstance(x, np.ndarray)`. Our array
    passes for a scalar, and its operators then broadcast. The control reads `x` first.
    """

    def job(xp):
        x = xp.asarray([4.0, 5.0, 6.0])
        x = x if TRIGGER else np.asarray(x)
        roots = np.polynomial.polynomial.polyvalfromroots(x, [1, 2, 3])
        columns = np.polynomial.polynomial.polyval(x, np.arange(9.0).reshape(3, 3))
        return np.concatenate([np.array(roots).ravel(), np.array(columns).ravel()])

    as_numpy_does(job)


@case("wrong")
def a_weighted_choice_depends_on_the_mesh():
    """P39: a seed gives the same arrays on every mesh and placement.

    Plain use: `rng.choice(n, size, p=weights)` of many items, such as the cells of a grid. About
    one draw in a thousand picks another item on two workers than on one.

    Cause: `choice` in api/random/generator.py searches `p.cumsum()`, whose rounding depends on how
    `p` is cut. `dirichlet` avoids this by adding integers. The control leaves `p` out.
    """
    count, drawn = 20_000_000, []
    for workers in 1, 2:
        with sk.Mesh(workers):
            p = sk.full(count, 1 / count) if TRIGGER else None
            drawn.append(sk.random.default_rng(1).choice(count, 200_000, p=p).to_numpy())
    assert (drawn[0] == drawn[1]).all(), f"{(drawn[0] != drawn[1]).sum()} draws differ"


@case("wrong")
def dividing_by_a_masked_array_with_nothing_masked_gives_infinities():
    """P1 and P154: NumPy's answer, and what would lose a mask in silence raises.

    Plain use: netCDF4 gives a masked array for every variable, even with nothing masked. NumPy's
    `x / depth` then masks where `depth` is zero, and its mean is finite. Ours is `inf`, with no
    error. A refusal passes too.

    Cause: `unmasked` in api/wrappers.py refuses only if `np.ma.is_masked`, and otherwise takes the
    operand for a plain array. The control has no zero.
    """
    depth = np.ma.array([0.0 if TRIGGER else 1.0, 2.0, 4.0])
    with contextlib.suppress(TypeError):
        as_numpy_does(lambda xp: (xp.full(3, 12.0) / depth).mean())


@case("lost")
def a_write_through_ravel_of_an_accumulation_is_lost():
    """P37 and P155: views and writes behave as NumPy's, or the write raises.

    Rare: `y = np.fmax.accumulate(x)`, a running maximum that skips gaps, or `accumulate` of another
    ufunc with no monoid, along any axis but the last. NumPy's `y` is in C order, so
    `y.ravel()[i] = 0` writes to it. Ours claims another order, so the write goes to a copy.

    Cause: `_lines` in api/ufuncs.py returns `apply_gufunc`'s `moveaxis` view as it is. The control
    goes along the last axis.
    """

    def job(xp):
        y = np.fmax.accumulate(xp.ones((3, 4)), axis=0 if TRIGGER else 1)
        y.ravel()[:2] = 0
        return y

    as_numpy_does(job)


@case("wrong")
def a_write_to_a_flattened_cross_product_changes_the_product():
    """P37 and P155: views and writes behave as NumPy's, or the write raises.

    Rare: NumPy's `np.cross(a, b, axis=0)` is not in C order, so its `ravel()` is a copy. Ours
    claims C order, so a write to the flat one changes the product too, and `ravel("K")` has another
    order. A refusal passes too.

    Cause: `cross` in api/functions/products.py stacks along `axis`, and declares no `order`. The
    control has the vectors last.
    """

    def job(xp):
        a = xp.arange(9.0).reshape(3, 3)
        y = np.cross(a, a * a, axis=0 if TRIGGER else 1)
        y.ravel()[:] = 0
        return y

    try:
        as_numpy_does(job)
    except ValueError as error:
        assert "copy()" in str(error)


@case("lost")
def a_write_to_asarray_in_fortran_order_is_lost():
    """P83 and P37: `np.asarray(x)` is read-only, since a write to it would be lost.

    Rare: `np.asarray(x.T, order="F")` or `np.asfortranarray(x.T)`, as for a Fortran routine that
    works in place. NumPy gives a view. We give a writable copy, and the write is lost. So it is
    with `np.require(x, requirements="W")`.

    Cause: `_as_numpy` in api/array.py always gives C order, whatever `flags` claims, so NumPy
    copies the protected copy. The control leaves `order` out, and is refused.
    """
    with sk.Mesh(2):
        x = sk.zeros((3, 4))
        try:
            np.asarray(x.T, order="F" if TRIGGER else None)[...] = 1
        except ValueError:
            return
        assert x.to_numpy().all(), "the write neither raised nor showed"


def refused(calls):
    """Which of some calls raise, and what."""
    errors = {}
    for name, call in calls.items():
        try:
            np.array(call())
        except Exception as error:
            errors[name] = type(error).__name__
    return errors


@case("promise")
def dates_cannot_be_stacked_or_meet_an_index_of_pandas():
    """P159: dates and durations take arithmetic and joining. Anything else raises `TypeError`.

    Plain use. `t + TimedeltaIndex` raises `RecursionError`, and `t - DatetimeIndex` raises
    `AttributeError`. `hstack`, `vstack`, `append`, `sk.array` and `//=` raise `TypeError`.

    Cause: the operators leave pandas's indexes to pandas, which takes our array for one of its own.
    `_HANDLERS` in api/times.py has only `concat` and `stack`, and `TimeArray` has only four of the
    in-place operators. The control uses NumPy's array.
    """
    days = pd.date_range("2000", periods=4)
    with sk.Mesh(2):
        xp = sk if TRIGGER else np
        t = xp.asarray(days.values)
        calls = {
            "+": lambda: t + (days - days[0]),
            "-": lambda: t - days,
            "hstack": lambda: np.hstack([t, t]),
            "vstack": lambda: np.vstack([t, t]),
            "append": lambda: np.append(t, t),
            "array": lambda: xp.array(t),
            "//=": lambda: np.diff(t).__ifloordiv__(2),
        }
        assert not (errors := refused(calls)), errors


@case("promise")
def some_ufuncs_refuse_dtype_where_and_reduceat():
    """P151: every ufunc works with `out=`, `where=`, `dtype=`, `reduce` and `reduceat`.

    Plain use: `np.matmul(a, b, dtype=...)` to widen a product, and `np.fmax.reduceat` for maxima
    of stretches with gaps. Each raises `TypeError`, and the latter says that it is not associative.

    Cause: in api/ufuncs.py, `_call` passes the options to products that take none, and `_reduce`
    and `_reduceat` know only the six monoids. The control uses NumPy's array.
    """
    with sk.Mesh(2):
        x = (sk if TRIGGER else np).ones((4, 4), "u1")
        calls = {
            "matmul": lambda: np.matmul(x, x, dtype="i8"),
            "vecdot": lambda: np.vecdot(x, x, dtype="i8"),
            "reduceat": lambda: np.fmax.reduceat(x, [0, 2]),
            "where": lambda: np.bitwise_or.reduce(x, where=x > 0),
        }
        assert not (errors := refused(calls)), errors


@case("wrong")
def our_own_divide_does_not_drop_the_mask_of_a_division_by_zero():
    """P154, and accuracy.md: such a division "raises if NumPy would mask any of it".

    Expected: NumPy's mean of 0.5, or the `TypeError` that `np.divide` gives. Got: inf.

    Cause: api/methods.py checks only operators and `__array_ufunc__`, which `sk.divide` passes by.
    """
    depths = np.ma.array([2.0, 0, 2], mask=False)
    with sk.Mesh(1), contextlib.suppress(TypeError):
        found = float((sk if TRIGGER else np).divide(sk.ones(3), depths).mean())
        assert found == np.divide(np.ones(3), depths).mean(), found


@case("wrong")
def a_product_with_a_masked_array_does_not_mask_later_steps():
    """P1, P154. NumPy's product is a masked array, whose logarithm masks the zeros.

    Expected: NumPy's finite mean, or a `TypeError`. Got: -inf.
    """
    areas = np.ma.array([2.0, 0 if TRIGGER else 2, 2], mask=False)
    with sk.Mesh(1), contextlib.suppress(TypeError):
        found = float(np.log(sk.ones(3) * areas).mean())
        assert np.isclose(found, np.log(np.ones(3) * areas).mean()), found


if __name__ == "__main__":
    main()
