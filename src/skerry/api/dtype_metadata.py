"""A dtype's byte order, and its metadata, where writers look for an enumeration.

Plans and values have neither. An array keeps its own, and passes them on through the operations
that only select or move its elements. Bytes are swapped only as they are read into the script.
"""

from itertools import cycle
from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.api.chunks import arrays_among

if TYPE_CHECKING:
    from skerry.api.array import Array

# Until some array has any, an operation does not look for it.
in_use = False
# The operations whose results are made of their first operand's elements.
_OF_FIRST = {"array_split", "broadcast_to", "copy", "delete", "diag", "diagflat", "diagonal"}
_OF_FIRST |= {"expand_dims", "flip", "fliplr", "flipud", "get_item", "imag", "insert"}
_OF_FIRST |= {"matrix_transpose", "moveaxis", "nan_to_num", "pad", "permute_dims", "ravel"}
_OF_FIRST |= {"real", "rechunk", "redistribute", "repeat", "reshape", "roll", "rollaxis", "rot90"}
_OF_FIRST |= {"setdiff1d", "sliding_window_view", "sort", "split", "squeeze", "swapaxes", "take"}
_OF_FIRST |= {"take_along_axis", "tile", "transpose", "unstack"}
_OF_SECOND = {"compress", "extract"}
# Each of these results is made of the operand in its own place.
_IN_PAIRS = {"atleast_1d", "atleast_2d", "atleast_3d", "broadcast_arrays", "meshgrid"}
_IN_PAIRS |= {"unique", "unique_all", "unique_counts", "unique_inverse", "unique_values"}
PASSED_ON_BY = frozenset(_OF_FIRST | _OF_SECOND | _IN_PAIRS)


def given(new: "Array", dtype: np.dtype) -> "Array":
    """Give the order and metadata of `dtype` to a new array, which nobody else holds yet."""
    global in_use
    is_swapped = not (dtype.isnative or new._is_scalar)
    if (dtype.metadata or is_swapped) and new.dtype.kind in "biufc":
        own = new._spec.dtype.newbyteorder() if is_swapped else new._spec.dtype
        if dtype.metadata:
            own = np.dtype(own.str, metadata=dict(dtype.metadata))
        in_use, new._annotated = True, own
    return new


def declared(x: Any) -> np.dtype:
    """The dtype that the user sees. Inside an operation, `x.dtype` has the workers' byte order."""
    return getattr(x, "_annotated", x.dtype)


def like(new: "Array", old: Any) -> "Array":
    """A new array that is made of the elements of `old`, with the same order and metadata."""
    return given(new, declared(old))


def inherit(name: str, arguments: tuple[Any, ...], result: Any, is_outermost: bool) -> None:
    """An operation that is built from these need not keep the byte order, as a join does not."""
    sources = arguments if name in _IN_PAIRS else cycle(arguments[name in _OF_SECOND :][:1])
    for x, source in zip(arrays_among([result]), sources):
        if x is not source and hasattr(source, "_annotated"):
            given(x, declared(source) if is_outermost else source.dtype)
