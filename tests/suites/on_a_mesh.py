"""A pytest plug-in that runs other packages' own tests with our arrays in place of Dask's.

Those in `expected_failures.txt` must fail, so the
list can only shrink. One that passes "by chance" may do either. See `make suites`.
"""

import os
import re
import sys
from pathlib import Path
from types import SimpleNamespace

import dask.base
import pytest
import xarray as xr
import xarray.tests
from xarray.namedarray.parallelcompat import guess_chunkmanager
from xarray.namedarray.pycompat import is_chunked_array

import skerry as sk
from skerry.api.adapters.wrapping import mesh_of

XARRAY = """
    accessor_dt coarsen coding coding_times combine computation concat conventions dask dataarray
    dataset datatree duck_array_ops groupby indexing interp merge missing rolling ufuncs variable
    weighted
"""
SUITES = [*(f"xarray/tests/test_{name}.py" for name in XARRAY.split()), "xgcm/test", "xrft/tests"]


def pytest_configure(config):
    """Some tests make their arrays as they are collected, so the mesh must be there first."""
    if getattr(config.option, "numprocesses", None):
        return  # this process only hands the tests out
    mesh = sk.Mesh((2, 2), shard_above=0).__enter__()
    config.add_cleanup(lambda: mesh.__exit__(None, None, None))
    sk.compat.enable()
    xr.set_options(chunk_manager="skerry")
    # xarray's tests make and recognise chunked arrays through these.
    ours = vars(guess_chunkmanager("skerry").array_api)
    draws = SimpleNamespace(random=drawing("random"), normal=drawing("normal"))
    xarray.tests.dask_array_api = SimpleNamespace(**ours | {"random": draws})
    xarray.tests.dask_array_type = sk.Array
    dask.is_dask_collection = is_collection


def drawing(name):
    def draw(size, chunks="auto"):
        return getattr(sk.random.default_rng(0), name)(size=size).rechunk(chunks)

    return draw


def is_collection(x):
    """A test asks this to check that nothing was loaded. A package asks it to find Dask's graph."""
    from_test = Path(sys._getframe(1).f_code.co_filename).name.startswith("test_")
    return (from_test and mesh_of(x) is not None) or dask.base.is_dask_collection(x)


def expected_failures():
    """Each test's name, and the reason that heads its paragraph."""
    found, text = {}, Path(__file__).with_name("expected_failures.txt").read_text()
    for paragraph in text.split("\n\n"):
        lines = paragraph.strip().splitlines()
        reason = " ".join(line[2:] for line in lines if line.startswith("#"))
        found |= {line: reason for line in lines if not line.startswith("#")}
    return found


def name_of(item):
    return re.sub(r"^.*site-packages/", "", f"{item.path}::{item.nodeid.partition('::')[2]}")


def pytest_collection_modifyitems(items):
    """A name without its parameters stands for all of them."""
    reasons = expected_failures()
    for item in items:
        name = name_of(item)
        if hasattr(item.module, "is_duck_dask_array"):
            item.module.is_duck_dask_array = is_chunked_array
        if reason := reasons.get(name) or reasons.get(name.partition("[")[0]):
            item.add_marker(
                pytest.mark.xfail(reason=reason, strict="by chance" not in reason), append=False
            )


if __name__ == "__main__":
    installed = Path(xr.__file__).parents[1]
    # xrft's tests ask for chunks by a parameter that is True.
    chosen = "-k", "dask or chunk or lazy or (xrft and True)", "-m", "not network and not flaky"
    settings = "-c", os.devnull, "--rootdir", installed, "-p", "no:cacheprovider", "-W", "ignore"
    pytest_with_us = sys.executable, "-m", "pytest", "-q", "-p", __spec__.name, "--timeout", "300"
    command = [*pytest_with_us, *chosen, *settings, *sys.argv[1:], *(installed / s for s in SUITES)]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    os.execv(sys.executable, command)
