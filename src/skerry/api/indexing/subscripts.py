"""`x[key]`, `x[key] = value`, and writing a result in place."""

from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.api.indexing import advanced
from skerry.api.indexing.basic import fitted, select


@operation
def get_item(x: Array, key: Any) -> Array:
    if advanced.is_advanced(key):
        return advanced.get_item(x, key)
    selection = select(key, x.shape)
    items = key if isinstance(key, tuple) else (key,)
    if not selection.kept and not any(item is Ellipsis for item in items):
        # NumPy gives a scalar here, which later writes do not change and which keeps nothing alive.
        return Array(selection.take(x._get())).copy()
    return x._view(selection.view())._as_scalar(False)


@operation
def set_item(x: Array, key: Any, new: Any) -> None:
    if advanced.is_advanced(key):
        return advanced.set_item(x, key, new)
    selection = select(key, x.shape)
    related = isinstance(new, Array) and new._family is not None and new._family is x._family
    same = related and [v.key for v in new._chain] == [*(v.key for v in x._chain), selection]
    if same and not x._read_only:
        return  # the second half of `x[key] += y`
    x._write(fitted(new, x, selection.shape), selection.view())


@operation
def write_result(out: Any, result: Array) -> Any:
    """Finish an in-place operator or an `out=` argument."""
    if type(out) is np.ndarray:  # as in `total += x.mean(0)`. A large implicit read is refused.
        np.copyto(out, np.asarray(result))
        return out
    if not isinstance(out, Array):
        raise TypeError(
            f"a result on a mesh cannot be written into a {type(out).__name__}; write "
            f"`a = a + x`, or read it first with to_numpy()"
        )
    if not np.can_cast(result.dtype, out.dtype, "same_kind"):
        raise TypeError(
            f"cannot cast the result from {result.dtype} to {out.dtype} with casting rule "
            f"'same_kind'; assign it to a name instead, or use astype"
        )
    if result.shape != out.shape:
        if np.broadcast_shapes(result.shape, out.shape) != out.shape:
            raise ValueError(
                f"a result of shape {result.shape} does not fit into shape {out.shape}"
            )
        set_item(out, ..., result)
    else:
        out._write(fitted(result, out, out.shape))
    return out
