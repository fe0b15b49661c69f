"""`scipy.stats`: statistics and tests along an axis, and distributions element by element."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.ops.scipy_calls import Axes, Call, OnBlocks
from skerry.plan.kernel import ShapeDtype
from skerry.scipy import _distributions
from skerry.scipy._lines import Operands, axes_of, leading
from skerry.scipy._samples import Samples, has_gaps
from skerry.scipy._tables import Handler, argument, by_scipy, changed, declare, each, publish, takes

_LONGEST_EXACT = 54  # no test looks for ties to choose its method, if a sample is longer


def _pooled(call: Call, lines: list[Array]) -> Array | None:
    if min(x.shape[-1] for x in lines) > _LONGEST_EXACT:
        return None
    batch = np.broadcast_shapes(*(x.shape[:-1] for x in lines))
    pooled: Any = np.concatenate([np.broadcast_to(x, batch + x.shape[-1:]) for x in lines], -1)
    return pooled


def _differences(call: Call, lines: list[Array]) -> Array | None:
    """A zero counts as a tie, so one more is put beside them."""
    if lines[0].shape[-1] > _LONGEST_EXACT:
        return None
    sizes: Any = abs(lines[0] - lines[1] if len(lines) > 1 else lines[0])
    return _pooled(call, [sizes, np.zeros_like(sizes[..., :1])])


def _with_orders(operands: str) -> Handler:
    """Several orders make a first dimension."""

    def handler(call: Call) -> Any:
        def form(axes: Axes, own: int, ndim: int) -> Axes:
            return leading(axes if argument(call, "keepdims") else (), own, ndim)

        return Samples(operands, form=form)(call)

    return handler


def _drawing_nothing(row: Samples) -> Handler:
    def handler(call: Call) -> Any:
        if not isinstance(argument(call, "method"), (str, type(None))):
            return by_scipy(
                call,
                "cannot resample, since each block would draw the same numbers. Leave out method=, "
                "or resample with sk.random",
            )
        return row(call)

    return handler


class _Trimmed(Samples):
    """SciPy refuses data that is all outside the limits, as a block or the made-up line may be."""

    def __call__(self, call: Call) -> Any:
        x, (name, *limits) = argument(call, "a"), _limits(call)
        is_extreme = name != "limits" and np.isfinite(limits).any()
        if is_extreme and isinstance(x, Array) and x.dtype.kind in "biu":
            floats = super().__call__(changed(call, a=x.astype(float)))
            if has_gaps([floats]):  # An extreme of integers is one too, unless a line has none.
                return floats
        return super().__call__(call)

    def tried(self, call: Call, operands: Operands) -> list[Any]:
        return super().tried(changed(call, **{_limits(call)[0]: None}), operands)

    def on_workers(self, function: OnBlocks, wanted: Sequence[ShapeDtype], call: Call) -> OnBlocks:
        _, low, high = _limits(call)
        within = np.clip(0, low + 1, high - 1) if high - low > 2 else (low + high) / 2
        usual: Any = super().on_workers(function, wanted, call)
        return replace(usual, within=float(within))


def _limits(call: Call) -> tuple[str, float, float]:
    """Their parameter's name, and the two of them."""
    (name,) = (x for x in ("limits", "lowerlimit", "upperlimit") if takes(call, x))
    given = argument(call, name)
    pairs = {"lowerlimit": (given, None), "upperlimit": (None, given)}
    both: Any = (None, None) if given is None else pairs.get(name, given)
    low, high = both
    if np.ndim(low) or np.ndim(high):
        raise ValueError(f"on a mesh, {call.__name__} takes the same limits for every line")
    return name, -np.inf if low is None else float(low), np.inf if high is None else float(high)


class _Pairwise(Samples):
    """SciPy holds two tables of doubles, with an entry for every pair of a line's elements."""

    def over(self, call: Call, operands: Operands) -> Any:
        shapes = ((np.shape(call.given[slot]), axes) for slot, axes in operands.items())
        length = max((math.prod(shape[d] for d in axes) for shape, axes in shapes), default=0)
        return Samples.over(replace(self, workspace=self.workspace + 16 * length), call, operands)


