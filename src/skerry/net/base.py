"""The interface that every transport keeps."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from skerry.errors import MeshError

Message = tuple[int, np.ndarray]  # a peer's rank, and a contiguous buffer that is not empty

# Told the rank being waited for: when a wait begins, and about once a second during it.
OnWait = Callable[[int], None]


class LinkCut(MeshError):
    """The network no longer joins this worker to `machine`."""

    machine: int


class Tag(NamedTuple):
    """What both ends believe they are doing. It is checked before any byte is taken as data."""

    sequence: int
    fingerprint: int


class Transport(Protocol):
    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        """Make progress on all the messages at once, and return when each is done.

        Messages between two ranks match in order, and their tags and sizes must agree. Nothing
        is buffered without bound. Raises `MeshError` on a mismatch or a broken link.
        """

    def offer(self, tag: Tag, peer: int, data: np.ndarray) -> bool:
        """Send the next message to `peer` ahead of time, if that needs no waiting and no buffer.

        Returns whether all of it went. If not, a transfer must send it before any other to `peer`.
        """
