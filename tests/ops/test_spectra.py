"""`eigh`, `svd` and `qr` that all the workers share. Here one of over 2 KiB counts as large."""

import os
import signal

import numpy as np
import pytest
import scipy.linalg
from numpy.linalg import LinAlgError

import skerry as sk
from skerry.scipy import linalg
from tests.ops.test_dense import PLACEMENTS, assert_close, random, shared

__all__ = ["shared"]
N = 150
STEPS = np.arange(N)


def with_spectrum(values):
    q = np.linalg.qr(random((N, N))).Q
    return (q * values) @ q.T


def banded(diagonal, beside):
    beside = np.broadcast_to(beside, N)[1:]
    return np.diag(np.broadcast_to(diagonal, N)) + np.diag(beside, 1) + np.diag(beside, -1)


GRADES = np.logspace(0, -100, N)
HARD = {
    "zero": lambda: np.zeros((N, N)),
    "identity": lambda: np.eye(N),
    "reversal": lambda: np.eye(N)[::-1],
    "ones": lambda: np.ones((N, N)),
    "diagonal": lambda: banded(STEPS % 7 - 3.0, 0),
    "two values": lambda: with_spectrum(STEPS % 2 * 2.0 - 1),
    "clusters": lambda: with_spectrum(STEPS % 3 + STEPS * 1e-15),
    "looser clusters": lambda: with_spectrum(STEPS % 3 + STEPS * 1e-9),
    "rank three": lambda: with_spectrum(1.0 * (STEPS < 3)),
    "falling values": lambda: with_spectrum(np.logspace(0, -30, N)),
    "graded down": lambda: with_spectrum(STEPS) * GRADES * GRADES[:, None],
    "graded up": lambda: (with_spectrum(STEPS) * GRADES * GRADES[:, None])[::-1, ::-1],
    "laplacian": lambda: banded(2.0, -1),
    "no diagonal": lambda: banded(0.0, np.sqrt(STEPS * (N - STEPS))),
    "wilkinson": lambda: banded(abs(STEPS - N / 2), 1),
    "glued": lambda: banded(abs(STEPS % 21 - 10.0), np.where(STEPS % 21, 1, 1e-8)),
    "weak links": lambda: banded(1.0, 1e-15),
    "hilbert": lambda: 1 / (1 + STEPS + STEPS[:, None]),
    "huge": lambda: with_spectrum(STEPS) * 1e300,
    "tiny": lambda: with_spectrum(STEPS) * 1e-300,
}


def error_of(a, left, values, right):
    """The worst of the product's, relative to the norm, and each factor's orthogonality's."""
    left, values, right = (np.asarray(x).astype("c16") for x in (left, values, right))
    k, norm = len(values), abs(values).max() or 1
    skews = (abs(x.conj().T @ x - np.eye(x.shape[1])).max() for x in (left, right.T))
    return np.max([abs(left[:, :k] * values @ right[:k] - a).max() / norm, *skews])


def assert_factors(a, ours, lapacks, values):
    """Within 40 roundings, or else twice LAPACK's own error on the same matrix, up to 64."""
    assert [(x.dtype, x.shape) for x in ours] == [(x.dtype, x.shape) for x in lapacks]
    bound = 40 * np.finfo(a.dtype).eps
    assert abs(ours[1].to_numpy() - values).max() <= bound * abs(values).max()
    assert error_of(a, *ours) <= np.clip(2 * error_of(a, *lapacks), bound, 1.6 * bound)


def check_eigh(a, placements=None):
    a = a / 2 + a.conj().T / 2
    values, vectors = np.linalg.eigh(x := sk.asarray(a, placements=placements))
    w, v = np.linalg.eigh(a)
    assert_factors(a, (vectors, values, vectors.conj().T), (v, w, v.conj().T), w)
    return x, values


def check_svd(a, placements=None, full=False):
    u, s, vh = np.linalg.svd(x := sk.asarray(a, placements=placements), full)
    # The values that come with LAPACK's vectors can themselves be off by 65 roundings.
    assert_factors(a, (u, s, vh), np.linalg.svd(a, full), np.linalg.svdvals(a))
    return x, s


