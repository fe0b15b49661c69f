"""A dry run's block must be told of the threads that it starts."""

from typing import Any

from skerry.api.adapters.wrapping import Function, wraps
from skerry.driver import dry_run


@wraps("threading:Thread.start", always=True)
def _start(original: Function, thread: Any, /) -> None:
    dry_run.guard_thread(thread)
    original(thread)
