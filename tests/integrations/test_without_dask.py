"""xarray on a mesh, in an environment that has no Dask."""

import subprocess
import sys

SCRIPT = """
from importlib.machinery import PathFinder
find, hidden = PathFinder.find_spec, ("dask", "distributed")
PathFinder.find_spec = lambda name, *rest: None if name in hidden else find(name, *rest)
import numpy as np, pytest, skerry as sk, xarray as xr
data = xr.Dataset({"sst": (("y", "x"), np.arange(12.0).reshape(3, 4))}, {"x": [0, 2, 4, 6]})
with sk.Mesh(2):
    ours = data.chunk(y=1, chunked_array_type="skerry")
    xr.testing.assert_identical(ours.interp(x=[1, 5]).compute(), data.interp(x=[1, 5]))
    writes = [
        ours.to_zarr("a.zarr", compute=False),
        ours.to_netcdf("a.nc", compute=False),
        xr.DataTree(ours).to_netcdf("b.nc", compute=False),
        xr.save_mfdataset([ours, ours], ["c.nc", "d.nc"], compute=False),
    ]
    assert xr.load_dataset("a.zarr", engine="zarr").sst.isnull().all()
    for write in writes:
        write.compute()
    for path in "a.zarr", "a.nc", "b.nc", "c.nc", "d.nc":
        xr.testing.assert_identical(xr.load_dataset(path), data)
    with pytest.raises(ImportError):
        data.chunk()
    with pytest.raises(ImportError):
        data.to_netcdf("e.nc", compute=False)
"""


def test_interp_and_delayed_writes_work_and_other_data_is_left_alone(tmp_path):
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=tmp_path, check=True)
