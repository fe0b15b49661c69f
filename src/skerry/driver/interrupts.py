"""Keeping signals' handlers, Ctrl-C's among them, out of the moments that they would spoil.

Python runs a handler in the main thread, between any two steps of whatever that is doing.
"""

import functools
import inspect
import itertools
import signal
import sys
import threading
import traceback
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import TypeVar

from skerry.errors import Cancelled, MeshError
from skerry.net.catching import would_swallow
from skerry.net.signals import held_back as held_back
from skerry.net.signals import held_back_at_locks as held_back_at_locks
from skerry.net.signals import is_at_a_lock, send_again
from skerry.net.threads import in_background
from skerry.net.watchdog import TICK

_OURS = f"{Path(__file__).parents[1]}/"
_NUDGE = signal.SIGURG  # It is ignored unless there is a handler, and few libraries use it.
_FORBEARANCE = 5  # nudges for which a function that would swallow `_Unwind` may run on
_T = TypeVar("_T")


class _Unwind(BaseException):
    """It is no `Exception`, so that most handlers in a user's function let it pass."""


def watched(call: Callable[[], _T], look: Callable[[], object]) -> _T:
    """Make a call that must stay on the main thread, and break into it once `look` raises.

    It is for a user's function, which may set handlers of its own, or use the mesh. Whatever that
    makes of being broken into, the caller gets the error from `look`.
    A call on any other thread is not watched.
    """
    is_main = threading.current_thread() is threading.main_thread()
    if not is_main or signal.getsignal(_NUDGE) is not signal.SIG_DFL:
        return call()
    is_running, nudges, main, ended = True, 0, threading.get_ident(), threading.Lock()

    def watch() -> None:
        nonlocal nudges
        while not ended.acquire(timeout=TICK):
            try:
                look()
            except (MeshError, Cancelled):
                nudges += 1
                signal.pthread_kill(main, _NUDGE)

    def unwind(_: int, frame: FrameType | None) -> None:
        if not (is_running and nudges) or _is_delicate(frame):
            return
        if nudges > _FORBEARANCE or not any(map(would_swallow, _within_call(frame))):
            raise _Unwind

    ended.acquire()
    try:
        signal.signal(_NUDGE, unwind)
        in_background(watch)
        return call()
    finally:
        is_running = False
        ended.release()
        signal.signal(_NUDGE, signal.SIG_DFL)
        if nudges:
            try:
                look()
            except BaseException as error:
                raise error from None


def _within_call(frame: FrameType | None) -> list[FrameType]:
    frames = (x for x, _ in traceback.walk_stack(frame))
    return list(itertools.takewhile(lambda x: x.f_code.co_filename != __file__, frames))


def _is_delicate(frame: FrameType | None) -> bool:
    """Whether it is in our own code or an import, or is taking or leaving a lock."""
    is_importing = any("<frozen importlib" in x.f_code.co_filename for x in _within_call(frame))
    is_ours = frame is not None and frame.f_code.co_filename.startswith(_OURS)
    return is_importing or is_ours or is_at_a_lock(frame)


@functools.cache
def raise_lost_interrupts() -> None:
    """Python only prints a `KeyboardInterrupt` that it raises within a weak reference's callback or
    a finaliser. A loop over arrays runs many of those, so from now on it is raised again."""
    earlier = sys.unraisablehook

    def hook(details: "sys.UnraisableHookArgs") -> None:
        if details.exc_type is KeyboardInterrupt:  # not at once, or this hook would swallow it too
            send_again(signal.SIGINT)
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
