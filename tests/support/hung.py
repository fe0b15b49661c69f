"""What a test was doing when its time ran out, so that a hang can be told from a slow machine."""

import contextlib
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import psutil

_MOST_PROCESSES = 40
_TIME_TO_DUMP = 20  # seconds, for all of them


def spent() -> Counter[str]:
    """Seconds so far: how our cores have been used, and how long anything on this machine has
    waited for each resource. The time under `steal` went to other virtual machines."""
    seconds, ours = Counter[str](), {f"cpu{k}" for k in os.sched_getaffinity(0)}
    kinds = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
    with contextlib.suppress(OSError):
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name in ours:
                seconds.update(dict(zip(kinds, (int(x) // 100 for x in ticks))))
    for path in Path("/proc/pressure").glob("*"):
        with contextlib.suppress(OSError):
            total = int(path.read_text().split("total=")[1].split()[0])
            seconds[f"stalled for {path.name}"] = total // 10**6
    return seconds


def describe(pid: int, spent_before: Counter[str]) -> str:
    """The machine's state, and then that of `pid` and its descendants, with Python's stacks."""
    since = {"steal": 0, **(spent() - spent_before)}
    lines = [f"load {os.getloadavg()[0]:.0f}; {len(os.sched_getaffinity(0))} cores; {since} s"]
    root, pythons = psutil.Process(pid), []
    for process in [root, *root.children(recursive=True)][:_MOST_PROCESSES]:
        with contextlib.suppress(psutil.Error, OSError):
            waits = Counter(
                x.read_text() for x in Path(f"/proc/{process.pid}").glob("task/*/wchan")
            )
            name, used = f"{process.pid} {process.name()}", sum(process.cpu_times()[:2])
            lines.append(f"{name} is {process.status()}, used {used:.0f} s, {dict(waits)}")
            if os.path.samefile(process.exe(), sys.executable):
                pythons.append(process.pid)
    deadline = time.monotonic() + _TIME_TO_DUMP
    return "\n".join([*lines, *(_stacks(x, deadline - time.monotonic()) for x in pythons)])


def _stacks(pid: int, patience: float) -> str:
    """They are read from outside, so that a stopped process has them too, and none is disturbed."""
    command = [Path(sys.executable).with_name("py-spy"), "dump", "--nonblocking", f"--pid={pid}"]
    try:
        ended = subprocess.run(command, capture_output=True, text=True, timeout=max(patience, 0))
    except (OSError, subprocess.TimeoutExpired) as error:
        return f"{pid} has no stacks: {error}"
    return ended.stdout or f"{pid} has no stacks: {ended.stderr}"
