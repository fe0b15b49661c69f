"""A declared module keeps a table that one of its functions has read."""

import os
import sys
from pathlib import Path

import numpy as np
import pytest
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main

TIDES = """
import functools, pathlib
@functools.cache
def gain():
    return int(pathlib.Path("gain").read_text())
def scaled(block):
    return block * gain()
@functools.cache
def gain_or_one():
    try:
        return gain()
    except OSError:
        return 1
def scaled_if_possible(block):
    return block * gain_or_one()
def shifted(block):
    return block + gain()
def scaled_by(block, path):
    return block * int(pathlib.Path(path).read_text())
"""


@case("wrong")
def table_that_a_later_call_has_cached_is_not_given_to_an_earlier_one():
    """The later call is read first."""
    Path("tides.py").write_text(TIDES)
    sys.path.insert(0, os.getcwd())
    import tides

    zarr.create_array("ones", data=np.ones((800, 2000)), chunks=(100, 2000))
    with sk.Mesh(2, imports=["tides"], pure=False):
        results = []
        for gain in 1, 2:
            Path("gain").write_text(str(gain))
            results.append(sk.map_blocks(tides.scaled, sk.open_zarr("ones"), dtype=float))
        assert [float(y.mean()) for y in results[:: -1 if TRIGGER else 1]] == [1, 1]


def tides_and_ones():
    Path("tides.py").write_text(TIDES)
    sys.path.insert(0, os.getcwd())
    import tides

    zarr.create_array("ones", data=np.ones((800, 2000)), chunks=(100, 2000))
    return tides, lambda *call: sk.map_blocks(call[0], sk.open_zarr("ones"), *call[1:], dtype=float)


@case("wrong")
def two_functions_that_share_a_cached_table_get_the_first():
    tides, applied = tides_and_ones()
    with sk.Mesh(2, imports=["tides"], pure=False):
        Path("gain").write_text("1")
        first, unrelated = applied(tides.shifted), applied(lambda block: block + os.sep.count("/"))
        Path("gain").write_text("2")
        assert (applied(tides.scaled).mean(), first.mean()) == (1, 2)
        assert unrelated.mean() == 2


@case("wrong")
def table_that_a_later_call_has_left_in_a_listed_package_is_not_given_to_an_earlier_one():
    import linecache

    def scaled(block):
        return block * int(linecache.getline("gain", 1))

    _, applied = tides_and_ones()
    with sk.Mesh(2, pure=False):
        Path("gain").write_text("1")
        first = applied(scaled)
        Path("gain").write_text("2")
        assert (applied(scaled).mean(), first.mean()) == (1, 1)


@case("wrong")
def fallback_that_a_module_has_kept_from_a_refused_call_is_not_used():
    """A function that does not use that module still runs."""
    tides, applied = tides_and_ones()
    Path("gain").write_text("2")
    with sk.Mesh(2, imports=["tides"], audit=0):
        for function in tides.scaled_if_possible, lambda a: tides.scaled_if_possible(a):
            with pytest.raises(RuntimeError, match=r"gain.*pure=False"):
                float(applied(function).mean())
        assert applied(lambda block: block + 1).mean() == 2


@case("promise")
def declared_module_may_read_a_new_file_for_each_call_or_be_persisted_at_each():
    tides, applied = tides_and_ones()
    os.mkdir("inner")
    with sk.Mesh(2, imports=["tides"], pure=False):
        results = []
        for gain, path in enumerate(["a", "b", "inner/c", "inner/d"]):
            Path(path).write_text(str(gain))
            results.append(applied(tides.scaled_by, path))
        assert [float(y.mean()) for y in results[::-1]] == [3, 2, 1, 0]
        for gain in 1, 2:
            Path("gain").write_text(str(gain))
            results.append(applied(tides.scaled).persist())
        assert [float(y.mean()) for y in results[-2:]] == [1, 1]


if __name__ == "__main__":
    main()
