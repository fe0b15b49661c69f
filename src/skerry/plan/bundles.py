"""Small collectives cost their rounds and their links, and hardly their bytes. A bundle is how some
of them travel: together, and by routes that spare both. It changes no bit of any result."""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Dim, Spec
from skerry.layout.folding import FAN_IN
from skerry.plan.exchange import AllReduce, Exchange, Source, TreeGather
from skerry.plan.forwarding import Forwarding, forwarding_for, sides_of
from skerry.plan.policy import Policy
from skerry.plan.steps import Step

_WIDE = FAN_IN**2  # One rank can then do two levels' folding, with the same brackets.
_CROWD = 8  # A mesh is crowded above this fraction of a square of the longest axes: 512 ranks.
_LARGEST_STOP = 16  # smallest buffers. What is held twice of a larger one would pass the floor
_UNEVEN = 1.25  # times its own share, that may pass through a rank


class Part(NamedTuple):
    step: AllReduce | TreeGather | Exchange
    scratch: int
    fan_in: int = FAN_IN  # of its tree
    forwarding: Forwarding | None = None
    in_rounds: bool = False  # the exchange keeps its own, and so must be alone in its bundle
    legs: tuple[Exchange, ...] = ()  # that are run in its place

    @property
    def arity(self) -> int:
        return len(self.step.sources) if type(self.step) is Exchange else 1

    @property
    def name(self) -> str:
        return self.step.name

    @property
    def moved(self) -> int:
        return sum(leg.moved for leg in self.legs) or (self.forwarding or self.step).moved

    @property
    def is_rerouted(self) -> bool:
        """Whether it gains from a bundle even if it is alone there."""
        return self.fan_in != FAN_IN or self.forwarding is not None or bool(self.legs)


@dataclass(eq=False)
class Bundle(Step):
    """Its operands are those of each part in turn, and so are its results."""

    parts: tuple[Part, ...]

    trims = True

    def __post_init__(self) -> None:
        steps = [part.step for part in self.parts]
        self.results = tuple(step.results[0] for step in steps)
        self.moved = sum(part.moved for part in self.parts)
        self.scratch = sum(part.scratch for part in self.parts)
        ends = itertools.accumulate((part.arity for part in self.parts), initial=0)
        self.operands = tuple(itertools.starmap(slice, itertools.pairwise(ends)))  # of each part
        if len(steps) == 1:
            self.reading, self.may_forget = steps[0].reading, steps[0].may_forget

    @property
    def name(self) -> str:
        return " + ".join(dict.fromkeys(part.name for part in self.parts))

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        part = self.parts[0]
        return (*part.legs, part.step)[0].reuses(operands, donated) if part.in_rounds else 0

    def scratch_when_spilled(self, limit: int) -> int:
        """The stop between two legs stays in memory."""
        return self.scratch + sum(x.results[0].shard_bytes for x in self.parts[0].legs[:1])


def most_forwarded(policy: Policy) -> int:
    """The bytes that one rank may hold of an exchange that is forwarded all at once."""
    return 2 * policy.floor


class Relay(NamedTuple):
    """When to forward an all-to-all whose sizes depend on the data; see `Group.should_forward`."""

    grid: tuple[int, ...] = ()  # of the members. With none, it goes directly
    most_peers: int = 0  # that a member may have, if it goes directly
    room: int = 0  # bytes that may pass through a member at once, however small its own share

    @property
    def most_hops(self) -> int:
        return max(1, len(self.grid))


def relay_for(members: int, shard: int, policy: Policy) -> Relay:
    """It weighs links against bytes as `_forwarded` does, for shards of so many bytes."""
    longest, room = policy.long_axis, most_forwarded(policy)
    most_peers = longest if shard <= room else longest**2 // _CROWD
    grid = tuple(sides_of(members, longest))
    is_worth_it = members > most_peers + 1 and shard <= max(room, members * policy.tiny)
    return Relay(grid, most_peers, room) if is_worth_it and len(grid) > 1 else Relay()


def as_part(step: Step, policy: Policy) -> Part | None:
    """None if it is no small collective."""
    return _as_part(step, policy) if step.moved else None


