"""The agent that starts while the driver is importing is used only if a new one would be alike."""

import subprocess
import sys
import textwrap

import psutil
import pytest

from tests.io.store.support import eventually

BEGINNING = """
import os, resource, sys, psutil, skerry as sk
sk.Mesh
(early,) = psutil.Process().children()
def agent_of(mesh): return psutil.Process(mesh.workers[0].pid).parent()
"""


def run(script, folder):
    command = [sys.executable, "-W", "error", "-c", BEGINNING + textwrap.dedent(script)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd=folder)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


def test_the_first_mesh_takes_it_and_the_second_starts_its_own(tmp_path):
    script = """
        with sk.Mesh(2) as first, sk.Mesh(2) as second:
            assert agent_of(first) == early != agent_of(second)
            print(float(sk.ones(5, device=first).sum()))
        assert not psutil.Process().children()
    """
    assert run(script, tmp_path) == "5.0\n"


@pytest.mark.parametrize(
    "change",
    [
        "os.environ['OCEAN'] = 'Arctic'",
        "os.chdir('..')",
        "os.umask(0o077 ^ os.umask(0))",
        "os.nice(1)",
        "resource.setrlimit(resource.RLIMIT_FSIZE, (2**40, 2**40))",
        "os.dup2(os.open('log', os.O_WRONLY | os.O_CREAT), 2)",
        "early.kill(); os.waitid(os.P_PID, early.pid, os.WEXITED | os.WNOWAIT)",
    ],
)
def test_it_is_ended_once_a_new_one_would_differ(change, tmp_path):
    script = f"""
        {change}
        with sk.Mesh(2) as mesh:
            assert agent_of(mesh) != early and not early.is_running()
            print(float(sk.ones(5).sum()))
    """
    assert run(script, tmp_path) == "5.0\n"


def test_a_dry_run_ends_it(tmp_path):
    run("sk.Mesh(2, dry_run=True); assert not early.is_running()", tmp_path)


def test_a_forked_child_leaves_it_to_the_parent(tmp_path):
    script = """
        if not (child := os.fork()):
            with sk.Mesh(2) as mesh:
                assert agent_of(mesh) != early
            sys.exit()
        assert os.waitpid(child, 0)[1] == 0
        with sk.Mesh(2) as mesh:
            assert agent_of(mesh) == early
    """
    run(script, tmp_path)


@pytest.mark.parametrize("ending", ["sys.exit()", "os._exit(0)"])
def test_it_ends_in_silence_with_a_script_that_opens_no_mesh(ending, tmp_path):
    pid = int(run(f"print(early.pid, flush=True); {ending}", tmp_path))
    eventually(lambda: not psutil.pid_exists(pid) or psutil.Process(pid).status() == "zombie")
