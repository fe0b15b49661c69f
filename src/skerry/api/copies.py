"""The copy that NumPy gets where it would expect to share an array's memory.

A write to that copy would not show in the array, and so it must raise. But once the array has gone,
as the result of `x.mean("time").values` does at once, nobody could tell, and the copy is writable.
"""

import atexit
import functools
import sys
import weakref
from typing import Any

import numpy as np

from skerry.api.handle import Handle

_ADVICE = (
    "skerry: `.values` and `np.asarray` give a read-only copy of an array on a mesh, as a write to "
    "it would be lost. To edit the elements, or hand them to compiled code, use `.to_numpy()`."
)


def protect(copy: np.ndarray, original: Handle) -> None:
    copy.flags.writeable = False
    _advise_on_errors()
    relatives = *original._relatives(), *(source() for source in original._sources)
    if all(x is None or x is original for x in relatives):  # or else a view of it may live on
        if original._copies is None:
            original._copies = _Copies()
        original._copies[id(copy)] = copy


class _Copies(weakref.WeakValueDictionary[int, np.ndarray]):
    """Only its array holds it. If that gains a view, `Family.join` empties it."""

    def __del__(self) -> None:
        for copy in self.values() if len(self) == 1 else ():  # two would miss each other's writes
            copy.flags.writeable = True


@functools.cache
def _advise_on_errors() -> None:
    """NumPy raises for such a write in its own words. The cure follows any that goes uncaught."""
    if shell := (ipython := sys.modules.get("IPython")) and ipython.get_ipython():
        shell.events.register("post_run_cell", lambda cell: _advise(cell and cell.error_in_exec))
    else:
        atexit.register(lambda: _advise(getattr(sys, "last_value", None)))


def _advise(error: Any) -> None:
    if isinstance(error, ValueError) and str(error).endswith("is read-only"):
        print(_ADVICE, file=sys.stderr)
