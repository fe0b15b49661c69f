"""Code that once gave a wrong answer in silence, or lost the mesh, and its siblings."""

import collections
import random
import warnings
from fractions import Fraction

import dask.array
import numpy as np
import pytest
import xarray as xr
from scipy import ndimage

import skerry as sk

pytestmark = pytest.mark.usefixtures("mesh")


def outcome(code, xp):
    """What `code` leaves in `r`, or the kind of error that it raises, when `A` makes arrays."""
    names = {"np": np, "xp": xp, "A": xp.asarray, "Fraction": Fraction, **vars(collections)}
    try:
        with warnings.catch_warnings(action="ignore"):
            exec(code, names)
            found = names["r"]
            data = np.asarray(found)
    except (TypeError, ValueError, OverflowError, IndexError) as error:
        return type(error)
    return isinstance(found, (list, tuple)), data.dtype, data.shape, repr(data.tolist())


@pytest.mark.parametrize(
    "code",
    """
r = [np.nan] * (xp.arange(7) > 3).sum()
r = (xp.arange(7) > 3).sum() * (1, 2)
r = [1]; r *= xp.arange(3).sum()
r = [1, 2] * xp.arange(3.0).sum()
r = [1, 2] * A(3)
r = xp.zeros(7, "i1"); np.copyto(r, 300, where=xp.arange(7) > 3)
r = xp.zeros(7, "i1"); np.putmask(r, xp.arange(7) > 3, 300)
r = xp.zeros(7, "i1"); np.put(r, [1], [300])
r = xp.zeros(7, "i1"); np.place(r, xp.arange(7) > 3, [300])
r = xp.zeros((3, 3), "i1"); np.fill_diagonal(r, 300)
r = np.insert(xp.zeros(7, "i1"), 1, 300)
r = np.max(-xp.arange(1, 8), out=xp.zeros(()), initial=0.5)
r = np.minimum.reduce(xp.arange(1, 8, dtype="i1"), out=xp.zeros((), "f4"), initial=0.5)
r = xp.arange(7) == {1}
r = xp.arange(7) != object()
r = xp.arange(7) / 2 == Fraction(1, 2)
r = xp.arange(3) == deque([0, 5, 2])
a = xp.full((1, 7), 100, "i1"); r = np.linalg.multi_dot([a, a.T, xp.ones((1, 7))])
a = xp.full((2, 7), 100, "i1"); r = np.linalg.multi_dot([a[0], a.T, a, a.T, xp.ones((2, 9))])
r = np.einsum("i,i", A([100, 2], "i1"), A([200, 0], "u1"), out=xp.zeros((), "f2"))
r = np.einsum("i,i,i", *[A([30], t) for t in ("i1", "u1")], A([50], "u1"), out=xp.zeros((), "f2"))
r = np.cumprod(A([complex(np.inf, 1), 2, 3]))[0]
r, _ = both = np.nonzero(xp.ones((3, 3))); r.ravel()[:] = 99
r, _ = both = xp.tril_indices(3); r.ravel()[:] = 99
x = xp.zeros(7); items = iter(x.flat); next(items); x[1] = 5; r = next(items)
r = chosen = np.choose(xp.arange(7)[1], [10, 20]); chosen += 1
r = xp.ix_([0, 1], [])[1]
r = np.union1d(xp.ones(7, "f4"), 2)
r = np.concatenate([xp.ones(7, "f4"), 2.5], axis=None)
r = np.append(xp.ones(7, "f4"), 2.5)
r = s = xp.ones(7).sum().squeeze(); s += 1
r = xp.array(0, ndmin=100)
r = xp.tri(3, -1)
r = xp.random.default_rng(0).permutation(-1)
r = xp.random.default_rng(0).choice(5, 4, replace=False, p=[0.5, 0.5, 0, 0, 0])
r = xp.random.default_rng(0).choice(5, 4, replace=False, p=A([0.5, 0.5, 0, 0, 0]))
r = xp.random.default_rng(0).uniform(-np.inf, 0)
r = np.array(xp.zeros(3)); r[0] = 5
r = np.asarray(xp.zeros(3), "f4"); r[0] = 5
r = np.asarray(xp.ones(3).sum()); r[...] = 5
r = A([-np.inf, 1.0])[0] ** 0.5
r = A([-0.0, 1.0], "f4")[0] ** 0.5
r = A([-np.inf, -0.0, 4.0]) ** 0.5
r = xp.arange(7).any() ** 2
r = xp.triu_indices(4, np.uint8(0))
h = xp.full((4, 5), 256, "f2"); r = np.einsum("ij,ij,ij->", h, h, 1 / h)
r = np.ptp(A([-100, 100], "i1"), out=xp.zeros((), "i8"))
r = np.unwrap(A([-0.0, 1.0]))
r = np.fft.fft(xp.ones(7), 2.5)
r = np.partition(xp.arange(7), [2, 7])
r = np.argpartition(xp.arange(7), 1.5)
r = np.choose(xp.arange(2), [10, 20], mode="nearest")
""".strip().splitlines(),
)
def test_it_does_what_numpy_does(code):
    assert outcome(code, sk) == outcome(code, np)


