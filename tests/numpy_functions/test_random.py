"""Random arrays: the same everywhere, and distributed as they claim."""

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
