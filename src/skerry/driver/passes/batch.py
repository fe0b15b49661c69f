"""What a schedule depends on. It is all hashable, so a loop is planned once."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from skerry.layout import Spec
from skerry.plan.policy import Policy
from skerry.plan.steps import Step

UNLIMITED = 2**62


class Call(NamedTuple):
    """One node of the pending graph, with nothing that differs between the turns of a loop."""

    step: Step | Spec  # a spec stands for a value that the workers hold
    operands: tuple[int, ...]  # earlier calls
    arguments: int  # equal arguments have equal numbers
    live: bool  # something outside the batch may yet need it
    seen: bool = False  # an earlier batch computed it and did not keep it
    transient: bool = False  # the running operation made it, so it may be only a step on the way
    digested: bool = False  # a user's function made it before, so it must be checked as a whole


class Batch(NamedTuple):
    calls: tuple[Call, ...]
    required: frozenset[int]  # calls that must be run, and kept if they have a result
    policy: Policy
    fuse: bool = True
    everything: bool = False  # compute all that is live, as `wait` does

    # What the mesh offers.
    is_one_machine: bool = False  # so a message costs only the processor's time to copy it
    limit: int = UNLIMITED  # bytes for each worker, so no larger value can ever be in memory
    may_spill: bool = False
    spare: int = UNLIMITED  # bytes that may go to keeping what could be read again from files
    on_disk: frozenset[int] = frozenset()  # held values that were spilled by an earlier batch

    streams: bool = False  # what is large and comes straight from files is not stored, room or not
    gathers_passes: bool = False  # all statistics take their first pass together, then their second

    # What `fitting` has given up, so that the schedule may fit.
    in_panels: bool = False  # its files are taken a few columns of chunks at a time
    across_chunks: bool = False  # or else a part of each chunk, so that every panel decodes all
    wide: bool = False  # and those parts are as few as could fit
    in_stretches: bool = False  # what it writes is made and written a few rows at a time
    reordered: bool = False  # the program's order, if another takes less memory
    unkept: frozenset[int] = frozenset()  # live values that stay pending, or become so again
    rematerialised: frozenset[int] = frozenset()  # values that each reader computes for itself
    lean: bool = False  # nothing is stored that could be computed from what stays in any case
    spills: bool = False  # values go to disk, to keep the batch's own within the limit
    repeats: bool = False  # a user's function may be called a few times on a block, to spare disk

    @property
    def spills_functions(self) -> bool:
        """Whether a user's function has its result stored, if many tiles would share a block."""
        return self.may_spill and not self.repeats


@dataclass(eq=False)
class Pick(Step):
    """One result of a step that has several."""

    index: int
    results: tuple[Spec, ...]


@dataclass(eq=False)
class Placeholder(Step):
    """All that the passes need to know of a read or a write of a window of a stored array.
    A loop over the rows of an array is then the same batch on every turn."""

    results: tuple[Spec, ...]
    scratch: int = 0
    onto: bool = False
    transposes: bool = False
    view: bool = False

    @staticmethod
    @lru_cache(maxsize=1024)
    def of(
        results: tuple[Spec, ...],
        scratch: int = 0,
        onto: bool = False,
        transposes: bool = False,
        view: bool = False,
    ) -> "Placeholder":
        return Placeholder(results, scratch, onto, transposes, view)

    def reuses(self, operands: Sequence[Spec | None], donated: Mapping[int, int]) -> int:
        return donated.get(len(operands) - 1, 0) * (self.onto and operands[-1] == self.results[0])
