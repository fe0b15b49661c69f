"""Declaring packages on a mesh that is running."""

from collections.abc import Callable, Sequence
from typing import Any

from skerry.driver.program.program import Program
from skerry.errors import PlanError
from skerry.shipping.capture import pickled_setup
from skerry.shipping.packages import Declared
from skerry.worker.setups import REQUIRE_SETUPS, RUN_SETUPS


def extended(
    program: Program, declared: Declared, names: Sequence[str], setup: Callable[[], Any] | None
) -> Declared:
    """Return what is declared once these have been added. Every worker has then run `setup`."""
    modules = dict.fromkeys((*declared.modules, *Declared.of(names).modules))
    declared = declared._replace(modules=tuple(modules))
    if program.job:
        program.job.note_preparation()
    if setup is None:
        return declared
    declared = declared._replace(setups=(*declared.setups, pickled_setup(setup, declared)))
    if program.session:
        program.compute_all()  # Earlier functions are to meet the packages as they were.
        for error in filter(None, program.ask(RUN_SETUPS, (), (declared.setups,)).values()):
            raise PlanError(f"setup raised {error} on a worker, so nothing has been declared")
        # A replacement repeats both steps, but nobody hears its reply to the first.
        program.ask(REQUIRE_SETUPS, (), (declared.setups,))
    return declared
