"""Noticing that a function has drawn from something of which every worker has a copy."""

import contextlib
import pickle
import random
from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.shipping.importing import is_importing
from skerry.shipping.pickling.fingerprints import state_of


class Draws:
    def __init__(self, sources: Sequence[tuple[Any, bytes]]) -> None:
        """`sources` come with their first states. More may be added as the function imports."""
        self._sources, self._numpys = sources, _numpys_state()
        self._pythons: object = None  # the state of Python's generator, while that is watched

    def include_pythons(self, undo: contextlib.ExitStack) -> None:
        """A function that seeds it before drawing gives the same numbers anywhere, and may."""
        seed, self._pythons = random.seed, random.getstate()

        def seeding(*args: Any, **kwargs: Any) -> None:
            is_untouched = self._pythons == random.getstate()
            seed(*args, **kwargs)
            if is_untouched:
                self._pythons = random.getstate() if is_importing() else None

        undo.callback(setattr, random, "seed", seed)
        setattr(random, "seed", seeding)  # noqa: B010

    def has_seen_any(self) -> bool:
        return (
            self._numpys != _numpys_state()
            or (self._pythons is not None and self._pythons != random.getstate())
            or any(state_of(source) != first for source, first in self._sources)
        )


def _numpys_state() -> bytes:
    return pickle.dumps(np.random.get_state(legacy=False))
