"""Our distributions in the place of SciPy's, and calls that take a way of their own."""

import copy
import pickle

import numpy as np
import pytest
import scipy.sparse
import scipy.stats

import skerry as sk
from skerry.scipy import stats
from tests.scipy.comparing import On, compare, field, ours, same, theirs


def test_a_distribution_is_scipys_but_for_our_arrays(mesh):
    assert isinstance(stats.norm, scipy.stats.rv_continuous) and stats.norm in {scipy.stats.norm}
    assert not hasattr(stats.norm(), "pmf")
    x, frozen = field(6, 5), stats.gamma(2, scale=3)
    for cdf in frozen.cdf, pickle.loads(pickle.dumps(frozen.cdf)), copy.deepcopy(frozen).cdf:
        same(cdf(x=sk.asarray(x)), scipy.stats.gamma(2, scale=3).cdf(x))
    same(sk.apply_gufunc(lambda x: frozen.sf(x), "()->()", sk.asarray(x)), frozen.sf(x))
    shaped, right = stats.genpareto(-sk.asarray(x)), scipy.stats.genpareto(-x)
    same((shaped.ppf(0.9), shaped.b), (right.ppf(0.9), right.b))


@pytest.mark.parametrize("scale", [1e200, 1e-200, 1e200j, 0, np.float32(1e-30)])
def test_no_square_of_a_norm_leaves_its_dtype(mesh, scale):
    x = On(field(50, dtype=np.result_type(scale, 1.0)) * scale)
    found, expected = (np.array(f("linalg.norm", x)) for f in (ours, theirs))
    np.testing.assert_allclose(found, expected, 1e-6, strict=True)


@pytest.mark.parametrize("name", ["welch", "csd", "spectrogram"])
def test_spectra_that_take_few_lines_at_a_time(mesh, name, monkeypatch):
    monkeypatch.setattr("skerry.scipy.signal._SEGMENTS", 2**16)
    operands = On(field(5, 40, 7)), On(field(1, 40, 7, seed=1))
    compare(
        f"signal.{name}", *operands[: 1 + (name == "csd")], nperseg=8, noverlap=7, nfft=16, axis=1
    )


def test_zmap_of_an_array_with_itself(mesh):
    x = sk.asarray(values := np.full((12, 3), 0.1))
    same(stats.zmap(x, x), stats.zscore(values))


@pytest.mark.parametrize("form", ["coo", "csr", "csc", "bsr"])
def test_repeated_entries_are_widened_before_they_are_added(mesh, form):
    parts = np.full(4, 100, "i1"), np.array([0, 0, 5, 5]), np.array([0, 2, 4, 4, 4, 4, 4])
    if form == "bsr":
        matrix = scipy.sparse.bsr_array((parts[0].reshape(4, 1, 1), *parts[1:]), (6, 6))
    else:
        matrix = scipy.sparse.csr_array(parts, (6, 6)).asformat(form)
    x = sk.asarray(values := field(6))
    same((matrix @ x, x @ matrix), (matrix @ values, values @ matrix))
