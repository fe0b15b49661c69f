"""A second run whose surroundings have changed."""

import os
import subprocess
import sys
from pathlib import Path

from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.sites import last_line, python

RESUMED = """
    from pathlib import Path

    def adjust(block):
        return block * {factor}

    mesh = sk.Mesh(2, store="file://" + os.path.abspath("work/store"), resume="job")
    print(float(sk.map_blocks(adjust, sk.ones(10), dtype=float).mean()))
    mesh.release()  # which makes a checkpoint, as a longer job would by itself
    os._exit(1)
"""


def begin_store():
    os.mkdir("work")
    command = [sys.executable, "-m", "skerry", "store", "init", os.path.abspath("work/store")]
    subprocess.run(command, check=True)


@case("wrong", seconds=60)
def resumed_job_ignores_a_changed_variable_of_the_environment():
    """P137: a value is used again only if all behind it is the same, "and the environment". Plain
    use, after a run that ended early.

    The job is run as `SSH_OFFSET=2 python job.py`, for the sea surface's height, and dies. It is
    run again with `SSH_OFFSET=3`. Its function names the variable, and without `resume=` gives 3.
    Expected: 3, or an error. Got: 2, with no warning. So it is for `TEMP`, `RAY_COUNT`,
    `SLURM_PROCID` and `SKERRY_GAIN`, and for `LOW_PASS` if a constant holds that name.

    Cause: `_of_snapshot` in driver/recovery/resuming/keys.py digests only the variables that are
    sent. `_variables` in shipping/environment/surroundings.py leaves out those that look like a
    machine's own or a credential, and yet local workers and Slurm's inherit them.
    """
    begin_store()
    name = "SSH_OFFSET" if TRIGGER else "HEIGHT_OFFSET"
    code = RESUMED.format(factor=f"float(os.environ[{name!r}])")
    assert last_line(python("job.py", code, **{name: "2"})) == "2.0"
    got = last_line(python("job.py", code, **{name: "3"}))
    assert got == "3.0" or (TRIGGER and "Error" in got), f"with {name}=3 it gives {got}"


@case("wrong", seconds=60)
def resumed_job_ignores_a_link_that_now_leads_to_another_table():
    """P137: a value is used again only if all behind it is the same. Plain use, after a run that
    ended early, if the function resolves its path.

    The function reads `Path("tables/latest").resolve()`. Between two runs that link is pointed at a
    corrected table. Expected: the new table's values, as it gives without `.resolve()`, or an
    error. Got: the old ones. It does not ask whether a file exists or how large it is, which is the
    limit that docs/resuming.md admits.
    """
    begin_store()
    os.mkdir("tables")
    Path("tables/v1").write_text("2")
    os.symlink("v1", "tables/latest")
    path = 'Path("tables/latest")' + ".resolve()" * TRIGGER
    code = RESUMED.format(factor=f"float({path}.read_text())")
    code = code.replace('resume="job"', 'resume="job", pure=False')
    assert last_line(python("job.py", code)) == "2.0"
    Path("tables/v2").write_text("3")
    os.remove("tables/latest")
    os.symlink("v2", "tables/latest")
    got = last_line(python("job.py", code))
    assert got == "3.0" or (TRIGGER and "Error" in got), f"the table says 3, and it gives {got}"


if __name__ == "__main__":
    main()
