"""Which saves of a name another may replace: only those that it knew of when it was called.

No clock can say which of two machines' calls came first. But a save that was known of had surely
begun. So each disk takes a reservation only if its entry shows no other save, finished or not, and
one disk's objection refuses the save. See journal/order-of-saves.md.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from skerry.io.store.protocol.terms import Document

REMOVAL = "0" * 8  # the nonce of a removal's commit ID


class Seen(NamedTuple):
    """The saves of one name that a mesh knows of."""

    version: str = ""  # This one, and all with lower commit IDs.
    # These later reservations. One may be on too few disks to be outranked by the next save, so
    # they vouch for no lower commit ID.
    begun: Sequence[str] = ()
    own: str = REMOVAL  # The nonces of the mesh's own commit IDs begin with this.

    @property
    def highest(self) -> str:
        return max([self.version, *self.begun])

    def lacks(self, entry: Document) -> bool:
        """Return whether one disk's entry shows a save that is not among these."""
        return any(
            commit_id > self.version
            and commit_id not in self.begun
            and not commit_id.partition("-")[2].startswith((self.own, REMOVAL))
            for commit_id in (_version_in(entry), entry["reserved"])
        )

    def including(self, entries: Collection[Document]) -> "Seen":
        """Return these saves, and those that some disks' entries show."""
        version = max([self.version, *map(_version_in, entries)])
        begun = {*self.begun, *(entry["reserved"] for entry in entries)}
        return Seen(version, sorted(x for x in begun if x > version), self.own)


class Unseen(Exception):
    """A reservation was refused, since these entries show a save that it did not know of."""

    def __init__(self, entries: Collection[Document]) -> None:
        self.entries = entries


def _version_in(entry: Document) -> str:
    return str(entry["record"]["version"]) if entry["record"] else ""
