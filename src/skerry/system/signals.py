"""Holding signals' handlers, Ctrl-C's among them, back from a moment that they would spoil.

Python runs a handler in the main thread, between any two steps of whatever that is doing.
"""

import _signal  # `signal` makes each call ten times as slow.
import contextlib
import ctypes
import dis
import functools
import inspect
import itertools
import operator
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple

from skerry.errors import Unwinding
from skerry.system import exits

OnError = Callable[[BaseException, FrameType | None], None]

_OURS = f"{Path(__file__).parents[1]}/"
# Those that people, timers and batch systems send to a running program.
_NAMES = "INT", "TERM", "HUP", "QUIT", "ALRM", "USR1", "USR2", "XCPU"
_SIGNALS: list[int] = [signal.Signals[f"SIG{name}"] for name in _NAMES]
_LOCKING = {f"{x}.__{y}__" for x in ("Condition", "_AcquireFutures") for y in ("enter", "exit")}
_LOCKING |= {"Condition._acquire_restore"}
# Python 3.14 runs handlers as these steps end: after a lock's `__enter__`, but before its block.
_ENTERING = b""
if "LOAD_SPECIAL" in dis.opmap:
    _ENTERING = bytes([dis.opmap["LOAD_SPECIAL"], 0, dis.opmap["CALL"], 0])
_times_found, _MOST_TIMES = 0, 30  # see `_has_just_entered`
_PAUSE = 0.01  # seconds before a signal is sent again
_Action = ctypes.c_char * 256  # It has room for a `struct sigaction`.
_handled = set[int]()  # those seen to have a handler of the script's, since arrivals were counted
_sigaction = ctypes.PyDLL(None).sigaction


def _swap(number: int, old: Any, new: Any) -> None:
    """Put one Python handler in the place of another, and leave the kernel's action as it is. That
    may be a C library's, such as `faulthandler`'s, or may restart system calls, as asyncio asks."""
    _sigaction(number, None, action := _Action())
    calls = (_signal.signal, number, new), (_sigaction, number, action, None)
    found, _ = itertools.starmap(operator.call, calls)  # so that no handler runs between the two
    if found is not old:  # A handler has just set another, which must stay.
        _signal.signal(number, found)


def held_back() -> contextlib.AbstractContextManager[None]:
    """A signal during the block takes effect at its end. So the block must not wait for long."""
    return _diverted(None)


@contextlib.contextmanager
def held_back_at_locks(on_error: OnError | None = None) -> Iterator[None]:
    """For a block in which other libraries wait for their threads, as zarr does for its loop.

    A signal waits while the standard library's Python code is taking or leaving a lock. An
    exception there would leave the lock held, and those threads waiting for it for ever.
    `on_error` is shown what a handler raises, and the frame that is about to get it.
    """
    with _diverted(is_at_a_lock, on_error):
        yield


class _Diversion(NamedTuple):
    handler: Any
    note: Callable[[int, FrameType | None], None]
    is_spent: Callable[[], bool]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        self.note(number, frame)


@contextlib.contextmanager
def _diverted(
    is_bad_moment: Callable[[FrameType | None], bool] | None, on_error: OnError | None = None
) -> Iterator[None]:
    """With no test for it, every moment of the block is a bad one."""
    if threading.current_thread() is not threading.main_thread():  # no other is interrupted
        yield
        return
    diversions: dict[int, _Diversion] = {}
    waiting: dict[int, bool] = {}
    is_holding, is_trying, main = True, False, threading.get_ident()

    def keep_trying() -> None:
        while is_holding:
            time.sleep(_PAUSE)
            for number in list(waiting):
                if is_holding and waiting.pop(number, False):
                    signal.pthread_kill(main, number)

    def note(number: int, frame: FrameType | None) -> None:
        nonlocal is_trying
        if is_holding and (is_bad_moment is None or is_bad_moment(frame)):
            waiting[number] = True
            if is_bad_moment and not is_trying:  # The next try may land in this very handler.
                is_trying = True
                threading.Thread(target=keep_trying, name="skerry signals", daemon=True).start()
        else:  # as it also must be if another handler raised before this one had been put back
            try:
                _hand_on(diversions[number].handler, number)
            except BaseException as error:
                if on_error:
                    on_error(error, frame)
                raise

    try:
        for number in _SIGNALS:
            if _may_interrupt(handler := _signal.getsignal(number)):
                diversions[number] = _Diversion(handler, note, lambda: not is_holding)
                _swap(number, handler, diversions[number])
        yield
    finally:
        is_holding = False
        for number, diversion in diversions.items():
            if _signal.getsignal(number) is diversion:  # The block may have set another.
                _swap(number, diversion, diversion.handler)
        with contextlib.ExitStack() as stack:  # which runs them all, even if one raises
            for number in reversed(list(waiting)):
                if waiting.pop(number, False):
                    stack.callback(signal.raise_signal, number)


