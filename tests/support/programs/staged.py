"""Programs that are made of what stages are made of, and a way to run them under stress.

A few arrays of one shape are rebound again and again, as a model's fields are, so that nearly
every line can be fused with its neighbours or written over an operand.
"""

import contextlib
import gc
import math
import random
import time
from collections.abc import Iterator
from typing import Any
from unittest import mock

import numpy as np
import psutil

import skerry as sk
from skerry.plan.policy import Policy
from skerry.plan.steps import Task
from skerry.units import GiB
from skerry.worker import memory
from tests.support.loops import compiled_loops
from tests.support.programs import entries
from tests.support.programs.running import Bits, assert_same_bits, check, run
from tests.support.programs.writing import (
    NUMPY_ERRORS,
    Draw,
    Line,
    NoFit,
    Program,
    execute,
    generate,
    with_long_axes,
)
from tests.support.stages import recut

_LARGEST = 30_000


class Fields(Draw):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, big=False)
        ndim = self.choice([1, 2, 2, 2, 3, 3])
        lengths = [[97, 200, 600, 5], [1, 3, 24, 37, 50, 64, 64], [1, 2, 4, 5, 19, 26, 32]]
        self.grid = tuple(self.choices(lengths[ndim - 1], k=ndim))
        if ndim > 1 and self.random() < 0.15:  # an ensemble, which short products mix
            self.grid = (self.randint(2, 5), *self.choice([(260,), (301,), (13, 20), (16, 27)]))
        self.kind = self.choice(["f8", "f8", "f4", "i8"])
        self.placing = self.randrange(10**6)

    def field(self) -> str:
        """Most are placed alike, or there would be an exchange between any two lines."""
        return f"new({self.placing if self.random() < 0.7 else self.randrange(10**6)}, " + (
            f"{self.grid}, {self.kind!r}) * {self.randint(1, 9)}"
        )

    def named(self) -> str:
        return self.array(where=lambda x: x.shape == self.grid)

    def term(self, depth: int) -> str:
        """An exact expression of the grid's shape."""
        if not depth:
            return self.named()
        grid, x = self.grid, self.term(self.randrange(depth))
        axis = self.randrange(len(grid))
        at, n, k = ":, " * axis, grid[axis], self.choice([1, 1, 1, 2, 3])
        widths = [(k, k) if d == axis else (0, 0) for d in range(len(grid))]
        mode = self.choice(["constant", "edge", "wrap", "reflect"])
        order = self.sample(range(len(grid)), len(grid))
        back = [order.index(d) for d in range(len(grid))]
        scalar = self.choice(["2", "3", "-1"] if self.kind == "i8" else ["0.5", "-0.0", "0.0", "2"])
        shapes = [
            *[f"xp.roll({x}, {self.choice([k, -k, k, -k, n // 2])}, {axis})"] * 6,
            f"xp.roll({x}, ({k}, -1), ({axis}, {self.randrange(len(grid))}))",
            f"xp.concat([{x}[{at}{k}:], {self.named()}[{at}-{k}:]], axis={axis})",
            f"xp.concat([{self.named()}[{at}:{k}], {x}[{at}:-{k}]], axis={axis})",
            f"xp.concat([{x}[{at}::2], {self.named()}[{at}1::2]], axis={axis})",
            *[f"xp.pad({x}, {widths}, {mode!r})[{at}{(a := self.randint(0, 2 * k))}:{a + n}]"] * 2,
            f"xp.pad(xp.diff({x}, axis={axis}), {[(int(a > 0), 0) for a, _ in widths]})",
            f"xp.flip({x}, axis={axis})",
            f"xp.permute_dims(xp.permute_dims({x}, {order}) * {scalar}, {back})",
            f"({x}.reshape({self.factors()}) - {scalar}).reshape({grid})",
            f"xp.broadcast_to({x}[{at}{(a := self.randrange(n))}:{a + 1}], {grid})",
            f"xp.full({grid}, {scalar}, dtype={self.kind!r})",
            f"xp.arange({math.prod(grid)}, dtype={self.kind!r}).reshape({grid})",
            f"({x} {self.choice('+-*')} {scalar})",
            f"xp.{self.choice(['abs', 'negative', 'sign', 'floor'])}({x})",
            f"({x} > 1).astype({self.kind!r})",
            f"moved({x}, {self.placing})",
        ]
        if self.random() < 0.06:  # steps that stand between stages
            index = f"xp.arange({n}) * {self.randint(1, 5)} % {n} - {self.choice([0, n])}"
            return self.choice(
                [
                    f"loaded({x}, {self.placing + self.randrange(2)})",
                    f"opened({x}, {self.randrange(99)})",
                    f"mapped(lambda a: a - 1, {x})",
                    f"xp.take({x}, {index}, axis={axis})",
                    f"xp.argsort({x}, axis={axis}, stable=True).astype({self.kind!r})",
                    f"xp.cumulative_sum({x} > 1, axis={axis}).astype({self.kind!r})",
                ]
            )
        if self.random() < 0.55:
            return self.choice(shapes)
        y = self.term(self.randrange(depth))
        count = f"xp.sum({y} > 0, axis={self.reduced()}, keepdims=True).astype({self.kind!r})"
        windows = f"windows(xp.pad({y}, {widths}, 'edge'), {2 * k + 1}, axis={axis})"
        return self.choice(
            [
                *[f"({x} {self.choice('--*')} {y})"] * 6,
                f"xp.where({x} > {y}, {self.named()}, {scalar})",
                f"({x} - {y}[{at}-1:])",
                f"({x} - {count})",
                f"({x} * xp.max({y} > 1, axis={self.reduced()}, keepdims=True))",
                f"({x} - {windows}[..., {self.randint(0, 2 * k)}])",
                f"({x} * xp.any({windows} > 1, axis=-1))",
            ]
        )

    def reduced(self) -> tuple[int, ...]:
        return tuple(self.sample(range(len(self.grid)), self.randint(1, len(self.grid))))

    def factors(self) -> tuple[int, ...]:
        size = math.prod(self.grid)
        first = self.choice([n for n in range(1, 65) if not size % n])
        return self.choice([(size,), (first, -1), (self.grid[0], -1), (*self.grid, 1)])

    def window(self) -> str:
        sides = [":", ":", "1:-1", "1:", ":-1", "0", "-1", "::2", "::-1", "2:5", ":1"]
        return ", ".join(self.choices(sides, k=self.randint(1, len(self.grid))))

    def line(self) -> Line | str:
        old, x = self.named(), self.term(self.randint(1, 4))
        name, key = self.choice([old, old, self.new]), self.window()
        axis, rows = self.randrange(len(self.grid)), self.grid[0]
        mixer = f"new({self.randrange(10**6)}, {(rows, rows)}, {self.kind!r})"
        moderate = self.array(where=lambda x: x.shape == self.grid and entries.is_moderate(x))
        summary = f"xp.{self.choice(['sum', 'mean'])}({moderate}, axis={self.reduced()}"
        rounded = [
            f"{summary}, keepdims=True)",
            f"{summary})",
            f"xp.cumulative_sum({moderate}, axis={axis})",
            *[f"({mixer} @ {moderate}.reshape({rows}, -1)).reshape({self.grid})"] * (rows < 65),
        ]
        other = self.array(where=lambda y: np.broadcast_shapes(y.shape, self.grid) == self.grid)
        borrowed = [entries.subscript, entries.write, entries.overlapping_write, entries.reshape]
        kind = self.choices(range(6), [10, 6, 2, 3, 2, 1])[0]
        if kind == 5:
            return self.choice(borrowed)(self)
        return self.choice(
            [
                [f"{name} = {x}", f"{name} = {old} - {x}", f"{name} = {x} - {other}"],
                [
                    f"{old} -= {x}",
                    f"{old}[{key}] = {x}[{key}]",
                    f"{old}[{key}] -= {x}[{key}]",
                    f"{old}[{key}] = {self.randint(-3, 3)}",
                ],
                [f"{self.new} = {x}[{key}]", f"{self.new} = {x}.T", f"{self.new} = {old}.copy()"],
                [
                    *(Line(f"{self.new} = {text}", "terms") for text in rounded),
                    Line(f"{self.new} = xp.max({x}, axis={self.reduced()})", "result"),
                    Line(f"{self.new} = xp.tanh({x})", "result"),
                ],
                [f"del {self.array()}", f"del {self.array()}", f"{name} = {self.field()}"],
            ][kind]
        )


