"""`target[region] = x`, for other libraries' files. The workers write wherever they can."""

import functools
import importlib
import math
import os
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from types import FrameType
from typing import Any

import numpy as np

from skerry.api.adapters.wrapping import sk
from skerry.api.array import Array
from skerry.api.blocks import as_batch
from skerry.api.chunks import bounds
from skerry.api.files import ranges_of, write_into
from skerry.errors import StoreError
from skerry.io.formats import netcdf
from skerry.layout.chunks import edges
from skerry.units import MiB

Box = tuple[slice, ...]
Pieces = Iterator[tuple[Box, np.ndarray]]
Writer = Callable[[Pieces], bytes]

_SLAB = 128 * MiB  # for each worker, at a time
_RUN = 4 * MiB  # for each write to a plain file


def store(sources: Any, targets: Any, lock: Any = None, regions: Any = None, **kwargs: Any) -> Any:
    """Dask's `store`. With `compute=False`, the caller wants a delayed call that will write."""
    if isinstance(sources, Array):
        sources, targets = [sources], [targets]
    if not isinstance(regions, list):
        regions = [regions] * len(sources)
    sources = [x.rechunk({}) for x in sources]  # later writes to `x` must not show

    def write_all() -> None:
        left: dict[Any, list[tuple[Array, Any, Box]]] = {}  # by mesh
        for x, target, given in zip(sources, targets, regions, strict=True):
            region = (*(given or ()), *[slice(None)] * (x.ndim - len(given or ())))
            if not _write_special(x, target, region):
                left.setdefault(x.mesh, []).append((x, target, region))
        for jobs in left.values():
            write_into(*map(list, zip(*jobs)))

    if kwargs.get("compute", True):
        return write_all()
    return importlib.import_module("dask").delayed(DelayedWrite(write_all), "store", pure=False)()


class DelayedWrite:
    """A task that writes. Only the driver can use its mesh, so it writes as a Dask `Client` sends
    it away, and what is sent only reports how that went."""

    def __init__(self, write: Callable[[], None]) -> None:
        self._write = write
        self._submission: FrameType | None = None  # the client's call that last wrote
        self._error: Exception | None = None

    def __call__(self) -> None:
        self._write()

    def __reduce__(self) -> Any:
        frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]
        call = next((x for x in frames if x.f_code.co_name == "_graph_to_futures"), None)
        if call is None:
            raise TypeError("a write from a mesh cannot be pickled; use scheduler='threads'")
        if call is not self._submission:  # the client may pickle one graph several times
            self._submission, self._error = call, None
            try:
                self._write()
            except Exception as error:
                self._error = error
        return _report, (self._error,)


def _report(error: Exception | None) -> Callable[[], None]:
    def report() -> None:
        if error:
            raise error

    return report


def _write_special(x: Array, target: Any, region: Box) -> bool:
    """Whether the target is of a kind that has a way of its own, which has now written it."""
    kind = type(getattr(target, "store", target)).__name__
    if x.size and x.ndim and not x.mesh.dry_run and kind in _BY_WORKERS:
        ranges = ranges_of(region, x.shape, target)
        return all(side.step == 1 for side in ranges) and bool(_BY_WORKERS[kind](x, target, ranges))
    return False


