"""`scipy.ndimage`: filters and morphology with a halo, and labelled objects across shards."""

import functools
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import operation
from skerry.integrations.wrapping import array_in, mesh_of
from skerry.ops.scipy_calls import Call
from skerry.scipy import _objects
from skerry.scipy._extremes import Ordered
from skerry.scipy._halos import WRAPPING, Halo, Reach, axes_in, checked, for_each, with_output
from skerry.scipy._lines import Lines, prepared
from skerry.scipy._tables import Handler, argument, by_scipy, changed, each, publish, slot_of, takes

_WHOLE_LINES = Lines("input", separable=True)


def _gaussian(call: Call, count: int) -> np.ndarray:
    return _in_any_order(call, _radii(call, for_each(argument(call, "sigma"), count)))


def _radii(call: Call, sigmas: list[Any]) -> list[int]:
    pairs = zip(sigmas, for_each(argument(call, "radius"), len(sigmas)), strict=True)
    truncate = argument(call, "truncate", 4.0)
    return [int(truncate * float(s) + 0.5) if r is None else r for s, r in pairs]


def _gaussian_terms(call: Call, ndim: int) -> list[int]:
    """SciPy differentiates along `axes`, but each term is a filter with settings for every axis."""
    sigma, axes = argument(call, "sigma"), axes_in(call, ndim)
    if len(axes) < ndim and (
        call.__name__ == "gaussian_laplace" or np.shape(sigma) == (len(axes),)
    ):
        given = dict(zip(axes, for_each(sigma, len(axes)), strict=True))
        sigma = [given.get(d, 0) for d in range(ndim)]
    sigmas = for_each(sigma, ndim)
    return [far if own else 0 for own, far in zip(sigmas, _radii(call, sigmas))]


