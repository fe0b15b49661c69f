"""Meshes of up to a whole cluster's machines, with one worker on each.

    python benchmarks/scale_mesh.py --cluster HEAD --machines 64 256 1000
    python benchmarks/scale_mesh.py --cluster HEAD --machines 1000 --faults 3

The first times start-up, and a sum and a read, and counts what the driver and the workers hold. The
second sums until someone takes a machine away, logs the error, and starts again on what is left.
"""

import argparse
import os
import time

import numpy as np
from footprint import resident
from scale_common import addresses, grid, log, memory, on_each_rank

import skerry as sk


def open_mesh(cluster: str, machines: int) -> sk.Mesh:
    began, (rows, columns) = time.perf_counter(), grid(min(machines, len(addresses(cluster))))
    mesh = sk.Mesh((rows, columns), cluster=cluster, machines=rows * columns, queue_timeout=45)
    log("opened", mesh=mesh.shape, seconds=round(time.perf_counter() - began, 2))
    return mesh


def sum_and_read(mesh: sk.Mesh, count: float) -> list[float]:
    """Milliseconds for each, on 8 KiB a worker."""
    x = sk.ones([32 * n for n in mesh.shape], placements=(sk.Shard(0), sk.Shard(1)))
    times: list[float] = []
    while len(times) < count:
        began = time.perf_counter()
        if float(x.sum()) != x.size:
            raise SystemExit("WRONG: a sum")
        times.append(round(1000 * (time.perf_counter() - began), 2))
    return times


def measure(cluster: str, machines: int) -> None:
    with open_mesh(cluster, machines) as mesh:
        first, *times = sum_and_read(mesh, 201)
        median, p95, worst = np.percentile(times, [50, 95, 100], method="higher").tolist()
        log("sum and read", ms=median, p95=p95, worst=worst, first=first)
        files = on_each_rank(mesh, lambda _: len(os.listdir("/proc/self/fd")))
        log(
            "held",
            worker_mib=int(memory(mesh, "VmRSS").max()) >> 20,
            worker_files=int(files.max()),
            driver_mib=resident(os.getpid()) >> 20,
            driver_files=len(os.listdir("/proc/self/fd")),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", required=True, help="its address")
    parser.add_argument("--machines", type=int, nargs="+", required=True, help="at most")
    parser.add_argument("--faults", type=int, default=0, help="how many errors to wait for")
    options = parser.parse_args()
    for machines in () if options.faults else options.machines:
        measure(options.cluster, machines)
    for _ in range(options.faults):
        try:
            with open_mesh(options.cluster, options.machines[0]) as mesh:
                try:
                    sum_and_read(mesh, float("inf"))
                except sk.MeshError as error:
                    log("error", message=str(error))
        except sk.MeshError as error:
            log("did not start", message=str(error))
        time.sleep(8)  # for the head to notice, too


if __name__ == "__main__":
    main()
