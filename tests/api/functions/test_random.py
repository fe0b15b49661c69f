"""Random arrays: the same everywhere, and distributed as they claim."""

import random
import warnings

import numpy as np
import pytest
from scipy import stats

import skerry as sk
from tests.support.arrays import assert_matches

DRAWS = [
    ("random", (), stats.uniform()),
    ("uniform", (-2, 5), stats.uniform(-2, 7)),
    ("normal", (3, 2), stats.norm(3, 2)),
    ("lognormal", (0, 0.5), stats.lognorm(0.5)),
    ("exponential", (3,), stats.expon(0, 3)),
    ("gamma", (0.4, 2), stats.gamma(0.4, 0, 2)),
    ("chisquare", (7,), stats.chi2(7)),
    ("standard_t", (3,), stats.t(3)),
    ("beta", (0.5, 4), stats.beta(0.5, 4)),
    ("weibull", (1.7,), stats.weibull_min(1.7)),
    ("rayleigh", (3,), stats.rayleigh(0, 3)),
    ("pareto", (2.5,), stats.lomax(2.5)),
    ("gumbel", (1, 2), stats.gumbel_r(1, 2)),
    ("laplace", (1, 2), stats.laplace(1, 2)),
    ("logistic", (1, 2), stats.logistic(1, 2)),
    ("integers", (-3, 30), stats.randint(-3, 30)),
    ("binomial", (40, 0.3), stats.binom(40, 0.3)),
    ("poisson", (2.5,), stats.poisson(2.5)),
    ("poisson", (300,), stats.poisson(300)),
    ("standard_cauchy", (), stats.cauchy()),
    ("f", (3, 9), stats.f(3, 9)),
    ("noncentral_chisquare", (0.7, 4), stats.ncx2(0.7, 4)),
    ("noncentral_f", (3, 9, 2), stats.ncf(3, 9, 2)),
    ("power", (2.5,), stats.powerlaw(2.5)),
    ("triangular", (1, 2, 5), stats.triang(0.25, 1, 4)),
    ("vonmises", (0, 2), stats.vonmises(2)),
    ("vonmises", (0, 0), stats.uniform(-np.pi, 2 * np.pi)),
    ("vonmises", (1, 1e10), stats.norm(1, 1e-5)),
    ("wald", (2, 5), stats.invgauss(0.4, 0, 5)),
    ("geometric", (0.1,), stats.geom(0.1)),
    ("logseries", (0.9,), stats.logser(0.9)),
    ("zipf", (1.8,), stats.zipf(1.8)),
    ("negative_binomial", (3.5, 0.2), stats.nbinom(3.5, 0.2)),
    ("hypergeometric", (70, 130, 50), stats.hypergeom(200, 70, 50)),
]


def everything(shape, **place):
    rng = sk.random.default_rng(11)
    found = [getattr(rng, name)(*args, size=shape, **place) for name, args, _ in DRAWS]
    return [*found, rng.permutation(40), rng.choice(9, 20, p=np.arange(9) / 36)]


def test_a_seed_gives_the_same_bits_on_every_mesh_and_placement(meshes):
    with meshes((1,)).as_default():
        want = [x.to_numpy() for x in everything((23, 1, 10))]
    for shape, placements in [
        ((2, 3), None),
        ((2, 3), (sk.Shard(2), sk.Partial())),
        ((3,), (sk.Shard(1),)),
    ]:
        with meshes(shape).as_default():
            found = everything((23, 1, 10), placements=placements)
            assert placements in (None, found[2].placements)
            assert_matches(found, want, exact=True)


@pytest.mark.parametrize(("name", "args", "law"), DRAWS, ids=[draw[0] for draw in DRAWS])
def test_each_follows_its_law(mesh, name, args, law):
    x = getattr(sk.random.default_rng(5), name)(*args, size=(200, 300)).to_numpy()
    assert x.dtype == np.asarray(getattr(np.random.default_rng(), name)(*args, size=1)).dtype
    edges = np.unique(law.ppf(np.linspace(0.01, 0.96, 30)))
    counts = np.bincount(np.searchsorted(edges, x.ravel()))
    assert stats.chisquare(counts, x.size * np.diff([0, *law.cdf(edges), 1])).pvalue > 1e-4


