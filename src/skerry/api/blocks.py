"""Functions that give an array's chunks a meaning. See `chunks` for what those are."""

import contextlib
import functools
import itertools
import math
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import DTypeLike

from skerry.api import chunks as labels
from skerry.api.array import Array, as_array
from skerry.api.calls import operation, publish
from skerry.api.chunks import LargeBlockError, Lengths
from skerry.api.functions.applying import apply_gufunc, captured_for, trial
from skerry.api.functions.creation import arange, asarray
from skerry.api.functions.manipulation import concat, permute_dims, reshape, stack
from skerry.api.functions.padding import pad
from skerry.api.functions.taking import take
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.driver.passes.spilling import SLACK
from skerry.errors import PlanError
from skerry.layout import Shard
from skerry.ops.per_block import Blocks, Grid, Names, Positioned, Result, unless_different
from skerry.shipping.capture import WithConstants, name_of
from skerry.units import format_bytes

_LONGEST_INDEX = 2**20  # that is made on the driver
_SINGLE = "<the only block>"  # a dimension along which even one block can be given to one worker
_COPIES_OF_A_BLOCK = 2  # and of its results, that `ops.blockwise` plans for while the function runs


@operation
def rechunk(x: Array, /, chunks: Any = "auto", **ignored: Any) -> Array:
    """The same elements, labelled with other chunks. Nothing is moved or computed.

    `chunks` takes the forms that Dask's does. They matter only to `map_blocks`, to `to_zarr`, and
    to other packages that read `x.chunks`. Dask's settings for how to rechunk are ignored.
    """
    x = as_array(x)
    found = labels.normalized(chunks, x.shape, x.itemsize, labels.labels_of(x))
    return labels.set_labels(Array(x._get())._as_scalar(x._is_scalar), found)


def map_blocks(
    func: Callable[..., Any],
    /,
    *args: Any,
    dtype: DTypeLike | None = None,
    chunks: Sequence[Any] | None = None,
    drop_axis: Any = None,
    new_axis: Any = None,
    meta: Any = None,
    name: str | None = None,
    token: str | None = None,
    **kwargs: Any,
) -> Array:
    """Call `func` on the workers, once for each chunk, as Dask's function of this name does.

    Each chunk is brought whole to one worker. An array that was never given chunks is one chunk.
    Where an array has only one, every call gets that. Arguments that are not our arrays reach every
    call as they are. If `func` has a parameter called `block_id` or `block_info`, it is told where
    the chunk lies. `name` and `token` are ignored.

    After a step for which Dask chooses new chunks, such as `pad`, this raises `ValueError` until
    you have chosen them with `rechunk`.

    Parameters
    ----------
    func
        Your function.
    dtype
        The result's. By default it is `meta`'s, or is found by trying `func`.
    chunks
        The result's chunks, or the shape of each, if `func` changes the shape.
    drop_axis
        Axes that `func` removes. It gets them whole.
    new_axis
        Where the result has new axes.
    """
    arrays = [x for x in args if isinstance(x, Array)]
    if not arrays:
        raise TypeError("map_blocks needs at least one array on a mesh")
    ndim = max(x.ndim for x in arrays)
    dropped = () if drop_axis is None else normalize_axis_tuple(drop_axis, ndim)
    operands, grid = _block_grid(arrays, dropped)
    dims: list[Hashable] = [d for d in range(ndim) if d not in dropped]
    if new_axis is None:
        new_axis = range(len(chunks or ()) - len(dims))
    for axis in sorted(np.atleast_1d(new_axis).tolist()):
        dims.insert(axis, f"new {axis}")
    lengths = [grid.get(d, (1,)) for d in dims]
    if chunks is not None:
        pairs = zip(chunks, lengths, strict=True)
        lengths = [tuple(own) if np.ndim(own) else (own,) * len(old) for own, old in pairs]
    constants = {k: x for k, x in enumerate(args) if not isinstance(x, Array)}
    sizes = dict(zip(dims, lengths, strict=True))
    places = [k for k in range(len(args)) if k not in constants]
    layouts: dict[int | None, Grid] = {
        k: {d: grid[d] for d in names} for k, (_, names) in zip(places, operands, strict=True)
    }
    call = Positioned(WithConstants(func, constants), kwargs, layouts | {None: sizes})
    call.dtype = _dtype_of(call, arrays, dtype, meta)
    return per_block(call, operands, grid, [Result(tuple(dims), call.dtype)], sizes)[0]


