"""The array type. Its methods are thin: the work is in the namespace's functions."""

from __future__ import annotations

import importlib
import operator
import sys
from collections.abc import Iterator, Sequence
from types import ModuleType
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from skerry.api.calls import operation, value_of
from skerry.api.chunks import chunks_of
from skerry.api.handle import Handle
from skerry.api.methods import OPERANDS, equality, find, method, operators, unless_repeating
from skerry.api.shuffling import TYPE_NAME, refuse_numpys_shuffle
from skerry.api.wrappers import PLAIN, is_wrapper
from skerry.driver.data import transfers
from skerry.driver.mesh import Mesh
from skerry.errors import PlanError
from skerry.layout import Placement
from skerry.units import MiB, format_bytes

_IMPLICIT_READ = 64 * MiB


class Array(Handle):
    """An array that lies on a mesh. Its shape, dtype and placements are known at once; its
    elements are computed in the background, and waited for only when they are read."""

    __slots__ = ("_labels",)  # its chunks; unset unless some were asked for
    __hash__ = None  # type: ignore[assignment]

    @property
    def shape(self) -> tuple[int, ...]:
        """Known at once, without waiting for the workers."""
        return self._spec.layout.shape

    @property
    def dtype(self) -> np.dtype:
        return self._spec.dtype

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

    def map_blocks(self, func: Any, *args: Any, **kwargs: Any) -> Array:
        """The same as `sk.map_blocks(func, self, ...)`."""
        return find("map_blocks")(func, self, *args, **kwargs)

    def compute(self, **ignored: Any) -> Any:
        """Dask's name for `to_numpy`."""
        return self.to_numpy()[()]

    def persist(self, **ignored: Any) -> Array:
        """Wait until the workers hold the elements, reading them from their file if need be."""
        return find("files.persist")(self)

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

    def redistribute(self, placements: Sequence[Placement], *, donate: bool = False) -> Array:
        """The same elements, evenly cut, under `placements`. `donate=True` gives this one up."""
        return find("placing.redistribute")(self, placements, donate)

    @operation
    def to_numpy(self) -> np.ndarray:
        """Wait for the elements and read them. Refuses what the driver cannot hold."""
        return transfers.download(self._get())

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> np.ndarray:
        if copy is False:
            raise ValueError("an array on a mesh cannot become a NumPy array without a copy")
        if self.nbytes > _IMPLICIT_READ:
            raise PlanError(
                f"something tried to turn an array of {format_bytes(self.nbytes)} into a NumPy "
                f"array, and the limit for that is {format_bytes(_IMPLICIT_READ)}. Use the sk "
                f"function instead, or call to_numpy() to gather it on purpose"
            )
        found = np.asarray(self.to_numpy(), dtype)
        # Where NumPy would share memory, a write to this copy would be lost, so it must raise.
        if not copy and found.dtype == self.dtype and not self._is_scalar:
            found.flags.writeable = False
        return found

    def __array_namespace__(self, *, api_version: str | None = None) -> ModuleType:
        if api_version not in (None, "2021.12", "2022.12", "2023.12", "2024.12"):
            raise ValueError(f"version {api_version!r} of the Array API standard is not supported")
        return importlib.import_module("skerry")

    def __array_ufunc__(self, ufunc: np.ufunc, how: str, *inputs: Any, **kwargs: Any) -> Any:
        operands = inputs[::2] if how == "at" else inputs  # the key may be a slice
        if not all(isinstance(x, OPERANDS) and not is_wrapper(type(x)) for x in operands):
            return NotImplemented
        return find("protocols.array_ufunc")(ufunc, how, inputs, kwargs)

    def __array_function__(
        self, func: Any, types: Sequence[type], args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> Any:
        if not all(issubclass(own, (Array, np.ndarray)) and not is_wrapper(own) for own in types):
            return NotImplemented
        return find("protocols.array_function")(func, args, kwargs)

    def to_device(self, device: Mesh, /, *, stream: None = None) -> Array:
        """For the Array API. It accepts only this array's own mesh."""
        if stream is not None:
            raise ValueError("a mesh has no streams; leave out stream=")
        return find("asarray")(self, device=device)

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
        found = np.array(self, copy=copy if can_be_read_only else True)
        return found.__dlpack__(stream=stream, max_version=max_version, dl_device=dl_device)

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
        return self.reshape(-1, order=order, copy=True)

    def __contains__(self, value: Any) -> bool:
        return bool((self == value).any())

    def __round__(self, ndigits: int | None = None) -> Any:
        return round(self.item(), ndigits)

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

    def _scalar(self) -> np.ndarray:
        if self.ndim:
            raise TypeError("only 0-dimensional arrays can be converted to Python scalars")
        return self.to_numpy()

    def __bool__(self) -> bool:
        if self.size != 1:
            raise ValueError(
                f"the truth value of {self.size} elements is ambiguous; use any() or all()"
            )
        return bool(self.item())

    def __int__(self) -> int:
        return int(self._scalar())

    def __float__(self) -> float:
        return float(self._scalar())

    def __complex__(self) -> complex:
        return complex(self._scalar())

    def __index__(self) -> int:
        if self.dtype.kind not in "iu":
            raise TypeError("only integer scalar arrays can be converted to a scalar index")
        return operator.index(self._scalar())

    def __format__(self, spec: str) -> str:
        from skerry.tools import forms

        return forms.array_values(self, spec)

    def __str__(self) -> str:
        """A small array is waited for, and gives NumPy's text. Any other gives its `repr`."""
        from skerry.tools import forms

        return forms.array_values(self)

    def _repr_pretty_(self, printer: Any, cycle: bool) -> None:
        from skerry.tools import forms

        printer.text(forms.array_text(self, with_values=True))

    def __repr__(self) -> str:
        from skerry.tools import forms

        return forms.array_text(self)

    def _repr_html_(self) -> str:
        from skerry.tools import forms

        # xarray asks this of every variable in a dataset, whose summary must not wait for them.
        for_xarray = sys._getframe(1).f_globals.get("__name__", "").startswith("xarray.")
        return forms.array_html(self, with_values=not for_xarray)

    def _repr_inline_(self, max_width: int) -> str:
        from skerry.tools import forms

        return forms.array_inline(self, max_width)

    def __len__(self) -> int:
        if not self.ndim:
            raise TypeError("len() of unsized object")
        refuse_numpys_shuffle()
        return self.shape[0]

    def __iter__(self) -> Iterator[Array]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, key: Any) -> Array:
        return find("indexing.subscripts.get_item")(self, key)

    def __setitem__(self, key: Any, value: Any) -> None:
        find("indexing.subscripts.set_item")(self, key, value)

    def copy(self, order: str = "C") -> Array:
        """The same as `sk.copy(self)`."""
        return find("copy")(self, order)

    def __copy__(self) -> Array:
        return self.copy("K")

    def __deepcopy__(self, _: object) -> Array:
        return self.copy("K")

    def __reduce__(self) -> Any:
        raise TypeError("an array on a mesh cannot be pickled; use sk.save, or to_numpy()")

    def reshape(self, *shape: Any, order: str = "C", copy: bool | None = None) -> Array:
        """The same as `sk.reshape(self, shape)`."""
        return find("reshape")(self, shape[0] if len(shape) == 1 else shape, order, copy=copy)

    def transpose(self, *axes: Any) -> Array:
        """The same as `sk.transpose(self, axes)`."""
        together = len(axes) == 1 and not np.isscalar(axes[0])
        return find("transpose")(self, axes[0] if together else axes or None)

    def sort(self, axis: int = -1, kind: str | None = None, *, stable: bool | None = None) -> None:
        """Sort in place."""
        self[...] = find("sort")(self, operator.index(axis))

    def partition(self, kth: Any, axis: int = -1) -> None:
        """Partition in place."""
        self[...] = find("partition")(self, kth, operator.index(axis))

    def view(self, dtype: DTypeLike | None = None) -> Array:
        """The same elements, or their bits as another dtype of the same size."""
        return find("standard.elementwise.reinterpreted")(self, dtype)

    def astype(
        self,
        dtype: DTypeLike | None,
        order: str = "K",
        casting: Any = "unsafe",
        subok: bool = True,
        copy: bool = True,
    ) -> Array:
        """The same as `sk.astype(self, dtype)`, and `order` is as for `copy`."""
        found: Array = find("astype")(self, dtype, copy=copy, casting=casting)
        if order == "F":
            return find("ascontiguousarray")(found.T).T if found.ndim else found
        return find("ascontiguousarray")(found) if order == "C" and found.ndim else found

    def conj(self) -> Array:
        """The complex conjugate. As in NumPy, that of a real array is the array itself."""
        result: Array = find("conj")(self) if self.dtype.kind == "c" else self
        return result

    conjugate = conj

    def compress(self, condition: Any, axis: int | None = None) -> Array:
        """The same as `sk.compress(condition, self, axis)`."""
        return find("compress")(condition, self, axis)

    T = property(method("transpose"))
    mT = property(method("matrix_transpose"))
    real = property(method("real"), lambda self, new: self.real.fill(new))
    imag = property(method("imag"), lambda self, new: self.imag.fill(new))
    flat = property(
        lambda self: find("indexing.flat.Flat")(self),
        lambda self, new: self.flat.__setitem__(..., new),
    )

    all, any, sum, prod, min, max = map(method, ("all", "any", "sum", "prod", "min", "max"))
    mean, var, std, argmin, argmax = map(method, ("mean", "var", "std", "argmin", "argmax"))
    cumsum, cumprod, clip, round = map(method, ("cumsum", "cumprod", "clip", "round"))
    squeeze, ravel, rechunk = map(method, ("squeeze", "ravel", "rechunk"))

    take, put, repeat, nonzero = map(method, ("take", "put", "repeat", "nonzero"))
    argsort, argpartition, searchsorted = map(method, ("argsort", "argpartition", "searchsorted"))
    dot, swapaxes = map(method, ("dot", "swapaxes"))
    diagonal, trace, choose = map(method, ("diagonal", "trace", "choose"))

    __neg__, __pos__ = method("negative"), method("positive")
    __abs__, __invert__ = method("abs"), method("bitwise_invert")
    __add__, __radd__, __iadd__ = operators("add")
    __sub__, __rsub__, __isub__ = operators("subtract")
    __mul__, __rmul__, __imul__ = map(unless_repeating, operators("multiply"))
    __truediv__, __rtruediv__, __itruediv__ = operators("divide")
    __floordiv__, __rfloordiv__, __ifloordiv__ = operators("floor_divide")
    __mod__, __rmod__, __imod__ = operators("remainder")
    __divmod__, __rdivmod__, _ = operators("divmod")
    __pow__, __rpow__, __ipow__ = operators("standard.elementwise.power_operator")
    __matmul__, __rmatmul__, __imatmul__ = operators("matmul")
    __and__, __rand__, __iand__ = operators("bitwise_and")
    __or__, __ror__, __ior__ = operators("bitwise_or")
    __xor__, __rxor__, __ixor__ = operators("bitwise_xor")
    __lshift__, __rlshift__, __ilshift__ = operators("bitwise_left_shift")
    __rshift__, __rrshift__, __irshift__ = operators("bitwise_right_shift")
    __lt__, __gt__, _ = operators("less")
    __le__, __ge__, _ = operators("less_equal")
    __eq__ = equality("equal")  # type: ignore[assignment]
    __ne__ = equality("not_equal")  # type: ignore[assignment]
    del _


Array.__name__ = TYPE_NAME
PLAIN.add(Array)


def as_array(x: Any) -> Array:
    """An operand as one of our arrays. Only inside an @operation."""
    return x if isinstance(x, Array) else Array(value_of(x))
