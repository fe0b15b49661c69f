"""An elementwise result that has not been worked out."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from skerry.layout.tiles import Box, extent, narrow, tiles
from skerry.worker import memory
from skerry.worker.functions import Function, call
from skerry.worker.fused import writing
from skerry.worker.fused.evaluator import Evaluator
from skerry.worker.fused.listing import Listing, Typed, typed
from skerry.worker.lazy import Lazy, Local, read, readers


class Formula(Lazy):
    """`function` of shards and scalars, which broadcast to `shape`."""

    def __init__(
        self,
        function: Function,
        operands: Sequence[Any],
        shape: tuple[int, ...],
        dtype: np.dtype,
        exact: bool,
    ) -> None:
        self.shape, self.dtype = shape, dtype
        self._function, self._operands, self._exact = function, operands, exact
        self.flows = any(isinstance(x, Lazy) and x.flows for x in operands)
        self._result: np.ndarray | None = None

    def read(self, box: Box) -> np.ndarray:
        return self._reader()(box) if self._result is None else self._result[box]

    def store(self) -> np.ndarray:
        """Formulas that were built on this one now read the result, and let go of its operands."""
        if self._result is None:
            out, reader = memory.empty(self.shape, self.dtype), self._reader()
            if isinstance(reader, Evaluator):
                reader.fill(out)
            else:
                for box in tiles(self.shape):
                    writing.write(out[box], reader(box))
            self._result, self._operands = out, ()
        return self._result

    def _reader(self) -> Callable[[Box], np.ndarray]:
        if self not in readers:
            listing = Listing()
            if self._typed():
                listing.tidy(self._list(listing, {}))
                readers[self] = Evaluator(tuple(listing.lines), listing.leaves, self.shape)
            else:
                readers[self] = self._through_numpy()
        return readers[self]

    def _typed(self) -> tuple[Typed, list[Any]] | None:
        """This step as a listing has it, with scalars cast. None if only NumPy can run it."""
        if self._result is not None:
            return None
        kinds = [x.dtype if hasattr(x, "dtype") else _weak(x) for x in self._operands]
        step = typed(self._function, tuple(kinds), self.dtype)
        try:
            return step and (
                step,
                [
                    x if isinstance(x, Local) else np.array(x, dtype)
                    for x, dtype in zip(self._operands, step.operands, strict=True)
                ],
            )
        except OverflowError:  # NumPy compares an integer with one that its dtype cannot hold
            return None

    def _list(self, listing: Listing, known: dict[int, int]) -> int:
        if (found := self._typed()) is None:
            return listing.leaf(self if self._result is None else self._result)
        step, operands = found
        for x in operands:
            if id(x) not in known:
                known[id(x)] = (
                    x._list(listing, known) if isinstance(x, Formula) else listing.leaf(x)
                )
        return listing.apply(step, [known[id(x)] for x in operands], self.dtype.char)

    def _through_numpy(self) -> Callable[[Box], np.ndarray]:
        last: list[Any] = [None, None]  # several parts of a formula may ask for the same tile

        def reader(box: Box) -> np.ndarray:
            if last[0] != box:
                values = [
                    read(x, narrow(box, x.shape)) if isinstance(x, Local) else x
                    for x in self._operands
                ]
                last[:] = box, np.asarray(call(self._function, values, extent(box), self._exact))
            return last[1]

        return reader


def _weak(scalar: object) -> Any:
    return np.dtype(bool) if isinstance(scalar, bool) else type(scalar)