class _Described(Samples):
    """To omit a gap in any line, SciPy takes the statistics of masked arrays for every line."""

    def _elsewhere(self, function: OnBlocks, call: Call) -> Any:
        x, (_, axes) = argument(call, "a"), function.operands[0]
        omits = argument(call, "nan_policy") == "omit" and len(axes) < x.ndim
        return "gaps" if omits and has_gaps([x]) else None


def _zmap(call: Call) -> Any:
    """Its `axis` is one of `compare` as that was given, and not as it is broadcast."""
    axis, ndim = argument(call, "axis"), np.ndim(argument(call, "compare"))
    if (scores := argument(call, "scores")) is argument(call, "compare"):  # SciPy looks for this.
        settings = {name: argument(call, name) for name in ("axis", "ddof", "nan_policy")}
        return Samples("a")(Call("scipy.stats:zscore", (scores,), settings))
    if axis is not None and ndim < np.ndim(scores):
        axes = tuple(d - ndim for d in axes_of(axis, ndim))
        call = changed(call, axis=axes if np.ndim(axis) else axes[0])
    return Samples("scores compare")(call)


def _alone(operands: str) -> Samples:
    return Samples(operands, omits="alone")


def _paired(operands: str) -> Samples:
    return Samples(operands, omits="in pairs")


TABLE: dict[str, Handler] = {
    **each("gstd kurtosis kurtosistest normaltest sem skew skewtest trim_mean", _alone("a")),
    **each("mode variation", _alone("a")),
    **each("tmax tmean tmin tsem tstd tvar", _Trimmed("a", omits="alone")),
    **each("gzscore rankdata trim1 trimboth zscore", Samples("a")),
    **each("gmean hmean pmean", _paired("a weights")),
    **each("circmean circstd circvar", _alone("samples")),
    **each("iqr jarque_bera median_abs_deviation shapiro", _alone("x")),
    **each("boxcox_llf kstat kstatvar yeojohnson_llf", _alone("data")),
    **each("alexandergovern bartlett f_oneway fligner kruskal levene", _alone("*")),
    **each("brunnermunzel mood ranksums", _alone("x y")),
    **each("kendalltau linregress pointbiserialr", _paired("x y")),
    **each("chisquare power_divergence", Samples("f_obs f_exp")),
    **each("chatterjeexi spearmanrho", _drawing_nothing(_paired("x y"))),
    "ansari": Samples("x y", ranked=_pooled),
    "combine_pvalues": _paired("pvalues weights"),
    "cramervonmises": _alone("rvs"),
    "cramervonmises_2samp": _alone("x y"),
    "describe": _Described("a"),
    "differential_entropy": _alone("values"),
    "entropy": _paired("pk qk"),
    "false_discovery_control": Samples("ps"),
    "friedmanchisquare": _paired("*"),
    "ks_1samp": _alone("x"),
    "ks_2samp": _alone("data1 data2"),
    "kstest": _alone("rvs cdf"),
    "lmoment": _with_orders("sample"),
    "mannwhitneyu": _drawing_nothing(Samples("x y", ranked=_pooled)),
    "moment": _with_orders("a"),
    "pearsonr": _drawing_nothing(Samples("x y")),
    "quantile": Samples("x p weights"),
    "siegelslopes": _Pairwise("y x"),
    "theilslopes": Samples("y x", longest=1500),  # It holds several tables of every pair.
    "ttest_1samp": Samples("a popmean"),
    "ttest_ind": _drawing_nothing(_alone("a b")),
    "ttest_rel": _paired("a b"),
    "wilcoxon": _drawing_nothing(Samples("x y", ranked=_differences)),
    "zmap": _zmap,
}


publish(__name__, TABLE, {"*": _distributions.ours})
declare(__name__, "scipy.stats:distributions", _distributions.patched, *_distributions.PLACES)
