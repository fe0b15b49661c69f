"""Programs over arrays from files, at the default thresholds. `archives.py` runs them.

Their arrays hold small whole numbers, so sums are exact in any order. NumPy can then run a whole
program alone, and the mesh is read only where the program says, which leaves its work pending.
"""

import math

import numpy as np

from skerry.layout.tiles import TILE
from skerry.plan.policy import Policy
from tests.support.programs.accidents import ACCIDENTS
from tests.support.programs.archives import numpy_helpers, runnable
from tests.support.programs.writing import NUMPY_ERRORS, Draw, Line, NoFit, Program

_EXACT = 2**24  # the product of two such numbers is exact, and so is the sum of any array of them


class Archive(Draw):
    def __init__(self, seed: int, big: bool) -> None:
        super().__init__(seed, big)
        self.scope |= numpy_helpers([])
        least, most = (10 * TILE, 50 * TILE) if big else (100, 20_000)
        lengths = [1, 1, 2, 2, 3, 5, 12, 24, 37, 50, 128, *[180, 360, 1000, 9000] * big]
        self.grid: tuple[int, ...] = ()
        while not least <= math.prod(self.grid) <= most:
            self.grid = tuple(self.choices(lengths, k=self.choice([2, 3, 3, 4, 4])))
        self.most = 3 * most

    def source(self, values: str) -> str:
        origins = ["sent", "from_zarr", "from_store", "from_netcdf", "from_files"]
        origin = self.choices(origins, [4, 4, 2, 1, 1])[0]
        return f"{origin}({values}, {self.randrange(10**6)})"

    def field(self, shape: tuple[int, ...]) -> str:
        values = f"whole({self.randrange(10**6)}, {shape})"
        if self.random() < 0.15:  # packed, as many archives are
            return self.source(f"{values}.astype({self.choice(['i2', 'f4'])!r})") + ".astype('f8')"
        return self.source(values)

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

    def cyclic(self) -> list[Line | str]:
        """A plane with its last row or column joined to its front, as a map's cyclic point is."""
        x = self.array("f", ndim=2)
        picked = self.choice([0, self.randrange(self[x].ndim)])
        axis = self.choice([d for d in range(self[x].ndim) if d != picked])
        place = self.choice([0, -1, self.randrange(self[x].shape[picked])])

        def part(side: str, factors: list[str]) -> str:
            sides = {picked: str(place), axis: side}
            key = ", ".join(sides.get(d, ":") for d in range(self[x].ndim))
            return f"{self.choice(factors)}{x}[{key}]"

        edge = part("-1:", ["", "", "2 * "])
        parts = f"{edge}, {part(self.choice([':', ':-1', ':-1']), ['', '2 * ', '2 * '])}"
        axes = self.choice([picked, picked, axis]), self.randrange(self[x].ndim)
        splits = [f"{x} = split({x}, {axes})", "wait()"][: self.choice([0, 1, 2])]
        return [*splits, f"{self.new} = xp.concat([{parts}], axis={axis - (axis > picked)})"]

    def rare_term(self, x: str) -> str:
        """An exact use of one of the rules that `term` does not reach."""
        shape = self.shape_of(x)
        axis, seed, size = self.randrange(len(shape)), self.randrange(10**6), math.prod(shape)
        at, n, groups = ":, " * axis, shape[axis], self.choice([2, 12])
        runs = [*range(n // 2, min(n, n // 2 + 3)), *range(min(n, 2))]
        codes = f"shuffled({seed}, {n}, {(n,)}) % {groups}"
        codes = self.choice([codes, f"np.sort({codes})", self.source(codes)])
        along = f"whole({seed}, {shape}).astype(int) % {n}"
        view = f"windows({x}, {min(n, 2)}, axis={axis})"
        texts = [
            f"({x} - xp.full_like({x}, 3))",
            f"(xp.full_like({view}, 2) * {view})[..., 0]",
            f"xp.argmax({x}, axis={axis}, keepdims=True)",
            f"{x}[{at}{runs}]",
            f"overlapped({x}, {axis})",
            f"xp.take_along_axis({x}, {self.source(along)}, axis={axis})",
            f"registered({x}, {axis})",
            f"xp.unique({x})",
            f"xp.searchsorted(xp.asarray([-5.0, 0.0, 2.0]), {x})",
            f"xp.histogram({x}, 8, (-8, 8))[0]",
            f"xp.flatnonzero({x} > 5)",
            f"grouped({x}, {codes}, {groups}, {axis})",
            f"xp.median({x}, axis={axis}, keepdims=True) * 2",
            f"xp.gradient({x}, axis={axis}) * 2",
            f"xp.diagonal({x}.reshape({shape[0]}, -1))",
            f"xp.einsum('ii->i', {x}.reshape(-1)[:{math.isqrt(size) ** 2}]"
            f".reshape({math.isqrt(size)}, -1))",
            f"xp.repeat({x}, 2, axis={axis})",
            f"({x}.reshape({shape[0]}, -1)[:40] @ xp.sign({x}.reshape({shape[0]}, -1)[:40].T))",
        ]
        return f"({self.choice(texts)}).astype('f8')"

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
            *[f"{self.new} = {table}[{repeated}]"] * 2,
            *[f"{table}[{view}] = {values}; {self.new} = {table}"] * 2,
            f"np.add.at({table}, {view}, {values}); {self.new} = {table}",
        ]
        afterwards = [f"{index} //= 2", f"read(xp.sort({index}, axis=-1), 0)", "wait()"]
        return [
            f"{table} = {start}",
            f"{index} = {self.source(f'shuffled({self.randrange(99)}, {size}, {shape})')}",
            *["wait()"] * (self.random() < 0.2),
            self.choice(uses),
            *(line for line in afterwards if self.random() < 0.4),
            f"del {table}, {index}",
        ]

    def reading(self, x: str) -> Line:
        """Nothing is computed from a reading, so it is free to round."""
        axis, shape = self.randrange(len(self.shape_of(x))), self.shape_of(x)
        size = math.prod(shape)
        tall = f"{x}.reshape(-1)[:{size // 3 * 3}].reshape(-1, 3)"
        line = f"{x}.reshape(-1)[:{self.choice([60, 4096, size])}]"
        reshaped = [
            f"xp.fft.fft({line}).real",
            f"xp.matmul(*xp.linalg.qr({tall}))",
            f"xp.linalg.lstsq({self.field((size, 2))}, {x}.reshape(-1)[:{size}])[0]",
            f"xp.cov({tall}.T)",
            f"xp.gradient({x}, np.arange({shape[axis]}) ** 1.5, axis={axis})",
        ]
        rough = [
            f"noisy({x}, {self.randrange(99)})",
            f"xp.fft.fft({x}, axis={axis}).imag" if shape[axis] <= 9000 else f"xp.sin({x})",
            f"xp.fmax({x} * 0, -0.0)",
            f"({x} * np.inf - xp.max({x} * np.inf, axis={axis}, keepdims=True))",
            f"({x} - xp.mean({x} * 0.1, axis={axis}, keepdims=True))",
            f"({x} / (1 + xp.std({x}, axis={axis}, keepdims=True)))",
            f"xp.cumulative_sum({x} / 3, axis={axis})",
        ]
        options = [self.choice(rough), self.choice(reshaped), x]
        kind = self.choices(range(3), [4, 1, 6])[0]
        text, error = options[kind], "result" if kind < 2 else None
        shape = self.shape_of(text) if kind == 1 else shape
        sink = self.choice(["read", "read", "read", "to_zarr", "to_store"])
        return Line(f"{sink}({text}, np.s_[{self.thin(shape)}])", error)

    def analysis(self) -> list[Line | str]:
        """A statistic over time, in several passes over a file that has columns of chunks."""
        steps = self.choice([12, 24, 40])
        rows = self.choice([5, 20, 50])
        shape = steps, rows, max(4, math.prod(self.grid) // (steps * rows))
        x, seed = f"{self.new}_archive", self.randrange(10**6)
        months = f"np.arange({steps}) // 2 % 4"
        anomaly = self.choice(
            [x, f"({x} - xp.mean({x}, axis=0))", f"xp.cumulative_sum({x}, axis=0)"]
        )
        statistics = [
            f"xp.std({anomaly}, axis=0)",
            f"xp.mean({anomaly} * xp.mean({x}, axis=(1, 2), keepdims=True), axis=0)",
            f"xp.std(grouped({anomaly}, {months}, 4, 0), axis=0)",
            f"xp.std({anomaly} - xp.roll({x}, 1, {self.randrange(3)}), axis=0)",
            f"xp.argmax({x}, axis=0) - xp.mean({anomaly}, axis=0)",
        ]
        sink = self.choice(["read", "to_zarr", "to_store"])
        return [
            f"{x} = from_columns(whole({seed}, {shape}), {seed})",
            Line(f"{sink}({self.choice(statistics)}, np.s_[{self.thin(shape[1:])}])", "result"),
            f"del {x}",
        ]

    def lines(self) -> list[Line | str]:
        x, old = self.subject(), self.array("f", ndim=1)
        at, key = ":, " * self.randrange(self[old].ndim), self.thin(self[old].shape)
        kind = self.choices(range(8), [13, 3, 3, 3, 3, 1, 2, 3])[0]
        if kind == 7:
            return self.cyclic() if self[old].ndim > 1 and self.random() < 0.7 else self.analysis()
        if kind == 0:  # the copy is free, and spares us writes that may or may not reach a base
            term = self.choices([self.term, self.rare_term], [10, 3])[0](x)
            return [f"{self.choice([old, self.new, self.new])} = ({term}).copy()"]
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
            self.choice(
                [
                    f"{old}[{old} > 3] = 1",
                    f"{old}[{old} > 3] = -{old}[{old} > 3]",
                    f"{old}[{self.field(self[old].shape[:1])} > 0] = 2",
                ]
            ),
        ]
        others = [f"del {old}", f"del {old}", "wait()", f"{self.new} = {old}[{key}]"]
        fields = [f"{self.new} = {self.field(self.grid)}"]
        accidents = [f"{name}({old}, {self.randrange(10**6)})" for name in ACCIDENTS]
        return [self.choice([writes, others, fields, accidents][kind - 3])]


def generate_archived(seed: int, *, big: bool | None = None) -> Program:
    """`big` programs have shards of several tiles, and the rest lower the thresholds to suit."""
    draw, lines = Archive(seed, seed % 2 == 0 if big is None else big), list[Line]()
    for turn in range(draw.randint(3, 12)):
        draw.new = f"v{turn}"
        try:
            drawn = draw.lines()
        except (NoFit, *NUMPY_ERRORS):
            drawn = [f"{draw.new} = {draw.field(draw.grid)}"]
        lines += runnable([Line(x) if isinstance(x, str) else x for x in drawn], draw.scope)
        for name in [name for name in draw.scope if name[0] == "v"]:
            x = draw[name]
            if not (x.ndim and 0 < x.size <= draw.most and np.abs(x).max() < _EXACT):
                lines += runnable([Line(f"del {name}")], draw.scope)
        draw.arrays = [name for name in draw.scope if name[0] == "v"]
    for name in draw.sample(draw.arrays, len(draw.arrays)):
        whole = Line(f"read({name}, ...)")
        try:
            lines.append(whole if draw.random() < 0.6 else draw.reading(name))
        except NUMPY_ERRORS:
            lines.append(whole)
        lines.append(Line(f"del {name}"))
    lowered = Policy(
        shard_above=0,
        tiny=draw.choice([0, Policy().tiny]),
        floor=draw.choice([256, 4096, Policy().floor]),
        tile=draw.choice([16, 64, 512]),
        long_axis=draw.choice([1, Policy().long_axis, Policy().long_axis]),
    )
    return Program(seed, Policy() if draw.big else lowered, tuple(lines))
