"""How many bytes an all-to-all among many workers sends."""

import skerry as sk
from tests.support.cases import case, main


@case("promise", seconds=120)
def all_to_all_of_512_workers_sends_only_the_bytes_that_they_lack():
    """P62: "Between placements with no partial, each worker receives exactly the bytes that it
    lacks." A worker of 512 already has one part in 512 of its new shard."""
    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        x = sk.random.default_rng(0).random((23_040,) * 2, placements=[sk.Shard(0)] * 2).persist()
        x = x.redistribute([sk.Shard(1)] * 2).persist()
        share = mesh.stats().bytes_moved / x.nbytes
    assert share == 511 / 512, f"it sends {share:.2f} times the array"


if __name__ == "__main__":
    main()
