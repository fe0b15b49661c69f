"""Writing a program. Each line is tried on NumPy as it is drawn, so later ones know the shapes."""

import random
import re
import warnings
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.layout.tiles import TILE
from skerry.plan.policy import Policy
from skerry.tools.checking.checker import POLICIES
from tests.support.arrays import DTYPES, sample

NUMPY_ERRORS = (TypeError, ValueError, OverflowError, IndexError)
_LARGEST = 40 * TILE


class Line(NamedTuple):
    text: str
    # How far a floating-point result may be from NumPy's, in multiples of eps: None for not at
    # all, "result" for those of the result, "terms" for those of the line on absolute values.
    error: str | None = None

    @property
    def names(self) -> list[str]:
        """The arrays that it mentions. The first is the one that it makes or writes to."""
        return re.findall(r"\bv\d+\b", self.text)


class Program(NamedTuple):
    seed: int
    policy: Policy
    lines: tuple[Line, ...]

    def __str__(self) -> str:
        texts = (x.text + f"  # {x.error}" * bool(x.error) for x in self.lines)
        return "\n".join([f"# seed {self.seed}, {self.policy}", *texts])

    @classmethod
    def parse(cls, text: str) -> "Program":
        """The inverse of `str`, so that a failure outlasts changes to the generators."""
        head, *rest = text.strip().splitlines()
        seed, policy = eval(head.removeprefix("# seed"), {"Policy": Policy})
        return cls(seed, policy, tuple(Line(*line.split("  # ")) for line in rest))


class NoFit(Exception):
    """None of the program's arrays suits this entry."""


