"""Six whole analyses of about 2 GB in plain NumPy, fused, with `fuse=False` and on Dask's threads.

    python benchmarks/analyses/whole_analyses.py [--scale 1] [--mesh 4x8] [--keep FOLDER] [NAME ...]

Each line has the seconds of a first and of a warm run, from inputs in memory to results in memory.
Every analysis is checked against NumPy at a small size, and a sample of each result against Dask's
at full size. "Moved" is in inputs, for each change between time and space if there are several.
"""

import argparse
import math
import os
import pickle
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
import dask.array as da
import numpy as np

import skerry as sk

ANALYSES = {}
CHUNK_BYTES = 16 * 2**20


def analysis(shape, *fields, changes=1):
    """Each field is a dtype and the range of its values. The first dimension follows the scale."""

    def register(function):
        ANALYSES[function.__name__] = function, shape, fields, changes
        return function

    return register


def whole_along(x, *axes):
    """Dask has to be told which axes the next lines need whole."""
    if not isinstance(x, da.Array):
        return x
    chunks = {axis: -1 if axis in axes else "auto" for axis in range(x.ndim)}
    return x.rechunk(chunks, block_size_limit=CHUNK_BYTES)


def stepped(step, fields, count):
    """Dask gets `map_overlap`, as its `roll` would cut the chunks up further at every step."""
    if not isinstance(fields[0], da.Array):
        for _ in range(count):
            fields = step(*fields)
        return fields
    state = da.stack(fields).rechunk({0: -1})
    for _ in range(count):
        state = state.map_overlap(
            lambda block: np.stack(step(*block)), {1: 1}, "periodic", meta=state._meta
        )
    return tuple(state)


@analysis((480, 512, 512), ("f4", 5, 42), ("f4", 0, 12), ("f4", -9, 9), ("f4", -9, 9))
def heat_stress(air, dryness, u, v):
    """Apparent temperature from four fields, and the days and spells in which it is dangerous."""
    dew = air - dryness
    vapour = 6.105 * np.exp(17.27 * dew / (237.7 + dew))
    wind = np.sqrt(u**2 + v**2)
    felt = air + 0.33 * vapour - 0.7 * wind - 4
    hot = felt > 35
    days = hot.sum(axis=0)
    spells = (hot[2:] & hot[1:-1] & hot[:-2]).sum(axis=0)
    excess = np.where(hot, felt - 35, 0).sum(axis=0) / np.maximum(days, 1)
    return days, spells, excess, felt.max(axis=0), (hot & (wind < 2)).mean(axis=(1, 2))


@analysis((96, 2048, 2048), ("i2", 200, 3000), ("i2", 1000, 6000), ("u1", 0, 255))
def greenness(red, infrared, flags):
    """Satellite scenes as integers with bits for clouds: a composite, its date, and a trend."""
    clear = ((flags & 3) != 3) & ((flags >> 5) != 7)
    index = (infrared - red).astype("f4") / (infrared + red).astype("f4")
    seen = np.maximum(clear.sum(axis=0), 1).astype("f4")
    mean = np.where(clear, index, 0).sum(axis=0) / seen
    years = np.linspace(-1, 1, len(red), dtype="f4")[:, None, None]
    trend = np.where(clear, (index - mean) * years, 0).sum(axis=0) / seen
    packed = np.where(clear, index * 10_000, -10_000).astype("i2")
    return mean, trend, packed.max(axis=0), packed.argmax(axis=0), (packed > 5000).sum(axis=(1, 2))


