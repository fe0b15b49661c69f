"""`target[region] = x`, for other libraries' files. The workers write wherever they can."""

import contextlib
import importlib.util
import os
import secrets
import sys
import threading
import traceback
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar

import numpy as np

from skerry.api import files
from skerry.api.array import Array
from skerry.api.files import ranges_of, telling_of_failures, write_by_workers, write_into
from skerry.driver import dry_run
from skerry.driver.program import sites
from skerry.driver.program.program import Program
from skerry.errors import PlanError
from skerry.integrations.wrapping import holds_a_lock
from skerry.integrations.xarray.pending_fills import PendingFill, opener_of
from skerry.integrations.xarray.without_dask import HAS_DASK, delayed
from skerry.io.formats import versions
from skerry.io.formats.base import location_of_file
from skerry.io.formats.netcdf import extents, hdf5_chunks, openers, staged_writes
from skerry.io.formats.publishing import publish_steps
from skerry.io.formats.reading import working_folder
from skerry.io.formats.writing.targets import IcechunkTarget, NetcdfTarget, NotShared, SpoolTarget
from skerry.units import MiB

Box = tuple[slice, ...]
_T = TypeVar("_T")


def store(
    sources: Any,
    targets: Any,
    lock: Any = None,
    regions: Any = None,
    then: Callable[[], object] = lambda: None,
    **kwargs: Any,
) -> Any:
    """Dask's `store`. With `compute=False`, the caller wants a delayed call that will write.
    `then` writes what else there is, as a part of the same write."""
    if kwargs.get("return_stored"):
        raise NotImplementedError("on a mesh, there is no return_stored; open the target anew")
    if isinstance(sources, Array):
        sources, targets = [sources], [targets]
    if not isinstance(regions, list):
        regions = [regions] * len(sources)
    sources = [x.rechunk({}) for x in sources]  # later writes to `x` must not show
    if targets and type(targets[0]).__name__ == "ScipyArrayWrapper":
        openers.with_scalars_first(targets[0].datastore.ds)  # A file object has had no `Opener`.

    def write_all() -> None:
        with writing_from({x._program for x in sources}):
            write_ours()
            then()

    def write_ours() -> None:
        left: dict[Any, list[tuple[Array, Any, Box]]] = {}  # by mesh
        _spare_open_files(sources, targets)
        for x, target, given in zip(sources, targets, regions, strict=True):
            region = (*(given or ()), *[slice(None)] * (x.ndim - len(given or ())))
            if not _write_special(x, target, region):
                left.setdefault(x.mesh, []).append((x, target, region))
        for jobs in left.values():
            write_into(*map(list, zip(*jobs)))

    if kwargs.get("compute", True):
        return write_all()
    path, template, write = None, None, write_all
    if targets and (opener := opener_of(targets[0])):
        pending = PendingFill(opener, targets)
        path, template, write = pending.path, pending.template, partial(_fill, pending, write_all)
    write = partial(as_deferred_task, path, sources, write)
    return postponed(write, template, getattr(targets[0], "datastore", None) if targets else None)


def _spare_open_files(sources: Sequence[Array], targets: Sequence[Any]) -> None:
    """A file that the script has open is written in place, and nothing more can be read from it
    after the first block."""
    is_one_block = len(sources) == 1 and sources[0].nbytes <= files._THROUGH_DRIVER
    for target in targets:
        if hasattr(type(target), "get_dims"):  # netCDF4's, or else h5py's or h5netcdf's
            path = target.group().filepath()
        else:
            path = getattr(getattr(target, "file", getattr(target, "_root", None)), "filename", "")
        if not (isinstance(path, str) and path):
            continue
        if not is_one_block and files.are_read_from(sources, location_of_file(path)):
            raise ValueError(
                f"this would change {path} before all that comes from it had been read; persist "
                f"the data first, or write to another file"
            )
        files.outlast(sources, location_of_file(path))


def postponed(
    write: Callable[[], None], template: staged_writes.Template | None = None, file: Any = None
) -> Any:
    """A delayed call that will `write`, on the thread that computes it. `file` is xarray's."""
    if not HAS_DASK:
        return delayed(write, file and file.close)
    check_can_postpone()
    from skerry.integrations.dask import graph as dask_graph

    return dask_graph.delayed(DelayedWrite(write, template))


def check_can_postpone() -> None:
    """Raise if Dask is too old to make a delayed write on the thread that computes it."""
    if HAS_DASK and not importlib.util.find_spec("dask.task_spec"):
        raise PlanError(
            "nothing was written, since compute=False needs Dask 2025.1 or later. With an earlier "
            "one, Ctrl-C could not stop the write. Upgrade Dask, or leave out compute=False"
        )


