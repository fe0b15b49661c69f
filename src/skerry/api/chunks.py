"""Chunks as labels: the blocks that a user asked for, which have nothing to do with placement.

Code written for Dask gives chunks a meaning. They are the blocks of `map_blocks`, the segments of a
spectrum and the files of a Zarr store. So an array may carry them, and results inherit them much as
Dask's do. They never move an element, and no plan depends on them.

A label is the lengths of one dimension's chunks, or None where it has none. Lengths that the user
did not choose are `Unchosen`, or `Guessed`.

An operation declares how its results inherit labels, by naming one of the rules here. One that is
built from others needs no rule. Only elementwise work, slices, transposes, reductions and joins are
known to cut as Dask does. The chunks of a dimension that any other step changes are a guess.
"""

import itertools
import math
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from skerry.api.handle import Handle
from skerry.errors import PlanError
from skerry.layout.lengths import Guessed, Unchosen
from skerry.units import MiB, parse_bytes

Lengths = tuple[int, ...]
Chunks = tuple[Lengths, ...]
Labels = tuple[Lengths | None, ...]
Shape = tuple[int, ...]

AUTO_BYTES = 128 * MiB
# Until some array has labels, an operation does not look for them.
in_use = False
# The operations that are built from others, and cut a dimension as Dask's do though they change it.
_AS_IN_DASK = """append apply_gufunc array_ufunc column_stack dstack flip fliplr flipud hstack
isclose map_overlap rechunk rot90 stack vstack where""".split()  # noqa: SIM905


class LargeBlockError(PlanError):
    """One block of a function does not fit a worker. `cuts` are chunks that would."""

    def __init__(self, problem: str, cuts: Mapping[Hashable, int]) -> None:
        self._problem, self._cuts = problem, cuts
        self.name(None)

    def name(self, dims: Sequence[Hashable] | None) -> None:
        """Advise in the caller's terms. Dimensions that are known by number have these names."""
        cuts = {dims[d] if dims and type(d) is int else d: n for d, n in self._cuts.items()}
        method = "rechunk" if all(type(d) is int for d in cuts) else "chunk"
        advice = f"If it treats each place along {list(cuts)} alone, call .{method}({cuts}) first"
        self.args = (f"{self._problem}. {advice}. Otherwise raise memory_limit",)

    def __reduce__(self) -> Any:
        return PlanError, self.args


def is_chosen(label: Lengths | None) -> bool:
    return type(label) is tuple


def derived(lengths: Iterable[int], *sources: Lengths | None) -> Lengths:
    """`lengths`, as a guess if any of the labels that they come from is, or else as chosen if any
    of those is."""
    kinds = set(map(type, sources))
    return (Guessed if Guessed in kinds else tuple if tuple in kinds else Unchosen)(lengths)


def guessed(labels: Iterable[Lengths | None]) -> list[Lengths | None]:
    return [Guessed(own or ()) for own in labels]


def refuse_guesses(name: str, sides: Iterable[tuple[Hashable, Lengths]]) -> None:
    """Raise if `name` would get guessed blocks. `sides` pairs dimensions with their chunks."""
    guesses = {d: max(own) for d, own in sides if type(own) is Guessed and sum(own) > 1}
    if guesses:
        method = "rechunk" if all(type(d) is int for d in guesses) else "chunk"
        raise ValueError(
            f"{name} might get other blocks than it would with Dask, because an earlier step has "
            f"cut dimensions {list(guesses)} anew. Choose their chunks first, as in "
            f".{method}({guesses}), or with -1 for a whole dimension"
        )


def labels_of(x: Any) -> Labels:
    found = getattr(x, "_labels", None) if isinstance(x, Handle) else None
    return found or (None,) * len(getattr(x, "shape", ()))


def chunks_of(x: Any) -> Chunks:
    return tuple(own or derived([n], own) for own, n in zip(labels_of(x), x.shape, strict=True))


def set_labels(x: Any, labels: Iterable[Lengths | None]) -> Any:
    """Label a new array, which nobody else holds yet."""
    global in_use
    labels = tuple(labels)
    x._labels = None if labels.count(None) == len(labels) else labels
    in_use = in_use or x._labels is not None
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
    if asked is None or (isinstance(asked, Unchosen) and sum(asked) in (0, size)):
        return asked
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
    if not (sources := [own for own in labels if own is not None]):
        return None
    first, *others = [own for own in sources if own] or [()]
    if not all(own is first or own == first for own in others):
        cuts = sorted({cut for own in sources for cut in bounds(own)})
        first = tuple(np.diff(cuts).tolist()) or (0,)
    return first if all(type(own) is type(first) for own in sources) else derived(first, *sources)


def alike(new: Any, old: Any) -> Any:
    """Give a new array the labels of one that has the same shape."""
    return set_labels(new, labels_of(old)) if in_use else new


# Given the shape of one result and then the call's arguments, a rule gives the result's labels, or
# None to keep those that the operations inside it gave.
Found = Iterable[Lengths | None] | None
Rule = Callable[..., Found]
_Side = tuple[Lengths | None, int]  # an operand's label and length, for one dimension


