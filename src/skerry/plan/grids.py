"""A product on a grid of its own, which need not have the shape of the mesh.

A layout gives each mesh axis to one dimension, so on a mesh of (512,) every worker would fetch all
of one operand. Here the ranks are numbered into whichever grid reads least, as COSMA chooses it.
Each computes one block of the result from panels of the operands, and the blocks then move home.

The blocks of all ranks, laid end to end along one dimension, are an ordinary array. So it takes
only exchanges to make them, and to take them apart.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache

from skerry.layout import Dim, DimMap, Layout, Spec
from skerry.layout.defaults import default_layout
from skerry.plan.costs import Load
from skerry.plan.exchange import Exchange, Maps, Source, buffer_for
from skerry.plan.operation import Label, Labels, Operation
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute
from skerry.plan.streaming import panels_of

_MOST_LABELS = 3  # that are split
_MOST_IDLE = 1 / 16  # of the ranks, which may be left out if their number has no good factors
_ROOM_SHARDS = 0.4  # for the panels
_LARGEST_BLOCK = 1.1  # shards


class Grid:
    """`ways` says into how many parts each label of the result is cut. The last runs fastest."""

    def __init__(
        self, operation: Operation, operands: Sequence[Spec], ways: dict[Label, int], policy: Policy
    ) -> None:
        self.operation, self.operands, self.ways, self.policy = operation, operands, ways, policy
        self._mesh, (shape, dtype) = operands[0].layout.mesh, operation.results[0]
        self.result = Spec(
            default_layout(self._mesh, shape, dtype.itemsize, policy.shard_above), dtype
        )
        self._arrays = list(zip((*operation.inputs, *operation.outputs), (*operands, self.result)))
        self._sizes = {x: n for labels, y in self._arrays for x, n in zip(labels, y.shape)}

    @cached_property
    def read(self) -> int:
        """The bytes of the operands that one worker needs, and of its block of the result."""
        return sum(self._block_bytes(*array) for array in self._arrays)

    @property
    def fits(self) -> bool:
        block = self._block_bytes(*self._arrays[-1])
        is_small = block <= max(_LARGEST_BLOCK * self._shard, self.policy.floor)
        return is_small and self._panels <= self._sizes[self._streamed]

    @property
    def load(self) -> Load:
        """An estimate, which takes no account of what a worker has already."""
        sent = self._block_bytes(*self._arrays[-1])
        for labels, x in self._arrays[:-1]:
            readers = math.prod(ways for label, ways in self.ways.items() if label not in labels)
            sent += x.shard_bytes * readers // x.layout.ways(x.layout.replicas)
        steps = 1 + len(self.operands) * self._panels
        return Load(max(self.read, sent), steps * sum(self._mesh), 2 * steps)

    def plan(self) -> Plan:
        operation, label = self.operation, self._streamed
        plan, total = Plan(operation.name, self.operands), list[int]()
        blocks, sources = self._blocks(operation.outputs[0], self.result.shape, True)
        dims = [x.layout.dims[labels.index(label)] for labels, x in self._arrays[:-1]]
        for compact, gather in panels_of(dims, [], self._panels, True):
            slots = [self._add_panel(plan, k, dim, gather) for k, dim in enumerate(compact)]
            step = Compute(operation.kernel, (Spec(blocks, self.result.dtype),), adds=bool(total))
            total = [plan.add(step, *slots, *total)]
        home = tuple(Source(blocks, maps) for maps in sources)
        slot = plan.add(Exchange(home, (self.result,), self.policy.floor), *total * len(home))
        return plan.returning(slot)

    def _add_panel(self, plan: Plan, slot: int, dim: Dim, gather: DimMap) -> int:
        """Each worker first packs its own share, so that what it sends is in few pieces."""
        (labels, (layout, dtype)), floor = self._arrays[slot], self.policy.floor
        packed = layout.with_dim(labels.index(self._streamed), dim)
        taken = Source(layout, tuple(gather if x == self._streamed else None for x in labels))
        slot = plan.add(Exchange((taken,), (Spec(packed, dtype),), floor, panel=True), slot)
        blocks, sources = self._blocks(labels, packed.shape, False)
        floor = max(floor, buffer_for(self._shard) // 2)  # or else it would go by the panel's size
        step = _sharing_out(packed, sources, Spec(blocks, dtype), floor)
        return plan.add(step, *[slot] * len(sources))

    def _blocks(
        self, labels: Labels, shape: tuple[int, ...], is_result: bool
    ) -> tuple[Layout, tuple[Maps, ...]]:
        order = tuple(labels.index(x) if x in labels else None for x in self.ways)
        return _end_to_end(self._mesh, shape, order, tuple(self.ways.values()), is_result)

    def _block_bytes(self, labels: Labels, x: Spec) -> int:
        widths = (-(-size // self.ways.get(label, 1)) for label, size in zip(labels, x.shape))
        return math.prod(widths) * x.dtype.itemsize

    @property
    def _shard(self) -> int:
        return max(x.shard_bytes for _, x in self._arrays)

    @property
    def _streamed(self) -> Label:
        return max(self.operation.reduced, key=self._sizes.__getitem__)

    @property
    def _panels(self) -> int:
        room = max(_ROOM_SHARDS * self._shard, 4 * self.policy.floor)
        held = (self._block_bytes(labels, x) + x.shard_bytes for labels, x in self._arrays[:-1])
        return math.ceil(sum(held) / room)


def best_grid(operation: Operation, operands: Sequence[Spec], policy: Policy) -> Grid | None:
    """None unless the operation is a general product, which gains by splitting several labels."""
    shape = operation.results[0].shape
    if not (operation.any_grid and operation.reduced) or 0 in shape:
        return None
    if any(x.layout.partial or not (x.layout.plain and x.layout.size) for x in operands):
        return None
    sizes, ranks = dict(zip(operation.outputs[0], shape)), math.prod(operands[0].layout.mesh)
    longest = sorted(operation.mapped, key=lambda label: -sizes[label])[:_MOST_LABELS]
    labels = tuple(label for label in operation.mapped if label in longest)
    grids = (
        Grid(operation, operands, dict(zip(labels, ways)), policy)
        for used in range(ranks, ranks - min(2, int(_MOST_IDLE * ranks)) - 1, -1)
        for ways in _factors(used, [sizes[label] for label in labels])
    )
    grid = min(grids, key=lambda grid: grid.read, default=None)
    return grid if grid and sum(n > 1 for n in grid.ways.values()) > 1 and grid.fits else None


def _factors(count: int, most: Sequence[int]) -> Iterator[tuple[int, ...]]:
    if len(most) < 2:
        yield from [(count,)] if most and count <= most[0] else []
        return
    low = [n for n in range(1, math.isqrt(count) + 1) if not count % n]
    for first in sorted(n for n in {*low, *(count // n for n in low)} if n <= most[0]):
        yield from ((first, *rest) for rest in _factors(count // first, most[1:]))


@lru_cache(maxsize=64)
def _sharing_out(packed: Layout, sources: tuple[Maps, ...], blocks: Spec, floor: int) -> Exchange:
    return Exchange(tuple(Source(packed, maps) for maps in sources), (blocks,), floor)


@lru_cache(maxsize=64)
def _end_to_end(
    mesh: tuple[int, ...],
    shape: tuple[int, ...],
    order: tuple[int | None, ...],
    ways: tuple[int, ...],
    is_result: bool,
) -> tuple[Layout, tuple[Maps, ...]]:
    """The layout of every rank's block of an array, and the maps that fill it, or else empty it.

    Each axis of the grid cuts the dimension that `order` names, if any. Blocks overlap a little, so
    that all have one shape, and only one owner gives each element of a result.
    """
    cut = {d: axis for axis, d in enumerate(order) if d is not None and ways[axis] > 1}
    widths = [-(-size // ways[cut[d]]) if d in cut else size for d, size in enumerate(shape)]
    along = max(cut, key=lambda d: ways[cut[d]], default=0)

    def run(d: int, place: tuple[int, ...], offset: int = 0) -> tuple[range, range]:
        k, parts = (place[cut[d]], ways[cut[d]]) if d in cut else (0, 1)
        start = k * shape[d] // parts
        length = (k + 1) * shape[d] // parts - start if is_result else widths[d]
        ends = range(start, start + length), range(offset, offset + length)
        return ends[::-1] if is_result else ends

    # A map goes along each dimension by itself, so there is one for each block of the others.
    runs: dict[Maps, list[tuple[range, range]]] = {}
    across, known = cut.keys() - {along}, dict[tuple[int, ...], Maps]()
    for rank, place in enumerate(itertools.product(*map(range, ways))):
        if (block := tuple([place[cut[d]] for d in across])) not in known:
            maps = (DimMap([run(d, place)]) if d in across else None for d in range(len(shape)))
            known[block] = tuple(maps)
        runs.setdefault(known[block], []).append(run(along, place, rank * widths[along]))
    ends = (min(rank, math.prod(ways)) * widths[along] for rank in range(math.prod(mesh) + 1))
    layout = Layout.replicated(mesh, widths).with_dim(along, Dim.cut(range(len(mesh)), ends))
    return layout, tuple((*x[:along], DimMap(own), *x[along + 1 :]) for x, own in runs.items())
