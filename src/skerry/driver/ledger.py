"""The running totals of what the schedules predict, and the refusal of what cannot fit."""

import contextlib
import copy
import math
from collections.abc import Iterator, Sequence

from skerry.cluster.launcher import MemoryPlan
from skerry.driver.passes import decoding
from skerry.driver.passes.liveness import Scheduled
from skerry.driver.passes.spilling import SLACK
from skerry.errors import PlanError
from skerry.plan.stages import Stage
from skerry.plan.steps import Compute, Step
from skerry.units import MiB, format_bytes
from skerry.worker.spill import SHIELD_MARGIN


class Ledger(MemoryPlan):
    def __init__(
        self, limit: int | None, disk: int | None = None, is_one_machine: bool = False
    ) -> None:
        self._granted, self.is_one_machine = limit, is_one_machine
        self._ceiling = math.inf  # see `lower_limit`
        self.needed = 0  # the limit after `raise_limit`
        self._stretch = 0  # see `stretched`
        self.disk = disk  # that each worker may spill to. None if spilling is not allowed
        self._is_capped = False  # That is less than the disk has room for; see `cap_spill`.
        self.peak = self.moved = self.decoded = self.spilled = 0
        self.bounds = 0  # how many of the figures that went in were only upper bounds

    @property
    def limit(self) -> int | None:
        """The bytes that batches are planned for: what the workers were granted, or less."""
        lowered = max(min(self._ceiling, self.room), self.needed)
        return self._granted and int(min(self._granted, lowered)) + self._stretch

    @limit.setter
    def limit(self, granted: int | None) -> None:
        self._granted = granted

    @property
    def highest_limit(self) -> int | None:
        """What `raise_limit` could bring the limit to."""
        return self._granted and self._granted + self._stretch

    @property
    def high_water(self) -> int:
        return min(self.peak, self.limit or self.peak)

    @property
    def is_overfull(self) -> bool:
        allowed = min(self._granted or math.inf, max(self._ceiling, self.needed))
        return self.room < allowed and self.peak > self.room + SLACK

    def count(self, steps: Sequence[tuple[Step, Scheduled]], exactly: bool) -> None:
        """Finding just which chunks a stage needs takes a turn for each rank."""
        readers = {x: (y, k) for y, own in steps if exactly for k, x in enumerate(own.operands)}
        for step, instruction in steps:
            self.moved += step.moved
            if not (exactly and step.decoded and type(step) is Stage):
                self.decoded += step.decoded
                continue
            reader, place = readers[instruction.results[0]] if step.lazy else (step, 0)
            self.decoded += decoding.decoded_by(step, reader, place)

    def cap_spill(self, mappable: int) -> None:
        """A spill file can be checked as it is written only if it can be mapped privately. So a
        worker spills no more than it is allowed to map, beside its memory limit."""
        checkable = max(0, mappable - (self.limit or 0) - 2 * SHIELD_MARGIN)  # It will yet import.
        self._is_capped = self.disk is not None and checkable < self.disk
        if self._is_capped:
            self.disk = checkable

    def lower_limit(self, most: float) -> None:
        """Plan for less than new workers were granted, but not for less than work has needed."""
        self._ceiling = most

    def raise_limit(self) -> bool:
        """Double a lowered limit, for work that does not fit. Return False if it is not lowered."""
        if not (limit := self.limit) or limit == self.highest_limit:
            return False
        self.needed = min(2 * limit, self._granted or 0)
        return True

    @contextlib.contextmanager
    def stretched(self, nbytes: int) -> Iterator[None]:
        """Plan this block's batches for a limit that is so much higher."""
        try:
            self._stretch = nbytes
            yield
        finally:
            self._stretch = 0

    def blank(self) -> "Ledger":
        return Ledger(self.limit, self.disk, self.is_one_machine)

    def at_highest(self) -> "Ledger":
        """Return a copy whose limit has been raised as far as it goes."""
        highest = copy.copy(self)
        highest.needed = self._granted or 0
        return highest

    def can_spill(self, step: Step, large: int) -> bool:
        """Whether it could run with its results on disk. Spill is no way to give every worker a
        whole `large` array."""
        if self.disk is None or (limit := self.highest_limit) is None:
            return False
        if step.scratch_when_spilled(limit) > limit + SLACK:
            return False
        copied = (x for x in step.results if x.layout.size == x.layout.largest)
        if any(math.prod(x.layout.mesh) > 1 and x.nbytes > max(large, limit) for x in copied):
            return False
        return sum(x.shard_bytes for x in step.results) <= self.disk

    def refusal(self, step: Step, needed: int, held: int, has_others: bool = True) -> PlanError:
        """Why a step cannot run, if a worker that holds `held` now would then hold `needed`.
        Unless it `has_others`, the work itself needs all that is held."""
        limit, making, advice = self.highest_limit or 1, "this operation", []
        for spec in step.results[:1]:
            making = f"making {spec}"
            share = spec.nbytes // math.prod(spec.layout.mesh)
            is_bound = type(step) is Compute and step.scratch  # by lines that it needs whole
            if spec.shard_bytes > 1.5 * share and held + share <= limit and not is_bound:
                advice.append(f"shard it on every mesh axis, which takes {format_bytes(share)}")
        if has_others and needed - held <= limit:
            advice.append(f"drop or donate {format_bytes(needed - limit)} a worker of other arrays")
        if any(x.shard_bytes == x.nbytes and math.prod(x.layout.mesh) > 1 for x in step.results):
            # More workers would each have as much.
            advice.append(f"raise memory_limit to at least {math.ceil(needed / MiB)} MiB")
        else:
            advice.append(f"use {needed / limit:.2g} times the workers or the memory_limit")
        if self._is_capped:
            advice.append(
                f"raise the workers' `ulimit -d` and let their machines overcommit memory, as each "
                f"can check only {format_bytes(self.disk or 0)} of spill for damage, which is what "
                f"those caps leave beside its memory_limit"
            )
        elif self.disk is not None and needed - limit > self.disk // 2:
            advice.append(f"spill to a disk with more than {format_bytes(self.disk)} for each")
        return PlanError(
            f"{making} needs {format_bytes(needed)} ({needed} bytes) on each worker, of which "
            f"{format_bytes(held)} is held already, and memory_limit is {format_bytes(limit)} "
            f"({limit} bytes). Nothing has run. To make it fit, {', or '.join(advice)}"
        )
