"""zarr casts what it is given, and some of its filters narrow that again. Either may wrap it."""

import base64
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry.io.formats.narrowing import RangeCheck, check_fits, pieces_of

_SLACK = 1e-3  # of the largest value, by which those beside a gap may be rounded
_ROUNDING = "astype", "bitround", "fixedscaleoffset", "quantize"  # Each takes elements one by one.
_PART_OF_A_CHUNK = (
    "{!r} cannot be written in parts of a chunk, as its filters cannot store the fill value, {}, "
    "that stands for the rest. Write whole chunks, or give it a _FillValue that they keep"
)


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
    may_not_add_up, narrowing = False, []
    for name, given in _filters_of(array):
        dtype = np.dtype(given.get("dtype") or array.dtype)
        stored = np.dtype(given.get("astype") or given.get("encode_dtype") or dtype)
        if name == "delta":
            may_not_add_up |= dtype.kind == "f" or dtype != stored
        elif name in ("fixedscaleoffset", "astype", "quantize"):
            check = RangeCheck(stored, f"through {name}, {array.name!r}", "scale" in given)
            narrowing.append((check, given))
    if narrowing:
        _check_all(values, narrowing)
        try:
            _check_all(np.array(array.fill_value or 0, array.dtype), narrowing)
        except ValueError:  # The unwritten part of a chunk goes through the filters too.
            if array.ndim and (around := _with_rest_of_chunks(array, key, values)):
                try:
                    _check_all(around[1], narrowing)
                except ValueError as error:
                    message = _PART_OF_A_CHUNK.format(array.name, array.fill_value)
                    raise ValueError(message) from error
    if has_filters(array):
        _check_gaps(array, key, values)
    if may_not_add_up and array.ndim:
        _assign_differences(array, key, values)
    else:
        array[key] = values


