"""Everyday operations, one at a time, beside the best installed peer and the hardware's floor.

    taskset -c 0-7 python benchmarks/analyses/everyday.py [--sizes small large] \\
        [--json FILE] [NAME ...]

A name may be a pattern, such as 'xr_*'. An input has 8 MB if small and 1 GB if large. Eight cores
need about 16 GB of memory and 5 GB in TMPDIR. It needs skerry[xarray,s3], flox, scipy and psutil.
The peers are whichever are installed of dask, distributed, jax, numba, numbagg, tensorstore and
zarrs, as well as NumPy and xarray themselves.

Each contender has its own process, and they take turns. Inputs are in place before the clock
starts, the page cache is warm, and no compiled loops are kept from earlier runs. A warm time is
the best of those after the first. `speed` is the best peer's warm time over Skerry's, so more than
1 means that Skerry is faster. A floor is the time to pass the inputs and the result through memory
once, or that of the arithmetic, the codec or the disk if it is longer, at rates measured here.

Answers are compared with those of plain NumPy or xarray: small ones in full, and large ones at
sampled points. A peer that is wrong is left out. If Skerry is wrong or fails, the exit code is 1.
"""

import argparse
import contextlib
import fnmatch
import functools
import http.server
import importlib.util
import json
import math
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.parse
import warnings
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ClassVar

import numpy as np
import psutil

CORES = len(os.sched_getaffinity(0))
SIDE = max(n for n in range(1, math.isqrt(CORES) + 1) if CORES % n == 0)
MESH = SIDE, CORES // SIDE
CUBES = {"small": (1460, 24, 60), "large": (1460, 240, 720)}  # four years of daily maps
SQUARES = {"small": 1024, "large": 11520}
DIMS = "time", "lat", "lon"
LATENCY = 0.030  # seconds, of each request to the object store
ZARR_FALLBACK = "" if importlib.util.find_spec("tensorstore") else "dask"  # which is slower
ROWS = slice(None, None, 23)  # the latitudes at which some large answers are checked


class Case:
    """One line of code, which names its inputs; see `make`.

    `peers` run the same line, and so does plain NumPy or xarray on small inputs. Any other keyword
    is a peer with a line of its own. Dask's chunks cut the axis `cut`. `lat` is the result's axis
    of latitude, if latitudes do not affect each other. `right` is a line that gives the answer more
    simply. `floor` gives seconds from the measured rates and the inputs' size. Those in `once` are
    not run again if they take over a second, and nor is NumPy.
    """

    def __init__(
        self, name, code, peers="dask jax", *, cut=0, lat=None, right=None, tolerance=2e-5,
        any_sign=False, floor=None, once=(), sizes=tuple(CUBES), **own,
    ):  # fmt: skip
        self.name, self.code, self.right, self.sizes = name, code, right or code, sizes
        self.cut, self.lat, self.floor = cut, lat, floor
        self.tolerance, self.any_sign, self.once = tolerance, any_sign, once
        self.lines = dict.fromkeys(["skerry", *peers.split()], code) | own

    def contenders(self, size):
        plain = "xarray" if self.name.startswith("xr_") else "numpy"
        lines = self.lines | ({plain: self.lines.get(plain, self.code)} if size == "small" else {})
        if size == "small" and inputs_of(self.code):
            lines.pop("distributed", None)  # Even an idle cluster takes time from the others.
        return {who: line for who, line in lines.items() if line and importlib.util.find_spec(who)}


def reading(name, path, floor, peers="", opener="open_zarr", days=1460, **options):
    """Open an archive and take each day's mean, so that every chunk shows in the answer."""
    for who in {"tensorstore", "zarrs"} & set(peers.split()):
        options[who] = f"quick_daily_means(read_{who}({path!r}))"
    code, right = f"{opener}({path!r}).mean(('lat', 'lon'))", f"daily_means(g[:{days}])"
    return Case(name, code, peers, right=right, floor=floor, sizes=["large"], **options)


def writing(name, code, floor, peers=ZARR_FALLBACK, right="g", **own):
    return Case(name, code, peers, right=right, floor=floor, tolerance=0, sizes=["large"], **own)


EXACT, DOUBLE = {"tolerance": 0}, {"tolerance": 1e-10}
BY_TIME = {"cut": 1, "lat": -2}
ZARR_READERS = f"tensorstore zarrs {ZARR_FALLBACK}"
ENCODE = "max(n / zstd_encode, n * zstd_share / disk)"
START = f"import skerry as sk\nwith sk.Mesh({MESH}): print(float(sk.ones(10**6).sum()))"
START_DASK = (
    "import dask.array as da, distributed\n"
    f"with distributed.Client(n_workers={CORES}, host='127.0.0.1', dashboard_address=None):\n"
    "    print(float(da.ones(10**6).sum()))"
)

