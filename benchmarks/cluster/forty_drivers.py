"""Many people on one cluster, asking for far more than it has. Every answer is checked.

    python benchmarks/cluster/forty_drivers.py ADDRESS --seconds 150
    sudo python benchmarks/cluster/forty_drivers.py slurm --store STORE --users person

Each driver is a process that opens a mesh, runs a job, closes it, pauses and starts again. Three
ask for a half to three quarters of the cluster, and the rest for one or two cores. Four of those
misbehave once: one is killed, one allocates without end, one walks away and one is suspended.
To see what a failure costs, take a machine away about halfway through.
"""

import argparse
import contextlib
import json
import logging
import os
import pwd
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

import skerry as sk
from skerry.cluster.remote.finding import Finder
from skerry.driver.recovery.cleanup import CHECKPOINTS
from skerry.io.store.cluster import choose_store

sys.path.append(str(Path(__file__).resolve().parents[1]))
from scale_common import log

PRIME = 1_000_003
LARGE = (0.75, 0.5, 0.5)  # shares of the cluster
LEASE = 5.0
PATIENCE = 300.0  # seconds for anything that should happen, after which the run has failed
Event = dict[str, Any]


class Claim(NamedTuple):
    """A mesh that is running or waiting, as the engine lists it."""

    owner: str  # it ends with the driver's pid
    asked: int
    held: int


def slurm(*command: str) -> list[list[str]]:
    said = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [line.split("|") for line in said.splitlines()]


def claims(cluster: str) -> list[Claim]:
    if cluster == "slurm":
        jobs = slurm("squeue", "-h", "-o%j|%C|%T")
        return [Claim(name, int(n), int(n) * (state == "RUNNING")) for name, n, state in jobs]
    meshes = Finder(cluster).status(60).meshes
    return [Claim(mesh.owner, mesh.workers, sum(mesh.cores.values())) for mesh in meshes]


def cores_of(cluster: str) -> int:
    if cluster == "slurm":
        return sum(map(int, dict(slurm("sinfo", "-hN", "-o%N|%c")).values()))
    return sum(m.cores for m in Finder(cluster).settled_status().machines if not m.silent)


class Job:
    """x -> (a x' + b x + c) mod p, a transposition a step. The driver follows it in 3 numbers."""

    def __init__(self, workers: int, draw: random.Random) -> None:
        self.side, self.draw = int(1000 * workers**0.5) + draw.randrange(50), draw
        self.x = sk.reshape(sk.arange(self.side**2), (self.side, self.side)) % PRIME
        self.terms = 1, 0, 0  # of the first x, its transpose, and 1

    def run(self, steps: int) -> None:
        for _ in range(steps):
            (u, v, w), (a, b, c) = self.terms, self.draw.sample(range(PRIME), 3)
            self.x = (a * self.x.T + b * self.x + c) % PRIME
            self.terms = tuple(t % PRIME for t in (a * v + b * u, a * u + b * v, (a + b) * w + c))

    def is_right(self) -> bool:
        (u, v, w), side = self.terms, self.side
        across = np.arange(side)
        weighted = sk.sum(self.x * sk.asarray(across + 1), axis=1).to_numpy()
        rows = (u * (i * side + across) + v * (across * side + i) + w for i in range(side))
        return np.array_equal(weighted, [row % PRIME @ (across + 1) for row in rows])