def test_normal_tails_and_independence(mesh):
    rng = sk.random.default_rng(6)
    x, y = rng.standard_normal((2000, 2000)), rng.standard_normal((2000, 2000))
    for edge in (0.05, 1, 3, 3.7, 4.2):
        expected = 2 * stats.norm.sf(edge) * x.size
        assert (
            abs(int((abs(x) > edge).sum()) - expected)
            < 4 * (expected * 2 * (stats.norm.cdf(edge) - 0.5)) ** 0.5
        )
    for other in (y, sk.roll(x, 1, 0), sk.roll(x, 1, 1)):
        assert abs(float((x * other).mean())) < 4 / 2000


def test_parameters_may_be_arrays_and_are_checked(mesh):
    rng = sk.random.default_rng(1)
    x = rng.normal(sk.arange(4)[:, None] * 100, [0, 1e-3], (4, 2)).to_numpy()
    np.testing.assert_allclose(x, [[0, 0], [100, 100], [200, 200], [300, 300]], atol=0.01)
    with pytest.raises(ValueError, match="less than 0"):
        rng.normal(0, sk.arange(4) - 1).to_numpy()
    with pytest.raises(ValueError, match="low >= high"):
        rng.integers(3, 3)


def test_integers_reach_both_ends_of_any_range(mesh):
    rng = sk.random.default_rng(2)
    assert set(rng.integers(-128, 127, 9000, "i1", endpoint=True).tolist()) == set(range(-128, 128))
    wide = rng.integers(0, 3 * 2**62, 9000, "u8").to_numpy()
    assert abs((wide < 2**62).mean() - 1 / 3) < 0.03  # a plain remainder would give a half
    assert abs((rng.integers(-(2**63), 2**63, 9000) < 0).mean() - 0.5) < 0.03


def test_shuffles_and_the_shared_generator(mesh):
    sk.random.seed(3)
    x, first = sk.arange(50), sk.random.randn(3, 2)
    sk.random.shuffle(x)
    assert x.tolist() != sorted(x.tolist()) == list(range(50))
    assert len(set(sk.random.choice(x, 30, replace=False).tolist())) == 30
    sk.random.seed(3)
    assert np.array_equal(first, sk.random.randn(3, 2))


@pytest.mark.parametrize("rng", [np.random, np.random.default_rng(1)], ids=["module", "generator"])
def test_numpys_own_shuffle_is_refused_before_it_loses_a_row(mesh, rng):
    rows = np.arange(40).reshape(20, 2)
    x = sk.asarray(rows)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # as many scripts do
        with pytest.raises(UserWarning, match="may contain duplicates after shuffling"):
            rng.shuffle(x)
    assert_matches(x, rows)


def test_correlated_normals(mesh):
    mean, cov = [1, -2], [[2, -1], [-1, 3]]
    x = sk.random.default_rng(2).multivariate_normal(mean, cov, 100_000)
    assert np.allclose(x.mean(0), mean, atol=0.03)
    assert np.allclose(np.cov(x.T), cov, atol=0.06)


@pytest.mark.parametrize("n", [2**63 - 1, np.nan])
def test_a_count_of_trials_that_a_float_cannot_carry_is_refused(mesh, n):
    with pytest.raises(ValueError, match="NaN or too large"):
        sk.random.default_rng(0).binomial(n, 0.3, size=6)


def test_it_has_all_of_numpys_methods():
    assert not [
        name
        for name in vars(np.random.Generator)
        if name[0] != "_" and not hasattr(sk.random.Generator, name)
    ]


@pytest.mark.parametrize(
    ("name", "args", "law"),
    [
        ("dirichlet", ([0.3, 2, 5],), stats.dirichlet([0.3, 2, 5])),
        (
            "multinomial",
            (20, [0.1, 0, 0.3, 0.2, 0.4]),
            stats.multinomial(20, [0.1, 0, 0.3, 0.2, 0.4]),
        ),
        (
            "multivariate_hypergeometric",
            ([9, 0, 30, 4, 7], 12),
            stats.multivariate_hypergeom([9, 0, 30, 4, 7], 12),
        ),
    ],
)
def test_vectors_have_their_laws_moments(mesh, name, args, law):
    x = getattr(sk.random.default_rng(5), name)(*args, size=40_000).to_numpy()
    want = getattr(np.random.default_rng(), name)(*args, size=40_000)
    assert (x.shape, x.dtype) == (want.shape, want.dtype)
    assert np.allclose(x.sum(1), want.sum(1))
    assert (abs(x.mean(0) - law.mean()) <= 4 * np.sqrt(np.diag(law.cov()) / len(x))).all()
    assert abs(np.cov(x.T) - law.cov()).max() < 0.03 * law.cov().max()


