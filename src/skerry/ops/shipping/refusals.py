"""Refusals that the user's code cannot swallow: each is raised again when its function returns."""

from typing import NoReturn

_made: list[str] = []


def refuse(reason: str) -> NoReturn:
    _made.append(reason)
    raise RuntimeError(reason)


def take() -> str | None:
    """The first since this was last called."""
    first = _made[0] if _made else None
    _made.clear()
    return first
