"""Chunks that were asked for outlast a join, even if each file is only one of them."""

import numpy as np
import pytest
import xarray as xr

SKERRY = {"chunked_array_type": "skerry"}


@pytest.mark.parametrize(("files", "days"), [(3, 1), (3, 2), (20, 1)])
def test_a_function_gets_one_file_at_a_time(mesh, tmp_path, files, days):
    values = np.random.default_rng(0).random((files, days, 5))
    paths = [tmp_path / f"{k:02}.nc" for k in range(files)]
    for k, path in enumerate(paths):
        time = k * days + np.arange(days)
        xr.Dataset({"v": (("time", "x"), values[k])}, {"time": time}).to_netcdf(path)
    expected = (values - values.mean((1, 2), keepdims=True)).reshape(-1, 5)
    each = [xr.open_dataset(path) for path in paths]
    with xr.open_mfdataset(paths, chunks={"time": days}, **SKERRY) as together:
        for data in together, xr.concat([x.chunk(time=days, **SKERRY) for x in each], "time"):
            assert data.v.chunks == ((days,) * files, (5,))
            np.testing.assert_allclose(data.v.map_blocks(lambda x: x - x.mean()), expected)
    for data in each:
        data.close()