def _hand_on(handler: Callable[[int, FrameType | None], object], number: int) -> None:
    handler(number, sys._getframe())  # `refuse_handlers` knows it by that frame.


def _may_interrupt(handler: Any) -> bool:
    """asyncio's does nothing. Its loop hears of each signal by a pipe, and would hear twice."""
    return callable(handler) and getattr(handler, "__module__", "") != "asyncio.unix_events"


class _Carrier(NamedTuple):
    handler: Callable[[int, FrameType | None], object]
    lock: Any

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if _has_just_entered(frame):
            return send_again(number)
        token = exits.caller.set(0)  # The script's own handler may end it, even in an audit.
        try:
            _hand_on(self.handler, number)
        except BaseException as error:
            is_carried = isinstance(error, Exception) and self.lock._is_owned()
            vars(raised := Unwinding(error) if is_carried else error)["_skerry_signal"] = number
            if is_carried:
                raise raised from None
            raise
        finally:
            exits.caller.reset(token)

    def is_spent(self) -> bool:
        return not self.lock._is_owned()


def _unwrapped(handler: Any) -> Any:
    """An error that is raised as handlers are being swapped leaves their wrappers behind."""
    while isinstance(handler, (_Carrier, _Diversion)) and handler.is_spent():
        handler = handler.handler
    return handler


def _is_scripts(handler: Any) -> bool:
    while isinstance(handler, (_Carrier, _Diversion)):
        handler = handler.handler
    return callable(handler) and handler is not signal.default_int_handler


def carry_errors(lock: object) -> dict[int, _Carrier]:
    """Until `stop_carrying`, a handler's error comes inside an `Unwinding` while `lock` is held.

    An alarm's `TimeoutError`, say, would otherwise be taken for a fault of whatever it interrupted.
    """
    carriers = {}
    for number in _SIGNALS:
        handler = _signal.getsignal(number)
        if callable(handler) and (_ENTERING or handler is not signal.default_int_handler):
            if _is_scripts(handler):
                _handled.add(number)
            if not _may_interrupt(handler):
                continue
            if threading.current_thread() is not threading.main_thread():
                break
            carriers[number] = _Carrier(_unwrapped(handler), lock)
            _swap(number, handler, carriers[number])
    return carriers


def signal_behind(error: BaseException | None) -> int | None:
    """The signal whose handler raised this, if that is known."""
    usual = signal.SIGINT if type(error) is KeyboardInterrupt else None
    return getattr(error, "_skerry_signal", usual)


def stop_carrying(carriers: dict[int, _Carrier]) -> None:
    for number, carrier in carriers.items():
        found = _signal.getsignal(number)  # Another may have been set meanwhile.
        if (own := carrier.handler if found is carrier else _unwrapped(found)) is not found:
            _swap(number, found, own)


def is_at_a_lock(frame: FrameType | None) -> bool:
    frames = (x for x, _ in traceback.walk_stack(frame))
    return _has_just_entered(frame) or any(map(_is_locking, frames))


