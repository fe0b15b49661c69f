"""A *look* is a dry run's block, or a call of `explain`. It must change nothing that is real.

A look belongs to the thread that began it, and follows the work that this hands on: to a new
thread, to a pool of Python's or joblib's, or to a new process. Everything that publishes
asks `check_write` first. So a write within a look is only planned, or else refused, and one that
returns outside a look has really happened. Other packages' writers are left to `look_files`.
"""

import atexit
import contextlib
import ctypes
import functools
import gc
import inspect
import io
import logging
import mmap
import os
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextvars import ContextVar, copy_context
from importlib import import_module
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import FrameType, ModuleType
from typing import TYPE_CHECKING, Any, Literal

from skerry import linux
from skerry.driver import look_files, look_icechunk, look_remote
from skerry.driver.graph import next_serial
from skerry.driver.look_programs import Launcher, Sweeper
from skerry.errors import PlanError

if TYPE_CHECKING:
    from skerry.driver.graph import Value
    from skerry.driver.mesh import Mesh
    from skerry.driver.program import Program

# A dry run's block, `sk.explain`, and `skerry explain`, which has the whole process to itself.
Kind = Literal["block", "function", "script"]
_KINDS: tuple[Kind, ...] = "block", "function", "script"
_Guards = list[Callable[[], None]]
_VARIABLE = "SKERRY_LOOKING"  # tells a child process which kind of look started it
_EXPLAINER = "SKERRY_EXPLAINER"  # and which process is `skerry explain`
# A launcher may drop those, so a program also inherits the kind in its starter's timer slack. That
# is a thread's own, outlasts `exec`, and does no harm. `skerry/__init__.py` looks for it too.
_USUAL_SLACK, _SLACKS = 50_000, dict(zip(_KINDS, (50_731, 50_732, 50_733), strict=True))
# Each pool's module and class, and its methods that are given a task.
_POOLS = (
    ("concurrent.futures.thread", "ThreadPoolExecutor", "submit"),
    ("concurrent.futures.process", "ProcessPoolExecutor", "submit"),
    ("multiprocessing.pool", "Pool", "apply_async _map_async imap imap_unordered"),
    ("joblib.externals.loky.process_executor", "ProcessPoolExecutor", "submit"),
    ("loky.process_executor", "ProcessPoolExecutor", "submit"),
)
_IMMUTABLE = 1 << 8  # among the flags of a class
_LATECOMERS = (
    *("joblib", "loky", "netCDF4", "h5py", "sqlite3"),
    *("zarr", "fsspec", "fsspec.asyn", "obstore", "botocore.client", "aiobotocore.client"),
    *("icechunk", *(module for module, _ in look_remote.BLOCKING_SYSTEMS)),
    *("pyarrow", *(module for module, *_ in look_files.ARROWS_WRITERS)),
)


class Look:
    def __init__(self, kind: Kind, mesh: "Mesh | None" = None, outer: "Look | None" = None) -> None:
        self.kind: Kind = max(kind, outer.kind, key=_KINDS.index) if outer else kind
        self.mesh: Mesh | None = mesh or (outer.mesh if outer else None)  # of the innermost block
        # A block within an explanation adds to the explanation's lists.
        within = outer if kind == "block" and outer and outer.explains else None
        self.meshes: list[Mesh] = within.meshes if within else []  # made while explaining
        self.made_up: list[bool] = outer.made_up if outer else []  # has an item if zeros were read
        self.made: dict[str, Any] = outer.made if outer else {}  # new places that it really wrote
        # A block's files outlast an explanation within it, which has a record of its own.
        self.owns_files = not (outer and outer.is_open and (outer.explains or kind == "block"))
        self.files: look_files.Files = (
            outer.files if outer and not self.owns_files else look_files.Files(self.explains)
        )
        if outer and outer.is_open and self.owns_files:
            self.files.written.update(outer.files.written)
        self.launcher: Launcher = (
            outer.launcher if outer and not self.owns_files else Launcher(self.files)
        )
        self.frame: FrameType | None = None  # that has a block's `with`, until that ends
        self.is_inherited = False  # from a parent process, in which it may still be open
        self.began = next_serial()
        self._ended = mmap.mmap(-1, 1)  # which forked processes share
        self.has_ended_here = False  # A forked process keeps this as it was at the fork.
        self._pid = os.getpid()

    @property
    def explains(self) -> bool:
        """Whether every new mesh is a dry run, whatever it asks for."""
        return self.kind != "block"

    @property
    def is_open(self) -> bool:
        """A daemon that an explained script has started may later run real jobs."""
        if self.is_inherited:
            explainer = os.environ.get(_EXPLAINER, "")
            return self.kind == "script" and explainer == _identity(explainer.partition(" ")[0])
        return self.kind == "script" or not self._ended[0]

    def end(self) -> None:
        if os.getpid() != self._pid:  # A forked process leaves the block only for itself.
            self._ended = mmap.mmap(-1, 1)
        self._ended[0], self.has_ended_here = 1, True


