"""Matplotlib and Cartopy draw a map that is larger than any implicit read may be."""

import sys

import numpy as np
import pytest
import xarray as xr
from matplotlib.figure import Figure

import skerry as sk

VALUES = np.arange(48.0).reshape(6, 8)


@pytest.fixture(autouse=True)
def small_limit(monkeypatch):
    monkeypatch.setattr(sys.modules["skerry.api.array"], "_IMPLICIT_READ", VALUES.nbytes - 1)


@pytest.fixture(params=["matplotlib", "cartopy"])
def axes(request):
    is_projected = request.param == "cartopy"
    projection = pytest.importorskip("cartopy.crs").PlateCarree() if is_projected else None
    return Figure().add_subplot(projection=projection)


@pytest.mark.parametrize("held", [lambda x: x, xr.DataArray], ids=["bare", "labelled"])
@pytest.mark.parametrize("method", ["pcolormesh", "pcolor", "contour", "contourf", "imshow"])
def test_a_map_is_read_on_purpose(mesh, axes, method, held):
    grid = () if method == "imshow" else np.meshgrid(np.arange(8.0), np.arange(6.0))
    ours = [held(sk.asarray(x)) for x in (*grid, VALUES)]
    drawn, expected = getattr(axes, method)(*ours), getattr(axes, method)(*grid, VALUES)
    np.testing.assert_array_equal(drawn.get_array(), expected.get_array())
    with pytest.raises(sk.PlanError, match="turn an array"):
        np.asarray(ours[-1])
