"""Refusals that the user's code cannot swallow: each is raised again when its function returns."""

from typing import NoReturn

from skerry.errors import PlanError

_made: list[str] = []
_lasting: list[str] = []


def refuse(reason: str) -> NoReturn:
    _made.append(reason)
    raise PlanError(reason)


def refuse_all(reason: str) -> None:
    """Every function from now on, for as long as this process lasts."""
    _lasting.append(reason)


def take() -> str | None:
    """The first since this was last called."""
    first = next(iter(_lasting + _made), None)
    _made.clear()
    return first
