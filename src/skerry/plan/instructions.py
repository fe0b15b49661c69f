"""The instruction stream, as the driver writes it and every worker reads it."""

import struct
from typing import Any, NamedTuple

import numpy as np

# The step's key, the operands' names, the results' names, the arguments, the user's line, the
# places of the operands that are donated to it, and the names to drop once it has its operands.
# A stage's arguments are its members' arguments, and their lines.
# It is a plain tuple because a NamedTuple takes several times as long to pickle.
Instruction = tuple[int, list[int], list[int], Any, int, tuple[int, ...], list[int]]

DIGEST = struct.Struct("I")  # of one shard


class Batch(NamedTuple):
    steps: dict[int, bytes]  # pickled, for keys not sent before; a key may be given a new step
    instructions: list[Instruction]
    drops: tuple[list[int], list[int]]  # beforehand and afterwards
    # Results of users' functions: each name's digest on every rank, or None if not yet known.
    digests: dict[int, bytes | None]
    # Values that are to be on disk. Those that the workers hold already are moved there first.
    spilled: frozenset[int] = frozenset()
    limit: int = 0  # bytes of memory for each worker


class DeferredError(NamedTuple):
    """An error that the data caused. Values computed from it carry it, until one is read."""

    sequence: int
    site: int
    error: Exception


class Inventory(NamedTuple):
    """What one rank has left after a cancellation."""

    names: np.ndarray  # of the values that it has computed in full, and not given up
    in_memory: np.ndarray  # those of them whose shards have not been spilled
    digests: dict[int, bytes]


class Counters(NamedTuple):
    bytes_moved: int
    peak_bytes: int
    held_bytes: int
    bytes_read: int
    bytes_spilled: int
