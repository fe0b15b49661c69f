"""The instruction stream, as the driver writes it and every worker reads it."""

from typing import Any, NamedTuple

# step id, operand ids, first result id, arguments, the user's line, and ids to drop beforehand.
# Operands are looked up before the drop, so a step may reuse memory that nothing else needs.
# It is a plain tuple because a NamedTuple takes several times as long to pickle.
Instruction = tuple[int, tuple[int, ...], int, tuple[Any, ...], int, tuple[int, ...]]


class Batch(NamedTuple):
    steps: dict[int, bytes]  # pickled, for ids not sent before; an id may be given a new step
    instructions: list[Instruction]
    drops: tuple[int, ...]  # afterwards


class Fault(NamedTuple):
    """An error that the data caused. Values computed from it carry it, until one is read."""

    sequence: int
    site: int
    error: Exception


class Counters(NamedTuple):
    bytes_moved: int
    peak_bytes: int
    held_bytes: int
