"""What a case was doing when its time ran out, so that a hang can be told from a slow machine."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

import psutil

from tests.support.cases import SHOW_STACKS


def stalls() -> Counter[str]:
    """The seconds so far for which some process of this machine has waited for each resource."""
    seconds = Counter[str]()
    for path in Path("/proc/pressure").glob("*"):
        with contextlib.suppress(OSError):
            seconds[path.name] = int(path.read_text().split("total=")[1].split()[0]) // 10**6
    return seconds


def describe(pid: int, stalls_before: Counter[str]) -> str:
    """`pid` is a child that has not been reaped. It adds its threads' stacks to its own output."""
    lines = [f"load {os.getloadavg()[0]:.0f}; seconds stalled: {dict(stalls() - stalls_before)}"]
    root = psutil.Process(pid)
    for process in [root, *root.children(recursive=True)][:20]:
        with contextlib.suppress(psutil.Error, OSError):
            waits = Counter(
                x.read_text() for x in Path(f"/proc/{process.pid}").glob("task/*/wchan")
            )
            used = sum(process.cpu_times()[:2])
            lines.append(
                f"{process.name()} is {process.status()}, used {used:.0f} s, {dict(waits)}"
            )
    os.kill(pid, SHOW_STACKS)
    time.sleep(1)
    return "\n".join(lines)
