"""What xarray's writers return for `compute=False`, where Dask is not installed.

Each of them ends by importing Dask, only to wrap writes that are ours in a `Delayed`. All else has
been done by then, so the failure of that import is taken for the end of the call.
"""

import functools
import importlib.util
import sys
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from skerry.integrations.wrapping import Function

HAS_DASK = importlib.util.find_spec("dask") is not None
_made: ContextVar[list["LaterWrite"] | None] = ContextVar("made", default=None)


class LaterWrite:
    """As much of Dask's `Delayed` as a script without Dask can use."""

    def __init__(self, *steps: Callable[[], Any]) -> None:
        self._steps = steps

    def compute(self, **ignored: Any) -> None:
        for step in self._steps:
            step()


def delayed(write: Callable[[], None], close: Callable[[], None] | None = None) -> Any:
    """A call that will `write`, and then `close` the file, as xarray would have Dask do."""
    later = LaterWrite(write, *[close] if close else [])
    if (made := _made.get()) is not None:
        made.append(later)
    return later


def _finish_dasks_import() -> None:
    """xarray imports Dask when it first needs it, where Ctrl-C may land. Python then keeps Dask's
    finished modules, but does not give them to the package as it imports that again."""
    is_begun = HAS_DASK and "dask.utils" in sys.modules
    if is_begun and "utils" not in vars(dask := importlib.import_module("dask")):
        for name, module in sys.modules.copy().items():
            if name.rpartition(".")[0] == "dask":
                vars(dask).setdefault(name.removeprefix("dask."), module)


def even_without_dask(wrapper: Function) -> Function:
    """For the wrapper of one of xarray's writers."""

    @functools.wraps(wrapper)
    def with_lenient_original(original: Function, /, *args: Any, **kwargs: Any) -> Any:
        _finish_dasks_import()
        return wrapper(original if HAS_DASK else _lenient(original), *args, **kwargs)

    return with_lenient_original


def _lenient(writer: Function) -> Function:
    @functools.wraps(writer)
    def write(*args: Any, **kwargs: Any) -> Any:
        made: list[LaterWrite] = []
        token = _made.set(made)
        try:
            return writer(*args, **kwargs)
        except ImportError as error:
            if error.name != "dask" or not made:
                raise
            return LaterWrite(*(later.compute for later in made))
        finally:
            _made.reset(token)

    return write
