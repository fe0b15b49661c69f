"""What a write does in a dry run's block, or while a job is being explained.

A skipped write that returns is a falsehood, on which a job may go on to delete its only copy. So a
write is counted and then raises, and what has run is a true beginning of the real job. It returns
only inside the kernel's sandbox, or on a mesh that has `past_writes=True`.
"""

import contextlib
import logging
import math
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextvars import Context, ContextVar
from dataclasses import dataclass, field
from functools import cache, partial
from typing import TYPE_CHECKING, Any

from skerry.driver import hooks
from skerry.driver.old_files import OldFiles
from skerry.driver.program.graph import next_serial
from skerry.errors import PlanError
from skerry.system.audit_events import EVENTS

if TYPE_CHECKING:
    from skerry.driver.mesh import Mesh
    from skerry.driver.program.graph import Value
    from skerry.driver.program.program import Program

# It tells the programs that an explained job starts that their meshes are dry runs too.
_VARIABLE = "SKERRY_EXPLAINING"
_NO_SANDBOX = (
    "to size a job, put this block in a function and call sk.explain(function), or run `skerry "
    "explain script.py`. Those have a sandbox, in which nothing can change your files. A bare dry "
    "run has none: a library such as netCDF4, h5py, GDAL or SQLite would really write over your "
    "last results, and the job would then stop. If the block writes no such file, open the mesh "
    "with sandbox=False"
)


class Stopped(BaseException):
    """An explained job can go no further. Its own handlers must not swallow this."""


@dataclass(eq=False)
class Scope:
    """A dry run's block, or an explanation."""

    mesh: "Mesh | None" = None
    past_writes: bool = False
    explains: bool = False  # If so, every new mesh is a dry run, whatever it asks for.
    # In the sandbox, the folders whose changes only the job sees. Outside it, None.
    private_folders: tuple[str, ...] | None = None
    stand_in: "Callable[[Program], Program]" = lambda program: program
    files: OldFiles = field(default_factory=OldFiles)
    stores: dict[str, Any] = field(default_factory=dict)  # planned Zarr stores, by location
    began: int = field(default_factory=next_serial)
    older_threads: list[threading.Thread] = field(default_factory=threading.enumerate)
    thread: int = field(default_factory=threading.get_native_id)  # that began it
    pid: int | None = field(default_factory=os.getpid)  # of the process whose work is counted
    is_open: bool = True


# This context's scopes, innermost last. A real mesh's block within a dry run's is None.
_entered: ContextVar[tuple[Scope | None, ...]] = ContextVar("dry_runs", default=())
_is_part_of_a_write: ContextVar[bool] = ContextVar("is_part_of_a_write", default=False)
_older_than: ContextVar[float] = ContextVar("older_than", default=math.inf)  # a serial
_started_in: ContextVar[Scope | None] = ContextVar("started_in", default=None)  # of this thread
_open: list[Scope] = []  # in any thread
_of_process: Scope | None = None
if _VARIABLE in os.environ:
    _of_process = Scope(past_writes=os.environ[_VARIABLE] == "past writes", explains=True, pid=None)
# They are called as a scope begins, to guard other packages' writers.
guards: list[Callable[[], None]] = []


def here() -> Scope | None:
    """The scope that the calling code is in."""
    if (entered := _entered.get()) and (scope := entered[-1]) and scope.is_open:
        return scope
    return _of_process


def around_thread() -> Scope | None:
    """For a thread that is in no block, an open scope during which it was started. It may be a
    pool's, and so may be working for that scope's job or for another."""
    if not _open or _entered.get():
        return None
    thread = threading.current_thread()
    for scope in _open[::-1]:
        if thread in scope.older_threads:  # The threads to which it lends its context are as old.
            _older_than.set(min(scope.began, _older_than.get()))
        elif scope.began < _older_than.get():
            return scope
    return None


def explanation() -> Scope | None:
    return scope if (scope := here()) and scope.explains else None


def warn_if_uncounted() -> None:
    """To be called as a mesh is opened."""
    if (scope := explanation()) and scope.pid != os.getpid():
        logging.getLogger("skerry").warning(
            "skerry: the explanation leaves out the work of a process that the job has started. To "
            "count that work, explain it by itself, or do it in a thread"
        )


def needs_sandbox(is_asked_for: bool) -> bool:
    """Whether a dry run that is opened now may be entered only within an explanation. One that an
    explained job opens may also be entered by that job's threads."""
    return is_asked_for and not explanation()


def enter(mesh: "Mesh") -> None:
    """A mesh's block begins. Within an explanation, the explanation's rules go on holding."""
    scope = explanation()
    if mesh.dry_run and not scope:
        if mesh._needs_sandbox:
            raise PlanError(_NO_SANDBOX)
        _begin(scope := Scope(mesh, mesh._past_writes))
        if outer := here():
            scope.files, scope.stores = outer.files, outer.stores
    _entered.set((*_entered.get(), scope))


