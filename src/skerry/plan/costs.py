"""What moving data costs. A step lasts as long as its busiest link takes, in either direction."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from skerry.plan.policy import Policy
from skerry.plan.steps import Step

_FREE_MESSAGES = 16  # go out while a round waits for its first answer
_MEAN_SHARE = 1 / 8  # of the price. Links share switches and memory, so the total counts a little


class Load(NamedTuple):
    """The most that a step asks of one worker."""

    link: float  # bytes sent, or received if that is more
    messages: float
    rounds: int  # each of which waits for the one before

    def price(self, policy: Policy) -> float:
        """As the bytes that a link could have carried in the same time. To begin takes a round."""
        extra = max(0, self.messages - _FREE_MESSAGES * self.rounds)
        return self.link + extra * policy.message + (1 + self.rounds) * policy.round


def load_of(step: Step, mesh: tuple[int, ...]) -> Load:
    """If the data decides who sends what, the bytes are taken to be spread evenly."""
    known: Load | None = getattr(getattr(step, "exchange", step), "load", None)
    return known or Load(step.moved / math.prod(mesh), sum(mesh), 1)


def busiest_link(step: Step, mesh: tuple[int, ...]) -> int:
    return math.ceil(load_of(step, mesh).link) if step.moved else 0


def price(steps: Iterable[Step], mesh: tuple[int, ...], policy: Policy) -> float:
    """In bytes between all workers, as they all wait. It is never less than the bytes moved."""
    ranks, total = math.prod(mesh), 0.0
    for step in (x for x in steps if x.moved):
        load = load_of(step, mesh)
        total += ranks * load.price(policy) - _MEAN_SHARE * (ranks * load.link - step.moved)
    return total
