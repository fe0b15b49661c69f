"""`xarray.map_blocks`, which knows only Dask, and would call the function once on the whole."""

import contextlib
import functools
import hashlib
import math
from collections.abc import Callable, Collection, Container, Hashable, Mapping, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr

from skerry.api import line_functions
from skerry.api.array import Array
from skerry.api.blocks import per_block, rechunk, shared_chunks, unless_they_differ
from skerry.api.chunks import AUTO_BYTES, bounds, labels_of, refuse_guesses
from skerry.api.files import is_unread
from skerry.api.functions.applying import captured_for
from skerry.driver import foreign
from skerry.errors import MeshError
from skerry.integrations.wrapping import array_in, mesh_of, sk, wraps
from skerry.integrations.xarray import passed_along
from skerry.integrations.xarray.layers import closed_again
from skerry.integrations.xarray.ufuncs import is_installed
from skerry.ops.arguments import own_copy
from skerry.ops.per_block import Grid, Result, differing_along
from skerry.shipping.capture import name_of

Operands = Sequence[tuple[Array, Any]]  # each with the names of its dimensions

_LABELLED = (xr.DataArray, xr.Dataset)
_UNNAMED = "<the array>"
_MOST_REPEATED = 2**20  # elements of a coordinate, counting each block's copy
_COMPARED = 2  # blocks, along a dimension that such a coordinate lacks, if it is not run for all
as_one_block = ContextVar("as_one_block", default=False)


@wraps("xarray.core.parallel:map_blocks")
def _map_blocks(
    original: Any, func: Any, obj: Any, args: Any = (), kwargs: Any = None, template: Any = None
) -> Any:
    kwargs = {} if kwargs is None else kwargs
    if mesh_of(obj) is None or as_one_block.get():
        return original(func, obj, args, kwargs, template)
    original(lambda *_, **__: None, None, args, kwargs, template)  # for its errors
    if mesh_of(dict(kwargs)) is not None:
        raise TypeError("an array on a mesh cannot go in kwargs; put it in args, or load it")

    given = [obj, *args]
    places = [k for k, x in enumerate(given) if isinstance(x, _LABELLED)]
    labelled = xr.align(*(given[k] for k in places), join="exact", copy=False)
    for k, x in zip(places, labelled):
        given[k] = x
    parts = [_Parts(x) if k in places else x for k, x in enumerate(given)]
    operands = [pair for k in places for pair in parts[k].take_arrays()]
    grid = _grid(labelled, operands)
    if not line_functions.treats_lines_alone(func, kwargs, 0):
        refuse_guesses("map_blocks", grid.items())
    if _is_large_without_chunks([x for x, _ in operands]):
        return func(*given, **kwargs)  # as for NumPy's arrays, since no chunks were asked for

    passed = None
    if template is None:
        result, passed = _inferred(func, given, kwargs, _static(labelled, grid))
        model, sizes = _from_trial(result, labelled, grid)
    else:
        model, sizes = _from_template(template, grid)
    whole = _reduced(model, _newly_lacking(model, labelled, grid))
    grid, sizes = _with_whole(grid, whole), _with_whole(sizes, whole)
    lacking = _newly_lacking(model, labelled, grid)
    call = functools.partial(_OneBlock, func, parts, dict(kwargs), grid, sizes)
    made = {name for names in lacking.values() for name in names}
    is_packages = template is not None and is_installed(func)
    sampled = _fill(model, call, operands, grid, sizes, made, is_packages)
    _check_shared(model, call({}, set(), {}), labelled, operands, sampled, passed)
    return model.assembled(model.variables, model.indexes)