def leave(mesh: "Mesh") -> None:
    innermost = _entered.get()[-1:]
    _entered.set(_entered.get()[:-1])
    if explanation():
        return
    for scope in (*innermost, *_open[::-1]):  # A block may end in another context than it began in.
        if scope and scope.is_open and scope.mesh is mesh:
            _end(scope)
            break


@contextlib.contextmanager
def explaining(scope: Scope, whole_process: bool) -> Iterator[None]:
    """The `whole_process` takes in every thread and every program that it starts, for good."""
    global _of_process
    _begin(scope)
    try:
        if whole_process:
            _of_process = scope
            os.environ[_VARIABLE] = "past writes" if scope.past_writes else "until a write"
        with hooks.setting(_entered, (scope,)):
            yield
    finally:
        _end(scope)


def _begin(scope: Scope) -> None:
    for guard in guards:
        guard()
    _add_audit_hook()
    _open.append(scope)


def _end(scope: Scope) -> None:
    scope.is_open = False
    _open.remove(scope)


@cache
def _add_audit_hook() -> None:
    """Python cannot take such a hook away again, so it must be quick."""

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event in EVENTS and (scope := _guarding()):
            scope.files.audit(event, arguments)

    sys.addaudithook(hook)


def _guarding() -> Scope | None:
    """The scope that keeps the calling code from changing older files."""
    scope = here()
    if not (scope or _entered.get()) and (starter := _started_in.get()) and starter.is_open:
        scope = starter
    return scope if scope and scope.private_folders is None else None


def guard_thread(thread: threading.Thread) -> None:
    """To be called before a thread is started. Its mark is in a context, and so does not hold for
    work that brings another, as a real job's does to zarr's threads."""
    if scope := _guarding():
        (context := Context()).run(_started_in.set, scope)
        vars(thread)["run"] = partial(context.run, thread.run)


def check_overwrite(path: str) -> None:
    """To be called before one of xarray's engines opens a file for writing, which it does in C."""
    if scope := _guarding():
        scope.files.audit("open", (path, None, os.O_RDWR))


def check_write(program: "Program") -> None:
    """To be called before a file or a save is touched. It returns if `program` has workers and may
    really write, or if it has none and may count the write, which `end_write` must then follow."""
    if program.session is not None:
        if here() or around_thread():
            raise _refusal("write")
    elif not (here() or around_thread()):
        raise PlanError(
            "these arrays are on a dry run, so nothing would be written. To plan the write, "
            "do it inside the dry run's `with` block. To make it, use a real mesh's arrays"
        )


def end_write(program: "Program | None" = None) -> None:
    """To be called after a write. If that was only counted, this raises unless the job may be told
    that it has happened."""
    if (program and program.session is not None) or _is_part_of_a_write.get():
        return
    scope = here() or around_thread()
    if scope and scope.past_writes:
        return
    if scope and scope.explains:
        raise stop("an array is written")
    raise PlanError(
        "a dry run has counted this write, but nothing was written, so the job stops here. To plan "
        "the rest, use sk.explain(job). Or pass past_writes=True to the mesh, if nothing that "
        "follows relies on the write, as removing the input or noting the work as done would"
    )


def part_of_a_write() -> contextlib.AbstractContextManager[None]:
    """For a block whose caller will call `end_write`."""
    return hooks.setting(_is_part_of_a_write, True)


@contextlib.contextmanager
def one_write() -> Iterator[None]:
    """For a write of several parts, all of which are to be counted before it raises."""
    with part_of_a_write():
        yield
    end_write()


class _StoppedInPool(Stopped, PlanError):
    """A pool passes only an `Exception` back to the thread that waits for its task."""


def stop(where: str) -> Stopped:
    """The exception that ends an explained job."""
    scope = here() or around_thread()
    is_its_own = scope and scope.thread == threading.get_native_id()
    return Stopped(where) if is_its_own else _StoppedInPool(where)


def check_change(value: "Value") -> None:
    """To be called before an array that has this value is given another."""
    scope = value.program.session is not None and (here() or around_thread())
    if scope and value.node.serial < scope.began:
        raise _refusal("change")


def _refusal(verb: str) -> PlanError:
    if not here():
        return unknown_thread()
    return PlanError(
        f"this would really {verb} a real mesh's arrays inside a dry run's block. Open or make the "
        f"job's arrays inside the block, or use sk.explain(job)"
    )


def unknown_thread() -> PlanError:
    return PlanError(
        "this thread was started during a dry run, and a real mesh is open too, so its work could "
        "be meant for either. Say which, by `with mesh.as_default():` in the thread"
    )
