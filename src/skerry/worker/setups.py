"""Running the `setup` functions that a mesh is given after it has opened."""

from collections.abc import Sequence
from typing import Any

from skerry.plan.steps import Task
from skerry.shipping.snapshots import run_setups
from skerry.worker.context import Worker


def _run(worker: Worker, shards: list[Any], setups: Sequence[bytes]) -> None:
    """Reply with the error, if there is one."""
    worker.reply = ""
    try:
        run_setups(setups)
    except (Exception, SystemExit) as error:
        worker.reply = f"{type(error).__name__}: {error}"


RUN_SETUPS = Task(_run, replies=True, alone=True)
