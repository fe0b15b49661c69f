"""What one slow machine costs a long job, from load to save, on a mesh that may move its work.

    python benchmarks/slow_machine.py --cluster HEAD --seconds 180
    python benchmarks/slow_machine.py --cluster HEAD --passes 5

The first finds how many passes take that long. Slow a machine by your own means, before or during
the second, and compare the times and the hashes. "main" repeats the main job on its own result, and
"transposing" sends most of the ensemble over the network twice in each pass.
"""

import argparse
import hashlib
import logging
import time

import reanalysis
from lost_machine import checksum
from main_job import shape_of
from scale_common import on_each_rank

import skerry as sk


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--job", choices=JOBS, default="main")
    parser.add_argument("--size", default="small", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="2x4", help="RxC")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--cluster", help="a cluster's address")
    parser.add_argument("--store", help="by default, the cluster's own disks")
    parser.add_argument("--on-failure", default="recover", help='with "raise", nothing moves')
    length = parser.add_mutually_exclusive_group(required=True)
    length.add_argument("--seconds", type=float, help="save the inputs, and run for this long")
    length.add_argument("--passes", type=int, help="run this many, on the inputs that were saved")
    return parser.parse_args()


def main_job(state: dict[str, sk.Array]) -> sk.Array:
    return reanalysis.run(sk, **state)["ensemble"]


def transposing(state: dict[str, sk.Array]) -> sk.Array:
    x = state.pop("ensemble")
    placements = x.placements
    x = sk.cumsum(x.redistribute((sk.Shard(0),) * len(placements)), axis=3) / x.shape[3]
    x = x.redistribute(placements)
    float(x.max())
    return x


JOBS = {"main": main_job, "transposing": transposing}


def main(options: argparse.Namespace) -> None:
    names = "machines", "spares", "cluster", "store", "on_failure"
    with sk.Mesh(shape_of(options.mesh), **{x: getattr(options, x) for x in names}) as mesh:
        if options.seconds:
            sk.save(reanalysis.inputs(sk, shape_of(options.size), 0), "slow-machine/inputs")
        logging.warning("starting on %s", sorted({w.machine for w in mesh.workers}))
        began, passes = time.perf_counter(), 0
        state = sk.load("slow-machine/inputs")
        while passes < (options.passes or 0) or time.perf_counter() - began < (
            options.seconds or 0
        ):
            state["ensemble"], passes = JOBS[options.job](state), passes + 1
        sk.save(state["ensemble"], "slow-machine/result")
        seconds = time.perf_counter() - began
        sums = on_each_rank(mesh, lambda _, shard: checksum(shard), state["ensemble"])
        print(
            f"{passes} passes in {seconds:.1f} s; {mesh.recoveries} moves; hash "
            f"{hashlib.sha256(sums).hexdigest()[:16]}; "
            f"ended on {sorted({w.machine for w in mesh.workers})}"
        )


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%X")
    main(parse())
