"""Stable sorts, made of NumPy's unstable one, which is vectorised and several times faster."""

from dataclasses import dataclass

import numpy as np

from skerry.layout.tiles import tiles


@dataclass(frozen=True)
class Sort:
    axis: int
    descending: bool
    positions: bool  # argsort

    def __call__(self, tile: np.ndarray) -> np.ndarray:
        way = slice(None, None, -1 if self.descending else 1)
        lines = np.moveaxis(tile, self.axis, -1)[..., way].copy()
        if not self.positions:
            sort_in_place(lines)
        elif self.descending:
            lines = np.subtract(lines.shape[-1] - 1, stable_order(lines))
        else:
            lines = stable_order(lines)
        return np.moveaxis(lines[..., way], -1, self.axis)


def sort_in_place(lines: np.ndarray) -> None:
    """Sort a contiguous array's last dimension. The only equal reals that differ are zeros."""
    if lines.dtype.kind == "c" or lines.itemsize == 1:
        lines.sort(stable=True)
        return
    boxes = list(tiles(lines.shape)) if lines.dtype.kind == "f" else []
    signs = [np.signbit((tile := lines[box])[tile == 0]) for box in boxes]
    lines.sort()
    if any(own.any() for own in signs):
        negative, start = np.concatenate(signs), 0
        for box in boxes:
            count = int(np.count_nonzero(zeros := lines[box] == 0))
            lines[box][zeros] = np.where(negative[start : (start := start + count)], -0.0, 0.0)


def stable_order(lines: np.ndarray) -> np.ndarray:
    """A stable argsort of the last dimension: sort each key's leading bits, with its position.

    It needs several times the memory of its result, so callers give it a piece at a time.
    """
    length = lines.shape[-1]
    if lines.dtype.kind == "c" or not 2 < lines.itemsize <= 8 or length < 16 or not lines.size:
        return np.argsort(lines, stable=True)
    keys, bits = _unsigned(lines), (length - 1).bit_length()
    lost = max(0, int(keys.max()).bit_length() + bits - 64)
    packed = keys >> lost
    packed <<= bits
    packed |= np.arange(length, dtype=np.uint64)
    packed.sort()
    packed &= (1 << bits) - 1
    order = packed.view(np.int64)
    if lost:  # keys that differ only in the lost bits are out of order, but only among themselves
        keys = keys.take(order) if keys.ndim == 1 else np.take_along_axis(keys, order, -1)
        if (keys[..., 1:] < keys[..., :-1]).any():
            return np.take_along_axis(order, np.argsort(keys, stable=True), -1)
    return order


def _unsigned(values: np.ndarray) -> np.ndarray:
    """Integers from 0 that are in the same order. All NaNs are equal, and so are both zeros."""
    if values.dtype.kind == "f":
        keys = (values + 0).view(f"i{values.itemsize}")
        highest = np.iinfo(keys.dtype).max
        keys ^= (keys >> (8 * values.itemsize - 1)) & highest
        keys[np.isnan(values)] = highest
        values = keys
    return (values - values.min()).view(f"u{values.itemsize}").astype(np.uint64, copy=False)
