"""Tests that are scripts: each *case* runs as `__main__`, in a process and a folder of its own.

A file named `cases_*.py` holds them. They suit whatever depends on being a user's script, changes
its whole process, or may hang. Past its time limit a case has hung, which is a failure.

    @known_bug          # until it is fixed; docs/known-issues.md must describe it
    @case("lost", seconds=60)
    def a_save_outlives_its_machine(): ...

    if __name__ == "__main__":
        main()

A case that consults `TRIGGER` leaves its trigger out under `CONTROL=1`, and must then pass.

A case quotes the manual as it read when the case was written. The numbered promises are what binds.

pytest collects them without importing their file; see `tests.support.collecting`.
"""

import ctypes
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

KINDS = ("lost", "wrong", "security", "hang", "crash", "promise")  # The worst comes first.
SKIPPED = "skipped: "
TRIGGER = not os.environ.get("CONTROL")
_CASES: dict[str, Callable[[], None]] = {}


class Skipped(Exception):
    """This machine lacks something that the case needs. It is reported, and is not a pass."""


def case(
    kind: str,
    seconds: float = 120,
    *,
    measured: bool = False,
    long: bool = False,
    in_memory: bool | None = None,
    cores: int | None = None,
):
    """Register a case. `kind` is the harm that is done if it fails.

    The other arguments are read by the collector, so they must be literals. `measured`, `long` and
    `cores` become pytest's marks of those names. With `in_memory` its folder is on no disk, which
    suits a case that syncs or deletes many files, but is not about disks. The last two have
    defaults by folder, in `tests.support.cores` and `tests.support.collecting`.
    """
    assert kind in KINDS, kind

    def register(function):
        _CASES[function.__name__] = function
        return function

    return register


def known_bug(function):
    """Mark a case as expected to fail."""
    return function


def own_network(*commands):
    script = "; ".join(["ip link set lo up", *commands])
    if ctypes.CDLL(None).unshare(0x40000000) or subprocess.run(["sh", "-ec", script]).returncode:
        raise Skipped("it needs a network namespace of its own, with ip and tc")


def main() -> None:
    """Run the case that the command line names, and write its outcome to the file named next."""
    name, verdict = sys.argv[1:3]
    try:
        _CASES[name]()
        outcome = "ok"
    except Skipped as why:
        outcome = f"{SKIPPED}{why}"
    except BaseException as error:
        sys.excepthook(type(error), error, error.__traceback__)
        outcome = f"{type(error).__name__}: {' '.join(str(error).split())[:300]}"
    Path(verdict).write_text(outcome)
