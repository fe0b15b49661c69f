"""A mistake's traceback ends at the user's line, as it would with NumPy's compiled functions.

Logging `skerry.tracebacks` at the level DEBUG keeps our own frames.
"""

import functools
import inspect
import logging
import sys
from collections.abc import Callable
from types import TracebackType
from typing import Any

from skerry.driver.program import sites

_log = logging.getLogger("skerry.tracebacks")
# What we raise on purpose. Anything else is a bug, whose report needs every frame.
_MISTAKES = (ValueError, TypeError, IndexError, ArithmeticError, RuntimeError, OSError)


def shorten(functions: dict[str, Any]) -> dict[str, Any]:
    """The functions among `functions` that users call, wrapped. Aliases stay aliases."""
    wrap = functools.cache(shortened)
    return {
        name: wrap(x)
        for name, x in functions.items()
        if inspect.isfunction(x) and (name[0] != "_" or name[-1] == "_")
    }


def shorten_methods(cls: type) -> None:
    for name, method in shorten(dict(vars(cls))).items():
        setattr(cls, name, method)


def shortened(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except _MISTAKES as error:
            if not _log.isEnabledFor(logging.DEBUG):
                error.__traceback__ = _from_users_code(error.__traceback__)
                _hide_libraries(error)
            raise  # which, unlike `raise error`, does not put this frame back

    return call


def _from_users_code(entry: TracebackType | None) -> TracebackType | None:
    """The frames from the first that is not a library's: those of a function that we called."""
    while entry and sites.is_library(entry.tb_frame.f_code.co_filename):
        entry = entry.tb_next
    return entry


def _hide_libraries(error: Exception) -> None:
    """On its way out the error gains the frames of whatever called us, such as xarray. So they are
    left out as it is shown: by IPython, or by Python unless the user has a hook of their own."""
    if (ipython := sys.modules.get("IPython")) and ipython.get_ipython():
        vars(error)["_render_traceback_"] = _render
    elif sys.excepthook in (sys.__excepthook__, _show):
        vars(error)["_is_skerrys"], sys.excepthook = True, _show


def _render() -> list[str]:
    formatter = sys.modules["IPython"].get_ipython().InteractiveTB
    entries = _only_users_code(sys.last_traceback)
    return formatter.structured_traceback(sys.last_type, sys.last_value, entries, tb_offset=0)


def _show(kind: type[BaseException], error: BaseException, entry: TracebackType | None) -> None:
    if hasattr(error, "_is_skerrys"):
        error.__traceback__ = entry = _only_users_code(entry) or entry
    sys.__excepthook__(kind, error, entry)


def _only_users_code(entry: TracebackType | None) -> TracebackType | None:
    if not (entry := _from_users_code(entry)):
        return None
    rest = _only_users_code(entry.tb_next)
    return TracebackType(rest, entry.tb_frame, entry.tb_lasti, entry.tb_lineno)
