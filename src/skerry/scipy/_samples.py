"""Statistics along an axis. Their samples broadcast, and may have gaps."""

import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.driver.data import transfers
from skerry.ops.scipy_calls import Call, OnBlocks, OnSamples, interval, leaves
from skerry.plan.kernel import ShapeDtype
from skerry.scipy._lines import Elementwise, Lines, Operands, arrays_among, axes_of, made_up, trial
from skerry.scipy._tables import argument, by_scipy, takes


@dataclass(frozen=True)
class Samples(Lines):
    """A row of a table."""

    # How a gap is omitted, if the result is then just that of the samples without it.
    omits: Literal["alone", "in pairs"] | None = None
    # If SciPy chooses one method for all lines: what it looks for ties in, given the samples.
    ranked: Callable[[Call, list[Array]], Array | None] | None = None

    def __call__(self, call: Call) -> Any:
        slots = arrays_among(call, self.operands.split())
        given = {slot: _as_some_array(call.given[slot]) for slot in slots}
        ndim = max((x.ndim for x in given.values()), default=1)
        call = call.having({slot: x[(None,) * (ndim - x.ndim)] for slot, x in given.items()})
        result = self.over(call, dict.fromkeys(slots, axes_of(argument(call, self.axis), ndim)))
        if hasattr(result, "confidence_interval") and isinstance(result.statistic, Array):
            parts = dict(zip(result._fields, result)) | vars(result)
            bound = functools.partial(_confidence_interval, call, type(result), parts)
            vars(result)["confidence_interval"] = bound
        return result

    def tried(self, call: Call, operands: Operands) -> list[Any]:
        """Gaps can change a result's dtype. Only then must we wait to learn if there are any."""
        lines, arrays = made_up(call, operands), [call.given[slot] for slot in operands]
        clean = trial(call, lines)
        if not takes(call, "nan_policy"):
            return [clean]
        if argument(call, "nan_policy") == "raise":
            if has_gaps(arrays, in_dry_run=False):
                raise ValueError("The input contains nan values")
            return [clean]
        for line in lines.values():
            if line.dtype.kind in "fc":
                line.flat[0] = np.nan
        gappy = trial(call, lines)
        return [clean, gappy] if _form(gappy) != _form(clean) and has_gaps(arrays) else [clean]

    def on_workers(self, function: OnBlocks, wanted: Sequence[ShapeDtype], call: Call) -> OnBlocks:
        if not takes(call, "nan_policy"):
            return function
        omits = self.omits if argument(call, "nan_policy") == "omit" else None
        forms, elsewhere = tuple(map(tuple, wanted)), self._elsewhere(function, call)
        return OnSamples(*vars(function).values(), forms, omits, elsewhere)  # type: ignore[call-arg]

    def _elsewhere(self, function: OnBlocks, call: Call) -> Any:
        axes, arrays = function.operands[0][1], [call.given[k] for k, _ in function.operands]
        if not self.ranked or len(axes) == arrays[0].ndim:
            return None
        ends = [np.moveaxis(x, axes, range(-len(axes), 0)) for x in arrays]
        lines = [x.reshape(*x.shape[: -len(axes)], -1) for x in ends]
        if (ranked := self.ranked(call, lines)) is None or ranked.mesh.dry_run:
            return None
        if has_gaps(arrays):
            return "gaps"
        return "ties" if (np.diff(np.sort(ranked)) == 0).any() else None


def _confidence_interval(
    call: Call, kind: type, parts: Any, confidence_level: float = 0.95, method: Any = None
) -> Any:
    if method is not None:
        return by_scipy(call, "cannot resample").confidence_interval(confidence_level, method)
    return Elementwise()(Call(interval, (kind, confidence_level), parts))


def has_gaps(arrays: Sequence[Array], in_dry_run: bool = True) -> bool:
    found = [np.isnan(x).any() for x in arrays if x.dtype.kind in "fc"]
    return bool(found) and _is_true(functools.reduce(np.logical_or, found), in_dry_run)


@operation
def _is_true(x: Any, in_dry_run: bool) -> bool:
    return bool(transfers.read_or_assume(x._get(), in_dry_run, is_bound=in_dry_run))


def _as_some_array(x: Any) -> Any:
    return x if isinstance(x, Array) else np.asanyarray(x)


def _form(result: Any) -> list[Any]:
    arrays = ((path, np.asarray(x)) for path, x in leaves(result) if "_alternative" not in path)
    return [(path, x.shape, x.dtype) for path, x in arrays]
