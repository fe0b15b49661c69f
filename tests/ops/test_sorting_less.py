"""Ways to sort less: counting integers, bracketing quantiles, and sharing out a slice."""

from types import SimpleNamespace

import numpy as np
import pytest

import skerry as sk
from skerry.ops import lookups, quantiles, sorting

ALONE = SimpleNamespace(size=1, member=0, all_reduce=lambda x, _: x, concatenate=lambda x: x)


@pytest.mark.parametrize("dtype", "bBhHiIlL")
def test_close_integers_are_counted_at_either_end_of_their_range(mesh, dtype, monkeypatch):
    monkeypatch.setattr(sorting, "sorted_copy", None)
    monkeypatch.setattr(lookups, "sorted_copy", None)
    info, rng = np.iinfo(dtype), np.random.default_rng(0)
    span = min(40_000, info.max - info.min)
    ends = (info.min, info.min + span), (info.max - span, info.max)
    parts = [rng.integers(*own, 2**17, dtype, endpoint=True) for own in ends]
    table, counts = np.unique(data := np.concatenate(parts), return_counts=True)
    found = np.zeros_like(counts)
    for part in parts:
        np.testing.assert_array_equal(sorting.distinct_numbers(part), np.unique(part), strict=True)
        lookups.occurrences(found, [table], [part])
    np.testing.assert_array_equal(found, counts)
    for ours, want in zip(np.unique(sk.asarray(data), return_counts=True), (table, counts)):
        np.testing.assert_array_equal(ours.to_numpy(), want, strict=True)


LINES = {
    "noise": lambda x: x,
    "in order": np.sort,
    "ties": lambda x: (x * 7).astype("i4"),
    "gaps": lambda x: np.where(x < 0.3, np.nan, np.where(x > 0.9, np.inf, x)),
    "a few numbers": lambda x: np.where(x < 2e-7, x, np.nan),
}


@pytest.mark.filterwarnings("ignore:invalid value")
@pytest.mark.parametrize("kind", LINES)
def test_quantiles_of_a_long_line_are_numpys(mesh, kind):
    data = LINES[kind](np.random.default_rng(0).random(quantiles._BRACKETED + 3, "f4"))
    x, q = sk.asarray(data), [0, 0.31, 0.95, 1]
    want = np.quantile(np.sort(data[data == data]), q, method="lower")
    np.testing.assert_array_equal(np.nanquantile(x, q, method="lower").to_numpy(), want)
    np.testing.assert_array_equal(np.median(x).to_numpy(), np.median(data))


@pytest.mark.parametrize(("deviations", "sorts"), [(3.5, False), (0, True)])
def test_tiles_are_sorted_only_if_a_bracket_misses(monkeypatch, deviations, sorts):
    cut, cuts, double = quantiles._cut, [], np.dtype(float)
    monkeypatch.setattr(quantiles, "_cut", lambda *given: cuts.append(1) or cut(*given))
    monkeypatch.setattr(quantiles, "_DEVIATIONS", deviations)
    monkeypatch.setattr(quantiles, "_BRACKETED", 2**21)
    line = np.random.default_rng(0).random(2**21)
    task = quantiles.LongQuantiles(
        quantiles.Quantiles((0.5,), double, "median", False, (0,), double), None
    )
    assert (task._of_line(ALONE, line, len(line)), bool(cuts)) == (np.median(line), sorts)


@pytest.mark.parametrize("function", [np.sort, np.argsort])
def test_a_slice_is_shared_out_before_it_is_sorted(mesh, function):
    data = np.random.default_rng(0).integers(999, size=2**22)
    x = sk.asarray(data)[: 2**20]
    assert str(sk.explain(function, x).schedule).count("(moves") == 2
    want = function(data[: 2**20], stable=True)
    np.testing.assert_array_equal(function(x).to_numpy(), want, strict=True)


def test_a_long_line_keeps_the_sign_of_its_zeros(mesh):
    x = sk.full(quantiles._BRACKETED, -0.0, dtype="f4")
    assert np.signbit(np.quantile(x, 0.5, method="lower").to_numpy())
