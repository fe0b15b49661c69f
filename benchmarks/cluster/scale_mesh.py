"""Meshes of up to a whole cluster's machines, with one worker on each or with many.

    python benchmarks/cluster/scale_mesh.py --cluster HEAD --machines 64 256 1000 \\
        --job small --faults 3
    python benchmarks/cluster/scale_mesh.py --machines 8 --each 128 --store DIR --job small \\
        --transpose 32x32x128x128 --signals KILL STOP

For each size it times start-up, and a sum and a read, and counts what the driver and the workers
hold. The last also runs the main job, from a load to a save, and the transpositions. With
`--signals`, one worker then kills or pauses itself in a collective. With `--faults`, it sums until
someone takes a machine away. Either logs when the error reached the driver and the other machines,
and starts again. Without `--cluster`, the machines are stand-ins on this computer.
"""

import argparse
import contextlib
import os
import signal
import socket
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

import skerry as sk
from skerry.system.watchdog import comes_true

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from footprint import resident
from main_job import check, shape_of
from scale_common import addresses, grid, log, memory, on_each_rank
from scale_job import run, timed
from scale_transpose import transpose
from scale_witness import Witnesses

_STRAGGLERS = 25.0  # seconds to wait for one more machine, once nearly all are there
_FAILED_STARTS = 2  # that are always allowed for
_LAST_WORDS = 15.0  # seconds after the driver's error, for the workers to be reported gone


def count_machines(cluster: str | None, wanted: int) -> int:
    if cluster is None:
        return wanted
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


def open_mesh(options: argparse.Namespace, machines: int) -> sk.Mesh:
    rows, columns = grid(options.each * count_machines(options.cluster, machines))
    settings = {key: getattr(options, key) for key in ("cluster", "workers_per_core", "store")}
    began, machines = time.perf_counter(), -(-rows * columns // options.each)
    mesh = sk.Mesh((rows, columns), machines=machines, queue_timeout=45, **settings)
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


def private_mib(_: object) -> float:
    with open("/proc/self/smaps_rollup") as file:
        return round(sum(int(x.split()[1]) for x in file if x.startswith("Private_")) / 1024, 1)


def log_held(mesh: sk.Mesh) -> None:
    """For workers, the median and the most."""
    files = on_each_rank(mesh, lambda _: len(os.listdir("/proc/self/fd")))
    threads = on_each_rank(mesh, lambda _: len(os.listdir("/proc/self/task")))
    log(
        "held",
        worker_private_mib=np.percentile(on_each_rank(mesh, private_mib), [50, 100]).tolist(),
        worker_threads=np.percentile(threads, [50, 100]).tolist(),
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


def transposition(mesh: sk.Mesh, size: str) -> None:
    """Twice, since the first also makes the links."""
    for _ in range(2):
        seconds, peak = transpose(mesh, shape_of(size))
        log("transposed", size=size, seconds=round(seconds, 2), peak=round(peak, 2))
    log_held(mesh)


@contextlib.contextmanager
def witnessed(mesh: sk.Mesh, silent: int, report: Callable[[Witnesses], None]) -> Iterator[None]:
    """For a block that will fail. All but `silent` machines then have time to say when they did."""
    witnesses = Witnesses(socket.gethostbyname(socket.gethostname()))
    summoned = np.count_nonzero(on_each_rank(mesh, witnesses.summons(mesh.workers)))
    reports = witnesses.reports
    comes_true(lambda: len(reports) == summoned, _LAST_WORDS, 0.2)
    log("ready for a fault", witnesses=len(reports))
    try:
        yield
    except sk.MeshError as error:
        log("error", message=str(error))
        comes_true(lambda: len(reports) - len(witnesses.gone()) <= silent, _LAST_WORDS, 0.2)
        report(witnesses)
        raise


def await_fault(mesh: sk.Mesh) -> None:
    with witnessed(mesh, silent=1, report=log_reports):
        sum_and_read(mesh, float("inf"))


def signal_a_worker(mesh: sk.Mesh, name: str) -> None:
    """Seconds count from the start of the call, so they err on the long side."""
    number, victim = signal.Signals[f"SIG{name}"], mesh.size * 2 // 3

    def strike(comm: Any) -> float:
        if comm.rank == victim:
            signal.raise_signal(number)
        return comm.all_reduce(np.ones(1), axis=None)[0]

    def report(witnesses: Witnesses) -> None:
        gone = [round(when - began, 2) for when in witnesses.gone()]
        log("witnessed", machines=len(gone), all_workers_gone_after=max(gone, default=None))

    with witnessed(mesh, silent=0, report=report):
        began = time.time()
        try:
            on_each_rank(mesh, strike)
        finally:
            log("signalled", signal=name, rank=victim, error_after=round(time.time() - began, 2))
    raise SystemExit("WRONG: the mesh went on without a worker")


def log_reports(witnesses: Witnesses) -> None:
    """The struck machine is the one that has not said that its worker is gone."""
    reports = list(witnesses.reports.values())
    struck, *others = sorted(reports, key=lambda report: (bool(report["gone"]), report["in_touch"]))
    gone = [report["gone"] - struck["in_touch"] for report in others if report["gone"]]
    after = np.percentile(gone or [np.nan], [0, 50, 100]).round(2).tolist()
    log("witnessed", struck=struck, others=len(others), gone=len(gone), first_median_last=after)


def on_meshes(
    options: argparse.Namespace, machines: int, steps: Sequence[Callable[[sk.Mesh], None]]
) -> None:
    """Each step once, on the same mesh until that fails."""
    left, starts = deque(steps), len(steps) + _FAILED_STARTS
    while left and (starts := starts - 1) >= 0:
        try:
            with open_mesh(options, machines) as mesh:
                while left:
                    left.popleft()(mesh)
        except (sk.MeshError, sk.StoreError) as error:
            log("failed", message=str(error))
            time.sleep(6)  # for the head to notice, too


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", help="its address")
    parser.add_argument("--store", help="by default, the machines' own disks")
    parser.add_argument("--each", type=int, default=1, help="workers on each machine")
    parser.add_argument("--workers-per-core", type=int, default=1)
    parser.add_argument("--machines", type=int, nargs="+", required=True, help="it waits for them")
    parser.add_argument("--job", dest="size", help="the main job's size: a name, or MxDxYxX")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--transpose", nargs="+", default=[], help="sizes, as MxDxYxX")
    parser.add_argument("--signals", nargs="+", default=[], choices=["KILL", "STOP"])
    parser.add_argument("--faults", type=int, default=0, help="how many errors to wait for")
    options = parser.parse_args()
    *smaller, largest = options.machines
    largest = count_machines(options.cluster, largest)
    log("joined", machines=largest)
    for machines in smaller:
        on_meshes(options, machines, [measure])
    job = [partial(main_job, options=options), measure] if options.size else []
    moves = [partial(transposition, size=size) for size in options.transpose]
    faults = [partial(signal_a_worker, name=name) for name in options.signals]
    on_meshes(options, largest, [measure, *job, *moves, *faults, *[await_fault] * options.faults])


if __name__ == "__main__":
    main()
