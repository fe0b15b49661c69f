"""The protocol's vocabulary."""

from collections.abc import Generator, Sequence
from typing import Any, NamedTuple, TypeVar

Document = dict[str, Any]  # as JSON has it
_T = TypeVar("_T")


class Round(NamedTuple):
    """One request to several disks. The answer has an entry for each that did as it was asked."""

    disks: Sequence[str]
    method: str
    arguments: tuple[Any, ...] = ()


Procedure = Generator[Round, dict[str, Any], _T]


class NoQuorum(Exception):
    """Too few disks agreed. Trying again is safe."""


class Busy(NoQuorum):
    """Someone is changing the membership, so it is worth waiting."""


class Unfounded(NoQuorum):
    """Every disk that answers is blank, but one that does not may have the store's records."""


class Awaited(Unfounded):
    """The same, and that disk's machine has yet to join, so it is worth waiting."""


# A salvage goes on to a later multiple of this many epochs, and so passes every lost membership.
GENERATION = 2**32
MOVED = "moved"  # a disk's answer, if it knows of a later membership than the one that it was shown


def ask(disks: Sequence[str], method: str, *arguments: Any) -> Procedure[dict[str, Any]]:
    """One disk's word that the membership has moved on outweighs the rest, which may be stale."""
    replies = yield Round(disks, method, arguments)
    if MOVED in replies.values():
        raise Busy("the membership is being changed")
    return replies


class Membership(NamedTuple):
    """The disks that vote. Any change to them, even an empty one's refilling, is a new epoch."""

    # The store's identity. If an earlier release made it by joining others, those follow, each
    # with its last epoch, as in "c+a.3+b.1".
    store: str = ""
    epoch: int = 0
    members: Sequence[str] = ()

    @classmethod
    def of(cls, fields: Sequence[Any]) -> "Membership":
        store, epoch, members = fields
        return cls(store, epoch, tuple(members))

    @property
    def ancestors(self) -> list[str]:
        return self.store.split("+")[1:]

    @property
    def generation(self) -> int:
        """It is 0 at first, and only a salvage raises it."""
        return self.epoch // GENERATION

    @property
    def label(self) -> list[Any]:
        """What every entry says of its store, so that it outlasts the loss of all memberships."""
        return [self.store, self.generation]

    def follows(self, other: "Membership") -> bool:
        """Whether this is the other membership, or one that has taken over from it."""
        if not other.epoch or other.store == self.store:
            return other.epoch <= self.epoch
        name, ends = other.store.partition("+")[0], (x.partition(".") for x in self.ancestors)
        return any(store == name and other.epoch <= int(last) for store, _, last in ends)

    @property
    def to_write(self) -> int:
        """A majority, which for two members is both."""
        return len(self.members) // 2 + 1

    @property
    def to_read(self) -> int:
        """Enough to meet two of any write's disks, as one may be stale, or else all but one."""
        count = len(self.members)
        return max(1, min(count - 1, count - self.to_write + 2))

    @property
    def spare(self) -> int:
        """How many members may be away while saves and loads go on."""
        return len(self.members) - max(self.to_read, self.to_write)


def commit_id(counter: int, nonce: str) -> str:
    """Commit IDs order saves. They compare as text, and no two are equal."""
    return f"{counter:016x}-{nonce}"


def counter_of(commit_id: str) -> int:
    return int(commit_id[:16] or "0", 16)


def next_after(commit_id: str) -> str | None:
    """The lowest commit ID that a save can take above this one, unless its counter has no more."""
    counter, _, nonce = commit_id.partition("-")
    following = f"{int(nonce, 16) + 1:0{len(nonce)}x}"
    return f"{counter}-{following}" if len(following) == len(nonce) else None


def just_above(commit_id: str, nonce: str) -> str:
    """A commit ID that is above this one, but below that of every later save."""
    return f"{commit_id}-{nonce}"
