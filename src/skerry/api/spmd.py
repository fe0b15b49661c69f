"""The way out to the user's own code on every rank."""

import itertools
from collections.abc import Callable, Hashable, Sequence
from typing import Any, NoReturn

import cloudpickle
import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, publish, running
from skerry.api.placing import layout_for
from skerry.driver import operations, sites
from skerry.driver.program import Program
from skerry.driver.value import Value
from skerry.errors import MeshError, PlanError
from skerry.layout import Dim, Layout, Placement, Spec
from skerry.layout.layout import parts_by_rank
from skerry.plan.steps import Task
from skerry.worker.shards import CHECK
from skerry.worker.spmd import tasks
from skerry.worker.spmd.roll_call import who_did_what

_MOST_DIMENSIONS = 64


@operation
def local_map(
    fn: Callable[..., Any],
    *arrays: Any,
    placements: Sequence[Placement] | Sequence[Sequence[Placement]],
    timeout: float = 25,
) -> Any:
    """Call `fn(comm, *shards)` on every rank, and make an array of what it returns.

    Shards are read-only NumPy arrays, evenly cut, with any partial reduced. An argument that is
    not one of our arrays reaches every rank as it is. See docs/local-map.md for `comm`.

    Args:
        placements: The result's. If `fn` returns a tuple, a list with each result's.
        timeout: Seconds that ranks wait in a collective for one that has not reached it.

    Raises:
        MeshError: If `fn` raises, ranks disagree on a collective, or the results do not fit
            `placements`. The mesh has then failed, until `mesh.recover()`.
    """
    program = running()
    several = not isinstance(placements, Placement) and not any(
        isinstance(placement, Placement) for placement in placements
    )
    wanted: list[Any] = list(placements) if several else [placements]
    for own in wanted:
        Layout.of(program.mesh, (0,) * _MOST_DIMENSIONS, own)  # refuse what can be told already
    if not callable(fn) or not timeout > 0:
        raise ValueError("local_map needs a function, and a timeout of more than 0 seconds")
    if program.session is None:
        raise PlanError("a dry run cannot tell the shape of what local_map's function returns")
    others = [(index, x) for index, x in enumerate(arrays) if not isinstance(x, Array)]
    call = cloudpickle.dumps((fn, others))
    values = [x._get() for x in arrays if isinstance(x, Array)]
    # Arrays with the same placements get the same cuts, whatever made them.
    values = [operations.align(x, x.layout.with_partial(()).rebalanced()) for x in values]
    if values:
        operations.program_of(values).ask(CHECK, values)

    nothing = Spec(Layout.replicated(program.mesh, (0,)), np.dtype(bool))
    held = program.emit(Task(tasks.run, (nothing,), replies=True), values, (call, timeout))
    del values
    try:
        results = _adopted(program, held, wanted)
    finally:  # it is no array, so a checkpoint must not find it, even through a logged traceback
        held.clear()
    return results if several or results is None else results[0]


def _adopted(
    program: Program, held: list[Value], wanted: Sequence[Sequence[Placement]]
) -> tuple[Array, ...] | None:
    outcomes = [reply for _, reply in sorted(program.wait().items())]
    if not any(outcomes):
        return None
    counts = [f"returned {len(own)}" for own in outcomes]
    if set(counts) != {f"returned {len(wanted)}"}:
        _fail(program, f"placements were given for {len(wanted)} results", dict(enumerate(counts)))
    specs = [_spec(program, own, p) for own, p in zip(zip(*outcomes), wanted, strict=True)]
    digests = b"".join(outcome.digest for own in outcomes for outcome in own)
    return tuple(map(Array, program.emit(Task(tasks.adopt, tuple(specs)), held, (digests,))))


def _spec(
    program: Program, shards: Sequence[tasks.Outcome], placements: Sequence[Placement]
) -> Spec:
    """The array that these shards make up, in order of rank."""
    mesh, (shape, dtype, _) = program.mesh, shards[0]
    shown = {rank: f"returned {x.dtype}{list(x.shape)}" for rank, x in enumerate(shards)}
    if any((len(x.shape), x.dtype) != (len(shape), dtype) for x in shards):
        _fail(program, "the results differ in dtype or dimensions", shown)
    like, dims = layout_for(shape, dtype, placements), []
    for d, dim in enumerate(like.dims):
        lengths = dict(zip(parts_by_rank(mesh, dim.axes).tolist(), (x.shape[d] for x in shards)))
        cuts = itertools.accumulate((lengths[part] for part in range(dim.parts)), initial=0)
        dims.append(Dim.cut(dim.axes, cuts))
    layout = like.with_dims(dims)
    if any(x.shape != layout.local_shape(rank) for rank, x in enumerate(shards)):
        _fail(program, f"the results' shapes do not fit together as {tuple(placements)}", shown)
    distinct = tuple(axis for axis in range(len(mesh)) if axis not in layout.replicas)
    groups, first = parts_by_rank(mesh, distinct).tolist(), dict[int, bytes]()
    for group, shard in zip(groups, shards, strict=True):
        if first.setdefault(group, shard.digest) != shard.digest:
            _fail(
                program,
                f"the result was declared replicated, as {tuple(placements)}, but its copies "
                f"differ. Reduce it with a collective, or declare it Shard or Partial",
                {r: f"hash {x.digest.hex()}" for r, x in enumerate(shards) if groups[r] == group},
            )
    return Spec(layout, dtype)


def _fail(program: Program, what: str, deeds: dict[int, Any]) -> NoReturn:
    ranks: dict[Hashable, list[int]] = {}
    for rank, deed in deeds.items():
        ranks.setdefault(deed, []).append(rank)
    where = f"\n  while running {sites.describe(program.site)}"
    reason = f"local_map: {what}:{who_did_what(ranks.items())}{where}"
    assert program.session
    program.session.fail(reason, lasting=True)
    raise MeshError(reason)


publish(globals())