@pytest.mark.parametrize("check", [check_eigh, check_svd])
@pytest.mark.parametrize("name", HARD)
def test_a_hard_spectrum_is_as_accurate_as_lapacks(shared, name, check):
    check(HARD[name]())


KINDS = [*zip(["f8", "c16", "f4", "c8", "f8"], PLACEMENTS, strict=True)]


@pytest.mark.parametrize(("dtype", "placements"), KINDS)
def test_eigh_reads_one_triangle_wherever_it_lies(shared, dtype, placements):
    x, values = check_eigh(a := random((67, 67), dtype), placements)
    assert np.linalg.eigvalsh(x).to_numpy().tobytes() == values.to_numpy().tobytes()
    a[3, 60] = a[4, 5] = np.nan
    for matrix, triangle in (a, "L"), (a.T, "u"):
        ours = np.linalg.eigh(sk.asarray(matrix, placements=placements), triangle)
        for own, theirs in zip(ours, np.linalg.eigh(matrix, triangle), strict=True):
            assert_close(abs(own), abs(theirs))


@pytest.mark.parametrize("shape", [(41, 41), (50, 49), (23, 70), (600, 1), (2, 300)])
@pytest.mark.parametrize(("dtype", "placements"), KINDS)
def test_svd_and_qr_take_any_shape(shared, shape, dtype, placements):
    a = random(shape, dtype)
    for full in False, True:
        x, _ = check_svd(a, placements, full)
    assert_close(np.linalg.svdvals(x), np.linalg.svdvals(a))
    for mode in ["complete", "reduced"] if min(shape) > 2 else ["complete"]:
        for ours, theirs in zip(np.linalg.qr(x, mode), np.linalg.qr(a, mode), strict=True):
            assert_close(ours, theirs)
    assert_close(abs(np.linalg.qr(x, "r")), abs(np.linalg.qr(a, "r")))


@pytest.mark.parametrize("shape", [(50, 50), (50, 40), (40, 50)])
def test_a_slice_with_uneven_shards_is_factorised(shared, shape):
    whole = random(shape)
    a, x = whole[4:, :-4], sk.asarray(whole, placements=[sk.Shard(0), sk.Shard(1)]).persist()
    for function in np.linalg.svd, np.linalg.qr:
        for ours, theirs in zip(function(x[4:, :-4]), function(a), strict=True):
            own = np.s_[:36, :36][: theirs.ndim]
            assert_close(abs(ours[own]), abs(theirs[own]))


def test_qr_keeps_the_digits_of_each_column(shared):
    a = random((40, 30)) * (sizes := np.logspace(250, -250, 30))
    (q, r), theirs = np.linalg.qr(sk.asarray(a)), np.linalg.qr(a)
    assert_close(q, theirs.Q)
    assert_close(r / sizes, theirs.R / sizes)


def test_what_is_built_on_them_shares_the_matrix_too(shared):
    a, b = random((60, 9), "i8") @ random((9, 45), "i8"), random((60,))
    x = sk.asarray(a)
    assert int(np.linalg.matrix_rank(x)) == 9
    assert_close(np.linalg.pinv(x), np.linalg.pinv(a))
    assert_close(np.linalg.lstsq(x, b)[0], np.linalg.lstsq(a, b)[0])
    assert_close(np.linalg.norm(x, 2), np.linalg.norm(a, 2))


@pytest.mark.parametrize("name", ["eigh", "svd", "qr"])
def test_the_bits_repeat(shared, name):
    first, again = (getattr(np.linalg, name)(sk.asarray(random((70, 70)))) for _ in "12")
    assert [x.to_numpy().tobytes() for x in first] == [x.to_numpy().tobytes() for x in again]