def _with_rest_of_chunks(array: Any, key: Any, values: Any) -> tuple[Any, Any] | None:
    """The box of the chunks that an assignment touches, and what it is to hold."""
    sides = [slice(None)] * array.ndim if key is ... else key
    window = [range(size)[side] for size, side in zip(array.shape, sides, strict=True)]
    if not all(window):
        return None
    box = tuple(slice(x[0] // n * n, (x[-1] // n + 1) * n) for x, n in zip(window, array.chunks))
    within = tuple(slice(x.start - s.start, x.stop - s.start, x.step) for x, s in zip(window, box))
    (meant := array[box])[within] = values
    return box, meant


def _check_all(values: Any, narrowing: list[tuple[RangeCheck, Any]]) -> None:
    for piece in pieces_of(values):
        for check, given in narrowing:
            piece = _filtered(piece, check, given)


@np.errstate(all="ignore")
def _filtered(piece: np.ndarray, check: RangeCheck, given: Any) -> np.ndarray:
    """What one filter gives to the next. It scales in its own dtype, where integers may wrap."""
    if "scale" not in given:
        return check(piece).astype(check.stored)
    piece = piece.astype(given.get("dtype") or piece.dtype, copy=False)
    scaled = (piece - given["offset"]) * given["scale"]
    if piece.dtype.kind == "f":
        return np.rint(check(scaled)).astype(check.stored)
    meant = check((piece.astype(np.longdouble) - given["offset"]) * given["scale"])
    stored = np.around(scaled).astype(check.stored)
    for lost in piece[~np.isclose(stored, meant, rtol=1e-3, atol=1)]:
        raise ValueError(
            f"{check.label} cannot hold {lost}, which wraps in {piece.dtype} as it is scaled. Give "
            f"the filter floats for its offset and scale"
        )
    return stored


def _fills_of(array: Any) -> list[float]:
    """The numbers that stand for gaps. In Zarr 3, xarray keeps a float's bytes as text."""
    given = [array.fill_value, array.attrs.get("missing_value"), array.attrs.get("_FillValue")]
    with contextlib.suppress(TypeError, ValueError):
        given[-1] = np.frombuffer(base64.b64decode(given[-1]), "<f8")
    return [x for own in map(np.ravel, given) if own.dtype.kind in "iuf" for x in own if x]


@np.errstate(all="ignore")
def _check_gaps(array: Any, key: Any, values: Any) -> None:
    """A filter may round values, but not the number that stands for a gap."""
    rounding = [x for (name, _), x in zip(_filters_of(array), array.filters) if name in _ROUNDING]
    if not (rounding and (fills := np.array(_fills_of(array)).astype(array.dtype)).size):
        return
    meant, chunks = np.atleast_1d(np.asarray(values, array.dtype)), None
    changed = fills[np.isfinite(fills)]
    if (changed := changed[_through(rounding, array, changed) != changed]).size and array.ndim:
        if not (around := _with_rest_of_chunks(array, key, values)):
            return
        meant, chunks = around[1], array.chunks
    if (is_gap := np.isin(meant, changed)).any():
        found = _through(rounding, array, meant, chunks or meant.shape)
        for lost in meant[is_gap & (found != meant)]:
            raise ValueError(
                f"a filter of {array.name!r} changes its fill value, {lost}, so gaps, and any part "
                f"of a chunk that is not written, would be read back as numbers. Give it a "
                f"_FillValue that the filter keeps, as NaN is by one that stores floats"
            )


def _through(filters: list[Any], array: Any, values: np.ndarray, chunks: Any = None) -> np.ndarray:
    """What is read back. Any of the `chunks` that holds only the fill value is not stored."""
    import zarr

    if not values.size:
        return values
    how = {"filters": filters, "compressors": None, "zarr_format": array.metadata.zarr_format}
    how["config"] = {"write_empty_chunks": not chunks or array.config.write_empty_chunks}
    how |= {"fill_value": array.fill_value, "chunks": chunks or values.shape}
    return np.asarray(zarr.create_array({}, data=values, **how)[...])


@np.errstate(all="ignore")
def _spoilt(found: np.ndarray, meant: np.ndarray, fills: list[float]) -> np.ndarray:
    """Differences of floats may round, but a gap must stay one, and not swamp what follows it."""
    spoilt = np.isfinite(found) != (is_finite := np.isfinite(meant))
    if (gaps := is_finite & np.isin(meant, np.array(fills).astype(meant.dtype))).any():
        slack = _SLACK * np.abs(meant).max(where=is_finite & ~gaps, initial=0)
        spoilt |= np.where(gaps, found != meant, np.abs(found - meant) > slack)
    return spoilt


def _filters_of(array: Any) -> Iterator[tuple[str, Any]]:
    for codec in array.filters if has_filters(array) else ():
        named = codec.get_config() if array.metadata.zarr_format == 2 else codec.to_dict()
        name = named.get("id") or named["name"]
        yield name.removeprefix("numcodecs."), named.get("configuration", named)


def _assign_differences(array: Any, key: Any, values: Any) -> None:
    """A `Delta` filter makes each element depend on all before it in its chunk, even on padding. So
    whole chunks are read back, and compared with what the other filters alone would give."""
    if not (around := _with_rest_of_chunks(array, key, values)):
        return
    box, meant = around
    named = list(_filters_of(array))
    if others := [x for x, (name, _) in zip(array.filters, named, strict=True) if name != "delta"]:
        meant = _through(others, array, meant, array.chunks)
    array[key] = values
    types = (x.get("astype") or x.get("dtype") for name, x in named if name == "delta")
    is_rounded = all(np.dtype(x or array.dtype).kind == "f" for x in types)
    found = array[box]
    for lost in meant[_spoilt(found, meant, _fills_of(array)) if is_rounded else found != meant]:
        raise ValueError(
            f"the Delta filter of {array.name!r} cannot hold {lost} beside its neighbours. Write "
            f"the array anew, with a wider astype or without that filter"
        )
