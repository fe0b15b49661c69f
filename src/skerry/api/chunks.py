"""Chunks as labels: the blocks that a user asked for, which have nothing to do with placement.

Code written for Dask gives chunks a meaning. They are the blocks of `map_blocks`, the segments of a
spectrum and the files of a Zarr store. So an array may carry them, and results inherit them much as
Dask's do. They never move an element, and no plan depends on them.

A label is the lengths of one dimension's chunks, or None where nobody has asked for any.
"""

import functools
import inspect
import itertools
import math
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from skerry.api.handle import Handle
from skerry.units import MiB, parse_bytes

Lengths = tuple[int, ...]
Chunks = tuple[Lengths, ...]
Labels = tuple[Lengths | None, ...]
Shape = tuple[int, ...]

AUTO_BYTES = 128 * MiB
_ELEMENTWISE = {name for name, x in vars(np).items() if isinstance(x, np.ufunc) and not x.signature}
# Until some array has labels, an operation does not look for them.
in_use = False


def labels_of(x: Any) -> Labels:
    found = getattr(x, "_labels", None) if isinstance(x, Handle) else None
    return found or (None,) * len(getattr(x, "shape", ()))


def chunks_of(x: Any) -> Chunks:
    return tuple(own or (size,) for own, size in zip(labels_of(x), x.shape, strict=True))


def set_labels(x: Any, labels: Iterable[Lengths | None]) -> Any:
    """Label a new array, which nobody else holds yet."""
    global in_use
    labels = tuple(labels)
    x._labels = labels if any(labels) else None
    in_use = in_use or any(labels)
    return x


def regular(size: int, length: int) -> Lengths:
    whole, rest = divmod(size, max(1, length))
    return (max(1, length),) * whole + (rest,) * bool(rest) or (0,)


def bounds(lengths: Sequence[int]) -> list[int]:
    return list(itertools.accumulate(lengths, initial=0))


def normalized(
    asked: Any,
    shape: Shape,
    itemsize: int,
    previous: Sequence[Any] | None = None,
    limit: Any = None,
) -> Labels:
    """Labels from any of the forms that Dask accepts. A dimension left out keeps `previous`."""
    previous = previous or (None,) * len(shape)
    if isinstance(asked, Mapping):
        given = {range(len(shape))[d]: own for d, own in asked.items()}
        asked = [given.get(d) for d in range(len(shape))]
    elif not isinstance(asked, (tuple, list)):
        asked = [asked] * len(shape)
    elif len(shape) == 1 and len(asked) > 1:
        asked = [asked]
    if len(asked) != len(shape):
        raise ValueError(f"chunks {asked} do not have one entry for each dimension of {shape}")
    found = [
        None if isinstance(own, str) else _lengths(old if own is None else own, size)
        for own, old, size in zip(asked, previous, shape, strict=True)
    ]
    free = sorted((d for d, own in enumerate(asked) if isinstance(own, str)), key=shape.__getitem__)
    budget = next((asked[d] for d in free if asked[d] != "auto"), limit or AUTO_BYTES)
    fixed = (max(own or (shape[d],)) for d, own in enumerate(found) if d not in free)
    room = parse_bytes(budget) / itemsize / max(1, math.prod(fixed))
    for done, d in enumerate(free):
        # Multiples of the old chunks, so that none of a file's chunks is shared by two blocks.
        length, old = int(room ** (1 / (len(free) - done))), _lengths(previous[d], shape[d])
        if length < shape[d] and old and 0 < max(old) <= length:
            length -= length % max(old)
        found[d] = own = regular(shape[d], min(length, shape[d]))
        room /= max(1, own[0])
    return tuple(found)


def _lengths(asked: Any, size: int) -> Lengths | None:
    if asked is None:
        return None
    if np.isscalar(asked):
        if asked != int(asked) or (asked < 1 and asked != -1 and size):  # type: ignore[arg-type, operator]
            raise ValueError(f"a chunk's length must be a positive integer or -1, not {asked!r}")
        return regular(size, size if asked == -1 else int(asked))  # type: ignore[arg-type]
    lengths = tuple(map(int, asked))
    if sum(lengths) != size or min(lengths, default=-1) < 0:
        raise ValueError(f"chunks {lengths} do not add up to the dimension's length, {size}")
    return lengths


