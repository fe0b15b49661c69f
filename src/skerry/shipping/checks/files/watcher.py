"""A worker's link to its *watcher*, the process that hears of each call that reaches outside.

It cannot be a thread, since C code opens files while it holds the interpreter's lock. A worker
starts it for its first lazy function, and then neither outlives the other.
"""

import contextlib
import fcntl
import functools
import itertools
import os
import pickle
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator
from typing import Any

from skerry.booting import python_command
from skerry.shipping.checks.files import leftovers, serving
from skerry.shipping.checks.files.places import Places
from skerry.shipping.checks.files.serving import Board, Slot
from skerry.shipping.packages import LISTED, Declared
from skerry.shipping.pickling.owners import package_of
from skerry.system import borrowed_threads, file_calls, seccomp, syscalls, threads

# Searches for code and for its metadata, and questions about the machine.
_SEARCHES = (
    "importlib._bootstrap_external:PathFinder.find_spec",
    "importlib.metadata:FastPath.children",
    "importlib_metadata:FastPath.children",
    "joblib.externals.loky.backend.context:_count_physical_cores",
    "ctypes.util:_findSoname_ldconfig",
    "platform:_Processor.get",
)
_HANDING_OVER = "threading:Thread.start", "concurrent.futures.thread:ThreadPoolExecutor.submit"
_Context = Callable[..., contextlib.AbstractContextManager[None]]


