"""Files that xarray was handed open. These need fsspec and SciPy, which test_files.py may not."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import skerry as sk
from tests.support.servers import Server


@pytest.mark.parametrize("kind", ["file", "bytes", "remote"])
def test_netcdf_3_is_read_from_a_file_object(tmp_path, kind):
    path, packing = tmp_path / "u.nc", {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -9}
    values = xr.DataArray([[1.5, np.nan], [3, 4]], name="u")
    values.to_netcdf(path, engine="scipy", encoding={"u": packing})
    with sk.Mesh(2), path.open("rb") as file:  # whose workers have never opened such a file
        given = {"file": file, "bytes": path.read_bytes(), "remote": Server().open(str(path))}[kind]
        ds = xr.open_dataset(given, engine="scipy", chunks={}, chunked_array_type="skerry")
        assert_array_equal(ds.u.data.to_numpy(), values)
