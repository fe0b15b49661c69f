"""Learning that workers have less memory than their limit says, from their being killed."""

import logging
import math

from skerry.cluster.helpers import MAYBE_FOR_MEMORY
from skerry.driver.ledger import Ledger
from skerry.units import MiB, format_bytes

_ROUNDS = 3  # of kills in a row. A person may well kill a worker, and then its replacement
_LONG_LIFE = 30.0  # seconds of new work, which show that the earlier kills had another cause
_LOWEST = 64 * MiB  # Below this, it is not the arrays that fill a worker.
_log = logging.getLogger("skerry")


class Ceiling:
    """The most memory that workers are given from now on, unless some work cannot do with it."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger, self._rounds = ledger, 0
        self.nbytes = math.inf

    def note_failure(self, cause: str | None, rounds: int = 1, worked: float = 0.0) -> bool:
        """Note that so many generations of workers have ended in one way, the first of them after
        `worked` seconds of new work. Returns whether the ceiling has come down."""
        is_kill, ledger = MAYBE_FOR_MEMORY in (cause or ""), self._ledger
        if worked > _LONG_LIFE or not is_kill:
            self._rounds = 0
        self._rounds += rounds * is_kill
        lower = ledger.high_water // 2
        if self._rounds < _ROUNDS or lower < max(_LOWEST, ledger.needed) or ledger.disk is None:
            return False
        self.nbytes, self._rounds = lower, _ROUNDS - 1  # One more round will lower it again.
        _log.warning(
            "skerry: workers keep being killed, as for want of memory, so memory_limit is lowered "
            "to %s and the rest is spilled. Give the mesh a limit that its machines can spare",
            format_bytes(lower),
        )
        return True
