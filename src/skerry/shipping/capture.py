"""Users' own functions, as they were when the operation was called."""

import contextlib
import importlib
import io
import itertools
import pickle
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, ClassVar, Literal, NamedTuple, Self

import numpy as np

from skerry.errors import Cancelled, PlanError
from skerry.plan.kernel import ShapeDtype
from skerry.shipping.checks.draws import Draws
from skerry.shipping.closed import is_closed
from skerry.shipping.packages import Declared, Undeclared
from skerry.shipping.pickling.fingerprints import state_of, version_of
from skerry.shipping.pickling.numba_functions import OutOfDate
from skerry.shipping.pickling.pickler import Reach, dumps, is_unchanged
from skerry.shipping.snapshots import Snapshot, Trial
from skerry.system.catching import chain_of

# How a result may become the dtype that was expected of it. Floats and times are rounded only to a
# dtype that the user "stated". One that a trial suggested must keep the "same values", as integers
# always must. "safe" goes by the dtypes alone.
# Unless it is vectorized, a function must also give the "same kind" of number, since booleans add,
# and integers overflow, unlike floats of the same values.
Casting = Literal["stated", "same values", "same kind", "safe"]
Kind = Literal["user's", "ufunc in C", "ours"]


@dataclass(frozen=True)
class Captured:
    """A pickled function. A worker loads it inside a kernel, so that one it cannot import is a
    fault on the result, like one that raises, and the mesh carries on."""

    # It gives the `imports=` of the running operation's mesh. The layer that knows that sets it.
    declared: ClassVar[Callable[[], Declared]] = Declared

    name: str
    blob: bytes = field(repr=False)
    # Skerry's own code is not checked. A tested package's ufunc is audited, but has no checksums.
    kind: Kind = "user's"
    is_closed: bool = field(default=False, compare=False)  # only the driver knows; see `closed`
    reach: Reach = field(default=Reach(), compare=False, repr=False)  # likewise
    is_vouched_for: bool = field(default=False, compare=False)  # likewise; by `pure=True`

    @property
    def is_pure(self) -> bool:
        """Whether it may be run again at any time, and an earlier run's result be used instead."""
        return self.is_closed or self.is_vouched_for

    @property
    def __name__(self) -> str:
        return self.name

    @classmethod
    def of(
        cls,
        function: Callable[..., Any],
        name: str | None = None,
        kind: Kind = "user's",
        imports: Sequence[str] = (),  # as if the mesh had declared them too
    ) -> Self:
        name, declared = name or name_of(function), cls.declared()
        declared = declared._replace(modules=(*declared.modules, *imports)) if imports else declared
        blob, sources, has_users_code, reach = _pickled(function, name, declared)
        closed = not has_users_code and (kind != "user's" or is_closed(function))
        # The driver calls the original. Unpickling here would put copies, with frozen globals, in
        # place of the methods of the user's own classes.
        # Calls of one function share its bytes, so that a batch carries them once.
        blob = earlier.blob if (earlier := _latest.get(blob)) else blob
        captured = cls(name, blob, kind, closed, reach, bool(cls.declared().is_pure))
        _latest[captured.blob] = captured
        vars(captured).update(_original=(function, sources))
        return captured

    def __call__(self, *operands: Any) -> Any:
        if self._original:
            try:
                return self._original[0](*operands)
            except SystemExit as error:
                raise RuntimeError(f"{self.name} raised {error!r}") from None
        with _FailingAlone(self.name):
            if (snapshot := self._snapshot).is_entered:
                return snapshot.function(*operands)
            with snapshot.entered():
                return snapshot.function(*operands)

    def on_trial(self, *operands: Any, **keywords: Any) -> Any:
        """On the driver, just after the capture: call a copy, so that nothing which the function
        remembers of made-up operands reaches the script or a worker."""
        original = self._original
        assert original
        blob = vars(self).get("_tried", self.blob)  # It has what earlier trials have imported.
        stops = vars(self).setdefault("_stops", set())
        trial = Trial(self.name, blob, lambda x: _pickled(original[0], self.name, x)[0], stops)
        try:
            with _FailingAlone(self.name):
                result = trial(*operands, **keywords)
            if len(trial.blobs) == 1:
                return result
        except Exception as error:
            if len(trial.blobs) == 1 or isinstance(error, PlanError) or trial.has_changed():
                raise
        finally:
            vars(self)["_tried"] = trial.blobs[0]
        # The copy's older half lacks what an import has added, and has other clones of all the
        # rest.
        return self.on_trial(*operands, **keywords)

    def __reduce__(self) -> Any:
        original = _is_recapturing.get() and self._original
        if original and not is_unchanged(original[0], self.blob):
            raise pickle.PicklingError(f"{self.name} has changed")
        return type(self), (self.name, self.blob, self.kind)

    @cached_property
    def _original(self) -> tuple[Callable[..., Any], Sequence[Any]] | None:
        """On the driver, the function itself and what it could draw from."""
        return None

    @cached_property
    def _snapshot(self) -> Snapshot:
        return Snapshot(self.blob)

    @contextlib.contextmanager
    def refusing_draws(self) -> Iterator[None]:
        """Every worker has a copy of the function's random generators and iterators, and of the
        global generators, so each would draw the same. Merely holding one is harmless."""
        with contextlib.ExitStack() as stack:
            if self._original:
                watch = Draws([(x, state_of(x)) for x in self._original[1]])
            else:
                stack.enter_context(_FailingAlone(self.name))
                stack.enter_context((snapshot := self._snapshot).entered())
                watch = Draws(snapshot.sources)
                if snapshot.uses_random:
                    watch.include_pythons(stack)
            yield
            if watch.has_seen_any():
                raise ValueError(
                    f"{self.name} draws from a random generator that was made outside it, or from "
                    f"such an iterator, so every worker would draw the same numbers. Pass it an "
                    f"array from sk.random, or an array of seeds from which it makes its own "
                    f"generators"
                )


