"""Running a notebook's cell again replaces the meshes that it opened, and interrupting one
cancels their work.

Nothing else would end their workers: the notebook keeps its old outputs, and so their arrays.
"""

import logging
import sys
from typing import TYPE_CHECKING, Any

from skerry.driver import current

if TYPE_CHECKING:
    from skerry.driver.mesh import Mesh

_log = logging.getLogger("skerry")


class Cells:
    """It follows IPython's events. A cell is known by its id, or by its text if it has none."""

    def __init__(self) -> None:
        self._shell: Any = None
        self._cell_of: dict[Mesh, str] = {}
        self._new: list[Mesh] = []  # opened by the cell that is running
        self._earlier: list[Mesh] = []  # opened by its earlier runs

    def make_way(self) -> None:
        """A mesh is about to open. On a cluster, it might queue for the old one's cores."""
        while self._earlier:
            _log.warning("skerry: closing the mesh that this cell opened before, with its arrays")
            self._earlier.pop().close()

    def opened(self, mesh: "Mesh") -> None:
        shell: Any = (ipython := sys.modules.get("IPython")) and ipython.get_ipython()
        if not hasattr(shell, "events"):
            return
        if shell is not self._shell:
            self._shell = shell
            shell.events.register("pre_run_cell", self._starting)
            shell.events.register("post_run_cell", self._finished)
        self._new.append(mesh)

    def forget(self, mesh: "Mesh") -> None:
        """It has closed, or it is the default mesh, which belongs to no cell."""
        self._cell_of.pop(mesh, None)
        self._new = [own for own in self._new if own is not mesh]
        self._earlier = [own for own in self._earlier if own is not mesh]

    def _starting(self, info: Any) -> None:
        self._new = []  # those of other threads, between cells
        self._earlier = [mesh for mesh, cell in self._cell_of.items() if cell == _name(info)]

    def _finished(self, result: Any) -> None:
        if result is not None:
            self._cell_of.update(dict.fromkeys(self._new, _name(result.info)))
            # The interrupt may have come in the cell's own code, where the library cannot see it.
            if isinstance(result.error_in_exec, KeyboardInterrupt):
                for mesh in current.all_open():
                    mesh._program.cancel()
        self._new, self._earlier = [], []


def _name(info: Any) -> str:
    return info.cell_id or info.raw_cell


cells = Cells()
