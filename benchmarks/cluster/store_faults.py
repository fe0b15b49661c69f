"""A load for faults on real machines: check what the store holds, then save over it, and again.

    python benchmarks/cluster/store_faults.py --cluster alpha,beta --mesh 2x4 \\
        --log saves.log --saves 100

Cut the power, or destroy a machine, whenever you like, and run it again. The log must be on a disk
that is spared. The load must give, whole and bit for bit, the last save that returned or a later
one that had begun. Anything else prints WRONG; a refusal is a StoreError.
"""

import argparse
import os
import sys
import time
from pathlib import Path

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
from main_job import shape_of

NAME = "faults/state"


def state(number: int, shape: tuple[int, ...]) -> dict[str, sk.Array]:
    rows, columns = (sk.arange(size) for size in shape)
    field = (rows[:, None] * 1_000_003 + columns + number) ** 2 % 2_147_483_647 / 7.0
    return {"number": sk.asarray(number), "field": field, "edge": field[1:, ::97].T}


def check(log: Path, shape: tuple[int, ...]) -> int:
    """The highest number that any save has used."""
    last = {"began": 0, "returned": 0}
    for line in log.read_text().splitlines() if log.exists() else ():
        event, number = line.split()
        last[event] = int(number)
    start = time.perf_counter()
    try:
        found = sk.load(NAME)
    except FileNotFoundError:
        if last["returned"]:
            raise SystemExit(f"WRONG: save {last['returned']} has vanished") from None
        return last["began"]
    found["number"].mesh.wait()  # for the whole load
    seconds, number = time.perf_counter() - start, int(found["number"])
    if not last["returned"] <= number <= last["began"]:
        raise SystemExit(f"WRONG: loaded {number}, after {last}")
    if not all(sk.all(found[key] == x) for key, x in state(number, shape).items()):
        raise SystemExit(f"WRONG: save {number} is not whole")
    print(f"right: loaded {number} in {seconds:.2f} s, after {last}", flush=True)
    return last["began"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--mesh", default="2x2")
    parser.add_argument("--shape", default="3001x4003")
    parser.add_argument("--log", type=Path, required=True)
    parser.add_argument("--saves", type=int, default=1)
    options = parser.parse_args()
    shape, mesh = shape_of(options.shape), shape_of(options.mesh)
    with sk.Mesh(mesh, cluster=options.cluster, on_failure="recover"), options.log.open("a") as log:

        def note(event: str, number: int) -> None:
            print(event, number, file=log, flush=True)
            os.fsync(log.fileno())

        first = check(options.log, shape) + 1
        for number in range(first, first + options.saves):
            note("began", number)
            sk.save(state(number, shape), NAME)
            note("returned", number)


if __name__ == "__main__":
    main()
