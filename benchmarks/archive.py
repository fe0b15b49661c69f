"""Six everyday analyses of twenty years of daily maps, from opening a Zarr to the written result.

    python benchmarks/archive.py --gib 4 --cores 16 --pin

Both sides run the same lines of xarray. Dask is tried with each of its settings, and the fastest is
the one compared. The settings need bottleneck, zarrs and dask-array.
Each run is a fresh process; imports and starting workers are not timed.
"""

import argparse
import contextlib
import importlib
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numcodecs
import numpy as np
import pandas as pd
import xarray as xr
import zarr

DAYS, CHUNK = 7305, 10
PATIENCE = 30  # seconds for one run


def anomaly(sst):
    days = sst.groupby("time.dayofyear")
    return (days - days.mean()).drop_vars("dayofyear")


# Each analysis, and the chunks in which its result is written.
ANALYSES = {
    "climatology": (lambda sst: sst.groupby("time.dayofyear").mean(), {"dayofyear": CHUNK}),
    "anomaly": (anomaly, {"time": CHUNK}),
    "quantile": (lambda sst: sst.quantile([0.1, 0.9], "time", skipna=False), {}),
    "resample": (lambda sst: sst.resample(time="MS").mean(), {"time": 1}),
    "rechunk": (lambda sst: sst, {"time": DAYS, "lat": 1}),
    "rolling": (lambda sst: sst.rolling(time=31, center=True).mean(), {"time": CHUNK}),
}
# Threads in each of Dask's processes (0: its threaded scheduler), days in a chunk, and extras.
SETTINGS = [
    (0, 120, "zarrs"),
    (0, 120, "flox zarrs"),
    (0, 120, "flox zarrs dask-array"),
    (1, 120, "flox zarrs"),
    (1, 370, "flox"),
]


def generate(path, gib):
    """A seasonal cycle and noise, kept to a hundredth of a degree as an instrument's would be."""
    ny = round(math.sqrt(gib * 2**30 / (8 * DAYS)))
    shape, names = (DAYS, ny, 2 * ny), ("time", "lat", "lon")
    xr.Dataset(coords={"time": pd.date_range("2000-01-01", periods=DAYS)}).to_zarr(path)
    options = {"chunks": (CHUNK, *shape[1:]), "dimension_names": names, "fill_value": np.nan}
    sst = zarr.create_array(path, name="sst", shape=shape, dtype="f4", **options)

    def fill(first):
        days = np.arange(first, min(DAYS, first + CHUNK))[:, None, None]
        noise = np.random.default_rng(first).standard_normal((len(days), *shape[1:]), "f4")
        sst[first : first + CHUNK] = np.round(288 + 5 * np.sin(days / 58.13) + noise, 2)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(fill, range(0, DAYS, CHUNK)))
    zarr.consolidate_metadata(path)


