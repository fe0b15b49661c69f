"""The main job on a local mesh, checked against NumPy."""

import time

import numpy as np
import reanalysis

import skerry as sk

SIZE, MESH = (16, 4, 96, 200), (2, 3)

with sk.Mesh(MESH) as mesh:
    print(f"An ensemble of shape {SIZE} on {mesh}, {reanalysis.CYCLES} cycles")
    start = time.perf_counter()
    results = reanalysis.run(sk, **reanalysis.inputs(sk, SIZE, seed=0))
    stats = mesh.stats()
    print(f"ran in {time.perf_counter() - start:.2f} s and moved {stats.bytes_moved / 1e6:.1f} MB")
    for name, want in reanalysis.run(np, **reanalysis.inputs(np, SIZE, seed=0)).items():
        error = np.abs(results[name].to_numpy() - want).max() / np.abs(want).max()
        print(f"  {name:12} {results[name].placements!s:34} error {error:.1e}")
        if not error <= reanalysis.RTOL:
            raise SystemExit(f"{name} does not match NumPy")
print("matches NumPy")