class Draw(random.Random):
    """What an entry makes its choices with."""

    def __init__(self, seed: int, big: bool) -> None:
        super().__init__(seed)
        self.scope, self.big = numpy_scope(), big
        self.arrays: list[str] = []
        self.new = ""  # the name for this line's result

    def __getitem__(self, name: str) -> np.ndarray:
        return self.scope[name]

    def array(self, kinds: str = "biufc", ndim: int = 0, where: Any = lambda x: True) -> str:
        """The name of an array of at least `ndim` dimensions, most likely a recent one."""
        arrays = ((name, self[name]) for name in self.arrays)
        fit = [name for name, x in arrays if x.dtype.kind in kinds and x.ndim >= ndim and where(x)]
        if not fit:
            raise NoFit
        weights = [k * k * (1 + 9 * (self[x].size > TILE)) for k, x in enumerate(fit, 1)]
        return self.choices(fit, weights)[0]

    def operand(self, shape: Sequence[int], kinds: str = "biufc") -> str:
        """An array, a NumPy array or a scalar that broadcasts to `shape`."""
        odds = self.random()
        if odds < 0.2:
            return self.scalar(kinds)
        if odds < 0.8:
            try:
                return self.array(kinds, where=lambda x: _fits(x.shape, shape))
            except NoFit:
                pass
        own = [self.choice([n, n, 1]) for n in shape[self.choice([0, 0, 1, 2]) :]]
        return self.fresh(own, self.dtype(kinds), self.choice(["new", "new", "data"]))

    def fresh(self, shape: Sequence[int], dtype: str, maker: str = "new") -> str:
        return f"{maker}({self.randrange(10**6)}, {tuple(shape)}, {dtype!r})"

    def scalar(self, kinds: str = "biufc") -> str:
        by_kind = {
            "b": ["True", "False"],
            "i": ["0", "1", "2", "3", "-1", "np.int8(-3)", "np.int64(7)"],
            "u": ["5", "np.uint8(200)"],
            "f": ["0.1", "-0.0", "2.0", "np.inf", "np.nan", "np.float32(0.3)", "np.array(1.7)"],
            "c": ["1j", "np.complex64(2-1j)"],
        }
        return self.choice([text for kind in kinds for text in by_kind[kind]])

    def dtype(self, kinds: str = "biufc") -> str:
        likely = (*DTYPES, *("f8",) * 8, "f4", "i8")
        return self.choice([name for name in likely if np.dtype(name).kind in kinds])

    def shape(self) -> tuple[int, ...]:
        if not self.big:
            lengths = [0, *[1, 2, 3, 4, 5, 6, 7, 8, 12] * 4]
            return tuple(self.choices(lengths, k=self.choice([0, 1, 1, 2, 2, 2, 2, 3, 3, 4])))
        shape = self.choices([2, 3, 6, 37], k=self.choice([0, 0, 1, 1, 2]))
        left = self.randint(2 * TILE, 12 * TILE) // int(np.prod(shape))
        side = self.choice([1, int(left**0.5), int(left**0.5), 12])
        shape += [side, left // side] if side > 1 else [left]
        self.shuffle(shape)
        return tuple(shape)

    def axis(self, name: str) -> int:
        return self.randrange(-self[name].ndim, self[name].ndim)

    def axes(self, name: str) -> tuple[int, ...] | None:
        ndim = self[name].ndim
        return tuple(self.sample(range(ndim), self.randint(0, ndim))) or None

    def key(self, name: str) -> str:
        """A basic index."""
        items = []
        for n in self[name].shape[: self.randint(1, 4)]:
            ends = ["", "", "1", "-1", str(self.randint(-n - 1, n + 1))]
            step = self.choice(["", "", "", "", 2, 3, -1, -2])
            chosen = f"{self.choice(ends)}:{self.choice(ends)}:{step}"
            index = str(self.randrange(-n, n)) if n else ":"
            items.append(self.choice([":", ":", chosen, chosen, chosen, index, "None, :"]))
        return ", ".join([*items, "..."] if not items or self.random() < 0.2 else items)


Entry = Callable[[Draw], Line | str]
ENTRIES: list[Entry] = []


def entry(weight: int = 1) -> Callable[[Entry], Entry]:
    """Register a way to draw a line. A plain string is a line that must be exact."""

    def register(function: Entry) -> Entry:
        ENTRIES.extend([function] * weight)
        return function

    return register


def generate(seed: int, *, big: bool | None = None, length: int = 14) -> Program:
    """`big` programs have shards of several tiles. By default, one in 25 is."""
    draw = Draw(seed, seed % 25 == 0 if big is None else big)
    policy = draw.choice([POLICIES[0], Policy()] if draw.big else [*POLICIES[:2] * 2, Policy()])
    entries = ENTRIES
    if draw.random() < 0.6:  # a few operations meet each other far more often than all would
        few = {ENTRIES[0], *draw.sample(ENTRIES, 7)}
        entries = [own for own in ENTRIES if own in few]
    lines, misses = list[Line](), 0
    while len(lines) < length:
        draw.new = f"v{len(lines)}"
        start = f"{draw.new} = {draw.fresh(draw.shape(), draw.dtype())}"
        try:
            line = draw.choice(entries)(draw) if draw.arrays else start
        except NoFit:
            if (misses := misses + 1) < 1000:
                continue
            line, misses = start, 0  # none of the few entries suits any array
        line = Line(line) if isinstance(line, str) else line
        try:
            execute(line, draw.scope)
        except NUMPY_ERRORS:
            # Some stay, to see that we raise as well. But NumPy refuses to store a scalar that is
            # out of range, and we cast it as an array, since the driver does not know its value.
            if draw.random() < 0.3 and line.names[0] == draw.new:
                lines.append(line)
            continue
        lines.append(line)
        made = draw.scope.get(draw.new)
        if made is not None and made.size <= (_LARGEST if draw.big else 2000):
            draw.arrays.append(draw.new)
        draw.arrays = [name for name in draw.arrays if name in draw.scope]
    # Small tiles give small arrays the stages, halos and carried sums of large ones.
    policy = policy if draw.big else policy._replace(tile=(2, 7, 32, 100, policy.tile)[seed % 5])
    policy = policy if draw.big else with_long_axes(policy, seed)
    return Program(seed, policy, tuple(lines))


def with_long_axes(policy: Policy, seed: int) -> Policy:
    """For a third of the seeds, every mesh axis takes the paths of one with hundreds of workers."""
    return policy._replace(long_axis=1) if seed % 3 == 1 and policy != Policy() else policy


def execute(line: Line, scope: dict[str, Any]) -> None:
    with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
        exec(line.text, scope)


def data(seed: int, shape: tuple[int, ...], dtype: str) -> np.ndarray:
    """Half of all floating-point arrays are rough, so that any change of rounding shows."""
    rng = np.random.default_rng(seed)
    found = sample(rng, shape, dtype, edges=seed % 3 == 0)
    if seed % 2 and found.dtype.kind in "fc":
        found *= rng.uniform(0.5, 1.5, shape)
    return found


def _intersect1d(x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """NumPy compares signed integers with uint64 as floats, and takes near ones for equal."""
    found = np.intersect1d(x, y)
    if found.dtype.kind != "f":
        return found
    return np.array(sorted({*x.ravel().tolist()} & {*y.ravel().tolist()}), found.dtype)


def _isin(x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """NumPy finds an integer among any floats, if another in `x` rounds to the same."""
    return np.isin(x.astype(np.result_type(x, y)) if y.dtype.kind == "f" else x, y)


def _sortable(x: Any) -> Any:
    """With AVX-512, NumPy can leave half-precision numbers unsorted. A mesh must not."""
    return x.astype("f4") if isinstance(x, np.ndarray) and x.dtype == np.float16 else x


def numpy_scope() -> dict[str, Any]:
    helpers = {"data": data, "new": data, "moved": lambda x, _: x.copy(), "added": lambda x: x}
    helpers |= dict.fromkeys(("loaded", "opened"), helpers["moved"])
    helpers["sortable"] = _sortable
    helpers |= {"windows": np.lib.stride_tricks.sliding_window_view, "mapped": lambda f, x: f(x)}
    return {"np": np, "xp": np, "intersect1d": _intersect1d, "isin": _isin} | helpers


def _fits(shape: Sequence[int], into: Sequence[int]) -> bool:
    return len(shape) <= len(into) and all(a in (1, b) for a, b in zip(shape[::-1], into[::-1]))
