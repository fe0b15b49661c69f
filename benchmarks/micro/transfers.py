"""`sk.asarray` and `to_numpy` beside a plain copy.

python benchmarks/micro/transfers.py [MIB] [MESH]
"""

import statistics
import sys
import time

import numpy as np

import skerry as sk


def timed(function, *args):
    start = time.perf_counter()
    return function(*args), time.perf_counter() - start


def main(mebibytes: str = "512", mesh: str = "2x2") -> None:
    data = np.random.default_rng(0).random((int(mebibytes) * 32, 4096))
    rounds = []
    with sk.Mesh(tuple(map(int, mesh.split("x")))):
        for _ in range(5):
            _, copy = timed(data.copy)
            x, up = timed(sk.asarray, data)  # it returns once the workers have every tile
            back, down = timed(x.to_numpy)
            np.testing.assert_array_equal(back, data)
            rounds.append((copy, up, down))
            del x, back
    medians = [statistics.median(seconds) for seconds in zip(*rounds)]
    for name, seconds in zip(("a plain copy", "asarray", "to_numpy"), medians):
        print(f"{name:12} {data.nbytes / seconds / 1e6:6.0f} MB/s  {medians[0] / seconds:.2f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
