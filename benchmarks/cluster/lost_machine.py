"""What losing a machine costs the main job, from load to save, with `on_failure="recover"`.

    python benchmarks/cluster/lost_machine.py --size medium --mesh 4x4 --machines 4 --fault pause
    python benchmarks/cluster/lost_machine.py --cluster HEAD \\
        --command "ipmitool -H {machine} power off"

Each disturbed run is compared with the undisturbed one just before it, in time and in bits. With
`--times`, someone else takes machines away at those Unix times, and each job waits for one.
"""

import argparse
import hashlib
import logging
import os
import random
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from main_job import shape_of
from scale_common import on_each_rank


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="small", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="2x2", help="RxC")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--cluster", help="a cluster's address")
    parser.add_argument("--store", help="by default, a new folder, or the cluster's own disks")
    parser.add_argument("--fault", choices=["kill", "pause"], default="kill", help="of a stand-in")
    parser.add_argument("--command", help="takes away the real machine called {machine}")
    parser.add_argument("--times", type=float, nargs="+", help="of faults that others inject")
    parser.add_argument("--at", type=float, help="share of the job; by default 0.5, -1 for random")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


class Noticed(logging.Handler):
    """When the mesh first said that it was recovering."""

    at = 0.0

    def emit(self, record: logging.LogRecord) -> None:
        self.at = self.at or time.perf_counter()
        print(" ", record.getMessage().partition("\n")[0])


def take_away(mesh: sk.Mesh, options: argparse.Namespace, struck: list[float]) -> None:
    worker = random.choice(mesh.workers)
    struck.append(time.perf_counter())
    if options.times:
        options.times.pop(0)
    elif options.command:
        subprocess.run(shlex.split(options.command.format(machine=worker.machine)), check=True)
    elif options.fault == "pause":
        os.killpg(os.getpgid(worker.pid), signal.SIGSTOP)  # its host leads the group
    else:
        os.killpg(os.getpgid(worker.pid), signal.SIGKILL)
        shutil.rmtree(Path(options.store, f"machine-{worker.machine}"), ignore_errors=True)


def job(options: argparse.Namespace, fault_after: float | None) -> tuple[float, float, str]:
    """Seconds in all, seconds to detect the fault, and a hash of what was saved."""
    noticed, struck, log = Noticed(), list[float](), logging.getLogger("skerry")
    with open_mesh(options) as mesh:
        log.addHandler(noticed)
        timer = threading.Timer(fault_after or 1e6, take_away, (mesh, options, struck))
        if fault_after and options.times:
            time.sleep(options.times[0] - fault_after - time.time())  # raises if it is too late
        began = time.perf_counter()
        timer.start()
        try:
            sk.save(reanalysis.run(sk, **sk.load("lost-machine/inputs")), "lost-machine/results")
        finally:
            seconds = time.perf_counter() - began
            timer.cancel()
            log.removeHandler(noticed)
        digest = hashlib.sha256()
        for _, x in sorted(sk.load("lost-machine/results").items()):
            digest.update(on_each_rank(mesh, lambda _, shard: checksum(shard), x))
    return seconds, noticed.at - struck[0] if struck and noticed.at else 0, digest.hexdigest()


def checksum(shard: np.ndarray) -> int:
    return int.from_bytes(hashlib.sha256(shard).digest()[:7])


def open_mesh(options: argparse.Namespace) -> sk.Mesh:
    given = {key: x for key in ("machines", "cluster", "store") if (x := getattr(options, key))}
    return sk.Mesh(shape_of(options.mesh), on_failure="recover", **given)


def main(options: argparse.Namespace) -> None:
    random.seed(options.seed)
    ratios = []
    for seed in range(options.seed, options.seed + options.runs):
        with open_mesh(options):
            sk.save(reanalysis.inputs(sk, shape_of(options.size), seed), "lost-machine/inputs")
        calm, _, expected = job(options, None)
        share = random.random() if options.at == -1 else options.at or 0.5
        seconds, detection, found = job(options, share * calm)
        if found != expected:
            raise SystemExit(f"WRONG: with seed {seed}, the bits differ from the undisturbed run's")
        ratios.append((seconds - detection) / calm)
        print(
            f"undisturbed {calm:.2f} s; lost at {share:.0%}: {seconds:.2f} s, of which "
            f"{detection:.2f} s to detect; ratio {ratios[-1]:.2f}; same bits"
        )
    print(f"worst ratio {max(ratios):.2f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="skerry-store-") as folder:
        chosen = parse()
        chosen.store = chosen.store or (None if chosen.cluster else folder)
        if chosen.store:
            sk.init_store(chosen.store)
        main(chosen)
