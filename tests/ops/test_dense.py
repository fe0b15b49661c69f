"""One matrix that all the workers factorise together. Here any of over 64 bytes counts as large."""

import os
import signal
import threading

import numpy as np
import pytest
import scipy.linalg
from numpy.linalg import LinAlgError

import skerry as sk
from skerry import Replicate, Shard
from skerry.plan import Policy
from skerry.scipy import linalg

PLACEMENTS = [
    (Shard(0), Shard(1)),
    (Shard(1), Shard(0)),
    (Shard(0), Shard(0)),
    (Shard(1), Shard(1)),
    (Replicate(), Shard(0)),
]


@pytest.fixture
def shared(mesh, monkeypatch):
    """No matrix may be held whole."""
    policy = Policy(shard_above=0, large=2048, last_resort=2048)
    monkeypatch.setattr(mesh._program, "policy", policy)


def random(shape, dtype="f8"):
    real, imaginary = np.random.default_rng(shape).normal(size=(2, *shape))
    return (real + 1j * imaginary if np.dtype(dtype).kind == "c" else 9 * real).astype(dtype)


def definite(n, dtype="f8"):
    a = random((n, n), dtype)
    return a @ a.conj().T + 99 * np.eye(n, dtype=dtype)


def assert_close(ours, theirs):
    assert (ours.dtype, ours.shape) == (theirs.dtype, theirs.shape)
    tolerance = 2e-4 if ours.dtype in ("f4", "c8") else 1e-10
    scale = abs(theirs[np.isfinite(theirs)]).max(initial=0)
    np.testing.assert_allclose(ours.to_numpy(), theirs, rtol=0, atol=tolerance * scale)


@pytest.mark.parametrize(
    ("n", "dtype", "placements"),
    [
        *((201, "f8", placements) for placements in PLACEMENTS),
        *((67, dtype, PLACEMENTS[0]) for dtype in ["f4", "c8", "c16", "i8"]),
        (17, "f8", PLACEMENTS[2]),
    ],
)
def test_the_results_are_numpys(shared, n, dtype, placements):
    a, c = random((n, n), dtype), definite(n, dtype)
    x, y = (sk.asarray(m, placements=placements) for m in (a, c))
    for upper in (False, True):
        assert_close(np.linalg.cholesky(y, upper=upper), np.linalg.cholesky(c, upper=upper))
    for b in random((n,), dtype), random((n, 300)), random((2, n, 3), "c8"), np.ones((n, 0)):
        assert_close(np.linalg.solve(x, b), np.linalg.solve(a, b))
    assert_close(np.linalg.inv(x), np.linalg.inv(a))
    assert_close(np.linalg.det(x / 40), np.linalg.det(a / 40))
    for ours, theirs in zip(np.linalg.slogdet(x), np.linalg.slogdet(a), strict=True):
        assert_close(ours, theirs)


def test_an_ill_conditioned_system_has_as_small_a_residual_as_lapacks(shared):
    u, _, vh = np.linalg.svd(random((300, 300)))
    a = (u * np.logspace(0, -14, 300)) @ vh
    b = a @ random((300, 9))
    ours, again = (np.linalg.solve(sk.asarray(a), b).to_numpy() for _ in "12")
    assert ours.tobytes() == again.tobytes()
    assert abs(a @ ours - b).max() < 3 * abs(a @ np.linalg.solve(a, b) - b).max()


@pytest.mark.parametrize("place", [0, 70, 149])
def test_a_matrix_with_no_factor_raises_at_the_call(shared, place):
    a = definite(150)
    a[place] = a[:, place] = 0
    x = sk.asarray(a)
    with pytest.raises(LinAlgError, match="not positive definite"):
        np.linalg.cholesky(x)
    for call in np.linalg.inv, lambda x: np.linalg.solve(x, a[0]):
        with pytest.raises(LinAlgError, match="Singular matrix"):
            call(x)
    with pytest.raises(LinAlgError, match=r"(?i)singular matrix"):
        linalg.solve_triangular(x, a[0])
    assert [*map(float, np.linalg.slogdet(x)), float(np.linalg.det(x))] == [0, -np.inf, 0]