def _check_shared(
    model: "_Parts",
    call: "_OneBlock",
    labelled: Sequence[Any],
    operands: Operands,
    sampled: Container[Hashable],
    passed: Container[Hashable] | None,
) -> None:
    """Have each variable that several blocks give raise when it is read, if it is a reduction over
    them. Those that are only `passed` along need no check. Only a trial has told which."""
    may_join = operands[0][0].mesh._declared.is_pure is not False  # or each call may write a file
    static = _static(labelled, call.grid)
    doubted = [x for x in static if x in model.variables and (may_join or x in sampled)]
    if passed is None:
        passed = _passed_by_first_block(call, operands, static, doubted)
    replaced = [x for x in doubted if x not in passed]
    _check_on_all_blocks(model, call, operands, [x for x in replaced if x in sampled])
    if may_join:
        for d, names in _newly_lacking(model, labelled, call.grid, replaced).items():
            _check_on_joined_blocks(model, call, operands, d, names)


def _static(labelled: Sequence[Any], grid: Grid) -> list[Hashable]:
    """The arguments' variables that several blocks share, but for indexes and names."""
    cut = {d for d, lengths in grid.items() if len(lengths) > 1}
    names = (
        name
        for x in labelled
        for name, v in (x.variables if isinstance(x, xr.Dataset) else x.coords.variables).items()
        if cut - {*v.dims} and name not in x.xindexes and v.dtype.kind in "biufcmM"
    )
    return list(dict.fromkeys(names))


def _newly_lacking(
    model: "_Parts", labelled: Sequence[Any], grid: Grid, replaced: Container[Hashable] = ()
) -> dict[Hashable, list[Hashable]]:
    """For each dimension that is cut, the result's variables that may be reductions over it. One
    that came without the dimension is only passed along, unless it has been `replaced`."""
    given = [
        (name, v.dims)
        for x in labelled
        for name, v in (x.variables if isinstance(x, xr.Dataset) else x.coords).items()
        if name not in replaced
    ]
    arrays = [(x.name, x.dims) for x in labelled if isinstance(x, xr.DataArray)]
    return {
        d: [
            name
            for name, v in model.variables.items()
            if d not in v.dims and name not in model.indexes
            if name not in dict(given) or any(k == name and d in dims for k, dims in given + arrays)
        ]
        for d, lengths in grid.items()
        if len(lengths) > 1
    }


def _reduced(model: "_Parts", lacking: Mapping[Hashable, Sequence[Hashable]]) -> list[Hashable]:
    """The dimensions that the function takes away from all its data. It gets those whole, since no
    block's answer would be that of all."""
    data = {name: v for name, v in model.variables.items() if name not in model.coords}
    kept = {d for v in data.values() for d in v.dims}
    return [d for d, names in lacking.items() if d not in kept and data.keys() & names]


def _with_whole(grid: Grid, dims: Container[Hashable]) -> Grid:
    return {d: (sum(lengths),) if d in dims else lengths for d, lengths in grid.items()}


def _fill(
    model: "_Parts",
    one_block: Callable[..., "_OneBlock"],
    operands: Operands,
    grid: Grid,
    sizes: Grid,
    made: Container[Hashable],
    is_packages: bool,
) -> set[Hashable]:
    """Replace the model's variables with what the blocks give. `sizes` are the result's chunks.
    The function may have `made` some by a reduction, so all their blocks are compared. Return the
    names of those that come from only the first few blocks.

    Users cannot mend the dtypes in a package's template, so those are taken from its first block.
    """
    # Indexes and names must stay on the driver. Each block's must agree with the template's.
    expected = {
        name: v
        for name, v in model.variables.items()
        if name in model.indexes or (name in model.coords and v.dtype.kind not in "biufcmM")
    }
    computed = {name: v for name, v in model.variables.items() if name not in expected}
    dims = {name: v.dims for name, v in computed.items()}
    dtypes = {name: v.dtype for name, v in computed.items()}
    if is_packages and computed and not operands[0][0].mesh.dry_run:
        call = one_block(dims, set(model.variables), expected)
        dtypes |= _first_dtypes(call, operands, grid, dtypes)
    sampled, arrays = [x for x in model.coords if x not in made], [x for x, _ in operands]
    passes = _passes(computed, model.coords, sampled, sizes, grid, arrays)
    for lacking, names in passes:
        call = one_block({name: dims[name] for name in names}, set(model.variables), expected)
        results = [Result(dims[name], dtypes[name]) for name in names]
        some, cut = _first_blocks(operands, grid, lacking, _COMPARED)
        few = {d: n[:_COMPARED] if d in lacking else n for d, n in sizes.items()}
        for name, x in zip(names, per_block(call, some, cut, results, few), strict=True):
            old = computed[name]
            model.variables[name] = xr.Variable(old.dims, x, old.attrs, old.encoding)
    return {name for lacking, names in passes if lacking for name in names}


