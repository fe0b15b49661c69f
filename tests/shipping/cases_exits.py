"""A library that ends its process, while the script audits it or tries it out."""

import subprocess
import sys
from pathlib import Path

from tests.support.cases import TRIGGER, case, known_bug, main

MODEL = """
import ctypes, os, threading
libc, is_ready = ctypes.PyDLL(None), False
def initialise(): global is_ready; is_ready = True
def step(a):
    if not is_ready: {}
    return a + 1
"""
JOB = """
import model, skerry as sk
{}
with sk.Mesh(1, imports=["model"], setup=model.initialise):
    try:
        print(float(sk.map_blocks(model.step, sk.ones(10), dtype={}).max()))
    except RuntimeError:
        print("refused")
"""


def outcome(ending, dtype="float", first="" if TRIGGER else "model.initialise()"):
    Path("model.py").write_text(MODEL.format(ending))
    Path("job.py").write_text(JOB.format(first, dtype))
    command = [sys.executable, "-B", "job.py"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def assert_not_silent(done):
    assert done.stdout or (done.returncode > 0 and "setup=" in done.stderr), done


@case("crash")
def library_that_exits_in_c_does_not_pass_for_success():
    """K44. In the audit, and in the trial for a dtype."""
    assert_not_silent(outcome("libc.exit(0)"))
    assert_not_silent(outcome("libc.exit(0)", dtype=None))


@case("promise")
def child_of_an_audited_function_ends_with_its_own_status():
    endings = "(os._exit, libc.exit)"
    done = outcome(f"assert not any(os.waitpid(os.fork() or x(0), 0)[1] for x in {endings})")
    assert (done.returncode, done.stdout) == (0, "2.0\n") and "setup=" not in done.stderr, done


@known_bug
@case("crash")
def script_outlives_a_library_that_exits_in_c():
    """Cause: the audit runs the function in the script's own process."""
    assert (done := outcome("libc.exit(0)")).stdout, done


@known_bug
@case("crash")
def library_that_skips_the_exit_handlers_does_not_pass_for_success():
    """Cause: no code of the process runs after `_exit`."""
    assert_not_silent(outcome("libc._exit(0)"))


@case("crash")
def library_that_exits_needs_its_set_up_in_the_script_as_it_does_without_a_mesh():
    for ending in "libc.exit(0)", "libc._exit(0)":
        assert outcome(ending, first="model.initialise()").stdout == "2.0\n"
        alone = [sys.executable, "-Bc", "import model; print(model.step(1))"]
        assert not subprocess.check_output(alone)


if __name__ == "__main__":
    main()
