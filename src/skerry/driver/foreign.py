"""Reporting a mesh's failure while the driver is in other people's code, which may never return.

That is a user's function on trial, an argument as it is converted or pickled, or xarray as it opens
a file for the mesh. On the main thread a signal breaks into it. No signal reaches another thread,
so a trial there, or the opening of one path, gets a thread of its own, which can be left behind.
"""

import contextvars
import itertools
import queue
import re
import signal
import sys
import threading
import traceback
from collections import deque
from collections.abc import Callable
from functools import partial, wraps
from pathlib import Path
from types import FrameType
from typing import TYPE_CHECKING, Any, NamedTuple, ParamSpec, TypeVar, cast

from skerry.driver import hooks
from skerry.errors import Cancelled, MeshError, Unwinding
from skerry.system import exits
from skerry.system.catching import insist, would_swallow
from skerry.system.linux import end_awaited_program
from skerry.system.signals import held_back_at_locks, is_at_a_lock
from skerry.system.threads import current_frames, in_background, in_this_context, outcome_of
from skerry.system.watchdog import TICK, Ticker, Watchdog

if TYPE_CHECKING:
    from skerry.driver.program.program import Program

_T = TypeVar("_T")
_P = ParamSpec("_P")
Poll = Callable[[], object]

_OURS = f"{Path(__file__).parents[1]}/"
# The modules that only read users' objects. Writers and the store must finish what they have begun.
_READERS = re.compile(r"api/(?!files|storage)|shipping/|driver/data/sources")
_NUDGE = signal.SIGURG  # It is ignored unless there is a handler, and few libraries use it.
_FORBEARANCE = 5 * TICK  # for code that is better left to end by itself


class _BreakIn(NamedTuple):
    entry: FrameType  # the outermost frame that is to be left
    error: BaseException
    is_urgent: bool  # if not, it waits for the end of a `try` that would swallow the error


_requests: list[_BreakIn] = []
_endings = deque[Callable[[], None]](maxlen=8)  # see `insist`
_caller = contextvars.ContextVar[hooks.Around | None]("caller", default=None)  # of a trial's thread


def listen() -> bool:
    """Make the main thread ready to be broken into. Returns whether this is it, and it is ready."""
    if threading.current_thread() is not threading.main_thread():
        return False
    if signal.getsignal(_NUDGE) is signal.SIG_DFL:
        signal.signal(_NUDGE, _on_nudge)
    return signal.getsignal(_NUDGE) is _on_nudge


def watched(call: Callable[[], _T], poll: Poll, is_mesh_free: bool = False) -> _T:
    """Call a user's function, which may set handlers or use the mesh, and `poll` every second.

    Once that raises, the caller gets its error, whatever the function would make of it. With
    `is_mesh_free`, the caller promises that it does not hold the mesh's lock.
    """
    with exits.guarded():
        return _in_place(call, poll) if listen() else _at_arms_length(call, poll, is_mesh_free)


def takes_the_lock(function: Callable[_P, _T]) -> Callable[_P, _T]:
    """For a method that is no operation, and yet may be called by a function on trial."""

    @wraps(function)
    def call(*args: _P.args, **kwargs: _P.kwargs) -> _T:
        if hand_over := _caller.get():
            return cast(_T, hand_over(function, args, kwargs))
        return function(*args, **kwargs)

    return call


class Interrupter:
    """Once a mesh has failed, it breaks into any argument that the main thread is reading."""

    def __init__(self, program: "Program") -> None:
        self._program, self._entry = program, 0
        self._patience = Watchdog(_FORBEARANCE)

    def watch(self) -> None:
        """To be called often, from another thread than the main one."""
        try:
            self._program.raise_if_failed()
        except MeshError as error:
            frames = _stack(current_frames().get(threading.main_thread().ident or 0))
            entry = _argument_being_read(frames, self._program)
            is_new, self._entry = id(entry) != self._entry, id(entry)
            if self._patience.expired(alive=is_new) and entry:
                self._patience.silence -= TICK
                _break_in(_BreakIn(entry, Unwinding(error.with_traceback(None)), True))


def _argument_being_read(frames: list[FrameType], program: "Program") -> FrameType | None:
    """The call that one of the program's operations has made to an object of the user's."""
    inner = list(itertools.takewhile(lambda x: _OURS not in x.f_code.co_filename, frames))
    outer = frames[len(inner) :]
    if not (inner and outer and _READERS.match(outer[0].f_code.co_filename, len(_OURS))):
        return None
    operations = (x for x in outer if x.f_code.co_qualname == "operation.<locals>.bracketed")
    return inner[-1] if any(x.f_locals.get("program") is program for x in operations) else None


