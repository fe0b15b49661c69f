"""Users' own functions, as they were when the operation was called."""

import contextlib
import itertools
import pickle
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal, Self

import numpy as np

from skerry.ops import shipping
from skerry.plan.kernel import ShapeDtype

# How a result may become the dtype that was expected of it. Floats and times are rounded only to a
# dtype that the user "stated". One that a trial suggested must keep the "same values", as integers
# always must. "safe" goes by the dtypes alone.
Casting = Literal["stated", "same values", "safe"]


@dataclass(frozen=True)
class Captured:
    """A pickled function. A worker loads it inside a kernel, so that one it cannot import is a
    fault on the result, like one that raises, and the mesh carries on."""

    name: str
    blob: bytes = field(repr=False)

    @property
    def __name__(self) -> str:
        return self.name

    @classmethod
    def of(cls, function: Callable[..., Any], name: str | None = None) -> Self:
        name = name or name_of(function)
        try:
            blob, generators = shipping.dumps(function)
        except Exception as error:
            raise TypeError(
                f"{name} cannot be sent to the workers, because it cannot be pickled: {error}"
            ) from None
        # The driver calls the original. Unpickling here would put copies, with frozen globals, in
        # place of the methods of the user's own classes.
        # Calls of one function share its bytes, so that a batch carries them once.
        captured = cls(name, earlier.blob if (earlier := _latest.get(blob)) else blob)
        _latest[captured.blob] = captured
        vars(captured)["_loaded"] = function, generators, None
        return captured

    def __call__(self, *operands: Any) -> Any:
        function, _, surroundings = self._loaded
        if surroundings:
            surroundings.enter()
        try:
            return function(*operands)
        except SystemExit as error:  # which would end the worker
            raise RuntimeError(f"{self.name} raised {error!r}") from None

    def __reduce__(self) -> Any:
        return type(self), (self.name, self.blob)

    @cached_property
    def _loaded(self) -> tuple[Callable[..., Any], Sequence[Any], shipping.Surroundings | None]:
        return shipping.loads(self.blob)

    @contextlib.contextmanager
    def refusing_draws(self) -> Iterator[None]:
        """Every worker has a copy of the function's random generators, and of NumPy's global one,
        so each would draw the same numbers. Merely holding a generator is harmless."""

        def states() -> bytes:
            return pickle.dumps((self._loaded[1], np.random.get_state(legacy=False)))

        before = states()
        yield
        if states() != before:
            raise ValueError(
                f"{self.name} draws from a random generator that was made outside it, so every "
                f"worker would draw the same numbers. Pass it an array from sk.random, or an array "
                f"of seeds from which it makes its own generators"
            )


_latest: weakref.WeakValueDictionary[bytes, Captured] = weakref.WeakValueDictionary()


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
        with self.function.refusing_draws():
            return self.checked(self.function(*self.typed(blocks)))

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
                    f"make it return one dtype throughout, or state the dtype"
                )
            result = result.astype(dtype)
        return result.view(np.int64) if dtype.kind in "mM" else result


def _may_cast(result: np.ndarray, dtype: np.dtype, casting: Casting) -> bool:
    is_time = dtype.kind in "mM"
    if is_time != (result.dtype.kind in "mM") or not np.can_cast(result.dtype, dtype, "same_kind"):
        return False
    if not is_time and np.can_cast(result.dtype, dtype):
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

    def __call__(self, *blocks: np.ndarray) -> tuple[np.ndarray, ...]:
        with self.function.function.refusing_draws():
            return self._loop(self.function.typed(blocks))

    def _loop(self, blocks: Sequence[np.ndarray]) -> tuple[np.ndarray, ...]:
        splits = [(x, x.ndim - core) for x, core in zip(blocks, self.cores, strict=True)]
        places = np.broadcast_shapes(*(x.shape[:d] for x, d in splits))
        whole = [(np.broadcast_to(x, places + x.shape[d:]), x.ndim - d) for x, d in splits]
        outs = tuple(np.empty(places + wanted.shape, wanted.dtype) for wanted in self.wanted)
        function, (dtype, *more) = self.function.function, self.function.dtypes
        scalar = None if more or dtype.kind in "mM" else dtype.type
        for place in itertools.product(*map(range, places)):
            # A scalar cannot be written to, and checking costs more than a small function does.
            returned = function(*[x[place].copy() if core else x[place] for x, core in whole])
            if type(returned) is scalar:
                outs[0][place] = returned
                continue
            for out, result in zip(outs, self.function.checked(returned), strict=True):
                if result.ndim and result.shape != (shape := out.shape[len(places) :]):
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
        cast = tuple(np.asarray(x).astype(dtype)[()] for x, dtype in pairs)
        return cast if several else cast[0]


def name_of(function: Callable[..., Any]) -> str:
    """For messages."""
    function = getattr(function, "func", function)
    return getattr(function, "__name__", type(function).__name__)


def as_results(returned: Any, count: int) -> tuple[np.ndarray, ...]:
    results = (returned,) if count == 1 else tuple(returned)
    if len(results) != count:
        raise ValueError(f"the function returned {len(results)} results, not {count}")
    if any(type(x) is not np.ndarray and np.ma.is_masked(x) for x in results):
        raise TypeError("a mask would be lost on the mesh; return result.filled(np.nan) instead")
    return tuple(map(np.asarray, results))
