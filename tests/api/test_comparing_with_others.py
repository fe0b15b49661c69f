"""Comparisons that other people's code would end with a bare False."""

import dask.array
import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import xarray as xr

import skerry as sk

DATA = np.arange(12.0).reshape(3, 4)


@pytest.fixture(scope="module", autouse=True)
def mesh():
    with sk.Mesh(2) as mesh:
        yield mesh


def test_equality_with_dasks_arrays_goes_by_their_elements():
    ours, theirs = sk.asarray(DATA), dask.array.from_array(np.where(DATA > 3, DATA, -1))
    for a, b in (ours, theirs), (theirs, ours):
        assert np.array_equal(a == b, DATA > 3) and np.array_equal(a != b, DATA <= 3)
    assert xr.DataArray(ours).equals(xr.DataArray(DATA).chunk(chunked_array_type="dask"))


class Deferring:
    __array_priority__, shape = 1.0, DATA.shape


@pytest.mark.parametrize("other", [scipy.sparse.csr_array(DATA), Deferring()])
def test_equality_with_an_array_that_neither_side_knows_raises(other):
    with pytest.raises(TypeError):
        _ = sk.asarray(DATA) == other
    with pytest.raises(TypeError):
        _ = sk.asarray(DATA) != other


@pytest.mark.parametrize("compare", [np.array_equal, np.array_equiv])
def test_numpy_does_not_take_a_refused_read_for_a_difference(compare):
    small, large = xr.DataArray(sk.ones(5)), xr.DataArray(sk.ones(9 * 2**20))
    assert compare(small, small)
    with pytest.raises(sk.PlanError, match="the limit for that"):
        compare(large, large)
    with pytest.raises(sk.PlanError, match="the limit for that"):
        compare([large.data], [large.data])
    assert compare(large.data, large.data)


def test_a_data_arrays_filled_booleans_can_be_inverted():
    hot = xr.DataArray(sk.asarray(np.array([0, 1, 1, 0, 1], bool)), dims="time")
    starts = hot & ~hot.shift(time=1).fillna(False)
    assert starts.values.tolist() == [False, True, False, False, True]


@pytest.mark.parametrize("ufunc", [np.power, np.arctan2])
def test_a_reduction_along_the_first_axis_does_not_meet_numpys_bug_along_the_last(ufunc):
    data = np.random.default_rng(0).integers(1, 9, (3, 13)) / 4
    folded = ufunc(ufunc(data[0], data[1]), data[2])
    np.testing.assert_allclose(ufunc.reduce(sk.asarray(data), axis=0), folded)


def test_numbers_that_are_held_as_objects_are_compared_as_numbers():
    data = np.array([1, 2.5, np.nan])
    assert xr.DataArray(sk.asarray(data)).equals(xr.DataArray(data.astype(object)))
    assert not xr.DataArray(sk.asarray(data)).equals(xr.DataArray((data + 1).astype(object)))
    with pytest.raises(TypeError):  # No dtype holds both exactly.
        _ = sk.asarray(data[:2]) == np.array([2**53 + 1, 0.5], object)


@pytest.mark.parametrize(("ufunc", "dtype"), [(np.power, float), (np.arctan2, None)])
def test_integers_that_are_reduced_as_floats_do_not_meet_that_bug_either(ufunc, dtype):
    data = np.random.default_rng(0).integers(1, 4, (3, 13))
    folded = ufunc(ufunc(data[0], data[1]), data[2])
    np.testing.assert_allclose(ufunc.reduce(sk.asarray(data), axis=0, dtype=dtype), folded)


def test_a_large_integer_is_not_rounded_to_equal_an_object():
    with pytest.raises(TypeError):
        _ = sk.asarray([2.0**53]) == np.array([2**53 + 1], object)
    equal = sk.asarray([2**53 + 1, 2**53]) == np.array([2.0**53] * 2, object)
    assert equal.tolist() == [False, True]


@pytest.mark.parametrize("other", [pd.Timestamp(0), pd.Period("2000"), pd.NaT, pd.Interval(0, 1)])
def test_equality_with_a_scalar_of_pandas_goes_by_elements(other):
    assert np.array_equal(sk.asarray(DATA) == other, np.equal(DATA, np.nan))
    assert np.array_equal(other != sk.asarray(DATA), np.not_equal(DATA, np.nan))


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [([1, 2**60], [1.0, 2.0**60]), ([2.0**60, 0.5], [2**60, 0.5]), ([1j, 2], [1j, np.int8(2)])],
)
def test_objects_that_fit_our_own_dtype_are_compared_in_it(ours, theirs):
    assert xr.DataArray(sk.asarray(ours)).equals(xr.DataArray(np.array(theirs, object)))


@pytest.mark.parametrize("as_python", [False, True])
def test_a_date_with_a_time_zone_equals_none_without_and_has_no_order_among_them(as_python):
    dates = sk.asarray(np.array(["2000-01-01T00", "2000-01-01T01"], "M8[s]"))
    moment = pd.Timestamp("2000-01-01T01", tz="+01:00")
    moment = moment.to_pydatetime() if as_python else moment
    assert not np.any(dates == moment) and np.all(moment != dates)
    for function in np.less, np.subtract, np.maximum, np.searchsorted, np.isin:
        with pytest.raises(TypeError, match="has a time zone"):
            function(dates, moment)
    with pytest.warns(UserWarning, match="timezones"):  # NumPy too stores it in UTC.
        dates[1] = moment
    assert dates[1] == dates[0]


@pytest.mark.parametrize("kind", [TypeError, AttributeError])
@pytest.mark.parametrize("method", ["equals", "identical", "broadcast_equals"])
def test_xarray_does_not_take_a_functions_error_for_a_difference(kind, method):
    def faulty(block):
        if (block > 6).any():
            raise kind("a slip")
        return block

    sound = xr.DataArray(sk.arange(8.0), dims="t").chunk(t=2)
    failed = xr.apply_ufunc(faulty, sound, dask="parallelized", output_dtypes=[float])
    for other in sound, sound.compute():
        with pytest.raises(RuntimeError, match="a slip"):
            getattr(failed, method)(other)