@pytest.mark.parametrize(
    "write",
    [
        lambda x: np.asarray(x).fill(5),
        lambda x: np.asarray(x, float).fill(5),
        lambda x: np.asarray(x.flat).fill(5),
        lambda x: np.from_dlpack(x).fill(5),
        lambda x: xr.DataArray(x).values.fill(5),
        lambda x: ndimage.uniform_filter(np.ones(7), 3, output=x),
        lambda x: x.__setitem__(0, np.ma.masked),
        lambda x: x * np.matrix(np.ones((7, 7))),
        lambda x: np.matrix(np.ones((7, 7))) * x,
        lambda x: np.histogram(x, bins=[]),
        lambda x: np.delete(x, True),
    ],
)
@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_what_would_be_lost_is_refused(write):
    x = sk.zeros(7)
    with pytest.raises((TypeError, ValueError)):
        write(x)
    assert float(x.sum()) == 0


@pytest.mark.parametrize(
    "write",
    [
        lambda x, bad: x.__setitem__(bad, 0),
        lambda x, bad: np.add.at(x, bad, 1),
        lambda x, bad: x.put(bad, 0),
        lambda x, bad: x.flat.__setitem__(bad, 0),
        lambda x, bad: np.put_along_axis(x, bad, 0, 0),
    ],
)
def test_an_array_outlives_a_write_out_of_bounds(write):
    x = sk.arange(7.0)
    with pytest.raises(IndexError):
        write(x, sk.asarray([1, 99]))
    assert x.tolist() == list(range(7))


@pytest.mark.parametrize("make", [sk.asarray, np.asarray])
def test_uniform_between_int16_extremes(make):
    packed = make(np.array([-20000, 3, 20000], np.int16))
    found = sk.random.default_rng(0).uniform(packed.min(), packed.max(), 1000).to_numpy()
    assert -20000 <= found.min() < -19000 and 19000 < found.max() < 20000


@pytest.mark.parametrize("boundary", ["reflect", "periodic", "nearest", "none", 7])
def test_map_overlap_has_dasks_boundaries(boundary):
    def smooth(block):
        return ndimage.uniform_filter1d(block, 5, mode="constant")

    data, options = np.arange(20.0) ** 2, {"depth": 2, "boundary": boundary}
    want = dask.array.map_overlap(smooth, dask.array.from_array(data, 5), **options).compute()
    assert np.allclose(sk.map_overlap(smooth, sk.asarray(data), **options), want)


@pytest.mark.parametrize(
    "source", [np.random.default_rng(0), np.random.RandomState(0), random.Random(0), np.random]
)
def test_draws_that_every_worker_would_repeat_are_refused(source):
    x = sk.zeros((600, 4))
    with pytest.raises(ValueError, match="same numbers"):
        np.apply_along_axis(lambda line: source.random(), 1, x)
    with pytest.raises(ValueError, match="same numbers"):
        sk.apply_gufunc(lambda block: block + source.random(), "()->()", x).to_numpy()
    assert np.apply_along_axis(lambda line: source is not None, 1, x).all()


