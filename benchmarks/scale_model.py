"""What the main job would cost, from a dry run and four rates. journal/scale.md has their source.

    python benchmarks/scale_model.py --size tidewell --mesh 16x32 --machines 128

It assumes one shard of y and x on each worker, and consecutive ranks on each machine.
"""

import argparse
import math

import reanalysis
from main_job import shape_of

import skerry as sk

HALO_STEPS = 3 * reanalysis.CYCLES


def peak_bytes(mesh: tuple[int, ...], shape: tuple[int, ...]) -> int:
    with sk.Mesh(mesh, dry_run=True) as dry:
        inputs = reanalysis.inputs(sk, shape, 0)
        dry.wait()
        results = reanalysis.run(sk, **inputs, watch=False)
        sk.save(results, "results")
        return dry.stats().peak_bytes


def halo_bytes(mesh: tuple[int, ...], shape: tuple[int, ...], machines: int) -> float:
    """What leaves the busiest machine in one forecast step."""
    (rows, columns), (members, depths, ny, nx) = mesh, shape
    across = min(columns, rows * columns // machines)
    down = rows * columns // machines // across
    in_y = min(2, rows // down - 1) * across * nx / columns
    in_x = 2 * (across < columns) * down * ny / rows
    return 8 * members * depths * (in_y + in_x)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="tidewell", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="16x32", help="RxC")
    parser.add_argument("--machines", type=int, default=128)
    parser.add_argument("--fixed", type=float, default=1.8, help="seconds for a tiny `run`")
    parser.add_argument("--compute", type=float, default=71.5, help="the slowest machine's MB/s")
    parser.add_argument("--network", type=float, default=140, help="MB/s out of one machine")
    parser.add_argument("--disk", type=float, default=195, help="MB/s that one machine saves")
    options = parser.parse_args()
    mesh, shape = shape_of(options.mesh), shape_of(options.size)
    share = 8 * math.prod(shape) / options.machines / 1e6
    halos = HALO_STEPS * halo_bytes(mesh, shape, options.machines) / 1e6
    print(f"run {options.fixed + share / options.compute + halos / options.network:.1f} s")
    print(f"save {share / options.disk:.1f} s")
    print(f"peak {peak_bytes(mesh, shape) / 1e6:.0f} MB on one worker")


if __name__ == "__main__":
    main()
