"""What one tiny operation costs, execution included. Compare `peers/run.py dtensor dispatch`."""

import argparse
import json
import time
from collections.abc import Callable

import numpy as np

import skerry as sk

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--mesh", default="4x8")
shape = tuple(map(int, parser.parse_args().mesh.split("x")))
PLACEMENTS = (sk.Shard(0), sk.Shard(1))


def microseconds(count: int, run: Callable[[int], object]) -> list[float]:
    rounds = []
    for _ in range(4):
        start = time.perf_counter()
        run(count)
        rounds.append(round((time.perf_counter() - start) / count * 1e6, 1))
    return rounds[1:]


def chain(count: int) -> None:
    total = a
    for _ in range(count):
        total = total + a
    assert float(total.sum()) == (count + 1) * a.size


def sum_and_read(count: int) -> None:
    for _ in range(count):
        assert float(a.sum()) == a.size


def add_and_read(count: int) -> None:
    total = a.sum().redistribute([sk.Replicate()] * len(shape))
    for k in range(count):
        assert float(total + float(k)) == a.size + k


def read_each(count: int) -> float:
    """Microseconds for each of many scalars that the workers have computed already."""
    scalars = [a[k % 32, 0] + k for k in range(count)]
    mesh.wait()
    start = time.perf_counter()
    assert [float(x) for x in scalars] == list(range(1, count + 1))
    return round((time.perf_counter() - start) / count * 1e6, 1)


def drivers_share(call: Callable[[int], object]) -> float:
    """The driver's processor time for each call, sending included, at its best of three."""
    rounds = []
    for first in range(0, 6000, 2000):
        start = time.process_time()
        results = [call(k) for k in range(first, first + 2000)]
        mesh.wait()
        rounds.append((time.process_time() - start) / len(results) * 1e6)
    return round(min(rounds), 1)


def new_shapes(sides: range) -> int:
    """With one side, the wait for every worker is most of the figure. DTensor's has no wait."""
    arrays = [sk.asarray(np.ones((side, side)), placements=PLACEMENTS) for side in sides]
    mesh.wait()
    start = time.perf_counter()
    totals = [b + b for b in arrays]
    mesh.wait()
    elapsed = time.perf_counter() - start
    assert all(float(total.sum()) == 2 * total.size for total in totals)
    return round(elapsed / len(sides) * 1e6)


with sk.Mesh(shape) as mesh:
    a = sk.asarray(np.ones((32, 32)), placements=PLACEMENTS)
    rows, row = sk.zeros((60_000, 32)).persist(), sk.arange(32.0)
    figures = {
        "add_us": microseconds(5000, chain),
        "new_shape_add_us": [new_shapes(range(side, side + 20)) for side in (40, 65, 97)],
        "new_shape_add_and_wait_us": [new_shapes(range(n, n + 1)) for n in (64, 96, 128)],
        "sum_and_read_us": microseconds(50, sum_and_read),
        "add_and_read_us": microseconds(200, add_and_read),
        "read_each_us": [read_each(200) for _ in range(3)],
        "wait_us": microseconds(200, lambda count: [mesh.wait() for _ in range(count)]),
        "driver_us": {
            "add": drivers_share(lambda k: a + a),
            "add_new_number": drivers_share(lambda k: a + k),
            "sum": drivers_share(lambda k: a.sum()),
            "mean": drivers_share(lambda k: np.mean(a, 0)),
            "same_row": drivers_share(lambda k: rows[7]),
            "new_row": drivers_share(lambda k: rows[k]),
            "assign_new_row": drivers_share(lambda k: rows.__setitem__(k, row)),
        },
    }
    assert float(rows.sum()) == 6000 * float(row.sum())
print(json.dumps(figures))
