"""The array type. The methods that call the namespace's functions are in `methods`."""

from __future__ import annotations

import dis
import importlib
import operator
import re
import sys
import traceback
import warnings
from collections.abc import Hashable, ItemsView, Iterator, KeysView, Sequence, ValuesView
from types import FrameType, ModuleType
from typing import TYPE_CHECKING, Any, NoReturn

import numpy as np
from numpy.typing import DTypeLike

from skerry.api import catching, copies, float_warnings, forms, tracebacks
from skerry.api import chunks as labels
from skerry.api.calls import operands_of, operation, value_of
from skerry.api.chunks import chunks_of
from skerry.api.handle import Handle
from skerry.api.wrappers import PLAIN, refuse_masks
from skerry.driver import operations, powers
from skerry.driver.data import transfers
from skerry.driver.mesh import Mesh
from skerry.driver.program.graph import Value
from skerry.driver.program.program import running
from skerry.errors import PlanError
from skerry.layout import Placement
from skerry.plan.operation import Rule
from skerry.system.catching import insist, keep_from_compiled_code
from skerry.units import MiB, format_bytes

if TYPE_CHECKING:
    from skerry.api.methods import Methods
else:

    class Methods:
        __slots__ = ()


_IMPLICIT_READ = 64 * MiB
# The warning gives only the type's name, and Dask's and JAX's arrays are called `Array` too.
TYPE_NAME = "skerry.Array"
_WARNING = f"you are shuffling a '{TYPE_NAME}' object"
_FILTER = "error", re.compile(_WARNING, re.IGNORECASE), UserWarning, None, 0


