"""What helps when all of a machine's cores share its memory? Prints run's seconds, or a forecast's ms."""

import sys
import tempfile
import time
import warnings

import numpy as np
import reanalysis
import trial_patches

import skerry as sk

warnings.simplefilter("ignore")
shape, turns = tuple(map(int, sys.argv[1].split("x"))), int(sys.argv[2])
JOBS = {
    (32, 8, 181): "base planes8 planes4 turns keep pin short fetch planes8+turns+keep+pin",
    (8, 4, 540): "base nofetch planes4 planes2",
}
for (members, depths, side), ways in JOBS.items():
    seen = {way: ([], []) for way in ways.split()}
    with tempfile.TemporaryDirectory() as store:
        with sk.Mesh(shape, store=store):
            size = members, depths, side * shape[0], side * shape[1]
            sk.save(reanalysis.inputs(sk, size, 0), "in")
        for way in list(seen) * turns:
            setup = lambda way=way: trial_patches.apply(way)
            with sk.Mesh(shape, store=store, imports=["trial_patches"], setup=setup) as mesh:
                inputs, times = sk.load("in"), []
                mesh.wait()
                if side < 200:
                    began = time.perf_counter()
                    results = reanalysis.run(sk, **inputs)
                    mesh.wait()
                    seen[way][0].append(round(time.perf_counter() - began, 2))
                t = inputs.pop("ensemble")
                for _ in range(6):
                    began = time.perf_counter()
                    for _ in range(3):
                        t = reanalysis.forecast(sk, t, inputs["u"], inputs["v"], inputs["ocean"])
                    mesh.wait()
                    times.append(time.perf_counter() - began)
                seen[way][1].append(round(1000 * np.median(times[2:])))
    for way, figures in seen.items():
        print(side, way, *figures)
