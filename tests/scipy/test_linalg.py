"""`skerry.scipy.linalg` and `sparse.linalg`, beside SciPy."""

import sys

import numpy as np
import pytest
import scipy.linalg
import scipy.sparse
from scipy.sparse import linalg as solvers

import skerry as sk
from skerry.scipy import linalg
from skerry.scipy.sparse import linalg as our_solvers
from tests.scipy.comparing import On, compare, field, ours, same

ROOTS = field(2, 4, 12, 12)
SQUARE, TALL = ROOTS @ ROOTS.mT / 30 + np.eye(12), field(2, 4, 14, 10)
CALLS = [
    *((name, [SQUARE], {}) for name in ["cholesky", "det", "expm", "inv", "eigvalsh", "pinvh"]),
    *((name, [TALL], {}) for name in ["lu", "pinv", "polar", "qr", "svd", "svdvals"]),
    ("cholesky", [SQUARE], {"lower": True}),
    ("eigh", [SQUARE, SQUARE[::-1]], {}),
    ("norm", [TALL], {"axis": (-2, -1), "ord": 1}),
    ("qr", [TALL.mT], {"mode": "economic", "pivoting": True}),
    ("solve", [SQUARE, field(2, 4, 12, 20)], {"assume_a": "pos"}),
    ("solve_triangular", [SQUARE, field(2, 4, 12, 3)], {"trans": "T", "unit_diagonal": True}),
    ("svd", [TALL], {"full_matrices": False}),
]


@pytest.mark.parametrize(("name", "args", "kwargs"), CALLS, ids=[x[0] for x in CALLS])
def test_a_stack_and_one_matrix(mesh, name, args, kwargs):
    compare(f"linalg.{name}", *map(On, args), **kwargs)
    compare(f"linalg.{name}", *(On(x[0, 0].astype("f4")) for x in args), **kwargs)


@pytest.mark.parametrize("lower", [False, True])
def test_factors_and_vectors(mesh, lower):
    a, b = SQUARE[0, 0], field(12)
    factor = linalg.cho_factor(sk.asarray(a), lower)
    same(linalg.cho_solve(factor, b), scipy.linalg.solve(a, b))
    compare("linalg.solve", On(SQUARE), b)


def test_one_large_matrix_is_spread_and_advice():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False):
        u, _, _ = linalg.svd(sk.ones((10**7, 50)), full_matrices=False)
        assert u.placements == (sk.Shard(0),) * 2
        with pytest.raises(ValueError, match="without a subset"):
            linalg.eigh(sk.eye(20), subset_by_index=[0, 3])
        assert linalg.eigh(sk.eye(20))[0][:4].shape == (4,)


N = 40
SYMMETRIC = scipy.sparse.diags_array([-1.0, 4, -1], offsets=[-3, 0, 3], shape=(N, N)).tocsr()
SKEWED = (SYMMETRIC + scipy.sparse.eye_array(N, k=1) * (0.5 + 0.2j)).tocsr()


@pytest.fixture
def no_gathering(monkeypatch):
    monkeypatch.setattr(sys.modules["skerry.api.array"], "_IMPLICIT_READ", 64)


@pytest.mark.parametrize("name", sorted(our_solvers.TABLE.keys() - {"eigs", "eigsh", "svds"}))
def test_solvers_take_scipys_steps(mesh, no_gathering, name):
    a, b = SYMMETRIC if name in ("cg", "minres") else SKEWED, field(N)
    b = b * (1 + 1j) if name == "lsmr" else b
    limit = {"iter_lim": 3} if name == "lsqr" else {"maxiter": 3}
    limit |= {"restart": 2} if name == "gmres" else {}
    compare(f"sparse.linalg.{name}", a, On(b))
    compare(f"sparse.linalg.{name}", On(a.toarray().real), b[:, None], x0=b, **limit)
    if name not in ("lsqr", "lsmr", "qmr"):
        compare(
            f"sparse.linalg.{name}", a, On(b), x0="Mb", M=scipy.sparse.eye_array(N) / 4, **limit
        )


def test_operators_get_vectors_on_the_mesh(mesh, no_gathering):
    seen, steps = set(), []

    def shifted(x):
        seen.add(type(x))
        return np.roll(x, 1)

    shift = solvers.LinearOperator((N, N), shifted, lambda x: np.roll(x, -1), dtype=float)
    a = (
        2 * solvers.aslinearoperator(SYMMETRIC)
        + shift @ shift.T
        + solvers.aslinearoperator(SKEWED).H
    )
    ours("sparse.linalg.bicg", a, On(field(N)), callback=steps.append)
    assert seen == {sk.Array} and isinstance(steps[-1], sk.Array)
    compare("sparse.linalg.bicg", a, On(field(N)))
    compare("sparse.linalg.lsqr", SYMMETRIC[:, :25], On(field(N)), damp=0.1, calc_var=True)
    with pytest.raises(ValueError, match="incompatible"):
        ours("sparse.linalg.cg", SYMMETRIC, On(field(N + 1)))


def test_leading_modes_of_a_matrix_that_stays_on_the_mesh(mesh, no_gathering):
    for a in TALL[0, 0], TALL[0, 0].T * (1 + 1j):
        values = our_solvers.svds(sk.asarray(a), 3, rng=0)[1]
        np.testing.assert_allclose(values, solvers.svds(a, 3, rng=0)[1])
    values = our_solvers.eigsh(sk.asarray(SQUARE[0, 0]), 2)[0]
    np.testing.assert_allclose(values, np.linalg.eigvalsh(SQUARE[0, 0])[-2:])
