"""Checking a kernel's footprint: boxes of its result, computed alone, must have the whole's bits.

It runs in this process, on made-up shards. They are longer than a case's along every dimension that
can be cut, since it takes a few dozen elements for a library to switch to vectors or blocks.
"""

import itertools
import math
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np

from skerry.layout import Spec
from skerry.layout.tiles import inside
from skerry.plan.kernel import Footprint, ShapeDtype
from skerry.plan.steps import Compute

_ELEMENTS = 600  # of the result's dimensions that can be cut, together
_BOXES = 6


def check_footprint(
    rng: np.random.Generator, step: Compute, operands: Sequence[Spec], arguments: tuple[Any, ...]
) -> bool:
    """Whether there was anything to check. If the footprint is wrong, raises `AssertionError`."""
    kernel, (result, *more) = step.kernel, step.results
    footprint = None if more else kernel.footprint([x.shape for x in operands], result.shape)
    if footprint is None:
        return False
    indexing = step.indexing(operands)
    assert indexing
    cut = [label for d, label in enumerate(footprint.output) if d not in indexing.whole]
    lengths = dict.fromkeys(cut, math.ceil(_ELEMENTS ** (1 / max(1, len(cut)))) | 1)
    reach = dict(footprint.reach)

    def shape_of(labels: Sequence[Hashable], x: Spec, extra: dict[Hashable, int]) -> Any:
        dims = zip(labels, x.layout.dims, strict=True)
        return tuple(lengths[k] + extra.get(k, 0) if k in lengths else d.longest for k, d in dims)

    shapes = [
        shape_of(labels, x, reach) for labels, x in zip(footprint.inputs, operands, strict=True)
    ]
    wanted = ShapeDtype(shape_of(footprint.output, result, {}), result.dtype)
    if 0 in wanted.shape or 0 in shapes[0]:
        return False
    with np.errstate(all="ignore"):
        for is_tame in (False, True):
            shards = [_made_up(rng, shape, x.dtype, is_tame) for shape, x in zip(shapes, operands)]
            try:
                (whole,) = kernel([*shards, *arguments], [wanted])
            except Exception:  # it needs data of a special kind
                continue
            for number in range(_BOXES):
                sides = {label: _side(rng, n, number) for label, n in lengths.items()}
                box, piece = _piece(step, footprint, shards, arguments, wanted, sides)
                _compare(step, footprint, box, piece, inside(np.asarray(whole), box))
            return True
    return False


def _piece(
    step: Compute,
    footprint: Footprint,
    shards: list[np.ndarray],
    arguments: tuple[Any, ...],
    wanted: ShapeDtype,
    sides: dict[Hashable, slice],
) -> tuple[tuple[slice, ...], np.ndarray]:
    """One box of the result, computed as a stage would."""
    reach = dict(footprint.reach)
    wider = {k: slice(side.start, side.stop + reach.get(k, 0)) for k, side in sides.items()}
    blocks = [
        inside(x, tuple(wider.get(label, slice(None)) for label in labels))
        for labels, x in zip(footprint.inputs, shards, strict=True)
    ]
    box = tuple(sides.get(label, slice(0, n)) for label, n in zip(footprint.output, wanted.shape))
    bounds = [end for side in box for end in (side.start, side.stop)]
    lengths = dict(zip(itertools.chain(*footprint.inputs), (n for x in shards for n in x.shape)))
    for label, length in lengths.items() if step.kernel.reduces else ():
        bounds += [0, length] * (label is not None and label not in footprint.output)
    out = inside(np.zeros(wanted.shape, wanted.dtype), box)
    step.kernel.tiled([x.shape for x in shards], wanted)(bounds, [*blocks, *arguments], out)
    return box, out


def _compare(
    step: Compute,
    footprint: Footprint,
    box: tuple[slice, ...],
    piece: np.ndarray,
    whole: np.ndarray,
) -> None:
    for a, b in (piece.real, whole.real), (piece.imag, whole.imag):
        if not (((a == b) & (np.signbit(a) == np.signbit(b))) | ((a != a) & (b != b))).all():
            place = ", ".join(f"{side.start}:{side.stop}" for side in box)
            raise AssertionError(
                f"[{place}] of a result has other bits when it is computed alone, though the "
                f"labels {footprint.inputs} -> {footprint.output} say that it needs nothing else. "
                f"Either a dimension must be whole, or the rounding depends on the size of the "
                f"block, as a matrix product's can. The kernel is {step.kernel}"
            )


def _side(rng: np.random.Generator, length: int, number: int) -> slice:
    """The first box is a single element, which is where libraries take their own paths."""
    start = int(rng.integers(length))
    return slice(start, int(rng.integers(start, length)) + 1 if number else start + 1)


def _made_up(
    rng: np.random.Generator, shape: tuple[int, ...], dtype: np.dtype, is_tame: bool
) -> np.ndarray:
    """Numbers whose sums round. Tame ones are valid as indices and as definite matrices too."""
    if dtype.kind in "biu":
        data = np.array(rng.integers(0, 1 if is_tame else 5, shape), dtype)
    else:
        data = np.array(rng.random(shape) + 1j * rng.random(shape))
        if not is_tame:
            data[rng.random(shape) < 0.01] = np.nan
        elif len(shape) > 1 and shape[-1] == shape[-2]:
            data += 4 * shape[-1] * np.eye(shape[-1])
        data = np.array(data if dtype.kind == "c" else data.real, dtype)
    data = np.sort(data) if len(shape) == 1 else data  # it may be a table to look things up in
    data.flags.writeable = False  # or the kernel may take it as donated
    return data
