"""Does any cost grow faster than the work? Calls that take many operands, keys or steps.

    python benchmarks/analyses/growth.py [--mesh 2] [--count 200] [CASE ...]

Each is timed with `count` of them, and with ten times as many. It gives the processor time of the
driver and the workers for each one, and the ratio of the two, which should be about 1 or less.
Every answer is checked against NumPy's. Older versions can run it too.
"""

import argparse
import functools
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import skerry as sk

SHAPE = 20, 400
WORST = 3.0  # A ratio above this fails. A larger exchange takes more rounds, up to about 32.


def assigned(xp: Any, parts: list[Any]) -> Any:
    out = xp.zeros((len(parts), *SHAPE))
    for k, part in enumerate(parts):
        out[k] = part
    return out


def labelled(parts: list[Any]) -> list[xr.DataArray]:
    return [xr.DataArray(x, {"day": k}, ("y", "x")) for k, x in enumerate(parts)]


def variables(parts: list[Any]) -> xr.Dataset:
    return xr.Dataset({f"v{k}": (("y", "x"), x) for k, x in enumerate(parts)})


def pairs(parts: list[Any]) -> list[list[Any]]:
    return [parts[k : k + 2] for k in range(0, len(parts) - 1, 2)]


def spaced(parts: list[Any]) -> np.ndarray:
    return np.linspace(0.001, 0.999, len(parts))


def picks(parts: list[Any]) -> np.ndarray:
    return np.arange(len(parts)) * 7 % SHAPE[1]


# Each is given the namespace and a list of arrays. Some use only the first, and the list's length.
CASES: dict[str, Callable[[Any, list[Any]], Any]] = {
    "stack": lambda xp, p: np.stack(p),
    "stack_last": lambda xp, p: np.stack(p, -1),
    "concat": lambda xp, p: np.concatenate(p),
    "hstack": lambda xp, p: np.hstack(p),
    "concat_flat": lambda xp, p: np.concatenate(p, None),
    "block": lambda xp, p: np.block(pairs(p)),
    "asarray": lambda xp, p: xp.asarray(p),
    "stack_of_means": lambda xp, p: np.stack([x.mean() for x in p]),
    "mean_of_stack": lambda xp, p: np.stack(p).mean(0),
    "unstack": lambda xp, p: [x + 1 for x in xp.unstack(xp.ones((len(p), *SHAPE)))],
    "split": lambda xp, p: [x.sum() for x in np.split(xp.ones((len(p), *SHAPE)), len(p))],
    "broadcast_arrays": lambda xp, p: np.broadcast_arrays(*p),
    "atleast_3d": lambda xp, p: np.atleast_3d(*p),
    "sum": lambda xp, p: sum(p),
    "maximum": lambda xp, p: functools.reduce(np.maximum, p),
    "select": lambda xp, p: np.select([x > 0.99 for x in p], p),
    "products": lambda xp, p: functools.reduce(lambda a, b: a @ b[:, :20] / 10, p[1:], p[0].T),
    "assign": assigned,
    "take": lambda xp, p: p[0][:, picks(p)],
    "delete": lambda xp, p: np.delete(p[0].ravel(), np.arange(len(p)) * 3),
    "insert": lambda xp, p: np.insert(p[0], picks(p), 0.0, axis=1),
    "repeat": lambda xp, p: np.repeat(p[0], len(p), axis=0),
    "tile": lambda xp, p: np.tile(p[0], (len(p), 1)),
    "pad_wrap": lambda xp, p: np.pad(p[0], [(0, 20 * len(p)), (0, 0)], "wrap"),
    "diff": lambda xp, p: np.diff(xp.ones(100_000), len(p)),
    "quantile": lambda xp, p: np.quantile(p[0], spaced(p)),
    "histogram": lambda xp, p: np.histogram(p[0], spaced(p))[0],
    "polyval": lambda xp, p: np.polyval(spaced(p), p[0]),
    "reduceat": lambda xp, p: np.add.reduceat(p[0].ravel(), np.arange(len(p))),
    "xarray_concat": lambda xp, p: xr.concat(labelled(p), "day").data,
    "xarray_to_array": lambda xp, p: variables(p).to_dataarray().data,
    "xarray_means": lambda xp, p: [x.data for x in variables(p).mean("y").values()],
}


def processor_seconds(mesh: sk.Mesh) -> float:
    threads = (x for w in mesh.workers for x in Path(f"/proc/{w.pid}/task").glob("*/schedstat"))
    return time.process_time() + sum(int(x.read_text().split()[0]) for x in threads) / 1e9


def seconds_each(mesh: sk.Mesh, name: str, count: int) -> float:
    data = np.random.default_rng(count).random((count, *SHAPE))
    whole = sk.asarray(data, placements=[sk.Shard(2)] * len(mesh.shape))
    parts = [x + 0 for x in whole]
    mesh.wait()
    began = processor_seconds(mesh)
    found = CASES[name](sk, parts)
    mesh.wait()
    taken = processor_seconds(mesh) - began
    wanted = CASES[name](np, list(data))
    if isinstance(found, (list, tuple)):
        found, wanted = sk.stack(found), np.stack(wanted)
    np.testing.assert_allclose(found.to_numpy(), wanted, rtol=1e-9, atol=1e-12)
    return taken / count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="CASE")
    parser.add_argument("--mesh", default="2")
    parser.add_argument("--count", type=int, default=200)
    options, failed = parser.parse_args(), 0
    print(f"{'case':18} {'us each':>9} {'at 10x':>9} {'ratio':>6}")
    for name in options.cases:
        with sk.Mesh(tuple(map(int, options.mesh.split("x")))) as mesh:
            counts = 10, options.count, 10 * options.count  # The first pays for imports.
            _, few, many = (1e6 * seconds_each(mesh, name, count) for count in counts)
        failed += (is_slow := many > WORST * few)
        print(f"{name:18} {few:9.0f} {many:9.0f} {many / few:6.2f}{' FAIL' * is_slow}", flush=True)
    return bool(failed)


if __name__ == "__main__":
    raise SystemExit(main())
