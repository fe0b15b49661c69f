"""A dry run's block must be told of the threads that it starts."""

from typing import Any

from skerry.driver import dry_run
from skerry.integrations.wrapping import Function, wraps


@wraps("threading:Thread.start", always=True)
def _start(original: Function, thread: Any, /) -> None:
    dry_run.guard_thread(thread)
    original(thread)
