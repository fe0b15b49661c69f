"""Sea-surface temperatures for the examples, and the command line that they share."""

import argparse
import math
import tempfile
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import xarray as xr
import zarr

warnings.filterwarnings("ignore", "Consolidated metadata")
OPEN = {"chunks": {}, "chunked_array_type": "skerry"}


def observed(path):
    """The Met Office's OSTIA analysis: 54 months along the equator."""
    import iris_sample_data

    with xr.open_dataset(Path(iris_sample_data.path, "ostia_monthly.nc"), **OPEN) as ds:
        sst = ds.surface_temperature.reset_coords(drop=True) - 273.15
        sst = sst.rename(latitude="lat", longitude="lon").to_dataset(name="sst")
        sst.to_zarr(path, encoding={"sst": {"chunks": (1, *sst.sst.shape[1:])}})


def generated(path, gib, seed=0, grid=(720, 1440)):
    """Daily maps with land, seasons, an El Nino, two weaker modes and weather."""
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
    still = np.where(land, np.nan, 28 * np.cos(y) ** 2 - 0.5).astype("f4")
    patterns = np.array(list(modes.values()), "f4")
    xr.Dataset(coords={"time": time, "lat": lat, "lon": lon}).to_zarr(path, mode="w")
    names = ("time", "lat", "lon")
    sst = zarr.create_array(
        path, name="sst", shape=shape, chunks=(1, *grid), dtype="f4", dimension_names=names
    )

    def write(day):
        field = still + np.random.default_rng([seed, day]).random(grid, "f4")
        for period, pattern in zip(modes, patterns):
            field += math.cos(2 * math.pi * day / period) * pattern
        sst[day] = field.round(2)

    with ThreadPoolExecutor() as pool:
        list(pool.map(write, range(shape[0])))
    zarr.consolidate_metadata(path)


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
