"""The examples, on real and on generated data, against xarray on NumPy."""

import importlib
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from matplotlib.figure import Figure

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore:Consolidated")


@pytest.mark.parametrize("name", ["climatology", "eofs", "percentiles"])
def test_an_example(mesh, tmp_path, monkeypatch, name):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    seas, example = map(importlib.import_module, ("seas", name))
    seas.observed(tmp_path / "real")
    seas.generated(tmp_path / "made", 2**-12, grid=(18, 36))
    for source in (tmp_path / "made", tmp_path / "real"):
        example.analyse(xr.open_zarr(source, **seas.OPEN).sst).to_zarr(tmp_path / "out", mode="w")
        found = xr.load_dataset(tmp_path / "out", engine="zarr")
        sst = xr.load_dataset(source, engine="zarr").sst
        if name != "eofs":
            with xr.set_options(use_flox=False):
                xr.testing.assert_allclose(found, example.analyse(sst), atol=1e-4)
    if name == "eofs":
        field = ((sst - sst.mean("time")) * np.cos(np.deg2rad(sst.lat)) ** 0.5).fillna(0)
        series, sizes, _ = np.linalg.svd(field.values.reshape(54, -1), full_matrices=False)
        np.testing.assert_allclose(found.share, sizes[:3] ** 2 / (sizes**2).sum(), rtol=0.01)
        assert (abs((series[:, :3] * found.pc.values).sum(0)) > 0.99 * 54**0.5).all()
    example.plot(xr.open_zarr(tmp_path / "out", **seas.OPEN), Figure())
