"""Making movement that nobody asked for an error."""

import contextlib
from typing import Any

from skerry.driver import hooks
from skerry.driver.program.program import Program
from skerry.errors import PlanError
from skerry.plan.steps import Step
from skerry.units import format_bytes

_EXPLICIT = {"redistribute", "local_map", "to_numpy", "save", "load", "to_zarr", "write"}


def movement_limit(nbytes: float) -> contextlib.AbstractContextManager[None]:
    """In this block, an operation that would move more than `nbytes` raises `PlanError`.

    The bytes are those sent between all workers, as `explain` shows them. The operation does not
    run, and the arrays stay usable. Movement that is asked for is allowed: `redistribute`, any
    call given `placements=`, reads, saves and loads. The limit applies to this thread.

    Parameters
    ----------
    nbytes
        A number of bytes.

    Notes
    -----
    It changes no plan and no placement. It only refuses.

    Examples
    --------
    >>> import skerry as sk
    >>> with sk.Mesh((16, 32), dry_run=True, sandbox=False), sk.movement_limit(10**9):
    ...     x = sk.ones((600_000, 600_000))
    ...     x + x.T  # doctest: +IGNORE_EXCEPTION_DETAIL
    Traceback (most recent call last):
    PlanError: ...
    """
    if not nbytes >= 0:
        raise ValueError(f"the limit must be 0 or more bytes; got {nbytes!r}")

    def guard(call: hooks.Call, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        name, total, outer = hooks.name_of(call, args), 0, hooks.on_move.get()
        if name in _EXPLICIT or kwargs.get("placements") is not None:
            return call(*args, **kwargs)

        def on_move(program: Program, step: Step) -> None:
            nonlocal total
            if outer:
                outer(program, step)
            if program.in_operation:  # else it is a checkpoint or a recovery
                total += step.moved
            if total > nbytes:
                raise PlanError(
                    f"{name} would move {format_bytes(total)} ({total} bytes) or more between "
                    f"workers, by {step.name}, and movement_limit is {format_bytes(nbytes)}. If "
                    f"that is what you want, redistribute the operands first; sk.explain shows "
                    f"the placements that it needs"
                )

        with hooks.setting(hooks.on_move, on_move):
            return call(*args, **kwargs)

    return hooks.intercepting(guard)