def _block_grid(
    arrays: Sequence[Array], dropped: Sequence[int]
) -> tuple[list[tuple[Array, Names]], dict[Hashable, Lengths]]:
    """Blocks are matched by their number. A dimension of one chunk goes whole to every call, and
    so has a name of its own, unless no array has more."""
    ndim = max(x.ndim for x in arrays)
    sides = [
        {d: (sum(own),) if d in dropped else own for d, own in enumerate(x.chunks, ndim - x.ndim)}
        for x in arrays
    ]
    labels.refuse_guesses("map_blocks", (pair for side in sides for pair in side.items()))
    grid: dict[Hashable, Lengths] = {
        d: max((side[d] for side in sides if d in side), key=lambda own: (len(own), sum(own) != 1))
        for d in range(ndim)
    }
    operands: list[tuple[Array, Names]] = []
    for k, (x, side) in enumerate(zip(arrays, sides, strict=True)):
        if any(len(own) > 1 and own != grid[d] for d, own in side.items()):
            raise ValueError("the arrays' chunks differ; give them the same with rechunk()")
        grid |= {(k, d): own for d, own in side.items() if own != grid[d]}
        operands.append((x, tuple((k, d) if (k, d) in grid else d for d in side)))
    return operands, grid


def blockwise(
    func: Callable[..., Any],
    out_ind: Iterable[Hashable],
    *pairs: Any,
    dtype: DTypeLike | None = None,
    adjust_chunks: Mapping[Hashable, Any] | None = None,
    new_axes: Mapping[Hashable, Any] | None = None,
    concatenate: bool | None = None,
    meta: Any = None,
    align_arrays: bool = True,
    name: str | None = None,
    token: str | None = None,
    **kwargs: Any,
) -> Array:
    """Dask's `blockwise`: `pairs` are each argument and its dimensions' names, or None for none."""
    given, dims = list(zip(pairs[::2], pairs[1::2], strict=True)), tuple(out_ind)
    operands = [(asarray(x), tuple(names)) for x, names in given if names is not None]
    constants = {k: x for k, (x, names) in enumerate(given) if names is None}
    shared = shared_chunks(operands)
    if (gone := shared.keys() - set(dims)) and not concatenate:
        raise NotImplementedError("on a mesh, blockwise needs concatenate=True to drop a dimension")
    for k, (x, names) in enumerate(operands):
        cut = [(d, own) for d, own in enumerate(x.chunks) if names[d] not in gone]
        labels.refuse_guesses("blockwise", cut)
        # A dimension that is broadcast goes whole to every call, and so has a name of its own.
        is_broadcast = [n == 1 < sum(shared[own]) for own, n in zip(names, x.shape, strict=True)]
        operands[k] = x, tuple((k, own) if b else own for own, b in zip(names, is_broadcast))
    grid = shared_chunks(operands)
    if not align_arrays and any(x.chunks != tuple(map(grid.get, own)) for x, own in operands):
        raise NotImplementedError(
            "on a mesh, blockwise cannot pair blocks by their numbers. Give the operands equal "
            "chunks with rechunk(), or leave out align_arrays=False"
        )
    grid |= {own: (sum(grid[own]),) for own in gone}
    sizes = grid | {own: tuple(np.ravel(n).tolist()) for own, n in (new_axes or {}).items()}
    for own, new in (adjust_chunks or {}).items():
        lengths = list(map(new, sizes[own])) if callable(new) else new
        sizes[own] = tuple(np.broadcast_to(lengths, len(sizes[own])).tolist())
    call = Positioned(WithConstants(func, constants), kwargs, {})
    dtype = _dtype_of(call, [x for x, _ in operands], dtype, meta)
    sizes = {own: sizes[own] for own in dims}
    return per_block(call, operands, grid, [Result(dims, dtype)], sizes)[0]


