"""Where an array lies in memory."""

import ctypes

import numpy as np

# An array's address is the first field after its header. NumPy's own ways to it are much slower.
_word, _DATA = ctypes.c_size_t.from_address, object.__basicsize__


def address(array: np.ndarray) -> int:
    return _word(id(array) + _DATA).value
