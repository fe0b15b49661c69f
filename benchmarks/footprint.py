"""What a stretch of a program costs the workers, with memory as the kernel reports it."""

import math
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import skerry as sk
from skerry.layout import Placement


def resident(pid: int, field: str = "VmRSS") -> int:
    """Bytes of a process that are in memory now or, with "VmHWM", that were at its peak."""
    words = Path(f"/proc/{pid}/status").read_text().split()
    return int(words[words.index(field + ":") + 1]) * 1024


class Footprint:
    """Measures its `with` block, on a mesh whose workers are on this computer."""

    seconds: float
    moved: int  # bytes, as the workers counted them
    added: int  # the most by which any worker's memory rose
    kept: int  # the most by which it is still higher at the end

    def __init__(self, mesh: sk.Mesh) -> None:
        self._mesh = mesh
        self._pids = [worker.pid for worker in mesh.workers]

    def __enter__(self) -> Self:
        self._moved_before = self._mesh.stats().bytes_moved
        for pid in self._pids:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # resets the peak
        self._before = {pid: resident(pid) for pid in self._pids}
        self._start = time.perf_counter()
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        if kind is None:
            self.moved = self._mesh.stats().bytes_moved - self._moved_before
            self.seconds = time.perf_counter() - self._start
            self.added, self.kept = (
                max(resident(pid, field) - before for pid, before in self._before.items())
                for field in ("VmHWM", "VmRSS")
            )


def numbered(shape: Sequence[int], placements: Sequence[Placement]) -> sk.Array:
    """An array on the default mesh in which each element is its own position in C order."""
    return sum(_terms(shape)).redistribute(placements)


def is_numbered(x: sk.Array) -> bool:
    """Checks every element, on the workers."""
    for term in _terms(x.shape):
        x = x - term
    return not bool(sk.any(x))


def shard_bytes(x: sk.Array) -> int:
    """The size of its largest shard."""
    return x._spec.shard_bytes


def _terms(shape: Sequence[int]) -> list[sk.Array]:
    return [
        sk.arange(float(n)).reshape(n, *[1] * len(shape[d + 1 :])) * math.prod(shape[d + 1 :])
        for d, n in enumerate(shape)
    ]
