"""Keeping signals' handlers, Ctrl-C's among them, out of the moments that they would spoil.

Python runs a handler in the main thread, between any two steps of whatever that is doing.
"""

import contextlib
import functools
import inspect
import signal
import sys
import threading
import traceback
from collections.abc import Iterator
from pathlib import Path
from types import FrameType
from typing import Any

_OURS = f"{Path(__file__).parents[1]}/"
# Those that people, timers and batch systems send to a running program.
_NAMES = "INT", "TERM", "HUP", "QUIT", "ALRM", "USR1", "USR2", "XCPU"
_SIGNALS: list[int] = [signal.Signals[f"SIG{name}"] for name in _NAMES]


@contextlib.contextmanager
def held_back(only_in: str = "") -> Iterator[None]:
    """A signal during the block takes effect at its end. So the block must not wait for long.

    Given part of a path, a signal waits only until the code there has returned or has called ours.
    """
    if threading.current_thread() is not threading.main_thread():  # no other is interrupted
        yield
        return
    handlers: dict[int, Any] = {}
    arrived: list[int] = []
    is_holding = True

    def note(number: int, frame: FrameType | None) -> None:
        files = (x.f_code.co_filename for x, _ in traceback.walk_stack(frame))
        if is_holding and not only_in:
            arrived.append(number)
        elif is_holding and only_in in next((x for x in files if only_in in x or _OURS in x), ""):
            _send_again(number)
        else:  # as it also must be if another handler raised before this one had been put back
            handlers[number](number, sys._getframe())  # which is how `refuse_handlers` knows it

    try:
        for number in _SIGNALS:
            if callable(handler := signal.getsignal(number)):
                handlers[number] = handler
                signal.signal(number, note)
        yield
    finally:
        is_holding = False
        for number, handler in handlers.items():
            signal.signal(number, handler)
        with contextlib.ExitStack() as stack:  # which runs them all, even if one raises
            for number in reversed(dict.fromkeys(arrived)):
                stack.callback(signal.raise_signal, number)


def _send_again(number: int) -> None:
    threading.Timer(0.01, signal.pthread_kill, [threading.get_ident(), number]).start()


@functools.cache
def raise_lost_interrupts() -> None:
    """Python only prints a `KeyboardInterrupt` that it raises within a weak reference's callback or
    a finaliser. A loop over arrays runs many of those, so from now on it is raised again."""
    earlier = sys.unraisablehook

    def hook(details: "sys.UnraisableHookArgs") -> None:
        if details.exc_type is KeyboardInterrupt:  # not at once, or this hook would swallow it too
            _send_again(signal.SIGINT)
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
