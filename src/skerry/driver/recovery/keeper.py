"""When to checkpoint: to bound the record or a replay, beside a save, and before a release."""

import contextlib
import logging
import math
import time
from collections.abc import Callable, Collection
from functools import partial

import numpy as np

from skerry.driver.program import Program
from skerry.driver.recovery.aside import aside
from skerry.driver.recovery.checkpoints import Shelve, checkpoint
from skerry.driver.recovery.record import MOST_BYTES, Fetch, Source
from skerry.driver.recovery.supervisor import Supervisor
from skerry.driver.value import Value
from skerry.errors import NotSavedError, StoreError
from skerry.units import MiB

_LEAST_COPIED = 2 * MiB  # of small arrays, which costs too little to think about
_HARVEST_EVERY = 1.0  # seconds, at least
_HARVEST_SHARE = 0.02  # of the job's time, at most
_HARVEST_BYTES, _HARVEST_COUNT = 16 * MiB, 64  # so that no one pause is long
_log = logging.getLogger("skerry")


class Keeper:
    def __init__(self, program: Program, supervisor: Supervisor, shelve: Shelve | None) -> None:
        self._program, self._supervisor, self._shelve = program, supervisor, shelve
        self._record = supervisor.record
        self.restartable = supervisor.restartable
        supervisor.on_full = partial(self.restartable, self._bound)
        supervisor.on_rest = self._harvest_if_due
        self._harvest_at = time.monotonic() + _HARVEST_EVERY

    def uploading(self, data: np.ndarray, put: Callable[[np.ndarray, Program], Value]) -> Value:
        """`put(data, program)`, keeping what is needed to do it again."""

        def attempt() -> Value:
            value, record = put(data, self._program), self._record
            record.cut(value.id, None)
            if data.nbytes <= min(MOST_BYTES, 2 * MOST_BYTES - record.nbytes):
                record.offer(value.id, Source(partial(put, data.copy()), data.nbytes))
                self._supervisor.note_growth()
            elif self._shelve:
                record.unpack()
                self._checkpoint([value.id])
            return value

        return self.restartable(attempt)

    def loaded(self, name: str, value: Value, fetch: Fetch) -> None:
        """Its instructions name disks that may have gone, so a replay must plan the load anew."""
        self._record.cut(value.id, Source(fetch, name=name))

    def saving(self, name: str, values: list[Value], save: Callable[[], list[Fetch]]) -> None:
        """Do a save, and make it the point from which the job is redone.

        That takes more than the saved arrays: a diagnostic of a few numbers from each earlier step
        would bring back all those steps. So small arrays are copied to the driver now.
        """
        program, record = self._program, self._record

        def attempt() -> list[tuple[int, Fetch]]:
            for value in values:
                if value.pins and not value.flows:  # a formula keeps unsaved operands live
                    program.store(value, optional=True)
            program.flush()
            stored = set(record.stored())
            # A partial is saved reduced, which is another value.
            saved = stored & {value.id for value in values if not value.layout.partial}
            # This save removes what they came from. Large copies are a cost that users must choose.
            orphans = stored & record.relying_on(name, besides=saved)
            self._checkpoint(orphans, large=self._supervisor.automatic)
            budget = max(_LEAST_COPIED, sum(value.spec.nbytes for value in values) // 4)
            self._checkpoint(stored - saved - record.sources.keys(), large=False, budget=budget)
            fetches = zip(values, save(), strict=True)
            return [(value.id, fetch) for value, fetch in fetches if value.id in saved]

        fetches = self.restartable(attempt)
        record.withdraw(name)
        for saved, fetch in fetches:
            record.offer(saved, Source(fetch, name=name))
        self._supervisor.note_growth()
        if any(source.discard for sources in record.sources.values() for source in sources):
            self._program.before_next.append(partial(self.restartable, self._tidy))

    def close(self) -> None:
        record = self._record
        for name in list(record.sources):
            record.cut(name, None)
        self._discard()

    def release(self) -> bool:
        """End the workers, if every live value can then be had again whatever others do."""
        record = self._record

        def is_safe(name: int) -> bool:
            return any(source.name is None for source in record.sources.get(name, ()))

        def prepare() -> bool:
            self._program.wait()
            errors = self._checkpoint([name for name in record.stored() if not is_safe(name)])
            self._compact()
            # A value that carries an error has no copy, and is worked out again.
            faulty = {name for name, error in errors.items() if not isinstance(error, OSError)}
            return all(map(is_safe, record.script(set()).given | {*record.stored()} - faulty))

        if ready := self.restartable(prepare):
            self._supervisor.release()
        return ready

    def _harvest_if_due(self) -> None:
        if time.monotonic() >= self._harvest_at and not self._supervisor.current.busy:
            self.restartable(self._harvest)

    def _harvest(self) -> None:
        """Copy small results to the driver, so that a replay can skip the work that made them."""
        self._program.flush()  # so that the record no longer counts temporaries as live
        self._supervisor.current.wait()
        began, record = time.monotonic(), self._record
        fresh = {*record.stored()} - record.sources.keys()
        smallest = sorted(fresh, key=lambda name: record.live[name].nbytes)[:_HARVEST_COUNT]
        self._checkpoint(smallest, large=False, budget=_HARVEST_BYTES)
        spent = time.monotonic() - began
        self._harvest_at = began + max(_HARVEST_EVERY, spent / _HARVEST_SHARE)

    def _tidy(self) -> None:
        self._program.wait()
        self._compact()

    def _bound(self) -> None:
        record = self._record
        if record.fullness > 1:  # cutting small values first saves a long look
            self._program.flush()
            self._checkpoint({*record.stored()} - record.sources.keys(), False, _LEAST_COPIED)
        self._tidy()
        if record.fullness <= 1:
            return
        # Small sources on the driver are checkpoints already, but there may be too many of them.
        self._checkpoint([x for x in record.stored() if not self._is_elsewhere(x)])
        record.cut_all_offered()
        self._compact()
        if record.fullness > 0.75:
            _log.info("skerry: the record was too large to keep, so recover() may refuse")
            for name in [name for name in record.stored() if name not in record.sources]:
                record.cut(name, None)
            self._compact()
        for name in sorted(record.sources, key=self._size, reverse=True):
            if record.nbytes > 0.75 * MOST_BYTES and self._size(name):
                record.cut(name, None)
        if record.fullness > 0.75:
            for name in record.live:
                record.cut(name, None)
            self._compact()

    def _size(self, name: int) -> int:
        return sum(source.nbytes for source in self._record.sources.get(name, ()))

    def _is_elsewhere(self, name: int) -> bool:
        return name in self._record.sources and not self._size(name)

    def _checkpoint(
        self, names: Collection[int], large: bool = True, budget: float = math.inf
    ) -> dict[int, Exception]:
        if not names:
            return {}
        with aside(self._program, self._supervisor.current) as program:
            errors = checkpoint(
                program, self._record, names, self._shelve if large else None, budget
            )
        for error in errors.values():
            level = logging.WARNING if isinstance(error, OSError) else logging.INFO
            _log.log(level, "skerry: an array could not be checkpointed: %s", error)
        return errors

    def _compact(self) -> None:
        self._record.compact()
        self._discard()

    def _discard(self) -> None:
        unused = self._record.unused
        try:
            while unused:
                with contextlib.suppress(NotSavedError):
                    unused[-1]()
                unused.pop()
        except (StoreError, RuntimeError) as error:  # newer Pythons start no threads at exit
            _log.warning("skerry: an old checkpoint is still in the store: %s", error)
