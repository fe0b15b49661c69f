"""Making equal long doubles equal bytes. On x86 each has ten bytes of value and six of anything."""

import numpy as np

_USED = 10 if np.finfo(np.longdouble).nmant == 63 else 0  # bytes. It is 0 where all are


def without_padding(array: np.ndarray) -> np.ndarray:
    """Return a copy whose padding is zero, or the array itself if it has none."""
    if not (_USED and array.dtype.char in "gG"):
        return array
    copy = np.array(array, order="C")
    copy.reshape(-1).view(np.uint8).reshape(-1, np.dtype(np.longdouble).itemsize)[:, _USED:] = 0
    return copy
