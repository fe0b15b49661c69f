"""Running a script that has no mesh code in it, for `skerry run` and `skerry explain`."""

import builtins
import runpy
import sys
import traceback
import zipfile
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any

import click

from skerry.driver.program import sites
from skerry.errors import MeshError, PlanError, StoreError
from skerry.tools.cli._options import option, size


def _shape(text: str) -> tuple[int, ...]:
    if not all(side.isdigit() and int(side) for side in text.lower().split("x")):
        raise ValueError(f"{text!r} is not a shape such as 16x32")
    return tuple(map(int, text.lower().split("x")))


def options(command: Callable[..., Any]) -> Callable[..., Any]:
    """The script, its arguments, and the mesh's `shape`, `store`, `imports` and `memory_limit`."""
    for add in (
        size("--memory-limit", help="For each worker, as 4G."),
        option("--store", metavar="PLACE", help="A folder or URL, for save and load."),
        option("--import", "imports", multiple=True, metavar="NAME", help="As in `imports=`."),
        option("--mesh", "shape", type=_shape, required=True, metavar="RxC", help="As in 16x32."),
        click.argument("arguments", nargs=-1),
        click.argument("script", type=click.Path(exists=True, dir_okay=False)),
    ):
        command = add(command)
    return command


def prepare(script: str, arguments: Sequence[str]) -> Callable[[], dict[str, Any]]:
    """What runs it as `python script ...` would, and returns its variables.

    Call this before the mesh starts, since its workers copy `sys.path`.
    """
    sys.argv = [script, *arguments]
    sys.path.insert(0, str(Path(script).resolve().parent))
    return partial(_run, str(Path(script).absolute()))


def _run(script: str) -> dict[str, Any]:
    """Python finishes the work of a script's thread pools as it exits, which is too late for work
    that needs the mesh. No pool lists its work, so that is noted as it is submitted."""
    pending, submit = set[Future[Any]](), ThreadPoolExecutor.submit

    def noted(*args: Any, **kwargs: Any) -> Future[Any]:
        pending.add(future := submit(*args, **kwargs))
        future.add_done_callback(pending.discard)
        return future

    pools: Any = ThreadPoolExecutor
    try:
        pools.submit = noted
        variables = _run_as_main(script)
        left = pending.copy()  # Python takes no further work either, so a poller ends.
        while left := left & pending.copy():
            wait(left, timeout=1)  # It is not woken for one that is cancelled.
        return variables
    finally:
        pools.submit = submit


def _run_as_main(script: str) -> dict[str, Any]:
    """A file of source stays `__main__`, as its pools, threads and exit handlers outlive it."""
    if script.endswith(".pyc") or zipfile.is_zipfile(script):
        return runpy.run_path(script, run_name="__main__")
    main = sys.modules["__main__"] = ModuleType("__main__")
    vars(main).update(__file__=script, __cached__=None, __builtins__=builtins)
    main.__loader__ = SourceFileLoader("__main__", script)
    exec(compile(Path(script).read_bytes(), script, "exec", dont_inherit=True), vars(main))
    return vars(main)


def report(error: Exception) -> None:
    """The error with the user's own lines, and none of ours unless it may be our bug."""
    frames = traceback.extract_tb(error.__traceback__)
    users = [frame for frame in frames if not sites.is_library(frame.filename)]
    is_ours = isinstance(error, (MeshError, PlanError, StoreError))
    lines = traceback.format_list(users[-1:] if is_ours else users)
    print(*lines, *traceback.format_exception_only(error), sep="", end="", file=sys.stderr)
