"""Sixteen everyday analyses of an archive, each as a whole script, against tuned Dask.

    python benchmarks/archive.py --gib 2 --cores 8 [NAME ...]

Each run is a fresh process on the same cores, and is timed from its start to its exit. Both sides
run the same lines of xarray. Dask is tried with each of its settings, and the fastest is compared.
Install zarrs and bottleneck, which speed Dask up. Every result is checked: a sample of it against
xarray on NumPy, and all of it against Dask's. `--lanes 4` runs four analyses at once, each on cores
of its own, though they then share the disk and the memory's bandwidth.

*Speed* is Dask's time over ours. Its *ceiling* is Dask's over that of xarray's imports and zstd.
"""

import argparse
import contextlib
import importlib.util
import json
import math
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xarray as xr

DAYS, CHUNK = 7305, 10
TIMED_OUT = 124  # the status that `timeout` gives
DIMENSIONS = "time", "lat", "lon"
# Threads in each of Dask's processes (0: its threaded scheduler), days in a chunk, and flox.
SETTINGS = [(0, 120, True), (1, 120, True), (0, 370, False)]


class Analysis(NamedTuple):
    work: Callable
    chunks: dict  # in which the result is written. Any other dimension is whole.
    archive: str = "maps"
    sampled: str = "lat"  # a dimension along which each position depends on no other
    by_series: bool = False  # Dask must be given whole time series.
    by_blocks: bool = False  # So must Skerry, since a function of the user's gets its chunks.
    memory: float | None = None  # that Skerry may use, as a share of the archive


def anomaly(ds):
    days = ds.groupby("time.dayofyear")
    return (days - days.mean()).drop_vars("dayofyear")


def area_mean(ds):
    return ds.weighted(np.cos(np.deg2rad(ds.lat))).mean(("lat", "lon"))


def warmest_month(ds):
    return ds.rolling(time=30).mean().groupby("time.year").max()


def detrended_spread(ds):
    def spread(series):
        import scipy.signal

        return scipy.signal.detrend(series).std(-1)

    options = {"input_core_dims": [["time"]], "output_dtypes": ["f4"]}
    return xr.apply_ufunc(spread, ds, dask="parallelized", **options)


