"""Entries for what NumPy has beyond the standard, and for linalg and fft."""

import numpy as np

from tests.support.programs.entries import REAL, WHOLE, is_moderate
from tests.support.programs.writing import Draw, Line, entry


def _is_tame(x: np.ndarray) -> bool:
    """Whether it has elements, and all of them small."""
    return bool(x.size) and x.dtype != np.float16 and bool((np.abs(x.astype(complex)) < 200).all())


@entry(2)
def skipping_nan(d: Draw):
    x = d.array(REAL, ndim=1, where=is_moderate)
    name = d.choice(["nansum", "nanmean", "nanmax", "nanmin", "nancumsum"])
    axis = d.axis(x) if name == "nancumsum" else d.axes(x)
    return Line(f"{d.new} = xp.{name}({x}, axis={axis})", "terms")


@entry(2)
def windows(d: Draw):
    x = d.array(REAL, ndim=1, where=is_moderate)
    view = f"xp.lib.stride_tricks.sliding_window_view({x}, {d.randint(1, 4)}, {d.axis(x)})"
    if d.random() < 0.3:
        return f"{d.new} = {view}"
    return Line(
        f"{d.new} = xp.{d.choice(['sum', 'max', 'nanmean', 'nanmin'])}({view}, -1)", "terms"
    )


@entry()
def pad(d: Draw):
    x = d.array(ndim=1)
    widths = [(d.randint(0, 2), d.choice([0, 1, 5])) for _ in d[x].shape]
    mode = d.choice(["constant", "edge", "wrap", "reflect", "symmetric"])
    return f"{d.new} = xp.pad({x}, {widths}, {mode!r})"


@entry()
def difference(d: Draw):
    x = d.array("iuf", ndim=1)
    return f"{d.new} = xp.{d.choice(['diff', 'gradient'])}({x}, axis={d.axis(x)})"


@entry()
def diagonal(d: Draw):
    x = d.array(ndim=2)
    first, second = d.sample(range(d[x].ndim), 2)
    return f"{d.new} = xp.diagonal({x}, {d.randint(-2, 2)}, {first}, {second})"


@entry()
def einsum(d: Draw):
    x = d.array(WHOLE + "f", ndim=1, where=_is_tame)
    labels = "abcdefgh"[: d[x].ndim]
    shared = d.sample(labels, d.randint(0, len(labels)))
    other = d.fresh((*(d[x].shape[labels.index(own)] for own in shared), 2), "i4")
    output = d.sample(labels + "z", d.randint(0, len(labels)))
    subscripts = f"{labels},{''.join(shared)}z->{''.join(output)}"
    return Line(f"{d.new} = xp.einsum({subscripts!r}, {x}, {other})", "terms")


@entry()
def along_an_axis(d: Draw):
    x = d.array(WHOLE, ndim=1, where=lambda x: x.size < 2000)
    return f"{d.new} = xp.apply_along_axis(lambda line: line[::-2], {d.axis(x)}, {x})"


@entry()
def spectrum(d: Draw):
    """An error goes by the whole line, so each result is lifted to be at least that large."""
    x = d.array(REAL, ndim=1, where=_is_tame)
    name, axis = d.choice(["fft", "ifft", "rfft"]), d.axis(x)
    lift = 1000 * d[x].shape[axis]
    return Line(f"{d.new} = xp.fft.{name}({x}, axis={axis}) / {lift} + 1", "result")


@entry()
def singular_values(d: Draw):
    x = d.array(REAL, ndim=2, where=_is_tame)
    return Line(f"{d.new} = xp.linalg.svdvals({x}) / {1000 * d[x].size} + 1", "result")


@entry()
def spectrum_of_several_axes(d: Draw):
    x = d.array(REAL, ndim=1, where=_is_tame)
    name, axes = d.choice(["fftn", "rfftn", "irfftn"]), d.axes(x)
    return Line(f"{d.new} = xp.fft.{name}({x}, axes={axes}) / {1000 * d[x].size} + 1", "result")


@entry()
def norm(d: Draw):
    x = d.array(REAL, ndim=1, where=_is_tame)
    order = d.choice(["1", "2", "np.inf"])
    return Line(f"{d.new} = xp.linalg.vector_norm({x}, axis={d.axes(x)}, ord={order})", "result")


@entry()
def well_conditioned(d: Draw):
    """The matrix is so near the identity that every entry of a result is good to a few eps."""
    x = d.array(REAL, ndim=2, where=lambda x: _is_tame(x) and x.shape[-1] < 40)
    *_, rows, side = d[x].shape
    a = f"({x}.mT.astype('f8') @ {x} / {10**6 * rows * side} + xp.eye({side}))"
    calls = [f"inv({a})", f"cholesky({a})", f"eigvalsh({a})", f"det({a})", f"solve({a}, {a} * 2)"]
    return Line(f"{d.new} = xp.linalg.{d.choice(calls)} + 2", "result")


@entry()
def spread_skipping_nan(d: Draw):
    x = d.array("f", ndim=1, where=lambda x: is_moderate(x) and not (np.abs(x) >= 9).any())
    return Line(f"{d.new} = xp.nanvar({x}, axis={d.axes(x)}) + 1", "result")
