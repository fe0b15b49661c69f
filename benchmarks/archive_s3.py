"""The anomaly and the rechunk of `archive.py`, from a bucket to a bucket, on running clusters.

    export AWS_ENDPOINT_URL=http://HOST:8333 AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=...
    python benchmarks/archive_s3.py make s3://ocean --gib 128 --skerry HEAD:6379 --mesh 16
    python benchmarks/archive_s3.py anomaly s3://ocean --skerry HEAD:6379 --mesh 16
    python benchmarks/archive_s3.py rechunk s3://ocean --dask tcp://HEAD:8786

Either address may be `local`. Each run prints a line of JSON, and deletes its result once that has
been checked. Every row of every map can be made again from its seed, so a few rows are checked
against NumPy without reading the archive. All of the result's chunks must be there too.
"""

import argparse
import contextlib
import json
import math
import os
import time
import warnings

import numpy as np
import obstore
import pandas as pd
import xarray as xr
import zarr
from archive import DAYS, anomaly

MiB = 2**20
DATES = pd.date_range("2000-01-01", periods=DAYS)
DIMENSIONS = "time", "lat", "lon"
ANALYSES = {"anomaly": anomaly, "rechunk": lambda sst: sst}
CHUNK_BYTES, DASK_CHUNK_BYTES = 16 * MiB, 128 * MiB


def bucket(url):
    """The credentials are spelt out, because the workers do not have our environment."""
    names = "access_key_id", "secret_access_key", "endpoint_url"
    config = {f"aws_{name}": os.environ[f"AWS_{name.upper()}"] for name in names}
    client = {"allow_http": True, "timeout": "300s"}
    return zarr.storage.ObjectStore(
        obstore.store.from_url(url, config=config, client_options=client)
    )


def row(day, lat, length):
    noise = np.random.default_rng([day, lat]).standard_normal(length, "f4")
    return np.round(288 + 5 * math.sin(day / 58.13) + noise, 2)


def maps(days, ny):
    return np.array([[row(day, lat, 2 * ny) for lat in range(ny)] for day in days], "f4")


def chunks_of(name, ny):
    """Whole series for the rechunk, and otherwise whole maps."""
    if name == "rechunk":
        return DAYS, 1, math.ceil(2 * ny / math.ceil(8 * ny * DAYS / CHUNK_BYTES))
    return max(1, CHUNK_BYTES // (8 * ny**2)), ny, 2 * ny


def make(store, gib):
    import skerry as sk

    ny = round(math.sqrt(gib * 2**30 / (8 * DAYS)))
    chunks = chunks_of("archive", ny)
    sst = sk.apply_gufunc(
        lambda days: maps(days.tolist(), ny),
        "()->(y,x)",
        sk.arange(DAYS, placements=[sk.Shard(0)]).rechunk(chunks[0]),
        output_dtypes="f4",
        output_sizes={"y": ny, "x": 2 * ny},
    )
    ds = xr.Dataset({"sst": (DIMENSIONS, sst)}, {"time": DATES})
    ds.to_zarr(store, mode="w", encoding={"sst": {"chunks": chunks}})


def analyse(name, source, target, merged):
    """On Dask if it is told how many of the file's chunks to put in one of its own."""
    sst = xr.open_zarr(source, chunks=None).sst
    chunks = chunks_of(name, sst.sizes["lat"])
    if merged:
        days = sst.encoding["chunks"][0] * merged
        result = ANALYSES[name](xr.open_zarr(source, chunks={"time": days}).sst)
        rows = max(1, DASK_CHUNK_BYTES // (4 * DAYS * sst.sizes["lon"]))
        result = result.chunk({"time": -1, "lat": rows} if name == "rechunk" else {"time": days})
    else:
        result = ANALYSES[name](xr.open_zarr(source, chunked_array_type="skerry", chunks={}).sst)
    ds = result.drop_encoding().to_dataset(name="sst")
    ds.to_zarr(target, encoding={"sst": {"chunks": chunks}})


def largest_error(name, target):
    written = zarr.open_array(target, path="sst", mode="r")
    if written.nchunks_initialized != written.nchunks:
        return math.inf
    _, ny, nx = written.shape
    lats = [0, ny // 3, ny // 2, ny - 1]
    expected = np.array([[row(day, lat, nx) for lat in lats] for day in range(DAYS)])
    if name == "rechunk":
        return float(abs(written.oindex[:, lats] - expected).max())
    for day in range(1, 367):
        same_day = DATES.dayofyear == day
        expected[same_day] -= expected[same_day].mean(0, dtype="f8")
    days = np.linspace(0, DAYS - 1, 33).astype(int)
    return float(abs(written.oindex[days, lats] - expected[days]).max())


def cluster(options):
    if options.dask:
        import distributed

        if options.dask != "local":
            return distributed.Client(options.dask)
        return distributed.Client(n_workers=options.mesh, threads_per_worker=1)
    import skerry as sk

    address = None if options.skerry == "local" else options.skerry
    settings = {"memory_limit": options.memory_limit, "spill": options.spill}
    return sk.Mesh(options.mesh, cluster=address, **{k: x for k, x in settings.items() if x})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["make", *ANALYSES])
    parser.add_argument("url", help="of a bucket that exists")
    engine = parser.add_mutually_exclusive_group(required=True)
    engine.add_argument("--skerry", metavar="ADDRESS")
    engine.add_argument("--dask", metavar="ADDRESS")
    parser.add_argument("--gib", type=float, default=128, help="of the archive that is made")
    parser.add_argument("--merge", type=int, default=8, help="file's chunks in one of Dask's")
    parser.add_argument("--mesh", type=int, default=16, help="workers")
    parser.add_argument("--memory-limit", help="of each of Skerry's workers")
    parser.add_argument("--spill", help="a folder on each of Skerry's machines")
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    report = {"what": options.what, "engine": "Dask" if options.dask else "Skerry"}
    source, target = (bucket(f"{options.url}/{name}") for name in ("archive", report["engine"]))
    with contextlib.ExitStack() as stack:
        stack.callback(zarr.core.sync.sync, target.delete_dir(""))
        zarr.core.sync.sync(target.delete_dir(""))
        with cluster(options) as workers:
            import flox.xarray  # noqa: F401

            start = time.perf_counter()
            if options.what == "make":
                make(source, options.gib)
            else:
                analyse(options.what, source, target, options.dask and options.merge)
            report["seconds"] = round(time.perf_counter() - start, 2)
            size = zarr.open_array(source, path="sst", mode="r").nbytes
            report["GiB"] = round(size / 2**30, 2)
            if options.skerry:
                for kind in ("read", "moved", "spilled"):
                    report[kind] = round(getattr(workers.stats(), f"bytes_{kind}") / size, 2)
        if options.what != "make":
            report["error"] = largest_error(options.what, target)
            report["right"] = report["error"] <= (1e-3 if options.what == "anomaly" else 0)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
