"""The collectives that a user's function may call."""

import functools
import hashlib
import itertools
import sys
import traceback
from collections.abc import Callable, Sequence
from types import CodeType, FrameType
from typing import Any, TypeVar, cast

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import ArrayLike

from skerry.errors import MeshError, misuse
from skerry.layout import MONOIDS
from skerry.layout.layout import peers
from skerry.net.transport import Message
from skerry.units import KiB, MiB
from skerry.worker.context import Worker
from skerry.worker.loops import trees
from skerry.worker.spmd.collective_check import (
    Call,
    Calls,
    CollectiveCheck,
    OrderCheck,
    require_same,
)

_Method = TypeVar("_Method", bound=Callable[..., np.ndarray])
Axis = int | Sequence[int] | None

_TINY = 16 * KiB  # one rank folds all of an array this small, which takes the fewest messages
_BUFFER = 4 * MiB  # of terms waiting to be folded
_ROUND, _LEAST_STRETCH = 4 * MiB, 64 * KiB  # sent to all members at a time, and to each


def _collective(method: _Method) -> _Method:
    """A rank that leaves a collective halfway is out of step with the others, so it ends at once.

    The user's function never sees that error, and so cannot catch it and go on. It does see one in
    its arguments, which are checked before any other rank is spoken to.
    """

    @functools.wraps(method)
    def call(comm: "Comm", *args: Any, **kwargs: Any) -> np.ndarray:
        count = comm._count
        try:
            return method(comm, *args, **kwargs)
        except BaseException as error:
            if comm._count == count:
                raise
            if isinstance(error, MeshError):
                comm._worker.fail(error)
            lines = "".join(traceback.format_exception(error)).rstrip()
            comm._worker.fail(
                misuse(f"local_map: collective number {comm._count} broke off:\n{lines}")
            )

    return cast(_Method, call)


