"""Running a script that has no mesh code in it, for `skerry run` and `skerry explain`."""

import argparse
import runpy
import sys
import traceback
from pathlib import Path
from typing import Any

from skerry.tools.cli import _options


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("script", type=Path, help="a Python file that uses skerry")
    parser.add_argument(
        "arguments",
        nargs="*",
        default=[],
        help="the script's own; put -- before any that start with a dash",
    )
    parser.add_argument(
        "--mesh", type=shape, required=True, metavar="RxC", help="the grid of workers, as 16x32"
    )
    parser.add_argument("--store", metavar="PLACE", help="a folder or URL, for save and load")
    parser.add_argument(
        "--memory-limit", type=_options.size, metavar="SIZE", help="for each worker, as 4G"
    )


def shape(text: str) -> tuple[int, ...]:
    try:
        return tuple(map(_options.positive, text.lower().split("x")))
    except argparse.ArgumentTypeError:
        raise argparse.ArgumentTypeError(f"{text!r} is not a shape such as 16x32") from None


def check(script: Path) -> None:
    if not script.is_file():
        raise ValueError(f"there is no script at {script}")


def run(arguments: argparse.Namespace) -> dict[str, Any]:
    """As `python script ...` would. Returns the script's variables."""
    script = str(arguments.script)
    sys.argv = [script, *arguments.arguments]
    sys.path.insert(0, str(arguments.script.resolve().parent))
    return runpy.run_path(script, run_name="__main__")


def report(error: Exception) -> None:
    """The error with the user's own lines, and none of ours unless it may be our bug."""
    from skerry.driver import sites
    from skerry.errors import MeshError, PlanError, StoreError

    frames = traceback.extract_tb(error.__traceback__)
    own = [frame for frame in frames if not sites.is_library(frame.filename)]
    ours = isinstance(error, (MeshError, PlanError, StoreError))
    lines = traceback.format_list(own[-1:] if ours else own)
    print(*lines, *traceback.format_exception_only(error), sep="", end="", file=sys.stderr)