is_writing = ContextVar("is_writing", default=False)  # within `writing_from`


@contextlib.contextmanager
def writing_from(programs: Collection[Program]) -> Iterator[None]:
    """For one of xarray's writers, which does much of its work between our operations."""
    with telling_of_failures(programs), contextlib.ExitStack() as stack:
        stack.callback(is_writing.reset, is_writing.set(True))
        for program in programs:
            stack.enter_context(program.not_idle())
        yield


def as_deferred_task(
    path: Any, arrays: Sequence[Array], write: Callable[[], _T], needed: Iterable[Any] = ()
) -> _T:
    """Write a NetCDF file from `arrays`. The libraries do that in the thread that calls them, so
    all of it is a deferred task. A signal that ends our wait cancels the mesh's part. It stays on
    this thread if that holds a lock which it will need, such as one of `needed`."""
    programs = {x._program for x in arrays}
    for program in programs:
        program.refuse_handlers()
    if holds_a_lock(*(x.lock for x in programs), *needed) or not staged_writes.is_local(path):
        return write()
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    users = next((x for x in frames if not sites.is_library(x.f_code.co_filename)), None)

    def work() -> _T:
        sites.frame_that_waits.set(users or sites.frame_that_waits.get())
        return write()

    def stop() -> None:
        for program in programs:
            program.cancel()

    path = os.path.join(working_folder.current(), os.path.expanduser(path))
    with writing_from(programs):
        return _in_turn(
            deferred_task := publish_steps.DeferredTask(path),
            partial(deferred_task.run, work, stop),
        )


_turns: dict[int, None] = {}  # the threads that wait to write, after the one that is writing
# The last to have had a turn, which a signal may leave running.
_latest: list[publish_steps.DeferredTask] = []
os.register_at_fork(after_in_child=_turns.clear)
os.register_at_fork(after_in_child=_latest.clear)


def _in_turn(deferred_task: publish_steps.DeferredTask, write: Callable[[], _T]) -> _T:
    """HDF5 allows one thread at a time, and xarray defines a file's contents without its lock. The
    turn is the caller's. Its deferred task keeps it longer only while the file system answers."""
    if publish_steps.is_under_way() or (thread := threading.get_ident()) in _turns:
        return write()  # It is part of a write, or a signal's handler that has interrupted one.
    try:
        _turns[thread] = None
        while [*_turns, thread][0] != thread or not all(x.has_ended() for x in _latest):
            publish_steps.wait_for_claim(0.01)
        _latest[:] = [deferred_task]
        return write()
    finally:
        _turns.pop(thread, None)


def dask_stopping_with_deferred_task() -> dict[str, Any]:
    """Options for Dask's `store`. No signal lands on a deferred task's thread, to end its
    scheduler."""
    if not publish_steps.is_under_way():
        return {}
    from dask.callbacks import Callback

    before_each_task = None, None, lambda *_: publish_steps.check_is_wanted(), None, None
    return {"callbacks": [*Callback.active, before_each_task]}


def dasks_part(store_with: Callable[..., Any]) -> Callable[..., None]:
    """A call that fills Dask's variables of a template, once ours have shown that it is in place.
    None of its tasks outlasts it, as a late one could find an old file back under that name."""
    import dask.base
    import dask.system
    import dask.threaded
    from xarray.backends.locks import get_dask_scheduler

    kind = get_dask_scheduler()
    scheduler: Any = dask.base.get_scheduler() or "threads"  # type: ignore[no-untyped-call]

    def fill(**options: Any) -> None:
        store = partial(store_with, **options)
        if kind == "distributed":
            client, stored = scheduler.__self__, store(compute=False)
            chunks = client.futures_of(client.persist(stored))
            sys.modules["distributed"].wait(chunks)
            client.gather([chunk for chunk in chunks if chunk.status != "finished"])
        elif kind == "threaded":
            threads = dask.config.get("num_workers", None) or dask.system.CPU_COUNT
            executor = getattr(dask.threaded, "ContextAwareThreadPoolExecutor", ThreadPoolExecutor)
            with executor(threads) as pool:  # An older Dask uses the plain kind itself.
                store(
                    compute=True,
                    scheduler=scheduler,
                    pool=pool,
                    **dask_stopping_with_deferred_task(),
                )
        else:  # which waits for its processes
            store(compute=True, scheduler=scheduler)

    return fill


def _fill(pending: PendingFill, write: Callable[[], None]) -> None:
    if dry_run.here():  # It is only planned, or refused, and the template awaits the real one.
        write()
        return
    with pending.filling():
        write()