# fmt: off
CASES = [
    # Elementwise, in doubles and then in singles
    Case("arithmetic", "(d - 273.15) * 1.8 + 32", "dask jax numba", lat=1, **DOUBLE),
    Case("exp_log", "np.log(np.exp(d / 30) + 1)", "dask jax", lat=1, **DOUBLE),
    Case("sin_cos", "np.sin(d) * np.cos(d / 2)", "numba", lat=1, **DOUBLE),
    Case("power", "np.abs(d) ** 1.7", "dask numba", lat=1, **DOUBLE),
    Case("cubic", "2 * (d - 15) ** 3 + d ** 2", "jax numba", lat=1, **DOUBLE),
    Case("exp_f32", "6.112 * np.exp(17.67 * x / (x + 243.5))", lat=1),
    Case("hypot_f32", "np.hypot(x, x - 15)", lat=1),
    Case("where", "np.where(x > 15, x - 15, 0)", lat=1, **EXACT),
    Case("stencil", "x[:, 2:, 1:-1] + x[:, :-2, 1:-1] + x[:, 1:-1, 2:] + x[:, 1:-1, :-2]"),
    # Along an axis
    Case("argmax_0", "x.argmax(0)", **BY_TIME, **EXACT),
    Case("average_0", "np.average(x, 0, np.arange(1460, dtype='f4'))", "dask", **BY_TIME),
    Case("cumsum_0", "np.cumsum(x, 0)", "dask", **BY_TIME),
    Case("median_0", "np.median(x, 0)", "dask", **BY_TIME),
    Case("sort_rows", "np.sort(x, -1)", "", lat=1, dask="x.map_blocks(np.sort)", **EXACT),
    Case("take_days", "x[np.arange(1460) * 577 % 1460]", **BY_TIME, **EXACT),
    Case("mask", "x[x > 15]", "dask", **EXACT),
    Case("reshape", "x.reshape(1460, -1) * 2", **EXACT),
    Case("redistribute", "x.redistribute([sk.Shard(1), sk.Shard(1)])", "", right="x", **EXACT,
         numpy="x.copy()", dask="x.rechunk((-1, x.shape[1] // CORES, -1))"),
    Case("einsum", "np.einsum('tyx,kyx->tk', x, x[:8], optimize=True)", "jax numpy"),
    Case("fft_2d", "np.fft.rfft2(x)", "jax", tolerance=5e-4,
         **dict.fromkeys(["right", "scipy"], "scipy.fft.rfft2(x, workers=CORES)")),
    Case("fft_3d", "np.fft.rfftn(x[:1440])", "", tolerance=5e-3,
         **dict.fromkeys(["right", "scipy"], "scipy.fft.rfftn(x[:1440], workers=CORES)")),
    Case("nanmean_0", "np.nanmean(g, 0)", "dask", **BY_TIME, numbagg="numbagg.nanmean(g, axis=0)"),
    Case("nanstd_1", "np.nanstd(g, 1)", "", numbagg="numbagg.nanstd(g, axis=1, ddof=0)"),
    Case("nanmax_2", "np.nanmax(g, 2)", "dask", numbagg="numbagg.nanmax(g, axis=2)", **EXACT),
    # One long line
    Case("sort", "np.sort(v)", "numpy", **EXACT),
    Case("argsort", "np.argsort(v[: len(v) // 8])", "numpy", floor="n / 8 / copy", **EXACT),
    Case("quantile", "np.quantile(v, [0.05, 0.5, 0.95])", "numpy", **DOUBLE),
    Case("histogram", "np.histogram(v, 100, (-5, 5))[0]", "", numba="histogram(v, 100, -5, 5)",
         **EXACT),
    Case("interp", "np.interp(v, *CURVE)", "", dask="v.map_blocks(np.interp, *CURVE)", **DOUBLE),
    Case("take_points", "v[i]", "jax", **EXACT),
    Case("unique", "np.unique(k, return_counts=True)[1]", "numpy", **EXACT),
    # Matrices
    Case("transpose", "a + a.T", **EXACT),
    Case("matmul", "a @ b", "numpy jax", floor="side**3 / 4 / flops", **DOUBLE),
    Case("tall_qr", "np.linalg.qr(t)[0]", "dask", any_sign=True, tolerance=1e-8,
         right="t @ np.linalg.inv(np.linalg.cholesky(t.T @ t)).T", floor="32 * n / flops",
         once=["dask"]),
    Case("tall_svd", "np.linalg.svd(t, full_matrices=False)[0]", "", any_sign=True, tolerance=1e-8,
         right="left_vectors(t)", floor="32 * n / flops", dask="da.linalg.svd(t)[0]",
         once=["dask"]),
    # Latency
    Case("tiny_loop", "relax(np, s)", "", sizes=["small"], jax="eager: relax(np, s)", **DOUBLE),
    Case("start_up", "script(START)", "", right="1e6", sizes=["small"], numpy=None,
         distributed="script(START_DASK)", once=["distributed"]),
    # xarray, with gaps
    Case("xr_std", "G.std('time')", "xarray", **BY_TIME),
    Case("xr_weighted", "G.weighted(np.cos(np.deg2rad(G.lat))).mean(('lat', 'lon'))", "dask"),
    Case("xr_groupby", "G.groupby('time.month').mean()", "dask xarray", **BY_TIME),
    Case("xr_anomaly", "anomaly(G)", "", dask="G.map_blocks(anomaly, template=G)", **BY_TIME),
    Case("xr_resample", "G.resample(time='7D').max()", "dask", **BY_TIME, **EXACT),
    Case("xr_rolling", "G.rolling(time=15).mean()", "dask xarray", **BY_TIME),
    Case("xr_coarsen", "G.coarsen(lat=4, lon=4).mean()", "dask"),
    Case("xr_quantile", "G.quantile([0.1, 0.5], 'time')", "", **BY_TIME,
         **dict.fromkeys(["dask", "xarray"], "G.quantile([0.1, 0.5], 'time', skipna=False)")),
    Case("xr_ffill", "G.where(G > 14).ffill('time')", "dask", **BY_TIME, **EXACT),
    Case("xr_interp", "G.interp(lon=G.lon.values[:-1:2] + 0.1)", "dask", lat=1),
    Case("xr_polyfit", "G.drop_vars('time').polyfit('time', 1).polyfit_coefficients", "",
         dask="fit_without_gaps(G.drop_vars('time'))", **BY_TIME),
    Case("xr_corr", "xr.corr(G, G.time.dt.dayofyear.astype('f4'), 'time')", "dask", tolerance=1e-4,
         **BY_TIME),
    Case("xr_apply_ufunc", "each_series(longest_spell, G)", "distributed", **BY_TIME, **EXACT),
    # Files
    writing("write_zarr", "to_zarr(G, MAPS)", ENCODE, once=["dask"],
            tensorstore="write_tensorstore(g, MAPS)", zarrs="write_zarrs(g, MAPS)"),
    writing("write_zarr_tiles", "to_zarr(G, TILES)", ENCODE, once=["skerry", "dask", "tensorstore"],
            tensorstore="write_tensorstore(g, TILES)", zarrs="write_zarrs(g, TILES)"),
    writing("write_netcdf", "to_netcdf(G)", "n / disk", "xarray"),
    writing("write_netcdf_zlib", "to_netcdf(G[:365], **ZLIB)", "n / 4 / zlib_encode", "xarray",
            right="g[:365]", h5py="write_h5py(g[:365], 'out/sst.nc')", once=["skerry", "xarray"]),
    writing("rechunk", "to_zarr(open_zarr('maps.zarr'), SERIES)", f"n / zstd_decode + {ENCODE}",
            dask="to_zarr(open_zarr('maps.zarr').chunk(time=-1, lat=24, lon=120), SERIES)",
            once=["dask"],
            tensorstore="write_tensorstore(read_tensorstore('maps.zarr'), SERIES)",
            zarrs="write_zarrs(read_zarrs('maps.zarr'), SERIES)"),
    writing("persist_zarr", "open_zarr('maps.zarr').persist()", "n / zstd_decode", "dask",
            tensorstore="read_tensorstore('maps.zarr')", zarrs="read_zarrs('maps.zarr')"),
    reading("read_zarr", "maps.zarr", "n / zstd_decode", ZARR_READERS),
    reading("read_zarr_tiles", "tiles.zarr", "n / zstd_decode", ZARR_READERS),
    reading("read_zarr_shards", "shards.zarr", "n / zstd_decode", ZARR_READERS),
    reading("read_s3", "s3://bucket/maps.zarr", "n / zstd_decode + 2 * LATENCY",
            f"tensorstore {ZARR_FALLBACK}"),
    reading("read_netcdf", "maps.nc", "n / zlib_decode", "distributed", "open_netcdf"),
    reading("read_1000_files", "days/*.nc", "n / 1.46 / zlib_decode", "distributed", "open_many",
            days=1000, once=["skerry", "distributed"]),
]
# fmt: on
CURVE = np.linspace(-5, 5, 200), np.tanh(np.linspace(-5, 5, 200))
MAPS, TILES, SERIES = (5, 240, 720), (10, 60, 120), (1460, 24, 24)  # 3.5 MB, 0.3 MB and 3.4 MB
ZLIB = {"zlib": True, "complevel": 1, "shuffle": True, "chunksizes": (1, 240, 720)}


