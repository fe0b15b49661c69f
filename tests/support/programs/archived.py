"""Programs over arrays from files, at the default thresholds and under a sweep of memory limits.

Their arrays hold small whole numbers, so sums are exact in any order. NumPy can then run a whole
program alone, and the mesh is read only where the program says, which leaves its work pending.
"""

import contextlib
import itertools
import math
import os
import random
import signal
import tempfile
from collections.abc import Iterator
from typing import Any
from unittest import mock

import numpy as np
import zarr

import skerry as sk
from skerry.layout.tiles import TILE
from skerry.plan.policy import Policy
from tests.support.programs.running import assert_same_bits
from tests.support.programs.writing import (
    NUMPY_ERRORS,
    Draw,
    Line,
    NoFit,
    Program,
    execute,
    numpy_scope,
)

_EXACT = 2**24  # the product of two such numbers is exact, and so is the sum of any array of them
_LARGEST_CHUNK = 300_000  # decoding a larger one could pass a limit by more than is allowed
_LIMITS = (0.1, 0.6, 1.2, 1.7, 2.2, 2.7, 3.3, 4.5)  # in shards of the first array


class Archive(Draw):
    def __init__(self, seed: int, big: bool) -> None:
        super().__init__(seed, big)
        self.scope |= _numpy_helpers([])
        least, most = (10 * TILE, 50 * TILE) if big else (100, 20_000)
        lengths = [1, 1, 2, 2, 3, 5, 12, 24, 37, 50, 128, *[180, 360, 1000, 9000] * big]
        self.grid: tuple[int, ...] = ()
        while not least <= math.prod(self.grid) <= most:
            self.grid = tuple(self.choices(lengths, k=self.choice([2, 3, 3, 4, 4])))
        self.most = 3 * most

    def source(self, values: str) -> str:
        origin = self.choice(["sent", "sent", "from_zarr", "from_zarr", "from_store"])
        return f"{origin}({values}, {self.randrange(10**6)})"

    def field(self, shape: tuple[int, ...]) -> str:
        return self.source(f"whole({self.randrange(10**6)}, {shape})")

    def shape_of(self, text: str) -> tuple[int, ...]:
        return eval(text, self.scope).shape

    def thin(self, shape: tuple[int, ...]) -> str:
        """A basic index that most often keeps one plane, or a few."""
        items = []
        for n in shape:
            at = self.randrange(n)
            sides = [at, at, 0, -1, f"{at}:{at + 1}", "-1:", f"{at}:{at + 7}", f"{at}:", "::-1"]
            items.append(str(self.choice([*sides, f"{at}::3"])) if self.random() < 0.45 else ":")
        return ", ".join([*items, "..."])

    def subject(self) -> str:
        """An array, or one plane of it. A line mentions it more than once."""
        x = self.array("f", ndim=1)
        if self[x].ndim == 1 or self.random() < 0.6:
            return x
        axis = self.choice([0, self.randrange(self[x].ndim)])
        return f"{x}[{':, ' * axis}{self.choice([0, -1, self.randrange(self[x].shape[axis])])}]"

    def term(self, x: str) -> str:
        shape = self.shape_of(x)
        axis, order = self.randrange(len(shape)), self.sample(range(len(shape)), len(shape))
        at, n, k = ":, " * axis, shape[axis], self.choice([1, 1, 1, 2, 3])
        alike = [name for name in self.arrays if self[name].shape == shape]
        y = self.choice([x, f"(2 * {x})", f"({x} - 1)", *alike])
        widths = [(k, self.randint(0, k)) if d == axis else (0, 0) for d in range(len(shape))]
        factor = self.choice([d for d in range(1, 65) if not n % d])
        ends = [f"{x}[{at}-{k}:]", f"{y}[{at}:{self.choice(['', -k, k])}]"]
        if self.random() < 0.5:
            ends = [f"{x}[{at}{self.choice(['', k, n // 3])}:]", f"{y}[{at}:{k}]"]
        weights = f"xp.asarray(whole(1, {(shape[-1], self.choice([1, 3, 40]))}))"
        return self.choice(
            [
                *[f"xp.concat([{', '.join(ends)}], axis={axis})"] * 2,
                f"xp.concat([{x}[{at}-{k}:], {y}], axis={axis})",
                f"xp.diff({y}, axis={axis}, prepend={x}[{at}-1:] - 9)",
                f"(xp.roll({x}, {self.choice([k, -k, n // 2])}, {axis}) - {y})",
                f"xp.pad({y}, {widths}, {self.choice(['constant', 'edge', 'wrap', 'reflect'])!r})",
                f"windows({y}, {min(n, k + 1)}, axis={axis}).sum(axis=-1)",
                f"xp.stack([{x}, {y}], axis={axis})",
                f"({x} * 2 - {y})",
                f"xp.where({x} > 0, xp.flip({y}, {axis}), {x})",
                f"({x} - xp.{self.choice(['sum', 'max'])}({y}, axis={axis}, keepdims=True))",
                f"xp.sum({y}, axis={tuple(order[:k])}, keepdims={self.random() < 0.5})",
                f"xp.cumulative_sum({y}, axis={axis})",
                f"xp.sort({y}, axis={axis})",
                f"xp.permute_dims({y}, {order})",
                f"{y}.reshape({(*shape[:axis], factor, -1, *shape[axis + 1 :])})",
                f"{y}.reshape({(*shape[:axis], -1, *shape[axis + 2 :])})",
                f"{y}[{self.thin(shape)}]",
                f"(xp.broadcast_to({x}[{at}-1:], {shape}) - {y}[{at}None][{at}0])",
                f"({y} @ {weights})" if math.prod(shape[:-1]) * 40 < self.most else f"-{y}",
                f"xp.take({y}, {self.source(f'shuffled({k}, {n}, {(n,)})')}, axis={axis})",
                f"{y}[{x} > 0]",
                f"moved({y}, {self.randrange(10**6)})",
                f"mapped(lambda a: a - 1, {y})",
            ]
        )

    def indexing(self) -> list[str]:
        """A gather or a scatter through a view of an index, which may be written to afterwards."""
        x, index, table = self.array("f", ndim=1), f"{self.new}_index", f"{self.new}_table"
        size = self[x].size
        count = self.choice([size, size, size // 2 + 1, min(size, 20_000)])
        rows = self.choice([1, 2, math.isqrt(count), math.isqrt(count)])
        shape = (rows, max(1, count // rows))
        views = ["{}", "{}", "{}.T", "{}.T", "{}[:, ::2]", "{}[::-1]", "{}[-1]"]
        views.append(f"{{}}[:, :{shape[1] // 2 + 1}]")
        view = self.choice(views).format(index)
        repeated = self.choice([view, view, f"xp.broadcast_to({index}[0], {shape})"])
        values = self.choice(["7", view, f"xp.asarray(whole(2, {view}.shape))"])
        start = self.choice([f"{x}.reshape(-1).copy()", f"xp.zeros({size})", self.field((size,))])
        uses = [
            f"{self.new} = {table}[{repeated}]",
            *[f"{table}[{view}] = {values}; {self.new} = {table}"] * 2,
            f"np.add.at({table}, {view}, {values}); {self.new} = {table}",
        ]
        afterwards = [f"{index} //= 2", f"read(xp.sort({index}, axis=-1), 0)", "wait()"]
        return [
            f"{table} = {start}",
            f"{index} = {self.source(f'shuffled({self.randrange(99)}, {size}, {shape})')}",
            *["wait()"] * (self.random() < 0.2),
            self.choice(uses),
            *(line for line in afterwards if self.random() < 0.3),
            f"del {table}, {index}",
        ]

    def reading(self, x: str) -> Line:
        """Nothing is computed from a reading, so it is free to round."""
        axis, shape = self.randrange(len(self.shape_of(x))), self.shape_of(x)
        rough = [
            f"xp.fmax({x} * 0, -0.0)",
            f"({x} * np.inf - xp.max({x} * np.inf, axis={axis}, keepdims=True))",
            f"({x} - xp.mean({x} * 0.1, axis={axis}, keepdims=True))",
            f"({x} / (1 + xp.std({x}, axis={axis}, keepdims=True)))",
            f"xp.cumulative_sum({x} / 3, axis={axis})",
        ]
        text, error = (self.choice(rough), "result") if self.random() < 0.4 else (x, None)
        sink = self.choice(["read", "read", "read", "to_zarr", "to_store"])
        return Line(f"{sink}({text}, np.s_[{self.thin(shape)}])", error)

    def lines(self) -> list[Line | str]:
        x, old = self.subject(), self.array("f", ndim=1)
        at, key = ":, " * self.randrange(self[old].ndim), self.thin(self[old].shape)
        kind = self.choices(range(6), [10, 2, 3, 3, 3, 1])[0]
        if kind == 0:  # the copy is free, and spares us writes that may or may not reach a base
            return [f"{self.choice([old, self.new, self.new])} = ({self.term(x)}).copy()"]
        if kind == 1:
            return [*self.indexing()]
        if kind == 2:
            return [self.reading(self.choice([x, self.term(x)]))]
        writes = [
            f"{old}[{key}] = 7",
            f"{old}[{key}] -= 2 * {old}[{key}]",
            f"{old}[{at}1:] = {old}[{at}:-1] + 1",
            f"{old}[...] = {old}[{at}::-1]",
            f"{old} -= xp.roll({old}, 1, {self.axis(old)})",
        ]
        others = [f"del {old}", f"del {old}", "wait()", f"{self.new} = {old}[{key}]"]
        fields = [f"{self.new} = {self.field(self.grid)}"]
        return [self.choice([writes, others, fields][kind - 3])]


def generate_archived(seed: int, *, big: bool | None = None) -> Program:
    """`big` programs have shards of several tiles, and the rest lower the thresholds to suit."""
    draw, lines = Archive(seed, seed % 2 == 0 if big is None else big), list[Line]()
    for turn in range(draw.randint(3, 12)):
        draw.new = f"v{turn}"
        try:
            drawn = draw.lines()
        except (NoFit, *NUMPY_ERRORS):
            drawn = [f"{draw.new} = {draw.field(draw.grid)}"]
        lines += _runnable([Line(x) if isinstance(x, str) else x for x in drawn], draw.scope)
        for name in [name for name in draw.scope if name[0] == "v"]:
            x = draw[name]
            if not (x.ndim and 0 < x.size <= draw.most and np.abs(x).max() < _EXACT):
                lines += _runnable([Line(f"del {name}")], draw.scope)
        draw.arrays = [name for name in draw.scope if name[0] == "v"]
    for name in draw.sample(draw.arrays, len(draw.arrays)):
        whole = Line(f"read({name}, ...)")
        lines += [whole if draw.random() < 0.6 else draw.reading(name), Line(f"del {name}")]
    lowered = Policy(
        shard_above=0,
        tiny=draw.choice([0, Policy().tiny]),
        floor=draw.choice([256, 4096, Policy().floor]),
        tile=draw.choice([16, 64, 512]),
    )
    return Program(seed, Policy() if draw.big else lowered, tuple(lines))


def examine_archived(plain: sk.Mesh, fused: sk.Mesh, program: Program) -> None:
    """NumPy's answers on `plain`, which computes all of an array before it takes a slice. Then the
    same bits on `fused`, with ample memory and under three limits. It must recover by itself.

    Spill is on and no operation's buffers are large, so a refusal is a failure.
    """
    wanted, rng = list[np.ndarray](), random.Random(program.seed)
    scope = numpy_scope() | _numpy_helpers(wanted)
    program = program._replace(lines=tuple(_runnable(list(program.lines), scope)))
    readings = [x for x in program.lines if x.text.startswith(("read(", "to_zarr(", "to_store("))]
    with tempfile.TemporaryDirectory() as folder:
        first = _run(program, plain, folder, slices_late=True)
        for line, got, want in zip(readings, first, wanted, strict=True):
            slack = 1e-6 * np.abs(want[np.isfinite(want)]).max(initial=1) if line.error else 0
            np.testing.assert_allclose(got, want, 0, slack, err_msg=line.text, strict=True)
        shard = 8 * math.prod(Archive(program.seed, program.policy == Policy()).grid) // fused.size
        for shards in [None, *rng.sample(_LIMITS, 3)]:
            ledger = fused._program.ledger
            limit = int(shards * shard) + 1 if shards else ledger.limit
            kill_at = rng.choice(program.lines or [None]) if rng.random() < 0.02 else None
            with mock.patch.object(ledger, "limit", limit):
                try:
                    again = _run(program, fused, folder, kill_at=kill_at)
                    for line, a, b in zip(readings, first, again, strict=True):
                        assert_same_bits({line.text: a}, {line.text: b}, nan_payloads=True)
                except Exception as error:
                    error.add_note(f"with a limit of {limit} bytes, and a kill at {kill_at}")
                    raise


def _runnable(lines: list[Line], scope: dict[str, Any]) -> list[Line]:
    """Runs the lines on NumPy, and returns those that it accepts."""
    accepted = []
    for line in lines:
        with contextlib.suppress(NameError, *NUMPY_ERRORS):
            execute(line, scope)
            accepted.append(line)
    return accepted


def _run(
    program: Program,
    mesh: sk.Mesh,
    folder: str,
    *,
    slices_late: bool = False,
    kill_at: Line | None = None,
) -> list[np.ndarray]:
    readings: list[np.ndarray] = []
    scope = numpy_scope() | _numpy_helpers(readings) | _sources(mesh, folder)
    if slices_late:
        scope |= dict.fromkeys(_SINKS, lambda x, key: readings.append(x.to_numpy()[key]))
    else:
        scope |= _sinks(folder, readings)
    with mesh.as_default(), mock.patch.object(mesh._program, "policy", program.policy):
        try:
            for line in program.lines:
                if line is kill_at and mesh.workers:
                    os.kill(mesh.workers[program.seed % mesh.size].pid, signal.SIGKILL)
                execute(line, scope)
            mesh.wait()  # which finishes a recovery while the files are still there
        finally:
            scope.clear()  # a line's lambda has it for globals, and a plan keeps that
    return [np.asarray(x) for x in readings]


_SINKS = ("read", "to_zarr", "to_store")


def _numpy_helpers(readings: list[np.ndarray]) -> dict[str, Any]:
    def whole(seed: int, shape: tuple[int, ...]) -> np.ndarray:
        return np.random.default_rng(seed).integers(-9, 10, shape).astype(float)

    def shuffled(seed: int, n: int, shape: tuple[int, ...]) -> np.ndarray:
        return np.random.default_rng(seed).permutation(n)[: math.prod(shape)].reshape(shape).copy()

    return (
        {"whole": whole, "shuffled": shuffled, "wait": lambda: None}
        | dict.fromkeys(("sent", "from_zarr", "from_store"), lambda x, _: x)
        | dict.fromkeys(_SINKS, lambda x, key: readings.append(np.array(x[key])))
    )


def _sources(mesh: sk.Mesh, folder: str) -> dict[str, Any]:
    names: Iterator[str] = (f"source{k}" for k in itertools.count())

    def placements(seed: int, x: Any) -> list[Any] | None:
        options = [sk.Replicate(), *[*map(sk.Shard, range(x.ndim))] * 4]
        return random.Random(seed).choices(options, k=mesh.ndim) if seed % 2 else None

    def from_zarr(x: np.ndarray, seed: int) -> sk.Array:
        if not os.path.exists(path := f"{folder}/{next(names)}"):
            zarr.create_array(path, data=x, chunks=_chunks(seed, x.shape), compressors=None)
        return sk.open_zarr(path, placements=placements(seed, x))

    def from_store(x: np.ndarray, seed: int) -> sk.Array:
        sk.save(sk.asarray(x, placements=placements(seed // 2, x)), name := next(names))
        return sk.load(name, placements=placements(seed, x))

    return {
        "xp": sk,
        "wait": mesh.wait,
        "sent": lambda x, seed: sk.asarray(x, placements=placements(seed, x)),
        "moved": lambda x, seed: x.redistribute(placements(seed | 1, x)),
        "mapped": lambda f, x: sk.apply_gufunc(f, "()->()", x, output_dtypes=x.dtype),
        "from_zarr": from_zarr,
        "from_store": from_store,
    }


def _sinks(folder: str, readings: list[np.ndarray]) -> dict[str, Any]:
    def to_zarr(x: sk.Array, key: Any) -> None:
        with tempfile.TemporaryDirectory(dir=folder) as path:
            sk.to_zarr(x[key], f"{path}/x", chunks=_chunks(len(readings), x[key].shape))
            readings.append(zarr.open_array(f"{path}/x", mode="r")[...])

    def to_store(x: sk.Array, key: Any) -> None:
        sk.save(x[key], "result")
        readings.append(sk.load("result").to_numpy())

    def read(x: sk.Array, key: Any) -> None:
        x = x[key].copy()  # which drops the whole, unless the program has a name for it
        readings.append(x.to_numpy())

    return {"read": read, "to_zarr": to_zarr, "to_store": to_store}


def _chunks(seed: int, shape: tuple[int, ...]) -> tuple[int, ...]:
    rng = random.Random(seed)
    cuts = [rng.choice([1, 1, 2, 3]) for _ in shape]
    if shape:
        cuts[rng.randrange(len(shape))] = rng.choice([1, 4, 7])
    chunks = [max(1, -(-n // k)) for n, k in zip(shape, cuts, strict=True)]
    while math.prod(chunks) > _LARGEST_CHUNK:
        chunks[chunks.index(max(chunks))] //= 2
    return tuple(chunks)
