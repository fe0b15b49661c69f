"""The workers move what is needed and no more, and a dry run says so beforehand."""

import itertools
import math
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import reanalysis
from footprint import is_numbered, numbered
from redistribute import bytes_lacking

import skerry as sk
from skerry.units import GiB

S0, S1, S2, R, P = sk.Shard(0), sk.Shard(1), sk.Shard(2), sk.Replicate(), sk.Partial("sum")
TIDEWELL = {
    "shape": (16, 32),
    "dry_run": True,
    "sandbox": False,
    "memory_limit": 96 * GiB,
    "spill": False,
}


def moved_by(mesh: sk.Mesh, function: Callable[..., Any], *operands: Any) -> int:
    before = mesh.stats().bytes_moved
    _result = function(*operands)
    return mesh.stats().bytes_moved - before


def counted_and_predicted(mesh: sk.Mesh, function: Callable[..., Any], *arrays: Any) -> int:
    """The bytes that `function` moves, given the shape and placements of each operand."""
    found = []
    with sk.Mesh(mesh.shape, dry_run=True, sandbox=False, shard_above=0) as dry:
        for own in (mesh, dry):
            with own.as_default():
                operands = [sk.ones(shape, placements=placements) for shape, placements in arrays]
                found.append(moved_by(own, function, *operands))
    assert found[0] == found[1]
    return found[0]


@pytest.mark.parametrize("shape", [(7, 5), (2, 1), (301, 457)])
def test_each_worker_receives_exactly_what_it_lacks(mesh: sk.Mesh, shape: tuple[int, int]) -> None:
    for old, new in itertools.product(itertools.product((S0, S1, R), repeat=2), repeat=2):
        moved = counted_and_predicted(mesh, lambda x, new=new: x.redistribute(new), (shape, old))
        assert moved == bytes_lacking(mesh.shape, shape, old, new), (old, new)


@pytest.mark.parametrize(
    ("old", "new", "arrays"),
    [((P, P), (S0, S0), 5), ((P, P), (R, R), 10), ((S0, P), (S0, S1), 2), ((S0, P), (S0, R), 4)],
)
def test_large_partials_are_scattered_then_gathered(
    mesh: sk.Mesh, old: Any, new: Any, arrays: int
) -> None:
    moved = counted_and_predicted(mesh, lambda x: x.redistribute(new), ((600, 300), old))
    assert moved == arrays * 600 * 300 * 8


FIELD = ((6, 101, 203), (S1, S2))
ROW, COLUMN = 6 * 203 * 8, 6 * 101 * 8  # one boundary of the field


def analysis(x: sk.Array) -> sk.Array:
    return (sk.eye(6, placements=(R, R)) @ x.reshape(6, -1)).reshape(x.shape)


@pytest.mark.parametrize(
    ("function", "arrays", "most"),
    [
        (lambda x: x[:, 3:90, 10::2], [FIELD], 0),
        (lambda x: x.T, [FIELD], 0),
        (lambda x, y: sk.exp(x) * y, [FIELD, FIELD], 0),
        (lambda x, y: x @ y, [((12, 40, 50), (S0, S0)), ((12, 50, 30), (S0, S0))], 0),
        (analysis, [FIELD], 0),
        (lambda x: sk.roll(x, 1, axis=1), [FIELD], 2 * ROW),
        (lambda x: sk.roll(x, -1, axis=2), [FIELD], 3 * COLUMN),
        (lambda x: x[:, 1:] - x[:, :-1], [FIELD], ROW),
        (lambda x: sk.concat([x[:, 1:], x[:, -1:]], axis=1), [FIELD], ROW),
        (lambda x: sk.mean(x, axis=1).redistribute((R, S1)), [FIELD], 2 * ROW),
        (lambda x: sk.var(x, axis=1).redistribute((R, S1)), [FIELD], 4 * ROW),
        (lambda x: sk.cumsum(x, axis=1), [FIELD], 4 * ROW),
        (lambda x, w: x @ w, [((9000, 20), (S0, S0)), ((20, 8), (S0, S1))], 6 * 20 * 8 * 8),
        (lambda x: (x.T @ x).redistribute((R, R)), [((9000, 20), (S0, S0))], 10 * 20 * 20 * 8),
    ],
)
def test_these_move_nothing_or_only_boundaries_and_totals(
    mesh: sk.Mesh, function: Callable[..., Any], arrays: list[Any], most: int
) -> None:
    assert counted_and_predicted(mesh, function, *arrays) <= most


