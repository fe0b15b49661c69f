"""The kinds of call in xgcm's documentation."""

import numpy as np
import xarray as xr
import xgcm

from tests.compat.support import check, examples, field


def model(on):
    sizes = {"time": 4, "z": 5, "y": 6, "x": 8}
    t = field(**sizes)
    edges = {"xg": t.x.values - 0.5, "yg": t.y.values - 0.5, "zo": np.arange(6) - 0.5}
    ds = xr.Dataset({"t": t}, edges)
    ds["u"] = ("time", "z", "y", "xg"), field(1, **sizes).values
    ds["v"] = ("time", "z", "yg", "x"), field(2, **sizes).values
    for name, dim in {"dx": "x", "dxg": "xg", "dy": "y", "dyg": "yg", "dz": "z"}.items():
        ds.coords[name] = dim, 1 + np.arange(ds.sizes[dim]) / 10
    ds = on(ds, time=1, x=4, xg=4)
    axes = {
        "X": {"center": "x", "left": "xg"},
        "Y": {"center": "y", "left": "yg"},
        "Z": {"center": "z", "outer": "zo"},
    }
    metrics = {("X",): ["dx", "dxg"], ("Y",): ["dy", "dyg"], ("Z",): ["dz"]}
    padding = {"X": "periodic", "Y": "extend", "Z": "fill"}
    return ds, xgcm.Grid(ds, axes, metrics=metrics, padding=padding, autoparse_metadata=False)


def second_difference(a):
    a = np.asarray(a)
    return a[..., 2:] - 2 * a[..., 1:-1] + a[..., :-2]


def custom(ds, grid, **options):
    signature, width = "(X:center)->(X:center)", {"X": (1, 1)}
    return grid.apply_as_grid_ufunc(
        second_difference, ds.t, axis=[["X"]], signature=signature, padding_width=width, **options
    )


def transforms(ds, grid):
    density = abs(ds.t).cumsum("z").rename("sigma")
    levels = np.linspace(0, 4, 7)
    return [
        grid.transform(ds.t, "Z", np.array([0.5, 2.2])),
        grid.transform(ds.t, "Z", levels, target_data=density),
        grid.transform(ds.t, "Z", levels, target_data=density, method="conservative"),
    ]


def faces(ds, grid):
    two = xr.concat([ds.isel(x=slice(6), xg=slice(6))] * 2, "face").assign_coords(face=[0, 1])
    links = {0: {"X": (None, (1, "Y", False))}, 1: {"Y": ((0, "X", False), None)}}
    axes = {"X": {"center": "x", "left": "xg"}, "Y": {"center": "y", "left": "yg"}}
    grid = xgcm.Grid(
        two, axes, face_connections={"face": links}, padding="fill", autoparse_metadata=False
    )
    return grid.diff(two.t, "Y"), grid.diff({"X": two.u}, "X", other_component={"Y": two.v})


@examples(
    {
        "vorticity": lambda ds, g: g.interp(g.diff(ds.v, "X") - g.diff(ds.u, "Y"), ["X", "Y"]),
        "extremes": lambda ds, g: (g.min(ds.t, "X"), g.max(ds.t, "Y"), g.interp(ds.t, "Z")),
        "cumsum": lambda ds, g: (g.cumsum(ds.t, "X"), g.cumsum(ds.t, "Z"), g.cumint(ds.t, "Y")),
        "metrics": lambda ds, g: (
            g.derivative(ds.u, "X"),
            g.integrate(ds.t, ["X", "Y", "Z"]),
            g.average(ds.t, ["X", "Y"]),
            g.interp(ds.t, "X", metric_weighted="X"),
        ),
        "interp_like": lambda ds, g: g.interp_like(ds.u, ds.v),
        "own ufunc": lambda ds, g: (
            custom(ds, g),
            custom(ds, g, dask="parallelized"),
            custom(ds, g, dask="allowed", map_overlap=ds.t.chunks is not None),
        ),
        "transform": transforms,
        "face connections": faces,
    }
)
def test_xgcm(mesh, downloads, example):
    check(lambda on: example(*model(on)), downloads)
