"""The user's lines, numbered so that every instruction can carry one cheaply."""

import copy
import linecache
import os
import sys
import sysconfig
import traceback
from collections.abc import Callable
from contextvars import ContextVar
from functools import lru_cache
from pathlib import Path
from types import FrameType
from typing import TypeVar

_T = TypeVar("_T")

_LIBRARIES = (
    str(Path(__file__).parents[2]) + os.sep,
    os.path.join(sysconfig.get_path("scripts"), "skerry"),
    "<frozen ",
    *(sysconfig.get_path(name) + os.sep for name in ("purelib", "platlib", "stdlib")),
)
# The user's own, on a thread that works for it.
frame_that_waits = ContextVar[FrameType | None]("frame_that_waits", default=None)
_numbers: dict[tuple[str, int], int] = {}
_places: dict[int, tuple[str, int]] = {}


def site_of(frame: FrameType) -> int:
    """The nearest line, from `frame` outwards, that is not in this or another library."""
    caller: FrameType | None = frame
    while caller is not None and is_library(caller.f_code.co_filename):
        caller = caller.f_back
    caller = caller or frame_that_waits.get() or frame
    place = caller.f_code.co_filename, caller.f_lineno
    if (number := _numbers.get(place)) is None:
        number = _numbers.setdefault(place, id(place))
        _places.setdefault(number, place)
    return number


def caller_beyond(modules: tuple[str, ...]) -> tuple[str, int]:
    """The module and the line that a warning would name, but for modules whose names begin so."""
    frame = sys._getframe(1)
    while frame.f_back and str(frame.f_globals.get("__name__")).startswith(modules):
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")), frame.f_lineno


def from_this_line(call: Callable[[], _T]) -> Callable[[], _T]:
    """The same call for another thread to make, with the user's present line for its operations."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    users = next((x for x in frames if not is_library(x.f_code.co_filename)), None)

    def work() -> _T:
        frame_that_waits.set(users or frame_that_waits.get())
        return call()

    return work


def place_of(site: int) -> tuple[str, int]:
    return _places.get(site, ("<unknown>", 0))


def describe(site: int | None) -> str:
    """With None, the user's line that led to this call."""
    filename, line = place_of(site_of(sys._getframe()) if site is None else site)
    text = linecache.getline(filename, line).strip()
    return f"{_shown(filename)}:{line}" + (f": {text}" if text else "")


def brief(site: int) -> str:
    """Without the folder."""
    filename, line = place_of(site)
    name = Path(_shown(filename)).name
    return f"{name}:{line}  {linecache.getline(filename, line).strip()}".strip()


def _shown(filename: str) -> str:
    """A notebook's cell has a made-up file name."""
    return "cell" if "ipykernel_" in filename else filename


@lru_cache(maxsize=4096)
def is_library(filename: str) -> bool:
    return filename.startswith(_LIBRARIES)


def located(original: Exception, site: int) -> Exception:
    """The same kind of error, naming the line that caused it."""
    error, where = copy.copy(original), f"caused by {describe(site)}"
    if len(error.args) == 1 and isinstance(error.args[0], str):
        error.args = (f"{error.args[0]}\n  {where}",)
    else:
        error.add_note(where)
    return error
