"""The sandbox's processes.

The caller forks a supervisor, which forks the process that confines itself and runs the job. When
that ends, or the caller gives up or dies, the supervisor ends every process that is left.
"""

import codecs
import contextlib
import gc
import io
import os
import pickle
import select
import shutil
import signal
import socket
import sys
import tempfile
import traceback
import warnings
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from skerry.errors import PlanError
from skerry.system import linux
from skerry.system.signals import held_back
from skerry.system.watchdog import Ticker, Watchdog, comes_true
from skerry.tools.explaining.sandbox import inherited, kernel
from skerry.tools.explaining.sandbox.kernel import Confinement, Unavailable

_T = TypeVar("_T")

TIMEOUT = 20.0  # seconds for which the job may make no progress
_LEAST_WORK = 0.02  # of one core. A loop that only polls uses less.
_TO_END = 5.0  # seconds to wait for killed processes, which a stuck disk can hold up
_LENGTH = 8  # The answer follows its length, in so many bytes.
_WITHOUT = (
    "Pass sandbox=False (--no-sandbox on the command line) to run the job's own code for real, "
    "as far as its first read or write of an array"
)


class _InSandbox(Exception):
    """It carries the text of a traceback, which cannot be pickled."""


def call(job: Callable[[Confinement], _T], network: bool, lock: AbstractContextManager[Any]) -> _T:
    """Return or raise what `job` does in the best sandbox that the kernel allows.

    The fork is made under `lock`, so that what this guards is copied in a whole state.
    """
    reasons = []
    for name, confine in kernel.MEANS.items():
        kind, *content = _run(partial(_answer, job, partial(confine, network=network)), lock)
        if kind == "returned":
            result: _T = content[0]
            return result
        if kind == "raised":
            raise _first_to_load(content[0]) from _InSandbox(content[1])
        reasons.append(f"{name}: {content[0]}")
    raise Unavailable(f"this kernel allows no sandbox ({'; '.join(reasons)}). {_WITHOUT}")


# In the caller


def _run(answer: Callable[[str], bytes], lock: AbstractContextManager[Any]) -> Any:
    for stream in sys.stdout, sys.stderr:
        with contextlib.suppress(AttributeError, OSError, ValueError):
            stream.flush()
    with contextlib.ExitStack() as stack:
        with lock, held_back(), contextlib.ExitStack() as theirs:
            ours, lifeline = socket.socketpair()
            stack.enter_context(ours)
            theirs.enter_context(lifeline)
            readers, writers = zip(*(os.pipe() for _ in range(3)), strict=True)
            for reader, writer in zip(readers, writers, strict=True):
                stack.callback(os.close, reader)
                theirs.callback(os.close, writer)
            with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
                supervisor = os.fork()  # Python warns of the threads, for which there is a timeout.
            if not supervisor:
                ours.close()  # Any copy of it would hide the caller's death.
                _exit_after(partial(_supervise, answer, lifeline, writers))
            stack.callback(_dismiss, supervisor, ours)
        if received := _receive(supervisor, *readers):
            return _Unpickler(io.BytesIO(received)).load()
        code = int(ours.recv(16) or 0) if linux.is_readable(ours, _TO_END) else 0
    number = -code if code < 0 else code - 128
    how = signal.strsignal(number) if number in signal.valid_signals() else f"exit code {code}"
    raise PlanError(f"the job's process ended before it was explained ({how}). {_WITHOUT}")


def _receive(supervisor: int, out: int, err: int, answers: int) -> bytes | None:
    """Pass on what the job prints, until it has answered or ended."""
    streams, poller, received = {out: sys.stdout, err: sys.stderr}, select.poll(), bytearray()
    decoders = {x: codecs.getincrementaldecoder("utf-8")("replace") for x in streams}
    for pipe in out, err, answers:
        poller.register(pipe, select.POLLIN)
    ticker, watchdog, progress = Ticker(), Watchdog(TIMEOUT), _Progress(supervisor)
    has_ended = False
    while len(received) < _LENGTH + int.from_bytes(received[:_LENGTH]):
        if has_ended:
            return None
        for pipe, _ in poller.poll(1000 * ticker.remaining()):
            if not (data := os.read(pipe, 2**20)):
                poller.unregister(pipe)
                has_ended |= pipe == answers
            elif pipe == answers:
                received += data
            elif stream := streams[pipe]:
                print(decoders[pipe].decode(data), end="", file=stream, flush=True)
            watchdog.feed()
        if ticker.tick() and watchdog.expired(alive=progress.is_made()):
            raise PlanError(
                f"the job has made no progress in the sandbox for {TIMEOUT:g} s. It may be waiting "
                f"for a server, or for a thread, a pool or a client that was started before "
                f"sk.explain, none of which can be reached from there. {_WITHOUT}"
            )
    return bytes(received[_LENGTH:])


