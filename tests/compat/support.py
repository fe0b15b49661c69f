"""Running another package's example on NumPy's arrays and on ours, and comparing the two."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import skerry as sk


def examples(table):
    """The first is run by `make test`, and all by `make suites`."""
    marks = [()] + [pytest.mark.long] * len(table)
    cases = [pytest.param(own, id=name, marks=m) for (name, own), m in zip(table.items(), marks)]
    return pytest.mark.parametrize("example", cases)


def field(seed=0, start="2001", freq="MS", **sizes):
    """Noise over a few smooth patterns, with ordinary coordinates."""
    rng, shape = np.random.default_rng(seed), tuple(sizes.values())
    patterns = rng.normal(size=(shape[0], 4)) * [8, 5, 3, 2]
    data = (
        np.tensordot(patterns, rng.normal(size=(4, *shape[1:])), 1) / 8 + rng.normal(size=shape) / 4
    )
    known = {
        "time": lambda n: pd.date_range(start, periods=n, freq=freq),
        "lat": lambda n: np.linspace(-60, 60, n),
        "lon": lambda n: np.linspace(0, 360, n, endpoint=False),
    }
    coords = {name: known.get(name, np.arange)(n) for name, n in sizes.items()}
    return xr.DataArray(data, coords, list(sizes), name="v")


def check(example, downloads, most=1, rtol=1e-6, atol=1e-8):
    """`example(on)` passes each input through `on`, with the chunks that Dask would be given.

    The results must be NumPy's, and be on the mesh. No array of more than `most` elements may have
    come to the driver on the way.
    """

    def on_mesh(x, /, **chunks):
        if isinstance(x, np.ndarray):
            return sk.asarray(x)
        return x.chunk(chunks, chunked_array_type="skerry").assign_coords(x.coords)

    expected = _flat(example(lambda x, /, **chunks: x))
    found = _flat(example(on_mesh))
    assert max(downloads, default=0) <= most, f"{max(downloads)} elements were gathered"
    for ours, theirs in zip(found, expected, strict=True):
        if hasattr(getattr(theirs, "data", None), "todense"):
            theirs = theirs.copy(data=theirs.data.todense())
        data = ours.data if isinstance(ours, xr.DataArray) else ours
        if hasattr(data, "units"):
            assert data.units == theirs.data.units
            data = data.magnitude
        assert isinstance(data, sk.Array) or np.size(data) <= most, type(data)
        assert ours.dtype == theirs.dtype
        if isinstance(ours, xr.DataArray):
            ours = ours.compute().transpose(*theirs.dims)
            if hasattr(ours.data, "units"):
                ours, theirs = ours.pint.dequantify(), theirs.pint.dequantify()
            xr.testing.assert_allclose(ours, theirs, rtol=rtol, atol=atol)
        elif ours.dtype.kind in "fc":
            np.testing.assert_allclose(np.asarray(ours), theirs, rtol=rtol, atol=atol, strict=True)
        else:
            np.testing.assert_array_equal(np.asarray(ours), theirs, strict=True)


def _flat(found):
    if isinstance(found, (dict, xr.Dataset)):
        found = list(found.values())
    if isinstance(found, (list, tuple)):
        return [x for item in found for x in _flat(item)]
    return [found]
