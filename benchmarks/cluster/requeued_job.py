"""The main job as a batch job that outlives its time limit, by saving and being requeued.

    sbatch --requeue --signal=USR1@600 --open-mode=append --nodes=16 --exclusive --time=2:00:00 \
        --wrap "srun --nodes=1 --ntasks=1 python benchmarks/cluster/requeued_job.py 16x32 STORE"

It reads "inputs" from the store and writes "results", with the bits of a run that never stopped.
"""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis

Arrays = dict[str, sk.Array]
FINAL = "ensemble", "zonal_ranks"  # Each cycle replaces these, and adds a row to the others.


def main() -> None:
    shape, store, job = (
        tuple(map(int, sys.argv[1].split("x"))),
        sys.argv[2],
        os.environ["SLURM_JOB_ID"],
    )
    warned = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: warned.set())
    with sk.Mesh(shape, cluster="slurm", store=store, on_failure="recover"):
        inputs = sk.load("inputs")
        observed = inputs.pop("observed")
        try:
            state = sk.load(f"progress-{job}")
        except FileNotFoundError:
            state = {"ensemble": inputs["ensemble"]}
        del inputs["ensemble"]
        first = len(state.get("heat", ()))
        print(f"starting from cycle {first}")
        for cycle in range(first, len(observed)):
            state = advance(state, observed[cycle : cycle + 1], inputs)
            if warned.is_set() and cycle + 1 < len(observed):
                sk.save(state, f"progress-{job}")  # One unit, so it is never of two cycles.
                print(f"saved after cycle {cycle}")
                break
        else:
            sk.save(state, "results")
            return
    subprocess.run(["scontrol", "requeue", job], check=True)


def advance(state: Arrays, observed: sk.Array, inputs: Arrays) -> Arrays:
    """One cycle. Nothing here holds the old ensemble, as `**` would, so it can be written over."""
    results: Arrays = reanalysis.run(
        sk,
        ensemble=state.pop("ensemble"),
        observed=observed,
        u=inputs["u"],
        v=inputs["v"],
        ocean=inputs["ocean"],
        area=inputs["area"],
        precision=inputs["precision"],
        basis_y=inputs["basis_y"],
        basis_x=inputs["basis_x"],
    )
    histories = (name for name in state if name not in FINAL)
    return results | {name: sk.concat([state[name], results[name]]) for name in histories}


if __name__ == "__main__":
    main()
