"""The tests of chunked arrays in xarray, xgcm and xrft, with our arrays in place of Dask's."""

import sys
from pathlib import Path
from types import SimpleNamespace

import dask.base
import xarray as xr
import xarray.tests
from xarray.namedarray.parallelcompat import guess_chunkmanager
from xarray.namedarray.pycompat import is_chunked_array

import skerry as sk
from skerry.integrations.wrapping import mesh_of

XARRAY = """
    accessor_dt coarsen coding coding_times combine computation concat conventions dask dataarray
    dataset datatree duck_array_ops groupby indexing interp merge missing rolling ufuncs variable
    weighted
"""
PATHS = [*(f"xarray/tests/test_{name}.py" for name in XARRAY.split()), "xgcm/test", "xrft/tests"]
# xrft's tests ask for chunks by a parameter that is True.
OPTIONS = "-k", "dask or chunk or lazy or (xrft and True)", "-m", "not network and not flaky"


def prepare():
    sk.compat.enable()
    xr.set_options(chunk_manager="skerry")
    # xarray's tests make and recognise chunked arrays through these.
    ours = vars(guess_chunkmanager("skerry").array_api)
    draws = SimpleNamespace(random=drawing("random"), normal=drawing("normal"))
    xarray.tests.dask_array_api = SimpleNamespace(**ours | {"random": draws})
    xarray.tests.dask_array_type = sk.Array
    dask.is_dask_collection = is_collection


def adapt(item):
    if hasattr(item.module, "is_duck_dask_array"):
        item.module.is_duck_dask_array = is_chunked_array
    return True


def drawing(name):
    def draw(size, chunks="auto"):
        return getattr(sk.random.default_rng(0), name)(size=size).rechunk(chunks)

    return draw


def is_collection(x):
    """A test asks this to check that nothing was loaded. A package asks it to find Dask's graph."""
    from_test = Path(sys._getframe(1).f_code.co_filename).name.startswith("test_")
    return (from_test and mesh_of(x) is not None) or dask.base.is_dask_collection(x)
