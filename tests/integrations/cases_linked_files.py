"""Files that xarray and HDF5 reach through symbolic links."""

import os
import warnings

import h5py
import numpy as np
import xarray as xr
from numpy.testing import assert_raises

import skerry as sk
from tests.support.cases import TRIGGER, case, main

warnings.simplefilter("ignore")


@case("wrong")
def xarrays_netcdf_store_goes_up_from_where_a_link_leads():
    """P1. `layers.path_behind` took `abspath`, so workers read another file than the script."""
    os.makedirs("scratch/run")
    os.symlink("scratch/run", "link")
    for path, value in ("a.nc", 1.0), ("scratch/a.nc", 2.0):
        xr.Dataset({"v": ("x", np.full(400_000, value))}).to_netcdf(path)
    path = "link/../a.nc" if TRIGGER else "scratch/a.nc"
    with xr.open_dataset(xr.backends.NetCDF4DataStore.open(path)) as plain:
        want = float(plain.v[0])  # 2, but xarray 2026.12 drops "link/.." itself
    with sk.Mesh(2):
        store = xr.backends.NetCDF4DataStore.open(path)
        assert float(xr.open_dataset(store, chunks={}, chunked_array_type="skerry").v[0]) == want


@case("wrong")
def raw_file_of_hdf5s_is_watched_where_a_link_leads():
    """P1. The file beside the link was watched in its place, so a change went unnoticed."""
    os.makedirs("scratch/run")
    os.symlink("scratch/run", "link")
    for path in "raw", "scratch/raw":
        np.ones(400_000).tofile(path)
    name = os.path.join(os.getcwd(), "link/../raw" if TRIGGER else "scratch/raw")
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("v", (400_000,), float, external=[(name, 0, 3_200_000)])
    with sk.Mesh(2):
        x = sk.open_netcdf("a.h5", "v")
        assert x[0] == 1
        np.zeros(400_000).tofile(name)
        assert_raises(sk.StoreError, lambda: float(x[-1]))


if __name__ == "__main__":
    main()
