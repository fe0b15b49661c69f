"""A mistake's traceback ends at the user's line, as it would with NumPy's compiled functions.

Logging `skerry.tracebacks` at the level DEBUG keeps our own frames.
"""

import functools
import inspect
import logging
from collections.abc import Callable
from types import TracebackType
from typing import Any

from skerry.driver import sites

_log = logging.getLogger("skerry.tracebacks")
# What we raise on purpose. Anything else is a bug, whose report needs every frame.
_MISTAKES = (ValueError, TypeError, IndexError, ArithmeticError, RuntimeError, OSError)
# It looks at its caller's frame.
_LEFT_ALONE = ("_repr_html_",)


def shorten(functions: dict[str, Any]) -> dict[str, Any]:
    """The functions among `functions` that users call, wrapped. Aliases stay aliases."""
    wrap = functools.cache(_shortened)
    return {
        name: wrap(x)
        for name, x in functions.items()
        if inspect.isfunction(x) and name not in _LEFT_ALONE and (name[0] != "_" or name[-1] == "_")
    }


def shorten_methods(cls: type) -> None:
    for name, method in shorten(dict(vars(cls))).items():
        setattr(cls, name, method)


def _shortened(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def call(*args: Any, **kwargs: Any) -> Any:
        try:
            return function(*args, **kwargs)
        except _MISTAKES as error:
            if not _log.isEnabledFor(logging.DEBUG):
                error.__traceback__ = _from_users_code(error.__traceback__)
            raise  # which, unlike `raise error`, does not put this frame back

    return call


def _from_users_code(entry: TracebackType | None) -> TracebackType | None:
    """The frames from the first that is not a library's: those of a function that we called."""
    while entry and sites.is_library(entry.tb_frame.f_code.co_filename):
        entry = entry.tb_next
    return entry