class DelayedWrite:
    """A task that writes. Only the driver can use its mesh, so it writes as a Dask `Client` sends
    it away, and what is sent only reports how that went."""

    def __init__(self, write: Callable[[], None], template: staged_writes.Template | None) -> None:
        self._write, self._template = write, template
        self.key = f"store-{secrets.token_hex(16)}"  # its name in a graph
        self._has_sent_a_success = False

    def __call__(self) -> None:
        self._write()

    def make_among(self, others: Iterable["DelayedWrite"]) -> None:
        """If it fails, the others of its graph will not be made, so their old files come back."""
        try:
            self._write()
        except BaseException as error:
            for other in others:
                if other._template and not dry_run.here():
                    other._template.give_up(error)
            raise

    def __reduce__(self) -> Any:
        """The client may pickle one graph several times, so the outcome is kept among the names of
        its call. If we kept that call's frame instead, a cycle would hold on to the arrays."""
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
        call = next((x for x in frames if x.f_code.co_name == "_graph_to_futures"), None)
        if call is None:
            raise TypeError("a write from a mesh cannot be pickled; use scheduler='threads'")
        errors = call.f_locals.setdefault("skerry_write_errors", {})
        if self not in errors:
            try:
                with _let_go_of(call.f_locals["self"]._refcount_lock):
                    self._write()
                errors[self], self._has_sent_a_success = None, True
            except Exception as error:
                errors[self] = error
                _fail_under_a_new_key(call.f_locals, self.key, error)
        is_persisted = call.f_back and call.f_back.f_code.co_name == "persist"
        if errors[self] and is_persisted and self._has_sent_a_success:
            raise errors[self]  # What `persist` returns has the old key, and so the old outcome.
        return _report, (errors[self],)


def _fail_under_a_new_key(call: Any, write: str, error: Exception) -> None:
    """The scheduler keeps the first result of each key, so one attempt could report another's
    outcome. Only successes may therefore use the graph's keys. In `call`, the local names of the
    client's `_graph_to_futures`, those that need the failed `write` give way to a task that raises.
    """
    keys, futures = call["keys"], call["futures"]
    failed = _keys_that_need(write, call) or set(futures)
    future = call["self"].submit(_report(error), pure=False)
    futures.update(dict.fromkeys([*failed.intersection(futures), future.key], future))
    if isinstance(keys, list):  # The caller will look its futures up by this list.
        keys[:] = [future.key if key in failed else key for key in keys]
    else:
        keys -= failed


def _keys_that_need(write: str, call: Any) -> set[Any]:
    """They include its own. There are none if the write cannot be found among the tasks."""
    from dask.core import get_deps

    if "skerry_dependents" not in call:
        call["skerry_dependents"] = get_deps(_tasks_of(call))[1]
    dependents, needing = call["skerry_dependents"], set[Any]()
    newest = {write} if write in dependents else set()
    while newest:
        needing |= newest
        newest = {other for key in newest for other in dependents[key]} - needing
    return needing


def _tasks_of(call: Any) -> dict[Any, Any]:
    """Dask's own ways to list them add caches to the graph, which must not change as it is being
    pickled. An older Dask sends a graph, and a newer one an expression that holds several."""
    if "expr" in call:
        graphs = [part.hlg for part in call["expr"].walk() if hasattr(type(part), "hlg")]
    else:
        graphs = [call["dsk"]]
    layers = (layer for graph in graphs for layer in graph.layers.values())
    return {key: task for layer in layers for key, task in layer.items()}


@contextlib.contextmanager
def _let_go_of(lock: Any) -> Iterator[None]:
    """A client's own thread needs its lock whenever a future is dropped, and until it has that
    answers nothing. But xarray's lock on a NetCDF file is asked for through that thread."""
    state = lock._release_save()
    try:
        yield
    finally:
        lock._acquire_restore(state)


def _report(error: Exception | None) -> Callable[[], None]:
    def report() -> None:
        if error:
            raise error

    return report


def _write_special(x: Array, target: Any, region: Box) -> bool:
    """Whether the target is of a kind that has a way of its own, which has now written it."""
    kind = type(getattr(target, "store", target)).__name__
    if x.size and x.ndim and not (x.mesh.dry_run or dry_run.here()) and kind in _BY_WORKERS:
        ranges = ranges_of(region, x.shape, target)
        return all(side.step == 1 for side in ranges) and bool(_BY_WORKERS[kind](x, target, ranges))
    return False


# Set while all of a session's changes come from one call, which writes no chunk twice.
writing_once = ContextVar("writing_once", default=False)