def _passed_by_first_block(
    call: "_OneBlock", operands: Operands, static: Sequence[Hashable], names: Sequence[Hashable]
) -> set[Hashable]:
    """Those of the `names` that the function only passes along. This waits for that block."""
    if not names or operands[0][0].mesh.dry_run:
        return set(names)
    some, cut = _first_blocks(operands, call.grid, call.grid.keys(), 1)
    probe, result = _Passed(call, static, names), Result((_UNNAMED,), np.dtype(bool))
    (found,) = per_block(probe, some, cut, [result], {_UNNAMED: (len(names),)})
    return {name for name, is_passed in zip(names, found.to_numpy(), strict=True) if is_passed}


def _check_on_all_blocks(
    model: "_Parts", call: "_OneBlock", operands: Operands, names: Sequence[Hashable]
) -> None:
    """Have these variables raise when they are read, unless all the blocks that share one agree."""
    for name in names:
        v = model.variables[name]
        sizes = {d: (1,) * len(call.grid.get(d, (1,))) for d in v.dims}
        digest = _Digest(replace(call, names={name: v.dims}))
        result = Result(v.dims, np.dtype("u8"))
        (digests,) = per_block(digest, operands, call.grid, [result], sizes)
        verdict = digests.max() >= 0  # It is true, but carries the error of digests that differ.
        _raise_unless(model, name, verdict, [d for d in call.grid if d not in v.dims])


def _raise_unless(model: "_Parts", name: Hashable, verdict: Array, dims: list[Hashable]) -> None:
    v = model.variables[name]
    checked = rechunk(unless_they_differ(v.data, verdict, dims), v.data.chunks)
    model.variables[name] = xr.Variable(v.dims, checked, v.attrs, v.encoding)


def _check_on_joined_blocks(
    model: "_Parts", call: "_OneBlock", operands: Operands, d: Hashable, names: Sequence[Hashable]
) -> None:
    """Have these variables raise when they are read, if they are reductions over `d`."""
    own = {name: v for name in names if isinstance((v := model.variables[name])._data, Array)}
    if not own:
        return
    some, cut = _first_blocks(operands, call.grid, [d], 2)
    joined = _with_whole(cut, [d])
    call = replace(call, grid=joined, names={name: v.dims for name, v in own.items()})
    result = Result((), np.dtype(bool))
    (verdict,) = per_block(_Joined(call, d, cut[d][0]), some, joined, [result], {})
    for name in own:
        _raise_unless(model, name, verdict, [d])


def _first_dtypes(
    call: "_OneBlock", operands: Operands, grid: Grid, stated: Mapping[Hashable, np.dtype]
) -> dict[Hashable, np.dtype]:
    """Those of the numbers that the first block gives. This waits for that block."""
    some, cut = _first_blocks(operands, grid, grid.keys(), 1)
    result = Result((_UNNAMED,), np.dtype("u1"))
    (codes,) = per_block(_Dtypes(call), some, cut, [result], {_UNNAMED: (len(stated),)})
    found = dict(zip(stated, codes.to_numpy().tobytes().decode(), strict=True))
    return {
        name: np.dtype(code)
        for name, code in found.items()
        if {np.dtype(code).kind, stated[name].kind} <= set("biufc")
    }