class Watcher:
    def __init__(self, in_all_threads: bool) -> None:
        """Raises `OSError` if the kernel does not allow it."""
        self._lock, self._blocks = threading.RLock(), itertools.count(1)
        self._places: Places | None = None
        self._declared, self._is_importing = Declared(), False
        self._turn: contextlib.ExitStack | None = None  # at the libraries' threads
        self._connection: str | None = None  # that the function may have used, unseen
        self._scripts_modules, self._touching_import = frozenset[str](), ""
        self._late_imports: list[str] = []  # that are under way
        with open(syscalls.memfd_create("watcher"), "r+b") as memory:
            memory.truncate(Board.SIZE)
            self._board = Board(memory.fileno())
            self._link, theirs = socket.socketpair()
            (ours, lifeline), command = os.pipe(), python_command(serving.__name__)
            with theirs, open(lifeline, "wb"):
                subprocess.run(command, stdin=theirs.fileno(), check=False)
                socket.send_fds(self._link, [b"."], [memory.fileno(), lifeline])
        if not self._link.recv(1):
            raise OSError("the watcher of a function's files could not start")
        self._slots = self._board.slots
        self._slots[Slot.END_OF_UNWATCHED] = Slot.UNWATCHED
        seccomp.hold_for_another(list(file_calls.CALLS), self._link, in_all_threads)
        # Without the watcher every open would fail, and a function might go on with a default.
        fcntl.fcntl(ours, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(ours, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(ours, fcntl.F_SETFL, os.O_ASYNC)
        with contextlib.suppress(OSError):
            tempfile.gettempdir()  # The first call writes a file there.
        threads.on_start.append(self._pass_over)
        borrowed_threads.report_loans(functools.partial(self._slots.__setitem__, Slot.LOANS))
        self._to_surround: dict[str, _Context] = {
            "importlib._bootstrap:_find_and_load": self._importing,
            "importlib._bootstrap_external:SourceLoader.get_code": self._reading_code,
            "asyncio.base_events:BaseEventLoop.call_soon_threadsafe": self._waking_a_loop,
            **dict.fromkeys(_SEARCHES, lambda *_: unwatched()),
            **dict.fromkeys(_HANDING_OVER, self._handing_over),
        }
        self._surround_what_is_imported()

    def _surround_what_is_imported(self) -> None:
        with self._lock:
            self._to_surround = {k: x for k, x in self._to_surround.items() if not _surround(k, x)}

    def begin(self, scripts_modules: frozenset[str]) -> None:
        """Watch a block. It is given the declared modules that the script had at the call."""
        slots, self._scripts_modules, self._touching_import = self._slots, scripts_modules, ""
        with self._lock:
            slots[Slot.END_OF_UNWATCHED] = Slot.UNWATCHED
        for thread in threading.enumerate():
            is_ours = thread.name.startswith("skerry") or thread is threading.main_thread()
            if is_ours and thread.native_id and thread is not threading.current_thread():
                self._pass_over(thread.native_id)
        slots[Slot.THREAD] = threading.get_native_id()
        slots[Slot.TOUCH] = slots[Slot.HAS_PASSED] = 0
        slots[Slot.BLOCK] = next(self._blocks)

    def end(self) -> str | None:
        """Return the first thing that the block which has just run has touched, if any."""
        self._slots[Slot.BLOCK] = 0
        if self._turn:
            self._turn.close()
        text = os.fsdecode(self._board.touch[: self._slots[Slot.TOUCH]].tobytes())
        text += self._touching_import
        touched, self._connection, self._turn = text or self._connection, None, None
        return touched

    @property
    def has_let_one_pass(self) -> bool:
        """Whether the last block has kept trying until it was let through."""
        return bool(self._slots[Slot.HAS_PASSED])

    def use(self, places: Places, declared: Declared) -> None:
        if places is not self._places:
            self._places, self._declared, data = places, declared, pickle.dumps(places)
            self._board.places[: len(data)] = data
            self._slots[Slot.PLACES] += 1

    @contextlib.contextmanager
    def paused(self, in_all_threads: bool) -> Iterator[None]:
        slots, thread = self._slots, threading.get_native_id()
        with self._lock:
            slots[Slot.PAUSES] += in_all_threads
            place = self._pass_over(thread)
        try:
            yield
        finally:
            with self._lock:
                slots[Slot.PAUSES] -= in_all_threads
                if place and slots[place] == thread:
                    slots[place] = 0
                    slots[Slot.END_OF_UNWATCHED] -= slots[Slot.END_OF_UNWATCHED] == place + 1

    def _pass_over(self, thread: int) -> int:
        """Leave a thread unwatched in this block. Return its slot, or 0 if it already has one."""
        with self._lock:
            end = self._slots[Slot.END_OF_UNWATCHED]
            if end == len(self._slots) or thread in self._slots[Slot.UNWATCHED : end]:
                return 0
            self._slots[end], self._slots[Slot.END_OF_UNWATCHED] = thread, end + 1
            return end

    @property
    def _is_in_the_function(self) -> bool:
        slots, thread = self._slots, threading.get_native_id()
        is_its_thread = bool(slots[Slot.BLOCK]) and slots[Slot.THREAD] == thread
        return is_its_thread and thread not in slots[Slot.UNWATCHED : slots[Slot.END_OF_UNWATCHED]]

    @contextlib.contextmanager
    def _importing(self, module: str, *_: object) -> Iterator[None]:
        """An import is made once for all functions, as a `setup` is, and so is no part of one.

        But NumPy would have run a declared module that the script lacks at the function's call.
        """
        with contextlib.ExitStack() as stack:
            if module not in sys.modules:
                stack.callback(self._surround_what_is_imported)
            is_new = module not in sys.modules and self._declared.covers(module)
            is_late = module not in self._scripts_modules and package_of(module) not in LISTED
            if is_new and is_late and self._is_in_the_function:
                if not self._slots[Slot.TOUCH]:
                    stack.callback(self._note_any_touch_by, module)
                self._late_imports.append(module)
                stack.callback(self._late_imports.pop)
                yield
                return
            stack.enter_context(unwatched())
            if is_new and self._slots[Slot.BLOCK] and not self._is_importing:
                self._is_importing = True
                stack.callback(setattr, self, "_is_importing", False)
                stack.enter_context(leftovers.noted())
            yield

    def _reading_code(
        self, _loader: object, module: str = ""
    ) -> contextlib.AbstractContextManager[None]:
        """A watched import may read and cache its own code. A file loaded by path is an input."""
        return unwatched() if module in self._late_imports else contextlib.nullcontext()

    def _note_any_touch_by(self, module: str) -> None:
        if self._slots[Slot.TOUCH] and not self._touching_import:
            self._touching_import = f" as it imports {module}, which your script could import first"

    @contextlib.contextmanager
    def _handing_over(self, *_: object) -> Iterator[None]:
        """Other threads are watched only while the worker itself has no use for them."""
        if self._is_in_the_function and not self._turn:
            self._turn = contextlib.ExitStack()
            self._turn.enter_context(borrowed_threads.turn_of("function"))
        yield

    @contextlib.contextmanager
    def _waking_a_loop(self, *_: object) -> Iterator[None]:
        """A loop keeps its connections, so it may ask a server without making one."""
        if self._is_in_the_function and not self._connection:
            with unwatched():
                self._connection = next(leftovers.connections(), None)
        with self._handing_over():
            yield


def _surround(name: str, context: _Context) -> bool:
    """Have every call of a function made in a context, which is given the same arguments.

    Returns False if there is no such function yet.
    """
    module, _, path = name.partition(":")
    *owners, attribute = path.split(".")
    try:
        owner = functools.reduce(getattr, owners, sys.modules[module])
        original = getattr(owner, attribute)
    except (KeyError, AttributeError):
        return False

    @functools.wraps(original)
    def surrounded(*arguments: Any, **keywords: Any) -> Any:
        with context(*arguments):
            return original(*arguments, **keywords)

    is_bound = hasattr(original, "__self__")
    setattr(owner, attribute, staticmethod(surrounded) if is_bound else surrounded)
    return True


_started: list[Watcher | None] = []


def prepare() -> bool:
    """Return whether this new worker can have a watcher.

    A local mesh gives MPI's threads a filter of their own, so that no other can be given to all.
    The watcher then starts now, while this is the only thread that a function could use.
    """
    if not seccomp.can_hold():
        _started.append(None)
        return False
    return seccomp.are_threads_alike() or bool(current(in_all_threads=False))


def current(in_all_threads: bool = True) -> Watcher | None:
    """Return this worker's watcher, which is started if need be, or None if it can have none."""
    if not _started:
        _started.append(None)
        with contextlib.suppress(OSError):
            _started[0] = Watcher(in_all_threads)
    return _started[0]


def running() -> Watcher | None:
    return _started[0] if _started else None


def unwatched(in_all_threads: bool = False) -> contextlib.AbstractContextManager[None]:
    """For what Skerry or Python itself does in the course of a function."""
    return own.paused(in_all_threads) if (own := running()) else contextlib.nullcontext()
