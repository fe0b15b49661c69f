"""Completing the public docstrings with their parameters, a note on placement, and an example.

`make docs` generates those into `help.txt`, so that importing costs only the reading of one file.
"""

import contextlib
import inspect
from operator import attrgetter
from pathlib import Path
from types import ModuleType

FILE = Path(__file__).with_name("help.txt")


def entries() -> list[list[str]]:
    """Each function's name within `sk`, and the sections that its docstring gains."""
    return [entry.rstrip().split("\n", 1) for entry in FILE.read_text().split("\n# ")[1:]]


def complete(namespace: ModuleType) -> None:
    for name, sections in entries():
        with contextlib.suppress(AttributeError):  # `make docs` must run after a function has gone
            function = attrgetter(name)(namespace)
            function.__doc__ = f"{inspect.cleandoc(function.__doc__ or '')}\n\n{sections}"