@analysis((128, 16, 160, 192), ("f8", 2, 25), ("f8", -1, 1), ("f8", -1, 1), ("f8", 33, 36))
def ocean_eddies(heat, u, v, salt):
    """Eddy fluxes, energy, vorticity and stability on levels, with a mask for land."""
    sea = np.add.outer(np.arange(heat.shape[2]), np.arange(heat.shape[3])) % 11 > 2
    density = 1027 - 0.17 * (heat - 10) - 0.005 * (heat - 10) ** 2 + 0.78 * (salt - 35)
    eddy_heat, eddy_u, eddy_v = (x - x.mean(axis=0) for x in (heat, u, v))
    energy = np.where(sea, 0.5 * (eddy_u**2 + eddy_v**2), 0).mean(axis=0)
    transport = np.where(sea, density * eddy_v * eddy_heat, 0).sum(axis=(1, 3))
    curl = (v[..., 1:, 1:] - v[..., 1:, :-1]) - (u[..., 1:, 1:] - u[..., :-1, 1:])
    unstable = (density[:, 1:] < density[:, :-1]) & sea
    return energy, transport, (curl**2).mean(axis=(2, 3)), unstable.mean(axis=0)


def _grow(food, plants, grazers, waste):
    def mixed(x):
        around = np.roll(x, 1, 0) + np.roll(x, -1, 0) + np.roll(x, 1, 1) + np.roll(x, -1, 1)
        return x + 0.1 * (around - 4 * x)

    uptake = 0.08 * plants * food / (0.5 + food)
    grazing = np.where(plants > 0.05, 0.05 * grazers * (plants - 0.05), 0)
    deaths, decay = 0.02 * grazers**2, 0.03 * waste
    return (
        mixed(food) - uptake + decay,
        mixed(plants) + uptake - grazing,
        mixed(grazers) + 0.7 * grazing - deaths,
        waste + 0.3 * grazing + deaths - decay,
    )


@analysis((8192, 8192), *[("f4", 0.1, 1)] * 4)
def plankton(*fields):
    """Thirty steps of a model with four fields. Two generations of them make the 2 GB."""
    return stepped(_grow, fields, 30)


@analysis((256, 512, 2048), ("f4", -1, 1), ("f4", -1, 1))
def coherence(pressure, velocity):
    """Welch's spectra of two instruments, leaving out the segments in which one was clipped."""
    window = np.hanning(pressure.shape[-1]).astype("f4")
    good = (np.abs(pressure).max(axis=-1) < 0.9999)[..., None]
    a, b = (
        np.fft.rfft((x - x.mean(axis=-1, keepdims=True)) * window, axis=-1)
        for x in (pressure, velocity + 0.5 * pressure)
    )
    power_a, power_b = (np.where(good, x.real**2 + x.imag**2, 0).sum(axis=1) for x in (a, b))
    cross = np.where(good, a * np.conj(b), 0).sum(axis=1)
    return power_a, power_b, np.abs(cross) ** 2 / (power_a * power_b)


@analysis((2048, 512, 512), ("f4", 0, 30), changes=4)
def time_and_space(x):
    """From maps to series, to maps, to series and to maps, with several results at each."""
    x = whole_along(x, 0)
    normal = np.median(x, axis=0)
    anomaly = x - normal
    deficit = np.cumsum(anomaly, axis=0).min(axis=0)

    anomaly = whole_along(anomaly, 1, 2)
    ky, kx = np.fft.fftfreq(x.shape[1])[:, None], np.fft.rfftfreq(x.shape[2])
    waves = np.fft.rfft2(anomaly)
    power = np.abs(waves).mean(axis=1)
    smooth = np.fft.irfft2(waves * np.exp(-20 * (ky**2 + kx**2)).astype("f4"))
    peaks = smooth.max(axis=(1, 2))

    smooth = whole_along(smooth, 0)
    periods = np.fft.rfft(smooth, axis=0)
    strongest = np.abs(periods).max(axis=0)
    low_pass = (np.fft.rfftfreq(len(x)) < 0.1)[:, None, None]
    slow = np.fft.irfft(periods * low_pass, axis=0)
    spread = slow.std(axis=0)

    slow = whole_along(slow, 1, 2)
    middle = np.median(slow, axis=(1, 2))
    scales = np.abs(np.fft.rfft2(slow)).mean(axis=1)
    return normal, deficit, power, peaks, strongest, spread, middle, scales