def test_a_function_may_make_its_own_generator_from_a_seed():
    def draw(seed):
        return np.random.default_rng(seed).normal()

    draws = sk.apply_gufunc(draw, "()->()", sk.arange(60), vectorize=True).to_numpy()
    assert draws.tolist() == [draw(seed) for seed in range(60)]


def test_numpys_shuffle_is_refused_for_our_arrays_alone():
    class Array:  # as Dask's and JAX's are called
        def __len__(self):
            return 1

    with warnings.catch_warnings(action="ignore"):
        with pytest.raises(UserWarning, match="shuffling"):
            np.random.default_rng(0).shuffle(sk.arange(7))
        np.random.default_rng(0).shuffle(Array())


def test_long_runs_of_singles_do_not_drift(mesh):
    from skerry.api.grouping import reduce_groups

    x, codes = sk.full(2_000_000, 0.1, np.float32), np.zeros(2_000_000, int)
    codes[::10] = np.arange(200_000)
    assert abs(float(np.add.reduceat(x, [0])[0]) / 200_000 - 1) < 1e-6
    assert abs(float(reduce_groups(x, codes, 200_000, "sum")[0]) / 180_000.1 - 1) < 1e-6
    assert reduce_groups(sk.arange(4) // 3, np.arange(4) // 2, 2, "any").tolist() == [False, True]


def test_same_value_casting_checks_the_values(mesh):
    x = sk.asarray([1.0, 70000.0])
    assert x.astype(np.int32, casting="same_value").tolist() == [1, 70000]
    with pytest.raises(ValueError, match="same_value"):
        x.astype(np.int16, casting="same_value").to_numpy()


def test_variables_of_very_different_units_keep_their_spreads(mesh):
    correlation, scales = np.array([[1, 0.9, 0.5], [0.9, 1, 0.3], [0.5, 0.3, 1]]), [1, 1e-6, 1e3]
    cov = correlation * np.outer(scales, scales)
    found = sk.random.default_rng(0).multivariate_normal(np.zeros(3), cov, 20_000).to_numpy()
    np.testing.assert_allclose(np.cov((found / scales).T), correlation, atol=0.05)


@pytest.mark.parametrize("function", [np.fmax, np.fmin])
def test_the_greater_of_two_zeros_is_the_same_wherever_it_lies(mesh, function):
    x = sk.asarray(np.random.default_rng(0).choice([0.0, -0.0], (301, 703)))
    alone, whole = function(x, -0.0)[5:12, 3:10].copy().to_numpy(), function(x, -0.0).to_numpy()
    np.testing.assert_array_equal(np.signbit(alone), np.signbit(whole[5:12, 3:10]))


def test_explain_leaves_a_generator_as_it_was(mesh):
    rng, twin = sk.random.default_rng(0), sk.random.default_rng(0)
    sk.explain(lambda x: x + rng.random(x.shape), sk.zeros((30, 30)), show=False)
    assert rng.random(5).tolist() == twin.random(5).tolist()


def test_a_sum_of_diagonals_is_not_taken_to_be_in_c_order(mesh):
    x = np.diagonal(sk.arange(24.0).reshape(2, 3, 4))
    with pytest.raises(TypeError, match="order in memory"):
        (x + x).ravel("K")


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("shape", [(90_000,), (6, 30_000)])
def test_half_precision_is_sorted_though_numpys_vector_sort_is_wrong(shape, seed):
    """With AVX-512, NumPy 2.4.6 leaves such lines out of order. In singles it is right."""
    rng = np.random.default_rng(seed)
    singles = np.where(rng.random(shape) < 0.5, -np.inf, rng.normal(size=shape)).astype("f2")
    x, singles = sk.asarray(singles), singles.astype("f4")
    shares, bins = np.linspace(0, 1, 1001), np.linspace(-4, 4, 9)
    for function in (
        np.sort,
        lambda a: np.concatenate(np.unique(a, return_counts=True)),
        lambda a: np.quantile(a, shares, -1, method="lower"),
        lambda a: np.histogram(a, bins)[0],
        lambda a: np.isin(a, np.asarray(a[..., ::2])),
    ):
        np.testing.assert_array_equal(function(x).to_numpy(), function(singles))
