"""Stable sorts of the last dimension."""

from dataclasses import dataclass

import numpy as np


@dataclass(frozen=True)
class Sort:
    descending: bool

    def __call__(self, lines: np.ndarray) -> np.ndarray:
        if self.descending:
            return Sort(False)(lines[..., ::-1])[..., ::-1]
        # The vectorised sort is several times faster, and differs only between equal elements
        # that can be told apart: zeros of both signs.
        kind = lines.dtype.kind
        stable = kind == "c" or (kind == "f" and bool(np.signbit(lines[lines == 0]).any()))
        return np.sort(lines, stable=stable)


@dataclass(frozen=True)
class Argsort:
    descending: bool

    def __call__(self, lines: np.ndarray) -> np.ndarray:
        if self.descending:
            return lines.shape[-1] - 1 - np.argsort(lines[..., ::-1], stable=True)[..., ::-1]
        return np.argsort(lines, stable=True)
