"""Placements that the user asks for, and the way out to their own code on every rank."""

import pickle
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.api import chunks
from skerry.api.array import Array
from skerry.api.calls import operation, operation_with, publish, running
from skerry.api.foreign_arrays import first
from skerry.api.wrappers import passing_on
from skerry.driver import local_map as ranks
from skerry.driver import operations
from skerry.errors import PlanError
from skerry.layout import Layout, Placement
from skerry.ops import placing
from skerry.ops.placing import Placements
from skerry.shipping.capture import Captured, WithConstants


def layout_for(shape: tuple[int, ...], dtype: np.dtype, placements: Placements) -> Layout:
    """The layout that `placements` name on the running operation's mesh, or else the default."""
    return placing.layout_for(running().mesh, running().policy, shape, dtype, placements)


@operation
def redistribute(x: Array, placements: Sequence[Placement], donate: bool) -> Array:
    if placements is None:
        raise TypeError("redistribute needs placements, one for each mesh axis")
    result = operations.redistribute(x._get(), layout_for(x.shape, x.dtype, placements))
    if donate:
        x._give_up()
    return chunks.alike(Array(result), x)._as_scalar(x._is_scalar)


@passing_on
@operation_with(reads=first(0))
def local_map(
    fn: Callable[..., Any],
    *arrays: Any,
    placements: Sequence[Placement] | Sequence[Sequence[Placement]],
    timeout: float = 25,
) -> Array | Any:
    """Call `fn(comm, *shards)` on every rank, and make an array of what it returns.

    Shards are read-only NumPy arrays, evenly cut, with any partial reduced. An argument that is
    not one of our arrays reaches every rank as it is. See docs/local-map.md for `comm`.

    Parameters
    ----------
    fn
        Your function.
    *arrays
        The arrays, all on one mesh.
    placements
        The result's. If `fn` returns a tuple, a list with each result's.
    timeout
        Seconds that ranks wait in a collective for one that has not reached it.

    Raises
    ------
    MeshError
        If `fn` raises, ranks disagree on a collective, or the results do not fit `placements`. The
        mesh has then failed, until `mesh.recover()`.
    """
    program = running()
    several = not isinstance(placements, Placement) and not any(
        isinstance(placement, Placement) for placement in placements
    )
    wanted: list[Any] = list(placements) if several else [placements]
    for asked in wanted:
        ranks.check_placements(program, asked)
    if not callable(fn) or not timeout > 0:
        raise ValueError("local_map needs a function, and a timeout of more than 0 seconds")
    if program.session is None:
        raise PlanError("a dry run cannot tell the shape of what local_map's function returns")
    others = {index: x for index, x in enumerate(arrays, 1) if not isinstance(x, Array)}
    call = pickle.dumps(Captured.of(WithConstants(fn, others)))
    values = [x._get() for x in arrays if isinstance(x, Array)]
    returned = ranks.run(program, call, values, wanted, timeout)
    results = None if returned is None else tuple(map(Array, returned))
    return results if several or results is None else results[0]


publish(globals(), but=["layout_for", "redistribute"])
