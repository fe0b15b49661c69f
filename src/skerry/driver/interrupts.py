"""Keeping Ctrl-C out of the few moments that cannot be taken back."""

import contextlib
import signal
import threading
from collections.abc import Iterator


@contextlib.contextmanager
def held_back() -> Iterator[None]:
    """A Ctrl-C during the block takes effect at its end. So the block must not wait for long."""
    is_main = threading.current_thread() is threading.main_thread()  # no other is interrupted
    if not is_main or not callable(handler := signal.getsignal(signal.SIGINT)):
        yield
        return
    pressed = []
    try:
        signal.signal(signal.SIGINT, lambda *details: pressed.append(details))
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
        if pressed:
            handler(*pressed[0])
