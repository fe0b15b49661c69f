"""Users' own functions, as they were when the operation was called."""

import contextlib
import io
import itertools
import pickle
import pkgutil
import random
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Self

import cloudpickle
import numpy as np

from skerry.plan.kernel import ShapeDtype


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
        name = name or getattr(function, "__name__", type(function).__name__)
        try:
            pickler = _Pickler(file := io.BytesIO())
            pickler.dump(function)
            pickler.dump(tuple(pickler.generators))  # by reference to those within the function
            found = cls(name, file.getvalue())
        except Exception as error:
            raise TypeError(
                f"{name} cannot be sent to the workers, because it cannot be pickled: {error}"
            ) from None
        # The driver calls the original. Unpickling here would put copies, with frozen globals, in
        # place of the methods of the user's own classes.
        vars(found)["_loaded"] = function, pickler.generators
        return found

    def __call__(self, *operands: Any) -> Any:
        try:
            return self._loaded[0](*operands)
        except SystemExit as error:  # which would end the worker
            raise RuntimeError(f"{self.name} raised {error!r}") from None

    def __reduce__(self) -> Any:
        return type(self), (self.name, self.blob)

    @cached_property
    def _loaded(self) -> tuple[Callable[..., Any], Sequence[Any]]:
        unpickler = pickle.Unpickler(io.BytesIO(self.blob))
        return unpickler.load(), unpickler.load()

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


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.generators: list[Any] = []

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, (np.random.BitGenerator, random.Random)):
            self.generators.append(obj)
        if type(obj).__module__.startswith("numba.") and (name := _imported_as(obj)):
            # Numba would compile it again, and a copy of a cached generalised ufunc crashes.
            return pkgutil.resolve_name, (name,)
        return super().reducer_override(obj)


def _imported_as(function: Any) -> str | None:
    module, name = getattr(function, "__module__", "__main__"), getattr(function, "__name__", "")
    by_value = module == "__main__" or module in cloudpickle.list_registry_pickle_by_value()
    known = not by_value and getattr(sys.modules.get(module), name, None) is function
    return f"{module}:{name}" if known else None


@dataclass(frozen=True)
class Guarded:
    """Gives a user's function copies, which it may write to, and checks its results' dtypes."""

    function: Captured
    dtypes: tuple[np.dtype, ...]

    def __call__(self, *blocks: np.ndarray) -> tuple[np.ndarray, ...]:
        with self.function.refusing_draws():
            return self.checked(self.function(*(block.copy() for block in blocks)))

    def checked(self, found: Any) -> tuple[np.ndarray, ...]:
        results = as_results(found, len(self.dtypes))
        for result, dtype in zip(results, self.dtypes, strict=True):
            if not np.can_cast(result.dtype, dtype, "same_kind"):
                raise TypeError(
                    f"{self.function.__name__} returned {result.dtype} where {dtype} was expected; "
                    f"make it return one dtype throughout, or state the dtype"
                )
        return results


@dataclass(frozen=True)
class Looped:
    """Calls a function of `cores` dimensions at each place in the others. `np.vectorize` would cast
    a block's results to the dtype of its first, so one `return 0` could truncate all the rest."""

    function: Guarded
    cores: tuple[int, ...]
    wanted: tuple[ShapeDtype, ...]

    def __call__(self, *blocks: np.ndarray) -> tuple[np.ndarray, ...]:
        with self.function.function.refusing_draws():
            return self._loop(blocks)

    def _loop(self, blocks: Sequence[np.ndarray]) -> tuple[np.ndarray, ...]:
        splits = [(x, x.ndim - core) for x, core in zip(blocks, self.cores, strict=True)]
        places = np.broadcast_shapes(*(x.shape[:d] for x, d in splits))
        whole = [(np.broadcast_to(x, places + x.shape[d:]), x.ndim - d) for x, d in splits]
        outs = tuple(np.empty(places + own.shape, own.dtype) for own in self.wanted)
        function, (only, *more) = self.function.function, self.wanted
        for place in itertools.product(*map(range, places)):
            # A scalar cannot be written to, and checking costs more than a small function does.
            found = function(*[x[place].copy() if core else x[place] for x, core in whole])
            if not more and type(found) is only.dtype.type:
                outs[0][place] = found
                continue
            for out, result in zip(outs, self.function.checked(found), strict=True):
                if result.ndim and result.shape != (shape := out.shape[len(places) :]):
                    raise ValueError(f"{function.name} returned shape {result.shape}, not {shape}")
                out[place] = result
        return outs


def as_results(found: Any, count: int) -> tuple[np.ndarray, ...]:
    results = (found,) if count == 1 else tuple(found)
    if len(results) != count:
        raise ValueError(f"the function returned {len(results)} results, not {count}")
    if any(type(x) is not np.ndarray and np.ma.is_masked(x) for x in results):
        raise TypeError("a mask would be lost on the mesh; return result.filled(np.nan) instead")
    return tuple(map(np.asarray, results))