def _dtype_of(call: Positioned, arrays: Sequence[Array], dtype: Any, meta: Any) -> np.dtype:
    if dtype is not None or meta is not None:
        return np.dtype(meta.dtype if dtype is None else dtype)
    dtypes, shapes = [x.dtype for x in arrays], [(1,) * x.ndim for x in arrays]
    poll = arrays[0]._program.raise_if_failed if arrays else bool
    first = functools.partial(_first_result, call)
    captured = captured_for(arrays[0] if arrays else None, first, name_of(call))
    (tried,) = trial(captured, dtypes, shapes, 1, "dtype", poll)
    return tried.dtype


def _first_result(call: Positioned, *blocks: np.ndarray) -> Any:
    return call({}, *blocks)[0]


def shared_chunks(operands: Sequence[tuple[Any, Names]]) -> dict[Any, Lengths]:
    """For each named dimension, the chunks that suit all the arrays which have it."""
    sides: dict[Hashable, list[Lengths]] = {}
    for x, dims in operands:
        for name, own in zip(dims, x.chunks, strict=True):
            sides.setdefault(name, []).append(own)
    return {name: labels.common(own) or (0,) for name, own in sides.items()}


def per_block(
    function: Callable[..., Sequence[Any]],
    operands: Sequence[tuple[Array, Names]],
    grid: Grid,
    results: Sequence[Result],
    result_grid: Grid,
) -> list[Array]:
    """Call `function(position, *blocks)` for each block of `grid`.

    It returns a block of each result. `position` gives the block's number along each dimension.
    A result that lacks one of the grid's dimensions must be the same for all blocks along it.
    """
    for name, lengths in result_grid.items():
        if len(lengths) != (count := len(grid.get(name, (1,)))):
            raise ValueError(
                f"each block gives one block of the result, but along {name!r} there are {count} "
                f"blocks and the result has {len(lengths)}"
            )
    spans = {name: range(len(lengths)) for name, lengths in grid.items() if len(lengths) > 1}
    spans = spans or {_SINGLE: range(1)}
    grid = {_SINGLE: (1,), **grid}
    call = Blocks(function, [d for _, d in operands], grid, results, result_grid, "same kind")
    arrays = [x for x, _ in operands]
    _refuse_large_blocks(call, arrays)
    found = _over(call, arrays, spans)
    return [
        rechunk(x, [result_grid[name] for name in result.dims])
        for x, result in zip(found, results, strict=True)
    ]


