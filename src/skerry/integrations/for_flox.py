"""flox's functions, which would take our arrays for NumPy's, and flatten and gather them.

Statistics that can be built from sums and extremes use our own group-by. For the rest, each worker
runs flox itself on lines that have the grouped dimensions whole. `method`, `engine` and `reindex`
choose between flox's own algorithms, and are ignored where those agree.
"""

import contextlib
import functools
import math
import warnings
from typing import Any

import flox
import numpy as np
import pandas as pd
from numpy.lib.array_utils import normalize_axis_tuple

from skerry.api import times
from skerry.api.array import Array
from skerry.api.chunks import Guessed, labels_of, regular, set_labels
from skerry.api.grouping import STATISTICS, reduce_groups
from skerry.api.time_array import in_native_order
from skerry.integrations.wrapping import Function, count_import, mesh_of, sk, wraps
from skerry.ops.quantiles import OfGroups, Quantiles
from skerry.shipping.capture import Plain

_WORKSPACE = 32  # bytes for each element of a line, for sorting it into its groups
_MOST_SPREAD = 2**22  # labels that the driver may repeat along other dimensions, at 16 bytes each


@wraps("flox.core:groupby_reduce")
def _reduce(
    original: Function,
    array: Any,
    *by: Any,
    func: Any,
    expected_groups: Any = None,
    sort: bool = True,
    isbin: Any = False,
    axis: Any = None,
    method: Any = None,
    engine: Any = None,
    reindex: Any = None,
    **options: Any,
) -> tuple[Any, ...]:
    if getattr(getattr(array, "dtype", None), "kind", "f") not in "biufcmM":
        by = tuple(map(np.asarray, by))  # names and cftime's dates are on the driver
        given = {"expected_groups": expected_groups, "sort": sort, "isbin": isbin, "axis": axis}
        return original(array, *by, func=func, **given, **options)
    x = in_native_order(sk.asarray(array, device=mesh_of(array, by)))
    codes, groups = _factorized(by, expected_groups, isbin, sort)
    if any(n not in (1, m) for n, m in zip(codes.shape, x.shape[-codes.ndim :], strict=True)):
        raise ValueError(f"`array` and `by` must be 'aligned'; got {x.shape} and {codes.shape}")
    spanned = x.shape[-codes.ndim :]
    if codes.shape != spanned and math.prod(spanned) > _MOST_SPREAD:
        codes = sk.asarray(codes, device=x.mesh)
    codes = np.broadcast_to(codes, spanned)
    shape, first = tuple(map(len, groups)), x.ndim - codes.ndim
    axes = range(first, x.ndim) if axis is None else normalize_axis_tuple(axis, x.ndim)
    if len(axes) < codes.ndim:
        x = sk.moveaxis(x, axes, range(-len(axes), 0))
        codes = np.moveaxis(codes, [d - first for d in axes], range(-len(axes), 0))
    if options.get("min_count") is None:  # flox's default, which depends on what it was given
        filling = options.get("fill_value") is not None and expected_groups is not None
        options["min_count"] = int(filling or len(axes) < codes.ndim)
    x = _able_to_lack(x, func, options.get("fill_value"), codes, axes, shape)
    ours = isinstance(func, str) and func.removeprefix("nan") in STATISTICS
    way: Function = _by_our_rule if ours and x.dtype.kind in "biuf" else _by_lines
    if func in ("any", "all") and x.dtype.kind in "fc":
        way = functools.partial(_by_truth, func == "all" or _is_nan_true(engine))
    if func in ("any", "all") and not options["min_count"] and _may_lack(codes, axes, shape):
        options["fill_value"] = _truth_of_nothing(func, engine, options.get("fill_value"))
    reduced = way(x, codes, len(axes), math.prod(shape), func, options)
    grouping = codes, len(axes), math.prod(shape), method
    result = _by_groupers(reduced, shape, _chunks_of_groups(x, *grouping))
    labels = (index if isinstance(index, pd.RangeIndex) else index.to_numpy() for index in groups)
    return (result, *labels)