def _passes(
    variables: Mapping[Hashable, Any],
    coords: Sequence[Hashable],
    sampled: Sequence[Hashable],
    sizes: Grid,
    grid: Grid,
    arrays: Sequence[Array],
) -> list[tuple[frozenset[Hashable], list[Hashable]]]:
    """For each pass over the blocks: the dimensions along which it runs only the first few, and
    the variables it gives. Mostly there is one. But a map of latitudes should not be stored again
    for every block of days, and only a pass with one result can stream a large file."""
    counts = {name: math.prod(sum(sizes[d]) for d in v.dims) for name, v in variables.items()}
    data = [counts[name] * v.dtype.itemsize for name, v in variables.items() if name not in coords]
    is_large = sum(data) + sum(x.nbytes for x in arrays) > AUTO_BYTES
    is_streamed = len(data) == 1 and is_large and any(map(is_unread, arrays))
    passes: dict[Hashable, tuple[frozenset[Hashable], list[Hashable]]] = {}
    for name, v in variables.items():
        lacking = frozenset(d for d in grid if d not in v.dims and len(grid[d]) > 1)
        is_costly = counts[name] * math.prod(len(grid[d]) for d in lacking) > _MOST_REPEATED
        once = lacking if name in sampled and (is_streamed or is_costly) else frozenset()
        passes.setdefault(name if is_streamed else once, (once, []))[1].append(name)
    return list(passes.values())


def _first_blocks(
    operands: Operands, grid: Grid, along: Container[Hashable], count: int
) -> tuple[Operands, Grid]:
    cut = {d: n[:count] if d in along else n for d, n in grid.items()}
    keys = ([slice(sum(cut[d]) if cut[d] != grid[d] else None) for d in own] for _, own in operands)
    some = [x[*key] if any(k.stop for k in key) else x for (x, _), key in zip(operands, keys)]
    return list(zip(some, (dims for _, dims in operands))), cut


def _is_large_without_chunks(arrays: Sequence[Array]) -> bool:
    has_chunks = any(any(labels_of(x)) for x in arrays)
    return not has_chunks and sum(x.nbytes for x in arrays) > AUTO_BYTES


def _grid(labelled: Sequence[Any], operands: Operands) -> Grid:
    grid: dict[Hashable, Any] = {name: (n,) for x in labelled for name, n in x.sizes.items()}
    grid |= shared_chunks(operands)
    for x, dims in operands:
        for name, chunks in zip(dims, x.chunks, strict=True):
            if len(chunks) > 1 and chunks != grid[name]:
                raise ValueError(f"the arguments' chunks differ along {name!r}; call unify_chunks")
    return grid


def _from_trial(result: Any, labelled: Sequence[Any], grid: Grid) -> tuple["_Parts", Grid]:
    """The result's parts and chunks. The trial's empty indexes and names give way to
    the arguments'."""
    model = _Parts(result)
    known = {name: v for x in labelled[::-1] for name, v in x.coords.variables.items()}
    for name in known.keys() & set(model.coords):
        if name not in model.indexes and model.variables[name].dtype.kind in "biufcmM":
            continue  # the blocks will give it
        attrs, model.variables[name] = model.variables[name].attrs, known[name].copy(deep=False)
        model.variables[name].attrs = attrs
    indexes = {name: index for x in labelled[::-1] for name, index in x.xindexes.items()}
    model.indexes = {name: indexes.get(name, x) for name, x in model.indexes.items()}
    return model, {name: grid.get(name, (n,)) for name, n in model.sizes.items()}


def _from_template(template: Any, grid: Grid) -> tuple["_Parts", Grid]:
    """A template in memory is cut as the input is, along the dimensions that keep their length."""
    sizes = {name: (n,) for name, n in template.sizes.items()}
    kept = {name: cut for name, cut in grid.items() if (sum(cut),) == sizes.get(name)}
    return _Parts(template), sizes | (dict(template.chunksizes) or kept)


