"""Labelled objects: finding them across shards, growing them, and measuring them."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.api.array import Array, as_array
from skerry.api.calls import operation
from skerry.driver import operations
from skerry.driver.data import transfers
from skerry.integrations.wrapping import array_in, count_import, sk
from skerry.ops.labelling import labelling
from skerry.ops.scipy_calls import Call
from skerry.scipy._halos import axes_in, checked
from skerry.scipy._lines import prepared, trial
from skerry.scipy._tables import Handler, argument, bound, by_scipy, changed, slot_of

_MOST_IN_32_BITS = 2**31 - 3  # elements, as SciPy has it


def label(call: Call) -> Any:
    x, output = argument(call, "input"), argument(call, "output")
    if not np.ndim(x) or not np.size(x):
        return by_scipy(call)
    if not isinstance(output, (Array, np.ndarray)):
        return _label(array_in(call.given.values()), call)
    if output.shape != np.shape(x):
        raise ValueError("output shape not correct")
    output[...], count = label(changed(call, output=output.dtype))
    return count


@operation
def _label(ours: Any, call: Call) -> tuple[Array, int]:
    call = prepared(call, [slot := slot_of(call, "input")])
    x, structure, output = (argument(call, name) for name in ("input", "structure", "output"))
    trial(call, {slot: np.zeros((3,) * x.ndim, x.dtype)})
    wide = np.dtype(np.int64 if x.size > _MOST_IN_32_BITS else np.int32)
    dtype = wide if output is None else np.dtype(output)
    work = dtype if dtype == np.int64 else wide
    labels, count = _objects(x != 0, _connections(structure, x.ndim), work)
    if dtype != work and not x.mesh.dry_run and count > _most_labels(dtype):
        raise RuntimeError("insufficient bit-depth in requested output type")
    return labels.astype(dtype, copy=False), count


def _most_labels(dtype: np.dtype) -> int:
    if dtype.kind == "f":
        return int(2 ** (np.finfo(dtype).nmant + 1))
    return 1 if dtype.kind == "b" else np.iinfo(dtype).max


def _connections(structure: Any, ndim: int) -> np.ndarray:
    faces = abs(np.indices((3,) * ndim) - 1).sum(0) <= 1
    return np.asarray(faces if structure is None else structure, bool)


def _objects(x: Array, structure: np.ndarray, dtype: np.dtype) -> tuple[Array, int]:
    if x.ndim > 1 and len(x) == 1:  # It could not be cut into slabs.
        labels, count = _objects(x[0], structure[1], dtype)
        return labels[None], count
    count_import(x, "scipy.stats")
    value, number = operations.apply(labelling, [x._get()], structure.tobytes(), dtype)
    return Array(value), int(transfers.read_size(number, (x.size + 1) // 2, beside=value))


def propagation(call: Call) -> Array:
    return _grown(array_in(call.given.values()), call, False)


def fill_holes(call: Call) -> Array:
    return _grown(array_in(call.given.values()), call, True)


@operation
def _grown(ours: Any, call: Call, fills: bool) -> Any:
    """Growth within a mask reaches just those of the mask's objects that its first step does."""
    names = ["input"] if argument(call, "mask") is None else ["input", "mask"]
    call = prepared(call, slots := [slot_of(call, name) for name in names])
    x = argument(call, "input") != 0
    axes = sorted(axes_in(call, x.ndim))
    own = _connections(argument(call, "structure"), len(axes))
    is_plain = own.shape == (3,) * len(axes) and own.flat[own.size // 2]
    if not (is_plain and (own == np.flip(own)).all()) or np.any(argument(call, "origin")):
        return by_scipy(
            call,
            "needs no origin, and a structure such as generate_binary_structure gives: symmetric, "
            "with its centre, and 3 long on each axis",
        )
    dtype, structure = checked(call, slots), np.zeros((3,) * x.ndim, bool)
    structure[tuple(slice(None) if d in axes else 1 for d in range(x.ndim))] = own
    seeds, border = (sk.zeros_like(x), 1) if fills else (x, argument(call, "border_value"))
    mask = ~x if fills else sk.ones_like(x) if len(slots) == 1 else call.given[slots[1]] != 0
    first = sk.scipy.ndimage.binary_dilation(seeds, structure, border_value=border)
    labels, count = _objects(mask, structure, np.dtype("i8" if x.size > _MOST_IN_32_BITS else "i4"))
    is_reached = sk.zeros(count + 1, bool, device=x.mesh)
    sk.logical_or.at(is_reached, labels, first & mask)
    grown = seeds | is_reached[labels]
    return (~grown if fills else grown).astype(dtype, copy=False)


def _is_range(keys: Any) -> bool:
    is_integers = isinstance(keys, np.ndarray) and keys.dtype.kind == "i" and keys.size > 0
    return is_integers and bool((np.diff(keys) == 1).all())


class _Groups:
    """The elements that each of the wanted labels has, and ways to reduce them."""

    def __init__(self, x: Array, labels: Any, index: Any) -> None:
        self.is_single = labels is None or np.ndim(index) == 0
        self.x, labels = sk.broadcast_arrays(x, as_array(True if labels is None else labels))
        if self.is_single:
            self.is_in = labels > 0 if index is None else labels == index
            return
        index = index if isinstance(index, Array) else np.asarray(index)
        keys: Any = np.sort(index, axis=None)
        self._count, self._wanted = len(keys), np.searchsorted(keys, index)
        if _is_range(keys) and labels.dtype.kind == "i":  # as usual
            places = labels.astype(np.intp) - int(keys[0])
            self.is_in = (places >= 0) & (places < len(keys))
        else:
            keys = as_array(keys) if len(keys) else sk.zeros(1, labels.dtype, device=x.mesh)
            places = sk.searchsorted(keys, labels).clip(0, len(keys) - 1)
            self.is_in = keys[places] == labels
        self._places = sk.where(self.is_in, places, self._count)  # The last takes all the rest.

    def _table(self, combine: np.ufunc, values: Any, start: Any) -> Any:
        dtype = np.result_type(values.dtype, start)
        table = sk.full(self._count + 1, start, dtype, device=self.x.mesh)
        combine.at(table, self._places, values.astype(dtype, copy=False))
        return table

    def reduced(self, combine: np.ufunc, values: Any, start: Any) -> Any:
        if self.is_single:
            return combine.reduce(sk.where(self.is_in, values, start), axis=None)
        return self._table(combine, values, start)[self._wanted]

    def spread(self, results: Any) -> Any:
        """Each element's own group's result."""
        if self.is_single:
            return results
        table = sk.zeros(self._count + 1, results.dtype, device=self.x.mesh)
        table[self._wanted] = results
        return table[self._places]

    def total(self, values: Any) -> Any:
        zero = np.zeros((), values.dtype if self.is_single else float)[()]
        return self.reduced(np.add, values, zero)

    @functools.cached_property
    def counts(self) -> Any:
        return self.total(self.is_in).astype(float)

    def mean(self) -> Any:
        return self.total(self.x) / self.counts

    def variance(self) -> Any:
        mean = self.mean()
        is_narrow = self.is_single and self.x.dtype.kind == "f"
        offsets = self.x - self.spread(mean.astype(self.x.dtype) if is_narrow else mean)
        return self.total(offsets * offsets.conj()) / self.counts

    def extreme(self, is_most: bool) -> Any:
        """For a list of labels SciPy sorts, so that NaN is the largest, and none gives zero."""
        x, kind = self.x, self.x.dtype.kind
        ends: Any = np.iinfo(x.dtype) if kind in "iu" else None
        low, high = (ends.min, ends.max) if ends else (0, 1) if kind == "b" else (-np.inf, np.inf)
        combine, start = (np.maximum, low) if is_most else (np.minimum, high)
        if self.is_single:
            if not (x.mesh.dry_run or self.is_in.any()):
                raise ValueError("no element has that label, so it has no extreme")
            return self.reduced(combine, x, x.dtype.type(start))
        if is_most or kind != "f":
            found = self.reduced(combine, x, x.dtype.type(start))
        else:
            found = self.reduced(combine, sk.where(x == x, x, start), x.dtype.type(start))
            found = sk.where(self.total(x == x) > 0, found, np.nan)
        return sk.where(self.counts > 0, found, x.dtype.type(0))

    def position(self, is_most: bool) -> Any:
        x, best = self.x, self.spread(self.extreme(is_most))
        is_best = (x == best) | ((x != x) & (best != best))
        flat = sum(k * np.prod(x.shape[d + 1 :], dtype=int) for d, k in enumerate(self.indices()))
        is_last = is_most and not self.is_single
        combine, none = (np.maximum, np.intp(-1)) if is_last else (np.minimum, np.intp(x.size))
        found = self.reduced(combine, sk.where(is_best, flat, none), none).to_numpy()
        return self._tuples(np.unravel_index(np.where(found == none, 0, found), x.shape))

    def centre(self) -> Any:
        mass = self.total(self.x)
        moments = (self.total(self.x * index.astype(float)) / mass for index in self.indices())
        return self._tuples([x.to_numpy() for x in moments])

    def indices(self) -> Any:
        lines = (sk.arange(n, device=self.x.mesh) for n in self.x.shape)
        return [x.reshape(-1, *[1] * (self.x.ndim - d - 1)) for d, x in enumerate(lines)]

    def _tuples(self, coordinates: Any) -> Any:
        tuples = list(zip(*map(np.ravel, coordinates)))
        return tuples[0] if self.is_single else tuples


@operation
def _measured(ours: Any, call: Call, measure: Callable[[_Groups], Any]) -> Any:
    x, labels, index = (argument(call, name) for name in ("input", "labels", "index"))
    if as_array(x).dtype.kind == "c":
        return by_scipy(call, "measures the real and the imaginary parts one at a time")
    return measure(_Groups(as_array(x), labels, None if labels is None else index))


def _measuring(measure: Callable[[_Groups], Any]) -> Handler:
    def handler(call: Call) -> Any:
        bound(call)
        return _measured(array_in(call.given.values()), call, measure)

    return handler


def find_objects(call: Call) -> list[tuple[slice, ...] | None]:
    labels, most = argument(call, "input"), int(argument(call, "max_label"))
    if labels.dtype.kind not in "biu":
        return by_scipy(call)
    return _boxes(labels, most if most > 0 else int(labels.max()))


@operation
def _boxes(labels: Array, count: int) -> list[tuple[slice, ...] | None]:
    groups = _Groups(labels, labels, np.arange(1, count + 1))
    sides = []
    for index, size in zip(groups.indices(), labels.shape, strict=True):
        starts = groups.reduced(np.minimum, index, np.intp(size)).to_numpy().tolist()
        stops = groups.reduced(np.maximum, index + 1, np.intp(0)).to_numpy().tolist()
        sides.append(map(slice, starts, stops))
    return [box if box[0].stop else None for box in zip(*sides)]


MEASURES: dict[str, Handler] = {
    name: _measuring(measure)
    for name, measure in {
        "center_of_mass": _Groups.centre,
        "extrema": lambda x: (
            x.extreme(False),
            x.extreme(True),
            x.position(False),
            x.position(True),
        ),
        "maximum": lambda x: x.extreme(True),
        "maximum_position": lambda x: x.position(True),
        "mean": _Groups.mean,
        "minimum": lambda x: x.extreme(False),
        "minimum_position": lambda x: x.position(False),
        "standard_deviation": lambda x: sk.sqrt(x.variance()),
        "sum": lambda x: x.total(x.x),
        "sum_labels": lambda x: x.total(x.x),
        "variance": _Groups.variance,
    }.items()
}