class Plain(Captured):
    """Our own function of NumPy's and SciPy's objects. It has none of the script's settings, which
    take a millisecond to put in place for each block."""

    @classmethod
    def if_possible(cls, function: Callable[..., Any], uses_scipy: bool = True) -> Captured | None:
        try:
            pickle.dump(uses_scipy and version_of("scipy"), file := io.BytesIO())
            _OnlyLibraries(file, pickle.HIGHEST_PROTOCOL).dump(function)
        except (pickle.PicklingError, AttributeError, TypeError):
            return None
        return cls(name_of(function), file.getvalue(), "ours", is_closed=True)

    def __call__(self, *operands: Any) -> Any:
        with _FailingAlone(self.name):
            return self._function(*operands)

    @cached_property
    def _function(self) -> Any:
        if scripts := pickle.load(file := io.BytesIO(self.blob)):
            importlib.import_module("scipy")
            if (ours := version_of("scipy")) != scripts:
                raise PlanError(
                    f"scipy has {scripts} in the script, but {ours} on a worker. Install the same "
                    f"on both"
                )
        return pickle.load(file)

    def refusing_draws(self) -> Any:
        return contextlib.nullcontext()


class _OnlyLibraries(pickle.Pickler):
    def reducer_override(self, x: Any) -> Any:
        module = (callable(x) and getattr(x, "__module__", None)) or type(x).__module__
        if module.partition(".")[0] not in ("builtins", "copyreg", "numpy", "scipy", "skerry"):
            raise pickle.PicklingError(module)
        return NotImplemented


def pickled_setup(setup: Callable[[], object] | None, declared: Declared) -> bytes:
    """A mesh's `setup`, as it is when the mesh opens. Every later worker runs the same."""
    if setup is None:
        return b""
    if not callable(setup):
        raise TypeError(f"setup must be a function of no arguments; got {setup!r}")
    return _pickled(setup, "setup", declared, is_setup=True)[0]


def _pickled(
    function: Any, name: str, declared: Declared, *, is_setup: bool = False
) -> tuple[bytes, list[Any], bool, Reach]:
    try:
        return dumps(function, declared, is_setup=is_setup)
    except OutOfDate as error:
        raise OutOfDate(f"{name} cannot be applied: {error}") from None
    except Undeclared as error:
        raise PlanError(f"{name} cannot be sent to the workers: {error}") from None
    except Exception as error:
        raise TypeError(
            f"{name} cannot be sent to the workers, because it cannot be pickled: {error}"
        ) from None


