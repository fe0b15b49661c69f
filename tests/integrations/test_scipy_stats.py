"""Every function of `scipy.stats` that takes `nan_policy`, on our arrays and on NumPy's.

SciPy reads `SCIPY_ARRAY_API` as it is imported, so the comparison runs in a process of its own.
"""

import inspect
import os
import subprocess
import sys
import warnings

import numpy as np
import pytest
from scipy import stats
from scipy.stats import ttest_ind

import skerry as sk

A, B, C = np.random.default_rng(0).random((3, 24, 4)) + 0.1
A[3, 1] = B[5, 2] = A[:, 3] = np.nan
PAIRS = """ansari brunnermunzel chatterjeexi cramervonmises_2samp epps_singleton_2samp kendalltau
    ks_2samp kstest linregress mannwhitneyu mood pointbiserialr ranksums siegelslopes spearmanr
    spearmanrho theilslopes ttest_ind ttest_rel weightedtau wilcoxon zmap"""
GROUPS = "alexandergovern bartlett f_oneway fligner friedmanchisquare kruskal levene"
ARGUMENTS = {
    **dict.fromkeys(PAIRS.split(), (A, B)),
    **dict.fromkeys(GROUPS.split(), (A, B, C)),
    **dict.fromkeys(["estimated_cdf", "pmean", "quantile", "trim_mean", "ttest_1samp"], (A, 0.3)),
    **dict.fromkeys(["boxcox_llf", "yeojohnson_llf"], (0.3, A)),
    **dict.fromkeys(["cramervonmises", "ks_1samp"], (A, np.tanh)),
    "moment": (A, [2, 3]),
}


def numbers(result):
    if isinstance(result, tuple):
        return list(map(np.asarray, result))
    parts = [result.statistic, result.pvalue] if hasattr(result, "pvalue") else [result]
    return list(map(np.asarray, parts))


def on_mesh(x):
    return sk.asarray(x) if isinstance(x, np.ndarray) else x


def compare(function, *args, **kwargs):
    found = function(*map(on_mesh, args), **{name: on_mesh(x) for name, x in kwargs.items()})
    for ours, theirs in zip(numbers(found), numbers(function(*args, **kwargs)), strict=True):
        assert ours.shape == theirs.shape, (function, kwargs)
        np.testing.assert_allclose(ours, theirs, atol=1e-12, err_msg=f"{function}, {kwargs}")
    return found


def main():
    for name in stats.__all__:
        function, args = getattr(stats, name), ARGUMENTS.get(name, (A,))
        if not inspect.isfunction(function):
            continue
        if {"nan_policy", "axis"} <= inspect.signature(function).parameters.keys():
            compare(function, *args, axis=0)
            compare(function, *args, axis=0, nan_policy="omit")
            with pytest.raises(ValueError, match="contains nan"):
                function(*map(on_mesh, args), axis=0, nan_policy="raise")
    assert isinstance(compare(ttest_ind, A, B[:20], nan_policy="omit").df, sk.Array)
    compare(stats.skew, A, 0, True, "omit")
    compare(stats.skew, a=A, nan_policy="omit", keepdims=True)
    compare(stats.skew, A.reshape(6, 4, 4), axis=(0, 1), nan_policy="omit")
    compare(stats.skew, A, axis=None, nan_policy="omit")
    compare(stats.gmean, A, weights=B, nan_policy="omit")
    compare(stats.ttest_rel, A, B[:, :1], nan_policy="omit")
    single = A.astype("f4"), (A + B / 1000).astype("f4")
    trend = compare(stats.linregress, *single, axis=0, nan_policy="omit")
    tiny = stats.linregress(*single, axis=0, nan_policy="omit").pvalue  # singles, from SciPy 1.18
    np.testing.assert_allclose(np.asarray(trend.pvalue), tiny, strict=True)
    assert tiny[0].item() < 1e-50
    compare(stats.ks_1samp, A, np.tanh, mode="asymp", nan_policy="omit")  # an older name
    with pytest.raises(ValueError, match="must be one of"):
        stats.skew(sk.asarray(A), nan_policy="skip")


def test_gaps_are_treated_as_they_are_in_numpys_arrays():
    environment = os.environ | {"SCIPY_ARRAY_API": "1", "OPENBLAS_NUM_THREADS": "1"}
    subprocess.run([sys.executable, __file__], check=True, env=environment)


if __name__ == "__main__":
    with sk.Mesh(2, shard_above=0), warnings.catch_warnings(action="ignore"):
        main()
