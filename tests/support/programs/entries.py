"""What programs are made of: one function for each operation, or family of them.

In a line, `xp` is the library. `new` makes an array with random placements and `data` a NumPy
one; `moved` is a copy with other placements. `added` marks a sum within a line, and does nothing.
"""

import math

import numpy as np

from tests.support.programs.writing import Draw, Line, NoFit, entry

REAL, WHOLE = "biuf", "biu"


@entry(2)
def create(d: Draw):
    shape, dtype = d[d.array()].shape, d.dtype()
    return f"{d.new} = " + d.choice(
        [
            *[d.fresh(shape, dtype), d.fresh(d.shape(), dtype)] * 2,
            f"xp.full({shape}, {d.scalar()})",
            f"xp.ones_like({d.array()}, dtype={dtype!r})",
            f"xp.arange({math.prod(shape)}).reshape({shape})",
            f"xp.eye({d.randint(0, 7)}, {d.randint(1, 7)}, k={d.randint(-2, 2)}, dtype={dtype!r})",
            f"xp.linspace(-1.3, {d.randint(-2, 9)}, {d.choice([*shape, 1])})",
        ]
    )


@entry(3)
def move(d: Draw):
    return f"{d.new} = moved({d.array()}, {d.randrange(10**6)})"


@entry(2)
def forget(d: Draw):
    return f"del {d.array()}"


@entry(8)
def arithmetic(d: Draw):
    x = d.array(REAL)
    pair = [x, d.operand(d[x].shape, REAL)]
    d.shuffle(pair)
    return f"{d.new} = " + f" {d.choice('++--**/')} ".join(pair)


@entry(3)
def formula(d: Draw):
    """Several operations with no name for what lies between them."""
    x = text = d.array("f")
    for _ in range(d.randint(2, 5)):
        other = d.choice([d.operand(d[x].shape, REAL), f"xp.roll({x}, 1, {d[x].ndim - 1})"])
        sign = d.choice("+-*/")
        text = f"{'added' * (sign == '+')}({text} {sign} {other if d[x].ndim else 0.3})"
    return f"{d.new} = {text}"


@entry(2)
def comparison(d: Draw):
    x = d.array(REAL)
    sign = d.choice(["<", "<=", "==", "!=", ">", "//", "%", "&", "|", "^"])
    return f"{d.new} = {x} {sign} {d.operand(d[x].shape, REAL)}"


@entry(2)
def exact_function(d: Draw):
    name = d.choice(["negative", "abs", "sqrt", "square", "floor", "sign", "isnan", "logical_not"])
    return f"{d.new} = xp.{name}({d.array(REAL)})"


@entry(2)
def rounded_function(d: Draw):
    name = d.choice(["exp", "log", "sin", "cos", "tanh", "arctan", "log1p"])
    return Line(f"{d.new} = xp.{name}({d.array(REAL)})", "result")


@entry()
def extremes(d: Draw):
    x = d.array(REAL)
    text = f"xp.{d.choice(['maximum', 'minimum'])}({x}, {d.operand(d[x].shape, REAL)})"
    return Line(f"{d.new} = {text}", "result")  # either zero may be the larger


@entry()
def complex_arithmetic(d: Draw):
    x = d.array("c")
    if d.random() < 0.6:
        sum_ = f"{x} + {d.operand(d[x].shape)}"
        return f"{d.new} = " + d.choice([f"{x}.real", f"{x}.imag", f"xp.conj({x})", sum_])
    return Line(f"{d.new} = {x} * {d.operand(d[x].shape)}", "result")


@entry(2)
def where(d: Draw):
    x = d.array()
    shape = d[x].shape
    return f"{d.new} = xp.where({d.operand(shape, 'b')}, {x}, {d.operand(shape)})"


@entry(2)
def cast(d: Draw):
    x, dtype = d.array(), d.dtype()
    if d[x].dtype.kind in "fc" and np.dtype(dtype).kind in "iu":  # undefined when out of range
        x = f"xp.clip(xp.nan_to_num({x}.real), 0, 100)"
    return f"{d.new} = " + d.choice([f"{x}.astype({dtype!r})"] * 3 + [f"{x}.copy()"])


