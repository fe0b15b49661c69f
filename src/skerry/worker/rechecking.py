"""Calling a user's function a second time on the same real data, to see that it repeats itself."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.plan.kernel import TileFunction
from skerry.plan.steps import Recheck


def check_same(first: Any, second: Any) -> None:
    if np.asarray(first).tobytes() != np.asarray(second).tobytes():
        raise RuntimeError(
            "a function gave two different results for the same data. Only a part of its result is "
            "being computed, or none of it is being kept, so another read could differ from this "
            "one. Make the function deterministic, or call persist() on its result before any read"
        )


def checked(function: TileFunction, recheck: Recheck) -> TileFunction:
    """Some tiles means numbers 1, 2, 4, 8 and so on. One whose elements are all alike, as they are
    under a mask of land, shows little, so the next is checked too."""
    passed, due = 0, 0

    def run(bounds: Sequence[int], blocks: list[Any], out: np.ndarray) -> None:
        nonlocal passed, due
        is_due, passed = passed >= due, passed + 1
        if not is_due:
            return function(bounds, blocks, out)
        function(bounds, list(blocks), first := np.empty_like(out))  # `out` may be an operand
        function(bounds, blocks, out)
        due = 2 * passed - 1 if recheck is Recheck.SOME and _varies(first) else due
        return check_same(first, out)

    return run


def _varies(block: np.ndarray) -> bool:
    return block.size == 1 or block.tobytes() != block.flat[:1].tobytes() * block.size
