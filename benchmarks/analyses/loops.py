"""Loops as they are written for NumPy and xarray: a slice, an assignment or a read at each turn.

    python benchmarks/analyses/loops.py [--mesh 2x4] [--turns 300] [--shape 1000x1000] [LOOP ...]

Each gives the microseconds of a turn, in its first run and in a second one on new data, beside
NumPy's. Every answer is checked against NumPy's. Older versions can run it too.
"""

import argparse
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr

import skerry as sk

Loop = Callable[[Any, int], Any]
LOOPS: dict[str, Loop] = {}


def loop(function: Loop) -> Loop:
    LOOPS[function.__name__] = function
    return function


@loop
def scale_rows(x: Any, turns: int) -> Any:
    for i in range(turns):
        x[i] = x[i] / x[i].sum()
    return x


@loop
def centre_columns(x: Any, turns: int) -> Any:
    for j in range(turns):
        x[:, j] -= x[:, j].mean()
    return x


@loop
def recurrence(x: Any, turns: int) -> Any:
    out = np.zeros_like(x)
    for t in range(1, turns + 1):
        out[t] = 0.9 * out[t - 1] + x[t]
    return out


@loop
def running_total(x: Any, turns: int) -> Any:
    total = np.zeros_like(x[0])
    for t in range(turns):
        total += x[t] ** 2
    return total


@loop
def moving_mean(x: Any, turns: int) -> Any:
    return np.stack([x[t : t + 10].mean(0) for t in range(turns)])


@loop
def row_maxima(x: Any, turns: int) -> Any:
    return [float(row.max()) for row in x[:turns]]


@loop
def read_elements(x: Any, turns: int) -> Any:
    return [float(x[i, 2 * i % len(x)]) for i in range(turns)]


@loop
def write_elements(x: Any, turns: int) -> Any:
    for i in range(turns):
        x[i, i] = i
    return x


@loop
def write_and_read(x: Any, turns: int) -> Any:
    for i in range(1, turns + 1):
        if x[i - 1, 0] > 0.5:
            x[i, :50] = 0.75 * x[i, :50]
    return x


@loop
def through_views(x: Any, turns: int) -> Any:
    inner = x[1:-1, 1:-1].T
    for j in range(turns):
        inner[j] = 0.5 * inner[j + 1]
    return x


@loop
def through_ravel(x: Any, turns: int) -> Any:
    flat = x.ravel()
    for i in range(turns):
        flat[37 * i] = i
    return x


@loop
def rows_from_numpy(x: Any, turns: int) -> Any:
    for t in range(turns):
        x[t] = np.sin(np.arange(x.shape[1]) * t)
    return x


@loop
def converge(x: Any, turns: int) -> Any:
    v, changes = x[0].copy(), []
    for _ in range(turns):
        new = 0.99 * v + 0.01
        changes.append(float(np.abs(new - v).max()))
        v = new
    return changes


@loop
def rod(x: Any, turns: int) -> Any:
    u = x[0].copy()
    for _ in range(turns):
        u[1:-1] += 0.2 * (u[2:] - 2 * u[1:-1] + u[:-2])
        u[0], u[-1] = u[1], 0
    return u


@loop
def kalman(x: Any, turns: int) -> Any:
    """A serial ensemble Kalman filter, with a member in each row. Try `--shape 40x2000`."""
    for column in np.random.default_rng(0).integers(0, x.shape[1], turns).tolist():
        seen = x[:, column]
        spread = seen - seen.mean()
        variance = spread @ spread / (len(x) - 1)
        gain = spread @ (x - x.mean(0)) / (len(x) - 1) / (variance + 0.1)
        shrink = 1 / (1 + np.sqrt(0.1 / (variance + 0.1)))
        x = x + gain * (0.5 - seen.mean()) - shrink * np.outer(spread, gain)
    return x


@loop
def one_scalar(x: Any, turns: int) -> Any:
    total = x.sum()
    return [float(total + i) for i in range(turns)]


@loop
def xr_time_means(x: Any, turns: int) -> Any:
    data = xr.DataArray(x, dims=("time", "cell"))
    return [float(data.isel(time=t).mean()) for t in range(turns)]


@loop
def xr_stations(x: Any, turns: int) -> Any:
    data = xr.DataArray(x, {"cell": np.arange(x.shape[1]) / 2}, ("time", "cell"))
    return [data.sel(cell=k / 2).values[-1] for k in range(turns)]


@loop
def xr_tendencies(x: Any, turns: int) -> Any:
    data = xr.DataArray(x, dims=("time", "cell"))
    out = xr.zeros_like(data)
    for t in range(turns):
        out[{"time": t}] = data.isel(time=t + 1) - data.isel(time=t)
    return out.data


def timed(function: Loop, x: Any, turns: int) -> tuple[float, Any]:
    start = time.perf_counter()
    result = function(x, turns)
    if is_ours := isinstance(result, sk.Array):
        result.mesh.wait()
    elapsed = time.perf_counter() - start
    return elapsed / turns * 1e6, result.to_numpy() if is_ours else result


def sizes(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split("x")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mesh", default="2x4")
    parser.add_argument("--turns", type=int, default=300)
    parser.add_argument("--shape", default="1000x1000")
    parser.add_argument("loops", nargs="*", default=list(LOOPS))
    options, rng = parser.parse_args(), np.random.default_rng()
    print(f"{'':16}{'first':>8}{'second':>8}{'NumPy':>8}")
    with sk.Mesh(sizes(options.mesh)) as mesh:
        for name in options.loops:
            figures = []
            for _ in range(2):
                x = sk.asarray(data := rng.random(sizes(options.shape)))
                mesh.wait()
                ours, result = timed(LOOPS[name], x, options.turns)
                theirs, expected = timed(LOOPS[name], data, options.turns)
                np.testing.assert_allclose(result, expected, 1e-9, 1e-12)
                figures.append(ours)
            print(f"{name:16}" + "".join(f"{x:8.0f}" for x in (*figures, theirs)), flush=True)


if __name__ == "__main__":
    main()
