"""What a replica costs machines with many workers, in memory and in time. All answers are checked.

python benchmarks/replicas.py --mesh 4x8 --machines 2 --mib 2 16 128
"""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from main_job import shape_of

import skerry as sk

SPLIT, WHOLE = (sk.Shard(0), sk.Shard(1)), (sk.Replicate(),) * 2


def held(mesh: sk.Mesh) -> int:
    """Bytes in all workers, with shared pages counted once."""
    mesh.stats()
    texts = (Path(f"/proc/{x.pid}/smaps_rollup").read_text().split() for x in mesh.workers)
    return sum(1024 * int(words[words.index("Pss:") + 1]) for words in texts)


def measure(mesh: sk.Mesh, data: np.ndarray) -> dict[str, float]:
    found = {}

    def timed(name: str, function: Callable[[], sk.Array]) -> sk.Array:
        mesh.wait()
        began, result = time.perf_counter(), function()
        mesh.wait()
        found[f"{name} ms"] = 1000 * (time.perf_counter() - began)
        return result

    x = sk.asarray(data, placements=SPLIT)
    rows = sk.ones((8 * mesh.size, len(data)), placements=(sk.Shard(0),) * 2).persist()
    before, kept = held(mesh), [timed("gather", lambda: x.redistribute(WHOLE))]
    product = timed("product", lambda: rows @ kept[0])
    found["copies"] = (held(mesh) - before) / data.nbytes
    np.testing.assert_allclose(product.to_numpy(), np.broadcast_to(data.sum(0), product.shape))
    np.testing.assert_array_equal(timed("write", lambda: kept.pop() + 1).to_numpy(), data + 1)
    uploaded = timed("upload", lambda: sk.asarray(data, placements=WHOLE))
    np.testing.assert_array_equal(uploaded.to_numpy(), data)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--mesh", default="4x8", help="RxC")
    parser.add_argument("--machines", type=int, default=2)
    parser.add_argument("--mib", type=int, nargs="+", default=[2, 16, 128])
    options = parser.parse_args()
    with sk.Mesh(shape_of(options.mesh), machines=options.machines) as mesh:
        for mib in options.mib:
            runs = [
                measure(mesh, np.random.default_rng().random((131 * mib, 1001))) for _ in range(5)
            ]
            medians = (f"{key} {np.median([run[key] for run in runs]):.1f}" for key in runs[0])
            print(f"{mib} MiB:", ", ".join(medians))


if __name__ == "__main__":
    main()
