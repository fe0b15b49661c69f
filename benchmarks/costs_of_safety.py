"""Times the small paths that checks and copies make slower. It prints seconds."""

import contextlib
import os
import tempfile
import time
from collections.abc import Iterator

import numpy as np

import skerry as sk


@contextlib.contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    print(f"{name} {time.perf_counter() - began:.2f}", end="; ", flush=True)


def through_a_function() -> sk.Array:
    """256 MiB."""
    x = sk.random.default_rng(0).random((2**12, 2**13))
    return sk.apply_gufunc(lambda rows: np.sort(np.sin(rows)), "(n)->(n)", x, output_dtypes=float)


def main(folder: str) -> None:
    with timed("five meshes"):
        for _ in range(5):
            sk.Mesh(4).close()
    sk.init_store(f"{folder}/store")
    with sk.Mesh(4, store=f"file://{folder}/store"):
        x = sk.arange(10)
        with timed("200 new names"):
            for k in range(200):
                sk.save(x, f"x{k}")
        with timed("persist of a function"):
            through_a_function().persist()
        with timed("qr of 600 columns"):
            np.linalg.qr(sk.random.default_rng(0).random((40_000, 600))).Q.sum().item()
    print()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=".") as name:
        main(os.path.abspath(name))
