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
        # A mesh has None until its cell has ended. Other threads read this, so it is only replaced.
        self._cell_of: dict[Mesh, str | None] = {}
        self._running = ""

    def make_way(self) -> None:
        """A mesh is about to open. On a cluster, it might queue for the old one's cores."""
        for mesh in [mesh for mesh, cell in self._cell_of.items() if cell == self._running]:
            _log.warning("skerry: closing the mesh that this cell opened before, with its arrays")
            mesh._close()

    def opened(self, mesh: "Mesh") -> None:
        shell: Any = (ipython := sys.modules.get("IPython")) and ipython.get_ipython()
        if not hasattr(shell, "events"):
            return
        if shell is not self._shell:
            self._shell = shell
            shell.events.register("pre_run_cell", self._starting)
            shell.events.register("post_run_cell", self._finished)
        self._cell_of = self._cell_of | {mesh: None}

    def forget(self, mesh: "Mesh") -> None:
        """It has closed, or it is the default mesh, which belongs to no cell."""
        self._cell_of = {x: cell for x, cell in self._cell_of.items() if x is not mesh}

    def _starting(self, info: Any) -> None:
        # Meshes that other threads have opened between cells belong to none.
        self._cell_of = {mesh: cell for mesh, cell in self._cell_of.items() if cell}
        self._running = _name(info)

    def _finished(self, result: Any) -> None:
        self._running = ""
        if result is not None:
            self._cell_of = {x: cell or _name(result.info) for x, cell in self._cell_of.items()}
            # The interrupt may have come in the cell's own code, where the library cannot see it.
            if isinstance(result.error_in_exec, KeyboardInterrupt):
                for mesh in current.all_open():
                    mesh._program.cancel()


def _name(info: Any) -> str:
    return info.cell_id or info.raw_cell


cells = Cells()
