"""The main job at its real size, unattended: make the inputs, run twice, and check everything.

    python benchmarks/full_size.py --cluster HEAD --mesh 16x32 --spares 8 --scratch /scratch/x \\
        --memory-limit "7 GiB" --weights weights.npz --destroy "ipmitool -H {machine} power off"

Every rank's shard is 50x50x540x540, or 5.43 GiB, so 16x32 is 3 TB and 4x4 a rehearsal. The steps:

    floors   time the bare disks and bare TCP, on all the machines at once
    inputs   make the inputs and save them
    calm     start a mesh, load, run and save; then time reading a patch, and take a checksum
    check    compare what was saved with `reference_weights`, which shares no code with the library
    fault    the same run, with a machine destroyed `--at` a share of it; the bits must not change

`--steps` chooses among them, and the inputs are kept for later. `--runs` repeats the calm one.

Figures are printed as lines of JSON. They also go to the log file, with the library's own messages
and the line that is running. Without `--destroy`, it says which machine to destroy, and when.
"""

import argparse
import contextlib
import json
import logging
import math
import shlex
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import floors
import numpy as np
import reanalysis
import reference_weights
import timelines
from main_job import shape_of
from scale_common import addresses, on_each_rank

import skerry as sk
from skerry.cluster import session

STEPS = "floors", "inputs", "calm", "check", "fault"
INPUTS, RESULTS = "full-size/inputs", "full-size/results"
_FLOOR_BYTES = 2 * 2**30
_FLOOR_SECONDS = 6
_WAYS = {"1 peer": (1, 1), "1 peer, 4 streams": (1, 4), "8 peers": (8, 1)}  # for bare TCP
_PATCH = 16
_log = logging.getLogger("skerry.benchmark")


def parse(argv: list[str]) -> argparse.Namespace:
    add = (parser := argparse.ArgumentParser(description=__doc__.partition("\n")[0])).add_argument
    add("--cluster", help="its address; by default, a stand-in machine for each rank")
    add("--store", help="by default, the machines' own disks")
    add("--mesh", type=shape_of, default="16x32", help="RxC")
    add("--shard", type=shape_of, default="50x50x540x540", help="of the ensemble, as MxDxYxX")
    add("--memory-limit", help="for each worker")
    add("--machines", type=int, help="that share the ranks; by default, one for each")
    add("--workers-per-core", type=int, default=1)
    add("--spares", type=int, default=0)
    add("--at", default="0.5", help='a share of the calm run\'s time, or "save" for its middle')
    add("--restarts", action="store_true", help="keep no logs, so that a fault restarts everyone")
    add("--seed", type=int, default=0)
    add("--steps", nargs="+", choices=STEPS, default=STEPS)
    add("--runs", type=int, default=1, help="how many calm ones")
    add("--scratch", nargs="+", default=["."], help="a folder on each drive of a machine's store")
    add("--weights", help="from reference_weights.py; by default they are worked out after the run")
    add("--destroy", help="a command that destroys the machine called {machine}")
    add("--notice", type=float, default=30, help="seconds of warning, if there is no such command")
    add("--record", type=Path, default="full-size.json", help="keeps the calm run's figures")
    add("--timeline", type=Path, help="a folder, for each calm run's input to where_time_goes.py")
    add("--machine-log", default="", help="the file that machine_log.py writes on every machine")
    add("--log", default="full-size.log")
    options = parser.parse_args(argv)
    members, depths, ny, nx = options.shard
    options.size = members, depths, ny * options.mesh[0], nx * options.mesh[1]
    return options


def report(event: str, **details: object) -> None:
    line = json.dumps({"time": round(time.time(), 1), "event": event, **details})
    print(line, flush=True)
    _log.info("%s", line)


class Warnings(logging.Handler):
    """The library's own tell of each step of a recovery."""

    def emit(self, record: logging.LogRecord) -> None:
        report("warning", text=record.getMessage())


def spread(values: Any) -> list[float]:
    """The least, the median and the most."""
    return np.round(np.percentile(values, [0, 50, 100]), 2).tolist()


