"""Waiting for calls to a Zarr store: one or many, with a deadline, and at exit."""

import asyncio
import atexit
import sys
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from types import FrameType
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.writing.folders import PATIENCE, now
from skerry.system.threads import in_parallel
from skerry.system.watchdog import Watchdog

_AT_EXIT = 5.0  # seconds
AT_ONCE = 32  # requests for the stamps of remote files


def ask_together(request: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    """Make a request to a store for each item, many at once."""
    answers = in_parallel(request, items, AT_ONCE)
    if error := next((x for x in answers if isinstance(x, OSError)), None):
        raise error
    return answers


class Unanswered(StoreError):
    """The request may still land."""


class Suspended(StoreError):
    """A client's own timeout ran on while this process was suspended."""


async def answered(call: Any, store: Any, seconds: float = PATIENCE) -> Any:
    """A call to a remote store, with a deadline that does not run while we are suspended."""
    task, watchdog, began = asyncio.ensure_future(call), Watchdog(seconds), now()
    try:
        while not (await asyncio.wait([task], timeout=watchdog.remaining()))[0]:
            if watchdog.expired():
                return await asyncio.wait_for(task, 0)  # which cancels it, and waits for that
        has_slept = now() - began - watchdog.silence > PATIENCE / 2
        if has_slept and (error := task.exception()) and not isinstance(error, FileNotFoundError):
            raise Suspended(f"a request to {store} failed as this script was suspended: {error!r}")
        return task.result()
    except TimeoutError:
        raise Unanswered(f"{store} has not answered for {seconds:.0f} s") from None
    finally:
        task.cancel()


def sync(coroutine: Any) -> Any:
    """Wait for a call to a store. zarr's own event loop is best, since a store may keep its
    connections there, but it is not public."""
    try:
        from zarr.core.sync import sync as on_zarrs_loop
    except ImportError:
        with ThreadPoolExecutor(1) as thread:  # a notebook's own thread is running a loop
            return thread.submit(asyncio.run, coroutine).result()
    return on_zarrs_loop(coroutine)


@atexit.register
def _let_clients_leave() -> None:
    """obstore's threads give up the interpreter's lock as they tell zarr's loop of an answer. One
    that asks for it again while Python is ending aborts the process."""

    def is_telling(frame: FrameType) -> bool:
        *_, (outermost, _) = traceback.walk_stack(frame)
        return outermost.f_code.co_name == "call_soon_threadsafe"

    end = time.monotonic() + _AT_EXIT
    while any(map(is_telling, sys._current_frames().values())) and time.monotonic() < end:
        time.sleep(0.01)
