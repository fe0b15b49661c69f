"""Instructions that have been issued but not yet sent."""

import pickle
from collections.abc import Callable
from typing import Any

import cloudpickle

from skerry.plan.instructions import Batch, Instruction
from skerry.plan.steps import Step

# The more of the program a batch holds, the earlier its drops come and the less memory it needs.
BATCH_LENGTH = 512
_MOST_STEPS = 8192  # that workers remember; past it the numbering starts again

# step, operand ids, first result id, arguments, site
Pending = tuple[Step, tuple[int, ...], int, tuple[Any, ...], int]


class Outbox:
    def __init__(self, first_key: int = 0) -> None:
        self._first_key = first_key
        self.pending: list[Pending] = []
        self.levels: list[int] = []  # the memory that each needs on a worker, all told
        self.drops: set[int] = set()
        self._known: dict[Step, int] = {}

    def forget_steps(self) -> None:
        self._known.clear()

    def find(self, instruction: object) -> tuple[int, int | None]:
        """Where an instruction is, and the most memory needed from there on, if it is here."""
        for place in range(len(self.pending) - 1 if instruction else -1, -1, -1):
            if self.pending[place] is instruction:
                return place, max(self.levels[place:])
        return len(self.pending), None

    def insert(self, place: int, instruction: Pending, nbytes: int) -> None:
        self.pending.insert(place, instruction)
        self.levels[place:] = [
            level + nbytes for level in (self.levels[place], *self.levels[place:])
        ]

    def take_back(self, start: int, keep: Callable[[Pending], bool]) -> None:
        kept = [place for place in range(start, len(self.pending)) if keep(self.pending[place])]
        self.levels[start:] = [self.levels[place] for place in kept]
        self.pending[start:] = [self.pending[place] for place in kept]

    def take(self) -> bytes:
        """Empty the outbox into a pickled `Batch`, with each drop as early as it can be."""
        pending, drops, known = self.pending, self.drops, self._known
        self.pending, self.levels, self.drops = [], [], set()
        if len(known) > _MOST_STEPS:
            known.clear()
        steps: dict[int, bytes] = {}
        dropped_before: list[tuple[int, ...]] = [()] * (len(pending) + 1)
        for index in range(len(pending) - 1, -1, -1):
            step, operands, first, _, _ = pending[index]
            if step not in known:
                known[step] = self._first_key + len(known)
                steps[known[step]] = cloudpickle.dumps(step)
            for name in range(first, first + step.outputs):
                if name in drops:
                    drops.remove(name)
                    dropped_before[index + 1] += (name,)
            for name in operands:
                if name in drops:
                    drops.remove(name)
                    dropped_before[index] += (name,)
        dropped_before[0] += tuple(drops)
        instructions: list[Instruction] = [
            (known[step], operands, first, arguments, site, dropped)
            for (step, operands, first, arguments, site), dropped in zip(pending, dropped_before)
        ]
        return pickle.dumps(Batch(steps, instructions, dropped_before[-1]), 5)