def _refuse_large_blocks(call: Blocks, arrays: Sequence[Array]) -> None:
    """Raise if no plan could hold one block, and smaller ones would help. The advice cuts what the
    user has made whole only if nothing else can be cut."""
    parts = [(x.dtype, dims, call.grid) for x, dims in zip(arrays, call.dims, strict=True)]
    parts += [(dtype, dims, call.result_grid) for dims, dtype in call.results]

    def size(cuts: Mapping[Hashable, int]) -> int:
        sides = ([x.itemsize, *(cuts.get(d, max(own[d])) for d in dims)] for x, dims, own in parts)
        return sum(map(math.prod, sides))

    limit, cuts = arrays[0]._program.ledger.highest_limit, dict[Hashable, int]()
    if not limit or _COPIES_OF_A_BLOCK * size({}) <= limit + SLACK:
        return
    kept = {d for own in call.results for d in own.dims if call.grid.get(d) == call.result_grid[d]}
    free = [d for d in call.grid if d in kept and any(d in dims for dims in call.dims)]
    room = min(labels.AUTO_BYTES, limit // (6 * _COPIES_OF_A_BLOCK))
    for d in sorted(free, key=lambda d: labels.is_chosen(call.grid[d]) and len(call.grid[d]) == 1):
        if size(cuts) > room and max(call.grid[d]) > 1:
            cuts[d] = max(1, max(call.grid[d]) * room // size(cuts))
    if not cuts or _COPIES_OF_A_BLOCK * size(cuts) > limit:
        return
    raise LargeBlockError(
        f"{call.__name__} would get blocks that take {format_bytes(size({}))} with their results, "
        f"as its operands' chunks say, and memory_limit is {format_bytes(limit)}",
        cuts,
    )


def _over(call: Blocks, arrays: Sequence[Array], spans: dict[Hashable, range]) -> list[Array]:
    """The results for a box of blocks. `arrays` hold those blocks and no others."""

    def lengths(grid: Grid, name: Hashable) -> Lengths:
        return grid[name][spans[name].start : spans[name].stop] if name in spans else grid[name]

    for name, grid in itertools.product(spans, (call.grid, call.result_grid)):
        if name in grid and max(own := lengths(grid, name)) * len(own) > 2 * sum(own):
            return _in_halves(call, arrays, spans, name)  # padding would waste too much memory
    cut = tuple(spans)
    args = [
        _split(x, {name: lengths(call.grid, name) for name in dims}, cut)
        for x, dims in zip(arrays, call.dims, strict=True)
    ]
    for k, span in enumerate(spans.values()):
        args.append(
            reshape(
                arange(span.start, span.stop, device=arrays[0].mesh),
                (-1, *[1] * (len(cut) - k - 1)),
            )
        )
    outputs = [{name: lengths(call.result_grid, name) for name in own.dims} for own in call.results]
    padded = [tuple(map(max, own.values())) for own in outputs]
    cores = [x.shape[len(cut) :] for x in args[: len(arrays)]] + [()] * len(cut)
    signature = "->".join(
        ",".join(f"({','.join(f'n{n}' for n in shape)})" for shape in side)
        for side in (cores, padded)
    )
    run = functools.partial(
        apply_gufunc,
        functools.partial(call, cut=cut, padded=padded),
        signature,
        vectorize=True,
        output_dtypes=[own.dtype for own in call.results],
        output_sizes={f"n{n}": n for shape in padded for n in shape},
        casting=call.casting,
    )
    found = _placed_and_run(run, args, spans)
    found = found if len(outputs) > 1 else [found]
    found = [
        _agreed(x, {k: d for k, d in enumerate(cut) if d not in own})
        for x, own in zip(found, outputs, strict=True)
    ]
    return [_rejoined(x, own, cut) for x, own in zip(found, outputs, strict=True)]


def _placed_and_run(
    run: Callable[..., Any], args: Sequence[Array], spans: Mapping[Hashable, range]
) -> Any:
    """Left to the planner, a single block would be copied to every worker."""
    if _SINGLE not in spans or max(x.nbytes for x in args) <= args[0]._program.policy.floor:
        with contextlib.suppress(PlanError):
            return run(*args)
    # There are fewer blocks than workers, and it was the user who asked for that imbalance.
    counts = list(map(len, spans.values()))
    along = counts.index(max(counts))
    spread = [Shard(along)] * len(args[0].mesh.shape)
    return run(*(x.redistribute(spread) if x.shape[along] == counts[along] else x for x in args))


def _agreed(x: Array, along: Mapping[int, Hashable]) -> Array:
    """The first of `x` along these axes, which raises when it is read unless all are the same."""
    if not (along := {k: d for k, d in along.items() if x.shape[k] > 1}):
        return x
    first = x[tuple(slice(1 if k in along else None) for k in range(x.ndim))]
    are_same = ((x == first) | ((x != x) & (first != first))).all(tuple(along), keepdims=True)
    return unless_they_differ(first, are_same, list(along.values()))


def unless_they_differ(x: Array, are_same: Array, dims: list[Hashable]) -> Array:
    """`x`, which raises when it is read unless its blocks along `dims` were found the same."""
    check = functools.partial(unless_different, dims=dims)
    return apply_gufunc(check, "(),()->()", x, are_same, output_dtypes=x.dtype, is_ours=True)


def _in_halves(
    call: Blocks, arrays: Sequence[Array], spans: dict[Hashable, range], name: Hashable
) -> list[Array]:
    span, halves = spans[name], []
    middle = len(span) // 2
    edge = sum(call.grid[name][span.start : span[middle]])
    for own, side in ((span[:middle], slice(edge)), (span[middle:], slice(edge, None))):
        keys = [tuple(side if d == name else slice(None) for d in dims) for dims in call.dims]
        halves.append(_over(call, [x[key] for x, key in zip(arrays, keys)], spans | {name: own}))
    return [
        concat(pair, axis=dims.index(name))
        if name in dims
        else _agreed(stack(pair), {0: name})[0, ...]
        for pair, (dims, _) in zip(zip(*halves), call.results, strict=True)
    ]


def _is_regular(lengths: Lengths) -> bool:
    return set(lengths[:-1]) <= {max(lengths)}


def take_runs(x: Array, starts: Any, lengths: Any, axis: int) -> Array:
    """`take`, by stretches. Those that run past the end of the axis repeat its last element."""
    starts, lengths = np.broadcast_arrays(np.array(starts, np.intp), np.array(lengths, np.intp))
    if (total := int(lengths.sum())) > _LONGEST_INDEX and x.size:
        starts = np.minimum(starts, x.shape[axis] - 1)[lengths > 0]
        value = operations.resolve(x._get())
        return Array(transfers.take_stretches(value, axis, starts, lengths[lengths > 0]))
    index = np.arange(total) + (starts - (lengths.cumsum() - lengths)).repeat(lengths)
    return take(x, np.minimum(index, x.shape[axis] - 1), axis=axis)


def _split(x: Array, sides: Grid, cut: Names) -> Array:
    """The array as a batch of equal blocks, with one leading dimension for each of `cut`."""
    for axis, lengths in enumerate(sides.values()):
        if not _is_regular(lengths):
            x = take_runs(x, labels.bounds(lengths)[:-1], max(lengths), axis)
        elif missing := max(lengths) - lengths[-1]:
            x = pad(x, {axis: (0, missing)})
    x = reshape(x, [n for lengths in sides.values() for n in (len(lengths), max(lengths))])
    names = list(sides)
    order = [2 * names.index(name) for name in cut if name in sides]
    order += [d for d in range(0, x.ndim, 2) if d not in order] + list(range(1, x.ndim, 2))
    counts = [len(sides.get(name, (1,))) for name in cut]
    return reshape(permute_dims(x, order), [*counts, *map(max, sides.values())])


def _rejoined(x: Array, sides: Grid, cut: Names) -> Array:
    """The opposite of `_split`."""
    x = x[(*(slice(None) if name in sides else 0 for name in cut), ...)]
    kept, order = [name for name in cut if name in sides], []
    for axis, name in enumerate(sides, len(kept)):
        order += [kept.index(name), axis] if name in kept else [axis]
    x = reshape(permute_dims(x, order), [len(own) * max(own) for own in sides.values()])
    for axis, lengths in enumerate(sides.values()):
        if not _is_regular(lengths):
            x = take_runs(x, np.arange(len(lengths)) * max(lengths), lengths, axis)
        elif sum(lengths) < x.shape[axis]:
            x = x[(*[slice(None)] * axis, slice(sum(lengths)))]
    return x


publish(
    globals(), but=["blockwise", "per_block", "shared_chunks", "take_runs", "unless_they_differ"]
)
