"""The standard's `fft` functions. Several axes are transformed one after another.

Lines are transformed whole, or by the four-step method if they are too few and too long to share.
"""

import math
import operator
from collections.abc import Callable, Sequence

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from skerry.api import chunks
from skerry.api.arguments import DType, axes_in
from skerry.api.array import Array, as_array, by_rule
from skerry.api.calls import named, operation, publish
from skerry.api.functions.creation import arange, generated_like
from skerry.api.functions.elementwise import where
from skerry.api.functions.manipulation import Axes, concat, moveaxis, roll
from skerry.api.functions.padding import pad
from skerry.api.functions.reducing import is_split
from skerry.driver import operations
from skerry.driver.mesh import Mesh
from skerry.ops import fourier
from skerry.ops.fourier import Kind

_Ints = Sequence[int] | None
_FFT, _IFFT = Kind(np.fft.fft, False), Kind(np.fft.ifft, True)
_RFFT, _IRFFT = Kind(np.fft.rfft, False, gives_half=True), Kind(np.fft.irfft, True, takes_half=True)
_HFFT, _IHFFT = Kind(np.fft.hfft, False, takes_half=True), Kind(np.fft.ihfft, True, gives_half=True)


def _one_axis(kind: Kind) -> Callable[..., Array]:
    def function(
        x: Array, /, n: int | None = None, axis: int = -1, norm: str | None = None
    ) -> Array:
        return _along(kind, as_array(x), n, axis, norm)

    return operation(named(function, kind.function.__name__), chunks=chunks.like_first)


def _several_axes(name: str, last: Kind, default: _Ints = None) -> Callable[..., Array]:
    """`last` is the transform for the last of the axes, and the rest get the complex one."""
    rest = _IFFT if last.is_inverse else _FFT

    def function(
        x: Array, /, s: _Ints = None, axes: _Ints = default, norm: str | None = None
    ) -> Array:
        x = as_array(x)
        axes = range(-(x.ndim if s is None else len(s)), 0) if axes is None else axes
        sizes: list[int | None] = [-1] * len(axes) if s is None else [*s]
        if s is None and last.takes_half and sizes:
            sizes[-1] = 2 * (x.shape[axes[-1]] - 1)
        if len(sizes) != len(axes):
            raise ValueError("Shape and axes have different lengths.")
        sizes = [x.shape[axis] if n == -1 else n for n, axis in zip(sizes, axes, strict=True)]
        steps = list(zip([*[rest] * (len(axes) - 1), last], sizes, axes))
        steps = steps if last.takes_half else steps[::-1]
        while steps:
            kind, n, axis = steps.pop(_next_step(x, steps))
            x = _along(kind, x, n, axis, norm, [later for _, _, later in steps])
        return x

    return operation(named(function, name), chunks=chunks.like_first)


def _next_step(x: Array, steps: Sequence[tuple[Kind, int | None, int]]) -> int:
    """Complex transforms of different axes commute, so one that moves nothing goes first."""
    axes = normalize_axis_tuple([axis for _, _, axis in steps], x.ndim, allow_duplicate=True)
    for place, (kind, _, axis) in enumerate(steps):
        if kind.gives_half or kind.takes_half or len(set(axes)) < len(axes):
            break
        if not is_split(x, axis):
            return place
    return 0


def _along(
    kind: Kind, x: Array, n: int | None, axis: int, norm: str | None, among: Sequence[int] = ()
) -> Array:
    """`among` has the axes that the user's call has yet to transform."""
    axis = normalize_axis_index(axis, x.ndim)
    every = normalize_axis_tuple(among, x.ndim, allow_duplicate=True)
    others = tuple(sorted({d - (d > axis) for d in every if d != axis}))
    if n is None:
        n = 2 * (x.shape[axis] - 1) if kind.takes_half else x.shape[axis]
    if (n := operator.index(n)) < 1:
        raise ValueError(f"Invalid number of FFT data points ({n}) specified.")
    may_stay = axis < x.ndim - 1 and fourier.is_in_place(x._spec, x._program.policy, kind, n, axis)
    if may_stay and not (x._spec.layout.partial or is_split(x, tuple({axis, *every}))):
        return Array(by_rule(fourier.transform, [x], kind, n, norm, x.dtype, axis, ())._get())
    lines = x if axis == x.ndim - 1 else moveaxis(x, axis, -1)
    return Array(moveaxis(_of_lines(kind, lines, n, norm, others), -1, axis)._get())


