"""Small collectives cost their rounds and their links, and hardly their bytes. A bundle is how some
of them travel: together, and by routes that spare both. It changes no bit of any result."""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Spec
from skerry.layout.folding import FAN_IN
from skerry.plan.exchange import AllReduce, Exchange, TreeGather
from skerry.plan.forwarding import Forwarding, forwarding_for
from skerry.plan.policy import Policy
from skerry.plan.steps import Step

_WIDE = FAN_IN**2  # One rank can then do two levels' folding, with the same brackets.
_CROWD = 8  # A mesh is crowded above this fraction of a square of the longest axes: 512 ranks.
_UNEVEN = 1.25  # times its own share, that may pass through a rank


class Part(NamedTuple):
    step: AllReduce | TreeGather | Exchange
    scratch: int
    fan_in: int = FAN_IN  # of its tree
    forwarding: Forwarding | None = None
    in_rounds: bool = False  # the exchange keeps its own, and so must be alone in its bundle

    @property
    def arity(self) -> int:
        return len(self.step.sources) if type(self.step) is Exchange else 1

    @property
    def name(self) -> str:
        return self.step.name

    @property
    def moved(self) -> int:
        return (self.forwarding or self.step).moved

    @property
    def is_rerouted(self) -> bool:
        """Whether it gains from a bundle even if it is alone there."""
        return self.fan_in != FAN_IN or self.forwarding is not None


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
        return self.parts[0].step.reuses(operands, donated) if self.parts[0].in_rounds else 0


def most_forwarded(policy: Policy) -> int:
    """The bytes that one rank may hold of an exchange that is forwarded all at once."""
    return 2 * policy.floor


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
    if part := _forwarded(step, policy):
        return part
    is_small = step.rounds.total == 1 and step.scratch + step.results[0].shard_bytes <= policy.floor
    return Part(step, step.scratch) if is_small else None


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