class _FailingAlone(NamedTuple):
    """Turns what would end the worker into an error of the function's own result."""

    name: str

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: Any, error: BaseException | None, traceback: Any) -> None:
        for earlier in chain_of(error):
            if isinstance(earlier, Cancelled):
                earlier.has_escaped = True
        if error is None or type(error).__module__.startswith("skerry."):
            return
        if isinstance(error, MemoryError) or not isinstance(error, Exception):
            said = f"MemoryError: {error}" if isinstance(error, MemoryError) else repr(error)
            raise RuntimeError(f"{self.name} raised {said}") from None


_latest: weakref.WeakValueDictionary[bytes, Captured] = weakref.WeakValueDictionary()
_is_recapturing = ContextVar("is_recapturing", default=False)


def is_as_captured(holder: Any) -> bool:
    """On the driver: whether each function that this holds would be captured the same now."""
    token = _is_recapturing.set(True)
    try:
        return bool(pickle.dumps(holder))
    except Exception:
        return False
    finally:
        _is_recapturing.reset(token)


@dataclass(frozen=True)
class Guarded:
    """Gives a user's function copies, which it may write to, and checks its results' dtypes.

    Dates and durations come and go as their ticks, and the function sees them as what they are.
    """

    function: Captured
    dtypes: tuple[np.dtype, ...]
    casting: Casting = "stated"
    operands: tuple[np.dtype, ...] = ()  # needed only if some are times

    def __call__(self, *blocks: np.ndarray) -> tuple[np.ndarray, ...]:
        return self.on_copies(*(block.copy() for block in blocks))

    def on_copies(self, *blocks: np.ndarray) -> tuple[np.ndarray, ...]:
        return self.watching(lambda typed: self.checked(self.function(*typed)), blocks)

    def watching(
        self, run: Callable[[Sequence[np.ndarray]], Any], blocks: Sequence[np.ndarray]
    ) -> tuple[np.ndarray, ...]:
        """Call `run`, and see that the function draws nothing."""
        with self.function.refusing_draws():
            return tuple(run(self.typed(blocks)))

    def typed(self, blocks: Sequence[np.ndarray]) -> Sequence[np.ndarray]:
        return [x.view(dtype) for x, dtype in zip(blocks, self.operands)] or blocks

    def checked(self, returned: Any) -> tuple[np.ndarray, ...]:
        results = as_results(returned, len(self.dtypes))
        return tuple(self._cast(*pair) for pair in zip(results, self.dtypes, strict=True))

    def _cast(self, result: np.ndarray, dtype: np.dtype) -> np.ndarray:
        if result.dtype != dtype:
            if not _may_cast(result, dtype, self.casting):
                raise TypeError(
                    f"{self.function.name} returned {result.dtype} where {dtype} was expected; "
                    f"state {result.dtype} as its dtype, output_dtypes or template, or have it "
                    f"convert its own result with astype. If a package stated the dtype, convert "
                    f"the input with astype"
                )
            result = result.astype(dtype)
        return result.view(np.int64) if dtype.kind in "mM" else result


def _may_cast(result: np.ndarray, dtype: np.dtype, casting: Casting) -> bool:
    is_time = dtype.kind in "mM"
    if is_time != (result.dtype.kind in "mM") or not np.can_cast(result.dtype, dtype, "same_kind"):
        return False
    kinds = {result.dtype.kind, dtype.kind}
    if casting == "same kind" and len(kinds) > 1 and kinds != {"i", "u"}:
        return False
    if not is_time and np.can_cast(result.dtype, dtype):
        if casting == "same values" and result.dtype.kind in "iu" and dtype.kind in "fc":
            with np.errstate(invalid="ignore"):  # NumPy calls it safe, though it rounds past 2**53.
                return np.array_equal(result.astype(dtype).real.astype(result.dtype), result)
        return True
    if casting == "safe":
        return False
    rounds = casting == "stated" and dtype.kind not in "iu"
    return rounds or np.array_equal(result.astype(dtype).astype(result.dtype), result, True)


