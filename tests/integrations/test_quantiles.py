import numpy as np
import xarray as xr

import skerry as sk
from skerry.shipping.capture import Captured


def test_quantiles_ship_no_function_where_dask_is_not_installed(mesh, monkeypatch):
    monkeypatch.setattr(xr.core.variable, "module_available", lambda *_, **__: False)
    monkeypatch.setattr(Captured, "of", None)
    plain = xr.DataArray(np.random.default_rng(0).random((30, 11)), dims=("t", "x"))
    plain = plain.where(plain > 0.2)
    got = plain.copy(data=sk.asarray(plain.data)).quantile([0.1, 0.5], "t")
    np.testing.assert_allclose(got, plain.quantile([0.1, 0.5], "t"))
