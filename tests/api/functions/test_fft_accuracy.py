"""An FFT along several axes takes them in another order than NumPy's does."""

import numpy as np
import pytest

import skerry as sk


@pytest.mark.parametrize("name", ["fftn", "ifftn", "rfftn", "irfftn"])
def test_it_keeps_its_bound_and_has_the_same_bits_with_out(mesh, name):
    real, imaginary = np.random.default_rng(0).random((2, 10, 5, 6))
    x, transform = real if name == "rfftn" else real + 1j * imaginary, getattr(np.fft, name)
    expected, found = transform(x), transform(sk.asarray(x)).to_numpy()
    bound = np.log2(x.size) * np.finfo(float).eps * np.linalg.norm(expected)
    assert np.linalg.norm(found - expected) <= bound
    out = sk.zeros(expected.shape, expected.dtype)
    assert transform(sk.asarray(x), out=out) is out
    np.testing.assert_array_equal(out, found)