def _identity(pid: object) -> str | None:
    """A running process's number and the time at which it began, which no other will share."""
    with contextlib.suppress(OSError), io.FileIO(f"/proc/{pid}/stat") as status:
        fields = status.read().decode(errors="replace").rpartition(")")[2].split()
        return f"{pid} {fields[19]}" if pid and fields[0] != "Z" else None
    return None


def _from_parent() -> Look | None:
    """Any thread of the parent may have started this process, and it may outlive the look. So it
    cannot be known to be within it, and its writes are refused, which is never silent."""
    for marked in (kind for kind in _KINDS if _SLACKS[kind] == linux.timer_slack()):
        os.environ[_VARIABLE] = marked
        linux.set_timer_slack(_USUAL_SLACK)  # or a real mesh's workers would inherit it
    if (kind := os.environ.get(_VARIABLE)) not in _KINDS:
        return None
    look = Look(kind)
    look.end()
    look.is_inherited, look.launcher = True, Launcher(look.files, is_inherited=True)
    return look


# This context's looks, innermost last. A real mesh's block within a dry run's is None.
_entered: ContextVar[tuple[Look | None, ...]] = ContextVar("looks", default=())
# Whether this code is still the look's work once that has ended: a pool's task, a forked process,
# or a thread that is not a daemon. It may then change no old file, and nor may a daemon if the look
# has made up zeros.
_is_errand: ContextVar[bool] = ContextVar("is_errand", default=False)
_of_process = _from_parent()
_open: list[Look] = []
_errands: list[None] = []  # an item for each thread or task of a look's that is running
_originals: dict[
    tuple[Any, str], Any
] = {}  # of the methods that are wrapped while any of those is there
_lock = threading.RLock()
# Called as each look begins, to guard other packages' writers, which need none of our arrays.
# They are pickled for another process, which may not have imported their modules.
guards: _Guards = []


def here() -> Look | None:
    """The look that the calling code is within, or that started it."""
    if entered := _entered.get():
        return entered[-1]
    return _of_process


def _files_here() -> look_files.Files | None:
    look = here()
    if not (look and (look.is_inherited or look.is_open or _is_errand.get() or look.made_up)):
        return None
    if look.is_open or look.owns_files:  # or else an outer look shares them, and may be open
        look.files.pretends = look.is_open
    return look.files


def binding() -> Look | None:
    """As `here`, but for a daemon that its look has left to serve real jobs."""
    return here() if _files_here() else None


def explanation() -> Look | None:
    return look if (look := here()) and look.explains else None


def enter(mesh: "Mesh") -> None:
    """A mesh's block begins."""
    look = explanation()
    if mesh.dry_run:
        look = Look("block", mesh, here())
        if look.owns_files:
            look.files.sweeper = Sweeper()
        try:
            _begin(look)
        except BaseException:  # such as Ctrl-C
            _finish(look)
            raise
        look.frame = look_files.users_frame()
        look.files.blocks += filter(None, [look.frame])
    elif not look and (outer := here()):
        outer.made.clear()  # A real job may now put its output there.
        outer.files.forget_own()
    _entered.set((*_entered.get(), look))


def leave(mesh: "Mesh") -> None:
    innermost = _entered.get()[-1:]
    _entered.set(_entered.get()[:-1])
    if mesh.dry_run:  # a block may end in another context than it began in
        candidates = (*innermost, *reversed(_open))
        if look := next((x for x in candidates if x in _open and x and x.mesh is mesh), None):
            _finish(look)


