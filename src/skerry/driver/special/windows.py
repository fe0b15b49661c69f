"""Sliding windows. They are a strided view, and remember what of, so that reducing them need not
read each element once for every window that it is in."""

from functools import lru_cache
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from skerry.driver import operations
from skerry.driver.value import Value
from skerry.kernels.base import Kernel
from skerry.kernels.windows import Windows, WindowView, reach_of
from skerry.layout import Dim, Layout, Spec
from skerry.plan.halos import halo_plan, trimmed
from skerry.plan.steps import Compute


class Windowed(NamedTuple):
    source: Value  # each shard with its halo
    windows: Windows
    layout: Layout  # of one result for each window

    def reduce(self, kernel: Kernel, terms: Value, dtype: np.dtype) -> Value:
        """`terms` is `source`, or an elementwise function of it."""
        terms = operations.align(terms, self.source.layout)
        return terms.program.emit(_step(kernel, Spec(self.layout, dtype)), [terms])[0]


_known: WeakKeyDictionary[Value, Windowed] = WeakKeyDictionary()


def sliding(x: Value, windows: Windows) -> Value:
    layout = trimmed(x.spec, reach_of(windows, len(x.shape)), x.program.policy)
    source = operations.follow(halo_plan, x, layout)
    dims = (*layout.dims, *(Dim.whole(length) for _, length in windows))
    step = _step(WindowView(windows), Spec(layout.with_dims(dims), x.dtype))
    (view,) = x.program.emit(step, [source])
    view.permuted = view.repeats = True
    _known[view] = Windowed(source, windows, layout)
    return view


def reduced_over(x: Value, axes: tuple[int, ...]) -> Windowed | None:
    """What `x` is windows of, if `axes` include every window's."""
    found = None if x.dense else _known.get(x)
    return (
        found if found and set(range(len(found.layout.dims), len(x.shape))) <= set(axes) else None
    )


@lru_cache(maxsize=1024)
def _step(kernel: Kernel, spec: Spec) -> Compute:
    return Compute(kernel, (spec,))
