"""Chunks as labels: the blocks that a user asked for, which have nothing to do with placement.

Code written for Dask gives chunks a meaning. They are the blocks of `map_blocks`, the segments of a
spectrum and the files of a Zarr store. So an array may carry them, and results inherit them much as
Dask's do. They never move an element, and no plan depends on them.

A label is the lengths of one dimension's chunks, or None where nobody has asked for any.

An operation declares how its results inherit labels, by naming one of the rules here. One that is
built from others needs no rule. Nothing is guessed: a result that no rule reaches has no labels.
"""

import itertools
import math
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from contextvars import ContextVar
from typing import Any

import numpy as np

from skerry.api.handle import Handle
from skerry.units import MiB, parse_bytes

Lengths = tuple[int, ...]
Chunks = tuple[Lengths, ...]
Labels = tuple[Lengths | None, ...]
Shape = tuple[int, ...]

AUTO_BYTES = 128 * MiB
# Until some array has labels, an operation does not look for them.
in_use = False
_seeing_parts = ContextVar("seeing_parts", default=False)


class _WithParts(tuple[Lengths | None, ...]):
    """The labels of a join whose parts are too large to be chunks, which could not be streamed.
    Only a function of blocks is given them, as its answer may depend on them."""

    parts: Labels


def labels_of(x: Any) -> Labels:
    found = getattr(x, "_labels", None) if isinstance(x, Handle) else None
    if type(found) is _WithParts and _seeing_parts.get():
        return parts_of(x)
    return found or (None,) * len(getattr(x, "shape", ()))


def parts_of(x: Any) -> Labels:
    """The labels by which a function of blocks goes."""
    if type(found := getattr(x, "_labels", None)) is not _WithParts:
        return labels_of(x)
    return tuple(part or own for own, part in zip(found, found.parts, strict=True))


def set_parts(x: Any, parts: Iterable[Lengths | None]) -> Any:
    """For a new array, once it has its labels."""
    global in_use
    labels = _WithParts(labels_of(x))
    labels.parts = tuple(
        None if own == new else new for own, new in zip(labels, parts, strict=True)
    )
    if any(labels.parts):
        x._labels, in_use = labels, True
    return x


def in_parts(x: Any) -> Any:
    """The same array, with any parts as its chunks."""
    return x if parts_of(x) == labels_of(x) else x.rechunk(parts_of(x))


def chunks_of(x: Any) -> Chunks:
    return tuple(own or (size,) for own, size in zip(labels_of(x), x.shape, strict=True))


def set_labels(x: Any, labels: Iterable[Lengths | None]) -> Any:
    """Label a new array, which nobody else holds yet."""
    global in_use
    parts, labels = getattr(labels, "parts", None), tuple(labels)
    x._labels = labels if any(labels) else None
    in_use = in_use or any(labels)
    return set_parts(x, parts) if parts else x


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


def alike(new: Any, old: Any) -> Any:
    """Give a new array the labels of one that has the same shape."""
    return set_labels(new, labels_of(old)) if in_use else new


# Given the shape of one result and then the call's arguments, a rule gives the result's labels, or
# None to keep those that the operations inside it gave.
Found = Iterable[Lengths | None] | None
Rule = Callable[..., Found]
_Side = tuple[Lengths | None, int]  # an operand's label and length, for one dimension


def inherit(rule: Rule, args: Any, kwargs: dict[str, Any], result: Any) -> None:
    """Label the new results of an operation from its operands."""
    operands = [*arrays_among(args), *arrays_among(kwargs.values())]
    if not (given := [own for x in operands if (own := getattr(x, "_labels", None))]):
        return
    for x in arrays_among([result]):
        if not x.shape or any(x is operand for operand in operands):
            continue
        if any(map(any, given)) and (labels := rule(x.shape, *args, **kwargs)) is not None:
            set_labels(x, labels)
        inherit_parts(x, operands, rule, x.shape, *args, **kwargs)


def inherit_parts(x: Any, operands: Iterable[Any], rule: Rule, /, *args: Any, **kwargs: Any) -> Any:
    """Parts pass to a new result by the same call of a rule as its labels did."""
    if not any(type(getattr(own, "_labels", None)) is _WithParts for own in operands):
        return x
    token = _seeing_parts.set(True)
    try:
        parts = tuple(rule(*args, **kwargs) or ())
    finally:
        _seeing_parts.reset(token)
    return set_parts(x, parts) if parts else x


def arrays_among(items: Iterable[Any]) -> Iterator[Any]:
    for item in items:
        if isinstance(item, Handle):
            yield item
        elif isinstance(item, dict):
            yield from arrays_among(item.values())
        elif isinstance(item, (list, tuple)) and item and type(item[0]) not in (int, float):
            yield from arrays_among(item)


def _sides(x: Any) -> list[_Side]:
    shape = x._spec.shape if isinstance(x, Handle) else np.shape(x)
    return list(zip(labels_of(x) or [None] * len(shape), shape, strict=True))


def _axes(axis: Any, ndim: int) -> list[int]:
    return list(range(ndim)) if axis is None else [int(d) % max(1, ndim) for d in np.ravel(axis)]


