"""Moves that send more than they must."""

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


@known_bug
@case("promise")
def an_all_to_all_of_small_shards_moves_each_byte_once():
    """P62. Shards of 1 MiB are forwarded one mesh axis at a time, so 1.9 times the array moves."""
    side = 512 * (16 if TRIGGER else 24)
    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        x = sk.random.default_rng(0).random((side, side), placements=[sk.Shard(0)] * 2).persist()
        x = x.redistribute([sk.Shard(1)] * 2).persist()
        assert mesh.stats().bytes_moved / x.nbytes == 511 / 512


if __name__ == "__main__":
    main()
