"""Tall matrices so wide that each block of rows is factorised a panel of columns at a time."""

import numpy as np
import pytest

import skerry as sk


def drawn(shape, dtype):
    real, imaginary = np.random.default_rng(shape).normal(size=(2, *shape))
    return (real + 1j * imaginary if np.dtype(dtype).kind == "c" else real).astype(dtype)


# The second has fewer rows than columns on each worker, and a last panel of one column.
@pytest.mark.parametrize(("shape", "workers"), [((900, 300), (2,)), ((1540, 450), (2, 2))])
@pytest.mark.parametrize("dtype", ["f4", "f8", "c16"])
def test_a_wide_block_gives_numpys_factors_and_solutions(meshes, shape, workers, dtype):
    a, b = drawn(shape, dtype), drawn((shape[0], 3), "c16")
    x, tolerance = sk.asarray(a, device=meshes(workers)), 500 * np.finfo(dtype).eps
    q, r = (factor.to_numpy() for factor in np.linalg.qr(x))
    assert q.dtype == r.dtype == dtype and not np.tril(r, -1).any()
    np.testing.assert_allclose(q @ r, a, 0, tolerance)
    np.testing.assert_allclose(q.conj().T @ q, np.eye(shape[1]), 0, tolerance)
    solution = np.linalg.lstsq(x, sk.asarray(b, device=x.mesh))[0].to_numpy()
    np.testing.assert_allclose(solution, np.linalg.lstsq(a, b)[0], 0, tolerance)


def test_a_wide_block_that_lacks_rank_has_an_orthogonal_q(meshes):
    a = drawn((900, 300), "f8")
    a[:, 130], a[:, 299] = 0, a[:, 3]
    q, r = (x.to_numpy() for x in np.linalg.qr(sk.asarray(a, device=meshes((2,)))))
    np.testing.assert_allclose(q @ r, a, 0, 1e-13)
    np.testing.assert_allclose(q.T @ q, np.eye(300), 0, 1e-13)
