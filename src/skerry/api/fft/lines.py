"""One transform along the last axis: of whole lines, or by the four-step method if they are too
few and too long to share out."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import running
from skerry.api.extras.padding import pad
from skerry.api.standard.manipulation import concat
from skerry.driver import operations
from skerry.driver.value import Value
from skerry.layout import Dim, Layout, Spec
from skerry.ops import blockwise, fourier
from skerry.ops.blockwise import WithOptions
from skerry.plan.kernel import Wanted
from skerry.plan.movement import redistribution

_SHORTEST = 16  # a line that is worth splitting


def transform(name: str, x: Array, n: int, norm: str | None) -> Array:
    """`numpy.fft`'s function of that name."""
    dtype = getattr(np.fft, name)(np.ones(2, x.dtype), norm=norm).dtype
    if not _is_long(x, n):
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


def _is_long(x: Array, n: int) -> bool:
    workers, count = math.prod(x._program.mesh), math.prod(x.shape[:-1])
    length = max(n, x.shape[-1])
    return 0 < count < workers and n >= _SHORTEST and 16 * length > x._program.policy.large // 4


def _whole(name: str, x: Array, n: int, norm: str | None, dtype: np.dtype) -> Array:
    function = WithOptions(getattr(np.fft, name), (("n", n), ("norm", norm)), _workspace(n))
    result = Wanted((n // 2 + 1 if name in ("rfft", "ihfft") else n,), dtype)
    return Array(
        operations.apply(blockwise.batched, [x._get()], name, function, (1,), (result,))[0]
    )


def _workspace(n: int) -> int:
    """Bytes for each element that NumPy takes, as measured: a few copies of the line in complex
    doubles, and many more for Bluestein's method, which it may use if a prime factor is large."""
    rest = n
    for factor in range(2, math.isqrt(min(n, 2**32)) + 1):
        while rest % factor == 0:
            rest //= factor
        if rest == 1:
            break
    return 16 * (4 if rest == 1 else 11)


def _long(x: Array, sign: int, dtype: np.dtype, half: bool = False) -> Array:
    """The unscaled transform. As a matrix, a line needs its columns transformed, each element
    turned, its rows transformed, and then reading down the columns.

    With `half`, `x` is real, and the result may stop anywhere past its middle.
    """
    batch, n = x.shape[:-1], x.shape[-1]
    rows = _factor(n)
    columns = n // rows
    if columns > 8 * rows and 16 * columns > x._program.policy.large // 16:
        return _by_convolution(x, sign, dtype)
    first, second, norm = ("ihfft", "ifft", "forward") if sign > 0 else ("rfft", "fft", None)
    if x.dtype.kind not in "fc" or x.dtype == np.float16:
        x = x.astype(np.finfo(dtype).dtype)
    x = _whole(first if half else second, x.reshape(*batch, rows, columns).mT, rows, norm, dtype).mT
    # Each array is made from the last alone, and only once the one before that has gone.
    x = Array(_stored(x * _like(x, dtype, fourier.twiddles, n, sign)))
    x = Array(operations.follow(redistribution, x._get(), _by_rows(x._get().layout)))
    x = Array(_whole(second, x, columns, norm, dtype).mT._get())
    if half:  # the missing half of each column mirrors the half that another has
        count = columns // 2 + 1
        mirrored = x[..., : -count - 1 : -1, (rows - 1) // 2 : 0 : -1]
        mirrored = Array(_stored(mirrored.conj()))
        x = concat([x[..., :count, :], mirrored], axis=-1)
        del mirrored
    return Array(operations.reshape(x._get(), (*batch, x.shape[-2] * rows)))


def _stored(x: Array) -> Value:
    running().store(x._get())
    return x._get()


def _by_rows(layout: Layout) -> Layout:
    *batch, rows, columns = layout.dims
    split = Dim.balanced(rows.size, rows.axes + columns.axes, layout.mesh)
    return layout.with_dims([*batch, split, Dim.whole(columns.size)])


def _by_convolution(x: Array, sign: int, dtype: np.dtype) -> Array:
    """Bluestein's method, for a length with no factor near its square root."""
    n = x.shape[-1]
    side = 2 ** ((2 * n).bit_length() // 2)
    size = -(-2 * n // side) * side
    x = Array(operations.resolve(x._get()))
    x = _long(_fitted(x * _like(x, dtype, fourier.chirp, n, sign, size), size), -1, dtype)
    x = x * _long(_like(x[(0,) * (x.ndim - 1)], dtype, fourier.chirp, n, -sign, size), -1, dtype)
    x = _long(x, 1, dtype)[..., :n]
    return x * _like(x, dtype, fourier.chirp, n, sign, size) / size


def _hermitian(half: Array, n: int) -> Array:
    """The whole spectrum of a real signal."""
    return concat([half, half[..., (n - 1) // 2 : 0 : -1].conj()], axis=-1)


def _fitted(x: Array, n: int) -> Array:
    return x[..., :n] if n <= x.shape[-1] else pad(x, {-1: (0, n - x.shape[-1])})


def _factor(n: int) -> int:
    """The largest that is no more than the square root."""
    tried = np.arange(1, math.isqrt(n) + 1)
    return int(tried[n % tried == 0][-1])


def _like(x: Array, dtype: np.dtype, function: Callable[..., Any], *arguments: Any) -> Array:
    return Array(operations.generate(running(), Spec(x._get().layout, dtype), function, *arguments))
