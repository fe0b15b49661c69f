"""`scipy.signal`: filters and spectra along an axis, and small filters over a neighbourhood."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.ops.scipy_calls import Axes, Call, OnBlocks, OnFewLines, Path
from skerry.plan.kernel import ShapeDtype
from skerry.scipy._extremes import Ordered
from skerry.scipy._halos import Halo
from skerry.scipy._lines import Lines, arrays_among, axes_of, leading, trailing
from skerry.scipy._tables import Handler, argument, by_scipy, changed, each, publish, slot_of, takes
from skerry.units import MiB

_COPIES = 48  # bytes for each element of a padded segment
_SEGMENTS = 32 * MiB  # that a worker takes at once, unless one line has more


def _sosfilt(call: Call) -> Any:
    """The state has a dimension for the sections, before all the others."""
    axes = axes_of(argument(call, "axis"), ndim := np.ndim(argument(call, "x")))
    operands = {slot_of(call, "x"): axes}
    if (state := argument(call, "zi")) is not None:
        if np.ndim(state) != ndim + 1:
            raise ValueError(f"Invalid zi shape: it needs {ndim + 1} dimensions")
        operands[slot_of(call, "zi")] = (0, axes[0] + 1)
    return Lines(form=leading, separable=True).over(call, operands)


class _Resampled(Lines):
    def places(self, path: Path, leaf: Any, axes: Axes, batch: int) -> Axes | None:
        return None if path == (1,) else super().places(path, leaf, axes, batch)  # the new times


class _Spectral(Lines):
    def __call__(self, call: Call) -> Any:
        """A function is given every line's segments at once, and might mix them."""
        if callable(argument(call, "detrend")):
            return by_scipy(call, 'needs detrend="constant", "linear" or False, and not a function')
        length, nbytes = _segment_bytes(call)
        row = replace(self, workspace=max(self.workspace, nbytes // length))
        return Lines.__call__(row, call)

    def on_workers(self, function: OnBlocks, wanted: Sequence[ShapeDtype], call: Call) -> OnBlocks:
        most = max(1, _SEGMENTS // _segment_bytes(call)[1])
        return OnFewLines(function.call, function.operands, function.results, most)


def _segment_bytes(call: Call) -> tuple[int, int]:
    """The length of a line, and the memory that its segments take, with overlaps and padding."""
    lines = (call.given[slot] for slot in arrays_among(call, ("x", "y")))
    length = max([1, *(np.shape(x)[argument(call, "axis")] for x in lines)])
    window, overlap = argument(call, "window"), argument(call, "noverlap", 0)
    is_named = isinstance(window, (str, tuple)) or not np.ndim(window)
    size = min(length, int(argument(call, "nperseg", length) or (256 if is_named else len(window))))
    step = max(1, size - int(size // 2 if overlap is None else overlap))
    padded = max(1, size, int(argument(call, "nfft") or 0))
    return length, _COPIES * padded * -(-length // step)


def _same_size(call: Call) -> Any:
    """A transform of the whole array would spread one NaN over all of it, so none is chosen."""
    if argument(call, "mode") != "same" or argument(call, "method") not in (None, "auto", "direct"):
        why = 'needs mode="same", and no method. Pad first for "full", or slice after for "valid"'
        return by_scipy(call, why)
    reach = [n // 2 for n in np.shape(argument(call, "in2"))]
    call = changed(call, method="direct") if takes(call, "method") else call
    return Halo(lambda *_: reach, "in1", "boundary", separable=False)(call)


def _by_transform(call: Call) -> Any:
    """Mode "same" crops every dimension to the first operand's, even one that it broadcasts on."""
    ours, theirs = (np.shape(argument(call, name)) for name in ("in1", "in2"))
    if argument(call, "mode") == "same" and any(n == 1 < m for n, m in zip(ours, theirs)):
        return by_scipy(call, 'with mode="same" needs in1 to be broadcast against in2 first')
    return Lines("in1 in2", "axes")(call)


def _half_kernel(call: Call, count: int) -> Any:
    size = argument(call, "kernel_size")
    return np.broadcast_to(3 if size is None else size, count) // 2


def _detrend(call: Call) -> Any:
    """SciPy overwrites floats with their linear residuals, if it can see them as one matrix."""
    data, axis = argument(call, "data"), argument(call, "axis")
    result = Lines("data")(changed(call, overwrite_data=False))
    if not argument(call, "overwrite_data") or argument(call, "type") not in ("linear", "l"):
        return result
    if isinstance(data, (Array, np.ndarray)) and data.dtype.char in "fdFD":
        lines = np.moveaxis(data._mimic() if isinstance(data, Array) else data, axis, 0)
        try:
            lines.reshape((len(lines), -1), copy=False)
        except ValueError:
            return result
        data[...] = result
        return data[...]
    return result


TABLE: dict[str, Handler] = {
    **each("czt decimate filtfilt hilbert resample_poly savgol_filter zoom_fft", Lines()),
    **each("sosfiltfilt upfirdn", Lines(separable=True)),
    **each("periodogram welch", _Spectral(fixed=1)),
    **each("coherence csd", _Spectral("x y", fixed=1)),
    **each("spectrogram stft", _Spectral(form=trailing, fixed=2)),
    **each("fftconvolve oaconvolve", _by_transform),
    **each("convolve convolve2d correlate correlate2d", _same_size),
    "detrend": _detrend,
    "envelope": Lines("z", form=leading),
    "hilbert2": Lines(axis="axes"),
    "lfilter": Lines("x zi", separable=True),
    "medfilt": Ordered(Halo(_half_kernel, "volume", separable=False)),
    "medfilt2d": Halo(_half_kernel, "input"),
    "resample": _Resampled(),
    "sosfilt": _sosfilt,
}
publish(__name__, TABLE)
