"""A dtype's byte order, and its metadata, where writers look for an enumeration.

Plans and values have neither. An array keeps its own, and passes them on through the operations
that only select or move its elements. Bytes are swapped only as they are read into the script.
"""

from typing import TYPE_CHECKING, Any

import numpy as np

from skerry.api.chunks import arrays_among

if TYPE_CHECKING:
    from skerry.api.array import Array

# Until some array has any, an operation does not look for it.
in_use = False
# The operations whose results are made of their first operand's elements.
PASSED_ON_BY = frozenset(
    [
        "array_split",
        "broadcast_to",
        "compress",
        "copy",
        "delete",
        "diagonal",
        "expand_dims",
        "flip",
        "fliplr",
        "flipud",
        "get_item",
        "matrix_transpose",
        "moveaxis",
        "pad",
        "permute_dims",
        "ravel",
        "rechunk",
        "redistribute",
        "repeat",
        "reshape",
        "roll",
        "rot90",
        "sort",
        "split",
        "squeeze",
        "swapaxes",
        "take",
        "take_along_axis",
        "tile",
        "transpose",
        "unstack",
    ]
)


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


def inherit(arguments: tuple[Any, ...], result: Any, is_outermost: bool) -> None:
    """An operation that is built from these need not keep the byte order, as a join does not."""
    if arguments and (dtype := getattr(arguments[0], "_annotated", None)) is not None:
        for x in arrays_among([result]):
            if x is not arguments[0]:
                given(x, dtype if is_outermost else arguments[0].dtype)