def generate_staged(seed: int) -> Program:
    draw, lines = Fields(seed), list[Line]()
    loop: list[Line] = []  # the rest of a few lines that are being repeated
    for _ in range(draw.randint(4, 30)):
        draw.new = f"v{len(lines)}"
        if not loop and len(lines) > 2 and draw.random() < 0.12:
            loop = lines[-draw.randint(1, 3) :] * draw.randint(1, 4)
        try:
            line = loop.pop(0) if loop else draw.line()
        except (NoFit, ValueError):
            line = f"{draw.new} = {draw.field()}"
        line = Line(line) if isinstance(line, str) else line
        with contextlib.suppress(KeyError, NameError, *NUMPY_ERRORS):
            if line.error == "terms" and not entries.is_moderate(draw[line.names[1]]):
                continue
            execute(line, draw.scope)
            lines.append(line)
        draw.arrays = [x for x in draw.scope if x[0] == "v" and draw[x].size <= _LARGEST]
    if seed % 5 == 4:  # every other operation must bear the same stress
        lines = list(generate(seed, big=False, length=20).lines)
    policy = Policy(shard_above=0, tile=draw.choice([3, 8, 16, 40, 100, 256, 700]))
    if draw.random() < 0.3:
        policy = policy._replace(floor=draw.choice([256, 4096]), tiny=64)
    return Program(seed, with_long_axes(policy, seed), tuple(lines))


