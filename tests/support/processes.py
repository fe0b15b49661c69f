"""Running a driver as a process of its own, and seeing that processes end."""

import contextlib
import subprocess
import sys
import time

import psutil


@contextlib.contextmanager
def script(folder, text):
    path = folder / "script.py"
    path.write_text(f"import os, time\nimport skerry as sk\n{text}")
    with subprocess.Popen([sys.executable, "-u", path], stdout=subprocess.PIPE, text=True) as own:
        try:
            yield own
        finally:
            own.kill()


def is_alive(pid):
    """A process that has ended is a zombie, and then "dead" for the moment that it is reaped."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() not in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
    return False


def runs(process):
    return process.is_running() and is_alive(process.pid)


def name_of(process):
    """None if it has gone since it was listed."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.name()


def wait_for_end(processes, seconds):
    """`psutil.wait_procs` raises for a process that is being reaped just then."""
    give_up = time.monotonic() + seconds
    for process in processes:
        with contextlib.suppress(OSError, psutil.NoSuchProcess, psutil.TimeoutExpired):
            process.wait(max(0, give_up - time.monotonic()))


def assert_all_end(processes):
    give_up = time.monotonic() + 30
    while (left := list(filter(runs, processes))) and time.monotonic() < give_up:
        time.sleep(0.05)
    for process in left:
        process.kill()
    assert not left
