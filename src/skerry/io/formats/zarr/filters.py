"""zarr casts what it is given, and some of its filters narrow that again. Either may wrap it."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.io.formats.writing.narrowing import RangeCheck, check_fits, pieces_of


@dataclass(frozen=True)
class Guarded:
    """A Zarr array for another library to write to, through `assign`."""

    array: Any

    def __setitem__(self, key: Any, values: Any) -> None:
        assign(self.array, key, values)


def has_filters(target: Any) -> bool:
    return hasattr(target, "store_path") and target.dtype.kind in "iuf" and bool(target.filters)


def assign(array: Any, key: Any, values: Any) -> None:
    """`array[key] = values`, for slices. It raises `ValueError` if any would be lost."""
    check_fits(values, array.dtype, repr(array.name))
    may_not_add_up = False
    for name, given in _filters_of(array):
        stored, is_packed = given.get("astype") or given.get("encode_dtype"), "scale" in given
        if name == "delta":
            dtype = np.dtype(given.get("dtype", array.dtype))
            may_not_add_up |= dtype.kind == "f" or dtype != (stored or dtype)
        elif stored and name in ("fixedscaleoffset", "astype", "quantize"):
            check = RangeCheck(np.dtype(stored), f"through {name}, {array.name!r}", is_packed)
            for piece in pieces_of(values):
                with np.errstate(all="ignore"):
                    check((piece - given["offset"]) * given["scale"] if is_packed else piece)
    if may_not_add_up and array.ndim:
        _assign_differences(array, key, values)
    else:
        array[key] = values


def _filters_of(array: Any) -> Iterator[tuple[str, Any]]:
    for codec in array.filters if has_filters(array) else ():
        named = codec.get_config() if array.metadata.zarr_format == 2 else codec.to_dict()
        name = named.get("id") or named["name"]
        yield name.removeprefix("numcodecs."), named.get("configuration", named)


def _assign_differences(array: Any, key: Any, values: Any) -> None:
    """A `Delta` filter makes each element depend on all before it in its chunk, even on padding. So
    whole chunks are read back, and compared with what the other filters alone would give."""
    import zarr

    sides = [slice(None)] * array.ndim if key is ... else key
    window = [range(size)[side] for size, side in zip(array.shape, sides, strict=True)]
    if not all(window):
        return
    box = tuple(slice(x[0] // n * n, (x[-1] // n + 1) * n) for x, n in zip(window, array.chunks))
    within = tuple(slice(x.start - s.start, x.stop - s.start, x.step) for x, s in zip(window, box))
    (meant := array[box])[within] = values
    named = list(_filters_of(array))
    if others := [x for x, (name, _) in zip(array.filters, named, strict=True) if name != "delta"]:
        how = {"filters": others, "compressors": None, "zarr_format": array.metadata.zarr_format}
        meant = zarr.create_array({}, data=meant, fill_value=array.fill_value, **how)[...]
    array[key] = values
    types = (x.get("astype") or x.get("dtype") for name, x in named if name == "delta")
    is_rounded = all(np.dtype(x or array.dtype).kind == "f" for x in types)
    found = array[box]
    for lost in meant[np.isfinite(found) != np.isfinite(meant) if is_rounded else found != meant]:
        raise ValueError(
            f"the Delta filter of {array.name!r} cannot hold {lost} beside its neighbours. Write "
            f"the array anew, with a wider astype or without that filter"
        )
