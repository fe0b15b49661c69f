"""Keeping a module's set-up from changing files, when a worker has to run it a second time.

Python's audit events show whatever goes through Python, and a rehearsal shows what is done in C.
Where the kernel allows none, the user's lines are still watched for NetCDF's and HDF5's calls.
What the module appends to a file, the driver has already appended, so that is thrown away.
"""

import builtins
import contextlib
import dis
import functools
import io
import itertools
import os
import re
import socket
import sys
import traceback
import weakref
from collections.abc import Callable, Sequence
from types import CodeType, FrameType
from typing import Any, NoReturn

from skerry.ops.shipping import rehearsals
from skerry.ops.shipping.owners import attributes_of, is_users, package_of
from skerry.ops.shipping.refusals import refuse
from skerry.ops.shipping.rehearsals import Act, Call, Verdict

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
_A_PROGRAM, _FAILED = "a program", "a failure"
_APPENDED_TO = "a log "
_CALLING = "use the network"
_BY_A_READER, _READ_AT = "a reader's failure", "a reader's port "
_LOOKING_UP = {rehearsals.DATAGRAMS, "53", "0"}  # The C library sorts addresses by trying port 0.
_SAFE_METHODS = None, "GET", "HEAD", "OPTIONS"  # of HTTP. There is none while a tunnel is made.
_repeats: list[str] = []  # those of `_running` that the driver has run
_PATIENCE = 10  # seconds
_logs: weakref.WeakSet[Any] = weakref.WeakSet()  # the files that imports have opened to append to
_created: set[str] = set()  # the files that they have made themselves


def is_importing() -> bool:
    return bool(_running)


def run_import(module: str, run: Callable[[], object], is_repeat: bool) -> None:
    """`is_repeat` says that the driver has run it."""
    _listen()
    is_outermost = not _running
    with contextlib.ExitStack() as undo:
        undo.callback(_created.clear if is_outermost else int)
        undo.callback(_running.__delitem__, slice(len(_running), None))
        _running.append(module)
        if is_repeat:
            undo.callback(_repeats.__delitem__, slice(len(_repeats), None))
            _repeats.append(module)
            _discard_appends(undo)
        if is_outermost:
            _rehearse(run, is_repeat)
        undo.callback(sys.settrace, sys.gettrace())
        sys.settrace(_trace)
        run()


def _rehearse(run: Callable[[], object], is_repeat: bool) -> None:
    """A rehearsal that was kept from a server has not shown what the import does if that answers.
    So it is held again with that port open, if the import only reads there, or will call it all the
    same because it can do without. One that fails for want of any other server is refused.
    A module that the driver has not run is free to call any server, and so is its rehearsal."""
    opened = set[str]()
    while True:
        denied, notes = _rehearse_once(run, is_repeat, opened)
        has_failed, ports = _FAILED in notes, denied - {"", *_LOOKING_UP}
        if not (denied or (has_failed and opened)):
            return
        if has_failed and (denied <= {""} or (ports and _BY_A_READER not in notes)):
            _refuse(_CALLING)
        opened |= _LOOKING_UP | (ports if has_failed else denied)


def _rehearse_once(
    run: Callable[[], object], is_repeat: bool, opened: set[str]
) -> tuple[set[str], set[str]]:
    """The places on the network that it was kept from, and its notes."""
    harms, denied = [], set[str]()

    def run_and_tell() -> None:
        try:
            run()
        except BaseException as error:
            *_, (last, _) = traceback.walk_tb(error.__traceback__)
            if _is_users_doing(last):
                rehearsals.note(_FAILED)
            if package_of(last.f_code.co_name) == "netCDF4":  # OPeNDAP cannot write.
                rehearsals.note(_BY_A_READER)

    def judge(call: Call, allowed: set[str]) -> Verdict:
        if call.act is Act.CONNECT:
            if not is_repeat or call.path in opened or _READ_AT + call.path in allowed:
                return Verdict.CONNECT
            denied.add(call.path)
        if not is_repeat and _makes_a_file(call):  # The real import would find it there.
            return Verdict.FEIGN
        if call.act is Act.WRITE and not is_repeat and _APPENDED_TO + call.path in allowed:
            return Verdict.PREVENT  # The real import will add those lines.
        if harm := _harm_of(call, allowed):
            harms.append(harm)
        return Verdict.STOP if harm else Verdict.ALLOW

    notes = rehearsals.rehearse(run_and_tell, judge, _PATIENCE, with_overlay=not is_repeat)
    for harm in harms:
        _refuse(harm)
    return denied, notes


def _makes_a_file(call: Call) -> bool:
    is_new = call.act in (Act.CREATE, Act.EMPTY) and not os.path.lexists(call.path)
    return is_new and "/__pycache__" not in call.path


