"""The driver's prediction of what the workers hold and move."""

import math
from collections.abc import Sequence

from skerry.errors import PlanError, misuse
from skerry.layout import Spec
from skerry.units import format_bytes


class Ledger:
    """Memory is the sum of each value's largest shard, so no worker holds more."""

    def __init__(self, limit: int | None) -> None:
        self.limit = limit
        self.held = self.peak = self.moved = 0
        self.bounds = 0  # how many of the figures that went in were only upper bounds

    def fits(self, nbytes: int) -> bool:
        return self.limit is None or nbytes <= self.limit

    def require(self, nbytes: int) -> None:
        """After a recovery, workers may have less memory than they had."""
        if not self.fits(nbytes):
            raise misuse(
                f"the machines that are left give each worker {format_bytes(self.limit or 0)}, and "
                f"this job has needed {format_bytes(nbytes)}; add a machine, then call recover()"
            )

    def refusal(self, results: Sequence[Spec], extra: int) -> PlanError:
        """Why a step that needs `extra` bytes more cannot run."""
        limit = self.limit or 1
        needed, making, advice = self.held + extra, "this operation", []
        for spec in results[:1]:
            making = f"making {spec}"
            share = spec.nbytes // math.prod(spec.layout.mesh)
            if spec.shard_bytes > 1.5 * share and self.held + share <= limit:
                advice.append(f"shard it on every mesh axis, which takes {format_bytes(share)}")
        if extra <= limit:
            advice.append(f"drop or donate {format_bytes(needed - limit)} a worker of other arrays")
        advice.append(f"use {needed / limit:.2g} times the workers or the memory_limit")
        return PlanError(
            f"{making} needs {format_bytes(needed)} ({needed} bytes) on each worker, of which "
            f"{format_bytes(self.held)} is held already, and memory_limit is {format_bytes(limit)} "
            f"({limit} bytes). Nothing has run. To make it fit, {', or '.join(advice)}"
        )
