"""The driver's handle on one immutable distributed value."""

from typing import TYPE_CHECKING

import numpy as np

from skerry.layout import Layout, Spec

if TYPE_CHECKING:
    from skerry.driver.program import Program


class Value:
    """When the last reference to it goes, the workers are told to drop their shards."""

    __slots__ = (
        "__weakref__",
        "dense",
        "holds",
        "id",
        "lazy",
        "permuted",
        "pins",
        "program",
        "spec",
    )

    def __init__(self, program: "Program", id: int, spec: Spec, holds: int) -> None:
        self.program, self.id, self.spec = program, id, spec
        self.holds = holds  # bytes on one worker, as the ledger has them
        self.pins: tuple[Value, ...] = ()  # values whose memory this one keeps alive
        self.lazy = 0  # how many steps it takes to work out, if it is not stored
        self.dense = True  # its shards are contiguous
        self.permuted = False  # NumPy's array in its place might not be in C order

    def __del__(self) -> None:
        self.program.dropped.append((self.id, self.holds))

    @property
    def layout(self) -> Layout:
        return self.spec.layout

    @property
    def dtype(self) -> np.dtype:
        return self.spec.dtype

    @property
    def shape(self) -> tuple[int, ...]:
        return self.spec.layout.shape
