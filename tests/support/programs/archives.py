"""Running the programs of `archived.py`: their helpers, on NumPy and on a mesh."""

import contextlib
import itertools
import math
import os
import random
import tempfile
from collections.abc import Callable, Iterable
from functools import lru_cache, partial
from typing import Any
from unittest import mock

import netCDF4
import numpy as np
import zarr

import skerry as sk
from skerry.api.functions.reducing import reduce_by_group
from skerry.driver.data import saving
from skerry.plan.policy import Policy
from tests.support.programs.accidents import ACCIDENTS, chunk_sizes, noted
from tests.support.programs.writing import NUMPY_ERRORS, Line, Program, execute, numpy_scope

SINKS = ("read", "to_zarr", "to_store")
_SOURCES = ("sent", "from_zarr", "from_store", "from_netcdf", "from_files", "from_columns")

Readings = list[np.ndarray]


class Trial:
    """The lines of a program that NumPy accepts, what NumPy reads, and a folder for the files."""

    def __init__(self, program: Program, folder: str) -> None:
        chunk_sizes.clear()
        self.wanted: Readings = []
        scope = numpy_scope() | numpy_helpers(self.wanted)
        self.program = program._replace(lines=tuple(runnable(program.lines, scope)))
        self.readings = [x for x in self.program.lines if x.text.partition("(")[0] in SINKS]
        self.folder, self.field_bytes = folder, next(iter(scope["sizes"]), 8)

    def run(
        self, mesh: sk.Mesh, between: Callable[[Any], Any] | None = None, sink: str | None = None
    ) -> Readings:
        """`between` is called after each line. With a `sink`, every reading is taken that way."""
        readings: Readings = []
        scope = numpy_scope() | numpy_helpers(readings) | _sources(mesh, self.folder)
        sinks = _sinks(mesh, self.folder, readings)
        scope |= {name: sinks[sink or name] for name in SINKS}
        scope |= {name: partial(accident, self.folder) for name, accident in ACCIDENTS.items()}
        scope["noisy"] = partial(_noisy, explains=sink is None)
        policy = self.program.policy
        slab = saving._MOVED_AT_ONCE if policy == Policy() else 0
        with (
            mesh.as_default(),
            mock.patch.object(mesh._program, "policy", policy),
            mock.patch.object(saving, "_MOVED_AT_ONCE", slab),
        ):
            try:
                for line in self.program.lines:
                    execute(line, scope)
                    if between:
                        between(scope)
                mesh.wait()  # which finishes a recovery while the files are still there
            finally:
                scope.clear()  # a line's lambda has it for globals, and a plan keeps that
        return [np.asarray(x) for x in readings]

    def assert_like_numpy(self, readings: Readings) -> None:
        for line, got, want in zip(self.readings, readings, self.wanted, strict=True):
            if line.error:
                slack = 1e-6 * np.abs(want[np.isfinite(want)]).max(initial=1)
                np.testing.assert_allclose(got, want, 0, slack, err_msg=line.text, strict=True)
            else:
                np.testing.assert_array_equal(got, want, err_msg=line.text, strict=True)

    def named(self, readings: Readings) -> dict[str, np.ndarray]:
        pairs = zip(self.readings, readings, strict=True)
        return {f"{k}: {line.text}": x for k, (line, x) in enumerate(pairs)}


def runnable(lines: Iterable[Line], scope: dict[str, Any]) -> list[Line]:
    """Runs the lines on NumPy, and returns those that it accepts."""
    accepted = []
    for line in lines:
        with contextlib.suppress(NameError, *NUMPY_ERRORS):
            execute(line, scope)
            accepted.append(line)
    return accepted


def numpy_helpers(readings: Readings) -> dict[str, Any]:
    sizes: list[int] = []

    def whole(seed: int, shape: tuple[int, ...]) -> np.ndarray:
        sizes.append(8 * math.prod(shape))
        return _whole(seed, shape).astype(float)

    def shuffled(seed: int, n: int, shape: tuple[int, ...]) -> np.ndarray:
        return _permutation(seed, n)[: math.prod(shape)].reshape(shape).copy()

    def grouped(x: np.ndarray, codes: np.ndarray, count: int, axis: int) -> np.ndarray:
        before = (slice(None),) * axis  # a mask of the wrong length is then an error
        return np.stack([x[(*before, codes == k)].sum(axis) for k in range(count)], axis)

    return (
        {"whole": whole, "shuffled": shuffled, "sizes": sizes, "wait": lambda: None}
        | {"grouped": grouped, "overlapped": _neighbours, "registered": np.flip}
        | {"split": lambda x, _: x.copy()}
        | dict.fromkeys((*_SOURCES, *ACCIDENTS, "noisy"), lambda x, _: x)
        | dict.fromkeys(SINKS, lambda x, key: readings.append(np.array(x[key])))
    )


@lru_cache(maxsize=16)
def _whole(seed: int, shape: tuple[int, ...]) -> np.ndarray:
    return np.random.default_rng(seed).integers(-9, 10, shape).astype(np.int8)


@lru_cache(maxsize=4)
def _permutation(seed: int, n: int) -> np.ndarray:
    return np.random.default_rng(seed).permutation(n)


def _neighbours(x: np.ndarray, axis: int) -> np.ndarray:
    return np.roll(x, 1, axis) - np.roll(x, -1, axis)


def _noisy(x: sk.Array, seed: int, explains: bool) -> sk.Array:
    """The noise is far under the tolerance, so it is checked only by its bits."""
    rng = sk.random.default_rng(seed)
    if explains:
        sk.explain(lambda y: y + rng.random(y.shape), x, show=False)
    return x + 1e-9 * rng.random(x.shape)