def _inferred(
    func: Callable[..., Any],
    given: Sequence[Any],
    kwargs: Mapping[str, Any],
    static: Collection[Hashable],
) -> tuple[Any, set[Hashable]]:
    """The result for empty arguments, and which of the `static` variables it has passed along."""

    def empty(x: Any) -> Any:
        parts = _Parts(x)
        variables = {
            name: xr.Variable(v.dims, np.zeros((0,) * v.ndim, v.dtype), v.attrs)
            if isinstance(v._data, Array)
            else v.isel(dict.fromkeys(v.dims, slice(0))).copy()
            for name, v in parts.variables.items()
        }
        return parts.assembled(variables, parts.indexes_within(dict.fromkeys(x.dims, slice(0))))

    captured = captured_for(array_in(given), func)
    try:
        args = [empty(x) if isinstance(x, _LABELLED) else own_copy(x) for x in given]
        _mark(args, static)
        call = functools.partial(captured.on_trial, *args, **own_copy(dict(kwargs)))
        result = foreign.watched(call, mesh_of(given)._program.raise_if_failed)
    except MeshError:
        raise
    except Exception as error:
        if static:  # It may write to one of them.
            return _inferred(func, given, kwargs, ())
        raise ValueError(
            "the function failed when it was tried on empty arrays; pass template= to say what "
            "it returns"
        ) from error
    if not isinstance(result, _LABELLED):
        raise TypeError(f"the function returned a {type(result)}, not a DataArray or Dataset")
    return result, passed_along.marked_among(_Parts(result).variables)


def _mark(args: Sequence[Any], static: Container[Hashable]) -> None:
    for x in args:
        if isinstance(x, _LABELLED):
            passed_along.mark(x, static)


class _Parts:
    """A DataArray or a Dataset, taken apart so that its variables can be replaced."""

    def __init__(self, x: Any) -> None:
        self.is_array, self.attrs, self.sizes = isinstance(x, xr.DataArray), x.attrs, dict(x.sizes)
        self.name = x.name if self.is_array else None
        variables = {_UNNAMED: x.variable, **x.coords.variables} if self.is_array else x.variables
        self.variables: dict[Hashable, Any] = dict(variables)
        self.coords, self.indexes = list(x.coords), dict(x.xindexes)
        self.taken: list[Hashable] = []

    def take_arrays(self) -> list[tuple[Array, tuple[Hashable, ...]]]:
        """Remove our arrays, so that the rest can be pickled."""
        arrays = []
        for name, v in self.variables.items():
            small = name in self.coords or v.dtype.kind not in "biufcmM" or v.size < 2**16
            if isinstance(v._data, Array) or not small:
                arrays.append((sk.asarray(v.data), v.dims))
                self.variables[name] = (v.dims, v.attrs)
                self.taken.append(name)
            elif v.size < 2**16 and not v._in_memory and v.chunks is None:  # Its file may change.
                with closed_again(v._data):
                    self.variables[name] = v.copy(deep=False).load()
        return arrays

    def indexes_within(self, box: Mapping[Hashable, slice]) -> dict[Hashable, Any]:
        """An index that several coordinates share stays one."""
        cut = {
            id(index): index.isel({d: box[d] for d in self.variables[name].dims})
            for name, index in self.indexes.items()
        }
        return {name: cut[id(x)] for name, x in self.indexes.items() if cut[id(x)] is not None}

    def block(self, box: Mapping[Hashable, slice], arrays: list[np.ndarray]) -> Any:
        variables = {
            name: xr.Variable(v[0], arrays.pop(0), v[1])
            if name in self.taken
            else v.isel(box, missing_dims="ignore").copy()
            for name, v in self.variables.items()
        }
        return self.assembled(variables, self.indexes_within(box))

    def assembled(self, variables: Mapping[Hashable, Any], indexes: dict[Hashable, Any]) -> Any:
        coords = xr.Coordinates({name: variables[name] for name in self.coords}, indexes)
        if self.is_array:
            return xr.DataArray(variables[_UNNAMED], coords, name=self.name, attrs=self.attrs)
        data = {name: v for name, v in variables.items() if name not in self.coords}
        return xr.Dataset(data, coords, self.attrs)