@contextlib.contextmanager
def noting_failure(kind: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        log("job", kind=kind, error=repr(error))


class Driver:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.draw = options, random.Random(options.seed)
        self.where: dict[str, Any] = {"cluster": options.cluster, "store": options.store}
        if options.cluster == "slurm":  # backfilling needs a time
            self.where["job"] = {"job-name": f"driver {os.getpid()}", "time": 2}

    @contextlib.contextmanager
    def mesh(self, kind: str, cores: int, **more: Any) -> Iterator[tuple[sk.Mesh, Job]]:
        asked, more = time.time(), {"on_failure": "recover", "queue_timeout": PATIENCE} | more
        with sk.Mesh(cores, **self.where, **more) as mesh:
            wait, job = time.time() - asked, Job(cores, self.draw)
            yield mesh, job
            outcome = {"wait": wait, "right": job.is_right(), "recoveries": mesh.recoveries}
        log("job", kind=kind, cores=cores, **outcome)

    def work(self) -> None:
        options, draw = self.options, self.draw
        kind = "large" if (large := options.role == "large") else "small"
        if options.role not in ("small", "large"):
            time.sleep(draw.uniform(0, options.seconds / 10))
            with noting_failure(options.role):
                getattr(self, options.role)()
        while True:
            pause = draw.expovariate(1 / (options.pause * (4 if large else 1)))
            if time.time() + pause > options.until:
                return
            time.sleep(pause)
            cores = options.cores if large else draw.choice([1, 1, 1, 2])
            with noting_failure(kind), self.mesh(kind, cores) as (_, job):
                job.run(int(options.steps * draw.uniform(0.5, 1.5)))

    def crash(self) -> None:
        with self.mesh("crash", 2) as (mesh, job):
            mesh.release()  # so that it leaves a checkpoint behind, as well as busy workers
            job.run(self.options.steps)
            log("misdeed", kind="crash", contained=True)
            os.kill(os.getpid(), signal.SIGKILL)

    def runaway(self) -> None:
        def hoard(_: object, shard: np.ndarray) -> np.ndarray:
            kept = [shard]
            while True:
                kept.append(np.ones(2**23))

        with sk.Mesh(1, **self.where, on_failure="recover"):
            began, x = time.time(), sk.zeros(8, placements=(sk.Shard(0),))
            try:
                sk.local_map(hoard, x, placements=(sk.Shard(0),), timeout=PATIENCE).to_numpy()
            except sk.MeshError as error:
                contained, seconds = "its share of" in str(error), time.time() - began
                log("misdeed", kind="runaway", contained=contained, after=seconds, said=str(error))

    def notebook(self) -> None:
        with self.mesh("notebook", 2, lease=LEASE) as (mesh, job):
            job.run(3)
            mesh.wait()
            began = time.time()
            until = max(self.options.until, began + 4 * LEASE)  # It may have queued until the end.
            while mesh.workers and time.time() < until:
                time.sleep(0.1)
            log("misdeed", kind="notebook", contained=not mesh.workers, after=time.time() - began)
            job.run(3)

    def suspended(self) -> None:
        with self.mesh("suspended", 2, lease=LEASE, on_failure="raise") as (mesh, job):
            job.run(3)
            mesh.wait()
            log("suspending")
            os.kill(os.getpid(), signal.SIGSTOP)
            job.run(3)


def follow(
    process: subprocess.Popen[str], options: argparse.Namespace, events: list[Event]
) -> None:
    assert process.stdout
    for line in process.stdout:
        events.append(event := json.loads(line))
        if event["event"] == "suspending":
            held = True
            while held and time.time() < event["time"] + PATIENCE / 4:
                time.sleep(1)
                held = any(m.owner.endswith(f" {process.pid}") for m in claims(options.cluster))
            outcome = {"kind": "suspended", "contained": not held}
            events.append({"event": "misdeed", "after": time.time() - event["time"]} | outcome)
            process.send_signal(signal.SIGCONT)


def start(options: argparse.Namespace, number: int, *words: str) -> subprocess.Popen[str]:
    """One driver's process, as its own user if there are several."""
    identity: dict[str, Any] = {}
    if options.users:
        user = pwd.getpwnam(f"{options.users}{number}")
        own = os.environ | {"HOME": user.pw_dir, "USER": user.pw_name, "LOGNAME": user.pw_name}
        identity = {"user": user.pw_uid, "group": user.pw_gid, "extra_groups": []}
        identity |= {"env": own, "cwd": user.pw_dir}
    command = [sys.executable, os.path.abspath(__file__), *sys.argv[1:], *words]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **identity)


def list_checkpoints(options: argparse.Namespace) -> None:
    store = choose_store(options.store, options.cluster, 1, False)
    with store.catalog() as catalog:
        print(*(v.name for v in catalog.versions() if CHECKPOINTS in v.name))