def _has_just_entered(frame: FrameType | None) -> bool:
    """An exception here would leave a `with` statement, but not call its `__exit__`.

    So would one from another signal's handler, or a profiler, that is running there. A thread that
    is found there again and again is still waiting for the lock, and may be stopped.
    """
    global _times_found
    if not _ENTERING:
        return False
    is_there, callee = False, ""
    for caller, _ in traceback.walk_stack(frame):
        if (code := caller.f_code) is _hand_on.__code__:  # Another wrapper has judged the rest.
            if not is_there:
                return False
            break
        is_there |= callee != "__enter__" and code.co_code.endswith(
            _ENTERING, 0, caller.f_lasti + 2
        )
        callee = code.co_name
    _times_found = (_times_found + 1) % _MOST_TIMES if is_there else 0
    return _times_found > 0


def _is_locking(frame: FrameType) -> bool:
    """A `Condition` gives its lock up just before the `try` in which it would take it again."""
    name = frame.f_code.co_qualname
    return name in _LOCKING or (name == "Condition.wait" and "gotit" not in frame.f_locals)


def send_again(number: int) -> None:
    """Unless its handler has been taken away by then, as the default is to end the process."""

    def send() -> None:
        if callable(_signal.getsignal(number)):
            signal.pthread_kill(main, number)

    main = threading.main_thread().ident or 0
    threading.Timer(_PAUSE, send).start()


@functools.cache
def raise_lost_interrupts() -> None:
    """Python only prints what a signal's handler raises within a weak reference's callback or a
    finaliser. A loop over arrays runs many of those, so from now on the signal is sent again."""
    earlier = sys.unraisablehook

    def hook(details: "sys.UnraisableHookArgs") -> None:
        if (number := signal_behind(details.exc_value)) and callable(signal.getsignal(number)):
            send_again(number)  # not at once, or this hook would swallow it too
        else:
            earlier(details)

    sys.unraisablehook = hook


def refuse_handlers() -> None:
    """Raises if its caller was called by a signal's handler that has interrupted our own code.

    The search ends at an earlier call of the same caller, which has already been through it.
    """
    caller = sys._getframe(1)
    frame, callers = caller.f_back, list[FrameType]()
    while frame is not None:
        if not frame.f_code.co_filename.startswith(_OURS):
            callers.append(frame)
        elif callers:
            if any(map(_is_handler, callers)):
                raise RuntimeError(
                    "a signal's handler cannot use the mesh while it is interrupting another call "
                    "to Skerry. Set a flag in the handler, and act on it between two calls"
                )
            callers = []
        frame = None if frame.f_code is caller.f_code else frame.f_back


def _is_handler(frame: FrameType) -> bool:
    """Only a handler is given, as an argument, the frame that it has interrupted."""
    names, rest, _, values = inspect.getargvalues(frame)
    extra = values.get(rest) if rest else ()
    arguments = [*map(values.get, names), *(extra if type(extra) is tuple else ())]
    return any(argument is frame.f_back for argument in arguments)


class _Arrivals:
    """Python writes to a pipe the number of each signal whose handler it is about to run."""

    _pipe: tuple[int, int] | None = None
    _count = 0

    def count(self) -> int:
        """It grows whenever one of the script's own handlers has run since the last call, or may
        have: only the main thread can ask for that pipe, and an event loop may have it."""
        self._pipe = self._pipe or os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        handlers = {number: _unwrapped(_signal.getsignal(number)) for number in _SIGNALS}
        now = {k for k, x in handlers.items() if _is_scripts(x)}
        handled = now | _handled  # A handler may have put the usual one back.
        _handled.clear()
        _handled.update(now)
        come = set() if _wakes(self._pipe[1]) else set(handled)
        with contextlib.suppress(BlockingIOError):
            come.update(os.read(self._pipe[0], 2**20))
        self._count += any(
            k in handled or handlers[k] is not signal.default_int_handler
            for k in come & {*handlers}
        )
        return self._count


def _wakes(pipe: int) -> bool:
    """Have signals written to a pipe, unless another has them. Returns whether they were before."""
    if threading.current_thread() is not threading.main_thread():
        return False
    if (found := signal.set_wakeup_fd(pipe, warn_on_full_buffer=False)) not in (-1, pipe):
        with contextlib.suppress(OSError, ValueError):  # Its owner may have closed it.
            signal.set_wakeup_fd(found)
    return found == pipe


count_arrivals = _Arrivals().count
