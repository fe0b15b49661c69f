"""A declared module keeps a table that one of its functions has read."""

import os
import sys
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

TIDES = """
import functools, pathlib
@functools.cache
def gain():
    return int(pathlib.Path("gain").read_text())
def scaled(block):
    return block * gain()
"""


@known_bug
@case("wrong")
def table_that_a_later_call_has_cached_is_not_given_to_an_earlier_one():
    """The later call runs first and fills the cache, so the earlier one opens no file."""
    import numpy as np
    import zarr

    Path("tides.py").write_text(TIDES)
    sys.path.insert(0, os.getcwd())
    import tides

    zarr.create_array("ones", data=np.ones((800, 2000)), chunks=(100, 2000))
    with sk.Mesh(2, imports=["tides"]):
        results = []
        for gain in 1, 2:
            Path("gain").write_text(str(gain))
            results.append(sk.map_blocks(tides.scaled, sk.open_zarr("ones"), dtype=float))
        try:
            found = [float(y.mean()) for y in results[:: -1 if TRIGGER else 1]]
        except RuntimeError as error:
            assert "persist()" in str(error)
        else:
            assert found == [1, 1], found


if __name__ == "__main__":
    main()
