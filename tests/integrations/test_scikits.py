"""SciPy and scikit-learn, which must be told of the Array API before they are imported."""

import os
import subprocess
import sys

SCRIPT = """
import numpy as np, scipy.stats, sklearn, skerry as sk
from sklearn.decomposition import PCA
from skerry.driver.data import transfers

sizes, download = [], transfers.download
transfers.download = lambda value: sizes.append(value.layout.size) or download(value)
rng = np.random.default_rng(0)
data = rng.normal(size=(600, 4)) * [9, 5, 3, 2] @ rng.normal(size=(4, 20)) + rng.random((600, 20))
with sk.Mesh((2, 2), shard_above=0), sklearn.config_context(array_api_dispatch=True):
    x, found = sk.asarray(data), []
    for axis in (0, 1, None):
        found.append((scipy.stats.zscore(x, axis), scipy.stats.zscore(data, axis)))
    for solver in ("full", "covariance_eigh", "randomized"):
        options = {"svd_solver": solver, "power_iteration_normalizer": "QR", "random_state": 0}
        ours, theirs = PCA(3, **options), PCA(3, **options)
        found.append((ours.fit_transform(x), theirs.fit_transform(data)))
        found.append((ours.explained_variance_ratio_, theirs.explained_variance_ratio_))
        found.append((ours.transform(x), theirs.transform(data)))
    assert max(sizes) <= 20, sizes
    for ours, theirs in found:
        np.testing.assert_allclose(ours.to_numpy(), theirs, rtol=1e-7, atol=1e-8)
"""


def test_zscore_and_pca_match_numpy_and_gather_nothing():
    environment = os.environ | {"SCIPY_ARRAY_API": "1", "OPENBLAS_NUM_THREADS": "1"}
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, env=environment)