def write(result, name, target):
    chunks = dict(result.sizes) | ANALYSES[name][1]
    if type(result.data).__module__.startswith("dask"):  # each of its chunks holds whole ones
        held = {d: max(own) for d, own in result.chunksizes.items()}
        result = result.chunk({d: n * max(1, held[d] // n) for d, n in chunks.items()})
    encoding = {"sst": {"chunks": tuple(chunks.values())}}
    result.drop_encoding().to_dataset(name="sst").to_zarr(target, encoding=encoding)


def with_skerry(name, source, target, cores, limit):
    import flox.xarray  # noqa: F401

    import skerry as sk

    with sk.Mesh(cores, memory_limit=limit) as mesh:
        xr.open_zarr(source, chunked_array_type="skerry", chunks={})
        mesh.wait()
        start = time.perf_counter()
        sst = xr.open_zarr(source, chunked_array_type="skerry", chunks={}).sst
        write(ANALYSES[name][0](sst), name, target)
        seconds, stats = time.perf_counter() - start, mesh.stats()
        passes, spilled = stats.bytes_read / sst.nbytes, stats.bytes_spilled / sst.nbytes
    return seconds, f"read {passes:.2f}, spilled {spilled:.2f}"


def with_dask(name, source, target, cores, threads, days, extras):
    import dask.array  # noqa: F401
    import distributed
    import flox.xarray  # noqa: F401

    def configure():
        if "zarrs" in extras:
            zarr.config.set({"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"})

    configure()
    if "dask-array" in extras:
        importlib.import_module("dask_array.xarray").register()
    with contextlib.ExitStack() as stack:
        stack.enter_context(xr.set_options(use_flox="flox" in extras, use_numbagg=False))
        if threads:
            options = {"threads_per_worker": threads, "memory_limit": 0, "dashboard_address": None}
            client = distributed.Client(n_workers=max(1, cores // threads), **options)
            stack.enter_context(client).run(configure)
        start = time.perf_counter()
        sst = xr.open_zarr(source, chunks={"time": days}).sst
        if name in ("quantile", "rechunk"):
            sst = sst.chunk(time=-1, lat=max(1, sst.sizes["lat"] // (4 * cores)))
        write(ANALYSES[name][0](sst), name, target)
        return time.perf_counter() - start, f"{threads} threads, {days} days, {extras}"


def measured(*arguments):
    shutil.rmtree(arguments[2], ignore_errors=True)
    command = [sys.executable, __file__, "--child", json.dumps(arguments)]
    one_thread = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    command = ["timeout", str(PATIENCE), *command]
    done = subprocess.run(command, capture_output=True, text=True, env=one_thread, check=False)
    if done.returncode:
        return math.inf, f"failed: {done.stderr.strip()[-200:]}"
    return tuple(json.loads(done.stdout.splitlines()[-1]))


def floor(source, result, cores):
    """The seconds that the codec alone takes, on every core, to read one and write the other."""
    codec = numcodecs.Zstd()

    def seconds(path, is_written):
        data = path.read_bytes()
        data = codec.decode(data) if is_written else data
        start = time.thread_time()
        (codec.encode if is_written else codec.decode)(data)
        return time.thread_time() - start

    total = 0
    with ThreadPoolExecutor(cores) as threads:
        for store in (source, result):
            chunks = [path for path in Path(store, "sst/c").rglob("*") if path.is_file()]
            total += sum(threads.map(seconds, chunks, [store == result] * len(chunks)))
    return total / cores


def difference(ours, theirs):
    ours, theirs = (xr.open_zarr(path).sst for path in (ours, theirs))
    return float(abs(ours.fillna(-1) - theirs.fillna(-1)).max())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(ANALYSES))
    parser.add_argument("--gib", type=float, default=4)
    parser.add_argument("--cores", type=int, default=16)
    # This holds both sides to the same processors. It is off since it needs them idle; use it for
    # figures that will be published. Its gain was not measured. See journal/general-speed.md.
    parser.add_argument("--pin", action="store_true", help="use only so many of the processors")
    parser.add_argument("--input", help="keep the generated data here, for later runs")
    parser.add_argument("--settings", type=int, help="try only this many of Dask's")
    # This shows the time when memory is short. It is off since it adds runs; use it after a change
    # to spill or streaming. It has no gain to measure. See journal/readings/by-chunks.md.
    parser.add_argument("--tight", action="store_true", help="also with a third of the memory")
    parser.add_argument("--child", type=json.loads, help=argparse.SUPPRESS)
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    if options.child:
        print(json.dumps((with_dask if options.child[5:] else with_skerry)(*options.child)))
        return
    if options.pin:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    with tempfile.TemporaryDirectory() as folder:
        source, ours, theirs = options.input or f"{folder}/in", f"{folder}/a", f"{folder}/b"
        if not os.path.exists(source):
            generate(source, options.gib)
        third = int(xr.open_zarr(source).sst.nbytes / 3 / options.cores)
        for name in options.names:
            seconds, note = measured(name, source, ours, options.cores, None)
            line = f"{name}: Skerry {seconds:.2f} s ({note})"
            line += f"; codec {floor(source, ours, options.cores):.2f} s"
            if options.tight:
                tight, note = measured(name, source, ours, options.cores, third)
                line += f"; tight {tight:.2f} s ({note})"
            settings = SETTINGS[: options.settings]
            if tried := [measured(name, source, theirs, options.cores, *x) for x in settings]:
                best, note = min(tried)
                note += "; all: " + " ".join(f"{own:.1f}" for own, _ in tried)
                line += f"; Dask {best:.2f} s ({note}); {best / seconds:.2f} times as fast"
                if tried[-1][0] < math.inf:
                    line += f"; differs by {difference(ours, theirs):.0e}"
            print(line, flush=True)


if __name__ == "__main__":
    main()
