"""Sliding windows. They are a strided view, and remember what of, so that reducing them need not
read each element once for every window that it is in."""

from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from skerry.driver import operations
from skerry.driver.value import Value
from skerry.layout import Dim, Layout, Spec
from skerry.ops.windows import Windows, WindowView, halo_plan, reach_of, trimmed
from skerry.plan.kernel import Kernel


class Windowed(NamedTuple):
    source: Value  # each shard with its halo
    windows: Windows
    layout: Layout  # of one result for each window

    def reduce(self, kernel: Kernel, terms: Value, dtype: np.dtype) -> Value:
        """`terms` is `source`, or an elementwise function of it."""
        terms = operations.align(terms, self.source.layout)
        return operations.compute(kernel, [terms], Spec(self.layout, dtype))[0]


_known: WeakKeyDictionary[Value, Windowed] = WeakKeyDictionary()


def sliding(x: Value, windows: Windows) -> Value:
    layout = trimmed(x.spec, reach_of(windows, len(x.shape)), x.program.policy)
    source = operations.follow(halo_plan, x, layout)
    dims = (*layout.dims, *(Dim.whole(length) for _, length in windows))
    spec = Spec(layout.with_dims(dims), x.dtype)
    (view,) = operations.compute(WindowView(windows), [source], spec)
    view.permuted = view.repeats = True
    _known[view] = Windowed(source, windows, layout)
    return view


def reduced_over(x: Value, axes: tuple[int, ...]) -> Windowed | None:
    """What `x` is windows of, if `axes` include every window's."""
    found = None if x.dense else _known.get(x)
    return (
        found if found and set(range(len(found.layout.dims), len(x.shape))) <= set(axes) else None
    )