@pytest.mark.parametrize("largest", ["left", "right", "result"])
def test_a_product_keeps_its_largest_matrix_still(largest: str) -> None:
    big, small = 400_000, 20_000
    rows, inner, columns = {
        "left": (big, big, small),
        "right": (small, big, big),
        "result": (big, small, big),
    }[largest]
    with sk.Mesh(**TIDEWELL) as mesh:
        a, b = (sk.ones(s, placements=(S0, S1)) for s in [(rows, inner), (inner, columns)])
        held = mesh.stats().held_bytes
        # The other two are each passed along one mesh axis.
        assert moved_by(mesh, sk.matmul, a, b) <= (16 + 32) * big * small * 8
        assert mesh.stats().peak_bytes - held < 2 * big * big * 8 / mesh.size


def test_operands_of_one_size_both_move_once_rather_than_one_many_times() -> None:
    with sk.Mesh((4, 8), dry_run=True, sandbox=False) as mesh:
        x = sk.ones((2400, 700_000), placements=(S1, S0))
        assert moved_by(mesh, lambda: x @ x.T / 2) < 2.2 * x.nbytes


@pytest.mark.parametrize(
    ("size", "settings", "most"), [("tidewell", TIDEWELL, 0.5), ("medium", {"shape": (4, 8)}, 1.5)]
)
def test_the_main_job_is_planned_without_workers(size: str, settings: Any, most: float) -> None:
    with sk.Mesh(**settings | {"dry_run": True, "sandbox": False}) as mesh:
        reanalysis.run(sk, **reanalysis.inputs(sk, size, seed=0), watch=False)
        assert not mesh.workers
        assert mesh.stats().bytes_moved < most * 8 * math.prod(reanalysis.SIZES[size])


def main_job() -> Any:
    return reanalysis.run(sk, **reanalysis.inputs(sk, (6, 3, 150, 210), seed=1), watch=False)


def donations() -> Any:
    x = numbered((2051, 1027), (P, S0))
    for placements in [(R, S1), (S1, S1), (S0, P), (S0, S0)]:
        x = x.redistribute(placements, donate=True)
    return x


def medley() -> Any:
    a, b = numbered((1500, 1500), (S0, S1)), numbered((1500, 1500), (S1, S1))
    return sk.cumsum(sk.sort(a @ b + a.T, axis=0)), sk.concat([a, b[::-1]]).T.reshape(-1)


@pytest.mark.parametrize("program", [main_job, donations, medley])
def test_a_dry_run_gives_the_same_bytes_and_no_lower_a_peak(program: Callable[[], Any]) -> None:
    found = []
    for dry_run in (False, True):
        with sk.Mesh((2, 2), dry_run=dry_run, sandbox=False) as mesh:
            _result = program()
            found.append(mesh.stats())
    real, predicted = found
    assert real.bytes_moved == predicted.bytes_moved
    assert real.peak_bytes <= predicted.peak_bytes <= 2 * real.peak_bytes


def test_the_check_of_a_numbered_array_can_fail(mesh: sk.Mesh) -> None:
    x = numbered((5, 7), (S0, S1))
    np.testing.assert_array_equal(x.to_numpy().ravel(), np.arange(35))
    assert is_numbered(x) and not is_numbered(x[::-1])


def test_results_stay_where_they_were_computed():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False) as mesh:
        x = sk.ones((1000, 720, 1440))
        residual = x - sk.fft.irfft(sk.fft.rfft(x, axis=0), axis=0)
        before = mesh.stats().bytes_moved
        kept = [sk.median(residual, axis=0), sk.sort(residual, axis=0)]
        assert mesh.stats().bytes_moved == before
        kept.append(sk.fft.irfft2(sk.fft.rfft2(residual)))
        assert 0 < mesh.stats().bytes_moved - before < x.nbytes


def test_a_move_that_has_been_paid_for_is_used_again():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False) as mesh:
        x = sk.random.random((1000, 720, 1440), placements=[sk.Shard(0)] * 2)
        kept = sk.sort(x, axis=0), sk.argsort(x, axis=0)  # noqa: F841
        assert 0 < mesh.stats().bytes_moved < x.nbytes
