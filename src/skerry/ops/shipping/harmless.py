"""Keeping a module's set-up from destroying files, when a worker has to run it a second time.

Python's audit events show whatever goes through Python. NetCDF and HDF5 open their files in C, so
the user's own lines are also watched for the calls that make those files anew.
"""

import contextlib
import dis
import functools
import itertools
import os
import re
import sys
from collections.abc import Iterator, Sequence
from types import CodeType, FrameType
from typing import Any, NoReturn

from skerry.ops.shipping.owners import is_users, package_of
from skerry.ops.shipping.refusals import refuse

# Each event, and how many of its first arguments are paths.
_DESTROYING = {"os.remove": 1, "os.rmdir": 1, "os.truncate": 1, "shutil.rmtree": 1, "os.rename": 2}
_LAUNCHING = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"}
_ASKING = re.compile(
    r"(/bin/sh -c )?(\S*/)?git( -C [\w./-]+)? (describe|rev-parse|rev-list|show|log|status|branch"
    r" --(contains|show-current))(?!.*--output)[\w .,:=%*/@^~\[\]-]*"
)
_PROBING = ("ctypes", "platform", "uuid", "numba")  # They run programs to learn of the machine.
_WRITING_IN_C = {"to_netcdf", "save_mfdataset", "to_hdf"}
_OPENING_IN_C = {"Dataset", "File", "HDFStore", "open_file"}  # with the mode "w"
_running: list[str] = []  # the user's modules whose set-up is under way, the innermost last
_created: set[str] = set()  # the files that they have made themselves
_reason = ""  # why a worker has to run them


def is_importing() -> bool:
    return bool(_running)


@contextlib.contextmanager
def import_of(module: str, reason: str) -> Iterator[None]:
    global _reason
    _listen()
    _reason = reason
    tracer = sys.gettrace()
    try:
        _running.append(module)
        sys.settrace(_trace)
        yield
    finally:
        sys.settrace(tracer)
        _running.pop()
        if not _running:
            _created.clear()


def _refuse(harm: str) -> NoReturn:
    refuse(
        f"{_reason}, so each worker imports your module {_running[-1]} for itself, and that would "
        f'{harm} again. Move that step into a function, or under `if __name__ == "__main__":`'
    )


@functools.cache
def _listen() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: Sequence[Any]) -> None:
    if not _running:
        return
    if event in _LAUNCHING:
        harm = "" if _only_asks(event, arguments) else "run another program"
    elif event in _DESTROYING:
        harm = _harm_to(arguments[: _DESTROYING[event]], "delete or replace")
    elif event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR):
        harm = "" if arguments[2] & os.O_APPEND else _harm_to(arguments[:1], "overwrite")
    elif event == "os.mkdir":
        harm = _harm_to(arguments[:1], "")
    else:
        return
    if harm and _is_users_doing(sys._getframe(1)):
        _refuse(harm)


def _only_asks(event: str, arguments: Sequence[Any]) -> bool:
    """Whether a program is git, asked for a checkout's version, as many packages do at import."""
    command = arguments[0] if event == "os.system" else arguments[1]
    words = [command] if isinstance(command, str | bytes | os.PathLike) else command
    return bool(_ASKING.fullmatch(" ".join(map(os.fsdecode, words))))


def _harm_to(paths: Sequence[Any], verb: str) -> str:
    """Nothing for a path that is not there yet, which is then the module's own to change."""
    for path in (os.path.abspath(os.fsdecode(x)) for x in paths if not isinstance(x, int)):
        if not os.path.lexists(path):
            _created.add(path)
        is_spare = "/__pycache__/" in path or path.startswith(("/dev/null", "/dev/std", "/proc/"))
        if verb and not is_spare and path not in _created:
            return f"{verb} {path}"
    return ""


def _is_users_doing(frame: FrameType | None) -> bool:
    """An installed package may tend its caches as it is imported. Another thread is taken to work
    for the import, as Zarr's do, unless it is one of ours."""
    while frame:
        module = frame.f_globals.get("__name__")
        if package_of(module) in (*_PROBING, "skerry"):
            return False
        if frame.f_code.co_name == "<module>" and "__file__" in frame.f_globals:
            return module in _running
        frame = frame.f_back
    return True


def _trace(frame: FrameType, event: str, _: Any) -> Any:
    if event == "call" and not is_users(frame.f_globals.get("__name__")):
        return None
    if event == "line" and _running and frame.f_lineno in _lines_that_write(frame.f_code):
        _refuse(f"write a file, at line {frame.f_lineno} of {frame.f_code.co_filename},")
    return _trace


@functools.lru_cache(maxsize=256)
def _lines_that_write(code: CodeType) -> frozenset[int]:
    steps = [(x.positions, x) for x in dis.get_instructions(code) if x.positions]
    spans = {(at.lineno or 0, at.end_lineno or 0) for at, x in steps if x.opname.startswith("CALL")}
    words: dict[int, set[str]] = {}
    for (_, before), (at, step) in itertools.pairwise(steps):
        # xarray's `Dataset` is no file, and its "w" is a velocity.
        is_xarrays = step.argval == "Dataset" and before.argval in ("xr", "xarray")
        if step.opname.startswith("LOAD") and isinstance(step.argval, str) and not is_xarrays:
            words.setdefault(at.lineno or 0, set()).add(step.argval)
    lines = set()
    for first, last in spans:
        said = set[str]().union(*(words.get(line, ()) for line in range(first, last + 1)))
        if said & _WRITING_IN_C or (said & _OPENING_IN_C and "w" in said):
            lines.add(first)
    return frozenset(lines)
