"""The running totals of what the schedules predict, and the refusal of what cannot fit."""

import math
from functools import lru_cache

from skerry.driver.passes.fitting import SLACK
from skerry.errors import PlanError
from skerry.plan.stages import Stage
from skerry.plan.steps import Step
from skerry.units import format_bytes
from skerry.worker.stages.boxes import Boxes


class Ledger:
    def __init__(self, limit: int | None, disk: int | None = None) -> None:
        self.limit = limit
        self.disk = disk  # that each worker may spill to. None if spilling is not allowed
        self.peak = self.moved = self.decoded = self.spilled = 0
        self.bounds = 0  # how many of the figures that went in were only upper bounds

    def count(self, step: Step, exactly: bool) -> None:
        """Finding just which chunks a stage needs takes a turn for each rank."""
        self.moved += step.moved
        is_reading = exactly and step.decoded and type(step) is Stage
        self.decoded += _decoded_by(step) if is_reading else step.decoded

    def blank(self) -> "Ledger":
        return Ledger(self.limit, self.disk)

    def can_spill(self, step: Step, large: int) -> bool:
        """Whether it could run with its results on disk. Spill is no way to give every worker a
        whole `large` array."""
        if self.disk is None or self.limit is None or step.scratch > self.limit + SLACK:
            return False
        copied = (x for x in step.results if x.layout.size == x.layout.largest)
        if any(math.prod(x.layout.mesh) > 1 and x.nbytes > max(large, self.limit) for x in copied):
            return False
        return sum(x.shard_bytes for x in step.results) <= self.disk

    def refusal(self, step: Step, needed: int, held: int) -> PlanError:
        """Why a step cannot run, if a worker that holds `held` now would then hold `needed`."""
        limit, making, advice = self.limit or 1, "this operation", []
        for spec in step.results[:1]:
            making = f"making {spec}"
            share = spec.nbytes // math.prod(spec.layout.mesh)
            if spec.shard_bytes > 1.5 * share and held + share <= limit:
                advice.append(f"shard it on every mesh axis, which takes {format_bytes(share)}")
        if needed - held <= limit:
            advice.append(f"drop or donate {format_bytes(needed - limit)} a worker of other arrays")
        advice.append(f"use {needed / limit:.2g} times the workers or the memory_limit")
        if self.disk is not None and needed - limit > self.disk // 2:
            advice.append(f"spill to a disk with more than {format_bytes(self.disk)} for each")
        return PlanError(
            f"{making} needs {format_bytes(needed)} ({needed} bytes) on each worker, of which "
            f"{format_bytes(held)} is held already, and memory_limit is {format_bytes(limit)} "
            f"({limit} bytes). Nothing has run. To make it fit, {', or '.join(advice)}"
        )


@lru_cache(maxsize=64)
def _decoded_by(stage: Stage) -> int:
    total, specs = 0, stage.specs
    one_tile = [2**60] * len(stage.extents)
    for rank in range(math.prod(specs[-1].layout.mesh)):
        needed = Boxes(stage, rank, one_tile).needed
        for slot, (step, _) in enumerate(stage.members, len(stage.inputs)):
            if step.decoded and slot in needed:
                sides = zip(specs[slot].layout.box(rank), needed[slot], strict=True)
                starts = ((own.start + span.first.item(), span.longest) for own, span in sides)
                total += step.decoded_for([slice(start, start + n) for start, n in starts])
    return total
