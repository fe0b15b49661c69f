"""Jobs whose arrays are larger than the mesh's `memory_limit`."""

import math
import random
from typing import Any

import numpy as np

import skerry as sk
from tests.chaos import jobs
from tests.chaos.jobs import Found

_PRIME, _COLUMNS = 1_000_003, 1031
_STEPS = (
    lambda xp, x: xp.roll(x, 1, axis=0) * 3 + xp.roll(x, -1, axis=1),
    lambda xp, x: xp.cumsum(x, axis=0),
    lambda xp, x: x * 5 - xp.sum(x, axis=0),
    lambda xp, x: xp.sort(x, axis=1),
    lambda xp, x: x[::-1] + x,
    lambda xp, x: (x.redistribute(x.placements[::-1]) if xp is sk else x) + 1,
)


def _start(xp: Any, seed: int, nbytes: int) -> Any:
    """A scan, so that it is worth keeping, and is not made again by whatever reads it."""
    shape = nbytes // 8 // _COLUMNS, _COLUMNS
    return xp.cumsum(jobs.pattern(xp, seed, shape) % _PRIME, axis=0) % _PRIME


def totals(xp: Any, *arrays: Any) -> str:
    """One wrong element changes its row's sum and its column's, so little need be fetched."""
    return jobs.digest(
        {f"{k} {d}": xp.sum(x, axis=d) for k, x in enumerate(arrays) for d in (0, 1)}
    )


def within_limit(mesh: sk.Mesh, found: Found, seed: int, address: str) -> None:
    """Three arrays that together pass the limit and its constant, with the kernel's count."""
    steps = random.Random(seed).choices(_STEPS, k=2)

    def run(xp: Any) -> str:
        arrays = [_start(xp, seed, mesh.size * (mesh.memory_limit + 80 * 2**20) // 3)]
        arrays += (step(xp, arrays[-1]) % _PRIME for step in steps)
        if xp is sk:
            mesh.wait()
        return totals(xp, *arrays)

    mesh.wait()
    before, recoveries = jobs.memory(mesh, "VmRSS", address), mesh.recoveries
    workers, found["got"] = mesh.workers, run(sk)
    added = float(np.fmax.reduce(jobs.memory(mesh, "VmHWM", address) - before))
    if (mesh.recoveries, mesh.workers) == (recoveries, workers) and not math.isnan(added):
        found["growth"] = {"added": added, "limit": mesh.memory_limit}
    found["want"] = run(np)


class Hoard:
    """An array that is on disk between jobs too, where a fault can find it."""

    def __init__(self) -> None:
        self._pair: tuple[Any, Any] | None = None  # ours and NumPy's

    def churn(self, mesh: sk.Mesh, found: Found, seed: int) -> None:
        step, nbytes = random.Random(seed).choice(_STEPS), mesh.size * mesh.memory_limit * 5 // 4
        pair = self._pair or [_start(xp, seed, nbytes) for xp in (sk, np)]
        self._pair = tuple(step(xp, x) % _PRIME for xp, x in zip((sk, np), pair, strict=True))
        del pair
        mesh.wait()
        self.count(mesh, found)

    def count(self, mesh: sk.Mesh, found: Found) -> None:
        if self._pair:
            found |= {"got": totals(sk, self._pair[0]), "want": totals(np, self._pair[1])}