def regrid(ds):
    lat, lon = (np.linspace(x[1], x[-2], len(x) * 2 // 3) for x in (ds.lat.values, ds.lon.values))
    return ds.interp(lat=lat, lon=lon)


BY_DAYS = {"time": CHUNK}
ANALYSES = {
    "climatology": Analysis(lambda ds: ds.groupby("time.dayofyear").mean(), {"dayofyear": CHUNK}),
    "anomaly": Analysis(anomaly, BY_DAYS),
    "quantile": Analysis(
        lambda x: x.quantile([0.1, 0.9], "time", skipna=False), {}, by_series=True
    ),
    "resample": Analysis(lambda ds: ds.resample(time="MS").mean(), {"time": 1}),
    "rechunk": Analysis(lambda ds: ds, {"lat": 1}, by_series=True),
    "rolling": Analysis(lambda ds: ds.rolling(time=31, center=True).mean(), BY_DAYS),
    "netcdf_reduced": Analysis(lambda ds: ds.groupby("time.month").mean(), {}, "packed"),
    "netcdf_converted": Analysis(lambda ds: ds - 273.15, BY_DAYS, "packed"),
    "many_variables": Analysis(lambda ds: ds.resample(time="YS").mean(), {}, "variables"),
    "small_chunks": Analysis(lambda ds: ds.mean("time"), {}, "tiles"),
    "weighted": Analysis(area_mean, {}, sampled="time"),
    "windows_reduced": Analysis(warmest_month, {}),
    "group_quantiles": Analysis(
        lambda x: x.groupby("time.month").quantile(0.9), {}, by_series=True
    ),
    "apply_ufunc": Analysis(detrended_spread, {}, by_series=True, by_blocks=True),
    "regrid": Analysis(regrid, BY_DAYS, sampled="time"),
    "beyond_memory": Analysis(anomaly, BY_DAYS, memory=0.25),
}


def generate(path, archive, gib):
    """A seasonal cycle and noise, kept to a hundredth of a degree as an instrument's would be."""
    names = [f"v{k}" for k in range(24)] if archive == "variables" else ["sst"]
    ny = round(math.sqrt(gib * 2**30 / (8 * DAYS * len(names))))
    coords = {"time": xr.date_range("2000", periods=DAYS), "lat": np.linspace(-80, 80, ny)}
    coords["lon"] = np.linspace(0, 360, 2 * ny, endpoint=False)

    def maps(first, count, variable=0):
        days = np.arange(first, min(DAYS, first + count))[:, None, None]
        noise = np.random.default_rng([first, variable]).standard_normal((len(days), ny, 2 * ny))
        return np.round(288 + 5 * np.sin(days / 58.13) + noise, 2).astype("f4")

    if archive == "packed":
        packing = {"dtype": "i2", "scale_factor": np.float32(0.01), "add_offset": np.float32(288)}
        packing |= {"_FillValue": -32768, "zlib": True, "complevel": 1}
        packing["chunksizes"] = 1, ny, 2 * ny
        os.mkdir(path)
        for first in range(0, DAYS, 366):
            own = coords | {"time": coords["time"][first : first + 366]}
            year = xr.Dataset({"sst": (DIMENSIONS, maps(first, 366))}, own)
            year.to_netcdf(f"{path}/{first:04}.nc", encoding={"sst": packing})
        return

    import zarr

    xr.Dataset(coords=coords).to_zarr(path)
    chunks = {"tiles": (CHUNK, 32, 64), "variables": (12 * CHUNK, ny, 2 * ny)}
    options = {"chunks": chunks.get(archive, (CHUNK, ny, 2 * ny)), "dimension_names": DIMENSIONS}
    options |= {"shape": (DAYS, ny, 2 * ny), "dtype": "f4", "fill_value": np.nan}
    arrays = [zarr.create_array(path, name=name, **options) for name in names]

    def fill(first):
        for k, array in enumerate(arrays):
            array[first : first + 12 * CHUNK] = maps(first, 12 * CHUNK, k)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(fill, range(0, DAYS, 12 * CHUNK)))
    zarr.consolidate_metadata(path)


def opened(source, first_only=False, **options):
    if source.endswith("packed"):
        files = f"{source}/{'0000' if first_only else '*'}.nc"
        return xr.open_mfdataset(files, engine="netcdf4", **options)
    return xr.open_zarr(source, **options)


def write(result, chunks, target):
    chunks = dict(result.sizes) | chunks
    if type(next(iter(result.values())).data).__module__.startswith("dask"):
        held = {d: max(own) for d, own in result.unify_chunks().chunksizes.items()}
        result = result.chunk({d: n * max(1, held.get(d, n) // n) for d, n in chunks.items()})
    encoding = {name: {"chunks": [chunks[d] for d in x.dims]} for name, x in result.items()}
    result.drop_encoding().to_zarr(target, encoding=encoding)


def with_skerry(name, source, target, cores, gib):
    import skerry as sk

    analysis = ANALYSES[name]
    limit = analysis.memory and int(analysis.memory * gib * 2**30 / cores)
    with sk.Mesh(cores, memory_limit=limit and max(limit, 2**27)):
        start = time.perf_counter()
        ds = opened(source, chunks={}, chunked_array_type="skerry")
        ds = as_series(ds, cores) if analysis.by_blocks else ds
        write(analysis.work(ds), analysis.chunks, target)
        return time.perf_counter() - start


def as_series(ds, cores):
    return ds.chunk(time=-1, lat=max(1, ds.sizes["lat"] // (4 * cores)))


def use_zarrs():
    import zarr

    if importlib.util.find_spec("zarrs"):
        zarr.config.set({"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"})


def with_dask(name, source, target, cores, threads, days, with_flox):
    analysis = ANALYSES[name]
    use_zarrs()
    with xr.set_options(use_flox=with_flox, use_numbagg=False), contextlib.ExitStack() as stack:
        if threads:
            import distributed

            options = {"threads_per_worker": threads, "memory_limit": 0, "dashboard_address": None}
            client = distributed.Client(n_workers=cores // threads, host="127.0.0.1", **options)
            stack.enter_context(client).run(use_zarrs)
        start = time.perf_counter()
        ds = opened(source, chunks={"time": days, "lat": -1, "lon": -1})
        ds = as_series(ds, cores) if analysis.by_series else ds
        write(analysis.work(ds), analysis.chunks, target)
        return time.perf_counter() - start


def with_no_data(name, source, *_):
    """Only what xarray imports for an analysis, which any engine beneath it must pay."""
    with xr.set_options(use_numbagg=False):
        ds = opened(source, chunks={}, first_only=True)
        ANALYSES[name].work(ds.isel(time=slice(40), lat=slice(4), lon=slice(4)).chunk(-1))
    return 0


def measured(side, name, source, target, *arguments, patience):
    """The seconds of a whole process, and of its work alone. They are infinite if it fails,
    or takes over `patience` seconds."""
    shutil.rmtree(target, ignore_errors=True)
    child = json.dumps([side, name, source, target, *arguments])
    command = ["timeout", str(patience), sys.executable, __file__, "--child", child]
    one_thread = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    start = time.perf_counter()
    done = subprocess.run(command, capture_output=True, text=True, env=one_thread, check=False)
    if done.returncode not in (0, TIMED_OUT):
        print(f"{name} failed on {side} {arguments}: {done.stderr.strip()[-300:]}", file=sys.stderr)
    if done.returncode:
        return math.inf, math.inf
    return time.perf_counter() - start, float(done.stdout.splitlines()[-1])


def check(name, source, target, other=None):
    analysis, result = ANALYSES[name], xr.open_zarr(target)
    length = result.sizes[analysis.sampled]
    sample = {analysis.sampled: [0, length // 3, length - 1]}
    with xr.set_options(use_flox=False, use_numbagg=False, use_bottleneck=False):
        expected = analysis.work(opened(source, chunks={}).isel(sample).compute().astype("f8"))
    for variable in expected:
        pairs = [(result[variable].isel(sample), expected[variable])]
        pairs += [(result[variable], xr.open_zarr(other)[variable])] if other else []
        for ours, theirs in pairs:
            xr.align(ours, theirs, join="exact")
            # Dask's running sums of singles drift by some thousandths of a degree.
            is_close = (abs(ours - theirs) < 0.01) | (ours.isnull() & theirs.isnull())
            assert ours.dims == theirs.dims and is_close.all(), f"{name} has a wrong {variable}"


def floor(source, result, cores):
    """The seconds that zstd alone takes, on every core, to read one and write the other."""
    import numcodecs

    codec, total = numcodecs.Zstd(), 0
    for store in source, result:
        paths = [path for path in sorted(Path(store).glob("*/c/**/*")) if path.is_file()]
        for path in (sample := paths[:: len(paths) // 100 + 1]):
            data = codec.decode(path.read_bytes()) if store == result else path.read_bytes()
            start = time.thread_time()
            (codec.encode if store == result else codec.decode)(data)
            total += (time.thread_time() - start) * len(paths) / len(sample)
    return total / cores


def prepare(options, archive):
    if not os.path.exists(path := f"{options.input}/{archive}"):
        generate(f"{path}.partial", archive, options.gib)
        os.rename(f"{path}.partial", path)


def compare(options, name):
    with tempfile.TemporaryDirectory() as folder:
        return compare_in(folder, options, name)


def compare_in(folder, options, name):
    """Print one analysis's times, and return our speed and its ceiling."""
    source, cores = f"{options.input}/{ANALYSES[name].archive}", options.cores
    ours, theirs, trial = (f"{folder}/{x}" for x in "abc")
    own, best = [], (options.patience, math.nan)
    for _ in range(options.repeats):
        run = measured("Skerry", name, source, ours, cores, options.gib, patience=options.patience)
        own.append(run)
        for setting in SETTINGS[: options.settings]:  # One that cannot win is stopped.
            if (
                run := measured("Dask", name, source, trial, cores, *setting, patience=best[0])
            ) < best:
                best = run
                shutil.rmtree(theirs, ignore_errors=True)
                os.rename(trial, theirs)
    if math.inf in max(own):
        sys.exit(f"{name} did not finish")
    has_peer = os.path.exists(theirs)
    check(name, source, ours, theirs if has_peer else None)
    (whole, work), (peer, peers_work) = min(own), best if has_peer else (math.nan, math.nan)
    line = f"{name:17} Skerry {whole:5.1f} s (work {work:4.1f})"
    line += f"  Dask {peer:5.1f} s (work {peers_work:4.1f})  speed {peer / whole:4.2f}"
    bare = measured("none", name, source, trial, patience=options.patience)[0]
    most = peer / (bare + (zstd := floor(source, ours, cores)))
    print(f"{line}  imports {bare:.1f} s  zstd {zstd:.1f} s  ceiling {most:4.2f}", flush=True)
    return peer / whole, most


def enter_lane(lanes):
    warnings.simplefilter("ignore")
    os.sched_setaffinity(0, lanes.get())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(ANALYSES))
    parser.add_argument("--gib", type=float, default=2, help="of each archive, once decoded")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--lanes", type=int, default=1, help="analyses that run at once")
    parser.add_argument("--input", help="a folder that keeps the archives, for later runs")
    parser.add_argument("--settings", type=int, help="try only this many of Dask's")
    parser.add_argument("--repeats", type=int, default=1, help="of each run; the best counts")
    parser.add_argument("--patience", type=int, default=600, help="seconds for one run")
    parser.add_argument("--child", type=json.loads, help=argparse.SUPPRESS)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    if options.child:
        side, *arguments = options.child
        print({"Dask": with_dask, "Skerry": with_skerry, "none": with_no_data}[side](*arguments))
        return
    cores, lanes = sorted(os.sched_getaffinity(0), reverse=True), multiprocessing.SimpleQueue()
    if options.lanes * options.cores > len(cores):
        parser.error(f"the lanes need {options.lanes * options.cores} cores, of {len(cores)}")
    for k in range(options.lanes):
        lanes.put(cores[k * options.cores :][: options.cores])
    pool = ProcessPoolExecutor(options.lanes, initializer=enter_lane, initargs=(lanes,))
    with tempfile.TemporaryDirectory() as folder, pool:
        options.input = options.input or folder
        os.makedirs(options.input, exist_ok=True)
        list(pool.map(partial(prepare, options), {ANALYSES[x].archive for x in options.names}))
        os.sync()
        speeds = list(pool.map(partial(compare, options), options.names))
    if pairs := [x for x in speeds if math.isfinite(x[0])]:
        mean, most = map(statistics.geometric_mean, zip(*pairs))
        line = f"Of {len(pairs)}, the geometric mean is {mean:.2f}, under a ceiling of {most:.2f}"
        print(f"{line}, and the least {min(pairs)[0]:.2f}")


if __name__ == "__main__":
    main()
