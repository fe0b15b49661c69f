"""Running a mesh's `setup` functions, on its workers and on any that take their places."""

from collections.abc import Sequence
from typing import Any

from skerry.errors import misuse
from skerry.plan.steps import Task
from skerry.shipping.snapshots import run_setup, run_setups
from skerry.worker.context import Worker


def require_setups(added: Sequence[bytes], first: bytes = b"") -> None:
    """Run those that this worker has not. It fails if one raises, as it might answer otherwise."""
    try:
        if first:
            run_setup(first)
        run_setups(added)
    except (Exception, SystemExit) as error:
        raise misuse(f"the mesh's setup raised {type(error).__name__}: {error}") from None


def _require(worker: Worker, shards: list[Any], setups: Sequence[bytes]) -> None:
    require_setups(setups)
    worker.reply = ""


def _run(worker: Worker, shards: list[Any], setups: Sequence[bytes]) -> None:
    """Reply with the error, if there is one."""
    worker.reply = ""
    try:
        run_setups(setups)
    except (Exception, SystemExit) as error:
        worker.reply = f"{type(error).__name__}: {error}"


RUN_SETUPS = Task(_run, replies=True, alone=True)
REQUIRE_SETUPS = Task(_require, replies=True, alone=True)
