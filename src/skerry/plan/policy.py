"""The thresholds that shape plans. Only `shard_above` is the user's to set."""

from typing import NamedTuple

from skerry.layout.tiles import TILE
from skerry.units import GiB, KiB, MiB

_SMALL_SHARE = 8
_WORTH_RELEASING = 8  # in the smallest buffers
_LARGE_SHARE = 4  # an array under this fraction of a shard is small beside it


class Policy(NamedTuple):
    shard_above: int = 256 * KiB  # larger arrays are sharded by default
    large: int = 64 * MiB  # no array up to this size counts as large; see `large_beside`
    last_resort: int = 1 * GiB  # or up to this size, for an operation that has no other plan
    tiny: int = 64 * KiB  # shards up to this size are latency-bound: use few, long hops
    floor: int = 1 * MiB  # buffers shrink with the shard, down to this
    long_axis: int = 64  # along a longer one, linking every pair of ranks costs more than the bytes
    row: int = 4  # so many ranks that are neighbours on the mesh are likely to share a machine
    lopsided: int = 3  # a result whose largest shard is this many times its share is rebalanced
    tile: int = TILE  # elements that a stage takes at a time. It changes no plan, and no bit
    forced: int | None = None  # the rule checker takes this legal candidate, and not the cheapest

    @property
    def small(self) -> int:
        """A step on no more elements than this costs less alone than it would in a stage."""
        return self.tile // _SMALL_SHARE

    @property
    def round(self) -> int:
        """What waiting for a round of messages costs, in bytes."""
        return self.tiny // 4

    @property
    def message(self) -> int:
        """And what each of them costs."""
        return self.tiny // 32

    @property
    def lenient(self) -> "Policy":
        """For an operation that has no other plan."""
        return self._replace(large=max(self.large, self.last_resort))

    @property
    def allowance(self) -> int:
        """The bytes of each operand or result that a worker may hold, whatever the shards' size."""
        return self.last_resort if self.large >= self.last_resort else 0

    def is_worth_releasing(self, shard: int) -> bool:
        """Whether a shard of so many bytes should be freed piece by piece, as it is used."""
        return shard >= _WORTH_RELEASING * self.floor

    def large_beside(self, shard: int) -> int:
        """Arrays of more bytes are never put whole on a worker unasked. The limit grows with the
        operands' largest `shard`, so that no plan moves terabytes to avoid a modest partial."""
        return max(self.large, shard // _LARGE_SHARE)
