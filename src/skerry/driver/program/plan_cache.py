"""Schedules, kept from one run of a script to the next in the user's own cache folder.

A schedule is a pure function of its batch and of the library, so its key is a digest of all the
batch's state and of the library's source. A batch that holds anything but our own plain steps, such
as a file or a user's function, has no key. The cache only saves time: if it is damaged, slow or
absent, the batch is planned again. See journal/plans-on-disk.md.
"""

import contextlib
import functools
import hashlib
import io
import os
import pickle
import sys
import weakref
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import numpy as np

from skerry.cluster import numerics
from skerry.driver.passes import schedule as passes
from skerry.driver.passes.batch import Batch
from skerry.driver.passes.liveness import Schedule
from skerry.layout.interned import Interned
from skerry.plan.steps import Step
from skerry.system.threads import in_background
from skerry.units import KiB, MiB
from skerry.worker.loops.disk_cache import DiskCache

FEWEST_CALLS = 32  # A shorter batch is planned about as quickly as it is looked up.
_MOST_CALLS = 3072  # So is a longer one, which only a join of thousands of arrays makes.
_MOST_MISSES = 8  # A program whose batches keep differing would only fill the folder.
_PATIENCE = 0.25  # seconds for a read. A home folder may be on a file server that hangs
_MOST_FILES, _LARGEST_FILE, _LARGEST_ARRAY = 256, 1 * MiB, 64 * KiB
# The modules whose objects are all that their pickles say, given the versions in the key.
_PLAIN = (
    *("builtins.", "copyreg.", "fractions.", "functools.", "_operator.", "numpy.", "skerry.api."),
    *("skerry.driver.passes.", "skerry.layout.", "skerry.ops.", "skerry.plan.", "skerry.worker."),
)

_digests = weakref.WeakKeyDictionary[Step | Interned, bytes]()
# Workers know a step again by its identity, so equal steps of two schedules must be one object.
_steps = weakref.WeakValueDictionary[bytes, Step]()


class PlanCache:
    def __init__(self) -> None:
        # Off, a run plans for about 0.1 s more, and writes nothing in the home folder.
        self._is_on = os.environ.get("SKERRY_PLAN_CACHE") != "0"
        self._disk: DiskCache | None = None
        self._misses = 0
        self._missed: tuple[Batch, str] | None = None

    def recall(self, batch: Batch) -> None:
        """Give the passes the batch's schedule, if an earlier run has kept it."""
        self._missed = None
        is_worth_it = self._is_on and FEWEST_CALLS <= len(batch.calls) <= _MOST_CALLS
        if not is_worth_it or batch in passes.known:
            return
        with contextlib.suppress(*_UNFIT):
            key = _digest_of(batch).hex()
            self._missed = batch, key
            if data := self._promptly(lambda disk: disk.get(key)):
                passes.remember(batch, pickle.loads(data))
                self._missed = None

    def keep(self) -> None:
        """Write the schedule that `recall` did not find. Call this once the workers have it."""
        missed, self._missed = self._missed, None
        if missed and self._is_on and (planned := passes.known.get(missed[0])):
            with contextlib.suppress(*_UNFIT):
                if len(data := _pickled(planned)) <= _LARGEST_FILE:
                    self._promptly(lambda disk: disk.put(missed[1], data))
            self._misses += 1
            self._is_on &= self._misses < _MOST_MISSES

    def _promptly(self, use: Callable[[DiskCache], bytes | None]) -> bytes | None:
        """Use the folder on a thread. After one slow answer, this mesh does without it."""
        answers: list[bytes | None] = []

        def work() -> None:
            target = repr((numerics.versions(), sys.version, os.uname().machine))
            self._disk = self._disk or DiskCache(target, "plans", _MOST_FILES)
            answers.append(use(self._disk))

        with contextlib.suppress(RuntimeError):  # The user may have no more threads.
            in_background(work).join(_PATIENCE)
        self._is_on = bool(answers)
        return answers[0] if answers else None


_UNFIT = pickle.PickleError, AttributeError, TypeError, RecursionError


def _digest_of(x: Batch | Step | Interned) -> bytes:
    hashed = hashlib.sha256()
    pickler = _Digester(SimpleNamespace(write=hashed.update), 5)
    pickler.fast = True  # A memo would tell equal objects from identical ones.
    if isinstance(x, Batch):
        pickler.dump((tuple(map(tuple, x.calls)), x._replace(calls=())))
    else:
        pickler.dump(_reduced(x))
    return hashed.digest()


def _known_digest(x: Step | Interned) -> bytes:
    if (digest := _digests.get(x)) is None:
        _check(x)
        digest = _digests[x] = _digest_of(x)
        if isinstance(x, Step):
            _steps.setdefault(digest, x)
    return digest


def _pickled(planned: Schedule) -> bytes:
    _Writer(file := io.BytesIO(), 5).dump(planned)
    return file.getvalue()


class _Digester(pickle.Pickler):
    def reducer_override(self, x: Any) -> Any:
        if isinstance(x, (Step, Interned)):
            return bytes, (_known_digest(x),)
        _check(x)
        return without_cached_properties(x)


class _Writer(pickle.Pickler):
    def reducer_override(self, x: Any) -> Any:
        if isinstance(x, Step):
            return _step, (_known_digest(x), type(x), x.__getstate__())
        return NotImplemented


def _step(digest: bytes, kind: type[Step], state: dict[str, Any] | None) -> Step:
    step = object.__new__(kind)
    vars(step).update(state or {})
    _digests[step] = digest
    return _steps.setdefault(digest, step)


def _check(x: Any) -> None:
    kind = type(x)
    module = (callable(x) and getattr(x, "__module__", None)) or kind.__module__
    is_data = isinstance(x, np.ndarray) and (x.nbytes > _LARGEST_ARRAY or x.dtype.kind == "O")
    is_unsure = isinstance(x, Step) and (x.foreign or x.is_file)
    if is_data or is_unsure or kind is object or not f"{module}.".startswith(_PLAIN):
        raise pickle.PicklingError("a schedule that depends on this is not kept")


def _reduced(x: Step | Interned) -> Any:
    reduced = without_cached_properties(x)
    return x.__reduce_ex__(5) if reduced is NotImplemented else reduced


def without_cached_properties(x: Any) -> Any:
    """Reduce an object for pickling, as if none of its cached properties had been asked for.

    Returns `NotImplemented` if its ordinary pickle will do.
    """
    kind: type = type(x)
    if cached := _cached_properties(kind).intersection(getattr(x, "__dict__", ())):
        reduced = x.__reduce_ex__(5)
        if len(reduced) > 2 and type(reduced[2]) is dict:
            state = {name: own for name, own in reduced[2].items() if name not in cached}
            return *reduced[:2], state or None, *reduced[3:]
    return NotImplemented


@functools.cache
def _cached_properties(kind: type) -> frozenset[str]:
    """Return those of our own classes, which follow from their fields."""
    ours = (base for base in kind.__mro__ if base.__module__.startswith("skerry."))
    members = (item for base in ours for item in vars(base).items())
    return frozenset(name for name, x in members if isinstance(x, functools.cached_property))
