"""When to checkpoint: to bound the record, beside a save, and before the workers are released."""

import logging
import math
from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from skerry.driver.program import Program
from skerry.driver.recovery.aside import aside
from skerry.driver.recovery.checkpoints import Shelve, checkpoint
from skerry.driver.recovery.record import MOST_BYTES, Source
from skerry.driver.recovery.supervisor import Supervisor
from skerry.driver.value import Value

_log = logging.getLogger("skerry")


class Keeper:
    def __init__(self, program: Program, supervisor: Supervisor, shelve: Shelve | None) -> None:
        self._program, self._supervisor, self._shelve = program, supervisor, shelve
        self._record = supervisor.record
        self.restartable = supervisor.restartable
        supervisor.on_full = partial(self.restartable, self._bound)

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

    def release(self) -> bool:
        """End the workers, if every live value can then be had again whatever others do."""
        record = self._record

        def is_safe(name: int) -> bool:
            return any(source.key is None for source in record.sources.get(name, ()))

        def prepare() -> bool:
            self._program.wait()
            errors = self._checkpoint([name for name in record.stored() if not is_safe(name)])
            self._compact()
            # A value that carries an error has no copy, and is worked out again.
            faulty = {name for name, error in errors.items() if not isinstance(error, OSError)}
            return all(map(is_safe, record.script(set(), []).given | {*record.stored()} - faulty))

        if ready := self.restartable(prepare):
            self._supervisor.release()
        return ready

    def _bound(self) -> None:
        record = self._record
        self._program.wait()
        self._compact()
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

    def _checkpoint(self, names: Iterable[int], budget: float = math.inf) -> dict[int, Exception]:
        with aside(self._program, self._supervisor.current) as program:
            errors = checkpoint(program, self._record, names, self._shelve, budget)
        for error in errors.values():
            _log.info("skerry: an array could not be checkpointed: %r", error)
        return errors

    def _compact(self) -> None:
        self._record.compact()
        with aside(self._program, self._supervisor.current) as program:
            while self._record.unused:
                source = self._record.unused.pop()
                assert source.discard
                source.discard(program)
