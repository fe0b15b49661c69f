"""Nothing is gathered or materialised: in dry runs of terabytes, and on real workers."""

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk

FIELD, LINE, TALL = (3650, 7200, 14400), (2**38,), (2**30, 300)
# A line, its operand's shape, the shards that it may add, and the share of it that may move.
JOBS = [
    ("np.nanmean(x, 0)", FIELD, 0.1, 0.01),
    ("np.nanstd(x, (1, 2))", FIELD, 0.1, 0.01),
    ("np.nanmax(x)", FIELD, 0.1, 0.01),
    ("np.nancumsum(x, 0)", FIELD, 1.1, 0.01),
    ("np.einsum('tyx,y->t', x, sk.ones(7200))", FIELD, 0.1, 0.01),
    ("np.average(x, 1, sk.ones(7200))", FIELD, 0.1, 0.01),
    ("np.gradient(x, axis=1)", FIELD, 1.2, 0.01),
    ("np.pad(x, ((0, 0), (2, 2), (0, 0)), 'wrap')", FIELD, 1.2, 0.01),
    ("np.nanmean(sliding_window_view(x, 365, 0), -1)", FIELD, 1, 0),
    ("np.nanstd(sliding_window_view(x, 9, 1), -1)", FIELD, 2.02, 0.03),
    ("sliding_window_view(x, 4000, 1).max(-1)", FIELD, 2, 1),
    ("(sliding_window_view(x, 31, 0) * np.hanning(31)).sum(-1)", FIELD, 1.1, 0),
    (
        "np.where((w := sliding_window_view(x, 31, 0)) > 0, w, np.zeros_like(w)).sum(-1)",
        FIELD,
        1.1,
        0,
    ),
    ("sliding_window_view(x, 31, 0).argmax(-1)", FIELD, 2.1, 0),
    ("sk.map_overlap(np.negative, x, depth=2)", FIELD, 1.1, 0.1),
    ("np.pad(x, 2, 'reflect')", FIELD, 1.1, 0.01),
    ("np.diff(x, 3, 1, prepend=0)", FIELD, 1.1, 0.02),
    ("np.cov(x, rowvar=False)", TALL, 0.1, 0.01),
    ("sk.apply_gufunc(lambda a: a.max(-1), '(y)->()', x, axis=1)", FIELD, 0.6, 1),
    ("np.fft.rfft(x, axis=1)", FIELD, 1.6, 1),
    ("sk.random.normal(0, 1, x.shape)", FIELD, 1.1, 0),
    ("np.fft.fft(x)", LINE, 4.1, 6),
    ("np.linalg.svd(x, full_matrices=False)", TALL, 1.27, 0.01),
    ("np.linalg.svd(x.T, full_matrices=False)", TALL, 1.27, 0.01),
    ("np.linalg.lstsq(x, x[:, 0])", TALL, 0.3, 0.01),
    ("np.linalg.pinv(x)", TALL, 1.27, 0.01),
    ("np.polyfit(x, x, 3, cov=True)", LINE, 0.1, 0.01),
    ("np.linalg.qr(x)", TALL, 1.27, 0.01),
]


@pytest.mark.parametrize(("line", "shape", "shards", "share"), JOBS, ids=[job[0] for job in JOBS])
def test_a_dry_run_of_terabytes(line, shape, shards, share):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit=32e9, spill=False) as mesh:
        x = sk.ones(shape)
        mesh.wait()
        found = eval(line, {"np": np, "sk": sk, "sliding_window_view": sliding_window_view, "x": x})
        stats = mesh.stats()
        assert found is not None
        assert stats.peak_bytes / (x.nbytes / 512) - 1 <= shards
        assert stats.bytes_moved / x.nbytes <= share


@pytest.mark.parametrize("name", ["eig", "eigvals"])
def test_a_large_square_factorisation_is_refused(name):
    with (
        sk.Mesh((16, 32), dry_run=True, sandbox=False),
        pytest.raises(sk.PlanError, match="whole on one worker"),
    ):
        getattr(np.linalg, name)(sk.ones((50_000, 50_000)))


def test_a_batch_is_split():
    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        x = sk.ones((7200, 14400, 8, 8))
        assert np.linalg.eigh(x).eigenvectors.placements == x.placements
        assert mesh.stats().bytes_moved == 0


@pytest.mark.parametrize("dtype", ["f8", "c8"])
def test_a_tall_ill_conditioned_matrix(mesh, dtype):
    """Several blocks on each worker, with repeated, zero and tiny columns."""
    rng = np.random.default_rng(0)
    a = rng.normal(size=(30_000, 37)) * np.logspace(0, -14, 37) @ rng.normal(size=(37, 37))
    a = (a + 1j * a[::-1] if dtype == "c8" else a).astype(dtype)
    a[:, 3], a[:, 20], a[:9000] = 0, a[:, 5], 0
    x, eps = sk.asarray(a), 100 * np.finfo(dtype).eps
    before = mesh.stats().bytes_moved
    u, s, vh = np.linalg.svd(x, full_matrices=False)
    assert mesh.stats().bytes_moved - before < a.nbytes / 10
    u, s, vh = u.to_numpy(), s.to_numpy(), vh.to_numpy()
    np.testing.assert_allclose(s, np.linalg.svdvals(a), atol=eps * s[0])
    np.testing.assert_allclose(u.conj().T @ u, np.eye(37), atol=eps)
    np.testing.assert_allclose(u * s @ vh, a, atol=eps * abs(a).max())


def test_a_tall_matrix_with_nan_raises_as_numpy_does(mesh):
    x = sk.ones((9000, 20))
    x[77, 3] = np.nan
    with pytest.raises(np.linalg.LinAlgError):
        np.linalg.svd(x, full_matrices=False).U.to_numpy()


@pytest.mark.parametrize("n", [2**20 + 2**10, 1_048_583])
def test_a_line_too_long_for_one_worker(mesh, n):
    a = np.random.default_rng(1).normal(size=n)
    found = np.fft.rfft(sk.asarray(a))
    assert found.placements == (sk.Shard(0), sk.Shard(0))
    np.testing.assert_allclose(found.to_numpy(), np.fft.rfft(a), atol=1e-14 * n**0.5, rtol=0)


@pytest.mark.parametrize(("lengths", "axes"), [((30,), (0,)), ((7,), (2,)), ((3, 4), (1, 2))])
def test_windows_over_many_blocks(mesh, lengths, axes):
    a = np.random.default_rng(2).normal(1e6, 1, size=(300, 9, 150))
    a[a > 1e6 + 2], a[5, 5, 5] = np.nan, np.inf
    over = tuple(range(3, 3 + len(axes)))
    theirs, ours = (sliding_window_view(x, lengths, axes) for x in (a, sk.asarray(a)))
    with np.errstate(invalid="ignore"):
        for function in (np.nanmean, np.nanstd, np.max):
            got = function(ours, over).to_numpy()
            np.testing.assert_allclose(got, function(theirs, over), rtol=1e-12)


def test_windows_take_no_more_memory_than_their_source():
    with sk.Mesh((2,), shard_above=0) as mesh:
        x = sk.random.default_rng(0).random(2_000_000)
        windows = sliding_window_view(x, 100)
        assert float(np.nanstd(windows, -1).mean()) == pytest.approx(12**-0.5, rel=0.02)
        assert float((windows[::7] @ sk.ones(100)).mean()) == pytest.approx(50, rel=0.01)
        assert mesh.stats().peak_bytes < 3.5 * x.nbytes / 2
