"""Under the checker's tight thresholds, these matrices are tall and these lines are long."""

import numpy as np

from skerry.tools.checking.checker import Case


def finite(name, function, shapes, dtypes=("f8", "c16")):
    return Case(name, function, shapes, dtypes, edges=False, costly=True)


def adjoint(x):
    return x.mT.conj()


def qr(xp, x):
    q, r = np.linalg.qr(x)
    return q @ r, adjoint(q) @ q, np.tril(r, -1)


def svd(xp, x):
    u, s, vh = np.linalg.svd(x, full_matrices=False)
    return (u * s[..., None, :]) @ vh, s, adjoint(u) @ u, vh @ adjoint(vh)


def sizes(name, **options):
    """Of each factor's entries, for a matrix whose values are well apart. Their signs are free."""

    def factorise(xp, x):
        apart = 99 * np.eye(*x.shape) * np.arange(1, 1 + x.shape[1])
        return [abs(factor) / 99 for factor in getattr(np.linalg, name)(x + apart, **options)]

    return factorise


def scaled(name, **options):
    return lambda xp, x: getattr(np.fft, name)(x, **options) / 16


CASES = [
    Case(
        "fft of planes",
        lambda xp, x: xp.fft.rfft2(x, axes=(2, 0)),
        [(2, 6, 4)],
        ["f8"],
        edges=False,
    ),
    finite("tall qr", qr, [(23, 2)], ["f8", "c16", "i1"]),
    finite("wide qr", qr, [(2, 9)]),
    finite("tall svd", svd, [(19, 2)]),
    finite("wide svd", svd, [(2, 3, 8)], ["f8"]),
    finite("lstsq", lambda xp, a, b: np.linalg.lstsq(a + np.eye(12, 2), b), [(12, 2), (12,)]),
    finite(
        "pinv",
        lambda xp, x: (np.linalg.pinv(x + 9 * np.eye(2, 8)), np.linalg.matrix_rank(x)),
        [(2, 8)],
    ),
    finite(
        "large cholesky", lambda xp, a: np.linalg.cholesky(a / 9 + 99 * np.eye(4)), [(4, 4)], ["f8"]
    ),
    finite(
        "large solve",
        lambda xp, a, b: np.linalg.solve(a + 99 * np.eye(4)[::-1], b),
        [(4, 4), (4, 2)],
    ),
    finite("large slogdet", lambda xp, a: np.linalg.slogdet(a + 99 * np.eye(4)[::-1]), [(4, 4)]),
    finite("large eigh", sizes("eigh"), [(5, 5)]),
    finite("large svd", sizes("svd"), [(4, 5)]),
    finite("large qr", sizes("qr", mode="complete"), [(5, 4)]),
    finite("many solves", lambda xp, a, b: np.linalg.solve(a + 9 * np.eye(2), b), [(2, 2), (2, 9)]),
    finite(
        "norms", lambda xp, x: [np.linalg.norm(x, p, (2, 0)) for p in (None, 1, "nuc")], [(2, 3, 4)]
    ),
    finite("fft", scaled("fft", axis=0), [(6, 4)]),
    finite("rfftn", scaled("rfftn", s=(5, 4), axes=(1, 0)), [(6, 4)], ["f4"]),
    finite("long fft", scaled("ifft", norm="ortho"), [(2, 20)]),
    finite("long rfft", scaled("rfft", n=24), [(21,)], ["f8", "f4", "i1"]),
    finite("long ihfft", scaled("ihfft"), [(2, 35)], ["f8"]),
    finite("long irfft", scaled("irfft"), [(10,)]),
    finite("prime fft", scaled("fft"), [(17,)]),
]
