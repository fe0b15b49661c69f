"""The three examples against xarray with Dask and flox, from opening a Zarr to the saved result.

    python benchmarks/analyses.py --gib 8

Dask is run with several settings, and its fastest is the one compared.
Each run is a fresh process on the same cores. Starting workers is not timed, on either side.
Both write the result with the same codec: Blosc's LZ4 with shuffling, as one would for speed, or
with `--codec zstd`, zarr's default, which takes most of the time of the climatology.
Memory is the peak of the anonymous and shared memory of the run's processes, summed.
"""

import argparse
import contextlib
import importlib
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import xarray as xr
import zarr

sys.path.insert(0, str(Path(__file__).parents[1] / "examples"))
import seas

CORES = len(os.sched_getaffinity(0))

# Threads in each of Dask's worker processes (0: its threaded scheduler), days in a chunk, and how.
SETTINGS = {
    "climatology": [
        (0, 4, "one graph"),
        (0, 4, "two passes"),
        (1, 8, "one graph"),
        (4, 8, "one graph"),
    ],
    "eofs": [(0, 16, ""), (0, 64, ""), (1, 32, ""), (4, 32, "")],
    "percentiles": [(0, 16, "tasks"), (0, 64, "tasks"), (4, 32, "tasks"), (1, 16, "p2p")],
}


def save(result, target, codec):
    fast = {"compressors": zarr.codecs.BloscCodec(cname="lz4", shuffle="shuffle")}
    result.to_zarr(target, encoding=dict.fromkeys(result, fast) if codec == "lz4" else None)


def with_skerry(name, source, target, codec):
    import skerry as sk

    analyse = importlib.import_module(name).analyse
    sk.zeros(()).mesh.wait()
    start = time.perf_counter()
    save(analyse(xr.open_zarr(source, **seas.OPEN).sst), target, codec)
    return time.perf_counter() - start


def with_dask(name, source, target, codec, threads, days, how):
    import dask
    import dask.array
    import distributed
    import flox.xarray  # noqa: F401

    analyse = importlib.import_module(name).analyse
    with contextlib.ExitStack() as stack:
        if threads:
            options = {"threads_per_worker": threads, "memory_limit": 0, "dashboard_address": None}
            stack.enter_context(distributed.Client(n_workers=max(1, CORES // threads), **options))
        start = time.perf_counter()
        sst = xr.open_zarr(source, chunks={"time": days}).sst
        if name == "climatology":
            result = analyse(sst)
            if how == "two passes":
                months = sst.groupby("time.month")
                result["climatology"] = months.mean().persist()
                result["anomaly"] = months - result.climatology
            result = result.chunk(time=days, month=1)
        elif name == "eofs":
            result = analyse(sst, keep=lambda x: x.persist())
        else:
            # Land is missing at all times, so the faster path gives the same answer.
            with dask.config.set({"array.rechunk.method": how}):
                sst = sst.chunk(time=-1, lat=max(1, sst.lat.size // (4 * CORES)))
                result = analyse(sst, skipna=False)
        save(result, target, codec)
        return time.perf_counter() - start


def measured(*arguments):
    """Seconds and GiB."""
    shutil.rmtree(arguments[2], ignore_errors=True)
    os.sync()
    command = [sys.executable, __file__, "--child", json.dumps(arguments)]
    one_thread = os.environ | {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    with tempfile.TemporaryFile("w+") as log:
        child, peak = psutil.Popen(command, stdout=log, stderr=log, env=one_thread), 0
        while child.poll() is None:
            with contextlib.suppress(psutil.Error):
                peak = max(peak, sum(map(_memory, [child, *child.children(recursive=True)])))
            time.sleep(0.05)
        log.seek(0)
        output = log.read()
    if child.returncode:
        raise RuntimeError(f"{arguments} failed:\n{output}")
    return float(output.partition("seconds=")[2].split()[0]), peak / 2**30


def _memory(process):
    with contextlib.suppress(OSError):
        lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
        return sum(int(x.split()[1]) << 10 for x in lines if x.startswith(("RssAnon", "RssShmem")))
    return 0


def check(ours, theirs):
    """Every element. An EOF and its time series may both change sign."""
    ours, theirs = (xr.open_zarr(path, chunks={}) for path in (ours, theirs))
    if "pc" in ours:
        sign = np.sign((ours.pc * theirs.pc).sum("time")).compute()
        ours = ours.assign(pc=ours.pc * sign, eof=ours.eof * sign)
    for name, expected in theirs.items():
        found = ours[name].chunk(expected.chunksizes)
        close = (abs(found - expected) < 2e-3) | (found.isnull() & expected.isnull())
        if found.shape != expected.shape or not close.all():
            raise AssertionError(f"{name} differs by {float(abs(found - expected).max())}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(SETTINGS))
    parser.add_argument("--gib", type=float, default=8)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--input", type=Path, help="keep the generated data here, for later runs")
    parser.add_argument("--codec", choices=("lz4", "zstd"), default="lz4")
    parser.add_argument("--settings", type=int, help="try only this many of Dask's")
    parser.add_argument("--child", type=json.loads, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.child:
        # xarray imports its plug-ins on first use, and imports are not what is being compared.
        xr.open_zarr(options.child[1], chunks={})
        print(f"seconds={(with_dask if options.child[4:] else with_skerry)(*options.child)}")
        return
    with tempfile.TemporaryDirectory() as folder:
        source, ours, theirs = str(options.input or f"{folder}/in"), f"{folder}/a", f"{folder}/b"
        if not os.path.exists(source):
            seas.generated(source, options.gib, options.seed)
        for name in options.names:
            tried, codec = {}, options.codec
            for setting in SETTINGS[name][: options.settings]:
                tried[setting] = seconds, gib = measured(name, source, theirs, codec, *setting)
                print(f"  Dask with {setting}: {seconds:.1f} s, {gib:.1f} GiB", flush=True)
            (slow, much), (seconds, gib) = min(tried.values()), measured(name, source, ours, codec)
            check(ours, theirs)
            print(
                f"{name}: Skerry {seconds:.2f} s, {gib:.1f} GiB; "
                f"Dask {slow:.2f} s, {much:.1f} GiB; {slow / seconds:.2f} times as fast",
                flush=True,
            )


if __name__ == "__main__":
    main()
