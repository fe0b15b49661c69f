"""TCP against MPI: start-up, the main job, a transposition, small reductions and failures.

    python benchmarks/micro/transports.py [--cluster HOST] [--mesh 4 8] [--size medium] [--gib 4]

The transports take turns. Each line gives the median and the range, in seconds.
"""

import argparse
import contextlib
import hashlib
import math
import os
import signal
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import skerry as sk
from skerry.units import GiB

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from footprint import is_numbered, numbered
from redistribute import KINDS, spread

_SUMS = 200


class Trial:
    def __init__(self, transport: str, args: argparse.Namespace) -> None:
        self.transport, self.args = transport, args
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.digests: set[str] = set()

    @contextlib.contextmanager
    def timed(self, name: str, count: float = 1) -> Iterator[None]:
        start = time.perf_counter()
        yield
        self.seconds[name].append((time.perf_counter() - start) / count)

    def run(self, faults: list[str]) -> None:
        args = self.args
        with self.timed("start-up"):
            mesh = sk.Mesh(
                args.mesh, cluster=args.cluster, machines=args.machines, transport=self.transport
            )
        with mesh:
            self.transposition(mesh)
            self.main_job(mesh)
            self.small_sums(mesh)
            for name in faults:
                self.failure(mesh, name)

    def transposition(self, mesh: sk.Mesh) -> None:
        side, (rows, columns) = math.isqrt(int(self.args.gib * GiB / 8)), KINDS["rows to columns"]
        x = numbered((side, side), rows)
        for name in ("first transposition", "transposition"):  # the first makes the links
            mesh.wait()
            with self.timed(name):
                y = x.redistribute(columns)
                mesh.wait()
            if not is_numbered(y):
                raise SystemExit("the transposition gave a wrong answer")
            del y

    def main_job(self, mesh: sk.Mesh) -> None:
        state = reanalysis.inputs(sk, self.args.size, seed=0)
        mesh.wait()
        with self.timed("main job"):
            results = reanalysis.run(sk, **state)
            mesh.wait()
        small = (results[name] for name in sorted(results) if name != "ensemble")
        self.digests.add(
            hashlib.sha256(b"".join(x.to_numpy().tobytes() for x in small)).hexdigest()
        )

    def small_sums(self, mesh: sk.Mesh) -> None:
        x = sk.ones((256, 256))
        mesh.wait()
        with self.timed("1000 sums, each read", _SUMS / 1000):
            totals = [float(x.sum()) for _ in range(_SUMS)]
        with self.timed("1000 sums in a chain", _SUMS / 1000):
            for _ in range(_SUMS):
                x = x / x.mean()
            totals.append(float(x.sum()))
        if set(totals) != {x.size}:
            raise SystemExit("a sum gave a wrong answer")

    def failure(self, mesh: sk.Mesh, name: str) -> None:
        x, number, victim = sk.ones((256, 256)), signal.Signals[f"SIG{name}"], mesh.size - 1
        mesh.wait()

        def strike(comm: Any, shard: Any) -> Any:
            if comm.rank == victim:
                os.kill(os.getpid(), number)
            return shard

        with self.timed(f"error after {name}"), contextlib.suppress(sk.MeshError):
            float(sk.local_map(strike, x, placements=x.placements).sum())
            raise SystemExit("the fault went unnoticed")
        with self.timed("recovery"):
            mesh.recover()
            if float(x.sum()) != x.size:
                raise SystemExit("recovery gave a wrong answer")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cluster")
    parser.add_argument("--mesh", type=int, nargs=2, default=(4, 8))
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--size", choices=reanalysis.SIZES, default="medium")
    parser.add_argument("--gib", type=float, default=4, help="for the transposition")
    parser.add_argument("--repeats", type=int, default=3)
    # This also times the report of a stopped worker, 15.4 to 16.0 s in journal/mpi.md. It is off
    # for that wait; use it after a change to a transport. It has no gain to measure.
    parser.add_argument("--stop", action="store_true", help="also stop a worker, which takes 15 s")
    args = parser.parse_args()
    trials = [Trial(transport, args) for transport in ("tcp", "mpi")]
    for turn in range(args.repeats):
        for trial in trials:
            trial.run(["KILL", *["STOP"] * (args.stop and not turn)])
    print(f"{'':22}{'tcp':>22}{'mpi':>22}")
    for name in trials[0].seconds:
        print(f"{name:22}" + "".join(f"{spread(trial.seconds[name]):>22}" for trial in trials))
    if len(trials[0].digests | trials[1].digests) != 1:
        raise SystemExit("the main job's bits differed")
    print("the main job's bits were the same in every run")


if __name__ == "__main__":
    main()
