"""A function writes through a symbolic link that it has made."""

import json
import os
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("promise")
def function_may_update_its_cache_through_a_link_that_an_earlier_block_made():
    def scaled(block, block_id=None):
        run = Path(f"run-{os.getpid()}")
        if not run.exists():
            run.mkdir()
            (run / "cache").symlink_to("../cache.json")
        path = run / "cache" if TRIGGER else Path("cache.json")
        cache, key = json.loads(path.read_text()), str(block_id[0])
        if key not in cache:
            cache[key] = 2
            path.write_text(json.dumps(cache))
        return block * cache[key]

    Path("cache.json").write_text('{"0": 2}')
    with sk.Mesh(1, memory_limit="200M", pure=False):
        x = sk.map_blocks(scaled, sk.ones((32, 1000, 1000)).rechunk((1, 1000, 1000)), dtype=float)
        assert float(x[0, 0, 0]) == 2
        assert float(x.mean()) == 2
        assert float(x.max()) == 2


if __name__ == "__main__":
    main()