def open_mesh(options: argparse.Namespace) -> sk.Mesh:
    return sk.Mesh(
        options.mesh,
        cluster=options.cluster,
        machines=options.machines or math.prod(options.mesh),
        spares=options.spares,
        workers_per_core=options.workers_per_core,
        store=options.store,
        memory_limit=options.memory_limit,
        spill=False,
        on_failure="recover",
    )


def checksum(xp: Any, x: Any) -> int:
    """A sum over every element of a hash of its bits and its position, whatever the layout.

    At any one position the hash is one to one, so a change to a single element always shows.
    """
    hashed = xp.astype(x, xp.uint64) if x.dtype == xp.bool else x.view(xp.uint64)
    for d, length in enumerate(x.shape):
        stride = np.uint64(math.prod(x.shape[d + 1 :]) * 0x9E3779B97F4A7C15 % 2**64)
        positions = np.arange(length, dtype=np.uint64) * stride
        hashed = hashed + xp.asarray(positions.reshape(-1, *[1] * (x.ndim - d - 1)))
    for shift, odd in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        hashed = (hashed ^ (hashed >> np.uint64(shift))) * np.uint64(odd)
    return int(xp.sum(hashed ^ (hashed >> np.uint64(31))))


def measure_floors(options: argparse.Namespace) -> None:
    shard, folder = 8 * math.prod(options.shard), options.scratch[0]
    nbytes = min(shard, _FLOOR_BYTES)
    with open_mesh(options) as mesh:
        known = addresses(options.cluster) if options.cluster else {}
        hosts = [known.get(worker.machine, "127.0.0.1") for worker in mesh.workers]
        disk = on_each_rank(mesh, lambda comm: complex(*floors.disk(comm, folder, nbytes)))
        tcp = partial(
            floors.tcp, hosts=hosts, seconds=max(0.5, _FLOOR_SECONDS * nbytes / _FLOOR_BYTES)
        )
        rates = {"write": disk.real, "read": disk.imag}
        for name, (peers, streams) in _WAYS.items():
            rates[name] = on_each_rank(mesh, partial(tcp, peers=peers, streams=streams))
    sent = shard / rates["8 peers"]
    report(
        "floors",
        mb_s={name: spread(rate / 1e6) for name, rate in rates.items()},
        load=spread(shard / disk.imag),
        save=spread(np.maximum(2 * shard / disk.real, sent)),  # two copies, one sent
    )


def make_inputs(options: argparse.Namespace) -> None:
    """First see that the disks can hold the inputs and one set of results, in two copies each."""
    began, folders = time.perf_counter(), options.scratch
    with open_mesh(options) as mesh:
        needed = 4 * 1.03 * 8 * math.prod(options.shard)
        free = on_each_rank(mesh, lambda _: sum(shutil.disk_usage(x).free for x in folders))
        report("disks", needed_gib=round(needed / 2**30, 1), free_gib=spread(free / 2**30))
        if free.mean() < needed:
            raise SystemExit("the disks are too small; remove what earlier runs have saved")
        sk.save(reanalysis.inputs(sk, options.size, options.seed), INPUTS)
    report("inputs", seconds=round(time.perf_counter() - began, 1))


class Phases:
    """When each phase began and ended."""

    def __init__(self) -> None:
        self.bounds: dict[str, tuple[float, float]] = {}
        self._began = time.time()

    def end(self, phase: str, mesh: sk.Mesh, waited: float = 0.0) -> None:
        mesh.wait()
        self.bounds[phase] = self._began + waited, time.time()
        self._began = time.time()

    @property
    def seconds(self) -> dict[str, float]:
        return {phase: round(ended - began, 2) for phase, (began, ended) in self.bounds.items()}


