"""What the links cost: start-up, a round trip, uploads, downloads, a transposition and a save.

    python benchmarks/links.py --machines 2 --option encrypt=False

Each figure is the best of several tries. Processor time is that of all the mesh's processes.
"""

import argparse
import ast
import tempfile
import time

import numpy as np
import psutil

import skerry as sk


def processor_time() -> float:
    family = psutil.Process().children(recursive=True)
    return time.process_time() + sum(sum(process.cpu_times()[:2]) for process in family)


def report(name, work, tries, repeats=1) -> None:
    best, used = float("inf"), processor_time()
    for _ in range(tries):
        began = time.perf_counter()
        for _ in range(repeats):
            work()
        best = min(best, (time.perf_counter() - began) / repeats)
    used = (processor_time() - used) / tries / repeats
    print(f"{name:24}{best * 1e3:10.3f} ms{used * 1e3:10.3f} ms of processor", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--option", action="append", default=[], help="NAME=VALUE for the mesh")
    given = parser.parse_args()
    options = {k: ast.literal_eval(v) for k, v in (text.split("=") for text in given.option)}
    options |= {"shape": given.workers, "machines": given.machines, "shard_above": 0}
    report("start and close", lambda: sk.Mesh(**options).close(), 5)
    with sk.Mesh(**options) as mesh:
        small, data = sk.arange(8.0), np.ones((4096, 4096))
        rows = sk.asarray(data, placements=(sk.Shard(0),))
        report("round trip", mesh.stats, 20, 300)
        report("sum of 8, read", lambda: float(small.sum()), 20, 100)
        report("upload 128 MiB", lambda: (sk.asarray(data), mesh.wait()), 8)
        report("download 128 MiB", rows.to_numpy, 8)
        report("transpose 128 MiB", lambda: (rows.redistribute((sk.Shard(1),)), mesh.wait()), 30)
    if given.machines > 1:
        with tempfile.TemporaryDirectory() as store, sk.Mesh(**options, store=store):
            sk.init_store(store)
            rows = sk.asarray(data, placements=(sk.Shard(0),))
            report("save 128 MiB twice over", lambda: sk.save(rows, "x"), 8)


if __name__ == "__main__":
    main()