def inherit(
    name: str, rule: Rule | None, args: Any, kwargs: dict[str, Any], result: Any, is_outermost: bool
) -> None:
    """Label the new results of the operation `name` from its operands."""
    operands = [*arrays_among(args), *arrays_among(kwargs.values())]
    if not any(getattr(x, "_labels", None) for x in operands):
        return
    for x in arrays_among([result]):
        if not x.shape or any(x is operand for operand in operands):
            continue
        if rule and (labels := rule(x.shape, *args, **kwargs)) is not None:
            set_labels(x, labels)
        if is_outermost and rule not in _EXACT and name not in _AS_IN_DASK:
            kept = [side for operand in operands for side in _sides(operand)]
            set_labels(x, [a if (a, n) in kept else Guessed(a or ()) for a, n in _sides(x)])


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
    sides = [(own, old) for own, old in sides if own is not None]
    if (kept := common(own for own, old in sides if old == size)) is not None:
        return kept
    if (own := next((own for own, old in sides if old > 1), None)) is None:
        return None
    return Guessed(own and ((size,) if len(own) == 1 else regular(size, max(own))))


def _broadcast(operands: Sequence[Sequence[_Side]], shape: Shape) -> list[Lengths | None]:
    return [
        _merged((own[d] for own in operands if len(own) >= -d), shape[d])
        for d in range(-len(shape), 0)
    ]


def broadcast(shape: Shape, /, *args: Any, **kwargs: Any) -> Found:
    """All the arrays among the arguments are broadcast together."""
    operands = [*arrays_among(args), *arrays_among(kwargs.values())]
    labels = getattr(operands[0], "_labels", None) if operands else None
    if labels and all(x.shape == shape and _are_same(labels_of(x), labels) for x in operands):
        return labels  # the usual case, as quickly as it can be told
    return _broadcast([_sides(x) for x in operands], shape)


def _are_same(first: Labels, second: Labels) -> bool:
    return first is second or (first == second and [*map(type, first)] == [*map(type, second)])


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
        own = [a or b for a, b in zip(_broadcast(indices, shape[at : at + new]), own)]
        found[at:at] = guessed(own)
        if new == len(chosen) == 1:
            found[at] = _listed(key, *chosen[0], shape[at]) or found[at]
    return found


def _listed(key: Any, lengths: Lengths | None, old: int, size: int) -> Lengths | None:
    """The chunks of `size` elements that a list picks, if all were alone or all were together."""
    if any(isinstance(k, Handle) for k in key):
        return None
    if lengths and max(lengths) == 1:
        return derived(regular(size, 1), lengths)
    return derived([size], lengths) if len(lengths or ()) < 2 and size <= old else None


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
        return derived([len(chosen)], lengths)
    rising = chosen if chosen.step > 0 else chosen[::-1]
    before = -((rising.start - np.cumsum((0, *lengths))) // rising.step)
    counts = np.diff(before.clip(0, len(rising)))
    return derived(counts[counts > 0].tolist()[:: 1 if chosen.step > 0 else -1] or [0], lengths)


def joined(shape: Shape, arrays: Any, /, axis: int | None = 0, **_: Any) -> Found:
    parts = [_sides(x) for x in arrays]
    if axis is None or not parts:
        return None
    found = _broadcast(parts, shape)
    along = [own[axis] for own in parts]
    lengths = [n for own, size in along for n in own or (size,) if n] or [0]
    found[axis] = derived(lengths, *(own for own, _ in along))
    return found


def reshaped(shape: Shape, x: Any, _: Any = None, /, order: Any = "C", **__: Any) -> Found:
    """A dimension that is neither split nor merged keeps its chunks. Those of the others are a
    guess, unless all of them were whole."""
    if order not in ("C", "c", None):
        return guessed([None] * len(shape))
    old = dict(zip(_places(x.shape), labels_of(x), strict=True))
    changed = [own for place, own in old.items() if place not in _places(shape) and place[1] > 1]
    is_guess = any(len(own or ()) > 1 or type(own) is Guessed for own in changed)
    firsts = {outer: (own, size) for (outer, size), own in old.items() if size > 1}
    found = list[Lengths | None]()
    for outer, size in _places(shape):
        own, was = firsts.get(outer, (None, 0)) if size > 1 and x.size else (None, 0)
        if size != was and size > 1:
            rows = _rescaled(own, was, size) if own else None
            own = Guessed(rows or ()) if is_guess else rows and derived(rows, own)
        found.append(own)
    return found


def _places(shape: Shape) -> list[tuple[int, int]]:
    """For each dimension: the product of the lengths before it, and its own length."""
    return [(math.prod(shape[:d]), size) for d, size in enumerate(shape)]


def _rescaled(lengths: Lengths, old: int, size: int) -> Lengths | None:
    """Chunks survive wherever each is still one run of the same elements, or can be cut to rows."""
    if all(n * size % old == 0 for n in lengths):
        return tuple(n * size // old for n in lengths)
    return _in_rows(lengths, old // size) if old % size == 0 else None


def _in_rows(lengths: Lengths, row: int) -> Lengths:
    """A row goes with the chunk in which it ends. One that would outgrow the longest is halved."""
    found, longest = list[int](), max(lengths)
    for rows in np.diff(np.array(bounds(lengths)) // row).tolist():
        found += [rows - rows // 2, rows // 2] if rows * row > longest else [rows]
    return tuple(filter(None, found))


def recut(shape: Shape, x: Any, /, *_: Any, **__: Any) -> Found:
    """The result begins with the first argument's dimensions, any of which Dask may cut anew."""
    return [*guessed(_broadcast([_sides(x)], shape[: x.ndim])), *[None] * (len(shape) - x.ndim)]


def ranked(shape: Shape, x: Any, /, axis: Any = None, *_: Any, **__: Any) -> Found:
    """As `reduced`, for a step that needs `axis` whole, for which Dask cuts the others anew."""
    found, sides = reduced(shape, x, axis) or (), _sides(x)
    along = [sides[d][0] for d in _axes(axis, len(sides))]
    return guessed(found) if any(len(own or ()) > 1 for own in along) else found


_EXACT = broadcast, indexed, joined, permuted, reduced, reshaped
