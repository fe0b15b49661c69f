"""`skerry.scipy.stats` and `special`, beside SciPy."""

import inspect

import numpy as np
import pytest
from scipy import special, stats

import skerry as sk
from skerry.scipy import special as our_special
from skerry.scipy import stats as our_stats
from tests.scipy.comparing import On, compare, field, ours, same

PAIRS = """ansari brunnermunzel chatterjeexi cramervonmises_2samp entropy
    kendalltau ks_2samp kstest linregress mannwhitneyu mood pearsonr pointbiserialr ranksums
    siegelslopes spearmanrho theilslopes ttest_ind ttest_rel wilcoxon zmap""".split()  # noqa: SIM905
GROUPS = "alexandergovern bartlett f_oneway fligner friedmanchisquare kruskal levene"


def arguments(name, a, b, c):
    return {
        **dict.fromkeys(PAIRS, (a, b)),
        **dict.fromkeys(GROUPS.split(), (a, b, c)),
        **dict.fromkeys(["pmean", "quantile", "trim_mean", "ttest_1samp"], (a, 0.3)),
        **dict.fromkeys(["trim1", "trimboth"], (a, 0.2)),
        **dict.fromkeys(["boxcox_llf", "yeojohnson_llf"], (0.3, a)),
        **dict.fromkeys(["cramervonmises", "ks_1samp"], (a, stats.norm.cdf)),
        "moment": (a, [2, 3]),
    }.get(name, (a,))


@pytest.mark.parametrize("name", our_stats.TABLE)
def test_every_statistic_with_and_without_gaps(mesh, name):
    samples = field(3, 24, 2, 4) / 1.2
    compare(f"stats.{name}", *arguments(name, *map(On, samples)), axis=0)
    if "nan_policy" not in inspect.signature(getattr(stats, name)).parameters:
        return
    samples[0, 3, 0, :2] = samples[1, 5, 0, 1:3] = samples[:, :, 1, 2:] = np.nan
    samples[0, 2:, 1, 1] = np.nan
    given = arguments(name, *map(On, samples))
    for policy in "propagate", "omit":
        compare(f"stats.{name}", *given, axis=0, nan_policy=policy)
    with pytest.raises(ValueError, match="contains nan"):
        ours(f"stats.{name}", *given, axis=0, nan_policy="raise")


@pytest.mark.parametrize("dtype", ["f4", "i4"])
@pytest.mark.parametrize(
    "name", ["describe", "skew", "linregress", "mode", "rankdata", "ttest_ind"]
)
def test_other_dtypes(mesh, name, dtype):
    samples = field(3, 5, 14, dtype=dtype)
    compare(f"stats.{name}", *arguments(name, *map(On, samples)), axis=1)
    if dtype == "f4":
        samples[0, 2, 3] = np.nan
        compare(f"stats.{name}", *arguments(name, *map(On, samples)), axis=1, nan_policy="omit")


def test_axes_and_broadcasting(mesh):
    x, index = On(field(12, 4, 5)), field(12, 1, 1)
    for axis in None, (0, 2), -1:
        for keepdims in False, True:
            compare("stats.skew", x, axis=axis, keepdims=keepdims)
            compare("stats.moment", x, [2, 3], axis=axis, keepdims=keepdims)
        compare("special.logsumexp", x, axis, On(field(5)))
        compare("special.softmax", x, axis)
    compare("stats.rankdata", x)
    compare("stats.describe", On(field(9)))
    compare("stats.quantile", x, [[[0.1]], [[0.9]]])
    compare("stats.linregress", index, x, axis=0)
    compare("stats.ttest_1samp", x, On(field(4, 5)))
    compare("stats.gmean", x, weights=index)
    compare("stats.ttest_ind", b=x, a=field(7, 4, 5), equal_var=False, alternative="less")


def test_results_keep_their_methods(mesh):
    a, b = field(2, 12, 4)
    for name in "ttest_ind", "pearsonr":
        found = compare(f"stats.{name}", On(a), On(b), alternative="less").confidence_interval(0.9)
        right = getattr(stats, name)(a, b, alternative="less").confidence_interval(0.9)
        same(found, right)


@pytest.mark.parametrize("name", ["ansari", "mannwhitneyu", "wilcoxon"])
def test_ties_and_gaps_in_one_line_choose_the_method_for_all(mesh, name):
    a, b = field(2, 6, 7)
    a[1, 0], b[1, 0] = a[0, 0], b[0, 0]
    compare(f"stats.{name}", On(a), On(b))
    a[2, 6] = np.nan
    compare(f"stats.{name}", On(a), On(b), nan_policy="omit")


def test_advice(mesh):
    x = On(field(12, 4))
    large = sk.zeros((12, 10**6))
    with pytest.raises(sk.PlanError, match="Leave out method="):
        ours("stats.pearsonr", large, large, method=stats.PermutationMethod())
    with pytest.raises(sk.PlanError, match="Give one number"):
        ours("stats.median_abs_deviation", large, scale=np.arange(10**6) + 1.0)
    compare("stats.median_abs_deviation", x, scale=2)
    with pytest.raises(sk.PlanError, match="needs exact=False"):
        ours("special.factorial", large.astype(int), exact=True)
    compare("special.comb", On([5, 6]), 2, exact=False)


@pytest.mark.parametrize("method", ["cdf", "logpdf", "ppf", "isf", "interval"])
def test_distributions(mesh, method):
    x, shape = field(5, 7, dtype="f4") / 1.2, field(7) + 2
    x[0, 0] = np.nan
    right = getattr(stats.gamma, method)(x, shape, scale=2)
    same(getattr(our_stats.gamma, method)(sk.asarray(x), shape, scale=2), right)
    same(getattr(our_stats.gamma(sk.asarray(shape), scale=2), method)(x), right)


def test_moments_of_distributions_and_their_other_methods(mesh):
    rate = field(5, 7)
    same(our_stats.poisson(sk.asarray(rate)).stats("mvk"), stats.poisson(rate).stats("mvk"))
    same(our_stats.poisson.pmf(2, sk.asarray(rate)), stats.poisson.pmf(2, rate))
    assert our_stats.norm(1, 2).rvs(random_state=0) == stats.norm(1, 2).rvs(random_state=0)
    assert our_stats.norm.fit([1, 3]) == (2, 1)


def test_special_functions(mesh):
    x = field(5, 7)
    assert our_special.gammaln is special.gammaln
    compare("special.polygamma", [[1], [2], [0], [1], [3]], On(x))
    compare("special.lambertw", On(x), k=1)
    compare("special.spherical_jn", 2, On(x), derivative=True)
    compare("special.factorial", On(field(5, 7, dtype="i4")))
    compare("special.zeta", On(x + 1), On(x))
    compare("special.multigammaln", On(x + 2), 3)
