"""The reductions that a partial array can be waiting for."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np


class Monoid(NamedTuple):
    combine: np.ufunc
    identity: Callable[[np.dtype], Any]
    kinds: str  # the dtype kinds for which the identity changes no value

    def of_nothing(self, dtype: np.dtype) -> Any:
        """NumPy's result for no terms, where it has one. So a sum's is 0.0, and not -0.0."""
        return self.identity(dtype) if self.combine.identity is None else self.combine.identity


def _zero(dtype: np.dtype) -> Any:
    # Adding +0.0 would turn a -0.0 into +0.0. Adding -0.0 changes nothing.
    return -np.zeros((), dtype) if dtype.kind in "fc" else 0


def _extreme(dtype: np.dtype, *, high: bool) -> Any:
    if dtype.kind == "b":
        return high
    if dtype.kind in "iu":
        return np.iinfo(dtype).max if high else np.iinfo(dtype).min
    edge = np.inf if high else -np.inf
    return complex(edge, edge) if dtype.kind == "c" else edge


MONOIDS = {
    "sum": Monoid(np.add, _zero, "iufc"),
    "prod": Monoid(np.multiply, lambda _: 1, "iuf"),  # (inf+0j) * 1 has a NaN in it
    "max": Monoid(np.maximum, lambda dtype: _extreme(dtype, high=False), "biufc"),
    "min": Monoid(np.minimum, lambda dtype: _extreme(dtype, high=True), "biufc"),
    "any": Monoid(np.logical_or, lambda _: False, "b"),
    "all": Monoid(np.logical_and, lambda _: True, "b"),
}
MONOID_OF = {monoid.combine: name for name, monoid in MONOIDS.items()}
