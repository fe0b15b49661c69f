"""The CF conventions for packed data: a fill value, a scale and an offset."""

import contextlib
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from skerry.io.formats.base import Decoder

ATTRIBUTES = "_FillValue", "missing_value", "_Unsigned", "scale_factor", "add_offset"


@dataclass(frozen=True)
class Cast:
    dtype: np.dtype

    def __call__(self, data: np.ndarray) -> np.ndarray:
        return data.astype(self.dtype, copy=False)


def decoded(data: np.ndarray, decoders: Iterable[Decoder], out: np.ndarray | None) -> np.ndarray:
    """Apply the decoders. A cast to the dtype of `out` goes there, and so needs no fresh pages."""
    for decoder in decoders:
        if out is not None and type(decoder) is Cast and decoder.dtype == out.dtype != data.dtype:
            np.copyto(out, data, "unsafe")
            data = out
        else:
            data = decoder(data)
    return data


def mask(fills: Iterable[Any], dtype: np.dtype, replacement: Any = np.nan) -> Decoder:
    """A fill that no element of `dtype` can equal, as NaN and text cannot, costs nothing."""
    numbers = [fill for fill in fills if not isinstance(fill, (str, bytes))]
    with np.errstate(all="ignore"):
        pairs = [(np.asarray(fill).astype(dtype)[()], fill) for fill in numbers]
        return partial(_masked, tuple({held for held, fill in pairs if held == fill}), replacement)


def _masked(fills: Iterable[Any], replacement: Any, data: np.ndarray) -> np.ndarray:
    for fill in fills:
        np.copyto(data, replacement, "unsafe", where=data == fill)
    return data


def as_integers(fills: Iterable[Any], dtype: np.dtype, data: np.ndarray) -> np.ndarray:
    """Gaps are sought before the cast, which may make any number of a fill."""
    with np.errstate(all="ignore"):
        held = data.astype(dtype, copy=False)
        has_gaps = any(np.any(data == fill) for fill in fills)
    if has_gaps or not np.array_equal(held, data):
        raise ValueError(
            f"xarray decodes this variable to {dtype}, the type of its scale_factor, which cannot "
            f"hold its {'gaps' if has_gaps else 'values'}. Pass mask_and_scale=False, and scale it "
            f"yourself"
        )
    return held


def exact_times(decoded: Any, dtype: np.dtype) -> np.ndarray:
    """xarray declares the dtype of times from an attribute, or from the first and last of them. It
    then decodes each block to whatever holds it: another unit, or cftime's objects."""
    times = np.asarray(decoded)
    if times.dtype == dtype or not times.size:
        return times.astype(dtype, copy=False)
    if times.dtype.kind == dtype.kind:
        with contextlib.suppress(OverflowError):
            if np.array_equal((held := times.astype(dtype)).astype(times.dtype), times, True):
                return held
    option, coder = ("times", "Datetime") if dtype.kind == "M" else ("timedelta", "Timedelta")
    unit = "us" if times.dtype.kind == "O" else np.datetime_data(times.dtype)[0]
    raise ValueError(
        f"some of these times do not fit {dtype}, which xarray chose before it had seen them all. "
        f'Pass decode_{option}=xr.coders.CF{coder}Coder(time_unit="{unit}"), or decode_{option}='
        f"False. If a number stands for a missing time, give it as the missing_value"
    )


def decode_times_exactly(
    decode: Callable[..., Any], dtype: np.dtype, /, *args: Any, **kwargs: Any
) -> np.ndarray:
    return exact_times(decode(*args, **kwargs), dtype)


def scaled(factor: Any, offset: Any, data: np.ndarray) -> np.ndarray:
    if factor is not None:
        data *= factor
    if offset is not None:
        data += offset
    return data


def unpacking(stored: np.dtype, attributes: Mapping[str, Any]) -> tuple[np.dtype, list[Decoder]]:
    """The dtype of a variable's physical values, and how to get them. Missing ones become NaN."""
    if stored.kind not in "iuf":
        return stored, []
    stored = stored.newbyteorder("=")
    decoders: list[Decoder] = []
    fills = [*_numbers(attributes, "_FillValue"), *_numbers(attributes, "missing_value")]
    fills = [fill.astype(stored) if stored.kind == "f" else fill for fill in fills]
    kind = {"true": "u", "false": "i"}.get(str(attributes.get("_Unsigned")).lower(), stored.kind)
    if stored.kind not in ("f", kind):
        meant = np.dtype(f"{kind}{stored.itemsize}")
        fills = [x.astype(stored).astype(meant) if holds(stored, x) else x for x in fills]
        stored, decoders = meant, [Cast(meant)]
    factor, offset = (_scalar(attributes, name) for name in ("scale_factor", "add_offset"))
    if not fills and factor is None and offset is None:
        return stored, decoders
    # xarray leaves floats in their own precision if NaN marks their gaps, however they are scaled.
    has_nans = stored.kind == "f" and bool(fills) and all(map(np.isnan, fills))
    dtype = stored if has_nans else _unpacked_dtype(stored, factor, offset)
    if has_nans:  # A Python float, as Zarr's attributes are, is then rounded to that precision.
        factor, offset = (
            dtype.type(x) if type(attributes.get(name)) is float else x
            for name, x in (("scale_factor", factor), ("add_offset", offset))
        )
    wide = np.result_type(stored, dtype)  # in `dtype`, a fill may be rounded and so be missed
    decoders += Cast(wide), mask(fills, wide), Cast(dtype), partial(scaled, factor, offset)
    return dtype, decoders


def holds(integers: np.dtype, number: Any) -> bool:
    limits = np.iinfo(integers)
    return bool(limits.min <= number <= limits.max and number == int(number))


def _numbers(attributes: Mapping[str, Any], name: str) -> np.ndarray:
    """Some writers give a number as text."""
    given = attributes.get(name)
    with contextlib.suppress(ValueError):
        found = np.ravel([] if given is None else given)
        if found.dtype.kind in "biufSU":
            return found.astype(float) if found.dtype.kind in "bSU" else found
    raise ValueError(f"its {name} is {given!r:.60}, and not a number; try decode=False")


def _scalar(attributes: Mapping[str, Any], name: str) -> Any:
    if attributes.get(name) is None:
        return None
    if len(found := _numbers(attributes, name)) != 1:
        raise ValueError(f"its {name} has {len(found)} numbers, and not one; try decode=False")
    return found[0]


def _unpacked_dtype(stored: np.dtype, factor: Any, offset: Any) -> np.dtype:
    """The same as xarray's: single precision only where that loses nothing worth having."""
    if factor is None and offset is None:
        return np.result_type(stored, np.float32)
    single = factor is not None and factor.dtype == np.float32
    if offset is not None:
        wide_integers = stored.kind != "f" and stored.itemsize == 4
        single = single and offset.dtype == np.float32 and not wide_integers
    return np.dtype(np.float32 if single else np.float64)


def ticks(times: np.ndarray) -> np.ndarray:
    """Dates or durations, as a mesh holds them."""
    return times.astype(np.int64)
