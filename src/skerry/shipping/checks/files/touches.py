"""Refusing a lazy function's block if it has touched anything outside."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from skerry.errors import Cancelled, MeshError
from skerry.shipping.checks.files import leftovers, watcher

_REMEDY = (
    "A function runs late, when its result is needed, and what is outside may have changed by "
    "then. Open the mesh as sk.Mesh(..., pure=False), which runs each function at its call"
)
_ALL = "*"
# What has been touched, by what may remember that. A module may keep a fallback, say.
_spoilt: dict[object, str] = {}


class Lazy(NamedTuple):
    """A function that may touch nothing."""

    name: str
    identity: int  # of its snapshot
    packages: frozenset[str]  # the declared ones that it uses
    scripts_modules: frozenset[str]  # the declared ones that had been imported at its call

    @contextlib.contextmanager
    def kept_inside(self) -> Iterator[None]:
        """For each block on a worker. It raises even if the function has caught the denial."""
        if not (own := watcher.current()):
            raise RuntimeError(f"{self.name} cannot be watched on this worker. {_REMEDY}")
        self._check()
        own.begin(self.scripts_modules)
        is_ending = False
        try:
            yield
        except (Cancelled, MeshError):
            is_ending = True
            raise
        finally:
            if touched := own.end():
                holders = self.identity, *self.packages, *[_ALL] * own.has_let_one_pass
                _spoilt.update(dict.fromkeys(holders, touched))
            if not is_ending:
                self._check()

    def _check(self) -> None:
        if touched := _spoilt.get(self.identity):
            reason = f"uses {touched}"
        elif touched := next(filter(None, map(_spoilt.get, (*self.packages, _ALL))), None):
            reason = f"may use what a package has kept since an earlier function used {touched}"
        elif touched := leftovers.one():
            reason = f"may use {touched}, which a module, a setup or a local_map has left open"
        else:
            return
        raise RuntimeError(f"{self.name} {reason}. {_REMEDY}") from None
