"""Leaving a kernel or a user's function in the middle, when its work has been cancelled.

Such code has no cancellation points, so the agent keeps signalling until the worker has left it.
"""

import signal
from pathlib import Path
from types import FrameType

from skerry.worker.context import Worker

SIGNAL = signal.SIGURG  # it is ignored until there is a handler, and few libraries use it

_OURS = f"{Path(__file__).parents[1]}/"
_KERNELS = f"{_OURS}ops/"  # which keep no state from one instruction to the next
_DELICATE = ("<frozen importlib", "/weakref.py", "/threading.py")


def listen(worker: Worker) -> None:
    def interrupt(_: int, frame: FrameType | None) -> None:
        if _is_in_a_kernel(frame):
            worker.cancellation_point()

    signal.signal(SIGNAL, interrupt)


def _is_in_a_kernel(frame: FrameType | None) -> bool:
    """An exception at any line of the buffer pool, say, could leave it inconsistent."""
    while frame and not (file := frame.f_code.co_filename).startswith(_OURS):
        if any(part in file for part in _DELICATE):
            return False
        frame = frame.f_back
    return frame is not None and file.startswith(_KERNELS)
