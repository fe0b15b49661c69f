"""A dry run's block must be told of the files that h5py opens for writing."""

from typing import Any

from skerry.api.adapters.wrapping import Function, wraps
from skerry.driver import dry_run


@wraps("h5py:File.__init__", always=True)
def _open(original: Function, self: Any, name: Any, mode: Any = "r", *args: Any, **kw: Any) -> None:
    if mode != "r":
        dry_run.check_opening(name)
    original(self, name, mode, *args, **kw)