def test_nan_spreads_as_in_numpy_and_not_from_the_unused_triangle(shared):
    a = definite(150)
    a[3, 140] = a[4, 5] = a[100, 40] = np.nan
    x = sk.asarray(a)
    assert_close(np.linalg.cholesky(x), np.linalg.cholesky(a))
    assert_close(np.linalg.solve(x, a[0]), np.linalg.solve(a, a[0]))
    assert np.isnan(float(np.linalg.slogdet(x).logabsdet))
    with pytest.raises(ValueError, match="infs or NaNs"):
        linalg.cho_factor(x)


@pytest.mark.parametrize("lower", [False, True])
def test_scipys_functions_share_a_matrix_too(shared, lower):
    a, b = definite(90, "c16"), random((90, 4))
    x, solution = sk.asarray(a), np.linalg.solve(a, b)
    assert_close(linalg.cho_solve(linalg.cho_factor(x, lower=lower), b), solution)
    for kind in "gen", "pos", "her":
        half = sk.asarray(a if kind == "gen" else np.tril(a) if lower else np.triu(a))
        assert_close(linalg.solve(half, b, lower=lower, assume_a=kind), solution)
    assert_close(linalg.solve(x, b, transposed=False), solution)
    assert_close(linalg.inv(x), scipy.linalg.inv(a))
    assert_close(linalg.det(x / 200), scipy.linalg.det(a / 200))
    for trans, unit in (0, False), ("T", True), (2, False):
        options = {"trans": trans, "lower": lower, "unit_diagonal": unit}
        theirs = scipy.linalg.solve_triangular(a / 200, b[:, 0], **options)
        assert_close(linalg.solve_triangular(x / 200, b[:, 0], **options), theirs)


@pytest.mark.parametrize("name", ["solve", "solve_triangular"])
def test_scipy_finds_no_matrix_singular_if_there_is_nothing_to_solve(shared, name):
    a, b = np.zeros((30, 30)), np.ones((30, 0), "f4")
    assert_close(getattr(linalg, name)(sk.asarray(a), b), getattr(scipy.linalg, name)(a, b))


def test_a_refusal_says_from_what_size_a_matrix_is_shared():
    refusal = pytest.raises(sk.PlanError, match=r"single matrix of over 64\.0 MiB")
    with sk.Mesh(2, dry_run=True, sandbox=False, memory_limit="100 MiB"), refusal:
        np.linalg.inv(sk.ones((2400, 2400)))


@pytest.mark.parametrize("name", ["cholesky", "inv", "det", "solve"])
def test_fifty_thousand_square_takes_a_few_shards(name):
    with sk.Mesh(
        (16, 32), dry_run=True, sandbox=False, memory_limit="400 MiB", spill=False
    ) as mesh:
        a = sk.random.default_rng(0).random((50_000, 50_000))
        getattr(np.linalg, name)(*[a, a[0]][: 1 + (name == "solve")]).persist()
        assert a.nbytes / 512 < mesh._program.ledger.peak < 8 * a.nbytes / 512


@pytest.mark.long
def test_a_worker_that_dies_in_the_middle_changes_no_bit():
    with sk.Mesh(2, on_failure="recover") as mesh:
        a = sk.random.default_rng(0).random((3000, 3000)).persist()
        first = np.linalg.inv(a).to_numpy()
        pid = mesh.workers[1].pid
        killer = threading.Timer(0.3, os.kill, (pid, signal.SIGKILL))
        killer.start()
        again = np.linalg.inv(a)
        assert mesh.recoveries == 1, "the worker must die within the call, not as it is fetched"
        killer.join()
        assert mesh.workers[1].pid != pid
        assert again.to_numpy().tobytes() == first.tobytes()
        np.testing.assert_allclose(a[:9].to_numpy() @ first, np.eye(9, 3000), rtol=0, atol=1e-8)
