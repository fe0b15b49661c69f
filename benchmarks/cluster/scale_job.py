"""The main job at a size that no one machine can check, and its speed on parts of the cluster.

    python benchmarks/cluster/scale_job.py --cluster HEAD --size 32x16x4096x8192 \\
        --mesh 16x32 --again 32x16
    python benchmarks/cluster/scale_job.py --cluster HEAD --size 32x16x1024x2048 \\
        --mesh 4x8 --copies 16

The first goes from load to save. What was saved is checked against invariants, and against a second
run on another mesh. The second times only `run`, on several meshes at once, so that every machine
is in one of them.
"""

import argparse
import math
import multiprocessing
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from main_job import shape_of
from scale_common import log, memory


def open_mesh(options: argparse.Namespace, shape: str) -> sk.Mesh:
    settings = {key: getattr(options, key) for key in ("cluster", "workers_per_core", "store")}
    return sk.Mesh(shape_of(shape), queue_timeout=120, **settings)


def timed(times: dict[str, float], phase: str, function: Callable[[], Any]) -> Any:
    began = time.perf_counter()
    result = function()
    times[phase] = round(time.perf_counter() - began, 2)
    return result


def run(mesh: sk.Mesh, inputs: dict[str, sk.Array]) -> dict[str, sk.Array]:
    results = reanalysis.run(sk, **inputs)
    mesh.wait()
    return results


def whole_job(options: argparse.Namespace) -> None:
    times: dict[str, float] = {}
    with open_mesh(options, options.mesh):
        inputs = reanalysis.inputs(sk, shape_of(options.size), options.seed)
        timed(times, "making and saving", lambda: sk.save(inputs, "scale/inputs"))
    log("inputs", seconds=times.popitem()[1])
    with timed(times, "start-up", lambda: open_mesh(options, options.mesh)) as mesh:
        idle = memory(mesh, "VmRSS")
        inputs = timed(times, "load", lambda: sk.load("scale/inputs"))
        results = timed(times, "run", lambda: run(mesh, inputs))
        timed(times, "save", lambda: sk.save(results, "scale/results"))
        added, machines = memory(mesh, "VmHWM") - idle, len({w.machine for w in mesh.workers})
        log("job", machines=machines, **times, **mesh.stats()._asdict(), real_peak=int(added.max()))
    with open_mesh(options, options.again or options.mesh) as mesh:
        inputs, saved = sk.load("scale/inputs"), sk.load("scale/results")
        log("invariants", worst=check_invariants(saved, inputs["area"]))
        if options.again:
            results = timed(times, "run", lambda: run(mesh, inputs))
            worst = max(difference(name, results[name], saved[name]) for name in results)
            log("again", mesh=options.again, run=times["run"], worst=worst)


def check_invariants(saved: dict[str, sk.Array], area: sk.Array) -> float:
    """The last diagnostics must describe the saved ensemble. NumPy works out a few rows of them."""
    t, ranks, errors = saved["ensemble"], saved["zonal_ranks"], []
    heat = sk.sum(sk.sum(t, axis=0) * area, axis=(1, 2)) / (t.shape[0] * sk.sum(area))
    errors.append(difference("heat", heat, saved["heat"][-1]))
    errors.append(difference("sorted rows' sums", ranks.sum(axis=2), t.mean(axis=0).sum(axis=2)))
    for row in np.random.default_rng().integers(1, t.shape[2], 3).tolist():
        cut, weights = t[:, :, row].to_numpy(), area[row].to_numpy()
        errors.append(difference("zonal_ranks", np.sort(cut.mean(0)), ranks[:, row].to_numpy()))
        below, above = saved["overturning"][-1, :, row - 1 : row + 1].to_numpy().T
        step = (reanalysis.density(cut).mean(0) * weights).sum(1)
        errors.append(difference("overturning", below + step, above))
    return max(errors)


def difference(name: str, got: Any, want: Any) -> float:
    error = float(abs(got - want).max()) / float(abs(want).max())
    if not error <= reanalysis.RTOL:
        raise SystemExit(f"WRONG: {name} differs by {error:.1e}")
    return error


def one_part(options: argparse.Namespace, together: Any) -> None:
    times: dict[str, float] = {}
    with open_mesh(options, options.mesh) as mesh:
        inputs = reanalysis.inputs(sk, shape_of(options.size), options.seed)
        mesh.wait()
        together.wait(180)
        heat = timed(times, "run", lambda: run(mesh, inputs))["heat"]
        machines = sorted({worker.machine for worker in mesh.workers})
        shard = 8 * math.prod(shape_of(options.size)) // mesh.size
        log("part", **times, shard=shard, heat=float(heat[-1, 0]), machines=machines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", help="its address")
    parser.add_argument("--store", help="by default, the machines' own disks")
    parser.add_argument("--size", default="small", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="16x32", help="RxC")
    parser.add_argument("--workers-per-core", type=int, default=1)
    parser.add_argument("--again", help="the second run's mesh")
    parser.add_argument("--copies", type=int, help="time `run` alone, on so many meshes at once")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if not options.copies:
        return whole_job(options)
    arguments = options, multiprocessing.Barrier(options.copies)
    parts = [
        multiprocessing.Process(target=one_part, args=arguments) for _ in range(options.copies)
    ]
    for part in parts:
        part.start()
    for part in parts:
        part.join()


if __name__ == "__main__":
    main()