def _to_icechunk(x: Array, target: Any, ranges: tuple[range, ...]) -> bool:
    """Each worker writes through a fork of the session, and the driver merges their changes."""
    import icechunk

    session = target.store.session
    # A fork in Icechunk 1 carries the earlier changes, and merging could bring an old chunk back.
    if icechunk.__version__.startswith("1."):
        if session.has_uncommitted_changes and not writing_once.get():
            return False
        state = session._session.as_bytes()
    else:
        state = session.fork().__getstate__()["_session"]
    forked = IcechunkTarget(target, state)
    if not forked.can_read(tuple(side.start for side in ranges)):
        return False
    try:
        receipts = write_by_workers(x, forked, ranges)
    except NotShared:
        return False
    if not forked.can_read_back(receipts):
        return False
    session.merge(*(forked.fork(changed) for changed, _ in receipts))
    return True


def _to_netcdf(x: Array, target: Any, ranges: tuple[range, ...]) -> bool:
    """Workers write only in a staged write, since nothing could stop one that had been paused from
    writing in a file that was in use."""
    store = target.datastore
    if x.nbytes < MiB or any(side.start for side in ranges):
        return False
    with store.lock:  # HDF5 allows one thread at a time
        variable = target.get_array(needs_lock=False)
        if x.dtype != np.dtype(variable.dtype).newbyteorder("="):
            return False
        is_netcdf4s = type(target).__name__ == "NetCDF4ArrayWrapper"
        path, name, has_chunks = (_place_in_netcdf4 if is_netcdf4s else _place_in_h5netcdf)(
            variable
        )
        if not (staged_write := staged_writes.staged_writes.get(path)) or not (
            has_chunks or x.shape == target.shape
        ):
            return False
        if is_classic := is_netcdf4s and "NETCDF3" in variable.group().data_model:
            last = tuple(size - 1 for size in x.shape)
            variable[last] = variable[last]  # which changes no element, but makes the room
    store.close()  # xarray opens it again when it needs to
    # Another of its groups may be being written through a handle of its own, even with locks off.
    is_busy = not is_classic and versions.is_held_open(path)
    if is_busy or not os.path.samefile(path, staged_write.shared_path):
        return False
    with contextlib.suppress(NotShared, BlockingIOError, ModuleNotFoundError):  # of h5py
        return (_by_spools if has_chunks else _in_place)(x, staged_write, name, store.lock)
    return False


def _place_in_netcdf4(variable: Any) -> tuple[str, str, bool]:
    """Its file's path, its own within that, and whether it has chunks. The first is empty if the
    library rounds the values as it writes them."""
    rounds = variable.quantization() or "least_significant_digit" in variable.ncattrs()
    group, has_chunks = variable.group(), variable.chunking() not in (None, "contiguous")
    return "" if rounds else group.filepath(), f"{group.path}/{variable.name}", has_chunks


def _place_in_h5netcdf(variable: Any) -> tuple[str, str, bool]:
    path = getattr(getattr(variable, "_root", None), "filename", "")
    return path, variable.name, bool(variable.chunks)


def _in_place(x: Array, staged_write: staged_writes.StagedWrite, name: str, lock: Any) -> bool:
    """A variable with no chunks is one run of bytes, or in NetCDF 3 one for each record. The
    library makes room for it, and the workers fill that in."""
    with lock:
        extent = extents.allocated(staged_write.own_path, name, x.shape)
    if not extent or extent.dtype.name != x.dtype.name or extent.dtype.metadata:
        return False  # The library checks that an enumeration has a name for each value.
    turnover = x.mesh._turnover
    try:
        filled = NetcdfTarget(
            staged_write.shared_path, os.stat(staged_write.own_path).st_ino, extent, x.shape
        )
        return bool(write_by_workers(x, filled, tuple(map(range, x.shape))))
    finally:
        staged_write.has_strays |= x.mesh._turnover != turnover


def _by_spools(x: Array, staged_write: staged_writes.StagedWrite, name: str, lock: Any) -> bool:
    """The workers encode a variable's chunks, and the driver only copies them into the file."""
    with lock:
        if not (encoding := hdf5_chunks.encoding_to_fill(staged_write.own_path, name, x.shape)):
            return False
    spools = SpoolTarget(staged_write.shared_path, os.stat(staged_write.own_path).st_ino, encoding)
    try:
        receipts = write_by_workers(x, spools, tuple(map(range, x.shape)))
    except PlanError:  # A chunk may be too large for a worker's memory, and not for the driver's.
        return False
    with lock:
        hdf5_chunks.unspool(staged_write.own_path, name, x.shape, receipts)
    return True


_BY_WORKERS = {
    "IcechunkStore": _to_icechunk,
    "NetCDF4ArrayWrapper": _to_netcdf,
    "H5NetCDFArrayWrapper": _to_netcdf,
}
