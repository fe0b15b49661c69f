"""h5py opens files in C, and dry runs must hear of that."""

from typing import Any

from skerry.integrations.wrapping import Function, report_opening, wraps


@wraps("h5py:File.__init__", always=True)
def _open(original: Function, self: Any, name: Any, mode: Any = "r", *args: Any, **kw: Any) -> None:
    report_opening(name, writes=mode != "r")
    original(self, name, mode, *args, **kw)