@contextlib.contextmanager
def explaining(kind: Kind, keeps_files: bool = False) -> Iterator[Look]:
    look = Look(kind, None, here())
    if kind == "script" and not keeps_files:
        os.environ[_EXPLAINER] = _identity(os.getpid()) or ""
    try:
        _begin(look)
        if look.owns_files and not keeps_files:
            look.files.sweeper = Sweeper()
            look.files.guard_open_files()
        with _within(look):
            yield look
    except Exception as error:
        if look.files.databases and "readonly database" in f"{error} {error.__cause__}":
            error.add_note("sk.explain may only read an old database. Try `skerry explain`")
        raise
    finally:
        _finish(look, keeps_files)


def guard_exit() -> None:
    """What an explained script has left to `atexit` is run in a look too."""

    @atexit.register  # The last is run first.
    def begin() -> None:
        _begin(look := Look("script"))
        _entered.set((look,))


def check_write(program: "Program") -> None:
    """To be called before a file or a save is touched. It returns if `program` has workers and may
    really write, or if it has none and may pretend to."""
    look = here()
    if look is None:
        if program.session is None:
            raise PlanError(
                "these arrays are on a dry run, so nothing would be written. To plan the write, "
                "do it inside the dry run's `with` block. To make it, use a real mesh's arrays"
            )
        return
    check_is_open(look)
    look.files.begin_pretending()
    look.files.is_measured = False
    if program.session is not None:
        raise _refusal(look, "write")


def note_stats() -> None:
    """What a block's own lines add to a file from now on is its table of sizes."""
    if look := here():
        look.files.is_measured = True


def check_is_open(look: Look) -> None:
    if not look.is_open:
        raise PlanError(
            "nothing was written, since this thread or process was started during a dry run or "
            "sk.explain. To write, start a new one outside it"
        )


def check_change(value: "Value") -> None:
    """To be called before an array that has this value is given another."""
    if value.program.session is None or not (look := here()):
        return
    if look.is_open and value.node.serial < look.began:
        raise _refusal(look, "change")


def _refusal(look: Look, verb: str) -> PlanError:
    if look.explains:
        return PlanError(
            f"this would really {verb} a real mesh's arrays during sk.explain, which has stand-ins "
            f"only in the thread that called it. Do this part of the job in that thread"
        )
    return PlanError(
        f"this would really {verb} a real mesh's arrays inside a dry run's block. Open or make the "
        f"job's arrays inside the block, or use sk.explain(job)"
    )


@contextlib.contextmanager
def _within(look: Look | None) -> Iterator[None]:
    token = _entered.set((*_entered.get(), look))
    try:
        yield
    finally:
        _entered.reset(token)


def _guard(these: _Guards) -> None:
    for guard in these:
        guard()


def _begin(look: Look) -> None:
    """Python has no hook for new threads and tasks, so a few methods are wrapped for the time."""
    _guard(guards)
    with _lock:
        _open.append(look)
        _tell_children()
        _wrap(threading.Thread, "start", _start)
        _wrap(Future, "add_done_callback", _calling_back)
        _wrap(atexit, "register", _at_exit)
        for module, _, _ in _POOLS:
            if module.partition(".")[0] in sys.stdlib_module_names:
                __import__(module)
        _guard_files_and_programs()
        _wrap(import_module("multiprocessing.popen_forkserver").Popen, "__init__", _from_server)