def _harm_of(call: Call, allowed: set[str]) -> str:
    """`allowed` has the real paths that `_audit` has let through, and whether any program is."""
    if call.act is Act.RUN or not call.is_own:
        return "run another program" if call.act is Act.RUN and _A_PROGRAM not in allowed else ""
    if call.act is Act.ENTER:
        return f"make {call.path} and have compiled code go there"
    path = os.path.realpath(call.path)
    if call.act is Act.OPEN or not call.path.startswith("/") or path in allowed:
        return ""
    if path.endswith("-wal"):  # SQLite's. Readers make and remove it too, but never write to it.
        return f"write to {path.removesuffix('-wal')}" if call.act is Act.WRITE else ""
    is_data = os.path.isfile(path) or os.path.isdir(path) or not os.path.lexists(path)
    if not is_data or path.endswith("-shm") or path.startswith("/dev/shm/"):
        return ""
    return _harm_to([path], "" if call.act is Act.CREATE else call.act.value)


def _discard_appends(undo: contextlib.ExitStack) -> None:
    """A file that stays open, as a log does, is written to again once the import is over."""
    opener, is_over = builtins.open, list[bool]()

    def opening(file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
        is_append = not is_over and "a" in mode and "+" not in mode and os.path.isfile(file)
        opened = opener(file, mode, *args, **kwargs)
        if is_append and _is_users_doing(sys._getframe(1)):
            _logs.add(opened)
            _divert(opened, undo)
        return opened

    if opener.__module__ == __name__:  # An outer import does this.
        return
    for log in [x for x in _logs if not x.closed]:
        _divert(log, undo)
    undo.callback(is_over.append, True)
    for module in (builtins, io):
        undo.callback(setattr, module, "open", module.open)
        setattr(module, "open", opening)  # noqa: B010


def _divert(file: Any, undo: contextlib.ExitStack) -> None:
    def restore() -> None:
        if not file.closed:
            file.flush()
            os.dup2(real, file.fileno(), inheritable=False)

    file.flush()
    undo.callback(os.close, real := os.dup(file.fileno()))
    undo.callback(restore)
    nowhere = os.open(os.devnull, os.O_WRONLY)
    os.dup2(nowhere, file.fileno(), inheritable=False)
    os.close(nowhere)


def _refuse(harm: str) -> NoReturn:
    refuse(
        f"this function uses something that cannot be sent, so each worker imports your module "
        f"{_running[-1]} for itself, and that would {harm} again. Move that step into a function, "
        f'or under `if __name__ == "__main__":`'
    )


@functools.cache
def _listen() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, arguments: Sequence[Any]) -> None:
    if not _running:
        return
    paths: Sequence[Any] = arguments[: _DESTROYING.get(event, 1)]
    if event in _LAUNCHING:
        paths, harm = (), "" if _only_asks(event, arguments) else "run another program"
    elif event in _DESTROYING:
        harm = _harm_to(paths, "delete or replace")
    elif event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR):
        is_harmless = arguments[2] & os.O_APPEND or os.path.isdir(paths[0])  # as `tempfile` says
        harm = _harm_to(paths, "" if is_harmless else "overwrite")
    elif event in ("socket.connect", "http.client.send"):
        if _running[-1] in _repeats and _is_users_doing(sys._getframe(1)):
            _require_reading(event, arguments, sys._getframe(1))
        return
    elif event == "os.mkdir":
        harm = _harm_to(paths, "")
    else:
        return
    is_users_doing = _is_users_doing(sys._getframe(1))
    if harm and is_users_doing:
        _refuse(harm)
    if not paths:
        rehearsals.note(_A_PROGRAM)
    elif not (is_users_doing and event == "open" and builtins.open.__module__ == __name__):
        for path in (x for x in paths if not isinstance(x, int)):
            rehearsals.note(real := os.path.realpath(os.fsdecode(path)))
            if event == "open" and arguments[2] & os.O_APPEND:
                rehearsals.note(_APPENDED_TO + real)


def _require_reading(event: str, arguments: Sequence[Any], frame: FrameType) -> None:
    """Only HTTP says whether a request changes anything, and that is known once it is sent."""
    if event == "http.client.send":
        if getattr(arguments[0], "_method", "") not in _SAFE_METHODS:
            _refuse(_CALLING)
    elif arguments[0].type == socket.SOCK_STREAM:
        client = attributes_of("http.client").get("HTTPConnection", ())
        callers = (x for x, _ in traceback.walk_stack(frame) if x.f_code.co_name == "connect")
        is_http = any(isinstance(x.f_locals.get("self"), client) for x in callers)
        if not (is_http and isinstance(arguments[1], tuple)):
            _refuse(_CALLING)
        rehearsals.note(f"{_READ_AT}{arguments[1][1]}")


def _only_asks(event: str, arguments: Sequence[Any]) -> bool:
    """Whether a program is git, asked for a checkout's version, as many packages do at import."""
    command = arguments[0] if event == "os.system" else arguments[1]
    words = [command] if isinstance(command, str | bytes | os.PathLike) else command
    return bool(_ASKING.fullmatch(" ".join(map(os.fsdecode, words))))


def _harm_to(paths: Sequence[Any], verb: str) -> str:
    """Nothing for a path that is not there yet, which is then the module's own to change."""
    for path in (os.path.realpath(os.fsdecode(x)) for x in paths if not isinstance(x, int)):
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
        if package_of(module) in (*_PROBING, "skerry") and frame.f_code.co_name != "opening":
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
