"""Sea-surface temperatures for the examples, and the command line that they share."""

import argparse
import tempfile
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr

warnings.filterwarnings("ignore", "Consolidated metadata")
OPEN = {"chunks": {}, "chunked_array_type": "skerry"}


def observed(path):
    """The Met Office's OSTIA analysis: 54 months along the equator."""
    import iris_sample_data

    with xr.open_dataset(Path(iris_sample_data.path, "ostia_monthly.nc"), **OPEN) as ds:
        sst = ds.surface_temperature.reset_coords(drop=True) - 273.15
        _save(sst.rename(latitude="lat", longitude="lon"), path)


def generated(path, gib, seed=0, grid=(720, 1440)):
    """Daily maps with land, seasons, an El Nino, two weaker modes and weather."""
    import skerry as sk

    shape = (int(np.ceil(gib * 2**30 / 4 / np.prod(grid))), *grid)
    time = pd.date_range("2001-01-01", periods=shape[0])
    lat, lon = np.linspace(-89.875, 89.875, grid[0]), np.arange(grid[1]) * 360 / grid[1]
    y, x = np.meshgrid(np.deg2rad(lat), np.deg2rad(lon), indexing="ij")
    land = np.sin(2 * x + 1) * np.cos(3 * y) + 0.4 * np.sin(5 * x - 4 * y) > 0.4
    modes = {  # a period in days, and a pattern
        365.25: -4 * np.sin(2 * y),
        1300: 5 * np.exp(-((6 * y) ** 2) - (x - 4.2) ** 2),
        500: 0.7 * np.cos(y) * np.sin(3 * x),
        170: 0.4 * np.sin(4 * y) * np.cos(x),
    }
    by_time = [sk.Shard(0)] * sk.zeros(()).mesh.ndim
    sst = sk.random.default_rng(seed).random(shape, dtype=sk.float32, placements=by_time) - 0.5
    sst += np.where(land, np.nan, 28 * np.cos(y) ** 2).astype("f4")
    for period, pattern in modes.items():
        wave = np.cos(2 * np.pi * np.arange(shape[0]) / period).astype("f4")
        sst += sk.full_like(sst, 1) * wave[:, None, None] * pattern.astype("f4")
    _save(xr.DataArray(sk.round(sst, 2), {"time": time, "lat": lat, "lon": lon}), path)


def _save(sst, path):
    by_time_step = {"sst": {"chunks": (1, *sst.shape[1:])}}
    sst.to_dataset(name="sst").to_zarr(path, mode="w", encoding=by_time_step)


def main(analyse, plot, picture):
    """Run `analyse` from one Zarr store to another, and draw its result."""
    import matplotlib.pyplot as plt

    parser = argparse.ArgumentParser(description=analyse.__doc__)
    parser.add_argument("--gib", type=float, help="generate this much data; default: real data")
    parser.add_argument("--input", help="or use this Zarr store, with sst(time, lat, lon)")
    parser.add_argument("--plot", default=picture, help="default: %(default)s")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        source, result = options.input or f"{folder}/sst.zarr", f"{folder}/result.zarr"
        if options.gib:
            generated(source, options.gib)
        elif not options.input:
            observed(source)
        analyse(xr.open_zarr(source, **OPEN).sst).to_zarr(result)
        figure = plt.figure(figsize=(10, 7), layout="constrained")
        plot(xr.open_zarr(result, **OPEN), figure)
    figure.savefig(options.plot, dpi=80)
    print(f"wrote {options.plot}")