def _in_place(call: Callable[[], _T], poll: Poll) -> _T:
    entries, ended, has_failed = list[FrameType](), threading.Lock(), False

    def enter() -> _T:
        entries.append(sys._getframe())
        return call()

    def watch() -> None:
        nonlocal has_failed
        patience = Watchdog(_FORBEARANCE)
        while not ended.acquire(timeout=TICK):
            try:
                poll()
                patience.feed()
            except (MeshError, Cancelled):
                has_failed = True
                for entry in entries[:1]:
                    is_unheard = bool(_requests)  # The `Interrupter`'s may have replaced ours.
                    _break_in(_BreakIn(entry, Unwinding(), is_urgent := patience.expired()))
                    if is_urgent and is_unheard:
                        _end_program_of(entry)

    def on_error(error: BaseException, frame: FrameType | None) -> None:
        """Nor may the function take Ctrl-C for a failure of its own."""
        if entries and not isinstance(error, Exception):
            _endings.append(insist(error, _up_to(entries[0], frame)))

    ended.acquire()
    try:
        in_background(watch)
        with held_back_at_locks(on_error):
            return enter()
    finally:
        ended.release()
        entries.clear()
        while _endings:  # Each has ended already, unless the function has set a tracer of its own.
            _endings.pop()()
        if has_failed:
            try:
                poll()
            except BaseException as error:
                raise error from None


def _at_arms_length(call: Callable[[], _T], poll: Poll, is_mesh_free: bool) -> _T:
    """A caller that may hold the mesh's lock does the function's operations for it."""
    deferred_tasks, is_waiting = queue.SimpleQueue[Callable[[], None]](), True
    results = list[Callable[[], _T]]()

    def hand_over(operation: hooks.Call, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        answer = queue.SimpleQueue[Callable[[], Any]]()
        deferred_tasks.put(lambda: answer.put(outcome_of(partial(operation, *args, **kwargs))))
        while is_waiting:
            try:
                result = answer.get(timeout=TICK)
            except queue.Empty:
                continue
            return result()
        threading.Event().wait()  # It has been left behind, and might cache whatever was raised.

    def work() -> None:
        if not is_mesh_free:
            hooks.around.set(hand_over)
            _caller.set(hand_over)
        deferred_tasks.put(partial(results.append, outcome_of(call)))

    ticker = Ticker()
    try:
        in_this_context(work)
        while not results:
            try:
                deferred_task = deferred_tasks.get(timeout=ticker.remaining())
            except queue.Empty:
                deferred_task = None
            if ticker.tick():
                poll()
            if deferred_task:
                deferred_task()
        return results.pop()()
    finally:
        is_waiting = False


def _break_in(request: _BreakIn) -> None:
    if signal.getsignal(_NUDGE) is _on_nudge:
        _requests[:] = [request]
        signal.pthread_kill(threading.main_thread().ident or 0, _NUDGE)


def _end_program_of(entry: FrameType) -> None:
    """`os.system` waits on through signals. Ctrl-C would end its program, and so do we."""
    main = threading.main_thread()
    frames = _up_to(entry, current_frames().get(main.ident or 0))
    if frames and not _is_delicate(frames):
        end_awaited_program(main.native_id or 0)


def _on_nudge(_: int, frame: FrameType | None) -> None:
    if not _requests:
        return
    entry, error, is_urgent = _requests.pop()
    frames = _up_to(entry, frame)
    if frames and not _is_delicate(frames) and (is_urgent or not any(map(would_swallow, frames))):
        _endings.append(insist(error, frames))
        raise error


def _stack(frame: FrameType | None) -> list[FrameType]:
    return [x for x, _ in traceback.walk_stack(frame)] if frame else []


def _up_to(entry: FrameType, frame: FrameType | None) -> list[FrameType]:
    """From the inside out, and none if `entry` has been left."""
    frames = _stack(frame)
    return frames[: frames.index(entry) + 1] if entry in frames else []


def _is_delicate(frames: list[FrameType]) -> bool:
    """Whether it is in our own code or an import, or is taking or leaving a lock."""
    is_importing = any("<frozen importlib" in x.f_code.co_filename for x in frames)
    is_at_xarrays = frames[0].f_globals.get("__name__") == "xarray.backends.locks"
    is_ours = frames[0].f_code.co_filename.startswith(_OURS)
    return is_importing or is_ours or is_at_xarrays or is_at_a_lock(frames[0])
