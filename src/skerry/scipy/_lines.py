"""The first mechanism: some dimensions are whole, and SciPy is given a block of the rest at a time.

The driver makes the call once, on one made-up line. That raises SciPy's errors for bad arguments,
and shows the form of the result. With no dimension whole, this is an elementwise function.
"""

import functools
import math
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api.array import Array, as_array
from skerry.api.calls import operation, running
from skerry.api.functions.applying import batched
from skerry.api.functions.manipulation import moveaxis
from skerry.driver import foreign, operations
from skerry.errors import MeshError
from skerry.integrations.wrapping import array_in, count_import
from skerry.ops.scipy_calls import Axes, Call, OnBlocks, Path, Slot, last, leaves, rebuilt
from skerry.plan.kernel import ShapeDtype
from skerry.scipy._tables import argument, by_scipy, read, slot_of
from skerry.shipping.capture import Captured, Guarded, Plain

Operands = Mapping[Slot, Axes]  # each one's whole dimensions
# Where a result has its own dimensions, given the main operand's whole ones, how many it has, and
# how many in all.
Form = Callable[[Axes, int, int], Axes]

LONGEST = 2**23  # elements in a line, which the driver must try out and a worker must hold
_SETTINGS = "_alternative", "_n"  # attributes of results that no element can change
_SAMPLES = "_x", "_y"  # and those that hold the made-up operands
_ONE_SETTING = (
    "takes the same settings for every line. Give one number where you gave an array, or apply it "
    "with sk.apply_gufunc"
)


def in_place(axes: Axes, own: int, ndim: int) -> Axes:
    return axes if own == len(axes) else tuple(range(min(axes, default=0), ndim)[:own])


def leading(axes: Axes, own: int, ndim: int) -> Axes:
    """New dimensions come first, and the whole ones remain."""
    extra = own - len(axes)
    return (*range(extra), *(axis + extra for axis in axes))


def trailing(axes: Axes, own: int, ndim: int) -> Axes:
    return (*axes, *range(ndim - own + len(axes), ndim))[:own]


@dataclass(frozen=True)
class Lines:
    """A row of a table, for a function that treats each line along its `axis` alone."""

    operands: str = "x"  # their names
    axis: str = "axis"  # the name of the parameter
    form: Form = in_place
    fixed: int = 0  # so many of its first results, such as frequencies, do not depend on the data
    separable: bool = False  # a line gets the same bits in any block, so it can be streamed
    longest: int = LONGEST
    workspace: int = 96  # bytes for each element of a line: its copies, padded, complex, or ranked
    advice: str = "Apply it along a shorter axis, such as that of x.reshape(segments, -1)"

    def __call__(self, call: Call) -> Any:
        axis, slots = argument(call, self.axis), arrays_among(call, self.operands.split())
        return self.over(call, {slot: axes_of(axis, np.ndim(call.given[slot])) for slot in slots})

    def over(self, call: Call, operands: Operands) -> Any:
        ours = array_in(call.given.values())
        if ours is None or not operands or any(not np.size(call.given[slot]) for slot in operands):
            return by_scipy(call)
        if (longest := max(map(math.prod, _lines(call, operands)))) > self.longest:
            why = f"takes up to {self.longest} elements at a time, and not {longest}. {self.advice}"
            return by_scipy(call, why)
        return _applied(ours, self, call, operands)

    def tried(self, call: Call, operands: Operands) -> list[Any]:
        """What SciPy gives for made-up lines. The last says what the workers compute."""
        return [trial(call, made_up(call, operands))]

    def on_workers(self, function: OnBlocks, wanted: Sequence[ShapeDtype], call: Call) -> OnBlocks:
        return function

    def places(self, path: Path, leaf: Any, axes: Axes, batch: int) -> Axes | None:
        """Where a part of the result has its own dimensions, unless it needs no computing."""
        is_fixed = path and (path[0] in range(self.fixed) or path[-1] in _SETTINGS + _SAMPLES)
        if is_fixed or (ndim := np.ndim(leaf)) < batch:
            return None
        return self.form(axes, ndim - batch, ndim) if batch else tuple(range(ndim))


@dataclass(frozen=True)
class Elementwise(Lines):
    """Every argument that is an array is an operand, and they broadcast."""

    separable: bool = True

    def __call__(self, call: Call) -> Any:
        slots = [k for k, x in call.given.items() if isinstance(x, Array) or is_array(x)]
        return self.over(call, dict.fromkeys(slots, ()))

    def tried(self, call: Call, operands: Operands) -> list[Any]:
        """Some functions give another dtype for no elements, and others refuse a made-up one."""
        ones = {k: np.ones_like(x) for k, x in made_up(call, operands).items()}
        try:
            return [trial(call, ones)]
        except ValueError:
            return [trial(call, {k: x[:0] if x.ndim else x for k, x in ones.items()})]


def is_array(x: Any) -> bool:
    return isinstance(x, (list, tuple)) or (hasattr(type(x), "__array__") and np.ndim(x) > 0)