def common(labels: Iterable[Lengths | None]) -> Lengths | None:
    """The coarsest chunks that cut a dimension wherever any of `labels` does."""
    if not (given := [own for own in labels if own]):
        return None
    first, *others = given
    if all(own is first or own == first for own in others):
        return first
    cuts = sorted({cut for own in given for cut in bounds(own)})
    return tuple(np.diff(cuts).tolist()) or (0,)


def inherit(function: Callable[..., Any], args: Any, kwargs: dict[str, Any], result: Any) -> None:
    """Label the results of one of the user's operations from its operands."""
    operands = [*_arrays(args), *_arrays(kwargs.values())]
    if not any(getattr(x, "_labels", None) for x in operands):
        return
    first = operands[0]
    if function.__name__ in _ELEMENTWISE and type(result) is type(first) and not kwargs:
        own, shape = getattr(first, "_labels", None), first.shape
        alike = all(x.shape == shape and getattr(x, "_labels", own) is own for x in operands)
        if alike and result.shape == shape and not any(result is x for x in operands):
            result._labels = own  # the usual case, as quickly as it can be told
            return
    call = _Call(function, args, kwargs, operands)
    rule = _RULES.get(function.__name__, _by_axis)
    for x in _arrays([result]):
        if x.shape and not hasattr(x, "_labels") and not any(x is own for own in operands):
            found = list(rule(call, x.shape))
            set_labels(x, found if len(found) == x.ndim else _by_size(operands, x.shape))


def _arrays(items: Iterable[Any]) -> Iterator[Any]:
    for item in items:
        if isinstance(item, Handle):
            yield item
        elif isinstance(item, (list, tuple)) and item and type(item[0]) not in (int, float):
            yield from _arrays(item)


class _Call:
    def __init__(self, function: Any, args: Any, kwargs: dict[str, Any], arrays: list[Any]) -> None:
        self.function, self.args, self.kwargs, self.arrays = function, args, kwargs, arrays
        self.first = arrays[0]

    def argument(self, *names: str) -> Any:
        """The first of `names` that the function has, whether it was passed or not."""
        known = _parameters(self.function)
        for name in names:
            if name in self.kwargs:
                return self.kwargs[name]
            if name in known:
                place, default = known[name]
                return self.args[place] if place < len(self.args) else default
        return None

    def axes(self, ndim: int, *names: str) -> list[int]:
        found = self.argument(*names)
        found = () if found is None else found if np.iterable(found) else [found]
        return [int(d) % max(1, ndim) for d in found if isinstance(d, (int, np.integer))]


@functools.lru_cache(maxsize=1024)
def _parameters(function: Any) -> dict[str, tuple[float, Any]]:
    found = enumerate(inspect.signature(function).parameters.values())
    return {p.name: (math.inf if p.kind is p.KEYWORD_ONLY else k, p.default) for k, p in found}


_Side = tuple[Lengths | None, int]  # an operand's label and length, for one dimension
_Found = Iterable[Lengths | None]


def _sides(x: Any) -> list[_Side]:
    shape = np.shape(x)
    return list(zip(labels_of(x) or [None] * len(shape), shape, strict=True))


def _merged(sides: Iterable[_Side], size: int) -> Lengths | None:
    """Dimensions that keep their length keep their chunks. Others keep their chunks' length."""
    sides = [(own, old) for own, old in sides if own]
    if kept := common(own for own, old in sides if old == size):
        return kept
    own = next((own for own, old in sides if old > 1), None)
    return own and ((size,) if len(own) == 1 else regular(size, max(own)))


def _broadcast(operands: Sequence[Sequence[_Side]], shape: Shape) -> _Found:
    return [
        _merged((own[d] for own in operands if len(own) >= -d), shape[d])
        for d in range(-len(shape), 0)
    ]


def _by_size(arrays: Sequence[Any], shape: Shape) -> _Found:
    """With nothing better to go by, each dimension is the operands' next one of its length."""
    sides = [side for x in arrays for side in _sides(x)]
    for size in shape:
        place = next((k for k, side in enumerate(sides) if side[1] == size), None)
        yield None if place is None else sides.pop(place)[0]