@entry(7)
def reduction(d: Draw):
    name = d.choice(["sum", "sum", "sum", "mean", "prod", "max", "min", "any", "all"])
    x = d.array(WHOLE) if name == "prod" else d.array(where=is_moderate)
    text = f"xp.{name}({x}, axis={d.axes(x)}, keepdims={d.random() < 0.4})"
    return Line(f"{d.new} = {text}", "terms" if name in ("sum", "mean") else "result")


@entry(3)
def reduction_of_a_move(d: Draw):
    """Shards must be long for a reduction to go ahead of a move, and few other arrays' are."""
    if any(d[x].ndim > 1 and d[x].shape[-2] >= 24 for x in d.arrays) and d.random() < 0.6:
        x = d.array(ndim=2, where=lambda x: x.shape[-2] >= 24 and is_moderate(x))
        name, axis = d.choice(["sum", "mean", "max"]), d.choice([-2, -2, (-2, -1), -1])
        return Line(
            f"{d.new} = xp.{name}({x}, axis={axis})", "result" if name == "max" else "terms"
        )
    count, width, other = d.choice([2, 2, 4, 5]), d.choice([24, 36, 48]), d.choice([1, 2, 3])
    x, y = (d.fresh((count * width, other), d.dtype()) for _ in range(2))
    moves = f"{x}.reshape({count}, {width}, {other})", f"{x}[::-1]", f"xp.concat([{x}, {y}])"
    return f"{d.new} = {d.choice([*moves, f'xp.roll({x}, {width - 1}, 0)'])}"


@entry()
def scan_from_the_end(d: Draw):
    x = d.fresh((d.choice([31, 48, 50]), d.choice([1, 3])), d.dtype(WHOLE))
    return f"{d.new} = xp.cumsum({x}[::-1], axis=0)[::-1]"


@entry()
def spread(d: Draw):
    x = d.array(where=lambda x: is_moderate(x) and np.abs(x.astype(complex)).max(initial=0) < 9)
    return Line(f"{d.new} = xp.var({x}, axis={d.axes(x)}, ddof={d.randint(0, 1)}) + 1", "result")


@entry()
def position(d: Draw):
    x = d.array(REAL, ndim=1)
    return f"{d.new} = xp.{d.choice(['argmax', 'argmin'])}({x}, axis={d.choice([None, d.axis(x)])})"


@entry(2)
def scan(d: Draw):
    x = d.array(ndim=1, where=is_moderate)
    name = d.choice(["sum", "prod"]) if d[x].dtype.kind in WHOLE else "sum"
    text = f"xp.cumulative_{name}({x}, axis={d.axis(x)}, include_initial={d.random() < 0.2})"
    return Line(f"{d.new} = {text}", "terms")


@entry(4)
def product(d: Draw):
    x = d.array(REAL, ndim=1, where=is_moderate)
    shape, dtype = d[x].shape, d.choice([d[x].dtype.str[1:], d.dtype("f")])
    other = d.fresh((shape[-1], *d.choice([(), (1,), (3,), (6,)])), dtype)
    texts = [f"{x} @ {other}", f"xp.vecdot({x}, {x})"]
    if shape[-1] != 1:  # with a matrix of one element, NumPy's takes 0 times infinity for 0
        texts.append(f"xp.tensordot({x}, {other}, 1)")
    if len(shape) > 1 and shape[-1] <= 4 * shape[-2]:
        texts.append(f"{x}.mT @ {x}")
    return Line(f"{d.new} = {d.choice(texts)}", "terms")


@entry(4)
def reshape(d: Draw):
    x = d.array()
    shape, left = [], d[x].size
    for _ in range(d.randint(0, 3)):
        shape.append(d.choice([n for n in (*range(1, 13), *d[x].shape) if n and not left % n]))
        left //= shape[-1]
    shape.insert(d.randint(0, len(shape)), left)
    return f"{d.new} = " + d.choice([f"{x}.reshape({tuple(shape)})"] * 5 + [f"{x}.ravel()"])


@entry(4)
def rearrange(d: Draw):
    x = d.array(ndim=1)
    shape = d[x].shape
    return f"{d.new} = " + d.choice(
        [
            f"{x}.T",
            f"xp.permute_dims({x}, {d.sample(range(len(shape)), len(shape))})",
            f"xp.expand_dims({x}, axis={d.axis(x)})",
            f"xp.squeeze({x})",
            f"xp.flip({x}, axis={d.axes(x)})",
            f"xp.broadcast_to({x}, {(2, *(3 if n == 1 else n for n in shape))})",
        ]
    )