class Comm:
    """Every rank of the mesh must call the same collectives, in the same order.

    Each one runs among the ranks that differ only on the mesh axis `axis`, which may also be a
    tuple of axes, or None for all. Those ranks are its *members*, in order of their coordinates.

    A collective in a loop, or in branches, takes a `name` that says what it carries, such as
    `(step, field)`. Its members must give the same name, and a new one on each turn of the loop.
    """

    def __init__(self, worker: Worker, timeout: float) -> None:
        self.rank, self.mesh_shape = worker.rank, worker.mesh
        self.size = int(np.prod(worker.mesh))
        self.coordinates = tuple(map(int, np.unravel_index(worker.rank, worker.mesh)))
        self._worker, self._checker, self._timeout = (
            worker,
            CollectiveCheck(worker),
            timeout,
        )
        self._count, self._last, self._order = 0, Call(""), OrderCheck()
        self._has_ended = False

    @_collective
    def all_reduce(
        self, array: ArrayLike, axis: Axis = None, op: str = "sum", *, name: object = None
    ) -> np.ndarray:
        """The members' arrays, combined by `op` from the first to the last."""
        data = _checked(array, op)
        members, _ = self._agree("all_reduce", name, data, axis, f"op={op!r}")
        out, ways = np.empty_like(data), len(members)
        cuts = [0] + [data.size] * ways if data.nbytes <= _TINY else _even(data.size, ways)
        totals = _pieces(out.reshape(-1), 0, cuts)
        total = totals[members.index(self.rank)]
        self._fold(members, _pieces(data.reshape(-1), 0, cuts), total, op)
        self._swap(members, [total] * ways, totals)
        return out

    @_collective
    def reduce_scatter(
        self,
        array: ArrayLike,
        axis: Axis = None,
        op: str = "sum",
        dim: int = 0,
        *,
        name: object = None,
    ) -> np.ndarray:
        """This member's part of `all_reduce`, which is cut evenly along `dim`."""
        data = _checked(array, op)
        dim = normalize_axis_index(dim, data.ndim)
        members, _ = self._agree("reduce_scatter", name, data, axis, f"op={op!r}, dim={dim}")
        terms = _pieces(data, dim, _even(data.shape[dim], len(members)))
        out = np.empty(terms[members.index(self.rank)].shape, data.dtype)
        self._fold(members, [term.reshape(-1) for term in terms], out.reshape(-1), op)
        return out

    @_collective
    def all_gather(
        self, array: ArrayLike, axis: Axis = None, dim: int = 0, *, name: object = None
    ) -> np.ndarray:
        """The members' arrays joined along `dim`, in which their lengths may differ."""
        data = np.atleast_1d(_checked(array))
        dim = normalize_axis_index(dim, data.ndim)
        members, shapes = self._agree("all_gather", name, data, axis, f"dim={dim}", free=dim)
        return self._join(members, [data] * len(members), shapes, dim)

    @_collective
    def all_to_all(
        self,
        array: ArrayLike,
        axis: Axis = None,
        split_dim: int = 0,
        concat_dim: int = 0,
        *,
        name: object = None,
    ) -> np.ndarray:
        """Cut evenly along `split_dim`, send part k to member k, and join what arrives."""
        data = _checked(array)
        split, concat = (normalize_axis_index(d, data.ndim) for d in (split_dim, concat_dim))
        options = f"split_dim={split}, concat_dim={concat}"
        members, shapes = self._agree("all_to_all", name, data, axis, options, free=concat)
        place, ways = members.index(self.rank), len(members)
        arriving = [
            _resized(
                shape, split, (place + 1) * shape[split] // ways - place * shape[split] // ways
            )
            for shape in shapes
        ]
        parts = _pieces(data, split, _even(data.shape[split], ways))
        return self._join(members, parts, arriving, concat)

    def _agree(
        self,
        kind: str,
        name: object,
        data: np.ndarray,
        axis: Axis,
        options: str,
        free: int | None = None,
    ) -> tuple[list[int], list[tuple[int, ...]]]:
        """The members and their shapes, which must be equal but for the dimension `free`."""
        ndim, frame = len(self.mesh_shape), sys._getframe(3)
        axes = tuple(sorted(normalize_axis_tuple(range(ndim) if axis is None else axis, ndim)))
        place = f"{frame.f_code.co_filename}:{frame.f_lineno}"
        origin = _site_of(frame), "" if name is None else repr(name)
        self._last = Call(kind, axes, options, str(data.dtype), data.shape, place, *origin)
        members = peers(self.mesh_shape, axes, self.rank)
        calls = self._meet(self._last, self._timeout)
        by_rank = {rank: call for call, ranks in calls.items() for rank in ranks}
        ours: Calls = {}
        for member in members:
            ours.setdefault(by_rank[member], []).append(member)
        require_same(
            ours,
            lambda call: call.shape if free is None else _resized(call.shape, free, 0),
            f"on the shape in collective number {self._count}",
        )
        self._order.note(self._count, self._last, ours)
        return members, [by_rank[member].shape for member in members]

    def _meet(self, call: Call, timeout: float) -> Calls:
        if self._has_ended:
            raise misuse("a comm was used after its local_map had ended")
        self._count += 1
        calls = self._checker.take(call, timeout)
        require_same(calls, lambda call: call[:4], f"on collective number {self._count}")
        return calls

    def _fold(self, members: list[int], terms: list[np.ndarray], out: np.ndarray, op: str) -> None:
        """Send each member its flat term, and combine ours into `out`, a stretch at a time."""
        stretch = max(_TINY, _BUFFER // len(members)) // out.itemsize
        for start in range(0, max(term.size for term in terms), stretch):
            into = out[start : start + stretch]
            arrived = [into, *(np.empty_like(into) for _ in members[1:])]
            self._swap(members, [term[start : start + stretch] for term in terms], arrived)
            for term in arrived[1:]:
                trees.fold(MONOIDS[op].combine, into, term)

    def _join(
        self, members: list[int], parts: list[np.ndarray], shapes: list[tuple[int, ...]], dim: int
    ) -> np.ndarray:
        cuts = list(itertools.accumulate((shape[dim] for shape in shapes), initial=0))
        out = np.empty(_resized(shapes[0], dim, cuts[-1]), parts[0].dtype)
        self._swap(members, parts, _pieces(out, dim, cuts))
        return out

    def _swap(self, members: list[int], parts: list[np.ndarray], places: list[np.ndarray]) -> None:
        """Send `parts[k]` to member k, and put what it sends in `places[k]`."""
        sends, receives, copies = [], [], []
        for member, part, place in zip(members, parts, places, strict=True):
            if member == self.rank:
                copies.append((place, part))
                continue
            if part.size:
                sends.append((member, np.ascontiguousarray(part)))
            if place.size:
                buffer = place if place.flags.c_contiguous else np.empty(place.shape, place.dtype)
                receives.append((member, buffer))
                copies.append((place, buffer))
        # Each round counts as progress, so a slow link is not taken for a mesh that is stuck.
        stretch = max(_LEAST_STRETCH, _ROUND // len(members)) // parts[0].itemsize
        for start in range(0, max((x.size for _, x in sends + receives), default=0), stretch):
            self._worker.transfer(*(_stretch_of(x, start, stretch) for x in (sends, receives)))
        for place, data in copies:
            if data is not place:
                place[...] = data


def _site_of(frame: FrameType | None) -> int:
    """A digest of where each of the user's running functions is. One that has called itself counts
    once, so that the turns of a recursion share a site as those of a loop do."""
    places: dict[CodeType, object] = {}
    while frame and not frame.f_globals.get("__name__", "").startswith("skerry."):
        span = next(itertools.islice(frame.f_code.co_positions(), frame.f_lasti // 2, None))
        places.setdefault(frame.f_code, (frame.f_code.co_qualname, span))
        frame = frame.f_back
    return int.from_bytes(hashlib.sha256(repr([*places.values()]).encode()).digest()[:7])


def _stretch_of(messages: list[Message], start: int, length: int) -> list[Message]:
    stretches = ((peer, data.reshape(-1)[start : start + length]) for peer, data in messages)
    return [(peer, data) for peer, data in stretches if data.size]


def numeric(array: ArrayLike) -> np.ndarray:
    """An array of numbers or booleans, in C order and the machine's byte order."""
    if np.ma.is_masked(array):
        raise TypeError("a mask would be lost; use array.filled(np.nan)")
    data = np.asarray(array)
    if data.dtype.kind not in "biufc":
        raise TypeError(f"expected numbers or booleans, not {type(array).__name__} of {data.dtype}")
    return np.asarray(data, data.dtype.newbyteorder("="), order="C")


def _checked(array: ArrayLike, op: str | None = None) -> np.ndarray:
    data = numeric(array)
    kinds = {name: monoid.kinds + "c" * (name == "prod") for name, monoid in MONOIDS.items()}
    if op is not None and data.dtype.kind not in kinds.get(op, ""):
        able = ", ".join(repr(name) for name in kinds if data.dtype.kind in kinds[name])
        raise ValueError(f"op={op!r} cannot combine arrays of {data.dtype}; use one of {able}")
    return data


def _even(length: int, ways: int) -> list[int]:
    """The cuts that `Shard` makes."""
    return [k * length // ways for k in range(ways + 1)]


def _pieces(array: np.ndarray, dim: int, cuts: Sequence[int]) -> list[np.ndarray]:
    return np.split(array, cuts[1:-1], dim)


def _resized(shape: tuple[int, ...], dim: int, length: int) -> tuple[int, ...]:
    return tuple(length if d == dim else n for d, n in enumerate(shape)) + (-1,) * (
        dim >= len(shape)
    )