def examine_staged(plain: sk.Mesh, fused: sk.Mesh, program: Program) -> bool:
    """NumPy's answers on `plain`, and the same bits on `fused`. False if memory refused the latter.

    `fused` must recover by itself, and hold no other arrays.
    """
    want, rng = check(program, plain), random.Random(program.seed)
    reads, waits, kills = (rng.choice(x) for x in ([0, 0, 0.1, 0.4], [0, 0, 0.2], [0] * 9 + [0.1]))
    length, cancels = rng.choice([4, 16, 50, 2048, 2048]), rng.choice([0, 0, 0.3])

    def disturb(arrays: Bits) -> None:
        if arrays and rng.random() < reads:
            x = rng.choice(list(arrays.values()))
            (x[::3] if x.ndim and rng.random() < 0.5 else x).to_numpy()
        if rng.random() < waits:
            rng.choice([fused.wait, fused._program.flush])()
        if rng.random() < cancels:
            fused._program.flush()
            time.sleep(rng.choice([0, 0.001, 0.004]))
            fused.cancel()
            fused._program.finish_cancelling()  # which `cancel` leaves to whoever has the lock
        if rng.random() < kills and fused.workers:
            with contextlib.suppress(psutil.NoSuchProcess):
                worker = psutil.Process(rng.choice(fused.workers).pid)
                if psutil.Process() in worker.parents():  # A dead one's number may be another's.
                    worker.kill()

    # Memory is released in whole pages. New workers start their counts again, and a cancelled step
    # leaves blanks that are counted though they are never touched.
    slack = 4 * memory.PAGE * (program.policy.floor < Policy().floor)
    slack = math.inf if kills or cancels else slack

    def attempt(limit: int | None, disk: int | None) -> int:
        with _counted(fused, limit, disk, slack) as ledger:
            with mock.patch("skerry.driver.program.program.BATCH_LENGTH", length):
                got = run(program, fused, disturb)
            assert_same_bits(want, got, nan_payloads=True)
        return ledger.peak

    with compiled_loops(fused, always=rng.random() < 0.4):
        peak = attempt(None, None)
        with recut(fused, 2, program.seed):
            assert_same_bits(want, run(program, fused), nan_payloads=True)
    if rng.random() < 0.4:
        attempt(int(peak * rng.uniform(0.1, 0.9)) + 1, GiB)
        return True
    for share in (rng.uniform(0.6, 0.9), rng.uniform(0.9, 1.1), 1.4):
        try:
            attempt(int(peak * share), None)
        except (sk.PlanError, sk.MeshError) as error:
            if type(error) is sk.MeshError and "too little memory" not in str(error):
                raise
        else:
            return True
        gc.collect()  # the error's frames hold the program's arrays
        fused.recover()
    return False


@contextlib.contextmanager
def _counted(mesh: sk.Mesh, limit: int | None, disk: int | None, slack: float) -> Iterator[Any]:
    """The workers must keep within the predicted peak, that within the limit, and nothing leak."""
    program, ledger, start = mesh._program, mesh._program.ledger, mesh._supervisor._start

    def restart() -> Any:
        """New workers bring their machine's own limits."""
        session = start()
        ledger.limit, ledger.disk = limit, disk
        return session

    with program.lock:  # which keeps the idle thread's batches out, so that a failure repeats
        mesh.wait()
        program.ask(_PEAK)
        ledger.peak = before = program.graph.nbytes
        with (
            mock.patch.multiple(ledger, _granted=limit, disk=disk),
            mock.patch.object(mesh._supervisor, "_start", restart),
        ):
            yield ledger
        if mesh.stats().held_bytes and slack == math.inf:
            gc.collect()  # a failure's traceback has cycles
        held = mesh.stats().held_bytes
        assert held <= program.graph.nbytes <= before, "memory has leaked"
        assert limit is None or disk or ledger.peak <= max(limit, before), (ledger.peak, limit)
        counted = max(program.ask(_PEAK).values())
        assert counted <= ledger.peak + max(slack, memory.PAGE * bool(disk)), (counted, ledger.peak)


def _restart_peak(worker: Any, _: object) -> None:
    worker.reply, memory.usage.peak = memory.usage.peak, memory.usage.held


_PEAK = Task(_restart_peak, replies=True)
