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
        "sk.init_store('store')",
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


def is_kept(lines, *options, first=""):
    opening = [
        "import sys, skerry as sk",
        "sk.init_store('store')",
        "mesh = sk.Mesh(2, machines=2, store='store', resume='job')",
        "x = sk.arange(9) + 1",
        "assert mesh.release()",
    ]
    code = "\n".join([first, *opening, *lines, ""])
    said = subprocess.run([sys.executable, *options], input=code, capture_output=True, text=True)
    assert "a mistake" in said.stderr, said.stderr
    listing = subprocess.check_output([sys.executable, "-m", "skerry", "store", "ls", "store"])
    return b"resume/job" in listing


@case("promise")
def close_in_an_excepthook_keeps_the_checkpoint():
    """`sys.exc_info()` is empty there too."""
    hook = "sys.excepthook = lambda *error: (mesh.close(), sys.__excepthook__(*error))"
    assert is_kept([hook * TRIGGER, "raise OSError('a mistake')"])


@case("promise")
def exit_stack_that_an_excepthook_closes_keeps_the_checkpoint():
    close = "stack.close()" if TRIGGER else "mesh.close()"
    lines = [
        "import contextlib; stack = contextlib.ExitStack(); stack.enter_context(mesh)",
        f"sys.excepthook = lambda *error: ({close}, sys.__excepthook__(*error))",
        "raise OSError('a mistake')",
    ]
    assert is_kept(lines), "the failed job's checkpoint has been removed"


@case("promise")
def close_at_a_prompt_removes_the_checkpoint_despite_an_earlier_error():
    """P222. That error did not lead there."""
    assert not is_kept(["raise OSError('a mistake')", "mesh.close()"], "-i")


@case("promise")
def finished_job_leaves_no_checkpoint_after_an_earlier_error():
    """pytest, Tk and `code` set `sys.last_value` too, and go on."""
    first = "import code; code.InteractiveInterpreter().runsource('raise OSError(\"a mistake\")')"
    assert not is_kept(["mesh.close()"], first=first)


if __name__ == "__main__":
    main()