def generate(shape, fields):
    arrays = [np.empty(shape, dtype) for dtype, _, _ in fields]
    rows = math.ceil(shape[0] / 64)

    def fill(first):
        rng = np.random.default_rng(first)
        for array, (_, low, high) in zip(arrays, fields):
            slab = array[first : first + rows]
            slab[...] = low + (high - low) * rng.random(slab.shape, "f4")

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        list(threads.map(fill, range(0, shape[0], rows)))
    return arrays


def samples(results):
    thinned = (x[tuple(slice(None, None, n // 64 | 1) for n in x.shape)] for x in results)
    return [x.to_numpy() if hasattr(x, "to_numpy") else np.asarray(x) for x in thinned]


def agree(ours, theirs):
    """Sums of float32 in different orders agree to about four digits of the largest."""
    return all(
        x.shape == y.shape and np.allclose(x, y, 0, 2e-4 * np.abs(y).max() * (y.dtype.kind == "f"))
        for x, y in zip(ours, theirs, strict=True)
    )


def on_dask(function, arrays):
    rows = max(1, CHUNK_BYTES // max(x[0].nbytes for x in arrays))
    chunks = (rows, *arrays[0].shape[1:])
    if rows < 4:  # chunks so thin would make every sum over time as large as the input
        chunks = (-1, "auto", *arrays[0].shape[2:])
    with dask.config.set({"array.chunk-size": CHUNK_BYTES}):
        chunks = da.empty_like(max(arrays, key=lambda x: x.nbytes), chunks=chunks).chunks
    operands, times = dask.persist(*(da.from_array(x, chunks, name=False) for x in arrays)), []
    for _ in range(2):
        results = None
        start = time.perf_counter()
        results = dask.persist(*function(*operands), scheduler="threads")
        times.append(time.perf_counter() - start)
    return times, samples(results)


def on_skerry(function, arrays, small, mesh_shape, fuse):
    """On a new mesh, so that the first run is a first. The small check comes after it."""
    with sk.Mesh(mesh_shape, fuse=fuse) as mesh:
        operands, times = [sk.asarray(x) for x in arrays], []
        for _ in range(2):
            results = None
            before = np.sum(mesh.stats().bytes_moved)
            mesh.wait()
            start = time.perf_counter()
            results = function(*operands)
            mesh.wait()
            times.append(time.perf_counter() - start)
        moved = np.sum(mesh.stats().bytes_moved) - before
        ours = [x.to_numpy() for x in function(*map(sk.asarray, small))]
        return times, moved, samples(results), agree(ours, function(*small))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(ANALYSES))
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--mesh", default="4x8")
    parser.add_argument("--keep", type=Path, help="keep Dask's times and answers here, or use them")
    sides = ["fused", "unfused"]
    parser.add_argument("--sides", nargs="*", default=sides, choices=sides)
    options = parser.parse_args()
    mesh_shape, all_right = tuple(map(int, options.mesh.split("x"))), True
    for name in options.names:
        function, shape, fields, changes = ANALYSES[name]
        arrays = generate((2 * max(4, int(shape[0] * options.scale / 2)), *shape[1:]), fields)
        small = generate([min(n, 40) for n in shape], fields)
        kept = options.keep and options.keep / f"{name}-{options.scale}.pickle"
        if kept and kept.exists():
            times, answers = pickle.loads(kept.read_bytes())
        else:
            times, answers = on_dask(function, arrays)
        if kept:
            kept.parent.mkdir(exist_ok=True)
            kept.write_bytes(pickle.dumps((times, answers)))
        line = f"{name:14} Dask {times[0]:.2f} {times[1]:.2f}"
        for side in options.sides:
            times, moved, ours, as_numpy = on_skerry(
                function, arrays, small, mesh_shape, side == "fused"
            )
            moved /= changes * sum(x.nbytes for x in arrays)
            line += f" | {side} {times[0]:.2f} {times[1]:.2f} moved {moved:.2f}"
            for peer, right in (("NumPy", as_numpy), ("Dask", agree(ours, answers))):
                line += "" if right else f" DIFFERS from {peer}"
                all_right &= right
        print(line, flush=True)
    return not all_right


if __name__ == "__main__":
    sys.exit(main())
