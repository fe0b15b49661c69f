"""A mesh with `resume=` that is closed as Python exits."""

import subprocess
import sys

from tests.support.cases import TRIGGER, case, main


@case("promise")
def close_at_exit_keeps_the_checkpoint_of_a_script_that_failed():
    """P222, and `Mesh.close`: "unless an error or a signal led here". `_end` asked only
    `sys.exc_info()`, which is empty at exit. So it is after Ctrl-C or `sys.exit(1)`."""
    lines = [
        "import atexit, skerry as sk",
        "mesh = sk.Mesh(2, machines=2, store='store', resume='job')",
        "atexit.register(mesh.close)" * TRIGGER,
        "x = sk.arange(9) + 1",
        "assert mesh.release()",
        "raise OSError('a mistake')",
    ]
    said = subprocess.run([sys.executable, "-c", "\n".join(lines)], capture_output=True, text=True)
    assert "a mistake" in said.stderr, said.stderr
    listing = subprocess.check_output([sys.executable, "-m", "skerry", "store", "ls", "store"])
    assert b"resume/job" in listing, "the checkpoint has been removed"


if __name__ == "__main__":
    main()