def _by_axis(call: _Call, shape: Shape) -> _Found:
    """Elementwise functions, scans, reductions, and whatever else works along an `axis`."""
    ndim = max(x.ndim for x in call.arrays)
    operands = [_sides(x) for x in call.arrays]
    if len(shape) == ndim and (call.first.ndim == ndim or "axis" not in _parameters(call.function)):
        return _broadcast(operands, shape)
    gone = call.axes(call.first.ndim, "axis")
    kept = [side for d, side in enumerate(operands[0]) if d not in gone]
    if [size for _, size in kept] == list(shape[len(shape) - len(kept) :]):
        return _broadcast([kept], shape)
    return _by_size(call.arrays, shape)


def _elementwise(call: _Call, shape: Shape) -> _Found:
    if call.function.__name__ == "array_ufunc" and call.args[1] != "__call__":
        options = {"axis": 0, **call.args[3]}
        return _by_axis(_Call(call.function, (), options, call.arrays), shape)
    if getattr(call.args[0], "__name__", None) == "matmul":
        return _matmul(call, shape)
    return _broadcast([_sides(x) for x in call.arrays], shape)


def _permuted(call: _Call, shape: Shape) -> _Found:
    """NumPy itself says where each dimension goes, on an array with no elements."""
    ndim, name = call.first.ndim, call.function.__name__
    model = np.empty((0, *range(2, ndim + 1)))
    moved = getattr(np, name)(model, *call.args[1:], **call.kwargs)
    return [labels_of(call.first)[max(0, size - 1)] for size in moved.shape]


def _indexed(call: _Call, shape: Shape) -> _Found:
    x, key = call.args[:2]
    key = list(key) if isinstance(key, tuple) else [key]
    key = [np.asarray(k) if isinstance(k, (list, range, bool)) else k for k in key]
    spans = [
        0 if k is None or k is ... else k.ndim if getattr(k, "dtype", None) == bool else 1  # noqa: E721
        for k in key
    ]
    if not any(k is ... for k in key):
        key, spans = [*key, ...], [*spans, 0]
    sides, found, chosen, places = _sides(x), list[Lengths | None](), list[_Side](), list[int]()
    rest = len(sides) - sum(spans)
    for position, (k, span) in enumerate(zip(key, spans, strict=True)):
        span = rest if k is ... else span
        taken, sides = sides[:span], sides[span:]
        if k is None or k is ...:
            found += [None] if k is None else [own for own, _ in taken]
        elif isinstance(k, slice):
            found.append(_sliced(*taken[0], k))
        else:
            chosen += taken if np.ndim(k) else []
            places += [position] if places else [len(found), position]
    if new := len(shape) - len(found):
        # As in NumPy, index arrays that are apart put their dimensions first.
        at = places[0] if places[-1] - places[1] == len(places) - 2 else 0
        own = [_merged(chosen, shape[at])] if new == len(chosen) == 1 else [None] * new
        indices = [_sides(k) for k in key if isinstance(k, Handle) and k._spec.dtype.kind != "b"]
        found[at:at] = [a or b for a, b in zip(_broadcast(indices, shape[at : at + new]), own)]
    return found


