"""Run a command, and then end whatever it has left running: `python -P reaper.py NOTE COMMAND...`.

Orphans come to this process, even those in sessions of their own. The file `NOTE` gets their names.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

_PR_SET_CHILD_SUBREAPER = 36
_TIME_TO_END = 10  # seconds, since a process that is stuck in the kernel cannot be killed


def end_descendants() -> list[str]:
    names, deadline = {}, time.monotonic() + _TIME_TO_END
    while (left := psutil.Process().children(recursive=True)) and time.monotonic() < deadline:
        for process in left:
            with contextlib.suppress(psutil.Error):
                names[process.pid] = process.name()
                process.kill()
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        time.sleep(0.02)
    return sorted(names.values())


def main(note: str, *command: str) -> None:
    if ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        sys.exit("this process cannot adopt orphans")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        job = subprocess.Popen(command, close_fds=False)
        while (ended := os.wait())[0] != job.pid:
            pass
    finally:
        Path(note).write_text(" ".join(end_descendants()))
    code = os.waitstatus_to_exitcode(ended[1])
    sys.exit(128 - code if code < 0 else code)


if __name__ == "__main__":
    main(*sys.argv[1:])
