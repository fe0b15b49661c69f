"""Random loops of stencils, which run alike on NumPy's arrays and on Skerry's.

There are two fields that evolve, one that mostly stays as it is, a mask and a small matrix.
"""

import random
from collections.abc import Callable
from types import SimpleNamespace

import numpy as np

SHAPES = {
    2: [(150, 260), (260, 150)],
    3: [(20, 50, 90), (90, 12, 110), (2, 90, 200), (100, 110, 7)],
    4: [(12, 6, 40, 70), (2, 14, 50, 80), (9, 3, 45, 130)],
}
TURNS = 5


class Loop:
    def __init__(self, seed: int, mesh_axes: int, scale: float = 1) -> None:
        rng = self._rng = random.Random(seed)
        sides = rng.choice(SHAPES[ndim := rng.choice([2, 3, 3, 4, 4])])
        self.shape = tuple(int(n * scale) + rng.randrange(9) if n > 30 else n for n in sides)
        longest = sorted(range(ndim), key=self.shape.__getitem__)[-2:]
        pool = longest if rng.random() < 0.8 else range(ndim)
        self.dims = rng.sample(pool, mesh_axes) if rng.random() < 0.9 else [pool[0]] * mesh_axes
        self._axes = [*longest, *self.dims] * 3 + [*range(ndim)]
        self._seed, self._dtypes = seed, rng.choice(["ddd", "ddd", "fff", "dfd", "dfh", "ffd"])
        self.is_exact = True  # If it has no sums, it must have NumPy's bits.
        self.body = [self._statement() for _ in range(rng.choice([1, 1, 2, 3]))]
        self.body += [self._analysis()] if rng.random() < 0.7 else []
        reads = rng.choice([[""], ["float(s.x.max())"], ["s.wait()"], ["", "float(s.y.min())"]])
        self.between = [
            self._change() if rng.random() < 0.25 else rng.choice(reads) for _ in range(TURNS)
        ]

    def __str__(self) -> str:
        return "\n".join([f"{self.shape} {self.dims} {self._dtypes}", *self.body, *self.between])

    def run(self, upload: Callable, wait: Callable, event: Callable = lambda *_: None) -> list:
        """An `event`, such as a cancellation, is given the turn and the fields after each."""
        rng = np.random.default_rng(self._seed)
        x, y, c = (upload((8 * rng.random(self.shape)).astype(t), self.dims) for t in self._dtypes)
        side = min(self.shape[0], 24)
        w = upload((rng.random((side, side)) / side).astype(self._dtypes[0]), None)
        mask = upload(rng.random(self.shape) < 0.8, self.dims)
        s = SimpleNamespace(x=x, y=y, c=c, w=w, mask=mask, wait=wait, kept=[])
        del x, y, c
        wait()
        for turn, between in enumerate(self.between):
            for line in self.body:
                exec(line, {"np": np, "s": s})
            event(turn, s)
            exec(between, {"np": np, "s": s})
        return [s.x, s.y, s.c, *s.kept]

    def _index(self, axis: int, side: str) -> str:
        return f"[{', '.join(side if d == axis else ':' for d in range(len(self.shape)))}]"

    def _shifted(self, x: str) -> str:
        rng = self._rng
        axis, other = rng.choice(self._axes), rng.randrange(len(self.shape))
        k = min(rng.choice([1, 1, 1, 1, 2, 3, 8]), self.shape[axis] - 1)
        widths = [(k, k) if d == axis else (0, 0) for d in range(len(self.shape))]
        mode = rng.choice(["edge", "wrap", "constant", "reflect"])
        head, tail, start, end = (self._index(axis, x) for x in (":-1", "1:", ":1", "-1:"))
        return rng.choice(
            [
                f"np.roll({x}, {k}, {axis})",
                f"np.roll({x}, {-k}, {axis})",
                f"np.roll({x}, ({k}, -1), ({axis}, {rng.choice(self._axes)}))",
                f"np.concatenate([{x}{tail}, {x}{end}], {axis})",
                f"np.concatenate([{x}{start}, {x}{head}], {axis})",
                f"np.pad({x}, {widths}, '{mode}'){self._index(axis, f'{2 * k}:')}",
                f"np.diff({x}, axis={axis}, append={x}{start})" if x != "s.mask" else x,
                f"np.roll({x}.T, {k}, {-1 - axis}).T",
                f"np.flip(np.roll(np.flip({x}, {other}), {k}, {axis}), {other})",
                f"np.roll({x}.reshape(-1, {self.shape[-1]}), {k}, 1).reshape({self.shape})",
                f"np.roll({x}{self._index(other, ':1')}, {k}, {axis})",
                f"np.roll(np.maximum.accumulate({x}, {other}), {k}, {axis})",
            ]
        )

    def _formula(self, own: str) -> str:
        rng = self._rng
        a, b = (self._shifted(rng.choice([own, own, own, "s.c", "s.y"])) for _ in "ab")
        return rng.choice(
            [
                f"0.5 * {own} + 0.25 * ({a} - {b})",
                f"0.5 * {own} + 0.25 * ({a} + {self._shifted('s.c')})",
                f"np.where(s.mask, {a} * 0.5, {own}) + {b} * 0.25",
                f"np.where({self._shifted('s.mask')}, {a}, {own}) - {b} / 4",
                f"np.maximum({a}, {own}) - np.sqrt(abs({b}) * 1.0 + {own} * {own}) / 2",
                f"{own} / 2 + ({a}.astype('f4') - {b}.astype('f4')) / 4",
            ]
        )

    def _statement(self) -> str:
        rng = self._rng
        own, axis = rng.choice(["s.x", "s.x", "s.y"]), rng.choice(self._axes)
        inner, above, below = (self._index(axis, x) for x in ("1:-1", "2:", ":-2"))
        formula = self._formula(own)
        return rng.choice(
            [
                f"{own} = {formula}",
                f"{own} = {formula}",
                f"for _ in range({rng.randint(2, 3)}): {own} = {formula}",
                f"{own}[...] = {formula}",
                f"{own} -= 0.25 * {self._shifted(own)}",
                f"{own}{inner} = 0.5 * ({own}{above} + {own}{below}) - s.c{above} / 8",
                f"s.x, s.y = {self._formula('s.x')}, {self._formula('s.y')}",
                f"s.kept.append(({formula}).max(axis={rng.randrange(len(self.shape))}))",
            ]
        )

    def _analysis(self) -> str:
        rng, ndim = self._rng, len(self.shape)
        axis = rng.choice([0, 0, *range(ndim)])
        exact = [
            "s.x = s.x * 0.5 + s.x.max() / 8",
            f"s.x = s.x - 0.5 * (s.x - s.y).min({axis}, keepdims=True) + s.x.min() / 8",
        ]
        product = "m + (s.w @ (s.x - m).reshape(len(s.w), -1)).reshape(s.x.shape)"
        inexact = [
            f"s.x = s.x - ((s.x - s.y) ** 2).mean({axis}, keepdims=True) / (9 + s.x.max() ** 2)",
            f"s.x = s.x / (1 + s.x.std()); s.kept += s.x.sum({axis}), (s.x * s.c).mean()",
            *[f"m = s.x.mean(0, keepdims=True); s.x = {product} + s.x.max() / 8"]
            * (3 * (self.shape[0] <= 24)),
        ]
        line = rng.choice(exact + inexact)
        self.is_exact = line in exact
        return line

    def _change(self) -> str:
        """What might leave a halo stale."""
        rng = self._rng
        own, axis = rng.choice(["s.c", "s.c", "s.x"]), rng.choice(self._axes)
        return "s.wait(); " + rng.choice(
            [
                f"{own} += 1",
                f"{own}{self._index(axis, '0')} = 3",
                f"view = {own}{self._index(axis, '::-2')}; view += 1",
                f"{own}.T[...] *= 2; s.wait()",
                f"{own}[s.mask] = 2",
                f"np.negative({own}, out={own})",
                "s.mask[...] = ~s.mask",
                "s.x, s.y = s.y, s.x",
                "s.kept.append(s.x.copy())",
            ]
        )
