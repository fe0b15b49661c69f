"""Several lanes at once, and then the verdict. It needs two cores a lane, and root to stick a disk.

python -m tests.chaos.campaign --faults 500
"""

import argparse
import json
import math
import os
import secrets
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from tests.chaos import checker
from tests.chaos.lane import KINDS, Plan
from tests.support import run_queue

_ROOT = Path(__file__).parents[2]
_SHORT_DEADLINE = 4.0
_LANES = *["local"] * 8, *["mpi", "s3", "cluster"] * 2, "cluster-mpi", "slurm"
_LANES += "files", "files", "spill", "resume", "cluster-spares", "pure", "cluster-elastic"
# The shell is process 1 in there, and adopts the orphans. When it ends, the kernel ends the rest.
ISOLATED = "unshare", "-nmpf" + "r" * bool(os.getuid()), "--mount-proc", "--kill-child"
# A session of its own, or the kernel hangs up on a paused driver if the shell that began it all
# exits. Ctrl-C does not reach it there, so it ends with this process.
_DETACHED = "setsid", "setpriv", "--pdeathsig", "KILL"
_INIT = "bash", "-c", '"$@"; exit $?', "init"


def run(plans: Sequence[Plan], folder: Path, tries: int = 1, upgrade_from: str = "") -> list[Path]:
    """Returns each lane's folder."""
    lanes, environment = {}, os.environ | {"PYTHONPATH": f"{_ROOT}:{_ROOT}/src:{_ROOT}/benchmarks"}
    environment |= {"OPENBLAS_NUM_THREADS": "1"}
    shares = run_queue.pinned([1 + KINDS[plan.kind][0].is_cluster for plan in plans])
    for number, plan in enumerate(plans):
        (own := folder / f"{plan.kind}-{number}").mkdir(parents=True)
        lane = sys.executable, "-m", "tests.chaos.lane", own, json.dumps(plan), str(tries)
        words = *shares[number], *_DETACHED, *ISOLATED, *_INIT, *lane, upgrade_from
        with open(own / "output.log", "w") as log:
            lanes[own] = subprocess.Popen(words, stdout=log, stderr=log, env=environment)
    for process in lanes.values():
        process.wait()
    return list(lanes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("--lanes", nargs="+", default=_LANES, choices=KINDS, metavar="KIND", help=" ".join(KINDS))
    add("--faults", type=int, default=500, help="that strike, at least, in all")
    add("--minutes", type=float, default=math.inf, help="after which no more are begun")
    add("--overlap", type=float, default=0.3, help="the odds of a second fault on top of one")
    add("--drivers", type=int, default=3, choices=(2, 3), help="in a lane; the third spills")
    add("--seed", type=int, default=secrets.randbelow(10**6))
    add("--only", nargs="+", default=(), metavar="HARM", help="names from harms.py")
    add("--folder", type=Path, help="for the records; by default a new one, which is kept")
    # This puts two formats in the store of each lane that has no cluster. It is off since it needs
    # an earlier release. Turn it on after any change to the store. See journal/promise-checks.md.
    add("--upgrade-from", type=Path, metavar="SRC", help="a release's src folder")
    options = parser.parse_args()
    earlier = str(options.upgrade_from.resolve(strict=True)) if options.upgrade_from else ""
    if options.drivers < 3 and "spill" in options.lanes:
        parser.error("a spill lane needs the third driver")
    folder = options.folder or Path(tempfile.mkdtemp(prefix="skerry-chaos-"))
    print(f"seed {options.seed}, records in {folder}", flush=True)
    # Every cluster, and one in three of the others, has the default deadline.
    shared = options.seed, options.faults, options.only, options.overlap, options.drivers
    shared += (options.minutes,)
    plans = [
        Plan(kind, _SHORT_DEADLINE if k % 3 and not KINDS[kind][0].is_cluster else None, *shared)
        for k, kind in enumerate(options.lanes)
    ]
    return checker.report(run(plans, folder.absolute(), upgrade_from=earlier), checker.JOBS)


if __name__ == "__main__":
    sys.exit(main())
