"""Keep a cluster busy with the main job while someone else injects faults, and log each error.

    python benchmarks/cluster/faults.py --cluster alpha,beta --mesh 4x6 --machines 8 --seconds 600

Each line of output is JSON with a Unix time, to set against the time of each fault. After an error
it recovers, runs the job again, and then waits for a whole new mesh. Every run of the job must give
the same bits, and the first is checked against NumPy.
"""

import argparse
import hashlib
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

import skerry as sk
from skerry.net.transport import Tag

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis
from main_job import shape_of
from scale_common import log


def run_job(options: argparse.Namespace, expected: dict[str, np.ndarray]) -> str:
    results = reanalysis.run(sk, **reanalysis.inputs(sk, shape_of(options.size), options.seed))
    digest = hashlib.sha256()
    for name, want in expected.items():
        digest.update(got := results[name].to_numpy())
        if not np.abs(got - want).max() <= reanalysis.RTOL * np.abs(want).max():
            raise SystemExit(f"WRONG: {name} differs from NumPy")
    return digest.hexdigest()


def wait_for_neighbour(comm: Any) -> None:
    """No public call can do this, so it goes under them, as a bug of ours might."""
    comm._worker.transport.transfer(Tag(0, 0), [], [((comm.rank + 1) % comm.size, np.empty(1))])


def main(argv: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--cluster", required=True, help="its address")
    parser.add_argument("--mesh", default="4x6", help="RxC")
    parser.add_argument("--machines", type=int, default=1, help="the fewest to spread over")
    parser.add_argument("--spares", type=int, default=0, help="machines in reserve")
    parser.add_argument("--size", default="small", help="a name, or MxDxYxX")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--on-failure", choices=("raise", "recover"), default="raise")
    parser.add_argument("--transport", choices=("tcp", "mpi"), default="tcp")
    parser.add_argument("--minutes", type=int, help="on Slurm, the time limit of each job")
    # This also times the report of a deadlock. It is off since it waits out a deadline; use it
    # after a change to the watchdog. It has no gain to measure. See journal/engines.md.
    parser.add_argument("--deadlock", action="store_true", help="first, make every rank wait")
    options = parser.parse_args(argv)
    expected = reanalysis.run(np, **reanalysis.inputs(np, shape_of(options.size), options.seed))
    settings = {key: getattr(options, key) for key in ("cluster", "machines", "on_failure")}
    settings |= {"transport": options.transport}
    settings |= {"job": {"time": options.minutes}} if options.minutes else {}
    settings |= {"spares": options.spares} if options.spares else {}
    end, digests = time.monotonic() + options.seconds, set()

    def job(mesh: sk.Mesh) -> None:
        digests.add(digest := run_job(options, expected))
        log("job", bits=digest[:12], machines=len({w.machine for w in mesh.workers}))
        if len(digests) > 1:
            raise SystemExit("WRONG: two runs gave different bits")

    while (began := time.monotonic()) < end:
        try:
            with sk.Mesh(shape_of(options.mesh), queue_timeout=120, **settings) as mesh:
                log("opened", after=time.monotonic() - began, instruction_set=mesh.instruction_set)
                try:
                    if options.deadlock:
                        options.deadlock = False
                        sk.local_map(wait_for_neighbour, placements=(sk.Replicate(),) * mesh.ndim)
                    while time.monotonic() < end:
                        job(mesh)
                except sk.MeshError as error:
                    log("error", message=str(error))
                    began = time.monotonic()
                    mesh.recover()
                    log("recovered", after=time.monotonic() - began)
                    job(mesh)
        except sk.MeshError as error:
            log("not started", after=time.monotonic() - began, message=str(error))
    log("finished", different_results=len(digests))


if __name__ == "__main__":
    main(sys.argv[1:])