# Inputs


def in_threads(function, *items):
    with ThreadPoolExecutor(CORES) as threads:
        return list(threads.map(function, *items))


def noise(shape, dtype="f8", finish=lambda block, rows: block):
    out = np.empty(shape, dtype)
    cuts = np.linspace(0, len(out), 257).astype(int)

    def fill(start, stop):
        rng = np.random.default_rng([start, len(out)])
        block = rng.standard_normal(out[start:stop].shape, "f4" if dtype == "f4" else "f8")
        out[start:stop] = finish(block, np.arange(start, stop))

    in_threads(fill, cuts[:-1], cuts[1:])
    return out


def make(name, size):
    (days, ny, nx), side = CUBES[size], SQUARES[size]
    count = days * ny * nx // 2
    land = np.add.outer(np.cos(np.linspace(0, 9, ny)), np.sin(np.linspace(0, 14, nx))) > 0.8

    def weather(block, day):
        return 2 * block + (15 + 5 * np.cos(day / 58.1)).astype(block.dtype)[:, None, None]

    def observed(block, day):
        return np.where(land, np.nan, np.rint(weather(block, day) * 64) / 64)

    return {
        "x": lambda: noise((days, ny, nx), "f4", weather),
        "g": lambda: noise((days, ny, nx), "f4", observed),  # a quarter is NaN. G has labels too
        "d": lambda: noise((days // 2, ny, nx), "f8", weather),
        "v": lambda: noise(count),
        "k": lambda: noise(count, "i8", lambda block, _: 1000 * block),
        "i": lambda: np.random.default_rng(0).integers(count, size=count // 8),
        "a": lambda: noise((side, side)),
        "b": lambda: noise((side, side // 8)),
        "t": lambda: noise((count // 64, 64), "f8", lambda block, _: block * 1.05 ** np.arange(64)),
        "s": lambda: noise(1000),
    }[name.lower()]()


def inputs_of(line):
    return [n for n in compile(line, "line", "eval").co_names if n in set("xgGdvkiabts")]


def labelled(cube):
    import xarray as xr

    days, ny, nx = cube.shape
    labels = xr.date_range("2021", periods=days), np.linspace(-80, 80, ny), np.arange(nx) * 360 / nx
    return xr.DataArray(cube, dict(zip(DIMS, labels)), DIMS, "sst")


def make_archives():
    import zarr

    warnings.simplefilter("ignore")
    sst = labelled(g := make("g", "large"))
    layouts = {"maps": (MAPS, None), "tiles": (TILES, None), "shards": (TILES, (20, 240, 720))}
    for name, (chunks, shards) in layouts.items():
        sst.coords.to_dataset().to_zarr(path := f"{name}.zarr", consolidated=False)
        options = {
            "chunks": chunks,
            "shards": shards,
            "dimension_names": DIMS,
            "fill_value": np.nan,
        }
        zarr.create_array(path, name="sst", data=g, **options)
        zarr.consolidate_metadata(path)
    write_h5py(g, "maps.nc")
    os.mkdir("days")
    write_h5py(g[:1], "day.nc")
    for day, chunk in enumerate(in_threads(deflated, g[:1000])):
        with h5_file(shutil.copy("day.nc", f"days/{day:04}.nc")) as file:
            file["time"][0] = day
            file["sst"].id.write_direct_chunk((0, 0, 0), chunk)
    for path in filter(Path.is_file, Path().rglob("*")):  # or the first write would wait for them
        with open(path) as file:
            os.fsync(file)


# What the lines call


def relax(np, s):
    """200 steps of four small operations, with a number read at each."""
    total = 0.0
    for _ in range(200):
        s = 0.9 * s + 0.1
        total += float(np.abs(s).max())
    return total


def script(text):
    return float(subprocess.check_output([sys.executable, "-c", text], stderr=subprocess.DEVNULL))


def left_vectors(t):
    squares, vectors = np.linalg.eigh(t.T @ t)
    return t @ (vectors / np.sqrt(squares))[:, ::-1].copy()


def anomaly(array):
    months = array.groupby("time.month")
    return (months - months.mean()).drop_vars("month")


def fit_without_gaps(array):
    """Dask would fit each series in turn, if any had a NaN."""
    fit = array.fillna(0).polyfit("time", 1, skipna=False).polyfit_coefficients
    return fit.where(array[0].notnull())


def longest_spell(series):
    ends = np.flatnonzero(np.diff(series > 18, prepend=False, append=False))
    return (ends[1::2] - ends[::2]).max(initial=0)


def each_series(function, array):
    import xarray as xr

    options = {"vectorize": True, "dask": "parallelized", "output_dtypes": [int]}
    return xr.apply_ufunc(function, array, input_core_dims=[["time"]], **options)


def daily_means(cube):
    return np.array(in_threads(lambda day: day[day == day].mean(), cube))


def quick_daily_means(cube):
    numbagg = sys.modules.get("numbagg")
    return numbagg.nanmean(cube, axis=(1, 2)) if numbagg else daily_means(cube)


def to_zarr(array, chunks):
    array.drop_encoding().to_zarr("out/sst.zarr", encoding={"sst": {"chunks": chunks}})
    return Path("out/sst.zarr/sst")


def to_netcdf(array, **encoding):
    array.to_netcdf("out/sst.nc", engine="netcdf4", encoding={"sst": encoding})
    return Path("out/sst.nc")


def read_tensorstore(path):
    import tensorstore

    place = {"driver": "file", "path": os.path.abspath(path) + "/sst"}
    if path.startswith("s3://"):
        place = {"driver": "http", "base_url": f"{os.environ['AWS_ENDPOINT_URL']}/{path[5:]}/sst"}
    context = {"http_request_concurrency": {"limit": 16 * CORES}}
    spec = {"driver": "zarr3", "kvstore": place, "context": context}
    return tensorstore.open(spec).result().read().result()


def write_tensorstore(cube, chunks):
    """Like Skerry, and unlike the other peers, it syncs what it writes."""
    import tensorstore

    grid = {"name": "regular", "configuration": {"chunk_shape": chunks}}
    codecs = [{"name": "bytes"}, {"name": "zstd", "configuration": {"level": 0}}]
    spec = {"driver": "zarr3", "kvstore": f"file://{os.getcwd()}/out/sst"}
    spec["metadata"] = {
        "chunk_grid": grid,
        "codecs": codecs,
        "data_type": "float32",
        "fill_value": 0,
    }
    array = tensorstore.open(spec, create=True, shape=cube.shape, dtype=cube.dtype).result()
    array.write(cube, can_reference_source_data_indefinitely=True).result()
    return Path("out/sst")


def read_zarrs(path):
    import zarr

    with zarr.config.set({"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"}):
        return zarr.open_array(f"{path}/sst", mode="r")[...]


def write_zarrs(cube, chunks):
    import zarr

    with zarr.config.set({"codec_pipeline.path": "zarrs.ZarrsCodecPipeline"}):
        options = {"shape": cube.shape, "dtype": cube.dtype, "fill_value": np.nan}
        zarr.create_array("out/sst", chunks=chunks, **options)[...] = cube
    return Path("out/sst")


def deflated(day):
    return zlib.compress(day.view("u1").reshape(-1, 4).T.tobytes(), 1)


def h5_file(path):
    import h5py

    return h5py.File(path, "r+")


def write_h5py(cube, path):
    """A compressed NetCDF 4 file, whose chunks are compressed by threads."""
    import netCDF4

    labelled(cube).coords.to_dataset().to_netcdf(path, engine="netcdf4")
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("sst", "f4", DIMS, fill_value=np.nan, **ZLIB)
    with h5_file(path) as file:
        for day, chunk in enumerate(in_threads(deflated, cube)):
            file["sst"].id.write_direct_chunk((day, 0, 0), chunk)
    return Path(path)


# The contenders


class Local:
    """NumPy's arrays: for NumPy, xarray with its accelerators, and the libraries with threads."""

    opening, opening_many = {"chunks": None}, {}

    def __init__(self, size):
        import scipy.fft
        import xarray as xr
        import zarr  # noqa: F401  So that no first call pays for an import.

        self.size, self.held, self.xr, self.last_asked = size, {}, xr, None
        self.compiled = functools.cache(self.function)
        self.names = globals() | {"xr": xr, "scipy": scipy}
        self.names |= {name: getattr(self, name) for name in dir(self) if name.startswith("open_")}
        for name in ("flox.xarray", "numbagg", "bottleneck"):
            with contextlib.suppress(ImportError):
                self.names[name] = importlib.import_module(name)
        self.start()

    def start(self):
        self.xr.set_options(use_bottleneck=True)

    def put(self, array, cut):
        return array

    def finish(self, result):
        return result

    def open_zarr(self, path):
        if path.startswith("s3://"):
            import obstore
            import zarr

            store = obstore.store.from_url(path, client_options={"allow_http": True})
            path = zarr.storage.ObjectStore(store, read_only=True)
        return self.xr.open_zarr(path, **self.opening).sst

    def open_netcdf(self, path):
        return self.xr.open_dataset(path, engine="netcdf4", **self.opening).sst

    def open_many(self, pattern):
        quick = {"combine": "nested", "concat_dim": "time", "join": "override", "engine": "netcdf4"}
        quick |= {"coords": "minimal", "data_vars": "minimal", "compat": "override"}
        return self.xr.open_mfdataset(pattern, **quick, **self.opening_many).sst

    def load(self, names, cut=0):
        self.held = {
            key: x for key, x in self.held.items() if key in [(n.lower(), cut) for n in names]
        }
        for key in {(name.lower(), cut) for name in names} - set(self.held):
            self.held[key] = self.finish(self.put(make(key[0], self.size), cut))
        return [labelled(self.held["g", cut]) if n == "G" else self.held[n, cut] for n in names]

    def function(self, who, line):
        function = eval(f"lambda {', '.join(inputs_of(line))}: {line}", self.names)
        return with_numba(function) if who == "numba" else function

    def prepare(self, who, line, cut):
        self.result = self.call = None
        operands = self.load(inputs_of(line.removeprefix("eager: ")), cut * isinstance(self, Dask))
        self.call = functools.partial(self.compiled(who, line), *operands)

    def turn(self, who, line, cut, least):
        """Seconds and processor seconds: the best of as many runs as fill `least` seconds."""
        self.prepare(who, line, cut)
        runs, others = [], psutil.Process().children(recursive=True)
        if self.size == "large":  # A virtual machine may have given its free pages to the host.
            in_threads(np.ones, [2**28 // CORES] * CORES)
        while not runs or sum(wall for wall, _ in runs) < least:
            self.result = None
            self.finish(None)
            shutil.rmtree("out", ignore_errors=True)
            os.mkdir("out")
            theirs, ours, start = used_by(others), time.process_time(), time.perf_counter()
            self.result = self.finish(self.call())
            wall, ours = time.perf_counter() - start, time.process_time() - ours
            runs.append((wall, ours + used_by(others) - theirs))
        for _ in range(30):  # BLAS's threads spin for a while, and would slow the next contender.
            ours = time.process_time()
            time.sleep(0.01)
            if time.process_time() - ours < 0.005:
                break
        return min(runs)

    def result_bytes(self):
        return getattr(self.result, "nbytes", 0)

    def answer(self, lat):
        result, self.result = self.result, None
        return self.sample(result, lat)

    def right(self, line, lat):
        if (line, lat) == self.last_asked:
            return self.last_right
        self.result = self.call = None
        operands = self.load(inputs_of(line))
        if lat is not None and self.size == "large":
            operands = [x[:, ROWS] for x in operands]
        with self.xr.set_options(use_flox=False, use_numbagg=False, use_bottleneck="ffill" in line):
            self.last_right = self.sample(self.function("numpy", line)(*operands), None)
        self.last_asked = (line, lat) if self.size == "large" else None
        return self.last_right

    def sample(self, x, lat):
        if isinstance(x, Path) and x.suffix == ".nc":
            with self.xr.open_dataarray(x, engine="netcdf4") as stored:
                return stored[self.points(stored.shape)].values
        if isinstance(x, Path):
            x = importlib.import_module("zarr").open_array(x, mode="r")
        x = x.data if isinstance(x, self.xr.DataArray) else x
        x = x if hasattr(x, "shape") else np.array(x)
        x = x.compute_chunk_sizes() if np.isnan(x.shape).any() else x
        if lat is not None and self.size == "large":
            x = x[(slice(None),) * (lat % x.ndim) + (ROWS,)]
        return np.array(x[self.points(x.shape)])

    def points(self, shape):
        if self.size == "small" or math.prod(shape) <= 10**6:
            return ...
        return tuple(slice(None, None, int(n / 1e5 ** (1 / len(shape))) | 1) for n in shape)

    def rest(self, size, names):
        """Drop all but the inputs that the next case needs."""
        self.result = self.call = None
        if size != self.size:
            self.size, self.held, self.last_asked = size, {}, None
        self.held = {key: x for key, x in self.held.items() if key[0] in map(str.lower, names)}
        self.finish(None)

    def close(self):
        pass


class Skerry(Local):
    opening: ClassVar = {"chunks": {}, "chunked_array_type": "skerry"}
    opening_many = opening

    def start(self):
        import skerry as sk

        self.names["sk"], self.mesh = sk, sk.Mesh(MESH, memory_limit=16 * 2**30 // CORES)

    def put(self, array, cut):
        return self.names["sk"].asarray(array)

    def finish(self, result):
        self.mesh.wait()
        return result

    def close(self):
        self.mesh.close()


class Dask(Local):
    opening: ClassVar = {"chunks": {"time": 20, "lat": -1, "lon": -1}, "chunked_array_type": "dask"}

    def start(self):
        import dask.array

        super().start()
        self.names["da"] = dask.array
        dask.config.set(scheduler="threads", num_workers=CORES)

    def put(self, array, cut):
        chunks, parts = [-1] * array.ndim, CORES if self.size == "small" else 73
        chunks[cut] = -(-array.shape[cut] // parts)
        if array.shape == (SQUARES[self.size],) * 2:
            chunks = len(array) // math.isqrt(parts)
        return self.names["da"].from_array(array, chunks, name=False).map_blocks(np.copy)

    def finish(self, result):
        return result.persist() if hasattr(result, "persist") else result


class Distributed(Dask):
    """Dask with a process for each core, for work that holds Python's lock or HDF5's."""

    opening_many, client = {"parallel": True, "chunked_array_type": "dask"}, None

    def prepare(self, who, line, cut):
        import dask
        import distributed

        if self.size == "large" and not self.client:
            dask.config.set({"distributed.worker.profile.enabled": False})
            options = {"host": "127.0.0.1", "dashboard_address": None, "silence_logs": 50}
            self.client = distributed.Client(n_workers=CORES, threads_per_worker=1, **options)
        super().prepare(who, line, cut)

    def put(self, array, cut):
        da, parts = self.names["da"], np.array_split(array, 3 * CORES, cut)
        sent = self.client.scatter([part.copy() for part in parts], direct=True, hash=False)
        return da.concatenate(
            [da.from_delayed(x, y.shape, y.dtype) for x, y in zip(sent, parts)], cut
        )

    def finish(self, result):
        if self.client and hasattr(result, "persist"):
            sys.modules["distributed"].wait(result := result.persist())
        return result

    def close(self):
        if self.client:
            self.client.shutdown()


class Jax(Local):
    def start(self):
        import jax

        jax.config.update("jax_enable_x64", True)
        self.jax, self.names["np"] = jax, jax.numpy

    def put(self, array, cut):
        return self.jax.numpy.array(array)

    def function(self, who, line):
        function = super().function(who, line.removeprefix("eager: "))
        return function if line.startswith("eager: ") else self.jax.jit(function)

    def finish(self, result):
        return self.jax.block_until_ready(result)


def with_numba(function):
    import numba

    @numba.njit(parallel=True)
    def histogram(v, bins, low, high):
        counts = np.zeros((CORES, bins + 16), np.int64)
        for part in numba.prange(CORES):
            for value in v[part * len(v) // CORES : (part + 1) * len(v) // CORES]:
                if low <= value <= high:
                    counts[part, min(bins - 1, int((value - low) * (bins / (high - low))))] += 1
        return counts.sum(0)[:bins]

    function.__globals__["histogram"] = histogram
    is_compiled = "histogram" in function.__code__.co_names
    return function if is_compiled else numba.njit(parallel=True)(function)


def used_by(processes):
    """Their processor seconds, and those of our children that have ended."""
    total = sum(os.times()[2:4])
    for process in processes:
        with contextlib.suppress(OSError):
            total += time.clock_gettime(~process.pid << 3 | 2)  # Linux's clock for a process
    return total


ENGINES = {"skerry": Skerry, "dask": Dask, "distributed": Distributed, "jax": Jax}


def serve(kind, size, pipe):
    warnings.simplefilter("ignore")
    with contextlib.closing(kind(size)) as engine:
        for method, *arguments in iter(pipe.recv, None):
            try:
                pipe.send(getattr(engine, method)(*arguments))
            except Exception as error:
                pipe.send(RuntimeError(f"{type(error).__name__}: {error}"[:200]))


class Team:
    """A process for each kind of contender. Skerry's is new for each size, for its first calls."""

    def __init__(self):
        self.size, self.members = None, {}

    def gather(self, size, contenders):
        self.size = size
        self.dismiss({Skerry})
        for kind in {Local, *(ENGINES.get(who, Local) for who in contenders)} - set(self.members):
            os.environ["XDG_CACHE_HOME"] = os.path.abspath(f"cache-{size}")
            os.environ["OPENBLAS_NUM_THREADS"] = str(CORES if kind in (Local, Jax) else 1)
            os.environ["NUMBA_NUM_THREADS"] = str(CORES if kind is Local else 1)
            # NumPy and Skerry ask for huge pages themselves. This gives them to the others too.
            os.environ["GLIBC_TUNABLES"] = f"glibc.malloc.hugetlb={int(kind is not Skerry)}"
            ours, theirs = multiprocessing.Pipe()
            self.members[kind] = ours, launch(serve, kind, size, theirs)
            theirs.close()

    def ask(self, who, *request):
        pipe, _ = self.members[ENGINES.get(who, Local)]
        pipe.send(request)
        if isinstance(reply := pipe.recv(), Exception):
            raise reply
        return reply

    def rest(self, names):
        for pipe, _ in self.members.values():
            pipe.send(("rest", self.size, names))
            pipe.recv()

    def dismiss(self, kinds):
        for pipe, process in map(self.members.pop, kinds & set(self.members)):
            with contextlib.suppress(OSError):
                pipe.send(None)
            process.join()

    def close(self):
        self.dismiss(set(self.members))


def launch(function, *arguments):
    process = multiprocessing.get_context("spawn").Process(target=function, args=arguments)
    process.start()
    return process


# An object store


class Bucket(http.server.BaseHTTPRequestHandler):
    """As much of S3 as a reader needs, over the working folder."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        time.sleep(LATENCY)
        url = urllib.parse.urlsplit(self.path)
        path = Path(urllib.parse.unquote(url.path).removeprefix("/bucket").lstrip("/"))
        query = dict(urllib.parse.parse_qsl(url.query))
        path = Path(query.get("prefix", "")) if "list-type" in query else path
        if path.is_absolute() or ".." in path.parts:
            status, body = 403, b""
        elif "list-type" in query:
            status, body = 200, self.listing(path, "delimiter" in query)
        else:
            status, body = (200, path) if path.is_file() else (404, b"")
        self.send_response(status)
        self.send_header("Content-Length", path.stat().st_size if body is path else len(body))
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2021 00:00:00 GMT")
        self.end_headers()
        if self.command == "GET" and body is path:
            with open(path, "rb") as file:
                self.connection.sendfile(file)
        elif self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET

    def listing(self, folder, is_shallow):
        paths = sorted(folder.glob("*" if is_shallow else "**/*"))
        same = '<ETag>"1"</ETag><LastModified>2021-01-01T00:00:00Z</LastModified>'
        file = "<Contents><Key>{}</Key><Size>{}</Size>" + same + "</Contents>"
        entries = [file.format(p, p.stat().st_size) for p in paths if p.is_file()]
        below = "<CommonPrefixes><Prefix>{}/</Prefix></CommonPrefixes>"
        entries += [below.format(p) for p in paths if is_shallow and p.is_dir()]
        return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()

    def log_message(self, *_):
        pass


def serve_bucket(pipe):
    http.server.ThreadingHTTPServer.request_queue_size = 1024
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)
    pipe.send(server.server_port)
    server.serve_forever()


@contextlib.contextmanager
def bucket():
    ours, theirs = multiprocessing.Pipe()
    server = launch(serve_bucket, theirs)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{ours.recv()}", AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_EC2_METADATA_DISABLED="true",
    )  # fmt: skip
    try:
        yield
    finally:
        server.terminate()


# Floors


def measure_rates():
    """Bytes or operations a second, on all the cores. A codec's bytes are the decoded ones."""
    import numcodecs

    def rate(amount, function, items):
        def once():
            start = time.perf_counter()
            in_threads(function, items)
            return time.perf_counter() - start

        return amount / min(once() for _ in range(3))

    def store(number):
        with open(f"probe-{number}", "wb") as file:
            file.write(parts[number][: len(parts[number]) // 4])
            os.fsync(file)
        os.remove(file.name)

    g, zstd, square = make("g", "large"), numcodecs.Zstd(0), noise((4096, 4096))
    parts, chunks, days = np.array_split(g.ravel(), CORES), np.split(g[:480], 96), g[:240]
    copies = in_threads(np.copy, parts)
    packed, zipped = in_threads(zstd.encode, chunks), in_threads(deflated, days)
    return {
        "read": rate(g.nbytes, lambda part: part.view("i4").max(), parts),
        "copy": rate(g.nbytes, lambda k: np.copyto(copies[k], parts[k]), range(CORES)),
        "flops": rate(2 * 4096**3, lambda x: x @ x, [square]),
        "disk": rate(g.nbytes / 4, store, range(CORES)),
        "zstd_encode": rate(2 * days.nbytes, lambda x: len(zstd.encode(x)), chunks),
        "zstd_decode": rate(
            2 * days.nbytes, lambda k: zstd.decode(packed[k], chunks[k]), range(96)
        ),
        "zlib_encode": rate(days.nbytes, deflated, days),
        "zlib_decode": rate(days.nbytes, lambda x: len(zlib.decompress(x, bufsize=2**20)), zipped),
        "zstd_share": sum(map(len, packed)) / (2 * days.nbytes),
    }


def floor_of(case, rates, written):
    n, side = 4 * math.prod(CUBES["large"]), SQUARES["large"]
    if case.floor:
        return eval(case.floor, rates | {"n": n, "side": side, "LATENCY": LATENCY})
    return max(0, n - written) / rates["read"] + written / rates["copy"]


# The table


def is_right(case, got, want):
    if case.any_sign:
        got, want = np.abs(got), np.abs(want)
    if got.shape != want.shape or not np.array_equal(np.isnan(got), np.isnan(want)):
        return False
    got, want = got[~np.isnan(want)], want[~np.isnan(want)]
    return bool((np.abs(got - want) <= case.tolerance * (np.abs(want) + np.abs(want).mean())).all())


def contest(case, team, rates):
    """After a first run each, Skerry and the closest peers take one or two more turns."""
    lines, least = case.contenders(team.size), 0.03 if team.size == "small" else 0.1
    team.rest({name for line in lines.values() for name in inputs_of(line.removeprefix("eager: "))})
    first, warm, failed, answers = {}, {}, {}, {}
    row = {"name": case.name, "size": team.size, "first": first, "warm": warm, "failed": failed}
    for who, line in lines.items():
        try:
            first[who] = team.ask(who, "turn", who, line, case.cut, 0)
            if who == "skerry" and rates:
                row["floor"] = floor_of(case, rates, team.ask(who, "result_bytes"))
            answers[who] = team.ask(who, "answer", case.lat)
        except RuntimeError as error:
            failed[who] = str(error)
    known = [
        answers[who] for who in ("numpy", "scipy") if who in answers and lines[who] == case.right
    ]
    want = known[0] if known else team.ask("numpy", "right", case.right, case.lat)
    failed |= {who: "WRONG" for who, got in answers.items() if not is_right(case, got, want)}
    once = [who for who in ("numpy", *case.once) if who in set(first) - set(failed)]
    warm |= {who: first[who] for who in once if first[who][0] > 1}
    going, start = [who for who in first if who not in failed | warm], time.perf_counter()
    for _ in range(2):
        for who in going:
            run = team.ask(who, "turn", who, lines[who], case.cut, least)
            warm[who] = min(run, warm.get(who, run))
            team.ask(who, "prepare", who, lines[who], case.cut)  # which drops the result
        best = min((warm[who][0] for who in warm if who != "skerry"), default=0)
        going = [who for who in going if who == "skerry" or warm[who][0] < 1.5 * best]
        if time.perf_counter() - start > 1.2:
            break
    if "skerry" in warm and (peers := set(warm) - {"skerry"}):
        row["peer"] = min(peers, key=warm.get)
        row["speed"] = warm[row["peer"]][0] / warm["skerry"][0]
    return row


def show(row):
    def ms(*times):
        return "".join(f"{1e3 * t:8.{int(t < 0.1)}f}" for t in times)

    text = f"{row['name']:18}{row['size']:6}"
    if "skerry" in row["warm"]:
        text += ms(row["first"]["skerry"][0], *row["warm"]["skerry"])
    if "peer" in row:
        floor = ms(row["floor"]) if "floor" in row else " " * 8
        text += f"  {row['peer']:12}{ms(*row['warm'][row['peer']])}{floor}{row['speed']:8.3g}"
    print(text, *(f" [{who}: {why}]" for who, why in row["failed"].items()), flush=True)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("names", nargs="*", default=["*"])
    parser.add_argument("--sizes", nargs="+", default=list(CUBES), choices=list(CUBES))
    parser.add_argument("--json", type=os.path.abspath, help="a file for every contender's times")
    options, rows = parser.parse_args(), []
    if unknown := [p for p in options.names if not fnmatch.filter([c.name for c in CASES], p)]:
        parser.error(f"no case is called {unknown[0]}; there are {' '.join(c.name for c in CASES)}")
    chosen = [c for c in CASES if any(fnmatch.fnmatch(c.name, p) for p in options.names)]
    os.environ.update(TQDM_DISABLE="1", JAX_PLATFORMS="cpu", PYTHONWARNINGS="ignore")
    print(
        f"{'Milliseconds':24}   first    warm     CPU  best peer       warm     CPU   floor   speed"
    )
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.chdir(folder),
        bucket(),
        contextlib.closing(Team()) as team,
    ):
        for size in options.sizes:
            if not (cases := [case for case in chosen if size in case.sizes]):
                continue
            if rates := measure_rates() if size == "large" else {}:
                print(
                    "Billions a second:", *(f"{k} {x / 1e9:.3g}" for k, x in rates.items() if x > 1)
                )
            if any("open_" in case.code for case in cases):
                launch(make_archives).join()  # first, as Skerry rereads files newer than itself
            team.gather(size, {who for case in cases for who in case.contenders(size)})
            for case in cases:
                rows.append(contest(case, team, rates))
                show(rows[-1])
                if options.json:
                    Path(options.json).write_text(json.dumps(rows))
    speeds = {f"{row['name']} {row['size']}": row["speed"] for row in rows if "speed" in row}
    worst, wrong = (
        min(speeds, key=speeds.get, default=None),
        sum("skerry" in r["failed"] for r in rows),
    )
    mean = math.exp(np.mean(np.log(list(speeds.values())))) if speeds else math.nan
    print(
        f"geometric mean {mean:.2f}, worst {speeds.get(worst, mean):.3g} ({worst}); {wrong} wrong"
    )
    return int(wrong > 0)


if __name__ == "__main__":
    sys.exit(main())
