"""What one lost machine costs the main job, by each way of recovering, on stand-in machines.

    python benchmarks/cluster/successors.py --store /scratch/x --runs 3

Each machine is held to one core of this computer, and the last two cores are the spares. A machine
has several small ranks, so that they can be shared out. The ways take turns, and each is compared
with the calm run of its own round.

    no logs     a calm run that keeps no logs
    restart     every worker starts again
    one spare   replacements, all on one spare
    two spares  replacements, shared by both
    survivors   replacements, shared by the machines that are left, where they then stay
"""

import argparse
import logging
import os
import signal
import sys
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import psutil

import skerry as sk
from skerry.cluster import local, session
from skerry.cluster.messages import AgentSettings

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from full_size import checksum
from main_job import shape_of

*WORKING, FIRST_SPARE, SECOND_SPARE = sorted(os.sched_getaffinity(0))
LOST = 1
HOSTS = {
    "restart": [],
    "one spare": [FIRST_SPARE],
    "two spares": [FIRST_SPARE, SECOND_SPARE],
    "survivors": [core for k, core in enumerate(WORKING) if k != LOST],
}
_hosts: list[int] = []


class Pinned(local.AgentProcess):
    def tell(self, settings: AgentSettings) -> None:
        if settings.ranks:
            core = _hosts.pop() if settings.generation else WORKING[settings.machine]
            os.sched_setaffinity(self.pid, [core])
        super().tell(settings)


def open_mesh(options: argparse.Namespace) -> sk.Mesh:
    shape = len(WORKING), options.ranks
    return sk.Mesh(shape, machines=len(WORKING), store=options.store, on_failure="recover")


def fullest_machine(mesh: sk.Mesh) -> int:
    """The MiB that its workers have to themselves."""
    held = defaultdict[int, int](int)
    for process in (psutil.Process(worker.pid) for worker in mesh.workers):
        held[process.cpu_affinity()[0]] += process.memory_full_info().uss
    return max(held.values()) >> 20


def job(options: argparse.Namespace, way: str, after: float | None) -> dict[str, Any]:
    _hosts[:] = HOSTS[way]
    session.HAS_REPLACEMENTS, local.SHARERS = bool(_hosts), len(_hosts)
    with open_mesh(options) as mesh:
        victim = os.getpgid(next(x.pid for x in mesh.workers if x.machine == LOST))
        timer = threading.Timer(after or 1e6, os.killpg, (victim, signal.SIGKILL))
        timer.start()
        began = time.perf_counter()
        try:
            results = reanalysis.run(sk, **sk.load("inputs"))
            saving = time.perf_counter()
            sk.save(results, "results")
            ended = time.perf_counter()
        finally:
            timer.cancel()
        processor = sum(sum(psutil.Process(x.pid).cpu_times()[:2]) for x in mesh.workers)
        figures = {"seconds": ended - began, "save": ended - saving, "processor": processor}
        figures |= {"memory": fullest_machine(mesh), "paths": dict(mesh.recovery_counts)}
        del results
        return figures | {"bits": [checksum(sk, x) for x in sk.load("results").values()]}


def main(options: argparse.Namespace) -> None:
    with open_mesh(options):
        sk.save(reanalysis.inputs(sk, options.size, options.seed), "inputs")
    bits = job(options, "restart", None)["bits"]  # which also compiles the loops
    for _ in range(options.runs):
        for name, way in ("no logs", "restart"), ("calm", "one spare"):
            calm = job(options, way, None)
            form = "{seconds:.2f} s, {processor:.2f} s of processor, {memory} MiB"
            print(f"{name}: {form.format(**calm)}", flush=True)
        for at in options.at:
            share = 1 - calm["save"] / calm["seconds"] / 2 if at == "save" else float(at)
            for way in HOSTS:
                struck = job(options, way, share * calm["seconds"])
                if struck["bits"] != bits or calm["bits"] != bits:
                    raise SystemExit("WRONG: the bits differ")
                ratio, form = struck["seconds"] / calm["seconds"], "{memory} MiB, {paths}"
                print(f"at {at}, {way}: {ratio:.2f} times, {form.format(**struck)}", flush=True)


if __name__ == "__main__":
    add = (parser := argparse.ArgumentParser(description=__doc__.partition("\n")[0])).add_argument
    add("--size", type=shape_of, default="32x16x360x720", help="of the ensemble, as MxDxYxX")
    add("--ranks", type=int, default=2, help="on each machine")
    add("--at", nargs="*", default=["0.25", "0.5", "0.9"], help='shares of the job, or "save"')
    add("--runs", type=int, default=3)
    add("--seed", type=int, default=0)
    add("--store", help="a folder, in which the store is made and then removed")
    given = parser.parse_args()
    logging.getLogger("skerry").setLevel(logging.ERROR)
    local.AgentProcess = Pinned
    local._StandIns.idle_cores = lambda *_: 1
    with tempfile.TemporaryDirectory(dir=given.store) as given.store:
        sk.init_store(given.store)
        main(given)
