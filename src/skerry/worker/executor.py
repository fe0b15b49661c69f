"""Runs batches of instructions, and keeps the values and faults that they leave."""

import pickle
import zlib
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import MeshError
from skerry.plan.instructions import Batch, Fault
from skerry.plan.steps import Step, Store
from skerry.worker.context import Slot, Worker
from skerry.worker.handlers import Handler, prepare
from skerry.worker.lazy import Local, readers
from skerry.worker.memory import meter
from skerry.worker.sweeps import Sweep
from skerry.worker.timeline import timed

_SITE, _PROGRESS, _LEFT = int(Slot.SITE), int(Slot.PROGRESS), int(Slot.LEFT)


class _Prepared(NamedTuple):
    step: Step
    handler: Handler
    fingerprint: int


class Executor:
    """Every rank runs every instruction, so a fault reaches all that is computed from it on the
    rank where it happened, and a read asks every rank. No message needs to carry it."""

    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._steps: dict[int, _Prepared] = {}
        self._values: dict[int, Local] = {}
        self._faults: dict[int, Fault] = {}
        self._sweep = Sweep(worker.rank)

    def run(self, batch: Batch) -> None:
        worker, values, faults, board = self._worker, self._values, self._faults, self._worker.board
        for key, blob in batch.steps.items():
            step = pickle.loads(blob)
            self._steps[key] = _Prepared(step, prepare(step, worker), zlib.crc32(blob))
        sweep = self._sweep
        for key, operands, first, arguments, site, drops in batch.instructions:
            step, handler, worker.fingerprint = self._steps[key]
            if sweep.members and not sweep.can_wait(step, operands):
                self._finish_sweep()
            worker.sequence += 1
            board[_SITE] = site
            board[_PROGRESS] += 1
            board[_LEFT] -= 1
            shards: list[Any] = [values[name] for name in operands]
            fault = _earliest(faults, operands) if faults else None
            if type(step) is Store:
                del values[first]
            for name in drops:
                values.pop(name, None)
                faults.pop(name, None)
            try:
                if step.sweep is None:
                    run = handler if worker.spans is None else timed(worker, step.name, handler)
                    results = run(shards, arguments)
                else:
                    results = [sweep.add(step, shards[0], first, worker.sequence, site)]
            except (MeshError, MemoryError):
                raise
            except Exception as error:
                if not step.may_fault:
                    raise
                fault = fault or Fault(worker.sequence, site, _portable(error))
                results = self._blanks(step, shards)
            for name, result in enumerate(results, first):
                values[name] = meter.count(result) if type(result) is np.ndarray else result
                if fault:
                    faults[name] = fault
            if fault and step.replies:  # it need not be the last: formulas are stored after it
                worker.reply = fault
            readers.clear()
            shards = results = result = None  # type: ignore[assignment]
        if sweep.members:
            self._finish_sweep()
        for name in batch.drops:
            values.pop(name, None)
            faults.pop(name, None)

    def _finish_sweep(self) -> None:
        finish = timed(self._worker, "reductions", lambda: list(self._sweep.finish()))
        for (_, name, sequence, site), error in finish():
            if name in self._values:
                self._faults.setdefault(name, Fault(sequence, site, _portable(error)))

    def _blanks(self, step: Step, shards: list[Local]) -> list[np.ndarray]:
        """Stand-ins, so that this rank keeps its place in later collectives."""
        if type(step) is Store:
            return [np.zeros(shards[0].shape, shards[0].dtype)]
        return [np.zeros(x.layout.local_shape(self._worker.rank), x.dtype) for x in step.results]


def _earliest(faults: dict[int, Fault], names: tuple[int, ...]) -> Fault | None:
    found = (faults[name] for name in names if name in faults)
    return min(found, key=lambda fault: fault.sequence, default=None)


def _portable(error: Exception) -> Exception:
    """A copy that can be sent, and whose traceback keeps no shard alive."""
    try:
        copy: Exception = pickle.loads(pickle.dumps(error))
    except Exception:
        return RuntimeError(f"{type(error).__name__}: {error}")
    return copy
