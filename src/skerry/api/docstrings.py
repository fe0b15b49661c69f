"""A function named after one of NumPy's needs no docstring, unless it has something to add."""

from types import FunctionType
from typing import Any


def describe(ours: dict[str, Any], theirs: Any, prefix: str) -> None:
    """Give each public function that has no docstring the summary from its namesake's."""
    for name, function in ours.items():
        if name[0] == "_" or type(function) is not FunctionType or function.__doc__:
            continue
        if namesake := getattr(theirs, name, None):
            paragraphs = (" ".join(x.split()) for x in (namesake.__doc__ or "").split("\n\n"))
            summary = next((x for x in paragraphs if x and f"{name}(" not in x), "")
            summary = summary.partition(". ")[0].removesuffix(".")
            function.__doc__ = f"{summary}.\n\nAs `{prefix}.{name}`, on a mesh."
