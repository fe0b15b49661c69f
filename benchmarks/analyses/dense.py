"""One large matrix on a mesh, beside NumPy's threaded LAPACK on the same cores.

    python benchmarks/analyses/dense.py [SIDE [MESH [NAME ...]]]      for example: 8000 2x2 solve

The two take turns, three times. Every answer is checked against LAPACK's. For ScaLAPACK's times,
run peers/peer_scalapack.py on the same cores.
"""

import math
import sys
import time

import numpy as np
from threadpoolctl import threadpool_limits

import skerry as sk

CALLS = {
    "cholesky": lambda a, c: np.linalg.cholesky(c),
    "solve": lambda a, c: np.linalg.solve(a, c[0]),
    "inv": lambda a, c: np.linalg.inv(a),
    "slogdet": lambda a, c: np.linalg.slogdet(a).logabsdet,
    "eigh": lambda a, c: np.linalg.eigh(c).eigenvalues,
    "svd": lambda a, c: np.linalg.svd(a).S,
    "qr": lambda a, c: np.linalg.qr(a).Q,
}


def main(side: str = "8000", shape: str = "4", *names: str) -> None:
    n, mesh_shape = int(side), tuple(map(int, shape.split("x")))
    a = np.random.default_rng().normal(size=(n, n))
    c = a + a.T + 4 * math.sqrt(n) * np.eye(n)
    with sk.Mesh(mesh_shape) as mesh:
        operands = [sk.asarray(x).persist() for x in (a, c)]
        for name in names or CALLS:
            for _ in range(3):
                mesh.wait()
                began = time.perf_counter()
                ours = CALLS[name](*operands).persist()
                mesh.wait()
                middle = time.perf_counter()
                with threadpool_limits(math.prod(mesh_shape)):
                    theirs = CALLS[name](a, c)
                mine, lapacks = middle - began, time.perf_counter() - middle
                error = np.max(abs(ours.to_numpy() - theirs)) / np.max(abs(theirs))
                assert error < 1e-7, error
                print(f"{name}: {mine:.2f} s, LAPACK {lapacks:.2f} s, {mine / lapacks:.2f} times")
                del ours, theirs


if __name__ == "__main__":
    main(*sys.argv[1:])
