"""What a driver remembers of all the disks, so that a small save or a load need ask only a few.

No record is ever read from it. To the protocol, a disk that is not asked is one that is away.
See journal/large-store.md.
"""

import statistics
import time
from collections.abc import Mapping
from dataclasses import dataclass, field

from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.protocol.reconfiguration import View
from skerry.io.store.site import Groups

_LASTS = 300.0  # seconds
_AMPLE = 16  # times the room that a save needs


@dataclass
class Recollection:
    addresses: Mapping[str, DiskAddress]
    view: View
    groups: Groups | None = None  # once they have been read
    room: Mapping[str, float] = field(default_factory=dict)  # once it has been measured
    taken: float = field(default_factory=time.monotonic)

    @property
    def is_recent(self) -> bool:
        return time.monotonic() - self.taken < _LASTS

    def has_ample_room(self, needed: int) -> bool:
        """A worker goes around any disk that has filled up since."""
        return bool(self.room) and statistics.median_low(self.room.values()) >= _AMPLE * needed
