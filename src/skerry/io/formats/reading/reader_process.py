"""A process that looks into files first, since a damaged one can crash or spin a C library.

It starts on first use, and ends with the driver or worker that started it. A crafted file might
take it over, so its answers are plain data, and are never unpickled.
"""

import atexit
import contextlib
import fcntl
import os
import pickle
import resource
import signal
import subprocess
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Collection
from typing import Any, TypeVar

from skerry.booting import python_command
from skerry.io.formats.reading import handles, working_folder
from skerry.net import values
from skerry.net.wire import Garbled
from skerry.shipping.current_folder import trusted_path
from skerry.system.linux import processor_time, stat_of
from skerry.units import GiB, MiB

_T = TypeVar("_T")

PATIENCE = 20.0  # seconds of a processor, so a slow disk does not count
_DYING = 2.0  # seconds from the closing of its pipe to its end
_MEMORY = 2 * GiB
_LENGTH, _LONGEST_ANSWER = 8, 256 * MiB  # each answer follows its length
_lock = threading.Lock()
_sandboxes: dict[int, subprocess.Popen[bytes]] = {}  # by its parent's pid, in case that forks
_postponed = deque[tuple[Callable[..., None], tuple[Any, ...]]]()
_caller: list[threading.Thread] = []  # the one that made the latest call
_given_up = weakref.WeakSet[threading.Thread]()


class _Killed(RuntimeError):
    """By a person, or by the kernel for want of memory. That says nothing of the file."""


def _after_fork() -> None:
    """The thread that was making a call is not in the child, which starts a process of its own."""
    global _lock
    _lock = threading.Lock()
    _postponed.clear()


os.register_at_fork(after_in_child=_after_fork)


def call(function: Callable[..., _T], *arguments: Any) -> _T:
    """`function(*arguments)`, over there but in our folder. `net.values` must encode its result.

    Raises `RuntimeError` if that ends the process. One that somebody else kills gets another try.
    """
    try:
        with contextlib.suppress(_Killed):
            return _call(function, arguments)
        return _call(function, arguments)
    finally:
        _catch_up()


def tell(function: Callable[..., None], *arguments: Any) -> None:
    """The same, for clearing up. A finaliser may call it, even in the middle of a `call`."""
    _postponed.append((function, arguments))
    _catch_up()


def _catch_up() -> None:
    while _postponed and not _lock.locked() and threading.current_thread() not in _given_up:
        with contextlib.suppress(Exception):
            request = _postponed.popleft()
            if os.getpid() in _sandboxes:  # a new one would have nothing to clear up
                _call(*request)


def _call(function: Callable[..., _T], arguments: tuple[Any, ...]) -> _T:
    with _lock:
        _caller[:] = [threading.current_thread()]
        sandbox, folder = _running(), working_folder.current()
        if _caller[0] in _given_up:  # From here on, `give_up` would end the call.
            raise RuntimeError("it has been given up")
        assert sandbox.stdin and sandbox.stdout
        try:
            sandbox.stdin.write(pickle.dumps((function, arguments, folder, PATIENCE)))
            sandbox.stdin.flush()
            size = int.from_bytes(sandbox.stdout.read(_LENGTH))
            result, error = values.decode(sandbox.stdout.read(min(size, _LONGEST_ANSWER)))
        except (OSError, Garbled, TypeError, ValueError):
            if (code := _end_of(sandbox)) in (-signal.SIGKILL, -signal.SIGTERM):
                raise _Killed("its reader was killed twice, perhaps for want of memory") from None
            how = "never finished" if code == -signal.SIGPROF else "crashed"
            raise RuntimeError(f"its reader {how}, so it is probably damaged") from None
        except BaseException:
            _dismiss()  # or its answer would be taken for the next one
            raise
        try:
            if error:
                raise error
            return result
        finally:
            del error  # or a cycle would keep our callers' variables, and so their files, open


def _end_of(sandbox: subprocess.Popen[bytes]) -> int | None:
    """Its exit code, or None if it had to be ended."""
    try:
        return sandbox.wait(_DYING)
    except subprocess.TimeoutExpired:
        return None
    finally:
        _dismiss()


def work_done() -> int:
    """A number that rises whenever the process computes, if only to ask for its next bytes."""
    with contextlib.suppress(KeyError, OSError):
        return processor_time(_sandboxes[os.getpid()].pid)
    return 0


def is_running() -> bool:
    """Or is ready to. On a crowded core it may wait for seconds, which says nothing of the file."""
    with contextlib.suppress(KeyError, OSError):
        return stat_of(_sandboxes[os.getpid()].pid)[0] == "R"
    return False


def give_up(threads: Collection[threading.Thread]) -> None:
    """End any call that these are making, and refuse their next, or all would wait behind it."""
    _given_up.update(threads)
    sandbox = _sandboxes.get(os.getpid())
    if sandbox and _lock.locked() and any(thread in threads for thread in _caller):
        sandbox.kill()


def _running() -> subprocess.Popen[bytes]:
    if (sandbox := _sandboxes.get(os.getpid())) and sandbox.poll() is None:
        return sandbox
    _dismiss()
    sandbox = _sandboxes[os.getpid()] = subprocess.Popen(
        python_command(__name__, *trusted_path()),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        process_group=0,
    )
    assert sandbox.stdout
    with contextlib.suppress(OSError):  # whole chunks come through it
        fcntl.fcntl(sandbox.stdout, fcntl.F_SETPIPE_SZ, MiB)
    return sandbox


@atexit.register
def _dismiss() -> int | None:
    if sandbox := _sandboxes.pop(os.getpid(), None):
        with contextlib.suppress(BrokenPipeError), sandbox:
            sandbox.kill()
    return sandbox.returncode if sandbox else None


def main() -> None:
    sys.path += sys.argv[1:]
    requests, answers = os.fdopen(0, "rb"), os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    for limit, most in (resource.RLIMIT_DATA, _MEMORY), (resource.RLIMIT_CORE, 0):
        with contextlib.suppress(ValueError):  # it is lower already
            resource.setrlimit(limit, (most, most))
    while requests.peek(1):
        try:
            function, arguments, folder, patience = pickle.load(requests)
            signal.setitimer(signal.ITIMER_PROF, patience)
            handles.close_stale()
            with working_folder.visiting(folder):
                answer = values.encode((function(*arguments), None))
        except Exception as error:
            answer = values.encode((None, error))
        answers.writelines([len(answer).to_bytes(_LENGTH), answer])
        answers.flush()
