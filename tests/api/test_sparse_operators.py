"""A sparse matrix is placed once, moves only what it needs, and is never stale."""

import gc
import os
import signal

import numpy as np
import pytest
import scipy.sparse
import sparse

import skerry as sk
from skerry.driver.data import matrices
from skerry.ops import sparse_products

N = 60
X = np.random.default_rng(0).random(N)


def scattered(rows=N, format="csr"):
    return scipy.sparse.random_array((rows, N), density=0.1, format=format, rng=1)


@pytest.fixture
def placings(monkeypatch):
    calls, cut_up = [], sparse_products.cut_up
    monkeypatch.setattr(sparse_products, "cut_up", lambda *x: calls.append(0) or cut_up(*x))
    return calls


def test_a_loop_places_once_and_moves_only_halos(mesh, placings):
    operator = scipy.sparse.diags_array([1.0, -2, 1], offsets=[-1, 0, 1], shape=(N, N)).tocsr()
    x, right = sk.asarray(X), X
    mesh.wait()
    before = mesh.stats().bytes_moved
    for _ in range(5):
        x, right = x + 0.1 * (operator @ x), right + 0.1 * (operator @ right)
    assert (x.to_numpy() == right).all() and len(placings) == 1
    assert mesh.stats().bytes_moved - before == 5 * (2 * 5) * 8
    for _ in range(2):
        x @ operator.T.T.T
    assert len(placings) == 2


def _scale(a):
    a.data *= 2


def _set(a):
    a[3, 4] = 7


def _shift(a):
    places = a.indices if a.format in ("csr", "csc") else a.offsets if a.format == "dia" else a.col
    places[-1] = -N + 1 if a.format == "dia" else (places[-1] + 1) % N


@pytest.mark.filterwarnings("ignore::scipy.sparse.SparseEfficiencyWarning")
@pytest.mark.parametrize(
    ("format", "change"),
    [(format, change) for format in ("csr", "csc", "coo", "dia") for change in (_scale, _shift)]
    + [("bsr", _scale), ("csr", _set), ("lil", _set), ("dok", _set)],
)
def test_a_change_is_seen_by_later_products_alone(mesh, format, change):
    a, x = scattered(format=format), sk.asarray(X)
    first, old = a @ x, a @ X
    change(a)
    assert not np.allclose(old, a @ X)
    np.testing.assert_allclose((a @ x).to_numpy(), a @ X)
    np.testing.assert_allclose(first.to_numpy(), old)


def test_a_change_to_an_array_of_the_sparse_package(mesh):
    a, x = sparse.COO.from_scipy_sparse(scattered()), sk.asarray(X)
    for _ in range(2):
        np.testing.assert_allclose(sk.matmul(a, x).to_numpy(), a @ X)
        a.data[0] += 1


@pytest.mark.parametrize("rows", [0, 1, N, 200])
@pytest.mark.parametrize("dtype", ["f4", "i2", "c16"])
def test_every_placement(mesh, rows, dtype):
    a, x = (scattered(rows) * 9).astype("i2"), (np.outer(X[:5], X) * 9).astype(dtype)
    every = sk.Shard(0), sk.Shard(1), sk.Replicate()
    for placements in ((p, q) for p in every for q in every):
        found = sk.asarray(x, placements=placements) @ a.T
        assert found.dtype == dtype and (found.to_numpy() == x @ a.T).all()


def test_maps_that_are_split_both_ways_stay_where_they_are(mesh):
    a = scipy.sparse.eye_array(N, format="csr") * 2
    x = sk.asarray(X.reshape(6, 10), placements=(sk.Shard(0), sk.Shard(1)))
    before = mesh.stats().bytes_moved
    assert ((a @ x.reshape(-1)).reshape(6, 10).to_numpy() == 2 * X.reshape(6, 10)).all()
    assert mesh.stats().bytes_moved == before


def test_a_matrix_that_has_gone_is_forgotten(mesh):
    gc.collect()
    before, a = len(matrices._placed), scattered()
    product = a @ sk.asarray(X)
    assert len(matrices._placed) == min(before + 1, 16)
    del a
    assert len(matrices._placed) <= min(before, 15)
    np.testing.assert_allclose(product.to_numpy(), scattered() @ X)


def test_a_bad_index_is_refused(mesh):
    a = scattered()
    a.indices[0] = N
    with pytest.raises(ValueError, match="indices must be"):
        a @ sk.asarray(X)


def test_a_placed_matrix_outlasts_a_worker_and_a_cancellation():
    a = scipy.sparse.random_array((3000, 3000), density=0.002, format="csr", rng=1)
    with sk.Mesh(2, shard_above=0, on_failure="recover") as mesh:
        x = sk.ones(3000)
        right = (a @ x).to_numpy()
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        assert ((a @ x).to_numpy() == right).all()
        a @ x
        mesh.cancel()
        assert ((a @ x).to_numpy() == right).all()
