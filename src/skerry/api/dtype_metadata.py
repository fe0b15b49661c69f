"""A dtype's metadata, where writers look for an enumeration.

Dtypes that differ only in that are equal to every cache. So plans and values have none. An array
keeps its own, and passes it on through the operations that only select or move its elements.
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
    """Give the metadata of `dtype` to a new array, which nobody else holds yet."""
    global in_use
    if dtype.metadata and new.dtype.kind in "biufc":
        in_use, new._annotated = True, np.dtype(new.dtype.str, metadata=dict(dtype.metadata))
    return new


def inherit(arguments: tuple[Any, ...], result: Any) -> None:
    if arguments and (dtype := getattr(arguments[0], "_annotated", None)) is not None:
        for x in arrays_among([result]):
            given(x, dtype)
