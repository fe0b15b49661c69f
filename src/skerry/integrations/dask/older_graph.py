"""A delayed write's place in a graph of a Dask from before 2025.1, which has no nodes of data.

A task hands the write to the thread that called `compute()`, where a signal can stop it. That
thread waits in `dask.local.get_async`, on a queue of futures, and asks each for its result.
"""

import sys
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any

import dask
from dask.delayed import Delayed

from skerry.system.threads import current_frames


def delayed(write: Any) -> Any:
    """The write, a `DelayedWrite`, is data of the graph. Two tasks depend on it, or Dask could
    fuse it with one."""
    key = write.key
    node = Delayed(key, {key: write})  # type: ignore[no-untyped-call]
    other = dask.delayed(type, pure=False)(node)
    return dask.delayed(_hand_over, "store", pure=False)(node, other)


def _hand_over(write: Any, _: object) -> None:
    """The write is ahead of this task in the queue, so it is made before the task counts as done,
    and never if `compute()` has ended."""
    if not (hasattr(write, "make_among") and any(_calls_of("execute_task", sys._getframe()))):
        write()  # It is a `Client`'s report, or the scheduler is not one of Dask's local ones.
        return
    for stack in current_frames().values():
        for scheduler in _calls_of("get_async", stack):
            names = scheduler.f_locals
            data = list(names.get("state", {}).get("cache", {}).values())
            if any(x is write for x in data):
                writes = [x for x in data if type(x) is type(write)]
                names["queue"].put(_WriteFuture(write, writes))


def _calls_of(function: str, innermost: FrameType) -> Iterator[FrameType]:
    for frame, _ in traceback.walk_stack(innermost):
        if (frame.f_globals.get("__name__"), frame.f_code.co_name) == ("dask.local", function):
            yield frame


class _WriteFuture:
    """It poses as the future of a batch of no tasks, and writes when it is asked for them."""

    def __init__(self, write: Any, others: list[Any]) -> None:
        self._write, self._others = write, others

    def result(self) -> list[Any]:
        self._write.make_among(self._others)
        return []