@entry(5)
def subscript(d: Draw):
    x = d.array()
    return f"{d.new} = {x}[{d.key(x)}]"


@entry(6)
def write(d: Draw):
    x = d.array(where=lambda x: isinstance(x, np.ndarray))
    target = f"{x}[{d.key(x)}]"
    kinds = WHOLE if d[x].dtype.kind in "iu" else REAL
    sign = d.choice(["=", "=", "=", "+=", "-=", "*="]) if d[x].dtype.kind != "c" else "="
    return f"{target} {sign} {d.operand(np.shape(eval(target, d.scope)), kinds)}"


@entry(2)
def overlapping_write(d: Draw):
    x = d.array(ndim=1)
    before = ":, " * d.randrange(d[x].ndim)
    into, out_of = d.choice([("1:", ":-1"), (":-1", "1:"), ("::-1", ":"), (":", ":1")])
    return f"{x}[{before}{into}] {d.choice(['=', '+='])} {x}[{before}{out_of}]"


@entry(3)
def in_place(d: Draw):
    x = d.array(REAL)
    return f"{x} {d.choice('+-*/')}= {d.operand(d[x].shape, REAL)}"


@entry(3)
def roll(d: Draw):
    x = d.array(ndim=1)
    axis = d.choice([None, *[d.axis(x)] * 4])
    return f"{d.new} = xp.roll({x}, {d.choice([1, -1, 2, -5, 100])}, axis={axis})"


@entry(3)
def join(d: Draw):
    x = d.array(ndim=1)
    axis, same = d.axis(x), d.array(where=lambda y: y.shape == d[x].shape)
    before = ":, " * (axis % d[x].ndim)
    return f"{d.new} = " + d.choice(
        [
            f"xp.concat([{x}, {same}], axis={axis})",
            f"xp.concat([{x}[{before}1:], {same}[{before}-1:]], axis={axis})",
            f"xp.stack([{same}, {x}], axis={axis})",
        ]
    )


@entry()
def sort(d: Draw):
    x = d.array(REAL, ndim=1)
    return f"{d.new} = xp.{d.choice(['sort', 'argsort'])}({x}, axis={d.axis(x)}, stable=True)"


@entry()
def triangle(d: Draw):
    if d.big:
        raise NoFit
    return f"{d.new} = xp.{d.choice(['tril', 'triu'])}({d.array(ndim=1)}, k={d.randint(-2, 2)})"


def _advanced_key(d: Draw, x: str) -> str:
    shape = d[x].shape
    axis = d.randrange(len(shape))
    if d.random() < 0.4:
        sides = shape[axis : d.randint(axis + 1, len(shape))]
        return ":, " * axis + d.fresh(sides, "?", d.choice(["new", "data"]))
    size = d.choice([(3,), (2, 2), (7,)])
    indices = [f"{d.fresh(size, 'i8')} % {n}" for n in shape[axis : axis + d.randint(1, 2)]]
    if len(shape) - axis > 2 and d.random() < 0.5:  # apart, so that their dimensions go first
        indices[1:] = ["...", f"{d.fresh(size, 'i8')} % {shape[-1]}"]
    return ":, " * axis + ", ".join(indices)


@entry(2)
def advanced_subscript(d: Draw):
    x = d.array(ndim=1, where=np.size)
    return f"{d.new} = {x}[{_advanced_key(d, x)}]"


@entry(2)
def advanced_write(d: Draw):
    x = d.array(REAL, ndim=1, where=np.size)
    return f"{x}[{_advanced_key(d, x)}] {d.choice(['=', '+='])} {d.scalar('bi')}"


@entry()
def repeat(d: Draw):
    x = d.array(ndim=1)
    texts = [f"xp.repeat({x}, 2, axis={d.axis(x)})", f"xp.tile({x}, (2, 1))", f"xp.argwhere({x})"]
    return f"{d.new} = {d.choice(texts)}"


def is_moderate(x: np.ndarray) -> bool:
    """Whether its sums overflow in no order. NumPy's long half-precision ones are too rough."""
    if x.dtype.kind not in "fc":
        return True
    small = np.abs(x[np.isfinite(x)]).max(initial=0) < np.finfo(x.dtype).max ** 0.25
    return bool(small) and (x.dtype != np.float16 or x.size < 100)