def time_patch(options: argparse.Namespace) -> float:
    """It straddles four shards, and has 5 MB at the real size."""
    y, x = (slice(n - _PATCH // 2, n + _PATCH // 2) for n in options.shard[2:])
    began = time.perf_counter()
    sk.load(RESULTS)["ensemble"][:, :, y, x].to_numpy()
    return round(time.perf_counter() - began, 2)


def run_job(
    options: argparse.Namespace, name: str, strike_at: float | None, into_save: float | None = None
) -> dict[str, Any]:
    """A machine may be destroyed so many seconds into the job, or into its save."""
    phases, is_traced = Phases(), options.timeline and name == "calm"
    with open_mesh(options) as mesh, following(mesh):
        phases.end("start", mesh)
        seats = [worker.machine for worker in mesh.workers]
        with destroying(options, mesh, strike_at and strike_at - phases.seconds["start"]) as waited:
            inputs = sk.load(INPUTS)
            if is_traced:  # Only now, since a load may start the workers again beside its chunks.
                timelines.begin(mesh)
            phases.end("load", mesh, waited)
            results = reanalysis.run(sk, **inputs)
            del inputs
            phases.end("run", mesh)
            with destroying(options, mesh, into_save):
                sk.save(results, RESULTS)
            phases.end("save", mesh)
        del results
        time.sleep(3)  # the workers' figures reach the driver a few ticks late
        ranks = mesh._supervisor.current.readings
        figures = {
            "seconds": round(sum(phases.seconds.values()), 1),
            **phases.seconds,
            "moved_ranks": sum(x.machine != seats[x.rank] for x in mesh.workers),
            "recoveries": mesh.recoveries,
            "paths": mesh.recovery_counts,
            "computing": spread([x.busy - x.read - x.wrote for x in ranks]),
            "waiting": spread([x.waited for x in ranks]),
            "reading": spread([x.read for x in ranks]),
            "writing": spread([x.wrote for x in ranks]),
            "peak_shards": round(mesh.stats().peak_bytes / (8 * math.prod(options.shard)), 2),
        }
        machines = {worker.rank: worker.machine for worker in mesh.workers}
        for x in sorted(ranks):
            seconds = x.busy - x.read - x.wrote, x.waited, x.read, x.wrote
            form = "rank %d on %s: computed %.1f, waited %.1f, read %.1f, wrote %.1f"
            _log.info(form, x.rank, machines[x.rank], *seconds)
        report(name, **figures)
        agents = mesh._supervisor.agents
        if new := [x for x in ranks if any(y.generation and x.rank in y.workers for y in agents)]:
            seconds = [(x.read, x.busy - x.read - x.wrote, x.waited, x.wrote) for x in new]
            activities = "reading", "computing", "waiting", "writing"
            report("successors", **dict(zip(activities, map(spread, zip(*seconds)), strict=True)))
        if is_traced:
            path = options.timeline / f"timeline-{time.time():.0f}.npz"
            timelines.write(mesh, path, phases.bounds, options.machine_log)
        report("patch", seconds=time_patch(options))
        sums = {label: checksum(sk, x) for label, x in sorted(sk.load(RESULTS).items())}
    report("checksums", **{label: f"{total:016x}" for label, total in sums.items()})
    return figures | {"checksums": sums}


@contextlib.contextmanager
def following(mesh: sk.Mesh) -> Iterator[None]:
    """Log each second how far the mesh has got, and which machines the others are waiting for."""

    def follow() -> None:
        while not ended.wait(1):
            now = mesh._supervisor.current
            names = {rank: x.name or x.machine for x in now.agents for rank in x.workers}
            busy = sorted(now.readings, key=lambda x: -x.busy_now)
            shares = ", ".join(f"{names[x.rank]} {x.busy_now:.0%}" for x in busy[:3])
            count = sum(x.busy_now > 0.5 for x in busy)
            _log.info("batch %d of %d; %d ranks at work: %s", now.finished, now.sent, count, shares)
            for x in now.replacement_readings:
                form = "rank %d is catching up: batch %.1f, filed %d MB, read %.1f, waited %.1f"
                _log.info(form, x.rank, x.position, x.filed / 1e6, x.read, x.waited)

    ended = threading.Event()
    threading.Thread(target=follow, daemon=True).start()
    try:
        yield
    finally:
        ended.set()


@contextlib.contextmanager
def destroying(options: argparse.Namespace, mesh: sk.Mesh, after: float | None) -> Iterator[float]:
    """Have a machine destroyed so long after the block starts. Gives the seconds spent waiting."""
    if after is None:
        yield 0.0
        return
    machine = mesh.workers[mesh.size // 2 + options.mesh[1] // 2].machine
    notice = 0.0 if options.destroy else max(0.0, options.notice - after)
    report("destroy", machine=machine, at=round(time.time() + notice + after, 1))
    command = shlex.split((options.destroy or "true").format(machine=machine))
    time.sleep(notice)
    timer = threading.Timer(after, subprocess.run, [command])
    timer.start()
    try:
        yield notice
    finally:
        timer.cancel()


def check(options: argparse.Namespace) -> None:
    """The patches straddle four shards, both walls and the date line."""
    size, seed, half = options.size, options.seed, _PATCH // 2
    if options.weights:
        kept = np.load(options.weights)
        assert (*kept["size"], kept["seed"]) == (*size, seed), "those weights are another job's"
        reference = reference_weights.Reference(kept["transforms"], kept["heat"])
    else:
        reference = reference_weights.reference(size, seed)
    (_, _, ny, nx), (_, _, shard_y, shard_x) = size, options.shard
    corners = [
        (shard_y - half, shard_x - half),
        (0, 0),
        (ny - _PATCH, nx - _PATCH),
        (ny // 3, -half),
    ]
    with open_mesh(options):
        saved = sk.load(RESULTS)
        errors = {"heat": relative_error(saved["heat"].to_numpy()[:, 0], reference.heat)}
        for y, x in corners:
            rows, columns = range(y, min(y + _PATCH, ny)), range(x, x + _PATCH)
            want = reference_weights.final_patch(size, seed, reference, rows, columns)
            sides = [slice(x, None), slice(0, half)] if x < 0 else [slice(x, x + _PATCH)]
            got = [saved["ensemble"][:, :, y : y + _PATCH, side].to_numpy() for side in sides]
            errors[f"patch {y},{x}"] = relative_error(np.concatenate(got, axis=3), want)
    report("check", **errors)
    if not max(errors.values()) <= reanalysis.RTOL:
        raise SystemExit("WRONG: the results differ from the reference")


def relative_error(got: np.ndarray, want: np.ndarray) -> float:
    return float(np.nan_to_num(np.abs(got - want).max() / np.abs(want).max(), nan=np.inf))


def remove_results(options: argparse.Namespace) -> None:
    """A second set would not fit beside the first."""
    store = [options.store] if options.store else ["--cluster", options.cluster]
    command = [sys.executable, "-m", "skerry", "store", "rm", *store, RESULTS]
    subprocess.run(command, capture_output=True)  # there may be none


def main(options: argparse.Namespace) -> None:
    logging.basicConfig(filename=options.log, format="%(asctime)s %(message)s")
    logging.getLogger("skerry").setLevel(logging.DEBUG)
    if "floors" in options.steps:
        measure_floors(options)
    if "inputs" in options.steps:
        make_inputs(options)
    for run in range(options.runs if "calm" in options.steps else 0):
        remove_results(options)
        calm = run_job(options, "calm", None)
        if run and calm["checksums"] != json.loads(options.record.read_text())["checksums"]:
            raise SystemExit("WRONG: the bits differ from the last run's")
        options.record.write_text(json.dumps(calm))
    if "check" in options.steps:
        check(options)
    if "fault" in options.steps:
        calm = json.loads(options.record.read_text())
        remove_results(options)
        share = 1 - calm["save"] / calm["seconds"] / 2 if options.at == "save" else options.at
        if options.at == "save" and options.destroy:  # which needs no notice
            struck = run_job(options, "fault", None, calm["save"] / 2)
        else:
            struck = run_job(options, "fault", calm["seconds"] * float(share))
        if struck["checksums"] != calm["checksums"]:
            raise SystemExit("WRONG: the bits differ from the calm run's")
        if not struck["recoveries"]:
            raise SystemExit("no machine was lost, so the second run shows nothing")
        report("same bits", ratio=round(struck["seconds"] / calm["seconds"], 2))


if __name__ == "__main__":
    session.HAS_REPLACEMENTS = not (given := parse(sys.argv[1:])).restarts
    logging.getLogger("skerry").addHandler(Warnings(logging.WARNING))
    main(given)