def _window(call: Call, count: int) -> np.ndarray:
    """Half of the largest window that was given, and its shift."""
    arrays = "weights", "footprint", "structure", "structure1", "structure2"
    sizes = [np.shape(x) for name in arrays if (x := argument(call, name)) is not None]
    sizes += [size] if (size := argument(call, "size")) is not None else []
    sizes += [3] if argument(call, "structure1", ()) is None else []  # the default is a cross
    shifts = [
        x for name in ("origin", "origin1", "origin2") if (x := argument(call, name)) is not None
    ]
    half = np.max([_spread(size, count) // 2 for size in sizes or [3]], axis=0)
    shift = np.max([abs(_spread(x, count)) for x in shifts or [0]], axis=0)
    return _in_any_order(call, half) + _in_any_order(call, shift)


def _in_any_order(call: Call, reach: Any) -> np.ndarray:
    """SciPy's functions differ on which setting goes with which of some unsorted axes."""
    axes = np.atleast_1d(argument(call, "axes"))
    is_sorted = len(axes) < 2 or (np.diff(axes % argument(call, "input").ndim) > 0).all()
    return np.asarray(reach) if is_sorted else np.full(len(reach), max(reach))


def _spread(lengths: Any, count: int) -> np.ndarray:
    lengths = np.asarray(lengths, int)
    return np.broadcast_to(lengths if lengths.size == count else lengths.max(), count)


def _repeated(times: int) -> Reach:
    return lambda call, count: times * argument(call, "iterations", 1) * _window(call, count)


def _along_axis(reach: Reach) -> Reach:
    def along(call: Call, count: int) -> list[int]:
        axis = argument(call, "axis") % count
        return [reach(call, 1)[0] * (d == axis) for d in range(count)]

    return along


def _binary(times: int) -> Handler:
    def handler(call: Call) -> Any:
        if argument(call, "iterations", 1) < 1:
            why = "needs a number of iterations. To grow without end, use binary_propagation"
            return by_scipy(call, why)
        # The other way gives the same, but corrupts memory if a structure is larger than a block.
        call = changed(call, brute_force=True) if takes(call, "brute_force") else call
        return Halo(_repeated(times))(call)

    return _with_clear_mask(handler)


def _with_clear_mask(handler: Handler) -> Handler:
    """SciPy's first step passes wherever the mask is not zero. For the later ones it casts the mask
    to bytes, so that a half, or 256, is false."""

    def checking(call: Call) -> Any:
        mask = argument(call, "mask")
        if mask is None or argument(call, "iterations") == 1 or argument(call, "brute_force"):
            return handler(call)
        mask = mask if isinstance(mask, Array) else np.asarray(mask)
        is_known = mask.itemsize == 1 or mesh_of(*call.given.values()).dry_run
        if not is_known and ((mask != 0) & (mask.astype(np.int8) == 0)).any():
            return by_scipy(call, "needs a mask of booleans, such as mask > 0")
        return handler(call)

    return checking


def _term_by_term(call: Call) -> Any:
    """Each term uses its own axis's mode along every axis, so only some terms might wrap."""
    ndim = np.ndim(argument(call, "input"))
    if len({mode in WRAPPING for mode in for_each(argument(call, "mode"), ndim)}) > 1:
        axes = tuple(d for d, far in enumerate(_gaussian_terms(call, ndim)) if far)
        return _WHOLE_LINES.over(call, {slot_of(call, "input"): axes})
    return Halo(_gaussian_terms, is_whole=True)(call)


def _in_script(call: Call) -> Any:
    """Run it in the script. SciPy would ignore an array to fill that is not NumPy's."""
    outputs = {name: argument(call, name) for name in ("distances", "indices", "output")}
    own = {name: np.zeros(x.shape, x.dtype) for name, x in outputs.items() if isinstance(x, Array)}
    result = by_scipy(changed(call, **own))
    for name, filled in own.items():
        outputs[name][...] = filled
    return outputs["output"] if "output" in own else result


@operation
def _axis_by_axis(ours: Any, line_filter: str, call: Call) -> Any:
    """For those whose every result depends on all that came before it in its line. A running sum
    keeps the rounding of earlier elements, and their NaN."""
    call = prepared(call, [slot := slot_of(call, "input")])
    x, dtype = call.given[slot], checked(call, [slot])
    axes = axes_in(call, x.ndim)
    names = [name for name in ("size", "origin", "order", "mode", "cval") if takes(call, name)]
    settings = zip(*(for_each(argument(call, name), len(axes)) for name in names))
    result = x
    for axis, own in zip(axes, settings):
        options: dict[str, Any] = dict(zip(names, own), axis=axis, output=dtype)
        if options.get("size", 2) > 1:
            result = _WHOLE_LINES(Call(f"scipy.ndimage:{line_filter}", (result,), options))
    return x.astype(dtype) if result is x else result


def _in_turn(line_filter: str, call: Call) -> Any:
    return _axis_by_axis(array_in(call.given.values()), line_filter, call)


def _vectorized(call: Call) -> Any:
    if argument(call, "mode") == "valid":
        return by_scipy(call, 'needs another mode than "valid". Slice the result')
    return Halo(_window)(call)


def _ordered(reach: Reach) -> Handler:
    return Ordered(Halo(reach, separable=False))


_FILTERS: dict[str, Handler] = {
    **each("convolve correlate generic_filter laplace prewitt sobel", Halo(_window)),
    **each("convolve1d correlate1d", Halo(_along_axis(_window))),
    **each("maximum_filter1d minimum_filter1d", _ordered(_along_axis(_window))),
    **each(
        """grey_dilation grey_erosion maximum_filter median_filter minimum_filter rank_filter
        morphological_gradient morphological_laplace percentile_filter""",
        _ordered(_window),
    ),
    **each("black_tophat grey_closing grey_opening white_tophat", _ordered(_repeated(2))),
    **each("binary_dilation binary_erosion binary_hit_or_miss", _binary(1)),
    **each("binary_closing binary_opening", _binary(2)),
    **each("gaussian_gradient_magnitude gaussian_laplace", _term_by_term),
    **each("spline_filter1d uniform_filter1d", _WHOLE_LINES),
    "binary_fill_holes": _objects.fill_holes,
    "binary_propagation": _with_clear_mask(_objects.propagation),
    "gaussian_filter": Halo(_gaussian),
    "gaussian_filter1d": Halo(_along_axis(_gaussian)),
    "generic_filter1d": Lines("input"),
    "spline_filter": functools.partial(_in_turn, "spline_filter1d"),
    "uniform_filter": functools.partial(_in_turn, "uniform_filter1d"),
    "vectorized_filter": _vectorized,
}
TABLE = {name: with_output(handler) for name, handler in _FILTERS.items()}
TABLE |= {"find_objects": _objects.find_objects, "label": _objects.label, **_objects.MEASURES}
_IN_SCRIPT = each(
    "distance_transform_bf distance_transform_cdt distance_transform_edt watershed_ift zoom",
    _in_script,
)
publish(__name__, TABLE | _IN_SCRIPT)
