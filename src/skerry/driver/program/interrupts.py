"""Keeping signals' handlers, Ctrl-C's among them, out of the moments that they would spoil.

Python runs a handler in the main thread, between any two steps of whatever that is doing.
"""

import functools
import inspect
import signal
import sys
import traceback
from pathlib import Path
from types import FrameType

from skerry.system.signals import carry_errors as carry_errors
from skerry.system.signals import held_back as held_back
from skerry.system.signals import held_back_at_locks as held_back_at_locks
from skerry.system.signals import send_again, signal_behind
from skerry.system.signals import stop_carrying as stop_carrying

_OURS = f"{Path(__file__).parents[2]}/"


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


def is_in_handler() -> bool:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    return any(frame.f_back and _is_handler(frame) for frame in frames)


def _is_handler(frame: FrameType) -> bool:
    """Only a handler is given, as an argument, the frame that it has interrupted."""
    names, rest, _, values = inspect.getargvalues(frame)
    extra = values.get(rest) if rest else ()
    arguments = [*map(values.get, names), *(extra if type(extra) is tuple else ())]
    return any(argument is frame.f_back for argument in arguments)