@dataclass(frozen=True)
class Looped:
    """Calls a function of `cores` dimensions at each place in the others. `np.vectorize` would cast
    a block's results to the dtype of its first, so one `return 0` could truncate all the rest."""

    function: Guarded
    cores: tuple[int, ...]
    wanted: tuple[ShapeDtype, ...]
    broadcasts: bool = True  # a scalar may stand for a whole result

    def __call__(self, *blocks: np.ndarray) -> tuple[np.ndarray, ...]:
        return self.function.watching(self._loop, blocks)

    def _loop(self, blocks: Sequence[np.ndarray]) -> tuple[np.ndarray, ...]:
        splits = [(x, x.ndim - core) for x, core in zip(blocks, self.cores, strict=True)]
        places = np.broadcast_shapes(*(x.shape[:d] for x, d in splits))
        whole = [(np.broadcast_to(x, places + x.shape[d:]), x.ndim - d) for x, d in splits]
        outs = tuple(np.empty(places + wanted.shape, wanted.dtype) for wanted in self.wanted)
        function, (dtype, *more) = self.function.function, self.function.dtypes
        scalar = None if more or dtype.kind in "mM" or not self.broadcasts else dtype.type
        for place in itertools.product(*map(range, places)):
            # A scalar cannot be written to, and checking costs more than a small function does.
            returned = function(*[x[place].copy() if core else x[place] for x, core in whole])
            if type(returned) is scalar:
                outs[0][place] = returned
                continue
            for out, result in zip(outs, self.function.checked(returned), strict=True):
                is_spread = self.broadcasts and not result.ndim
                if not is_spread and result.shape != (shape := out.shape[len(places) :]):
                    raise ValueError(f"{function.name} returned shape {result.shape}, not {shape}")
                out[place] = result
        return outs


@dataclass
class WithConstants:
    """Calls a function with `constants` put back in their places among its arguments."""

    function: Callable[..., Any]
    constants: dict[int, Any]

    @property
    def __name__(self) -> str:
        return name_of(self.function)

    def __call__(self, *blocks: Any, **kwargs: Any) -> Any:
        args = list(blocks)
        for place, constant in sorted(self.constants.items()):
            args.insert(place, constant)
        return self.function(*args, **kwargs)


@dataclass
class Restored:
    """Calls a function with keywords, and with the objects that some operands only number."""

    function: Any
    tables: dict[int, np.ndarray]
    kwargs: dict[str, Any] = field(default_factory=dict)
    dtypes: Any = None  # to cast the results to, as `np.vectorize` does

    @property
    def __name__(self) -> str:
        return str(self.function.__name__)

    def __call__(self, *blocks: Any) -> Any:
        args = (self.tables[k][x] if k in self.tables else x for k, x in enumerate(blocks))
        returned = self.function(*args, **self.kwargs)
        if self.dtypes is None:
            return returned
        several = isinstance(returned, tuple)
        pairs = zip(returned if several else [returned], np.ravel(self.dtypes), strict=True)
        cast = tuple(_stored_as(x, np.dtype(dtype)) for x, dtype in pairs)
        return cast if several else cast[0]


def _stored_as(result: Any, dtype: np.dtype) -> Any:
    """By assignment, which refuses a scalar that does not fit. xarray reads a mask as NaN."""
    if np.ma.is_masked(result):
        return result.astype(dtype).filled(np.nan)[()] if dtype.kind in "fc" else result
    stored = np.empty(np.shape(result), dtype)
    stored[...] = result
    return stored[()]


def name_of(function: Callable[..., Any]) -> str:
    """For messages."""
    function = getattr(function, "func", function)
    return getattr(function, "__name__", type(function).__name__)


def as_results(returned: Any, count: int) -> tuple[np.ndarray, ...]:
    results = (returned,) if count == 1 else tuple(returned)
    if len(results) != count:
        raise ValueError(f"the function returned {len(results)} results, not {count}")
    results = tuple(x.compute() if hasattr(type(x), "__dask_graph__") else x for x in results)
    if any(type(x) is not np.ndarray and np.ma.is_masked(x) for x in results):
        raise TypeError("a mask would be lost on the mesh; return result.filled(np.nan) instead")
    return tuple(map(np.asarray, results))
