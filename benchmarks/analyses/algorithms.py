"""Data-dependent operations against NumPy in one process. Every answer is checked.

python benchmarks/analyses/algorithms.py --gib 1 --mesh 4x8 [name ...]
"""

import argparse
import sys
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

import skerry as sk
from skerry.units import GiB

sys.path.append(str(Path(__file__).resolve().parents[1]))
from footprint import Footprint, shard_bytes

STEPS, COLUMNS = 730, 720  # two years of daily maps


def assign(xp: Any, d: Any) -> Any:
    out = xp.zeros_like(d.line)
    out[d.index] = d.line
    return out


def by_month(xp: Any, d: Any) -> Any:
    return xp.stack([d.maps[np.flatnonzero(d.month == m)].mean(0) for m in range(12)])


OPERATIONS: dict[str, Callable[[Any, Any], Any]] = {
    "sort": lambda xp, d: xp.sort(d.line),
    "sort labels": lambda xp, d: xp.sort(d.labels),
    "argsort": lambda xp, d: xp.argsort(d.line, stable=True),
    "sort time": lambda xp, d: xp.sort(d.maps, axis=0),
    "unique": lambda xp, d: xp.unique(d.index),
    "unique labels": lambda xp, d: xp.unique(d.labels, return_counts=True)[1],
    "median": lambda xp, d: xp.median(d.line),
    "nanpercentile": lambda xp, d: xp.nanpercentile(d.maps, [10, 50, 90], axis=0),
    "take": lambda xp, d: d.line[d.index],
    "take skewed": lambda xp, d: d.line[d.skewed],
    "take months": by_month,
    "take columns": lambda xp, d: d.maps[:, :, np.arange(COLUMNS) * 7 % COLUMNS],
    "take ocean": lambda xp, d: d.maps[:, ~xp.isnan(d.maps[0])],
    "assign": assign,
    "mask": lambda xp, d: d.maps[d.maps > 0],
    "nonzero": lambda xp, d: xp.nonzero(d.maps > 1)[1],
    "searchsorted": lambda xp, d: xp.searchsorted(d.table, d.line[: d.line.size // 8]),
    "digitize": lambda xp, d: xp.digitize(d.line, np.linspace(-3, 3, 50)),
    "isin": lambda xp, d: xp.isin(d.labels, np.arange(0, 1000, 7)),
    "histogram": lambda xp, d: xp.histogram(d.line, 100, (-4, 4))[0],
    "histogram2d": lambda xp, d: xp.histogram2d(d.line, d.labels, 50)[0],
    "bincount": lambda xp, d: xp.bincount(d.labels, d.line),
}


def make(nbytes: int, seed: int) -> dict[str, np.ndarray]:
    rng, rows = np.random.default_rng(seed), nbytes // (8 * STEPS * COLUMNS)
    line = rng.standard_normal(STEPS * rows * COLUMNS)
    maps = line.reshape(STEPS, rows, COLUMNS).copy()
    maps[:, rng.random((rows, COLUMNS)) < 0.3] = np.nan  # land
    maps[rng.random(maps.shape, np.float32) < 0.05] = np.nan  # cloud
    index = rng.integers(line.size, size=line.size)
    labels = (1000 * rng.random(line.size) ** 4).astype(np.int64)
    table = np.sort(rng.standard_normal(line.size))
    skewed = np.where(labels < 500, labels, index)  # five in six go to one worker
    return dict(line=line, maps=maps, index=index, labels=labels, table=table, skewed=skewed)  # noqa: C408


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(OPERATIONS))
    parser.add_argument("--gib", type=float, default=1.0)
    parser.add_argument("--mesh", default="4x8")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    month, data = np.arange(STEPS) // 30 % 12, make(int(options.gib * GiB), options.seed)
    with sk.Mesh(tuple(map(int, options.mesh.split("x")))) as mesh:
        by_step = [sk.Shard(0)] * mesh.ndim
        ours = {name: sk.asarray(x, placements=by_step) for name, x in data.items()}
        print("operation      NumPy s  Skerry s: median (range)  added shards")
        for name in options.names:
            start = time.perf_counter()
            want = OPERATIONS[name](np, SimpleNamespace(**data, month=month))
            theirs, costs = time.perf_counter() - start, []
            for _ in range(3):
                got = None
                with Footprint(mesh) as cost:
                    got = OPERATIONS[name](sk, SimpleNamespace(**ours, month=month))
                costs.append(cost)
            got = got.to_numpy()
            if not np.array_equal(got, want, equal_nan=True):
                assert name in ("take months", "bincount"), name  # only sums may be rounded
                np.testing.assert_allclose(got, want, rtol=1e-9, atol=1e-9)
            low, middle, high = sorted(cost.seconds for cost in costs)
            added = max(cost.added for cost in costs) / shard_bytes(ours["line"])
            print(f"{name:14}{theirs:7.2f} {middle:7.3f} ({low:.3f}-{high:.3f}) {added:5.2f}")


if __name__ == "__main__":
    main()
