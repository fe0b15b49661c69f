import sys

import numpy as np
import pytest

import skerry as sk
from skerry.ops import fourier


@pytest.mark.parametrize("name", ["fft", "ifft", "rfft", "irfft", "hfft", "ihfft"])
@pytest.mark.parametrize("norm", [None, "forward", "ortho"])
def test_transforms_of_singles_keep_their_bound(mesh, name, norm):
    real, imag = np.random.default_rng(0).normal(size=(2, 13, 64)).astype("f4")
    for data in [real] if name in ("rfft", "ihfft") else [real, real + 1j * imag]:
        for n in (None, 1, 45, 127):
            got = getattr(np.fft, name)(sk.asarray(data), n, norm=norm).to_numpy()
            want = getattr(np.fft, name)(data, n, norm=norm)
            assert (got.shape, got.dtype) == (want.shape, want.dtype)
            assert np.linalg.norm(got - want) <= 7 * np.finfo("f4").eps * np.linalg.norm(want)


def test_singles_are_worked_in_singles_while_numpy_has_the_loops(monkeypatch):
    x, kind = np.random.default_rng(0).random((9, 64), "f4"), fourier.Kind(np.fft.fft, False)
    scaled = np.fft.fft(x.astype("c8"), norm="forward")
    np.testing.assert_array_equal(fourier._in_singles(x, kind, 64), 64 * scaled)
    monkeypatch.setitem(sys.modules, "numpy.fft._pocketfft_umath", None)
    np.testing.assert_array_equal(fourier._in_singles(x, kind, 64), np.fft.fft(x))


@pytest.mark.parametrize("function", [np.fft.hfft, np.fft.irfft])
def test_lines_of_no_elements_are_padded_with_zeros(mesh, function):
    for dtype in "fdFD":
        for n in (1, 7, 64):
            found = function(sk.ones((4, 50), dtype=dtype)[:0], n, 0)
            np.testing.assert_array_equal(np.asarray(found), np.zeros((n, 50)))


@pytest.mark.parametrize("function", [np.fft.fft, np.fft.ifft])
@pytest.mark.parametrize("dtype", "FD")
def test_any_whole_axis_gives_the_bits_of_the_last_with_no_transpose(mesh, function, dtype):
    data = np.random.default_rng(0).random((45, 38, 262), dtype.lower()).view(dtype)
    for axis in (0, 1):
        x = sk.asarray(data, placements=[sk.Shard(2)] * len(mesh.shape))
        turned = sk.asarray(data.swapaxes(axis, -1).copy())
        want = function(turned).to_numpy().swapaxes(axis, -1)
        np.testing.assert_array_equal(function(x, None, axis).to_numpy(), want, strict=True)
        assert "transpose" not in str(sk.explain(function, x, None, axis).schedule)
