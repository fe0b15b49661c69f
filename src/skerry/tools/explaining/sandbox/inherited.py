"""What a forked process still shares with its parent, and what it has lost.

The kernel's confinement does not reach files and mappings that are open already. And no thread
survives a fork, so a pool that is not told of that waits for ever.
"""

import contextlib
import contextvars
import copyreg
import ctypes
import fcntl
import functools
import inspect
import mmap
import operator
import os
import queue
import stat
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module, reload
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from importlib.util import module_from_spec
from pathlib import Path
from typing import Any

from skerry.system import syscalls
from skerry.system.linux import map_over
from skerry.units import MiB

_MOST_COPIED = 64 * MiB  # A file or a mapping that would need a larger copy becomes read-only.
_OBSTORE = "obstore._obstore"
own_descriptors = {1, 2}  # They lead to the caller, and are left as they are.


def descriptors() -> list[int]:
    """Those that are open. The one that listed them no longer is."""
    return [int(x) for x in os.listdir("/proc/self/fd") if os.path.lexists(f"/proc/self/fd/{x}")]


def detach_descriptors() -> None:
    """Put in each one's place another through which nothing outside can change, not even the
    position at which the parent will read."""
    for number in set(descriptors()) - own_descriptors:
        try:
            substitute = _substitute(number)
        except OSError:
            substitute = None
        if substitute is None:
            substitute = os.open(os.devnull, os.O_RDWR)
        os.dup2(substitute, number, os.get_inheritable(number))
        os.close(substitute)


def _substitute(number: int) -> int | None:
    link, status = f"/proc/self/fd/{number}", os.fstat(number)
    flags = fcntl.fcntl(number, fcntl.F_GETFL)
    access = flags & os.O_ACCMODE
    if stat.S_ISDIR(status.st_mode):  # By its path, it is reached through the sandbox's mounts.
        return os.open(os.readlink(link), os.O_RDONLY)
    if not stat.S_ISREG(status.st_mode):
        is_input = access == os.O_RDONLY and stat.S_ISCHR(status.st_mode)  # A pipe gets used up.
        return os.dup(number) if is_input or (number == 0 and os.isatty(0)) else None
    if access == os.O_WRONLY:
        return None
    position = os.lseek(number, 0, os.SEEK_CUR)
    if access == os.O_RDWR and status.st_size <= _MOST_COPIED:
        os.sendfile(own := syscalls.memfd_create("copy"), number, 0, status.st_size)
        fcntl.fcntl(own, fcntl.F_SETFL, flags & os.O_APPEND)
    else:
        own = os.open(link, os.O_RDONLY)
    os.lseek(own, position, os.SEEK_SET)
    return own