LIMITS = """
geometric(1) geometric(0) logseries(0) logseries(1) zipf(1) zipf(1e9) negative_binomial(3,1)
hypergeometric(3,4,7) hypergeometric(3,4,8) hypergeometric(3,0,2) hypergeometric([3,0],4,[7,2])
triangular(0,2,1) triangular(1,1,1) wald(0,1) vonmises(0,-1) power(0) f(0,1) dirichlet([0,1e-300])
multinomial(5,[1]) multinomial([5,6],[0,1,0]) multinomial(5,[[1,0],[0,1]],(3,2))
multinomial(5,[1,1,1]) multivariate_hypergeometric([2,3],5) multivariate_hypergeometric([2,3],6)
integers([1,-7],[2,-6]) integers([1,2],2) integers(127,[128],dtype="i1")
integers(0,[129],dtype="i1")
"""


@pytest.mark.parametrize("call", LIMITS.split())
def test_parameters_at_their_limits(mesh, call):
    def outcome(rng):
        try:
            found = np.asarray(eval(f"rng.{call}"))
        except ValueError:
            return None
        return found.dtype, found.tolist()

    assert outcome(sk.random.default_rng(0)) == outcome(np.random.default_rng(0))


def test_permuted_out_and_the_state(mesh):
    rng, x = sk.random.default_rng(3), sk.broadcast_to(sk.arange(9), (50, 9))
    state = rng.bit_generator.state
    rows = rng.permuted(x, axis=1).to_numpy()
    assert (np.sort(rows) == np.arange(9)).all() and len(np.unique(rows, axis=0)) > 45
    rng.bit_generator.state = state
    assert (rng.permuted(x, axis=1).to_numpy() == rows).all()
    assert sorted(rng.permuted(x).flat) == sorted(x.flat)
    out = sk.zeros((4, 3))
    assert rng.random(out=out) is out and out.all()


@pytest.mark.parametrize("make", [sk.asarray, np.asarray])
def test_uniform_between_int16_extremes(mesh, make):
    packed = make(np.array([-20000, 3, 20000], np.int16))
    found = sk.random.default_rng(0).uniform(packed.min(), packed.max(), 1000).to_numpy()
    assert -20000 <= found.min() < -19000 and 19000 < found.max() < 20000


def test_variables_of_very_different_units_keep_their_spreads(mesh):
    correlation, scales = np.array([[1, 0.9, 0.5], [0.9, 1, 0.3], [0.5, 0.3, 1]]), [1, 1e-6, 1e3]
    cov = correlation * np.outer(scales, scales)
    found = sk.random.default_rng(0).multivariate_normal(np.zeros(3), cov, 20_000).to_numpy()
    np.testing.assert_allclose(np.cov((found / scales).T), correlation, atol=0.05)


@pytest.mark.parametrize(
    "source", [np.random.default_rng(0), np.random.RandomState(0), random.Random(0), np.random]
)
def test_draws_that_every_worker_would_repeat_are_refused(mesh, source):
    x = sk.zeros((600, 4))
    with pytest.raises(ValueError, match="same numbers"):
        np.apply_along_axis(lambda line: source.random(), 1, x)
    with pytest.raises(ValueError, match="same numbers"):
        sk.apply_gufunc(lambda block: block + source.random(), "()->()", x).to_numpy()
    assert np.apply_along_axis(lambda line: source is not None, 1, x).all()


def test_a_function_may_make_its_own_generator_from_a_seed(mesh):
    def draw(seed):
        return np.random.default_rng(seed).normal()

    draws = sk.apply_gufunc(draw, "()->()", sk.arange(60), vectorize=True).to_numpy()
    assert draws.tolist() == [draw(seed) for seed in range(60)]


def test_explain_leaves_a_generator_as_it_was(mesh):
    rng, twin = sk.random.default_rng(0), sk.random.default_rng(0)
    sk.explain(lambda x: x + rng.random(x.shape), sk.zeros((30, 30)), show=False)
    assert rng.random(5).tolist() == twin.random(5).tolist()


def test_numpys_shuffle_is_refused_for_our_arrays_alone(mesh):
    class Array:  # as Dask's and JAX's are called
        def __len__(self):
            return 1

    with warnings.catch_warnings(action="ignore"):
        with pytest.raises(UserWarning, match="shuffling"):
            np.random.default_rng(0).shuffle(sk.arange(7))
        np.random.default_rng(0).shuffle(Array())