def checkpoints(options: argparse.Namespace) -> set[str]:
    """Each person may see only their own."""
    people = range(options.drivers if options.users else 1)
    lists = [start(options, number, "--role=list") for number in people]
    names = {name for process in lists for name in process.communicate()[0].split()}
    if any(process.returncode for process in lists):
        sys.exit("the store could not be listed")
    return names


def conduct(options: argparse.Namespace) -> bool:
    capacity, before = cores_of(options.cluster), checkpoints(options)
    roles = [("large", int(share * capacity)) for share in LARGE]
    roles += [(misdeed, 0) for misdeed in ("crash", "runaway", "notebook", "suspended")]
    roles += [("small", 0)] * (options.drivers - len(roles))
    began, events, samples = time.time(), list[Event](), []
    log("began", cores=capacity, seed=options.seed)
    with contextlib.ExitStack() as stack:
        threads = []
        for k, (role, cores) in enumerate(roles):
            words = [f"--role={role}", f"--cores={cores}"]
            words += [f"--seed={options.seed + k}", f"--until={began + options.seconds}"]
            process = stack.enter_context(start(options, k, *words))
            stack.callback(process.kill)
            threads.append(threading.Thread(target=follow, args=(process, options, events)))
            threads[-1].start()
        while time.time() < began + options.seconds:
            time.sleep(1)
            with contextlib.suppress(sk.MeshError, OSError):
                meshes = claims(options.cluster)
                asked, held = sum(m.asked for m in meshes), sum(m.held for m in meshes)
                samples.append((asked / capacity, held / capacity))
        for thread in threads:
            thread.join(max(0, began + options.seconds + PATIENCE - time.time()))
        stuck = sum(thread.is_alive() for thread in threads)
    asked, held = np.mean(samples, axis=0).round(2)
    log("load", asked_for=asked, held=held, drained_after=round(time.time() - began), stuck=stuck)
    left = len(checkpoints(options) - before)
    log("checkpoints", left=left)
    return report(events, began, options.seconds) and not stuck and not left


def report(events: list[Event], began: float, seconds: float) -> bool:
    """A wait is from calling `Mesh` to having workers. Those that outlast the run count too."""
    jobs = [event for event in events if event["event"] == "job"]
    right = [job for job in jobs if job.get("right")]
    in_time = [job for job in right if job["time"] < began + seconds]
    small, large = ([j["wait"] for j in right if j["kind"] == kind] for kind in ("small", "large"))
    misdeeds = [event for event in events if event["event"] == "misdeed"]
    for event in misdeeds + [job for job in jobs if not job.get("right")]:
        print(json.dumps(event))
    log(
        "result",
        jobs=len(jobs),
        right=len(right),
        recovered=sum(job["recoveries"] > 0 for job in right),
        jobs_per_hour=round(3600 * len(in_time) / seconds),
        workers_per_hour=round(3600 * sum(job["cores"] for job in in_time) / seconds),
        small_wait_median_p95_worst=np.percentile(small, [50, 95, 100]).round(1).tolist(),
        large_waits=sorted(round(wait, 1) for wait in large),
    )
    return len(right) == len(jobs) and sum(event["contained"] for event in misdeeds) == 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cluster", help="its address, as sk.Mesh takes it")
    add("--store", help="for checkpoints; by default, the disks of `skerry node`")
    add("--users", metavar="PREFIX", help="as root: run driver k as the user PREFIXk")
    add("--drivers", type=int, default=40)
    add("--seconds", type=float, default=150, help="for which new jobs are started")
    add("--steps", type=int, default=100, help="in an average job")
    add("--pause", type=float, default=3, help="mean seconds between one driver's small jobs")
    add("--seed", type=int, default=random.randrange(10**6))
    for name, kind in ("--role", str), ("--cores", int), ("--until", float):
        add(name, type=kind, help=argparse.SUPPRESS)
    options = parser.parse_args()
    logging.basicConfig(format="%(created).1f %(process)d %(message)s")
    logging.getLogger("skerry").addFilter(lambda line: not line.msg.startswith("waiting for"))
    if options.role == "list":
        list_checkpoints(options)
    elif options.role:
        Driver(options).work()
    elif not conduct(options):
        sys.exit("a job was harmed, or a misdeed was not contained")


if __name__ == "__main__":
    main()