def _guard_files_and_programs() -> None:
    look_files.listen(_files_here)
    if _Latecomers not in sys.meta_path:
        sys.meta_path.insert(0, _Latecomers)
    for module, name, methods in _POOLS if _open else ():
        if pool := getattr(sys.modules.get(module), name, None):
            _wrap(pool, "__init__", _making_pool)
            for method in methods.split():
                _wrap(pool, method, _submit)
    if openers := getattr(sys.modules.get("numpy.lib._datasource"), "_FileOpeners", None):
        _wrap(openers, "__getitem__", _numpys_opener)
    if hasattr(stores := sys.modules.get("zarr.storage._common"), "make_store"):
        _wrap(stores, "make_store", _zarrs_store)
    if memmap := getattr(sys.modules.get("numpy"), "memmap", None):
        _wrap(memmap, "__new__", functools.partial(look_files.map_file, _files_here))
    owner: Any
    for owner, name in (os.path, "exists"), (os.path, "isdir"), (Path, "exists"), (Path, "is_dir"):
        if name in vars(owner):
            _wrap(owner, name, functools.partial(look_files.find, _files_here))
    unaudited = []
    for module, name, guard in look_files.WRAPPED:
        if hasattr(owner := sys.modules.get(module), name) and (owner, name) not in _originals:
            if _can_be_changed(kind := getattr(owner, name)):
                _wrap(kind, "__init__", functools.partial(look_files.initialise, _files_here))
                continue
            _originals[owner, name] = getattr(owner, name)
            setattr(owner, name, look_files.Wrapper(owner, name, guard, _files_here))
            if guard in (*look_files.UNAUDITED, look_files.Files.open_database):
                unaudited.append(vars(owner)[name])
    earlier = set(_originals)
    _guard_clients()
    unaudited += (vars(x)[name] for x, name in _originals.keys() - earlier if type(x) is ModuleType)
    _wrap(subprocess.Popen, "__init__", _start_program)
    if (os, "system") not in _originals and os.system is not _system:
        _originals[os, "system"] = vars(_system)["__wrapped__"] = os.system
        os.system = _system
        unaudited.append(_system)
    _wrap_imported(unaudited)
    for name in ("posix_spawn", "posix_spawnp"):
        _wrap(os, name, _spawning)
    for name in ("spawnv", "spawnve", "spawnvp", "spawnvpe"):
        _wrap(os, name, _watching)


def _guard_clients() -> None:
    for module, kind, name, check in look_remote.CHECKED:
        _wrap_if_loaded(module, kind, name, functools.partial(_checking, check))
    for module, kind, name, wrapper in look_icechunk.WRAPPED:
        _wrap_if_loaded(module, kind, name, functools.partial(wrapper, _files_here))
    for module, kind, name, target in look_files.ARROWS_WRITERS:
        _wrap_if_loaded(module, kind, name, functools.partial(_write_by_arrow, target))
    for name in look_files.ARROWS_CHANGES:
        _wrap_if_loaded("pyarrow.fs", "FileSystem", name, _change_by_arrow)


def _wrap_if_loaded(module: str, kind: str | None, name: str, wrapper: Callable[..., Any]) -> None:
    owner = getattr(sys.modules.get(module), kind, None) if kind else sys.modules.get(module)
    if name in getattr(owner, "__dict__", ()):
        _wrap(owner, name, wrapper)


def _guard_mappings() -> None:
    """The class needs a stand-in, which is put in only once there is a private copy to map."""
    with _lock:
        if _originals and (mmap, "mmap") not in _originals:
            _originals[mmap, "mmap"] = mmap.mmap
            vars(mmap)["mmap"] = look_files.Wrapper(mmap, "mmap", look_files.Files.map, _files_here)
            _wrap_imported([mmap.mmap])


def _can_be_changed(kind: object) -> bool:
    """A class that cannot, as in older builds of netCDF4, must have a stand-in under its name."""
    return isinstance(kind, type) and "__init__" in vars(kind) and not kind.__flags__ & _IMMUTABLE