def test_a_matrix_that_is_not_finite_gives_no_numbers(shared):
    a = random((40, 40))
    a[30, 20] = np.nan
    assert all(np.isnan(x.to_numpy()).all() for x in np.linalg.eigh(sk.asarray(a)))
    for name in "eigvalsh", "svd", "svdvals":
        for x in a, sk.asarray(a):
            with pytest.raises(LinAlgError, match="did not converge"):
                getattr(np.linalg, name)(x)
    r = np.linalg.qr(sk.asarray(a), "r")
    assert_close(r[:, :21], np.linalg.qr(a, "r")[:, :21])
    a[30, 20] = np.inf
    assert all(np.isnan(x.to_numpy()).all() for x in np.linalg.svd(sk.asarray(a)))
    for x in a, sk.asarray(a):
        with pytest.raises(LinAlgError, match="did not converge"):
            np.linalg.eigvalsh(x)
    with pytest.raises(ValueError, match="UPLO"):
        np.linalg.eigh(sk.asarray(a), "X")


@pytest.mark.parametrize(
    ("name", "shape", "options"),
    [
        *((name, (50_000, 50_000), {}) for name in ["eigh", "svd", "qr"]),
        ("svd", (3650, 720 * 1440), {"full_matrices": False}),
    ],
)
def test_real_sizes_take_under_a_gibibyte(name, shape, options):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit="1 GiB", spill=False) as mesh:
        a = sk.random.default_rng(0).random(shape)
        for factor in getattr(np.linalg, name)(a, **options):
            factor.persist()
        assert mesh._program.ledger.peak > 3 * a.nbytes / 512


@pytest.mark.parametrize("lower", [False, True])
def test_scipys_eigh_shares_a_general_problem_too(shared, lower):
    a, b = random((30, 30), "c16"), random((30, 30)) + 900 * np.eye(30)
    for given, kind in ([a], 1), ([a, b], 1), ([a, b], 2), ([a, b], 3):
        ours, options = [*map(sk.asarray, given)], {"lower": lower, "type": kind}
        pairs = zip(
            linalg.eigh(*ours, **options), scipy.linalg.eigh(*given, **options), strict=True
        )
        for own, theirs in pairs:
            assert_close(abs(own), abs(theirs))
        assert_close(linalg.eigvalsh(*ours, **options), scipy.linalg.eigvalsh(*given, **options))


@pytest.mark.parametrize(
    ("name", "options"),
    [
        *(("qr", {"mode": mode}) for mode in ["full", "economic", "r"]),
        *(("svd", {"full_matrices": full}) for full in [True, False]),
    ],
)
def test_scipys_svd_and_qr_share_a_matrix_too(shared, name, options):
    a = random((40, 30), "f4")
    ours = getattr(linalg, name)(sk.asarray(a), **options)
    for own, theirs in zip(ours, getattr(scipy.linalg, name)(a, **options), strict=True):
        assert own.shape == theirs.shape
        assert_close(abs(own[..., :30]), abs(theirs[..., :30]))


def test_the_advice_of_each_refusal_works_when_it_is_followed():
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit="7 GiB"):
        tall, stack = sk.ones((10**6, 8)), sk.ones((2, 20_000, 20_000))
        for name, x, advice, followed in [
            ("svd", tall, "pass full_matrices=False", lambda: np.linalg.svd(tall, False).U),
            ("eig", stack[0], "use eigh", lambda: np.linalg.eigh(stack[0])[1]),
            ("inv", stack, "one at a time", lambda: np.stack([*map(np.linalg.inv, stack)])),
        ]:
            with pytest.raises(sk.PlanError, match=advice):
                getattr(np.linalg, name)(x)
            assert followed().persist().shape == x.shape
        with pytest.raises(sk.PlanError, match="pass mode='reduced'"):
            np.linalg.qr(tall, "complete")
        assert np.linalg.qr(tall, mode="reduced").Q.persist().shape == tall.shape


@pytest.mark.long
def test_factors_that_were_lost_with_a_worker_come_back_with_the_same_bits(monkeypatch):
    with sk.Mesh(2, on_failure="recover") as mesh:
        monkeypatch.setattr(mesh._program, "policy", mesh._program.policy._replace(large=2048))
        a = sk.random.default_rng(0).random((90, 70))
        factors = [*np.linalg.svd(a), *np.linalg.eigh(a[:70])]
        first = [x.to_numpy().tobytes() for x in factors]
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        mesh.wait()
        assert [x.to_numpy().tobytes() for x in factors] == first
        assert mesh.recoveries == 1