def _by_groupers(x: Array, shape: tuple[int, ...], chunks: tuple[int, ...] | None) -> Array:
    x = (x.rechunk({-1: Guessed(chunks)}) if chunks else x).reshape(*x.shape[:-1], *shape)
    if chunks and max(chunks) == 1:  # A reshape labels only the first of several groupers.
        return x.rechunk({d: Guessed([1] * n) for d, n in enumerate(shape, -len(shape))})
    return x


def _chunks_of_groups(
    x: Any, codes: Any, reduced: int, count: int, method: Any
) -> tuple[int, ...] | None:
    """With Dask, each of flox's cohorts becomes a chunk. To put the groups in order, or to add the
    absent ones, then makes the chunks even."""
    chunks = x.chunks[-codes.ndim :]
    if isinstance(codes, Array) or reduced != codes.ndim or math.prod(map(len, chunks)) < 2:
        return None
    with contextlib.suppress(AssertionError, IndexError, ValueError):  # Dask then has no result.
        if codes.ndim == 1 and (method == "blockwise" or not (method or any(np.diff(codes) < 0))):
            method, x = flox.rechunk_for_blockwise(x, x.ndim - 1, codes, force=bool(method))
            chunks = x.chunks[-1:]
        best, cohorts = flox.core.find_group_cohorts(
            codes, chunks, pd.RangeIndex(count), method == "cohorts"
        )
        if (method or best) != "map-reduce" and len(cohorts) > 1:
            order = np.concatenate(list(cohorts.values()))
            if np.array_equal(order, np.arange(count)):
                return tuple(map(len, cohorts.values()))
            return regular(count, len(order) // len(cohorts))
    return None


@functools.cache
def _is_nan_true(engine: Any) -> bool:
    """flox's engines disagree, and its default one depends on what is installed."""
    gap, group = np.array([np.nan]), np.array([0])
    return bool(flox.groupby_reduce(gap, group, func="any", engine=engine)[0][0])


def _truth_of_nothing(func: str, engine: Any, fill: Any) -> Any:
    """With no `min_count`, an empty group gets what the engine starts from, which may ignore
    `fill`. To ask may compile that engine, for a second or so."""
    given: Any = {"expected_groups": np.arange(2), "fill_value": fill, "min_count": 0}
    flag, group = np.array([True]), np.array([0])
    return flox.groupby_reduce(flag, group, func=func, engine=engine, **given)[0][1]


def _may_lack(codes: Any, axes: Any, shape: tuple[int, ...]) -> bool:
    """Whether some group may have no members."""
    is_known = not isinstance(codes, Array) and len(axes) == codes.ndim
    return not (is_known and _sizes(codes, math.prod(shape)).all())


def _able_to_lack(x: Array, func: Any, fill: Any, *grouping: Any) -> Array:
    """An empty group's first or last is NaN, which flox casts back to integers if not for Dask."""
    is_end = str(func).endswith(("first", "last")) and fill is flox.xrdtypes.NA
    if is_end and x.dtype.kind in "iu" and _may_lack(*grouping):
        return x.astype(np.result_type(x.dtype, "f4"))
    return x


def _factorized(by: Any, expected: Any, isbin: Any, sort: bool) -> tuple[Any, list[Any]]:
    """One code for each combination of labels, and each variable's groups."""
    if expected is None:
        expected = (None,) * len(by)
    elif not isinstance(expected, tuple):
        expected = (expected,)
    if len(expected) != len(by):
        raise ValueError("expected_groups must be a tuple with an entry for each variable in `by`")
    codes, groups = None, []
    for labels, index, binned in zip(by, expected, np.broadcast_to(isbin, len(by)), strict=True):
        labels = in_native_order(labels if isinstance(labels, Array) else np.asarray(labels))
        if index is None:
            index = pd.Index(_present(labels, sort))
        elif binned and not isinstance(index, pd.IntervalIndex):
            index = pd.IntervalIndex.from_breaks(index)
        else:
            index = index if isinstance(index, pd.Index) else pd.Index(np.asarray(index))
            index = index.sort_values() if sort else index
        more = _codes(labels, index)
        if codes is not None:
            more = np.where(np.minimum(codes, more) < 0, -1, codes * len(index) + more)
        codes = more
        groups.append(index)
    return codes, groups


def _present(labels: Any, sort: bool) -> Any:
    if not isinstance(labels, Array):
        return pd.factorize(labels.ravel(), sort=sort)[1]
    numbers = labels.view("i8") if times.time_dtype(labels) else labels
    if sort:
        values = sk.unique(numbers).to_numpy().view(labels.dtype)
    else:  # in the order of their first appearance
        unique = sk.unique_all(numbers)
        values = unique.values.to_numpy().view(labels.dtype)[np.argsort(unique.indices.to_numpy())]
    return values[values == values]


def _codes(labels: Any, groups: Any) -> Any:
    if isinstance(labels, Array):
        if (codes := _codes_by_search(labels, groups)) is not None:
            return codes
        count_import(labels, "flox")  # as any function of this module does
        lookup = functools.partial(_codes, groups=groups)
        return times.apply_gufunc(lookup, "()->()", labels, output_dtypes=np.intp)
    if labels.dtype.kind in "iu" and groups.equals(pd.RangeIndex(len(groups))):
        return np.where((labels >= 0) & (labels < len(groups)), labels.astype(np.intp), -1)
    flat = labels.astype(np.intp if labels.dtype == bool != groups.dtype else labels.dtype).ravel()
    return np.where(pd.isnull(flat), -1, groups.get_indexer(flat)).reshape(labels.shape)


def _codes_by_search(labels: Array, groups: Any) -> Any:
    """For rising numbers, or bins that touch. The workers then need neither pandas nor flox."""
    are_bins = isinstance(groups, pd.IntervalIndex)
    if are_bins and (
        groups.closed in ("both", "neither") or any(groups.left[1:] != groups.right[:-1])
    ):
        return None
    table = (groups.left[:1].append(groups.right) if are_bins else groups).to_numpy()
    kinds = {labels.dtype.kind, table.dtype.kind}
    if not (len(table) > 1 and kinds <= set("iuf") and (table[1:] > table[:-1]).all()):
        return None
    if kinds == {"i", "u"} and np.result_type(labels.dtype, table).kind == "f":
        return None  # they would be compared as floats
    on_mesh = sk.asarray(table, device=labels.mesh)
    if not are_bins:
        return sk.where(sk.isin(labels, table), sk.searchsorted(on_mesh, labels), -1)
    codes = sk.searchsorted(on_mesh, labels, side="left" if groups.closed_right else "right") - 1
    return sk.where(codes < len(groups), codes, -1)


@wraps("flox.core:_get_expected_groups")
def _groups_present(original: Function, by: Any, sort: bool) -> Any:
    return pd.Index(_present(by, sort))


def _by_our_rule(x: Array, codes: Any, reduced: int, count: int, func: str, options: Any) -> Array:
    kept = codes.shape[: codes.ndim - reduced]
    if kept:  # each place along these dimensions has groups of its own
        offsets = count * np.arange(math.prod(kept)).reshape(kept + (1,) * reduced)
        codes = np.where(codes < 0, -1, codes + offsets)
    total = count * math.prod(kept)
    dtype, empty, all_nan = _special_results(x.dtype, func, options)
    more = options.get("finalize_kwargs") or {}
    # If a fill value makes the result of integers a float, flox has not let them wrap round.
    is_widened = func.endswith(("sum", "prod")) and x.dtype.kind in "iu" and dtype.kind == "f"
    work = options.get("dtype") or (float if is_widened else None)
    result = reduce_groups(x, codes, total, func, more.get("ddof", 0), work)
    result = result.astype(dtype, copy=False)

    least = options["min_count"]
    needs_valid = least > 1 or (all_nan is not None and not _comes_naturally(func, all_nan))
    if needs_valid:
        # Whether a group has any number at all takes an eighth of the memory of a count.
        terms, statistic = (x, "count") if least > 1 else (x == x, "any")
        valid = reduce_groups(terms, codes, total, statistic)
        result = result if all_nan is None else sk.where(valid == 0, all_nan, result)
    sizes = _sizes(codes, total)
    short = (sizes == 0) | (valid < least) if needs_valid else sizes == 0
    if empty is None and short.any():
        raise ValueError("Filling is required but fill_value is None.")
    if empty is not None and (isinstance(short, Array) or short.any()):
        result = sk.where(short, empty, result)
    return result.reshape(*result.shape[:-1], *kept, count)


def _by_truth(
    nan: bool, x: Array, codes: Any, reduced: int, count: int, func: str, options: Any
) -> Array:
    """`any` or `all` of floats. A gap is as true as `nan`, but never counts towards `min_count`."""
    flags = x != 0 if nan else (x != 0) & (x == x)
    result = _by_our_rule(flags, codes, reduced, count, func, options)
    if not options["min_count"] or (fill := options.get("fill_value")) is None:
        return result
    valid = _by_our_rule(x == x, codes, reduced, count, "sum", {"min_count": 0, "fill_value": 0})
    return sk.where(valid < options["min_count"], result.dtype.type(fill), result)


def _sizes(codes: Any, count: int) -> Any:
    if isinstance(codes, Array):
        return reduce_groups(codes, codes, count, "count")
    return np.bincount(codes.ravel() + 1, minlength=count + 1)[1:]


def _comes_naturally(func: str, result: Any) -> bool:
    """Whether `reduce_groups` already gives this result for a group of NaNs."""
    natural = {"nansum": 0, "nanprod": 1, "count": 0}
    return np.array_equal(result, natural.get(func, np.nan), equal_nan=True)


def _special_results(dtype: np.dtype, func: str, options: Any) -> tuple[np.dtype, Any, Any]:
    """flox's own dtype, and results for an empty group and one of NaNs. None if it has none."""

    if func in ("any", "all") and (fill := options.get("fill_value")) is not None:
        dtype = np.result_type(bool, fill)  # flox's plain engine refuses to widen these
        return dtype, dtype.type(fill), None

    def tried(last: Any, groups: int, **more: Any) -> Any:
        sample = np.array([1] * max(3, options["min_count"]) + [last], dtype)
        labels = np.array([0] * (len(sample) - 1) + [int(last != last)])
        try:
            with warnings.catch_warnings(action="ignore"):
                given = options | more | {"expected_groups": np.arange(groups), "engine": "numpy"}
                return flox.groupby_reduce(sample, labels, func=func, **given)[0][-1]
        except ValueError:
            if groups == 1:
                raise
            return None

    usual, empty = tried(1, 1), tried(1, 2)
    if func in ("sum", "nansum", "nanprod") and options.get("fill_value") is not None:
        # With no `min_count`, only Dask's get the fill. NumPy's get a stand-in for NaN, as -2**63.
        with contextlib.suppress(OverflowError):
            empty = tried(1, 2, min_count=1)
    all_nan = tried(np.nan, 2) if dtype.kind == "f" else None
    return (usual if empty is None else empty).dtype, empty, all_nan


def _by_lines(x: Array, codes: Any, reduced: int, count: int, func: Any, options: Any) -> Array:
    quantiles = np.shape((options.get("finalize_kwargs") or {}).get("q", 0))
    # Its other engines compile for seconds on each worker.
    engine = "flox" if str(func).removeprefix("nan") in ("median", "quantile") else "numpy"
    given = options | {"func": func, "expected_groups": pd.RangeIndex(count), "engine": engine}
    call = functools.partial(_reduce_lines, reduced=reduced, options=given)
    with warnings.catch_warnings(action="ignore"):
        few = (1,) * (codes.ndim - 1) + (max(2, options["min_count"]),)
        groups = pd.RangeIndex(1 if options.get("fill_value") is None else 2)
        trial = given | {"expected_groups": groups}
        dtype = call(np.ones(few, x.dtype), np.zeros(few, np.intp), options=trial).dtype
    if not (own := _quantiles_of_groups(x, codes, count, func, options, dtype)):
        count_import(x, "flox")
    call = own or call
    inputs = [f"n{d}" for d in range(codes.ndim)]
    outputs = [*inputs[: codes.ndim - reduced], "groups", *["q"] * len(quantiles)]
    signature = "({0}),({0})->({1})".format(",".join(inputs), ",".join(outputs))
    sizes = {"groups": count, **dict(zip("q", quantiles))}
    stated: Any = {"output_dtypes": dtype, "output_sizes": sizes, "workspace": _WORKSPACE}
    result = times.apply_gufunc(call, signature, x, codes, **stated)
    return sk.moveaxis(result, -1, 0) if quantiles else result


def _quantiles_of_groups(
    x: Array, codes: Any, count: int, func: Any, options: Any, dtype: np.dtype
) -> Any:
    """A function of lines for the usual quantiles and medians, where no group needs a fill value.
    It spares the workers importing flox, and the checks of a user's function."""
    name, more = str(func).removeprefix("nan"), options.get("finalize_kwargs") or {}
    if name not in ("median", "quantile") or x.dtype.kind != "f" or more.keys() - {"q"}:
        return None
    if isinstance(codes, Array) or codes.ndim > 1 or not _sizes(codes, count).all():
        return None
    if options["min_count"] > int(pd.isnull(options.get("fill_value"))):
        return None
    q, method = np.asarray(more.get("q", 0.5), float), "linear" if name == "quantile" else name
    kernel = Quantiles(tuple(q.ravel().tolist()), q.dtype, method, name != func, (-1,), dtype)
    # Groups of one size share a call, since a year has 366 of them and only two or three sizes.
    sizes = _sizes(codes, count)
    classes = [np.flatnonzero(sizes == size) for size in np.unique(sizes)]
    members = [np.stack([np.flatnonzero(codes == group) for group in own]) for own in classes]
    order = np.concatenate(classes).argsort()
    return Plain.if_possible(OfGroups(kernel, members, order, q.ndim), uses_scipy=False)


def _reduce_lines(x: np.ndarray, codes: np.ndarray, reduced: int, options: Any) -> Any:
    result = flox.groupby_reduce(x, codes, axis=tuple(range(-reduced, 0)), **options)[0]
    return np.moveaxis(result, 0, -1) if result.ndim > x.ndim - reduced + 1 else result


@wraps("flox.scan:groupby_scan")
def _scan(original: Function, array: Any, *by: Any, axis: Any = -1, **options: Any) -> Any:
    x = in_native_order(sk.asarray(array, device=mesh_of(array, by)))
    codes, _ = _factorized(by, options.pop("expected_groups", None), False, sort=False)
    (axis,) = normalize_axis_tuple(tuple(np.ravel(axis)), x.ndim)
    options = {key: value for key, value in options.items() if key not in ("method", "engine")}
    call: Any = functools.partial(flox.groupby_scan, axis=axis - x.ndim, **options)
    dtype = call(np.ones((2,) * x.ndim, x.dtype), np.zeros((2,) * codes.ndim, np.intp)).dtype
    whole = max(codes.ndim, x.ndim - axis)
    count_import(x, "flox")
    ours, theirs = (",".join(f"n{d}" for d in range(n, 0, -1)) for n in (whole, codes.ndim))
    scanned = times.apply_gufunc(
        call, f"({ours}),({theirs})->({ours})", x, codes, output_dtypes=dtype, workspace=_WORKSPACE
    )
    return set_labels(scanned, labels_of(x))
