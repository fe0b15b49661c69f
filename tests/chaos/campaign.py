"""Several lanes at once, and then the verdict. It needs about 12 cores, and root to stick a disk.

python -m tests.chaos.campaign --faults 500
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from tests.chaos import checker
from tests.chaos.lane import Plan

_ROOT = Path(__file__).parents[2]
_SHORT_DEADLINE = 4.0
# The shell is process 1 in there, and adopts the orphans. When it ends, the kernel ends the rest.
ISOLATED = "unshare", "-nmpf" + "r" * bool(os.getuid()), "--mount-proc", "--kill-child"
_INIT = "bash", "-c", '"$@"; exit $?', "init"


def run(plans: Sequence[Plan], folder: Path) -> list[Path]:
    """Returns each lane's folder."""
    lanes, environment = {}, os.environ | {"PYTHONPATH": f"{_ROOT}:{_ROOT}/src:{_ROOT}/benchmarks"}
    environment |= {"OPENBLAS_NUM_THREADS": "1"}
    for number, plan in enumerate(plans):
        (own := folder / f"{'cluster' if plan.cluster else 'local'}-{number}").mkdir(parents=True)
        words = *ISOLATED, *_INIT, sys.executable, "-m", "tests.chaos.lane", own, json.dumps(plan)
        with open(own / "output.log", "w") as log:
            lanes[own] = subprocess.Popen(words, stdout=log, stderr=log, env=environment)
    for lane in lanes.values():
        lane.wait()
    return list(lanes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    add = parser.add_argument
    add("--local", type=int, default=12, help="lanes of stand-in machines")
    add("--clusters", type=int, default=3, help="lanes of `skerry node` in network namespaces")
    add("--faults", type=int, default=500, help="at least, in all")
    add("--seed", type=int, default=secrets.randbelow(10**6))
    add("--only", nargs="+", default=(), metavar="HARM", help="names from harms.py")
    add("--folder", type=Path, help="for the records; by default a new one, which is kept")
    options = parser.parse_args()
    folder = options.folder or Path(tempfile.mkdtemp(prefix="skerry-chaos-"))
    print(f"seed {options.seed}, records in {folder}", flush=True)
    # Every cluster, and one in three of the others, has the default deadline.
    kinds = [(False, _SHORT_DEADLINE if k % 3 else None) for k in range(options.local)]
    kinds += [(True, None)] * options.clusters
    plans = [Plan(*kind, options.seed, options.faults, options.only) for kind in kinds]
    return checker.report(run(plans, folder.absolute()))


if __name__ == "__main__":
    sys.exit(main())
