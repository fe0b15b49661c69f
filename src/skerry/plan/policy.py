"""The thresholds that shape plans. Only `shard_above` is the user's to set."""

from typing import NamedTuple

from skerry.units import KiB, MiB


class Policy(NamedTuple):
    shard_above: int = 256 * KiB  # larger arrays are sharded by default
    large: int = 64 * MiB  # larger arrays are never put whole on a worker unasked
    tiny: int = 64 * KiB  # shards up to this size are latency-bound: use few, long hops
    floor: int = 1 * MiB  # buffers shrink with the shard, down to this
    lopsided: int = 3  # a result whose largest shard is this many times its share is rebalanced