def _sliced(lengths: Lengths | None, size: int, side: slice) -> Lengths | None:
    chosen = range(size)[side]
    if not lengths or chosen == range(size):
        return lengths
    if len(chosen) < 2:
        return (len(chosen),)
    rising = chosen if chosen.step > 0 else chosen[::-1]
    before = -((rising.start - np.cumsum((0, *lengths))) // rising.step)
    counts = np.diff(before.clip(0, len(rising)))
    return tuple(counts[counts > 0].tolist())[:: 1 if chosen.step > 0 else -1] or (0,)


def _taken(call: _Call, shape: Shape) -> _Found:
    sides, (axis, *_) = _sides(call.args[0]), call.axes(np.ndim(call.args[0]), "axis") or [0]
    if (new := len(shape) - len(sides) + 1) != 1:
        sides[axis : axis + 1] = [(None, 0)] * new
    return _broadcast([sides], shape)


def _flipped(call: _Call, shape: Shape) -> _Found:
    axes = call.axes(len(shape), "axis") or range(len(shape))
    return [own and own[:: -1 if d in axes else 1] for d, own in enumerate(labels_of(call.first))]


def _joined(call: _Call, shape: Shape) -> _Found:
    parts = [_sides(x) for x in call.args[0]] if call.args else []
    if not (axes := call.axes(len(shape), "axis")) or not parts:
        return []
    if call.function.__name__ == "stack":
        parts = [[*own[: axes[0]], (None, 1), *own[axes[0] :]] for own in parts]
    found = list(_broadcast(parts, shape))
    along = (own[axes[0]] for own in parts)
    found[axes[0]] = tuple(n for own, size in along for n in own or (size,) if n) or (0,)
    return found


def _reshaped(call: _Call, shape: Shape) -> _Found:
    """Chunks survive wherever each is still one run of the same elements."""
    sides, found = [side for side in _sides(call.first) if side[1] != 1], list[Lengths | None]()
    outer, old = 1, {}
    for own, size in sides:
        old[outer], outer = (own, size), outer * size
    outer = 1
    for size in shape:
        own, was = old.get(outer, (None, 0)) if size > 1 and call.first.size else (None, 0)
        whole = own and all(n * size % was == 0 for n in own)
        if own and whole and size != was:
            own = tuple(n * size // was for n in own)
        found.append(own if whole else None)
        outer *= size
    return found


def _windows(call: _Call, shape: Shape) -> _Found:
    ndim = call.first.ndim
    return [*_broadcast([_sides(call.first)], shape[:ndim]), *[None] * (len(shape) - ndim)]


def _matmul(call: _Call, shape: Shape) -> _Found:
    a, b = map(_sides, call.args[2] if call.function.__name__ == "array_ufunc" else call.args[:2])
    rows, columns = a[-2:-1], b[-1:] if len(b) > 1 else []
    blank = [(None, 0)] * len(rows + columns)
    return _broadcast([a[:-2] + rows + columns, b[:-2] + blank], shape)


def _einsum(call: _Call, shape: Shape) -> _Found:
    if not isinstance(text := call.args[0], str) or "->" not in text:
        return []
    inputs, output = text.replace(" ", "").replace("...", ".").split("->")

    def names(term: str, ndim: int) -> list[Any]:
        spread = list(range(len(term) - 1 - ndim, 0))
        return [name for letter in term for name in (spread if letter == "." else [letter])]

    terms = zip(inputs.split(","), call.args[1:])
    pairs = [pair for term, x in terms for pair in zip(names(term, np.ndim(x)), _sides(x))]
    return [
        _merged((side for name, side in pairs if name == wanted), size)
        for wanted, size in zip(names(output, len(shape)), shape)
    ]


def _gufunc(call: _Call, shape: Shape) -> _Found:
    """The loop's dimensions keep their chunks. A function's own dimensions have none."""
    if call.kwargs.get("axes") is not None or call.kwargs.get("axis") is not None:
        return []
    cores = re.findall(r"\(([^)]*)\)", call.args[1])
    operands = zip(map(_sides, call.args[2:]), cores)
    loops = [own[: len(own) - len(re.findall(r"\w+", core))] for own, core in operands]
    ndim = max(map(len, loops))
    return [*_broadcast(loops, shape[:ndim]), *[None] * (len(shape) - ndim)]


_RULES: dict[str, Callable[[_Call, Shape], _Found]] = {
    name: rule
    for rule, names in {
        _elementwise: "array_ufunc broadcast_to broadcast_arrays",
        _permuted: "permute_dims transpose moveaxis swapaxes rollaxis matrix_transpose",
        _indexed: "get_item",
        _taken: "take",
        _flipped: "flip",
        _joined: "concat concatenate stack",
        _reshaped: "reshape ravel squeeze expand_dims",
        _windows: "sliding_window_view",
        _matmul: "matmul",
        _einsum: "einsum",
        _gufunc: "apply_gufunc",
    }.items()
    for name in names.split()
}
