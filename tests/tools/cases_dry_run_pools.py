"""Pools of processes in a dry run's block."""

import contextlib
import os
from pathlib import Path

import joblib

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


@known_bug
@case("promise", seconds=60)
def dry_run_lets_joblib_remove_older_files():
    """Plain use: in a dry run's block with `sandbox=False`, a job clears its last output by
    `os.remove`, through joblib. A spawned pool of `multiprocessing` does the same. Expected
    `PlanError`, as for the start of any program."""
    Path("results.csv").write_text("1, 2, 3\n")
    with contextlib.suppress(sk.PlanError), sk.Mesh(4, dry_run=True, sandbox=False):
        joblib.Parallel(2 if TRIGGER else 1)([joblib.delayed(os.remove)("results.csv")])
    assert os.path.exists("results.csv"), "the dry run has removed the last results"


if __name__ == "__main__":
    main()
