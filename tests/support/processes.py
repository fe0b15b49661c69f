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


def assert_all_end(processes):
    def runs(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE

    give_up = time.monotonic() + 30
    while (left := list(filter(runs, processes))) and time.monotonic() < give_up:
        time.sleep(0.05)
    for process in left:
        process.kill()
    assert not left
