"""How each of the library's own processes is started."""

import contextlib
import gc
import sys
from collections.abc import Iterator
from pathlib import Path

is_worker = False  # whether this process is a rank of some mesh
_ROOT = str(Path(__file__).parents[1])


def python_command(module: str, *arguments: str) -> list[str]:
    """Run a module's `main` from this very copy of the library, wherever that was found.

    A batch system warns every process of a job with SIGUSR1 or SIGUSR2, which would end ours just
    when the script needs them to save its work. And if a script that ignores SIGCHLD passed that
    on, ours could not wait for their own children. Imports make no garbage, and
    looking for some would take a tenth of their time.
    """
    boot = (
        "import gc, signal as s, sys; s.signal(s.SIGUSR1, s.SIG_IGN); "
        "s.signal(s.SIGUSR2, s.SIG_IGN); s.signal(s.SIGCHLD, s.SIG_DFL); gc.disable(); "
        f"sys.path.insert(0, sys.argv.pop(1)); from {module} import main; "
        "gc.freeze(); gc.enable(); main()"
    )
    return [sys.executable, "-P", "-c", boot, _ROOT, *arguments]


def is_python_command(words: list[object]) -> bool:
    return words[:3] + words[4:5] == [sys.executable, "-P", "-c", _ROOT]


@contextlib.contextmanager
def no_collections() -> Iterator[None]:
    """Import without looking for garbage, and count what was imported as old."""
    was_enabled = gc.isenabled()
    try:
        gc.disable()
        yield
    finally:
        if not gc.get_freeze_count():  # What the script has frozen must stay so.
            gc.freeze()
            gc.unfreeze()
        if was_enabled:
            gc.enable()
