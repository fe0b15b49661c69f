"""Small collectives cost their rounds and their links, and hardly their bytes. A bundle is how some
of them travel: together, and by routes that spare both. It changes no bit of any result."""

import itertools
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from skerry.layout.folding import FAN_IN
from skerry.plan.exchange import AllReduce, Exchange, TreeGather
from skerry.plan.forwarding import Forwarding, forwarding_for
from skerry.plan.policy import Policy
from skerry.plan.steps import Step

_WIDE = FAN_IN**2  # One rank can then do two levels' folding, with the same brackets.


class Part(NamedTuple):
    step: AllReduce | TreeGather | Exchange
    scratch: int
    fan_in: int = FAN_IN  # of its tree
    forwarding: Forwarding | None = None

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


def most_forwarded(policy: Policy) -> int:
    """The bytes that one rank may hold of a forwarded exchange, which is never cut into slices."""
    return 2 * policy.floor


def as_part(step: Step, policy: Policy) -> Part | None:
    """None if it is no small collective."""
    return _as_part(step, policy) if step.moved else None


@lru_cache(maxsize=4096)
def _as_part(step: Step, policy: Policy) -> Part | None:
    if type(step) is AllReduce or type(step) is TreeGather:
        (total,) = step.results
        fan_in = min(_WIDE, max(total.layout.mesh[axis] for axis in step.axes))
        scratch = (1 + fan_in) * total.shard_bytes
        is_wide = fan_in > FAN_IN and scratch <= policy.floor
        return Part(step, scratch, _WIDE) if is_wide else Part(step, step.scratch)
    if type(step) is not Exchange or step.onto or step.panel:
        return None
    if any(source.embedded(step.results[0].layout) for source in step.sources):
        return None
    if forwarding := forwarding_for(step, policy.long_axis, most_forwarded(policy)):
        return Part(step, 2 * forwarding.most_held, forwarding=forwarding)
    is_small = step.rounds.total == 1 and step.scratch + step.results[0].shard_bytes <= policy.floor
    return Part(step, step.scratch) if is_small else None
