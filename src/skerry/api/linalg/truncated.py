"""The leading part of a singular value decomposition, as EOF analysis needs."""

from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.functions.elementwise import sign
from skerry.api.functions.taking import take_along_axis
from skerry.api.linalg.factorisations import qr, svd


def thin_svd(x: Array, k: int | None = None, **ignored: Any) -> tuple[Array, Array, Array]:
    u, s, vh = svd(x, full_matrices=False)
    return u[:, :k], s[:k], vh[:k]


def randomized_svd(
    x: Array,
    n_components: int,
    n_oversamples: int = 10,
    n_iter: Any = "auto",
    random_state: Any = None,
    **ignored: Any,
) -> tuple[Array, Array, Array]:
    """Halko, Martinsson and Tropp's method, which only multiplies by `x` and its adjoint.

    The parameters, the random draws and the signs are scikit-learn's, so that a seed gives its
    answer. With no seed the draws are still always the same, as results must be repeatable.
    """
    if n_iter == "auto":
        n_iter = 7 if n_components < 0.1 * min(x.shape) else 4
    if not hasattr(random_state, "normal"):
        random_state = np.random.RandomState(random_state or 0)
    wide = x.shape[0] < x.shape[1]
    tall = x.T if wide else x
    basis = random_state.normal(size=(tall.shape[1], n_components + n_oversamples))
    basis = basis.astype(np.result_type(x.real.dtype, np.float32))
    for _ in range(n_iter):
        basis = qr(_adjoint_times(tall, qr(tall @ basis).Q)).Q
    basis = qr(tall @ basis).Q
    u, s, vh = thin_svd(basis.conj().T @ tall, n_components)
    u, vh = (vh.T, (basis @ u).T) if wide else (basis @ u, vh)
    signs = sign(take_along_axis(u, abs(u).argmax(axis=0, keepdims=True), axis=0))
    return u * signs.conj(), s, vh * signs.T


def _adjoint_times(x: Array, y: Array) -> Array:
    return (y.conj().T @ x).conj().T  # which never makes a conjugate copy of `x`
