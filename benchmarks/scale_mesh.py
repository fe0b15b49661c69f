"""Meshes of up to a whole cluster's machines, with one worker on each.

    python benchmarks/scale_mesh.py --cluster HEAD --machines 64 256 1000 --job small --faults 3

For each size it times start-up, and a sum and a read, and counts what the driver and the workers
hold. The last also runs the main job. With `--faults`, it then sums until someone takes a machine
away, logs when the error reached the driver and the other machines, and starts again.
"""

import argparse
import os
import socket
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
import reanalysis
from footprint import resident
from main_job import check, shape_of
from scale_common import addresses, grid, log, memory, on_each_rank
from scale_job import run, timed
from scale_witness import Witnesses

import skerry as sk

_STRAGGLERS = 25.0  # seconds to wait for one more machine, once nearly all are there
_LAST_WORDS = 15.0  # seconds after the driver's error, for the workers to be reported gone


def count_machines(cluster: str, wanted: int) -> int:
    most, grew = 0, time.monotonic()
    while True:
        try:
            count = len(addresses(cluster))
        except (sk.MeshError, OSError) as error:
            log("no answer", message=str(error))
            continue
        if count >= wanted:
            return wanted
        if count > most:
            most, grew = count, time.monotonic()
            log("waiting", machines=count)
        elif count >= 0.9 * wanted and time.monotonic() - grew > _STRAGGLERS:
            return count
        time.sleep(2)


def open_mesh(cluster: str, machines: int) -> sk.Mesh:
    rows, columns = grid(count_machines(cluster, machines))
    began = time.perf_counter()
    mesh = sk.Mesh((rows, columns), cluster=cluster, machines=rows * columns, queue_timeout=45)
    seconds = round(time.perf_counter() - began, 2)
    log("opened", mesh=mesh.shape, seconds=seconds, instruction_set=mesh.instruction_set)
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


def measure(mesh: sk.Mesh) -> None:
    first, *times = sum_and_read(mesh, 201)
    median, p95, worst = np.percentile(times, [50, 95, 100], method="higher").tolist()
    log("sum and read", ms=median, p95=p95, worst=worst, first=first)
    log_held(mesh)


def log_held(mesh: sk.Mesh) -> None:
    """For workers, the median and the most."""
    files = on_each_rank(mesh, lambda _: len(os.listdir("/proc/self/fd")))
    log(
        "held",
        worker_mib=np.percentile(memory(mesh, "VmRSS") >> 20, [50, 100]).tolist(),
        worker_files=np.percentile(files, [50, 100]).tolist(),
        driver_mib=resident(os.getpid()) >> 20,
        driver_files=len(os.listdir("/proc/self/fd")),
    )


def main_job(mesh: sk.Mesh, options: argparse.Namespace) -> None:
    times: dict[str, float] = {}
    try:
        made = reanalysis.inputs(sk, shape_of(options.size), options.seed)
        timed(times, "preparing", lambda: sk.save(made, "scale/inputs"))
        inputs = timed(times, "load", lambda: sk.load("scale/inputs"))
        results = timed(times, "run", lambda: run(mesh, inputs))
        timed(times, "save", lambda: sk.save(results, "scale/results"))
        log_held(mesh)
        saved = timed(times, "loading the results", lambda: sk.load("scale/results"))
        log("checked", verdict=timed(times, "checking", lambda: check(options, saved)))
    finally:
        log("job", **times)


def await_fault(mesh: sk.Mesh) -> None:
    witnesses = Witnesses(socket.gethostbyname(socket.gethostname()))
    on_each_rank(mesh, witnesses.summons())
    time.sleep(1)
    log("ready for a fault", witnesses=len(witnesses.reports))
    try:
        sum_and_read(mesh, float("inf"))
    except sk.MeshError as error:
        log("error", message=str(error))
        give_up, reports = time.monotonic() + _LAST_WORDS, witnesses.reports
        while sum(not r["gone"] for r in list(reports.values())) > 1 and time.monotonic() < give_up:
            time.sleep(0.2)
        log_reports(witnesses)
        raise


def log_reports(witnesses: Witnesses) -> None:
    """The struck machine is the one that has not said that its worker is gone."""
    reports = list(witnesses.reports.values())
    struck, *others = sorted(reports, key=lambda report: (bool(report["gone"]), report["in_touch"]))
    gone = [report["gone"] - struck["in_touch"] for report in others if report["gone"]]
    after = np.percentile(gone or [np.nan], [0, 50, 100]).round(2).tolist()
    log("witnessed", struck=struck, others=len(others), gone=len(gone), first_median_last=after)


def on_meshes(cluster: str, machines: int, steps: Sequence[Callable[[sk.Mesh], None]]) -> None:
    """Each step once, on the same mesh until that fails."""
    left = deque(steps)
    while left:
        try:
            with open_mesh(cluster, machines) as mesh:
                while left:
                    left.popleft()(mesh)
        except (sk.MeshError, sk.StoreError) as error:
            log("failed", message=str(error))
            time.sleep(6)  # for the head to notice, too


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", required=True, help="its address")
    parser.add_argument("--machines", type=int, nargs="+", required=True, help="it waits for them")
    parser.add_argument("--job", dest="size", help="the main job's size: a name, or MxDxYxX")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=0, help="how many errors to wait for")
    options = parser.parse_args()
    *smaller, largest = options.machines
    largest = count_machines(options.cluster, largest)
    log("joined", machines=largest)
    for machines in smaller:
        on_meshes(options.cluster, machines, [measure])
    job = [partial(main_job, options=options), measure] if options.size else []
    on_meshes(options.cluster, largest, [measure, *job, *[await_fault] * options.faults])


if __name__ == "__main__":
    main()
