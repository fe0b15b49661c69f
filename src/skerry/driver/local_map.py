"""Running a user's function on every rank, and making values of the shards that it returns."""

import itertools
from collections.abc import Hashable, Sequence
from typing import Any, NoReturn

import numpy as np

from skerry.driver import operations
from skerry.driver.program import sites
from skerry.driver.program.graph import Value
from skerry.driver.program.program import Program
from skerry.errors import MeshError
from skerry.layout import Dim, Layout, Placement, Spec
from skerry.layout.layout import parts_by_rank
from skerry.ops.placing import layout_for
from skerry.plan.steps import Task
from skerry.worker.shards import CHECK
from skerry.worker.spmd import tasks
from skerry.worker.spmd.collective_check import who_did_what

_MOST_DIMENSIONS = 64


def run(
    program: Program,
    call: bytes,
    values: list[Value],
    wanted: Sequence[Sequence[Placement]],
    timeout: float,
) -> list[Value] | None:
    """`call` is the pickled function and its other arguments. `values` is emptied."""
    # Arrays with the same placements get the same cuts, whatever made them.
    values[:] = [operations.align(x, x.layout.with_partial(()).rebalanced()) for x in values]
    if values:
        operations.program_of(values).ask(CHECK, values)

    nothing = Spec(Layout.replicated(program.mesh, (0,)), np.dtype(bool))
    step = Task(tasks.run, (nothing,), replies=True)
    replies, held = program.ask_and_keep(step, values, (call, timeout))
    values.clear()
    held[0].node.is_array = False
    # If it is ever run again, that will be in a batch whose reply is for something else.
    held[0].node.step, held[0].node.arguments = Task(tasks.run, (nothing,)), (call, timeout, False)
    try:
        return _adopted(program, replies, held, wanted)
    finally:  # A logged traceback must not keep it alive.
        held.clear()


def check_placements(program: Program, placements: Sequence[Placement]) -> None:
    """Refuse what can be told before the result's shape is known."""
    Layout.of(program.mesh, (0,) * _MOST_DIMENSIONS, placements)


def _adopted(
    program: Program,
    replies: dict[int, Any],
    held: list[Value],
    wanted: Sequence[Sequence[Placement]],
) -> list[Value] | None:
    outcomes = [reply for _, reply in sorted(replies.items())]
    if not any(outcomes):
        return None
    counts = [f"returned {len(shards)}" for shards in outcomes]
    if set(counts) != {f"returned {len(wanted)}"}:
        _fail(program, f"placements were given for {len(wanted)} results", dict(enumerate(counts)))
    specs = [_spec(program, x, p) for x, p in zip(zip(*outcomes), wanted, strict=True)]
    digests = b"".join(outcome.digest for shards in outcomes for outcome in shards)
    results = program.emit(Task(tasks.adopt, tuple(specs), alone=True), held, (digests,))
    program.ask(CHECK, results)  # or a cancellation could make the function run a second time
    return results


def _spec(
    program: Program, shards: Sequence[tasks.Outcome], placements: Sequence[Placement]
) -> Spec:
    """The array that these shards make up, in order of rank."""
    mesh, (shape, dtype, _) = program.mesh, shards[0]
    shown = {rank: f"returned {x.dtype}{list(x.shape)}" for rank, x in enumerate(shards)}
    if any((len(x.shape), x.dtype) != (len(shape), dtype) for x in shards):
        _fail(program, "the results differ in dtype or dimensions", shown)
    like, dims = layout_for(mesh, program.policy, shape, dtype, placements), []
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