def detach_mappings() -> None:
    """Make private every shared mapping that can be written, or else make it read-only."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, offset, _, inode, *name = line.split(maxsplit=5)
        if rights[1::2] != b"ws":
            continue
        start, end = (int(x, 16) for x in span.split(b"-"))
        with contextlib.suppress(OSError):
            if _made_private(start, end - start, b"".join(name), int(inode), int(offset, 16)):
                continue
        place = ctypes.c_void_p(start), ctypes.c_size_t(end - start)
        if ctypes.CDLL(None).mprotect(*place, mmap.PROT_READ):
            raise OSError(f"a shared mapping could not be protected: {os.fsdecode(line)}")


def _made_private(start: int, size: int, path: bytes, inode: int, offset: int) -> bool:
    if os.path.isfile(path) and os.stat(path).st_ino == inode:
        with open(path, "rb") as file:
            map_over(start, size, file.fileno(), is_private=True, offset=offset)
        return True
    if size > _MOST_COPIED or not path.endswith(b" (deleted)"):  # as memory with no file is named
        return False
    with open(syscalls.memfd_create("copy"), "wb") as copy:
        copy.write((ctypes.c_char * size).from_address(start))
        copy.flush()
        map_over(start, size, copy.fileno())  # The job's own forks go on sharing it.
    return True


def redirect_output(out: int, err: int) -> None:
    """A notebook's streams need its threads and sockets. Logs' handlers go on holding them."""
    for name, number, pipe in ("stdout", 1, out), ("stderr", 2, err):
        os.dup2(pipe, number)
        new = os.fdopen(number, "w", 1, "utf-8", "backslashreplace", closefd=False)
        with contextlib.suppress(AttributeError):
            old = getattr(sys, name)
            old.write, old.flush = new.write, new.flush
        setattr(sys, name, new)


def move_numbas_cache() -> None:
    """A package that caches Numba's code, as flox's do, fails if it has nowhere to write."""
    folder = os.environ["NUMBA_CACHE_DIR"] = os.path.join(tempfile.gettempdir(), "numba")
    if config := sys.modules.get("numba.core.config"):
        vars(config)["CACHE_DIR"] = folder


def renew_threads() -> None:
    """Let pools start their workers again, and give each new thread its starter's context, so that
    its operations are explained too. These patches end with the process."""
    submit, start = ThreadPoolExecutor.submit, threading.Thread.start

    def submit_anew(pool: Any, /, *args: Any, **kwargs: Any) -> Any:
        if not all(thread.is_alive() for thread in list(pool._threads)):
            pool._threads, pool._work_queue = set(), queue.SimpleQueue()
            pool._idle_semaphore, pool._shutdown_lock = threading.Semaphore(0), threading.Lock()
        return submit(pool, contextvars.copy_context().run, *args, **kwargs)

    def start_in_context(thread: Any) -> None:
        thread.run = functools.partial(contextvars.copy_context().run, thread.run)
        start(thread)

    ThreadPoolExecutor.submit = submit_anew  # type: ignore[method-assign]
    threading.Thread.start = start_in_context  # type: ignore[assignment]
    if loky := sys.modules.get("joblib.externals.loky.reusable_executor"):
        vars(loky)["_executor"] = None  # joblib keeps its processes from one call to the next.
    if _OBSTORE in sys.modules:
        with contextlib.suppress(ImportError, OSError):  # The caller's timeout then has to serve.
            _renew_obstore()


def _renew_obstore() -> None:
    """It reaches S3 through a pool of threads in Rust, which it can start only once. A second copy
    of its library has yet to start one."""
    copy = f"/proc/self/fd/{syscalls.memfd_create('obstore')}"
    Path(copy).write_bytes(Path(str(sys.modules[_OBSTORE].__file__)).read_bytes())
    loader, first = ExtensionFileLoader(_OBSTORE, copy), sys.modules["obstore"]
    for name in [name for name in sys.modules if name.partition(".")[0] == "obstore"]:
        del sys.modules[name]
    sys.modules[_OBSTORE] = module_from_spec(ModuleSpec(_OBSTORE, loader, origin=copy))
    loader.exec_module(sys.modules[_OBSTORE])
    if bucket := sys.modules.get("skerry.io.store.disks.bucket"):
        reload(bucket)
    # The caller's stores and imports are the first copy's. Every request goes through these names.
    second = import_module("obstore")
    for name, function in list(vars(second).items()):
        if inspect.isbuiltin(function):
            either = functools.partial(_with_own_store, function, getattr(first, name))
            vars(first)[name] = vars(second)[name] = either
    for kind in vars(first.store).values():
        if isinstance(kind, type) and hasattr(kind, "__getnewargs_ex__"):
            copyreg.pickle(kind, lambda store: (operator.getitem, ([_second_copys(store)], 0)))


def _with_own_store(new: Any, old: Any, /, store: Any, *args: Any, **kwargs: Any) -> Any:
    """Each copy of obstore takes only its own stores. One that is in memory cannot be made anew."""
    if type(store) is getattr(sys.modules["obstore.store"], type(store).__name__, type(store)):
        return new(store, *args, **kwargs)
    if hasattr(store, "__getnewargs_ex__"):
        return new(_second_copys(store), *args, **kwargs)
    return old(store, *args, **kwargs)


def _second_copys(store: Any) -> Any:
    args, kwargs = store.__getnewargs_ex__()
    return getattr(sys.modules["obstore.store"], type(store).__name__)(*args, **kwargs)