def arrays_among(call: Call, names: Iterable[str]) -> list[Slot]:
    """The slots of those that were given arrays. "*" stands for every positional argument."""
    slots = (range(len(call.args)) if x == "*" else [slot_of(call, x)] for x in names)
    return [slot for some in slots for slot in some if is_array(call.given.get(slot))]


def axes_of(axis: Any, ndim: int) -> Axes:
    return tuple(sorted(range(ndim) if axis is None else normalize_axis_tuple(axis, ndim)))


def _lines(call: Call, operands: Operands) -> list[list[int]]:
    return [[np.shape(call.given[slot])[d] for d in axes] for slot, axes in operands.items()]


def made_up(call: Call, operands: Operands) -> dict[Slot, np.ndarray]:
    """A line for each operand. They are valid as probabilities, and have equal sums."""
    lines = {}
    for k, (slot, axes) in enumerate(operands.items()):
        x = call.given[slot]
        shape = [n if d in axes else 1 for d, n in enumerate(x.shape)]
        numbers = np.roll(np.random.default_rng(0).uniform(0.1, 0.9, shape), k)
        scaled = {"b": numbers.round(), "i": 100 * numbers, "u": 100 * numbers}
        lines[slot] = scaled.get(x.dtype.kind, numbers).astype(x.dtype)
    return lines


def trial(call: Call, samples: Mapping[Slot, Any]) -> Any:
    """A user's function is tried as a copy, since it may remember what it has seen."""
    bare = call.having(dict.fromkeys(samples))
    run: Callable[..., Any] = functools.partial(_called_with, bare)
    if any(map(_is_users, [bare.function, *bare.given.values()])):
        run = Captured.of(run, call.__name__).on_trial
    try:
        with (
            warnings.catch_warnings(action="ignore", category=RuntimeWarning),
            np.errstate(all="ignore"),
        ):
            return foreign.watched(functools.partial(run, samples), running().poll)
    except MeshError:
        raise
    except Exception as error:
        shapes = ", ".join(str(x.shape) for x in samples.values())
        error.add_note(f"{call.__name__} was tried on made-up data of shape {shapes}")
        raise


def _called_with(call: Call, samples: Mapping[Slot, Any]) -> Any:
    return call.having(samples)()


def prepared(call: Call, operands: Iterable[Slot]) -> Call:
    """The operands are put on the mesh, and any other argument that is there is read."""
    settings = {k: read(x) for k, x in call.given.items() if k not in operands}
    return call.having(settings | {slot: as_array(call.given[slot]) for slot in operands})


def shipped(function: OnBlocks, beside: Array, dtypes: Iterable[np.dtype]) -> Guarded:
    """It is checked as a user's function is, if one is among its arguments."""
    count_import(beside, "scipy.stats")
    call = function.call
    is_ours = not any(map(_is_users, [call.function, *call.given.values()]))
    captured = (is_ours and Plain.if_possible(function)) or Captured.of(function)
    return Guarded(captured, tuple(dtypes))


def _is_users(x: Any) -> bool:
    """Any function, but for a method of one of SciPy's own objects, and those that we supply."""
    owner = type(x.__self__) if hasattr(x, "__self__") else x
    module = getattr(owner, "__module__", None) or ""
    return callable(x) and not isinstance(x, type) and not module.startswith(("scipy.", "skerry."))


@operation
def _applied(ours: Any, row: Lines, call: Call, operands: Operands) -> Any:
    call = prepared(call, operands)
    arrays = [moveaxis(call.given[k], axes, last(len(axes))) for k, axes in operands.items()]
    cores = tuple(map(len, operands.values()))
    rank = {slot: x.ndim - n for slot, x, n in zip(operands, arrays, cores)}
    batch = len(np.broadcast_shapes(*(x.shape[: x.ndim - n] for x, n in zip(arrays, cores))))
    tried, axes = row.tried(call, operands), operands[max(operands, key=rank.__getitem__)]
    firsts, paths, results, wanted = dict[int, Path](), {}, {}, []
    for path, leaf in leaves(tried[-1]):
        if (own := row.places(path, leaf, axes, batch)) is None:
            continue
        # One array may have several names.
        paths[path] = firsts.setdefault(id(leaf), path) if np.ndim(leaf) else path
        if paths[path] == path:
            results[path], shape = own, np.shape(leaf)
            if any(n > 1 for d, n in enumerate(shape) if d not in own):
                return by_scipy(call, _ONE_SETTING)
            dtype = operations.checked_dtype(np.asarray(leaf).dtype)
            wanted.append(ShapeDtype(tuple(shape[d] for d in own), dtype))
    bare = call.having(dict.fromkeys(operands))
    function = OnBlocks(bare, tuple(operands.items()), tuple(results.items()))
    guarded = shipped(row.on_workers(function, wanted, call), ours, (x.dtype for x in wanted))
    separable = row.separable and guarded.function.kind == "ours"
    made = batched(guarded, arrays, cores, tuple(wanted), False, separable, row.workspace)
    placed = {k: moveaxis(x, last(len(own)), own) for (k, own), x in zip(results.items(), made)}
    new: dict[Path, Any] = {path: placed[first] for path, first in paths.items()}
    new |= {(name,): None for name in _SAMPLES}
    return rebuilt(tried[0], new)
