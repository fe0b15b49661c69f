"""Calling a user's function a second time on the same real data, to see that it repeats itself."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.plan.kernel import TileFunction


def check_same(first: Any, second: Any) -> None:
    if np.asarray(first).tobytes() != np.asarray(second).tobytes():
        raise RuntimeError(
            "a function gave two different results for the same data. Only a part of its result is "
            "being computed, or none of it is being kept, so another read could differ from this "
            "one. Make the function deterministic, or call persist() on its result first"
        )


def first_tile_twice(function: TileFunction) -> TileFunction:
    is_checked = False

    def run(bounds: Sequence[int], blocks: list[Any], out: np.ndarray) -> None:
        nonlocal is_checked
        if is_checked:
            return function(bounds, blocks, out)
        function(bounds, list(blocks), first := np.empty_like(out))
        function(bounds, blocks, out)
        is_checked = True
        return check_same(first, out)

    return run
