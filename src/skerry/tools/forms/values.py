"""The elements of a small array, for printing. This is the only part of showing one that waits."""

from __future__ import annotations

import logging
from typing import TYPE_CHECKING, Any

from skerry.errors import MeshError
from skerry.tools.forms import facts

if TYPE_CHECKING:  # they import this package, when they are shown
    from skerry.api.array import Array

_log = logging.getLogger("skerry")
_MOST_ELEMENTS = 10_000


def read_if_small(x: Array) -> Any:
    """What NumPy would have in its place. None if it is large, or its mesh has no values."""
    # A mesh that comes back by itself must, or a failure would change what a script writes.
    recovers = getattr(x._program.session, "automatic", False)
    readable = ("", "released", "failed") if recovers else ("", "released")
    if x.size > _MOST_ELEMENTS or facts.remark(x) not in readable:
        return None
    try:
        found = x.to_numpy()
    except MeshError as error:
        _log.warning("skerry: an array is shown without its values, because: %s", error)
        return None
    return found[()] if x._is_scalar else found


def preview(x: Array) -> str:
    """For a notebook, where an error in the data is shown in the place of the values."""
    try:
        found = read_if_small(x)
    except Exception as error:
        return f"{type(error).__name__}: {error}"
    return "" if found is None else str(found)
