"""Entries for the operations whose movement, or whose shape, depends on the data."""

import numpy as np

from tests.support.programs.writing import Draw, Line, NoFit, entry

REAL = "biuf"


def index(d: Draw, size: int, shape: tuple[int, ...]) -> str:
    """Integers that are in bounds, from NumPy or on the mesh, and sometimes skewed."""
    if not size:
        raise NoFit
    spread = d.choice([2 * size, 2 * size, 2])
    maker = d.choice(["new", "data"])
    text = f"({maker}({3 * d.randrange(10**5)}, {shape}, 'i8') % {spread} - {size})"
    return f"np.sort({text} % {size})" if maker == "data" and shape and d.random() < 0.4 else text


def advanced_key(d: Draw, name: str) -> str:
    shape, items = list(d[name].shape), []
    common = d.choice([(), (1,), (5,), (5,), (3, 4), (0,)] if not d.big else [(3,), None])
    if d.random() < 0.35:  # one mask
        first = d.randrange(len(shape))
        own = shape[first : d.randint(first + 1, len(shape))]
        before = [d.choice([":", "::-1", "0"]) for _ in range(first)]
        return ", ".join([*before, d.fresh(own, "?", d.choice(["new", "new", "data"]))])
    chosen = d.randrange(len(shape))
    if common is None:  # as long as what it indexes, so that the result is no larger than `name`
        common = (shape[chosen],)
    for axis, size in enumerate(shape):
        own = tuple(d.choice([n, n, 1]) for n in common)
        others = [":", ":", "1:", "None, ::-1", "-1"]
        items.append(
            index(d, size, own) if axis == chosen or d.random() < 0.3 else d.choice(others)
        )
    return ", ".join(items)


@entry(3)
def advanced_subscript(d: Draw):
    x = d.array(ndim=1)
    return f"{d.new} = {x}[{advanced_key(d, x)}]"


@entry(3)
def advanced_write(d: Draw):
    x = d.array(REAL, ndim=1)
    key = advanced_key(d, x)
    try:
        shape = np.shape(eval(f"{x}[{key}]", d.scope))
    except IndexError:
        raise NoFit from None
    values = d.fresh([d.choice([n, n, n, 1]) for n in shape], d[x].dtype.str[1:])
    if d[x].dtype.kind in "iu" and d[x].flags.writeable and d.random() < 0.4:
        return f"np.{d.choice(['add', 'maximum', 'bitwise_xor'])}.at({x}, np.s_[{key}], {values})"
    return f"{x}[{key}] {d.choice(['=', '=', '*='])} {d.choice([values, values, 'True'])}"


@entry()
def take_along(d: Draw):
    x = d.array(ndim=1)
    axis = d.randrange(d[x].ndim)
    shape = tuple(d.choice([1, 4, n]) if k == axis else n for k, n in enumerate(d[x].shape))
    return f"{d.new} = xp.take_along_axis({x}, {index(d, d[x].shape[axis], shape)}, axis={axis})"


@entry()
def positions(d: Draw):
    x = d.array(ndim=1)
    texts = [f"xp.nonzero({x})[-1]", f"xp.argwhere({x})", f"xp.flatnonzero({x})"]
    return f"{d.new} = {d.choice(texts)}.copy()"


@entry()
def repeat(d: Draw):
    x = d.array(ndim=1)
    axis = d.axis(x)
    counts = d.choice(["2", f"{index(d, 2, (d[x].shape[axis],))} % 4"])
    texts = [f"xp.repeat({x}, {counts}, axis={axis})", f"xp.tile({x}, (2, {d.randint(0, 2)}))"]
    return f"{d.new} = {d.choice(texts)}.copy()"


@entry()
def distinct(d: Draw):
    name = d.choice(["index", "inverse", "counts"])
    x = d.array(REAL, ndim=1)
    return f"{d.new} = xp.unique(sortable({x}), return_{name}=True)[1].copy()"


@entry()
def sets(d: Draw):
    x, y = d.array("biu", ndim=1), d.array("biu", ndim=1)
    name = d.choice(["xp.union1d", "intersect1d", "xp.setdiff1d"])
    return f"{d.new} = {d.choice([f'xp.unique({x})', f'{name}({x}, {y})'])}.copy()"


@entry()
def look_up(d: Draw):
    x, y = d.array(REAL), d.array(REAL, ndim=1)
    side = d.choice(["left", "right"])
    texts = [
        f"xp.searchsorted(xp.sort(sortable({y}), axis=None), {x}, side={side!r})",
        f"isin({x}, {y})",
    ]
    return f"{d.new} = {d.choice(texts)}.copy()"


@entry()
def quantile(d: Draw):
    x = d.array("f", ndim=1, where=lambda x: x.size and x.itemsize > 2 and not np.isinf(x).any())
    skip = d.choice(["", "nan"]) if d[x].size < 5000 else ""  # NumPy's own is too slow
    q = d.choice(["0.3", "[0, 0.45, 1]"])
    call = d.choice([f"median({x}", f"quantile({x}, {q}, method='nearest'"])
    return Line(f"{d.new} = xp.{skip}{call}, axis={d.axis(x)}).copy()", "result")


@entry()
def count(d: Draw):
    x = d.array("iuf", ndim=1, where=lambda x: x.dtype != np.float16)
    texts = [f"xp.histogram({x}, 8, (-2, 2))[0]", f"xp.bincount(xp.digitize({x}, [0, 1]).ravel())"]
    return f"{d.new} = {d.choice(texts)}"