def _by_chunks(
    x: Array, ranges: Sequence[range], grain: Sequence[int], writer: Writer
) -> Iterator[list[bytes]]:
    """Bring each of the target's chunks to one worker. Yield the answers for each slab."""
    first, *rest = (
        tuple(np.diff(edges(*side)).tolist()) for side in zip(ranges, grain, strict=True)
    )
    row = math.prod(x.shape[1:]) * x.itemsize * grain[0]
    count, cuts = max(1, _SLAB * math.prod(x.mesh.shape) // row), bounds(first)
    spread = [sk.Shard(0)] * len(x.mesh.shape)
    for start in range(0, len(first), count):
        chunks = (first[start : start + count], *rest)
        corner = (ranges[0].start + cuts[start], *(own.start for own in ranges[1:]))
        batch = as_batch(x[cuts[start] : cuts[start] + sum(chunks[0])], chunks).redistribute(spread)
        numbers = sk.arange(len(batch), device=x.mesh, placements=spread)
        task = functools.partial(_write_chunks, writer, chunks, corner)
        found = sk.local_map(task, batch, numbers, placements=[spread, spread])
        data, lengths = (own.to_numpy() for own in found)
        answers = [own.tobytes() for own in np.split(data, np.cumsum(abs(lengths))[:-1])]
        if (lengths < 0).any():
            raise StoreError(f"a worker could not write: {answers[lengths.argmin()].decode()}")
        yield [own for own in answers if own]


def _write_chunks(
    writer: Writer, chunks: Any, corner: Any, comm: Any, batch: np.ndarray, numbers: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """The writer's answer and its length. So is an error, as raising would fail the mesh."""
    starts = [bounds(own) for own in chunks]

    def pieces() -> Pieces:
        for block, number in zip(batch, numbers, strict=True):
            place = np.unravel_index(number, list(map(len, chunks)))
            box = (slice(c + own[k], c + own[k + 1]) for c, own, k in zip(corner, starts, place))
            yield tuple(box), block[tuple(slice(own[k]) for own, k in zip(chunks, place))]

    try:
        answer, sign = writer(pieces()) if len(batch) else b"", 1
    except Exception as error:
        answer, sign = f"{type(error).__name__}: {error}".encode(), -1
    return np.frombuffer(answer, np.uint8), np.array([sign * len(answer)])


# Set while all of a session's changes come from one call, which writes no chunk twice.
writing_once = ContextVar("writing_once", default=False)


def _to_icechunk(x: Array, target: Any, ranges: Sequence[range]) -> bool:
    """Each worker writes through a fork of the session, and the driver merges their changes."""
    import icechunk

    session, grain = target.store.session, target.shards or target.chunks
    # A fork in Icechunk 1 carries the earlier changes, and merging could bring an old chunk back.
    if icechunk.__version__.startswith("1."):
        if session.has_uncommitted_changes and not writing_once.get():
            return False
        state = session._session.as_bytes()
    else:
        state = session.fork().__getstate__()["_session"]
    if not _is_visible(state, target.path, tuple(own.start for own in ranges)):
        return False
    changes = []
    for answers in _by_chunks(x, ranges, grain, functools.partial(_to_fork, state, target.path)):
        for index, _, changed in (answer.partition(b";") for answer in answers):
            if not _is_visible(changed, target.path, tuple(map(int, index.split()))):
                return False
            changes.append(_fork(changed))
    session.merge(*changes)
    return True


def _fork(state: bytes) -> Any:
    """Sessions travel as their bytes, so that the driver unpickles nothing from a worker."""
    import icechunk.session

    fork = object.__new__(icechunk.session.ForkSession)
    fork.__setstate__({"_session": state})
    return fork


def _to_fork(state: bytes, path: str, pieces: Pieces) -> bytes:
    import zarr

    fork = _fork(state)
    array = zarr.open_array(fork.store, path=path, mode="r+")
    for box, block in pieces:
        array[box] = block
    last = " ".join(str(side.start) for side in box)
    return last.encode() + b";" + bytes(fork.__getstate__()["_session"])


def _is_visible(state: bytes, path: str, index: tuple[int, ...]) -> bool:
    """Whether a copy of a session can be read here: its data is not in another's memory or disk."""
    import icechunk
    import zarr

    try:
        zarr.open_array(_fork(state).store, path=path, mode="r+")[index]
    except icechunk.IcechunkError:
        return False
    return True


def _to_netcdf(x: Array, target: Any, ranges: Sequence[range]) -> bool:
    """A variable with no chunks is one run of bytes, or in NetCDF 3 one for each record. The
    library makes room for it, and then the workers fill it in."""
    variable, store = target.get_array(), target.datastore
    whole = all(side == range(n) for side, n in zip(ranges, target.shape, strict=True))
    path, name = variable.group().filepath(), f"{variable.group().path}/{variable.name}"
    if not whole or variable.chunking() not in (None, "contiguous") or not os.path.isfile(path):
        return False
    if x.nbytes < MiB or x.dtype != variable.dtype.newbyteorder("="):
        return False
    if variable.quantization() or "least_significant_digit" in variable.ncattrs():
        return False  # the library rounds these as it writes them
    last = (-1,) * x.ndim
    target[last] = variable[last]  # which changes no element, but has the library make the room
    store.close()  # xarray opens it again when it needs to
    if not (extent := netcdf.extent(path, name)) or not _all_see(x.mesh, path):
        return False
    grain, room = list(x.shape), _RUN // x.itemsize
    for d in range(x.ndim):
        grain[d] = min(grain[d], max(1, room // math.prod(x.shape[d + 1 :])))
    grain[0] = grain[0] if extent.is_one_run(x.shape) else 1
    writer = functools.partial(_to_bytes, os.path.abspath(path), extent, x.shape)
    for _ in _by_chunks(x, ranges, grain, writer):
        pass
    return True


def _all_see(mesh: Any, path: str) -> bool:
    """Whether every worker has this very file under this name."""
    path = os.path.abspath(path)

    def stamp(comm: Any = None, *_: Any) -> np.ndarray:
        status = os.stat(path) if os.access(path, os.W_OK) else None
        return np.array([[status.st_size, status.st_mtime_ns] if status else [-1, -1]])

    spread = [sk.Shard(0)] * len(mesh.shape)
    found = sk.local_map(stamp, sk.zeros(0, device=mesh), placements=spread)
    return bool((found == stamp()).all())


def _to_bytes(path: str, extent: netcdf.Extent, shape: tuple[int, ...], pieces: Pieces) -> bytes:
    with open(path, "r+b") as file:
        for (first, *rest), block in pieces:
            inner = np.ravel_multi_index([0, *(side.start for side in rest)], (1, *shape[1:]))
            file.seek(extent.start + first.start * extent.stride + int(inner) * block.itemsize)
            file.write(np.ascontiguousarray(block, extent.dtype).data)
    return b""


_BY_WORKERS = {"IcechunkStore": _to_icechunk, "NetCDF4ArrayWrapper": _to_netcdf}
