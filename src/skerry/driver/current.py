"""Which meshes are open or entered, and so which one new arrays go to."""

import os
import threading
from contextvars import ContextVar
from typing import TYPE_CHECKING

from skerry.driver import dry_run

if TYPE_CHECKING:
    from skerry.driver.mesh import Mesh

entered_here: ContextVar[tuple["Mesh", ...]] = ContextVar("meshes", default=())
_entered: list["Mesh"] = []  # by any thread
_leaving = threading.Lock()
_open: dict["Mesh", int] = {}  # those with workers, oldest first, and the process that has each


def opened(mesh: "Mesh") -> None:
    _open[mesh] = os.getpid()


def closed(mesh: "Mesh") -> None:
    _open.pop(mesh, None)


def enter(mesh: "Mesh") -> None:
    dry_run.enter(mesh)
    _entered.append(mesh)
    entered_here.set((*entered_here.get(), mesh))


def leave(mesh: "Mesh") -> None:
    with _leaving:  # a mesh may have been entered twice, and it is the inner block that ends
        del _entered[max(k for k, other in enumerate(_entered) if other is mesh)]
    entered_here.set(entered_here.get()[:-1])
    dry_run.leave(mesh)


def innermost() -> "Mesh | None":
    """That of this thread's innermost `with` block, or else of any thread's block. Another
    thread's dry run never takes a real mesh's place."""
    if entered := entered_here.get():
        return entered[-1]
    return next((x for x in _entered[::-1] if not (x.dry_run and all_open())), None)


def all_open() -> list["Mesh"]:
    """Oldest first, leaving out those of a process that this one was forked from."""
    return [mesh for mesh, pid in list(_open.items()) if pid == os.getpid()]


def newest() -> "Mesh | None":
    return next(reversed(all_open()), None)