def _checking(check: Any, original: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if _files_here() and not look_files.is_librarys_own():
        check(*args, **kwargs)
    return original(*args, **kwargs)


def _write_by_arrow(name: str, original: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """For a writer whose second parameter, called `name`, is its file or its folder."""
    if not (files := _files_here()):
        return original(*args, **kwargs)
    keyword = "destination_filesystem" if name == "destination" else "filesystem"
    # `copy_files` and `ParquetWriter` may also be given their file system as a fourth argument.
    names = (None, name, None, keyword) if name in ("destination", "where") else (None, name)
    given = dict(zip(names, args, strict=False)) | kwargs
    target, system = given.get(name), given.get(keyword)

    def call_with(file: str) -> Any:
        new: dict[str | None, Any] = {name: file, keyword: None}
        first = (new.get(key, value) for key, value in zip(names, args, strict=False))
        original(*first, *args[len(names) :], **{k: new.get(k, x) for k, x in kwargs.items()})
        return args[0] if original.__name__ == "__init__" else None  # to be closed with the look

    look_remote.check_arrow(system, target)
    call = functools.partial(original, *args, **kwargs)
    return look_files.write_by_arrow(files, system, target, call, call_with)


def _change_by_arrow(original: Callable[..., Any], system: Any, /, *args: Any, **kw: Any) -> Any:
    """A file system that is written in Python is called in this thread, and meets other guards."""
    if files := _files_here():
        for position, name in look_files.ARROWS_CHANGES[original.__name__].items():
            given = args[position] if position < len(args) else kw.get(name)
            beneath, place = look_files.beneath_arrows(system, given, through_python=False)
            if beneath.type_name == "local":
                files.check_arrows_change(original.__name__, place)
            elif not beneath.type_name.startswith("py::"):
                look_remote.check_arrow(beneath, place)
    return original(system, *args, **kw)


def _wrap_imported(wrappers: list[Any]) -> None:
    """No audit event would stop `from netCDF4 import Dataset` in the user's own modules."""
    by_original = {id(wrapper.__wrapped__): wrapper for wrapper in wrappers}
    for module_name in filter(_may_be_users, list(sys.modules) if wrappers else ()):
        if type(module := sys.modules.get(module_name)) is ModuleType:
            for name, value in list(vars(module).items()):
                if wrapper := by_original.get(id(value)):
                    _originals[module, name] = value
                    setattr(module, name, wrapper)


@functools.cache
def _may_be_users(name: str) -> bool:
    package, module = name.partition(".")[0], sys.modules.get(name)
    if name == "__main__":  # A notebook or `skerry explain` puts another in its place.
        return True
    if package in sys.stdlib_module_names or package in (*_LATECOMERS, "skerry"):
        return False
    return type(module) is ModuleType and "-packages/" not in str(vars(module).get("__file__"))


def _numpys_opener(original: Callable[..., Any], openers: Any, extension: str | None) -> Any:
    """`savetxt` keeps its own reference to `open`."""
    return original(openers, extension) if extension else open


def _zarrs_store(original: Callable[..., Any], store_like: Any, *args: Any, **kwargs: Any) -> Any:
    path = store_like.root if type(store_like).__name__ == "LocalStore" else store_like
    files = _files_here()
    if files and files.pretends and (imagined := files.imagined_at(path)):
        return imagined.reopened()
    return original(store_like, *args, **kwargs)


class _Latecomers:
    """An import hook, for the packages to be wrapped that a job imports only once it has begun."""

    @classmethod
    def find_spec(cls, name: str, path: Any = None, target: Any = None) -> Any:
        if name not in _LATECOMERS:
            return None
        finders = (finder for finder in sys.meta_path if finder is not cls)
        spec: Any = next(filter(None, (x.find_spec(name, path, target) for x in finders)), None)
        if spec and type(loader := spec.loader) is SourceFileLoader:  # It loads only this module.

            def and_wrap(module: Any) -> None:
                del loader.exec_module
                loader.exec_module(module)
                with _lock:
                    if _open or _errands or _of_process:
                        _guard_files_and_programs()

            loader.exec_module = and_wrap  # type: ignore[method-assign]
        return spec


def _finish(look: Look, keeps_files: bool = False) -> None:
    with _lock:
        look.end()
        frame, look.frame = look.frame, None
        if frame and frame in look.files.blocks:  # It would keep its function's arrays alive.
            look.files.blocks.remove(frame)
        if look in _open:
            _open.remove(look)
        _tell_children()
        _unwrap_if_idle()
    if not look.owns_files:
        return
    try:
        look.launcher.end()
        look.files.pretends = False
        if look.kind == "script":  # Nothing will remember them.
            look.files.has_input = False
        look.files.end(keeps_files)
    finally:  # Even after Ctrl-C, or it would sweep once a real job had been there.
        if look.files.sweeper:
            look.files.sweeper.dismiss()


def _unwrap_if_idle() -> None:
    if _open or _errands or _of_process:
        return
    if _Latecomers in sys.meta_path:
        sys.meta_path.remove(_Latecomers)
    while _originals:
        (owner, name), original = _originals.popitem()
        if getattr(vars(owner).get(name), "__wrapped__", None) is original:
            _replace(owner, name, original)


def _errand(run: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """It may outlast its look, and no audit event would then stop a program or a C library."""
    _errands.append(None)
    try:
        with _lock:
            if not _originals:
                _guard_files_and_programs()
        return run(*args, **kwargs)
    finally:
        with _lock:
            _errands.pop()
            _unwrap_if_idle()


def _wrap(owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
    if (owner, name) not in _originals:
        original = _originals[owner, name] = vars(owner)[name]

        @functools.wraps(original)
        def wrapped(*args: Any, **kwargs: Any) -> Any:
            return wrapper(original, *args, **kwargs)

        if isinstance(owner, ModuleType):  # or it would not pickle
            wrapped.__module__ = owner.__name__
        _replace(owner, name, wrapped)


def _replace(owner: Any, name: str, value: Any) -> None:
    """A compiled class refuses `setattr`, and a stand-in would miss the objects that it has made
    already. So its dictionary is changed, and Python is told to forget what it has cached."""
    if not (isinstance(owner, type) and owner.__flags__ & _IMMUTABLE):
        return setattr(owner, name, value)
    (attributes,) = gc.get_referents(vars(owner))
    previous, attributes[name] = attributes[name], value
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(owner)
    del previous  # Until now the cache could use it, though it holds no reference.
    return None


def _tell_children(nothing: bool = False) -> None:
    with _lock:
        if kinds := [x.kind for x in (*_open, _of_process) if x and not nothing]:
            os.environ[_VARIABLE] = max(kinds, key=_KINDS.index)
        else:
            os.environ.pop(_VARIABLE, None)


def _start(original: Callable[..., None], thread: threading.Thread) -> None:
    """The library's own threads serve real meshes, and so belong to no look. Nor do the event loops
    that serve a whole process, whose tasks each bring their caller's context."""
    starter = sys._getframe(2).f_globals.get("__name__", "")
    if (look := binding()) and not starter.startswith(("skerry.", "zarr.", "fsspec.")):
        thread.run = functools.partial(_run_thread, look, thread, thread.run)  # type: ignore[method-assign]
    original(thread)


def _run_thread(look: Look, thread: threading.Thread, run: Callable[[], None]) -> None:
    del thread.run
    _entered.set((look,))
    _is_errand.set(not thread.daemon)
    run() if thread.daemon else _errand(run)


def _start_program(original: Callable[..., None], /, *args: Any, **kwargs: Any) -> None:
    """It is told even if it has an environment of its own, or a pool has hidden the variable."""
    if (look := here()) and look.is_open and len(args) < 12:  # or `env` is among `args`
        given = kwargs.get("env")
        kwargs["env"] = {**(os.environ if given is None else given), _VARIABLE: look.kind}
    if look_files.is_librarys_own():  # such as `sbatch`, for a real mesh that a block opens
        return original(*args, **kwargs)
    # Ray's own processes will go on to run real meshes.
    starter = sys._getframe(2).f_globals.get("__name__", "")
    return (_marking if starter.startswith("ray.") else _watching)(original, *args, **kwargs)


def _spawning(original: Callable[..., int], /, *args: Any, **kwargs: Any) -> Any:
    for action in kwargs.get("file_actions") or () if _files_here() else ():
        # The child would wait for our answer while this thread held the interpreter's lock.
        if action[0] == os.POSIX_SPAWN_OPEN and action[3] & look_files.WRITING:
            raise look_files.refusal(os.fsdecode(action[2]))
    is_settled = sys._getframe(2).f_globals.get("__name__") == "subprocess"
    return (_marking if is_settled else _watching)(original, *args, **kwargs)


def _watching(start: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    call = functools.partial(copy_context().run, _marking, start, *args, **kwargs)
    if not ((look := here()) and (files := _files_here())):
        return call()
    files.make_folders()
    return look.launcher.run(call)


@functools.wraps(os.system, assigned=["__doc__"])
def _system(command: Any) -> Any:
    """It has a name of its own, or a pool's process would unpickle the bare function."""
    return _watching(vars(_system)["__wrapped__"], command)


def _marking(start: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    if not ((look := here()) and (look.is_open or look.is_inherited)):
        return start(*args, **kwargs)
    before = linux.timer_slack()
    try:
        linux.set_timer_slack(_SLACKS[look.kind])
        return start(*args, **kwargs)
    finally:
        linux.set_timer_slack(before)


def _submit(original: Callable[..., Any], pool: Any, /, *args: Any, **kwargs: Any) -> Any:
    """The look goes with the task."""
    if look := binding():
        run = functools.partial(_run, look.kind, guards)
        if _is_of_threads(pool):
            run = functools.partial(_errand, _run, look, guards)
        if args:
            args = functools.partial(run, args[0]), *args[1:]
        else:  # `multiprocessing` also takes it by name
            kwargs["func"] = functools.partial(run, kwargs["func"])
        if original.__name__ != "submit":  # A thread of the pool's calls and reads these.
            call = inspect.signature(original).bind(pool, *args, **kwargs)
            for name, given in call.arguments.items():
                if name.endswith("callback") and given:
                    call.arguments[name] = functools.partial(_call_back, look, given)
                elif name == "iterable" and isinstance(given, Iterator):
                    call.arguments[name] = _drawn_within(look, given)
            args, kwargs = call.args[1:], call.kwargs
    return _starting_workers(original, pool, *args, **kwargs)


def _calling_back(original: Callable[..., None], future: Any, fn: Callable[..., Any]) -> None:
    """The look goes with a callback too. joblib hands out all but its first tasks in one."""
    original(future, functools.partial(_run, look, [], fn) if (look := binding()) else fn)


def _call_back(look: Look, callback: Callable[..., Any], outcome: Any) -> None:
    """An error would end the thread that gathers the pool's results, and so hang its owner."""
    try:
        _run(look, [], callback, outcome)
    except PlanError as refusal:
        logging.getLogger("skerry").error("skerry: a pool's callback was stopped: %s", refusal)


class _ExitFunction(functools.partial[Any]):
    """`atexit.unregister` finds it by the function that it runs, which is its last argument."""

    def __eq__(self, other: object) -> bool:
        return bool(self.args[-1] == other)


def _at_exit(original: Callable[..., Any], function: Any, /, *args: Any, **kwargs: Any) -> Any:
    """The job's own is work that its look has left unfinished. A package's, or that of a module
    which is being imported, is registered only once, and so must serve real jobs too."""
    look = here()
    is_jobs = sys._getframe(2) is look_files.users_frame() and not look_files.is_importing()
    if not (look and look.is_open and is_jobs) or look.kind == "script":  # See `guard_exit`.
        return original(function, *args, **kwargs)
    original(_ExitFunction(_errand, _run, look, [], function), *args, **kwargs)
    return function


def _drawn_within(look: Look, items: Iterator[Any]) -> Iterator[Any]:
    end = object()
    while (item := _run(look, [], next, items, end)) is not end:
        yield item


def _making_pool(original: Callable[..., None], pool: Any, /, *args: Any, **kwargs: Any) -> None:
    """A pool's initialiser is within the look, in each worker that starts while that is open."""
    if (look := here()) and (_is_of_threads(pool) or look.kind != "script"):
        call = inspect.signature(original).bind(pool, *args, **kwargs)
        if callable(given := call.arguments.get("initializer")):
            if _is_of_threads(pool):
                call.arguments["initializer"] = functools.partial(_initialise, look, given)
            else:
                call.arguments["initializer"] = _ProcessInitialiser(look, given, pool)
            args, kwargs = call.args[1:], call.kwargs
    _starting_workers(original, pool, *args, **kwargs)


class _ProcessInitialiser:
    """A worker gets it by a fork or a pickle, and so learns whether the look was open just then."""

    def __init__(self, look: Look, initialiser: Callable[..., Any], pool: Any) -> None:
        self._look, self._initialiser = look, initialiser
        self._pool = None if hasattr(pool, "submit") else weakref.ref(pool)

    def _chosen(self) -> Callable[..., Any]:
        if self._look.has_ended_here:
            return self._initialiser
        queues = (pool._inqueue, pool._outqueue) if (pool := self._pool and self._pool()) else None
        return functools.partial(_initialise_process, guards, queues, self._initialiser)

    def __call__(self, *args: Any) -> Any:
        return self._chosen()(*args)

    def __reduce__(self) -> Any:
        return functools.partial, (self._chosen(),)


def _initialise_process(
    parents: _Guards, queues: Any, initialiser: Callable[..., Any], /, *args: Any
) -> None:
    """What it sets up may go on to serve real tasks. So it has the rules of a block, which leave it
    real meshes, new files and logs. `queues` are those of a pool of `multiprocessing`."""
    _guard(parents)
    try:
        with explaining("block", keeps_files=True) as look:
            _guarded(initialiser)(*args)
            look.files.lend_text_files(lambda: (other := here()) and other.is_open)
    except PlanError as refusal:
        if not queues:
            raise
        # Such a pool would start new workers for ever, so this one stays and fails each task.
        tasks, results = queues
        while task := tasks.get():
            results.put((*task[:2], (False, refusal)))
        sys.exit()


def _initialise(look: Look, initialiser: Callable[..., Any], /, *args: Any) -> Any:
    return _run(look, [], initialiser, *args) if look.is_open else initialiser(*args)


def _starting_workers(original: Callable[..., Any], pool: Any, /, *args: Any, **kwargs: Any) -> Any:
    """A pool's threads and processes do not get the look, as they may go on to serve real work."""
    look = here()
    with _within(None):
        if _is_of_threads(pool) or (look and (look.kind == "script" or not look.is_open)):
            return original(pool, *args, **kwargs)
        try:
            _tell_children(nothing=True)
            return original(pool, *args, **kwargs)
        finally:
            _tell_children()


def _from_server(original: Callable[..., None], handle: Any, process: Any) -> None:
    """A fork server's children get the environment that it started with, and not this one."""
    if look := binding():
        process.run = functools.partial(_run_as_child, look.kind, guards, process.run)
    _starting_workers(original, handle, process)


def _run_as_child(kind: Kind, parents: _Guards, run: Callable[[], None]) -> None:
    global _of_process
    os.environ[_VARIABLE] = kind
    _of_process = _from_parent()
    _guard_files_and_programs()
    _guard(parents)
    run()


def _is_of_threads(pool: Any) -> bool:
    return any(kind.__name__.startswith("ThreadPool") for kind in type(pool).__mro__)


def _run(
    look: Look | Kind, parents: _Guards, task: Callable[..., Any], /, *args: Any, **kwargs: Any
) -> Any:
    """A pool's task. In another process, it has a look of its own, whose new files are kept."""
    _guard(parents)
    token = _is_errand.set(True)
    try:
        with _within(look) if isinstance(look, Look) else explaining(look, keeps_files=True):
            if look == "function" and (files := _files_here()):
                files.check_committed()
            return _guarded(task)(*args, **kwargs)
    finally:
        _is_errand.reset(token)


def _guarded(task: Callable[..., Any]) -> Callable[..., Any]:
    """A task may have been made before its look began, and so be the bare `os.system`."""
    if type(task) is functools.partial:
        return functools.partial(_guarded(task.func), *task.args, **task.keywords)
    return os.system if task is _originals.get((os, "system")) else task


def _after_fork() -> None:
    """A child keeps only the look of the thread that forked it."""
    global _lock
    _lock = threading.RLock()
    _is_errand.set(bool(look := here()) and (look in _open or _is_errand.get()))
    _open[:] = [look for look in _open if look is here()]
    _tell_children()


def _finish_blocks() -> None:
    """One that was entered and never left would leave its templates and markers behind."""
    for look in reversed([look for look in _open if look.kind == "block"]):
        _finish(look)


# Python calls the last first, and the private copies must not have been removed by then.
weakref.finalize(Look, int)
atexit.register(_finish_blocks)
look_files.mapping_guards.append(_guard_mappings)
os.register_at_fork(after_in_child=_after_fork)
if _of_process:
    _guard_files_and_programs()