@dataclass
class _OneBlock:
    """What a worker does with each block."""

    func: Callable[..., Any]
    given: Sequence[Any]
    kwargs: dict[str, Any]
    grid: Grid
    result_grid: Grid
    names: Mapping[Hashable, tuple[Hashable, ...]]  # the variables to return, and their dimensions
    expected: set[Hashable]  # all the result's variables
    indexes: Mapping[Hashable, Any]  # and any other coordinates that stay on the driver

    @property
    def __name__(self) -> str:
        return name_of(self.func)

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> list[Any]:
        result = self.applied(self.arguments(position, blocks))
        if odd := self.expected ^ set(result.variables):
            raise ValueError(f"the function's result and the template differ in variables {odd}")
        box = _box(self.result_grid, position)
        for name, whole in self.indexes.items():
            given, wanted = result.variables[name], whole.isel(box, missing_dims="ignore")
            if not given.equals(wanted):
                raise ValueError(f"a block's {name!r} is {given.values}, and not {wanted.values}")
        return [result.variables[name].transpose(*dims).values for name, dims in self.names.items()]

    def arguments(self, position: Mapping[Hashable, int], blocks: Sequence[Any]) -> list[Any]:
        arrays, box = list(blocks), _box(self.grid, position)
        return [x.block(box, arrays) if isinstance(x, _Parts) else own_copy(x) for x in self.given]

    def applied(self, args: Sequence[Any]) -> _Parts:
        return _Parts(self.func(*args, **own_copy(self.kwargs)))


@dataclass
class _Probe:
    """Calls the function on a block to learn something about it."""

    one_block: _OneBlock

    @property
    def __name__(self) -> str:
        return self.one_block.__name__


@dataclass
class _Joined(_Probe):
    """Gets two blocks as one, and raises if some variables then differ from the first block's. A
    count or a range may be the same in every block, and only this tells it from a constant."""

    dim: Hashable
    first: int  # the length of the first block

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> list[np.bool_]:
        def variables(part: slice) -> Mapping[Hashable, Any]:
            args = [
                x.isel({self.dim: part}, missing_dims="ignore").copy(deep=True)
                if isinstance(x, _LABELLED)
                else x
                for x in self.one_block.arguments(position, blocks)
            ]
            found = self.one_block.applied(args).variables
            return {name: found[name] for name in self.one_block.names}

        try:
            first, both = variables(slice(self.first)), variables(slice(None))
        except Exception:  # It may take only blocks of the length that was asked for.
            return [np.True_]
        if not all(first[name].equals(both[name]) for name in first):
            raise differing_along([self.dim])
        return [np.True_]


@dataclass
class _Passed(_Probe):
    """Tells which of some variables one block's result has only passed along."""

    static: Sequence[Hashable]
    names: Sequence[Hashable]

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> list[np.ndarray]:
        _mark(args := self.one_block.arguments(position, blocks), self.static)
        passed = set[Hashable]()
        with contextlib.suppress(Exception):  # It may write to one of them.
            passed = passed_along.marked_among(self.one_block.applied(args).variables)
        return [np.array([name in passed for name in self.names])]


@dataclass
class _Digest(_Probe):
    """Gives a digest of one block's only variable, which takes less room than its elements."""

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> list[np.ndarray]:
        ((name, dims),) = self.one_block.names.items()
        result = self.one_block.applied(self.one_block.arguments(position, blocks))
        values = result.variables[name].transpose(*dims).values
        digest = hashlib.sha256(values.tobytes()).digest()[:8]
        return [np.full((1,) * len(dims), int.from_bytes(digest), "u8")]


@dataclass
class _Dtypes(_Probe):
    """Gives the dtypes of one block's variables, as their characters."""

    def __call__(self, position: Mapping[Hashable, int], *blocks: np.ndarray) -> list[np.ndarray]:
        return [np.array([ord(x.dtype.char) for x in self.one_block(position, *blocks)], "u1")]


def _box(grid: Grid, position: Mapping[Hashable, int]) -> dict[Hashable, slice]:
    return {
        name: slice(*bounds(chunks)[position.get(name, 0) :][:2]) for name, chunks in grid.items()
    }