class Array(Handle, Methods):
    """An array that lies on a mesh. Its shape, dtype and placements are known at once; its
    elements are computed in the background, and waited for only when they are read."""

    # Its dtype with metadata, and its chunks. Each is unset unless it was asked for.
    __slots__ = ("_annotated", "_labels")
    _annotated: np.dtype
    __hash__ = None  # type: ignore[assignment]

    @property
    def shape(self) -> tuple[int, ...]:
        """Known at once, without waiting for the workers."""
        return self._spec.layout.shape

    @property
    def dtype(self) -> np.dtype:
        own: np.dtype | None = getattr(self, "_annotated", None)
        if own is None:
            return self._spec.dtype
        return own if own.isnative or running.program is None else own.newbyteorder("=")

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return self._spec.layout.size

    @property
    def itemsize(self) -> int:
        return self.dtype.itemsize

    @property
    def nbytes(self) -> int:
        """The size of the whole array, counting each element once."""
        return self._spec.nbytes

    @property
    def chunks(self) -> tuple[tuple[int, ...], ...]:
        """The chunks that were asked for, in Dask's form, or else one chunk. They are only labels,
        for `map_blocks`, `to_zarr` and other packages. `placements` tells where elements lie."""
        return chunks_of(self)

    @property
    def chunksize(self) -> tuple[int, ...]:
        """The shape of the largest chunk."""
        return tuple(map(max, self.chunks))

    @property
    def numblocks(self) -> tuple[int, ...]:
        """The number of chunks along each dimension."""
        return tuple(map(len, self.chunks))

    def compute(self, **ignored: Any) -> Any:
        """Dask's name for `to_numpy`."""
        return self.to_numpy()[()]

    def to_dask_array(self) -> Any:
        """Dask calls this on what its functions are given. It refuses, as Dask would gather it."""
        raise TypeError(
            "one of Dask's functions was given an array on a mesh. Call sk.compat.enable() first, "
            "or use the sk function of that name"
        )

    @property
    def mesh(self) -> Mesh:
        """The mesh that it lies on. `device` is the same."""
        return self._program.owner

    device = mesh

    @property
    def placements(self) -> tuple[Placement, ...]:
        """One for each mesh axis."""
        return self._spec.layout.placements if self._value else self._refreshed_placements()

    @operation
    def _refreshed_placements(self) -> tuple[Placement, ...]:
        return self._get().layout.placements

    @operation
    def to_numpy(self) -> np.ndarray:
        """Wait for the elements and read them. Refuses what the driver cannot hold."""
        elements = transfers.download(self._get())
        if (own := getattr(self, "_annotated", None)) is None:
            return elements
        return elements.astype(own, copy=False).view(own)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> np.ndarray:
        try:
            return self._read_unasked(dtype, copy)
        except Exception as error:
            _keep_from_numpys_comparisons(error)
            raise

    def _read_unasked(self, dtype: DTypeLike | None, copy: bool | None) -> np.ndarray:
        if copy is False:
            raise ValueError("an array on a mesh cannot become a NumPy array without a copy")
        if caller().f_code.co_qualname == "_spbase._matmul_dispatch":
            return np.array(None)  # by which SciPy knows to leave `weights @ x` to us
        if self.nbytes > _IMPLICIT_READ:
            raise PlanError(
                f"something tried to turn an array of {format_bytes(self.nbytes)} into a NumPy "
                f"array, and the limit for that is {format_bytes(_IMPLICIT_READ)}. Use the sk "
                f"function instead, or skerry.scipy's. If there is none, run it on the workers "
                f"with sk.apply_gufunc or sk.map_overlap, or call to_numpy() to gather it on "
                f"purpose. If it was a package that expects Dask's arrays, call "
                f"sk.compat.enable() first"
            )
        if dtype is not None and self._is_scalar and _is_assigning(caller()):
            refuse_overflow(self, np.dtype(dtype))
        if self.dtype.kind in "mM" and np.dtype(dtype).kind == "O" and is_called_by("pandas"):
            return np.array([*self.to_numpy().flat], object).reshape(self.shape)  # not integers
        # scikit-learn promises to write only to NumPy's arrays, and its Cython needs them writable.
        return self._as_numpy(dtype, copy or is_called_by("sklearn"))

    def _as_numpy(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> np.ndarray:
        # In any other order than NumPy's, a caller who asks for that would get a writable copy.
        is_fortrans = self.ndim > 1 and self._is_contiguous("F")
        elements = np.asarray(self.to_numpy(), dtype, "F" if is_fortrans else "K")
        if not copy and elements.dtype == self.dtype and not self._is_scalar:
            copies.protect(elements, getattr(self, "ticks", self))
        return elements

    @property
    def _numba_type_(self) -> NoReturn:
        """Numba asks each argument for this, and its own error would not say what to do."""
        if not is_called_by("numba"):
            raise AttributeError("_numba_type_")
        raise TypeError(
            "a function compiled by Numba was given an array on a mesh. Run it on the workers with "
            "sk.apply_gufunc, or pass to_numpy(). For datashader, call sk.compat.enable() first"
        )

    def __array_namespace__(self, *, api_version: str | None = None) -> ModuleType:
        if api_version not in (None, "2021.12", "2022.12", "2023.12", "2024.12"):
            raise ValueError(f"version {api_version!r} of the Array API standard is not supported")
        return importlib.import_module("skerry")

    def __dlpack__(
        self,
        *,
        stream: None = None,
        max_version: Any = None,
        dl_device: Any = None,
        copy: bool | None = None,
    ) -> Any:
        """A copy in the driver's memory, within the limit on implicit conversion."""
        if copy is False:
            raise BufferError("an array on a mesh cannot be exported without a copy")
        can_be_read_only = max_version is not None and max_version >= (1, 0)
        elements = np.array(self, copy=copy if can_be_read_only else True)
        return elements.__dlpack__(stream=stream, max_version=max_version, dl_device=dl_device)

    def __dlpack_device__(self) -> tuple[int, int]:
        return np.empty(0).__dlpack_device__()

    def tolist(self) -> Any:
        """Wait for the elements, up to 64 MiB of them, and read them as nested lists."""
        return np.asarray(self).tolist()

    def fill(self, value: Any) -> None:
        """Set every element."""
        self[...] = value

    def flatten(self, order: str = "C") -> Array:
        """A copy with one dimension."""
        return self.ravel(order).copy()

    def __contains__(self, value: Any) -> bool:
        return bool((self == value).any())

    def __round__(self, ndigits: int | None = None) -> Any:
        number: Any = self.item()  # NumPy's floats round by another rule than Python's
        return round(number if self.dtype == bool else self.dtype.type(number), ndigits)

    def __trunc__(self) -> int:
        return int(self)

    def item(self, *index: Any) -> Any:
        """Wait for the only element, or the one at `index`, and read it as a Python scalar."""
        if index:
            key = index[0] if len(index) == 1 else index
            return (self[key] if isinstance(key, tuple) else self.flat[key]).item()
        if self.size != 1:
            raise ValueError("can only convert an array of size 1 to a Python scalar")
        return self.to_numpy().item()

    def _scalar(self, as_double: bool = False) -> np.ndarray:
        if self.ndim:
            raise TypeError("only 0-dimensional arrays can be converted to Python scalars")
        try:
            return _unrounded(self.to_numpy()) if as_double else self.to_numpy()
        except BaseException as error:
            _keep_from_numpys_conversions(error)
            raise

    def __bool__(self) -> bool:
        if self.size != 1:
            raise ValueError(
                f"the truth value of {self.size} elements is ambiguous; use any() or all()"
            )
        try:
            return bool(self.item())
        except BaseException as error:
            if isinstance(error, (TypeError, AttributeError)):
                _keep_from_xarrays_comparisons(error)
            _keep_from_numpys_conversions(error)
            raise

    def __int__(self) -> int:
        return int(self._scalar())

    def __float__(self) -> float:
        return float(self._scalar(as_double=True))

    def __complex__(self) -> complex:
        return complex(self._scalar(as_double=True))

    def __index__(self) -> int:
        if self.dtype.kind not in "iu":
            raise TypeError("only integer scalar arrays can be converted to a scalar index")
        return operator.index(self._scalar())

    def __format__(self, spec: str) -> str:
        # Pint puts this text in the AttributeError of every `hasattr`, which must not wait.
        is_for_error = caller().f_code.co_name == "__getattr__"
        return repr(self) if is_for_error else forms.array_values(self, spec)

    def __str__(self) -> str:
        """A small array is waited for, and gives NumPy's text. Any other gives its `repr`."""
        return forms.array_values(self)

    def _repr_pretty_(self, printer: Any, cycle: bool) -> None:
        printer.text(forms.array_text(self, with_values=True))

    def __repr__(self) -> str:
        return forms.array_text(self, names=_names_in_xarray(self))

    def _repr_html_(self) -> str:
        # xarray asks this of every variable in a dataset, whose summary must not wait for them.
        for_xarray = is_called_by("xarray")
        return forms.array_html(self, not for_xarray, _names_in_xarray(self))

    def _repr_inline_(self, max_width: int) -> str:
        return forms.array_inline(self, max_width)

    def __len__(self) -> int:
        if not self.ndim:
            raise TypeError("len() of unsized object")
        _refuse_numpys_shuffle()
        return self.shape[0]

    def __iter__(self) -> Iterator[Array]:
        if self.ndim == 1 and is_called_by("pandas"):  # Its `isin` misses what it cannot hash.
            return (x for array in [self] for x in np.asarray(array))  # read only once it is used
        return map(self.__getitem__, range(len(self)))

    def __copy__(self) -> Array:
        return self.copy("K")

    def __deepcopy__(self, _: object) -> Array:
        return self.copy("K")


Array.__name__ = TYPE_NAME
PLAIN.add(Array)

if TYPE_CHECKING:

    class Loaded(Array):
        """An array or a dict of them, as the file decides. A union would reject uses of either."""

        def keys(self) -> KeysView[str]: ...
        def values(self) -> ValuesView[Array]: ...
        def items(self) -> ItemsView[str, Array]: ...
        def __iter__(self) -> Iterator[Any]: ...

else:
    Loaded = Array | dict[str, Array]


def as_array(x: Any) -> Array:
    """An operand as one of our arrays. Only inside an @operation."""
    if isinstance(x, Array):
        return x
    refuse_masks([x])
    return Array(value_of(x))


def by_rule(rule: Rule, operands: Sequence[Any], *params: Hashable, arguments: Any = ()) -> Array:
    """The only result of a rule; see `operations.apply`. Only inside an @operation."""
    values = [value_of(x) for x in operands]
    return Array(operations.apply(rule, values, *params, arguments=arguments)[0])


def by_element(function: Any, *operands: Any) -> Array:
    """An elementwise function of arrays and scalars. Only inside an @operation."""
    values = operands_of(operands)
    if function is np.power and powers.is_product(*values):
        return float_warnings.checked(Array(powers.product(*values)), function, values)
    result = Array(operations.elementwise(function, values))
    is_power_of_integers = function is np.power and result.dtype.kind == "i"
    may_be_negative = is_power_of_integers and (isinstance(values[1], Value) or values[1] < 0)
    if may_be_negative and catching.is_caught(ValueError):
        catching.raise_now(Array(operations.elementwise(function, values)))
    return float_warnings.checked(result, function, values)


def with_chunks(value: Value, operands: Sequence[Any], inputs: Any, output: Any) -> Array:
    """A result whose dimensions inherit the chunks of the operands' that have the same labels."""
    if not labels.in_use:
        return Array(value)
    return labels.set_labels(Array(value), labels.labelled(value.shape, operands, inputs, output))


def batch_result(value: Value, operands: Sequence[Any], cores: Sequence[int], own: int) -> Array:
    """A result of a function of each operand's last `cores` dimensions. Its batch inherits the
    operands' chunks. If they have any, its last `own` dimensions are one chunk each, as in Dask;
    but not if a core dimension was in several, as one chunk might then be too large to write."""
    if not (labels.in_use and any(getattr(x, "_labels", None) for x in operands)):
        return Array(value)
    batches = [range(core - np.ndim(x), 0) for x, core in zip(operands, cores, strict=True)]
    count = len(value.shape) - own
    batch = labels.labelled(value.shape[:count], operands, batches, range(-count, 0))
    asked = [cut for x, core in zip(operands, cores) for cut in labels.labels_of(x)[::-1][:core]]
    is_whole = all(len(cut or ()) < 2 for cut in asked)
    rest = [labels.derived([n], *asked) if is_whole else None for n in value.shape[count:]]
    return labels.set_labels(Array(value), [*batch, *rest])


@operation
def _refuse_overflow(scalar: Array, dtype: np.dtype) -> None:
    if scalar.mesh.dry_run:
        transfers.raise_errors_of([scalar._get()])  # the batch ends here in a real run
    else:
        np.empty(1, dtype)[:] = scalar.to_numpy()[()]


def refuse_overflow(new: Any, dtype: np.dtype) -> None:
    """NumPy raises if it stores a scalar that does not fit a signed integer, though it casts an
    array. So one of ours that might not fit is read first, and its target is left as it was."""
    if isinstance(new, np.generic) and dtype.kind == "i":
        np.empty(1, dtype)[:] = new
    is_scalar = isinstance(new, Array) and new._is_scalar
    if is_scalar and dtype.kind == "i" and not np.can_cast(new.dtype, dtype):
        _refuse_overflow(new, dtype)


def _unrounded(scalar: np.ndarray) -> np.ndarray:
    """`scalar`, unless it is a long double that a double cannot hold. NumPy stores our scalars by
    `float` and `complex`, even into an array of long doubles, and those cannot tell who asks."""
    parts = (scalar.real, scalar.imag) if scalar.dtype.char in "gG" else ()
    if any(float(x) != x and not np.isnan(x) for x in parts):
        raise TypeError(
            "this long double would be rounded to a double. Use x.to_numpy() to keep every bit, or "
            "x.astype(float) or x.astype(complex) to round it on purpose"
        )
    return scalar


def _is_assigning(frame: FrameType) -> bool:
    """Whether it is running `target[key] = ...`, which NumPy does not tell from a cast."""
    return dis.opname[frame.f_code.co_code[frame.f_lasti]] in ("STORE_SUBSCR", "STORE_SLICE")


def read_number(x: Any) -> Any:
    """An argument that the driver must know, which is waited for if it is on the mesh."""
    return x.to_numpy()[()] if isinstance(x, Array) else x


def caller() -> FrameType:
    """The nearest frame that is not one of ours."""
    frame = sys._getframe(1)
    while frame.f_back and frame.f_globals.get("__name__", "").startswith("skerry."):
        frame = frame.f_back
    return frame


def is_called_by(package: str) -> bool:
    name: str = caller().f_globals.get("__name__", "")
    return name.startswith(f"{package}.")


def _names_in_xarray(x: Array) -> tuple[str, ...]:
    """The dimensions' names, if it is xarray that shows `x`. It has no way to pass them."""
    frame = caller()
    is_shown = frame.f_code.co_name.startswith("short_data_repr")
    names = getattr(frame.f_locals.get("array"), "dims", ()) if is_shown else ()
    return tuple(map(str, names)) if len(names) == x.ndim else ()


def _keep_from_numpys_conversions(error: BaseException) -> None:
    frame = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__") in (__name__, tracebacks.__name__):
        frame = frame.f_back
    keep_from_compiled_code(error, frame)


def _keep_from_numpys_comparisons(error: Exception) -> None:
    """These two answer False for whatever cannot be read. They meet our arrays within others."""
    frame = caller()
    if frame.f_code.co_name in ("array_equal", "array_equiv") and is_called_by("numpy"):
        insist(error, [frame])


def _keep_from_xarrays_comparisons(error: Exception) -> None:
    """`equals` and its like answer False for these two kinds of error, at several levels."""
    for frame, _ in traceback.walk_stack(caller()):
        is_xarrays = frame.f_globals.get("__name__") == "xarray.core.variable"
        if is_xarrays and frame.f_code.co_qualname == "Variable.equals":
            raise RuntimeError(f"an array that was being compared has failed: {error!r}") from error


def _refuse_numpys_shuffle() -> None:
    """NumPy's `shuffle` swaps rows through views, and so would lose some. No protocol passes it on
    to us. But it asks for the length and then warns, before it writes, and a warning can be made an
    error. The filter must be the first, as a script may have silenced every warning since."""
    if list(warnings.filters[:1]) != [_FILTER]:
        warnings.filterwarnings("error", _WARNING, UserWarning)