class _Progress:
    """Whether any of the job's processes computes, waits for a disk, or is in one long sleep."""

    def __init__(self, supervisor: int) -> None:
        self._supervisor, self._work = supervisor, 0
        self._times: dict[int, int] = {}

    def is_made(self) -> bool:
        will_go_on = False
        for pid in linux.ProcessTree().descendants(self._supervisor):
            with contextlib.suppress(OSError):
                before, self._times[pid] = self._times.get(pid, 0), linux.processor_time(pid)
                self._work += self._times[pid] - before
                will_go_on |= linux.stat_of(pid)[0] == "D"
                if self._times[pid] == before:
                    will_go_on |= "nanosleep" in Path(f"/proc/{pid}/wchan").read_text()
        if has_worked := self._work >= 1e9 * _LEAST_WORK * TIMEOUT:
            self._work = 0
        return has_worked or will_go_on


def _dismiss(supervisor: int, lifeline: socket.socket) -> None:
    lifeline.shutdown(socket.SHUT_WR)  # Closing would not do, if another fork had a copy of it.
    with contextlib.suppress(ChildProcessError):  # The script may be ignoring SIGCHLD.
        comes_true(lambda: os.waitpid(supervisor, os.WNOHANG)[0], _TO_END, 0.001)


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        """Importing a module of the job's would run it outside the sandbox."""
        if module not in sys.modules:
            raise pickle.UnpicklingError(f"only the job has imported {module}")
        return super().find_class(module, name)


def _first_to_load(pickles: list[bytes]) -> Any:
    for pickled in pickles:
        with contextlib.suppress(Exception):
            return _Unpickler(io.BytesIO(pickled)).load()
    raise AssertionError("BaseException itself always loads")


# In the forks


def _exit_after(work: Callable[[], object]) -> NoReturn:
    """A fork must never return to the caller's code, or run its exit functions."""
    try:
        work()
        os._exit(0)
    finally:
        os._exit(1)


def _supervise(answer: Callable[[str], bytes], lifeline: socket.socket, pipes: Any) -> None:
    gc.disable()  # A finaliser of the caller's garbage could remove its files.
    os.setsid()  # Whatever kills the caller's group must leave this process to clear up.
    signal.set_wakeup_fd(-1)
    for number in signal.valid_signals():
        if callable(signal.getsignal(number)) or number == signal.SIGCHLD:
            signal.signal(number, signal.SIG_DFL)
    linux.adopt_orphans()
    scratch = os.path.realpath(tempfile.mkdtemp(prefix="skerry-sandbox-"))
    try:
        if not (child := os.fork()):
            _exit_after(partial(_serve, partial(answer, scratch), *pipes))
        for descriptor in set(inherited.descriptors()) - {lifeline.fileno()}:
            os.close(descriptor)
        while not linux.is_readable(lifeline, 0.05):
            if (ended := os.waitpid(child, os.WNOHANG))[0]:
                lifeline.send(b"%d" % os.waitstatus_to_exitcode(ended[1]))
                break
    finally:
        _end_descendants()
        shutil.rmtree(scratch, ignore_errors=True)


def _end_descendants() -> None:
    """Only children are killed, since their numbers cannot be reused until they are waited for.
    Their own children then become this process's."""
    while children := linux.ProcessTree().children(os.getpid()):
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            os.waitpid(pid, 0)


def _serve(answer: Callable[[], bytes], out: int, err: int, answers: int) -> None:
    inherited.redirect_output(out, err)
    inherited.own_descriptors.add(answers)
    streams = sys.stdout, sys.stderr
    data = answer()
    for stream in streams:
        with contextlib.suppress(OSError, ValueError):
            stream.flush()
    with open(answers, "wb") as pipe:
        pipe.write(len(data).to_bytes(_LENGTH) + data)


def _answer(
    job: Callable[[Confinement], Any], confine: Callable[[str], Confinement], scratch: str
) -> bytes:
    try:
        inherited.detach_mappings()
        confinement = confine(scratch)
    except OSError as error:
        return pickle.dumps(("unavailable", str(error)))
    gc.enable()
    inherited.renew_threads()
    inherited.move_numbas_cache()
    pid = os.getpid()
    try:
        return pickle.dumps(("returned", job(confinement)))
    except BaseException as error:
        return pickle.dumps(("raised", _pickles_of(error), f"\n{traceback.format_exc()}"))
    finally:
        if os.getpid() != pid:  # The job has forked, and only the original may answer.
            os._exit(0)


def _pickles_of(error: BaseException) -> list[bytes]:
    """The error, and then its text in each of its classes, in case the caller cannot load it."""
    pickles = []
    with contextlib.suppress(Exception):
        pickles.append(_pickled(error))
    for kind in type(error).__mro__[:-1]:
        with contextlib.suppress(Exception):
            plainer = kind(f"{type(error).__name__}: {error}")
            for note in getattr(error, "__notes__", ()):
                plainer.add_note(note)
            pickles += [_pickled(plainer)] * isinstance(plainer, BaseException)
    return pickles


def _pickled(error: BaseException) -> bytes:
    """Pickle it without `copyreg`'s table. Dask has that name tblib, which the caller may lack."""
    pickler = pickle.Pickler(file := io.BytesIO())
    pickler.dispatch_table = {}
    pickler.dump(error)
    return file.getvalue()
