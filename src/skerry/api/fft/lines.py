"""One transform along the last axis: of whole lines, or by the four-step method if they are too
few and too long to share out."""

import math

import numpy as np

from skerry.api.array import Array
from skerry.api.extras.padding import pad
from skerry.api.standard.creation import generated_like
from skerry.api.standard.manipulation import concat
from skerry.driver import operations
from skerry.ops import fourier


def transform(name: str, x: Array, n: int, norm: str | None) -> Array:
    """`numpy.fft`'s function of that name."""
    dtype = getattr(np.fft, name)(np.ones(2, x.dtype), norm=norm).dtype
    if not fourier.is_long(x._spec, x._program.policy, n):
        return _whole(name, x, n, norm, dtype)
    x = _fitted(x, n // 2 + 1 if name in ("irfft", "hfft") else n)
    if name in ("irfft", "hfft"):
        x = _hermitian(x, n)
    inverse, half = name[0] == "i", name in ("rfft", "ihfft")
    found = _long(x, 1 if inverse else -1, np.result_type(dtype, 1j), half)
    if half:
        found = found[..., : n // 2 + 1]
    scale = math.sqrt(n) if norm == "ortho" else n if inverse != (norm == "forward") else 1
    found = found.real if dtype.kind == "f" else found
    return found / scale if scale != 1 else found.copy("K")


def _whole(name: str, x: Array, n: int, norm: str | None, dtype: np.dtype) -> Array:
    return Array(operations.apply(fourier.transform, [x._get()], name, n, norm, dtype)[0])


def _long(x: Array, sign: int, dtype: np.dtype, half: bool = False) -> Array:
    """The unscaled transform. As a matrix, a line needs its columns transformed, each element
    turned, its rows transformed, and then reading down the columns.

    With `half`, `x` is real, and the result may stop anywhere past its middle.
    """
    batch, n = x.shape[:-1], x.shape[-1]
    if not (sides := fourier.as_matrix(n, x._program.policy)):
        return _by_convolution(x, sign, dtype)
    rows, columns = sides
    first, second, norm = ("ihfft", "ifft", "forward") if sign > 0 else ("rfft", "fft", None)
    if x.dtype.kind not in "fc" or x.dtype == np.float16:
        x = x.astype(np.finfo(dtype).dtype)
    x = _whole(first if half else second, x.reshape(*batch, rows, columns).mT, rows, norm, dtype).mT
    # Each array is made from the last alone, and only once the one before that has gone.
    x = x * generated_like(x, dtype, fourier.twiddles, n, sign)
    x = Array(operations.apply(fourier.whole_rows, [x._get()])[0])
    x = Array(_whole(second, x, columns, norm, dtype).mT._get())
    if half:  # the missing half of each column mirrors the half that another has
        count = columns // 2 + 1
        mirrored = x[..., : -count - 1 : -1, (rows - 1) // 2 : 0 : -1]
        mirrored = mirrored.conj()
        x = concat([x[..., :count, :], mirrored], axis=-1)
        del mirrored
    return Array(operations.reshape(x._get(), (*batch, x.shape[-2] * rows)))


def _by_convolution(x: Array, sign: int, dtype: np.dtype) -> Array:
    """Bluestein's method, for a length with no factor near its square root."""
    n = x.shape[-1]
    side = 2 ** ((2 * n).bit_length() // 2)
    size = -(-2 * n // side) * side
    x = Array(operations.resolve(x._get()))
    x = _long(_fitted(x * generated_like(x, dtype, fourier.chirp, n, sign, size), size), -1, dtype)
    x = x * _long(
        generated_like(x[(0,) * (x.ndim - 1)], dtype, fourier.chirp, n, -sign, size), -1, dtype
    )
    x = _long(x, 1, dtype)[..., :n]
    return x * generated_like(x, dtype, fourier.chirp, n, sign, size) / size


def _hermitian(half: Array, n: int) -> Array:
    """The whole spectrum of a real signal."""
    return concat([half, half[..., (n - 1) // 2 : 0 : -1].conj()], axis=-1)


def _fitted(x: Array, n: int) -> Array:
    return x[..., :n] if n <= x.shape[-1] else pad(x, {-1: (0, n - x.shape[-1])})
