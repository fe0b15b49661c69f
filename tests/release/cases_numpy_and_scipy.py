"""Where the installed NumPy or SciPy is newer than the pinned one. Each is skipped without it."""

import warnings

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.releases import needs

warnings.simplefilter("ignore")


@case("wrong")
def a_descending_sort_puts_gaps_last_as_numpy_does():
    """P1, P12, P150, P152. Plain use, with NumPy 2.5 or later, whose sorts take `descending=`.

    Expected: NumPy's answer, which has NaN last in both directions, so that the first three of a
    line are its three largest numbers. Got: NaN first, with no error. P84 describes our order,
    which dates from when NumPy had none, but it is now the answer to NumPy's own call.

    Cause: ops/sorting.py, `Sort` and `SortLines`, which mirror an ascending sort.
    Elsewhere: whatever else takes `descending`. The method `x.sort(descending=True)` raises.
    """
    needs("NumPy", np.__version__, 2, 5)
    sst = np.random.default_rng(0).normal(15, 3, (400, 600))
    if TRIGGER:
        sst[::50] = np.nan
    with sk.Mesh(2):
        hottest = np.sort(sk.asarray(sst), axis=0, descending=True)[:3].to_numpy()
    expected = np.sort(sst, axis=0, descending=True)[:3]
    assert np.array_equal(hottest, expected), f"got {hottest[:, 0]}, and NumPy {expected[:, 0]}"


@case("wrong")
def unsigned_directions_are_unwrapped_as_numpy_does():
    """P1, P150. Rare: NumPy 2.6, and `unwrap` of unsigned or narrow integers.

    Expected: [20, 10, -10, -20, 10]. Got: about -65,500 and below. NumPy used to take differences
    in the operand's own dtype, where they wrap. Since 2.6 it casts to the result's dtype first.

    Cause: api/functions/calculus.py, `unwrap`, is a copy of the older formula.
    Elsewhere: any other formula that NumPy has corrected since it was copied. `linspace` between
    equal infinities, `quantile` at a `float16`, and the dtype of `intersect1d` of signed integers
    with `uint64` differ from 2.6's too.
    """
    needs("NumPy", np.__version__, 2, 6)
    wind = np.array([20, 10, 350, 340, 10], "u2" if TRIGGER else "f8")
    with sk.Mesh(2):
        got = np.unwrap(sk.asarray(wind), period=360.0).to_numpy()
    expected = np.unwrap(wind, period=360.0)
    assert np.allclose(got, expected), f"got {got}, and NumPy {expected}"


@case("wrong")
def a_python_scalar_in_outer_and_at_is_promoted_as_by_the_installed_numpy():
    """P12, P151. Rare: a bare number as an operand of `ufunc.outer` or `ufunc.at`.

    Up to 2.5, NumPy takes it for a float64 in both. From 2.6 it is weak in both. We make it strong
    in `outer` and weak in `at`, so one of them differs on every version. With 2.6, `outer` has
    another dtype, and a comparison another answer. With 2.4, `at` differs in the last bit.

    Cause: api/ufuncs.py, `_outer`, and api/functions/subscripts.py, `ufunc_at`.
    """
    rain = np.arange(200, dtype="f4") / np.float32(10)
    tenth = 0.1 if TRIGGER else np.float32(0.1)

    def results(x):
        is_wet = np.greater.outer(x, tenth)
        np.multiply.at(x, np.arange(200), tenth)
        return np.array(is_wet), np.array(x)

    with sk.Mesh(2):
        pairs = zip(results(sk.asarray(rain)), results(rain.copy()))
    differing = [int((ours != theirs).sum()) for ours, theirs in pairs]
    assert differing == [0, 0], f"of outer's and at's elements, {differing} are not NumPy's"


@case("crash")
def lsqr_and_lsmr_run_with_scipy_1_18():
    """P178. Plain use, with SciPy 1.18, which an install with no pins gets.

    Expected: the solution. Got: AttributeError, "'_Operator' object has no attribute 'ndim'".
    Four of the tests in tests/scipy fail there too, but `make newest` does not run them.

    Cause: scipy/sparse/linalg.py. `_Operator` stands in for SciPy's `LinearOperator`, and lacks an
    attribute that those two solvers now read.
    """
    import scipy.sparse

    from skerry.scipy.sparse import linalg

    needs("SciPy", scipy.__version__, 1, 18)
    matrix = scipy.sparse.diags_array(np.full(20, 2.0)).tocsr()
    with sk.Mesh(2):
        for solve in (linalg.lsqr, linalg.lsmr) if TRIGGER else (linalg.cg,):
            assert np.allclose(np.array(solve(matrix, sk.ones(20))[0]), 0.5)


if __name__ == "__main__":
    main()