def _merged(sides: Iterable[_Side], size: int) -> Lengths | None:
    """Dimensions that keep their length keep their chunks. Others keep their chunks' length."""
    sides = [(own, old) for own, old in sides if own]
    if kept := common(own for own, old in sides if old == size):
        return kept
    own = next((own for own, old in sides if old > 1), None)
    return own and ((size,) if len(own) == 1 else regular(size, max(own)))


def _broadcast(operands: Sequence[Sequence[_Side]], shape: Shape) -> list[Lengths | None]:
    return [
        _merged((own[d] for own in operands if len(own) >= -d), shape[d])
        for d in range(-len(shape), 0)
    ]


def broadcast(shape: Shape, /, *args: Any, **kwargs: Any) -> Found:
    """All the arrays among the arguments are broadcast together."""
    operands = [*arrays_among(args), *arrays_among(kwargs.values())]
    labels = getattr(operands[0], "_labels", None) if operands else None
    if labels and all(x.shape == shape and labels_of(x) == labels for x in operands):
        return labels  # the usual case, as quickly as it can be told
    return _broadcast([_sides(x) for x in operands], shape)


def like_first(shape: Shape, x: Any, /, *_: Any, **__: Any) -> Found:
    """The result has the first argument's dimensions, though their lengths may differ."""
    sides = _sides(x)
    return _broadcast([sides] if len(sides) == len(shape) else [], shape)


def reduced(shape: Shape, x: Any, /, axis: Any = None, *_: Any, **__: Any) -> Found:
    """The result ends with the first argument's dimensions, but for `axis`."""
    sides = _sides(x)
    gone = _axes(axis, len(sides))
    if len(shape) == len(sides):  # they were kept, with a length of one
        return [None if d in gone else label for d, (label, _) in enumerate(sides)]
    return _broadcast([[side for d, side in enumerate(sides) if d not in gone]], shape)


def labelled(
    shape: Shape, arrays: Sequence[Any], inputs: Sequence[Any], output: Sequence[Hashable]
) -> list[Lengths | None]:
    """Dimensions are named as for `einsum`. One named None is the same as no other."""
    pairs = [pair for x, names in zip(arrays, inputs) for pair in zip(names, _sides(x))]
    return [
        _merged((side for name, side in pairs if name == wanted and name is not None), size)
        for wanted, size in zip(output, shape, strict=True)
    ]


def permuted(shape: Shape, x: Any, /, axes: Sequence[int]) -> Found:
    return [labels_of(x)[d] for d in axes]


def indexed(shape: Shape, x: Any, key: Any) -> Found:
    key, spans = _spelled_out(key)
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
        keeps = len(chosen) == 1 and (new == 1 or set(chosen[0][0] or ()) == {1})
        own = [_merged(chosen, size) if keeps else None for size in shape[at : at + new]]
        indices = [_sides(k) for k in key if isinstance(k, Handle) and k._spec.dtype.kind != "b"]
        found[at:at] = [a or b for a, b in zip(_broadcast(indices, shape[at : at + new]), own)]
    return found


def _spelled_out(key: Any) -> tuple[list[Any], list[int]]:
    """A key's items, with an ellipsis, and how many dimensions each of the others takes."""
    items = list(key) if isinstance(key, tuple) else [key]
    items = [np.asarray(k) if isinstance(k, (list, range, bool)) else k for k in items]
    items += [] if any(k is ... for k in items) else [...]
    is_mask = [hasattr(k, "dtype") and k.dtype == bool for k in items]
    return items, [
        k.ndim if mask else int(k is not None and k is not ...) for k, mask in zip(items, is_mask)
    ]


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


def joined(shape: Shape, arrays: Any, /, axis: int | None = 0, **_: Any) -> Found:
    parts = [_sides(x) for x in arrays]
    if axis is None or not parts:
        return None
    found = _broadcast(parts, shape)
    along = (own[axis] for own in parts)
    found[axis] = tuple(n for own, size in along for n in own or (size,) if n) or (0,)
    return found


def reshaped(shape: Shape, x: Any, _: Any = None, /, order: Any = "C", **__: Any) -> Found:
    """Chunks survive wherever each is still one run of the same elements, or can be cut to rows."""
    if order not in ("C", "c", None):
        return None
    sides, found = [side for side in _sides(x) if side[1] != 1], list[Lengths | None]()
    outer, old = 1, {}
    for own, size in sides:
        old[outer], outer = (own, size), outer * size
    outer = 1
    for size in shape:
        own, was = old.get(outer, (None, 0)) if size > 1 and x.size else (None, 0)
        whole = own and all(n * size % was == 0 for n in own)
        if own and whole and size != was:
            own = tuple(n * size // was for n in own)
        elif own and not whole:
            own = _in_rows(own, was // size) if was % size == 0 else None
        found.append(own)
        outer *= size
    return found


def _in_rows(lengths: Lengths, row: int) -> Lengths:
    """A row goes with the chunk in which it ends. One that would outgrow the longest is halved."""
    found, longest = list[int](), max(lengths)
    for rows in np.diff(np.array(bounds(lengths)) // row).tolist():
        found += [rows - rows // 2, rows // 2] if rows * row > longest else [rows]
    return tuple(filter(None, found))


def windowed(shape: Shape, x: Any, /, *_: Any, **__: Any) -> Found:
    return [*_broadcast([_sides(x)], shape[: x.ndim]), *[None] * (len(shape) - x.ndim)]
