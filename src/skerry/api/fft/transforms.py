"""The standard's `fft` functions. Several axes are transformed one after another."""

import operator
from collections.abc import Callable, Sequence

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import DTypeLike

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.fft.lines import transform
from skerry.api.standard.elementwise import where
from skerry.api.standard.manipulation import Axes, moveaxis, roll
from skerry.api.standard.ranges import arange
from skerry.driver.mesh import Mesh

_Ints = Sequence[int] | None


def _one_axis(name: str) -> Callable[..., Array]:
    def function(
        x: Array, /, n: int | None = None, axis: int = -1, norm: str | None = None
    ) -> Array:
        return _along(name, as_array(x), n, axis, norm)

    return _named(function, name)


def _several_axes(name: str, last: str, default: _Ints = None) -> Callable[..., Array]:
    """`last` is the transform for the last of the axes, and the rest get the complex one."""
    rest = "ifft" if last[0] == "i" else "fft"

    def function(
        x: Array, /, s: _Ints = None, axes: _Ints = default, norm: str | None = None
    ) -> Array:
        x = as_array(x)
        axes = range(-(x.ndim if s is None else len(s)), 0) if axes is None else axes
        sizes: list[int | None] = [-1] * len(axes) if s is None else [*s]
        if s is None and last == "irfft" and sizes:
            sizes[-1] = 2 * (x.shape[axes[-1]] - 1)
        if len(sizes) != len(axes):
            raise ValueError("Shape and axes have different lengths.")
        steps = [
            (last if k == len(axes) - 1 else rest, x.shape[axis] if n == -1 else n, axis)
            for k, (n, axis) in enumerate(zip(sizes, axes, strict=True))
        ]
        for own, n, axis in steps if last == "irfft" else steps[::-1]:
            x = _along(own, x, n, axis, norm)
        return x

    return _named(function, name)


def _named(function: Callable[..., Array], name: str) -> Callable[..., Array]:
    function.__name__ = function.__qualname__ = name
    function.__doc__ = f"`numpy.fft.{name}`."
    return operation(function)


def _along(name: str, x: Array, n: int | None, axis: int, norm: str | None) -> Array:
    axis = normalize_axis_index(axis, x.ndim)
    if n is None:
        n = 2 * (x.shape[axis] - 1) if name in ("irfft", "hfft") else x.shape[axis]
    if n < 1:
        raise ValueError(f"Invalid number of FFT data points ({n}) specified.")
    found = transform(name, x if axis == x.ndim - 1 else moveaxis(x, axis, -1), int(n), norm)
    return Array(moveaxis(found, -1, axis)._get())


fft, ifft, rfft, irfft, hfft, ihfft = map(
    _one_axis, ("fft", "ifft", "rfft", "irfft", "hfft", "ihfft")
)
fftn, fft2 = _several_axes("fftn", "fft"), _several_axes("fft2", "fft", (-2, -1))
ifftn, ifft2 = _several_axes("ifftn", "ifft"), _several_axes("ifft2", "ifft", (-2, -1))
rfftn, rfft2 = _several_axes("rfftn", "rfft"), _several_axes("rfft2", "rfft", (-2, -1))
irfftn, irfft2 = _several_axes("irfftn", "irfft"), _several_axes("irfft2", "irfft", (-2, -1))


@operation
def fftfreq(
    n: int, /, d: float = 1.0, *, dtype: DTypeLike | None = None, device: Mesh | None = None
) -> Array:
    steps = arange(operator.index(n), device=device)
    return (where(2 * steps < n, steps, steps - n) * (1.0 / (n * d))).astype(dtype, copy=False)


@operation
def rfftfreq(
    n: int, /, d: float = 1.0, *, dtype: DTypeLike | None = None, device: Mesh | None = None
) -> Array:
    steps = arange(operator.index(n) // 2 + 1, device=device)
    return (steps * (1.0 / (n * d))).astype(dtype, copy=False)


def fftshift(x: Array, /, axes: Axes | None = None) -> Array:
    return _shifted(x, axes, 1)


def ifftshift(x: Array, /, axes: Axes | None = None) -> Array:
    return _shifted(x, axes, -1)


def _shifted(x: Array, axes: Axes | None, sign: int) -> Array:
    shape = np.shape(x)
    chosen = normalize_axis_tuple(range(len(shape)) if axes is None else axes, len(shape))
    return roll(x, [sign * (shape[d] // 2) for d in chosen], chosen)


publish(globals())
