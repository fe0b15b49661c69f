"""The driver's processor time for each turn of a loop that writes in place, planning included.

They are dry runs, so no worker takes part. Run it as `python benchmarks/small_writes.py`.
"""

import time

import numpy as np

import skerry as sk

LINES = ["x[k] = k", "x[k] += 1", "x[k] = x[k - 1] * 2", "x += 1"]
MESHES = {  # A shard has 61 MiB.
    "ample": {"memory_limit": "8 GiB"},
    "tight": {"memory_limit": "100 MiB"},
    "tight, no spill": {"memory_limit": "100 MiB", "spill": False},
}
TURNS = 1000


def microseconds(line, options):
    with sk.Mesh(2, dry_run=True, sandbox=False, **options) as mesh:
        names = {"x": sk.asarray(np.broadcast_to(1.0, (4000, 4000)))}
        began = time.process_time()
        exec(f"for k in range({TURNS}): {line}", names)
        mesh.wait()
        return (time.process_time() - began) / TURNS * 1e6


if __name__ == "__main__":
    for line in LINES:
        best = {k: min(microseconds(line, x) for _ in range(3)) for k, x in MESHES.items()}
        print(f"{line:22}", *(f"{name}: {x:5.0f} µs " for name, x in best.items()))
