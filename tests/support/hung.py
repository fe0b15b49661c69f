"""Telling a case that has hung from one that a slow machine has held up."""

import contextlib
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

import psutil

from tests.support.cases import SHOW_STACKS

MOST_EXCUSED = 240  # seconds


def stalls() -> dict[str, float]:
    """The seconds so far for which some process of this machine has waited for each resource."""
    seconds = dict.fromkeys(("cpu", "io", "memory"), 0.0)
    for name in seconds:
        with contextlib.suppress(OSError):
            text = Path("/proc/pressure", name).read_text()
            seconds[name] = int(text.split("total=")[1].split()[0]) / 1e6
    return seconds


def ends_within(child: subprocess.Popen, seconds: float, may_wait_for_disk: bool) -> bool:
    """With `may_wait_for_disk`, a second is not counted if the machine's disks have been keeping
    processes waiting, and it ends with a thread of the case's in an uninterruptible wait."""
    end, excused = time.monotonic() + seconds, 0
    while (left := end + excused - time.monotonic()) > 0:
        before = stalls()["io"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(min(1, left))
            return True
        if may_wait_for_disk and excused < MOST_EXCUSED and stalls()["io"] > before + 0.01:
            states = (x for process in _family(child.pid) for x in _of_threads(process, "stat"))
            excused += any(x.rpartition(") ")[2].startswith("D") for x in states)
    return False


def describe(pid: int, stalls_before: dict[str, float]) -> str:
    """`pid` is a child that has not been reaped. It adds its threads' stacks to its own output."""
    stalled = {name: round(now - stalls_before[name]) for name, now in stalls().items()}
    lines = [f"load {os.getloadavg()[0]:.0f}; seconds stalled: {stalled}"]
    for process in _family(pid)[:20]:
        with contextlib.suppress(psutil.Error):
            waits, used = Counter(_of_threads(process, "wchan")), sum(process.cpu_times()[:2])
            lines.append(
                f"{process.name()} is {process.status()}, used {used:.0f} s, {dict(waits)}"
            )
    os.kill(pid, SHOW_STACKS)
    time.sleep(1)
    return "\n".join(lines)


def _family(pid: int) -> list[psutil.Process]:
    return [root := psutil.Process(pid), *root.children(recursive=True)]


def _of_threads(process: psutil.Process, name: str) -> list[str]:
    texts = []
    with contextlib.suppress(OSError):  # It has just ended.
        for thread in os.listdir(folder := Path(f"/proc/{process.pid}/task")):
            with contextlib.suppress(OSError):
                texts.append((folder / thread / name).read_text(errors="replace"))
    return texts