def _sources(mesh: sk.Mesh, folder: str) -> dict[str, Any]:
    names = (f"source{k}" for k in itertools.count())

    def placements(seed: int, x: Any) -> list[Any] | None:
        options = [sk.Replicate(), *[*map(sk.Shard, range(x.ndim))] * 4]
        return random.Random(seed).choices(options, k=mesh.ndim) if seed % 2 else None

    def zarr_of(x: np.ndarray, seed: int) -> str:
        if not os.path.exists(path := f"{folder}/{next(names)}"):
            codec = "auto" if seed % 7 == 6 else None
            zarr.create_array(path, data=x, chunks=_chunks(seed, x.shape), compressors=codec)
        return path

    def from_netcdf(x: np.ndarray, seed: int) -> sk.Array:
        if not os.path.exists(path := f"{folder}/{next(names)}"):
            with netCDF4.Dataset(path, "w") as file:
                dims = [file.createDimension(f"d{d}", n).name for d, n in enumerate(x.shape)]
                chunks = _chunks(seed, x.shape) if seed % 3 else None
                file.createVariable("v", x.dtype, dims, chunksizes=chunks)[...] = x
        return sk.open_netcdf(path, "v", decode=False, placements=placements(seed, x))

    def from_files(x: np.ndarray, seed: int) -> sk.Array:
        """Files of unequal lengths and chunks, joined."""
        rng = random.Random(seed)
        axis = rng.choice([0, rng.randrange(x.ndim)])
        cuts = sorted(rng.sample(range(1, x.shape[axis]), min(x.shape[axis] - 1, 3)))
        paths = [zarr_of(part, seed + k) for k, part in enumerate(np.split(x, cuts, axis))]
        return sk.concat([sk.open_zarr(path) for path in paths], axis=axis)

    def from_columns(x: np.ndarray, seed: int) -> sk.Array:
        """Maps that are split over time, each in several chunks."""
        if not os.path.exists(path := f"{folder}/{next(names)}"):
            chunks = noted((3, -(-x.shape[1] // (1 + seed % 3)), -(-x.shape[2] // 3)))
            zarr.create_array(path, data=x, chunks=chunks, compressors=None)
        return sk.open_zarr(path, placements=(sk.Shard(0),) * mesh.ndim)

    def from_store(x: np.ndarray, seed: int) -> sk.Array:
        sk.save(sk.asarray(x, placements=placements(seed // 2, x)), name := next(names))
        return sk.load(name, placements=placements(seed, x))

    def overlapped(x: sk.Array, axis: int) -> sk.Array:
        def neighbours(block: np.ndarray) -> np.ndarray:
            return np.roll(block, 1, axis) - np.roll(block, -1, axis)

        options = {"depth": {axis: 1}, "boundary": "periodic", "dtype": x.dtype}
        return sk.map_overlap(neighbours, x, **options)

    def registered(x: sk.Array, axis: int) -> sk.Array:
        labels = "abcdefghijklmnop"[: x.ndim]
        register = sk.register_rule(f"{labels}->{labels}", whole=labels[axis])
        return register(lambda block: np.flip(block, axis))(x)

    def grouped(x: sk.Array, codes: Any, count: int, axis: int) -> sk.Array:
        return reduce_by_group("sum", x, codes, count, axis)

    def split(x: sk.Array, axes: tuple[int, ...]) -> sk.Array:
        return x.copy().redistribute([*map(sk.Shard, np.resize(axes, mesh.ndim).tolist())])

    defined = from_netcdf, from_files, from_columns, from_store
    defined += overlapped, registered, grouped, split
    return {
        "xp": sk,
        "wait": mesh.wait,
        "sent": lambda x, seed: sk.asarray(x, placements=placements(seed, x)),
        "moved": lambda x, seed: x.redistribute(placements(seed | 1, x)),
        "mapped": lambda f, x: sk.apply_gufunc(f, "()->()", x, output_dtypes=x.dtype),
        "from_zarr": lambda x, seed: sk.open_zarr(zarr_of(x, seed), placements=placements(seed, x)),
    } | {f.__name__: f for f in defined}


def _sinks(mesh: sk.Mesh, folder: str, readings: Readings) -> dict[str, Any]:
    counter = itertools.count()

    def to_zarr(x: sk.Array, key: Any) -> None:
        with tempfile.TemporaryDirectory(dir=folder) as path:
            chunks = _chunks(next(counter), x[key].shape)
            sk.to_zarr(x[key], f"{path}/x", chunks=chunks, compressors=None)
            if not mesh.dry_run:
                readings.append(zarr.open_array(f"{path}/x", mode="r")[...])

    def to_store(x: sk.Array, key: Any) -> None:
        sk.save(x[key], "result")
        readings.append(sk.load("result").to_numpy())

    def read(x: sk.Array, key: Any) -> None:
        x = x[key].copy()  # which drops the whole, unless the program has a name for it
        readings.append(x.to_numpy())

    def read_all(x: sk.Array, key: Any) -> None:
        readings.append(x.to_numpy()[key])

    return {f.__name__: f for f in (read, read_all, to_zarr, to_store)}


def _chunks(seed: int, shape: tuple[int, ...]) -> tuple[int, ...]:
    rng = random.Random(seed)
    cuts = [rng.choice([1, 1, 2, 3]) for _ in shape]
    if shape:
        cuts[rng.randrange(len(shape))] = rng.choice([1, 4, 7])
    return noted(tuple(max(1, -(-n // k)) for n, k in zip(shape, cuts, strict=True)))
