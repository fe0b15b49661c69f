"""ScaLAPACK on the matrices of dense.py.

    mpirun -n 3 python benchmarks/peers/peer_scalapack.py LIBRARY SIDE GRID BLOCK [NAME ...]

LIBRARY is the path of libscalapack.so, and `mpirun` must be of the MPI that it was built with. Give
each process one thread of BLAS. Try several grids and blocks, as in `8000 1x3 128`, and take the best.
"""

import ctypes
import math
import sys
import time
from typing import Any

import numpy as np


class Grid:
    def __init__(self, path: str, n: int, shape: tuple[int, ...], block: int) -> None:
        self.library, self.n, self.block = ctypes.CDLL(path, ctypes.RTLD_GLOBAL), n, block
        self.context, sizes = np.zeros(1, np.intc), np.zeros((4, 1), np.intc)
        self.call("blacs_get", -1, 0, self.context)
        self.call("blacs_gridinit", self.context, "R", *shape)
        self.call("blacs_gridinfo", self.context, *sizes)
        self.is_first, owners = not sizes[2:].any(), np.arange(n) // block
        self.rows, self.columns = (np.flatnonzero(owners % k == me) for k, me in zip(shape, sizes[2:]))

    def call(self, name: str, *arguments: Any) -> None:
        """Fortran takes each argument by its address, and then the length of each string."""
        kinds = {int: np.intc, str: "S1"}
        held = [np.asarray(x, kinds.get(type(x))) for x in arguments]
        lengths = [ctypes.c_size_t(1) for x in arguments if isinstance(x, str)]
        self.library[f"{name}_"](*(ctypes.c_void_p(x.ctypes.data) for x in held), *lengths)

    def run(self, name: str, *arguments: Any, workspaces: str = "") -> None:
        """`workspaces` has the dtype of each, whose size the routine is first asked for."""
        info, rooms = np.zeros(1, np.intc), [np.zeros(1, kind) for kind in workspaces]
        if rooms:
            self.call(name, *arguments, *(x for room in rooms for x in (room, -1)), info)
        rooms = [np.zeros(2 * int(room[0]), room.dtype) for room in rooms]
        self.call(name, *arguments, *(x for room in rooms for x in (room, len(room))), info)
        assert not info[0], (name, info)

    def dealt(self, x: np.ndarray) -> tuple[Any, ...]:
        """The four arguments that give a whole matrix."""
        local = np.asfortranarray(x[np.ix_(self.rows, self.columns[self.columns < x.shape[1]])])
        about = [1, self.context[0], *x.shape, self.block, self.block, 0, 0, len(self.rows)]
        return local, 1, 1, np.array(about, np.intc)


def timed(grid: Grid, name: str, a: np.ndarray, c: np.ndarray) -> float:
    n, whole = grid.n, c if name in ("cholesky", "eigh") else a
    x, b, values = grid.dealt(whole), grid.dealt(a.sum(1, keepdims=True)), np.zeros(n)
    vectors = [y for _ in range({"eigh": 1, "svd": 2}.get(name, 0)) for y in grid.dealt(a)]
    grid.call("blacs_barrier", grid.context, "A")
    began = time.perf_counter()
    if name == "cholesky":
        grid.run("pdpotrf", "L", n, *x)
    elif name == "solve":
        grid.run("pdgesv", n, 1, *x, np.zeros(n + grid.block, np.intc), *b)
    elif name == "eigh":
        grid.run("pdsyevd", "V", "L", n, *x, values, *vectors, workspaces="di")
    elif name == "svd":
        grid.run("pdgesvd", "V", "V", n, n, *x, values, *vectors, workspaces="d")
    else:
        grid.run("pdgeqrf", n, n, *x, values, workspaces="d")
        grid.run("pdorgqr", n, n, n, *x, values, workspaces="d")
    grid.call("blacs_barrier", grid.context, "A")
    seconds = time.perf_counter() - began
    assert name != "solve" or np.allclose(b[0], 1)
    assert not vectors or np.isclose(np.linalg.norm(values), np.linalg.norm(whole))
    return seconds


def main(path: str, side: str, shape: str, block: str, *names: str) -> None:
    grid = Grid(path, n := int(side), tuple(map(int, shape.split("x"))), int(block))
    a = np.random.default_rng(0).normal(size=(n, n))
    c = a + a.T
    c[np.diag_indices(n)] += 4 * math.sqrt(n)
    for name in names or ["cholesky", "solve", "eigh", "svd", "qr"]:
        seconds = timed(grid, name, a, c)
        if grid.is_first:
            print(f"{name}: ScaLAPACK {seconds:.2f} s", flush=True)
    grid.call("blacs_exit", 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
