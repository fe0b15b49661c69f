"""Keeping users' code from blanks.

A rank that has a fault plays its part in a collective with blanks, and its peers know nothing of
that. Skerry's own steps may go on from there, since nobody can read their results. A user's
function may write files, so the ranks first vote on whether its operands are sound.
"""

from typing import Any

import numpy as np

from skerry.errors import StoreError
from skerry.plan.instructions import DeferredError
from skerry.plan.stages import Stage
from skerry.plan.steps import Step, Task
from skerry.worker.context import Slot, Worker
from skerry.worker.spmd import tasks
from skerry.worker.tree import Tree

HEARSAY = 2**62 + 1  # as a fault's sequence, so that the fault itself is the one that is raised


def runs_users_code(step: Step) -> bool:
    if type(step) is Stage:
        return any(member.step.foreign for member in step.members)
    return step.foreign or (type(step) is Task and step.function is tasks.run)


def needs_sound_operands(step: Step) -> bool:
    return runs_users_code(step) or (type(step) is Task and step.function is tasks.adopt)


def _vote(worker: Worker, faults: list[Any]) -> list[DeferredError | None]:
    """Given this rank's fault of each operand, it gives one for each that has one on any rank."""
    tree = Tree(worker, tuple(range(len(worker.mesh))), np.maximum, True)
    with worker.uncounted():
        (are_spoilt,) = tree.run([np.array([bool(x) for x in faults], np.uint8)], ())
    error = StoreError("another worker could not compute its part of this array")
    heard = DeferredError(HEARSAY, worker.board[Slot.SITE], error)
    return [own or (heard if is_spoilt else None) for own, is_spoilt in zip(faults, are_spoilt)]


VOTE = Task(_vote)


def is_vote(step: Step) -> bool:
    return type(step) is Task and step.function is _vote
