"""The kinds of call in pint-xarray's documentation."""

import numpy as np
import pint_xarray
import xarray as xr

from tests.compat.support import check, examples, field


@pint_xarray.expects("m/s", "m/s", return_value=("m/s",))
def speed(u, v):
    return (np.hypot(u, v),)


def quantity(value, units):
    return pint_xarray.unit_registry.Quantity(value, units)


@examples(
    {
        "conversion": lambda u, v: (u + v).pint.to("km/h").mean("time"),
        "dequantify": lambda u, v: (u * v).pint.to("m^2/s^2").pint.dequantify(),
        "selection": lambda u, v: (
            u.pint.quantify(lon="degree")
            .pint.sel(lon=quantity([0, np.pi], "rad"))
            .pint.dequantify()
        ),
        "interpolation": lambda u, v: u.pint.interp(lat=[-5.0, 7.0]),
        "reindex": lambda u, v: u.pint.reindex(lat=[-60.0, 3.0]),
        "filling": lambda u, v: (u.fillna(v), u.pint.ffill("time"), u.pint.interpolate_na("time")),
        "where": lambda u, v: (u.where(u > v, v), xr.where(u > quantity(1, "m/s"), u, v)),
        "chunks": lambda u, v: (
            u.pint.chunk({"time": -1}).std("time") if u.chunks else u.std("time")
        ),
        "grouping": lambda u, v: (u.groupby("time.year").max(), u.weighted(abs(u.lat)).mean("lat")),
        "calculus": lambda u, v: (u.diff("lat"), u.integrate("lat"), np.sqrt(u**2 + v**2)),
        "expects": speed,
    }
)
def test_pint_xarray(mesh, downloads, example):
    def inputs(on):
        u, v = (field(seed, time=14, lat=6, lon=8) for seed in (0, 1))
        u = on(u.where(u < 2).assign_attrs(units="m/s"), time=7)
        return u.pint.quantify(), on(v, time=7).pint.quantify("cm/s")

    check(lambda on: example(*inputs(on)), downloads)
