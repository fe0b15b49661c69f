"""A use of every rule, at a size where a workspace of half a shard shows in the kernel's count.

Each is an expression over the arrays in `ARRAYS`, which have 64 MiB on each of two workers. They
favour the shapes that make workspaces large: long series, long windows and large tables.
"""

import re
from typing import Any

import numpy as np
import xarray as xr

import skerry as sk
from skerry.api.functions.taking import take_rows
from skerry.api.grouping import reduce_groups
from skerry.plan.steps import Task
from skerry.worker.spill import Spill

N = 2**24


def noise(*shape: int, seed: int = 0) -> sk.Array:
    return sk.random.default_rng(seed).random(shape)


ARRAYS = {
    "series": lambda: noise(N),
    "other": lambda: noise(N, seed=1),
    "rising": lambda: sk.arange(float(N)),
    "gappy": lambda: sk.where(noise(N) < 0.1, np.nan, noise(N, seed=1)),
    "singles": lambda: noise(N).astype("f4"),
    "labels": lambda: (noise(N) * 100).astype("i8"),
    "places": lambda: (noise(N) * N).astype("i8"),
    "mask": lambda: noise(N) < 0.5,
    "rows": lambda: noise(4, N // 4),
    "tall": lambda: noise(N // 8, 8),
    "square": lambda: noise(4096, 4096),
    "cube": lambda: noise(256, 256, 256),
    "stack": lambda: noise(2, 1500, 1500),
}

WORKLOADS = """
sk.sin(series) * other + 1
sk.sum(series)
sk.nanstd(gappy)
sk.nanvar(rows, axis=0)
sk.var(rows, axis=1)
sk.prod(rows, axis=0)
sk.argmax(series)
sk.nanargmax(gappy)
sk.argmax(rows, axis=0)
sk.cumsum(series)
sk.cumsum(rows, axis=1)
sk.cumsum(series.reshape(16, -1), axis=0)
sk.nancumsum(square, axis=0)
np.maximum.accumulate(series)
sk.diff(series, 3)
sk.gradient(series, rising)
sk.roll(series, N // 3)
sk.flip(series)
square[:4095].reshape(3, 1365, 4096).std(1)
sk.nansum(sk.concat([series, gappy]))
reduce_groups(sk.roll(square, 1500, 0).T, np.arange(4096) // 90 % 4, 4, "nanmean")
sk.cumsum(series[::-1])[::-1]
sk.median(abs(square - sk.median(square, axis=0)), axis=0)
cube - noise(8, 256, 256)[np.arange(256) // 32]
square - noise(4096, 8) @ noise(8, 4096)
sk.pad(series, N // 4, "reflect")
sk.pad(series, 5, "median")
sk.concat([series, other])
sk.stack([series, other], 1)
sk.repeat(series, 2)
sk.repeat(series, labels % 3)
sk.tile(series, 2)
series.reshape(-1, 4).T.copy()
square.redistribute([sk.Shard(1)])
sk.broadcast_to(series, (2, N))[:, None] + 1
assigned(series, np.s_[::2], other[1::2])
assigned(series, mask, 1)
assigned(series, mask, other[mask])
assigned(series, places, other)
added_at(series, places, other)
series[mask]
series[places]
square[np.r_[100:700, 0:50]]
square[:, np.arange(4096)[::-1] * 7 % 4096]
take_rows(cube, np.arange(640) * 2 // 5, 0)
sk.take_along_axis(square, (square * 4096).astype("i8"), 1)
sk.take_along_axis(rows, (rows * (N // 4)).astype("i8"), 1)
sk.nonzero(mask)
sk.argwhere(cube < 0.5)
sk.sort(series)
sk.sort(singles, descending=True)
sk.sort(rows, axis=1)
sk.sort(square, axis=0)
sk.argsort(series)
sk.argsort(rows, axis=1)
sk.unique(series)
sk.unique(labels, return_counts=True, return_inverse=True)
sk.isin(places, places[::2])
sk.searchsorted(rising, other * N)
sk.interp(other[: N // 16] * N, rising, series)
sk.digitize(series, np.linspace(0, 1, 50))
sk.bincount(labels)
sk.bincount(places)
sk.bincount(places // 4, series)
sk.histogram(series, 1000)
sk.histogram(series, N // 4, (0, 1))
sk.histogram2d(series, other, 1500, [(0, 1)] * 2)
sk.median(series)
sk.nanquantile(gappy, np.linspace(0, 1, 1000))
sk.median(rows, axis=1)
sk.quantile(rows, np.linspace(0, 1, 5), axis=0)
sk.quantile(tall, np.linspace(0, 1, 16), axis=1)
sk.quantile(rows, 0.3, axis=1, weights=rows[0], method="inverted_cdf")
sk.nanquantile(rows.astype("f4"), 0.3, axis=1, weights=rows[0], method="inverted_cdf")
windows(series, N // 16).sum(-1)
windows(series, N // 16 - 1).max(-1)
np.nanmean(windows(gappy, N // 16 - 1), -1)
np.nanstd(windows(gappy.astype("f4"), N // 16 - 1), -1)
windows(cube, (40, 40, 40)).mean((-3, -2, -1))
np.nanvar(windows(gappy, 20), -1)
sk.median(windows(series[: N // 4], 9), -1)
sk.convolve(series, np.ones(9))
sk.convolve(series[: N // 128], other[: N // 512], "valid")
sk.map_overlap(lambda a: a + 1, cube, depth=12, dtype="f8")
sk.map_overlap(lambda a, b: a + b, series, other, depth=N // 32, dtype="f8")
sk.map_overlap(lambda a: a + 1, series.rechunk(N // 4), depth=5, dtype="f8")
sk.map_blocks(lambda a: a + 1, series.rechunk(N // 4), dtype="f8")
sk.apply_gufunc(lambda a: a + 1, "(n)->(n)", rows, output_dtypes="f8")
sk.apply_along_axis(np.cumsum, 1, rows)
doubled_lines(rows)
reduce_groups(series, labels, 100, "sum")
reduce_groups(gappy, places // 4, N // 4, "nanmean")
reduce_groups(rows.T, np.arange(4) // 2, 2, "max")
reduce_groups(square.T, np.arange(4096) // 3, 1366, "std")
sk.fft.fft(series[: N // 2])
sk.fft.rfft(rows)
sk.fft.irfft(rows[:, :1_000_004])
sk.fft.fft2(square[:2048])
square[:1024] @ square[:, :1024]
tall.T @ tall
tall @ sk.ones((8, 8))
series @ other
sk.outer(series[:4096], other[:4096])
labels.reshape(-1, 8) @ sk.ones((8, 4), "i8")
singles.reshape(-1, 8).T @ tall
sk.einsum("ij,ij->j", tall, tall)
sk.diagonal(square)
sk.triu(square)
sk.cov(tall.T)
sk.linalg.norm(series)
sk.linalg.qr(tall)
sk.linalg.svd(tall, full_matrices=False)
sk.linalg.lstsq(tall, series[: N // 8])
sk.polyfit(rising, series, 2)
sk.linalg.inv(stack)
sk.linalg.det(stack)
sk.linalg.solve(stack, stack)
sk.linalg.qr(stack)
sk.random.default_rng(0).gamma(series + 0.5)
sk.random.default_rng(0).permutation(series)
sk.random.default_rng(0).choice(N, N // 2, p=series / series.sum())
sk.linspace(0, 1, N)
sk.unwrap(series)
sk.trapezoid(series, rising)
cube[tuple(np.random.default_rng(0).integers(0, 256, (3, N // 64)))]
sk.scipy.sparse.diags_array([1.0, 2], offsets=[-N // 4, 0], shape=(N, N)) @ series
sk.scipy.ndimage.gaussian_filter(cube, 2, mode="wrap")
sk.scipy.ndimage.label(cube < 0.3)[0]
sk.scipy.signal.hilbert(rows)
labelled(gappy).ffill("t").data
labelled(gappy.astype("f4")).bfill("t", 1000).data
labelled(gappy).interp(t=np.arange(N // 8) * 1.5).data
labelled(gappy).groupby("g").first().data
labelled(gappy.astype("f4")).groupby("g").last().data
labelled(gappy).groupby("g").median().data
labelled(gappy).groupby("g").mean().data
labelled(gappy).coarsen(t=4).mean().data
xr.corr(labelled(gappy), labelled(other), "y").data
sk.linalg.cholesky(square + 4096 * sk.eye(4096))
sk.linalg.solve(square, square[0])
sk.linalg.inv(square)
sk.linalg.slogdet(square)
sk.linalg.eigh(square[:2900, :2900])
sk.linalg.svd(square[:, :200])
sk.linalg.qr(square[:, :200], "complete")
""".strip().splitlines()


def assigned(x: sk.Array, key: Any, values: Any) -> sk.Array:
    x[key] = values
    return x


def added_at(x: sk.Array, key: Any, values: Any) -> sk.Array:
    np.add.at(x, key, values)
    return x


def labelled(x: sk.Array) -> xr.DataArray:
    """Four long series, with groups."""
    steps = np.arange(N // 4)
    return xr.DataArray(x.reshape(4, -1), {"t": steps, "g": ("t", steps % 3)}, ("y", "t"))


def doubled_lines(x: sk.Array) -> sk.Array:
    return sk.register_rule("in->in", whole="n")(lambda a: a * 2)(x)


def stop_the_pager(mesh: sk.Mesh) -> None:
    """On a busy machine, that thread may not run during one long call of NumPy's."""

    def stop(*_: object) -> None:  # It is sent by value, so workers import nothing for it.
        Spill._page_out = lambda *_: None

    mesh._program.tell(Task(stop))


def scope_for(workload: str) -> dict[str, Any]:
    """The names that a workload uses. Its arrays are new, and have not been computed."""
    arrays = {x: ARRAYS[x]() for x in ARRAYS.keys() & set(re.findall(r"\w+", workload))}
    windows = np.lib.stride_tricks.sliding_window_view
    inner = {"reduce_groups": reduce_groups, "take_rows": take_rows}
    return globals() | {"windows": windows} | inner | arrays
