"""The thresholds that shape plans. Only `shard_above` is the user's to set."""

from typing import NamedTuple

from skerry.units import KiB, MiB

_LARGE_SHARE = 4  # an array under this fraction of a shard is small beside it


class Policy(NamedTuple):
    shard_above: int = 256 * KiB  # larger arrays are sharded by default
    large: int = 64 * MiB  # no array up to this size counts as large; see `large_beside`
    tiny: int = 64 * KiB  # shards up to this size are latency-bound: use few, long hops
    floor: int = 1 * MiB  # buffers shrink with the shard, down to this
    lopsided: int = 3  # a result whose largest shard is this many times its share is rebalanced
    forced: int | None = None  # the rule checker takes this legal candidate, and not the cheapest

    def large_beside(self, shard: int) -> int:
        """Arrays of more bytes are never put whole on a worker unasked. The limit grows with the
        operands' largest `shard`, so that no plan moves terabytes to avoid a modest partial."""
        return max(self.large, shard // _LARGE_SHARE)
