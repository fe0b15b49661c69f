"""Which arrays share memory, and how it is laid out, as far as NumPy's would.

Our arrays share none. These describe what a program can observe: where a write would show.
"""

from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation, publish
from skerry.api.time_array import ticks_of


def may_share_memory(a: Any, b: Any, /, max_work: Any = 0) -> bool:
    both = _mimics(a, b)
    return both if isinstance(both, bool) else both is None or np.may_share_memory(*both)


def shares_memory(a: Any, b: Any, /, max_work: Any = -1) -> bool:
    if (both := _mimics(a, b)) is None:
        raise ValueError(
            "whether NumPy's arrays would share memory cannot be told, after a reshape of "
            "transposed data or taking a complex number's part; use may_share_memory"
        )
    return both if isinstance(both, bool) else np.shares_memory(*both)


def _mimics(a: Any, b: Any) -> tuple[np.ndarray, np.ndarray] | bool | None:
    """Two views of one NumPy array that overlap as these do; or the answer; or None, if unsure."""
    a, b = ticks_of(a), ticks_of(b)
    if not isinstance(a, Array) or not isinstance(b, Array) or not a.size or not b.size:
        return False
    if a is b:
        return not a._is_scalar
    if a._family is None or a._family is not b._family:
        return False
    if any(view.doubtful or view.key in ("real", "imag") for view in (*a._chain, *b._chain)):
        return None
    memory = np.empty(1, np.uint8)
    return a._mimic(memory), b._mimic(memory)


@operation
def base_of(x: Array) -> Array | None:
    if not x._chain or not x._family or x._family.is_blank:
        return None
    for relative in x._relatives():
        if isinstance(relative, Array) and not relative._chain:
            return relative
    root = Array(x._family.root)._as_scalar(False)
    root._permuted, root._fortran = bool(x._permuted), x._fortran
    x._family.join(root)
    return root


class Flags:
    """`x.flags`. Where NumPy's order in memory cannot be told, neither order is claimed."""

    __slots__ = ("_array",)
    aligned, writebackifcopy = True, False

    def __init__(self, array: Array) -> None:
        self._array = array

    @property
    def c_contiguous(self) -> bool:
        return self._array._is_contiguous("C")

    contiguous = c_contiguous

    @property
    def f_contiguous(self) -> bool:
        return self._array._is_contiguous("F")

    @property
    def owndata(self) -> bool:
        return not self._array._chain

    @property
    def writeable(self) -> bool:
        return not (self._array._read_only or self._array._locked or self._array._is_scalar)

    @writeable.setter
    def writeable(self, allowed: bool) -> None:
        if self._array._is_scalar or (allowed and self._array._read_only):
            raise ValueError("cannot set the WRITEABLE flag of this array; copy() it")
        _set_writeable(self._array, allowed)

    def __getitem__(self, key: str) -> bool:
        return getattr(self, _attribute(key))

    def __setitem__(self, key: str, value: bool) -> None:
        setattr(self, _attribute(key), value)

    def __repr__(self) -> str:
        return "".join(f"  {name} : {self[name]}\n" for name in _FLAGS.values())


@operation
def _set_writeable(x: Array, allowed: bool) -> None:
    """It is an operation so that `explain` can put a stand-in in the array's place."""
    x._locked = not allowed


_FLAGS = {
    "C": "C_CONTIGUOUS",
    "F": "F_CONTIGUOUS",
    "O": "OWNDATA",
    "W": "WRITEABLE",
    "A": "ALIGNED",
    "X": "WRITEBACKIFCOPY",
}


def _attribute(key: str) -> str:
    if (name := _FLAGS.get(key, key)) not in (*_FLAGS.values(), "CONTIGUOUS"):
        raise KeyError(f"Unknown flag {key!r}")
    return name.lower()


publish(globals(), but=["Flags", "base_of"])