@lru_cache(maxsize=4096)
def _as_part(step: Step, policy: Policy) -> Part | None:
    if type(step) is AllReduce or type(step) is TreeGather:
        (total,) = step.results
        longest = max(total.layout.mesh[axis] for axis in step.axes)
        scratch = (1 + longest) * total.shard_bytes
        # A longer axis would still take several levels, and its root far more links.
        is_wide = FAN_IN < longest <= _WIDE and scratch <= policy.floor
        return Part(step, scratch, _WIDE) if is_wide else Part(step, step.scratch)
    if type(step) is not Exchange or step.onto or step.panel:
        return None
    if any(source.embedded(step.results[0].layout) for source in step.sources):
        return None
    if part := _in_two_legs(step, policy) or _forwarded(step, policy):
        return part
    is_small = step.rounds.total == 1 and step.scratch + step.results[0].shard_bytes <= policy.floor
    return Part(step, step.scratch) if is_small else None


def _in_two_legs(step: Exchange, policy: Policy) -> Part | None:
    """A crowded all-to-all of small shards goes by way of another layout. Forwarding would send as
    much, but would list and cut a piece for every rank, and need many more rounds."""
    ((new, dtype),), (old, _) = step.results, step.sources[0]
    ranks, crowd = math.prod(new.mesh), policy.long_axis**2 // _CROWD
    if ranks <= crowd or step.sources != (Source.all_of(old),) or not (old.plain and new.plain):
        return None
    if old.partial or new.partial or old.replicas != new.replicas or step.most_peers <= crowd:
        return None
    largest = max(old.largest, new.largest)
    if largest * dtype.itemsize > _LARGEST_STOP * policy.floor:
        return None
    for axis in range(1, len(new.mesh)):
        stop = old.with_dims(_halfway(*dims, axis, new.mesh) for dims in zip(old.dims, new.dims))
        first, second = legs = tuple(
            Exchange((Source.all_of(a),), (Spec(b, dtype),), step.floor)
            for a, b in ((old, stop), (stop, new))
        )
        is_even = stop.largest <= max(_UNEVEN * largest, policy.floor // dtype.itemsize)
        if is_even and all(0 < leg.most_peers <= crowd // 2 for leg in legs):
            held = first.results[0].shard_bytes
            beside = held - second.reuses(first.results, {0: held})
            return Part(
                step, beside + max(first.scratch, second.scratch), in_rounds=True, legs=legs
            )
    return None


def _halfway(old: Dim, new: Dim, axis: int, mesh: tuple[int, ...]) -> Dim:
    """A dimension once the mesh axes from `axis` on have been moved."""
    axes = (*(a for a in old.axes if a < axis), *(a for a in new.axes if a >= axis))
    return next((x for x in (old, new) if x.axes == axes), None) or Dim.balanced(
        old.size, axes, mesh
    )


def _forwarded(step: Exchange, policy: Policy) -> Part | None:
    """Forwarding about doubles the bytes. So what does not go at once is forwarded only where its
    pieces are short and its links would be a great many."""
    (result,), longest = step.results, policy.long_axis
    ranks, crowd = math.prod(result.layout.mesh), longest**2 // _CROWD
    share = max(result.shard_bytes, step.moved // ranks)
    if share <= most_forwarded(policy):
        # On a large mesh, each of several exchanges could bring a row's worth of new links.
        found = forwarding_for(step, longest // 2 if ranks > crowd else longest, longest)
        if not found or found.most_held <= most_forwarded(policy):
            return Part(step, 2 * found.most_held, forwarding=found) if found else None
    if share > ranks * policy.tiny or step.rounds.total == 1:
        return None
    if step.moved > _UNEVEN * share * step.senders:  # Some sender would hold too much.
        return None
    found = forwarding_for(step, crowd, longest)
    if not found or found.most_held > _UNEVEN * share:
        return None
    scratch = step.scratch + 2 * -(-found.most_held // step.rounds.total)
    return Part(step, scratch, forwarding=found, in_rounds=True)