fft, ifft, rfft, irfft, hfft, ihfft = map(_one_axis, (_FFT, _IFFT, _RFFT, _IRFFT, _HFFT, _IHFFT))
fftn, fft2 = _several_axes("fftn", _FFT), _several_axes("fft2", _FFT, (-2, -1))
ifftn, ifft2 = _several_axes("ifftn", _IFFT), _several_axes("ifft2", _IFFT, (-2, -1))
rfftn, rfft2 = _several_axes("rfftn", _RFFT), _several_axes("rfft2", _RFFT, (-2, -1))
irfftn, irfft2 = _several_axes("irfftn", _IRFFT), _several_axes("irfft2", _IRFFT, (-2, -1))


@operation
def fftfreq(n: int, /, d: float = 1.0, *, dtype: DType = None, device: Mesh | None = None) -> Array:
    steps = arange(operator.index(n), device=device)
    return (where(2 * steps < n, steps, steps - n) * (1.0 / (n * d))).astype(dtype, copy=False)


@operation
def rfftfreq(
    n: int, /, d: float = 1.0, *, dtype: DType = None, device: Mesh | None = None
) -> Array:
    steps = arange(operator.index(n) // 2 + 1, device=device)
    return (steps * (1.0 / (n * d))).astype(dtype, copy=False)


def fftshift(x: Array, /, axes: Axes | None = None) -> Array:
    return _shifted(x, axes, 1)


def ifftshift(x: Array, /, axes: Axes | None = None) -> Array:
    return _shifted(x, axes, -1)


def _shifted(x: Array, axes: Axes | None, sign: int) -> Array:
    shape = np.shape(x)
    chosen = axes_in(len(shape), axes)
    return roll(x, [sign * (shape[d] // 2) for d in chosen], chosen)


def _of_lines(kind: Kind, x: Array, n: int, norm: str | None, others: tuple[int, ...]) -> Array:
    dtype = kind.function(np.ones(2, x.dtype), norm=norm).dtype
    if not x.shape[-1]:  # NumPy's `irfft` would read a first element all the same
        x = _fitted(x, 1)
    if not fourier.is_long(x._spec, x._program.policy, n):
        return by_rule(fourier.transform, [x], kind, n, norm, dtype, -1, others)
    x = _hermitian(_fitted(x, n // 2 + 1), n) if kind.takes_half else _fitted(x, n)
    lines = _long(x, 1 if kind.is_inverse else -1, np.result_type(dtype, 1j), kind.gives_half)
    if kind.gives_half:
        lines = lines[..., : n // 2 + 1]
    scale = math.sqrt(n) if norm == "ortho" else n if kind.is_inverse != (norm == "forward") else 1
    lines = lines.real if dtype.kind == "f" else lines
    return lines / scale if scale != 1 else lines.copy("K")


def _long(x: Array, sign: int, dtype: np.dtype, half: bool = False) -> Array:
    """The unscaled transform. As a matrix, a line needs its columns transformed, each element
    turned, its rows transformed, and then reading down the columns.

    With `half`, `x` is real, and the result may stop anywhere past its middle.
    """
    batch, n = x.shape[:-1], x.shape[-1]
    if not (sides := fourier.as_matrix(n, x._program.policy)):
        return _by_convolution(x, sign, dtype)
    rows, columns = sides
    first, second, norm = (_IHFFT, _IFFT, "forward") if sign > 0 else (_RFFT, _FFT, None)
    if x.dtype.kind not in "fc" or x.dtype == np.float16:
        x = x.astype(np.finfo(dtype).dtype)
    x = x.reshape(*batch, rows, columns).mT
    x = by_rule(fourier.transform, [x], first if half else second, rows, norm, dtype, -1, ()).mT
    # Each array is made from the last alone, and only once the one before that has gone.
    x = x * generated_like(x, dtype, fourier.twiddles, n, sign)
    x = by_rule(fourier.whole_rows, [x])
    x = Array(by_rule(fourier.transform, [x], second, columns, norm, dtype, -1, ()).mT._get())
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


publish(globals())
