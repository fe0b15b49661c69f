"""Scripts under `skerry run` and `skerry explain`."""

import os
import subprocess
import sys
from pathlib import Path

from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import (
    SKERRY,
    at_home,
)


def run_job(text):
    """Under `skerry run`. The control opens the mesh in its first line, and is run by Python."""
    at_home()
    Path("job.py").write_text("import skerry as sk\n" + "sk.Mesh(1)\n" * (not TRIGGER) + text)
    command = [*SKERRY, "run", "job.py", "--mesh=1"] if TRIGGER else [sys.executable, "job.py"]
    return subprocess.run(command).returncode


POOL = """
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

def write(year, total):
    time.sleep(0.2)
    Path(f"{year}.txt").write_text(str(total))

totals = [float(sk.full(4, year).sum()) for year in range(12)]
pool = ProcessPoolExecutor(2)
pool.map(write, range(12), totals)
"""


@case("lost", seconds=90)
def run_finishes_the_work_of_a_scripts_pool_of_processes():
    """A script hands its results to a pool of processes to write, and ends. Python finishes that.

    P230. Got: `skerry run` exits with 0 and says nothing, and few or none of the files are there.

    Cause: `runpy.run_path` in tools/cli/_scripts.py puts the command's own `__main__` back at the
    script's last line, so the queued calls can no longer be pickled. Only thread pools are awaited.
    """
    status = run_job(POOL)
    count = len(list(Path().glob("*.txt")))
    assert status or count == 12, f"it exited with 0, and wrote {count} of 12 results"


POLLER = """
import time
from concurrent.futures import ThreadPoolExecutor

def poll():
    time.sleep(0.2)
    pool.submit(poll)

(pool := ThreadPoolExecutor(1)).submit(poll)
open("finished", "w").write(str(float(sk.ones(4).sum())))
"""


@case("hang", seconds=120)
def run_ends_though_a_pools_task_keeps_submitting_itself():
    """P230: the mesh ends with the script. Python refuses new tasks as it exits, and so ends.

    Got: `skerry run` goes on for ever, and keeps its workers.

    Cause: `while pending` in `_run` of tools/cli/_scripts.py also waits for later submissions.
    """
    assert not run_job(POLLER)


LOG = """
import logging
logging.basicConfig(filename="results.log", level=logging.INFO)
logging.info("the total is %s", float(sk.ones(4).sum()))
"""


@case("promise", seconds=90)
def run_lets_a_script_set_up_its_own_log():
    """P230. Got: no log file, the script's messages shown nowhere, and an exit with 0.

    Cause: `commands` in tools/cli/__init__.py has called `logging.basicConfig`, so the script's
    own call does nothing.
    """
    assert not run_job(LOG)
    assert os.path.exists("results.log"), "it exited with 0, and the script's log was never written"
    assert "the total is 4.0" in Path("results.log").read_text()


BESIDE = """
import os, numpy as np
from pathlib import Path
os.chdir("last-year")
scale = np.loadtxt(Path(__file__).resolve().parent / "scale.txt")
Path("total.txt").write_text(str(float((scale * sk.ones(4)).sum())))
"""


@case("wrong", seconds=90)
def run_gives_a_script_its_own_folder_though_it_has_changed_to_another():
    """P230. Python makes `__file__` absolute. Got: the job read another folder's input.

    Cause: `_run` in tools/cli/_scripts.py gives `runpy.run_path` the path as it was typed.
    """
    os.mkdir("last-year")
    Path("scale.txt").write_text("2")
    Path("last-year/scale.txt").write_text("100")
    assert not run_job(BESIDE)
    assert (total := Path("last-year/total.txt").read_text()) == "8.0", f"{total}, and not 8.0"


@case("promise", seconds=90)
def run_gives_a_script_the_names_that_python_does():
    Path("job.py").write_text("""
import skerry as sk
print(__cached__, __builtins__.len("a"), __loader__.name, __spec__, __package__)
with sk.Mesh(1):
    print(float(sk.map_blocks(lambda b: b + len(globals()["__name__"]), sk.ones(1))[0]))
""")
    for command in [sys.executable, "job.py"], [*SKERRY, "run", "job.py", "--mesh=1"]:
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.stdout == "None 1 __main__ None None\n9.0\n", (done.stdout, done.stderr)


LATE = """
import threading, skerry as sk

def job():
    x = sk.random.default_rng(0).random((100_000, 100_000))
    sk.to_zarr(x + x.T, "result.zarr")

(thread := threading.Thread(target=job)).start()
"""


def explain(text, limit):
    Path("job.py").write_text(text)
    command = [*SKERRY, "explain", "job.py", "--mesh=4x4", f"--memory-limit={limit}"]
    return subprocess.run(command, capture_output=True, text=True)


@known_bug
@case("promise", seconds=90)
def explain_counts_a_thread_that_run_would_wait_for():
    """P231; explain.md: "The job's threads are counted". Python and `skerry run` wait for them.

    Got: "0 operations", a peak of 0 B, and an exit with 0, for a job that moves 56 GiB.

    Cause: `run_to_its_exit` in tools/cli/explain.py joins no thread. Nor does `_run` in _scripts.py
    wait for a pool's work if the script ends with `sys.exit(0)`.
    """
    late = LATE.replace("def job():", "def job():\n    threading.main_thread().join()")
    done = explain(late if TRIGGER else LATE + "thread.join()", "1G")
    assert "55.9 GiB moved" in done.stdout, done.stdout


@case("promise", seconds=90)
def explain_exits_with_1_for_what_is_refused_in_a_thread():
    """P231: it exits with 1 if an operation would be refused. The control uses no thread.

    Got: "a peak of 0 B", no "Refused", and an exit with 0, for a job that needs 300 times the
    limit. A script that logs each year's errors and goes on gets an exit with 0 too.

    Cause: tools/explaining/running.py noted only a `PlanError` that ends the job's own call.
    """
    text = LATE + "thread.join()" if TRIGGER else LATE.replace(".start()", ".run()")
    assert (done := explain(text, "16M")).returncode == 1, done.stdout


if __name__ == "__main__":
    main()
