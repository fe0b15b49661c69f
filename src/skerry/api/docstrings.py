"""The docstring of a function named after one of NumPy's says only what it has to add."""

import inspect
from typing import Any

UNLIKE = ("save", "load")  # NumPy has these names for something else


def describe(ours: dict[str, Any], theirs: Any, prefix: str) -> None:
    """Begin each public function's docstring with the summary from its namesake's."""
    for name, function in ours.items():
        if name[0] == "_" or name in UNLIKE or not inspect.isfunction(function):
            continue
        own = inspect.cleandoc(function.__doc__ or "")
        if "`numpy." not in own and (namesake := getattr(theirs, name, function)) is not function:
            paragraphs = (" ".join(x.split()) for x in (namesake.__doc__ or "").split("\n\n"))
            first = next((x for x in paragraphs if x and f"{name}(" not in x), "")
            summary = first.partition(". ")[0].removesuffix(".")
            function.__doc__ = f"{summary}. As `{prefix}.{name}`.\n\n{own}".strip()
