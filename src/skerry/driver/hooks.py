"""The few places where `tools` can step in. Each is per thread, and unset as a rule."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np

if TYPE_CHECKING:
    from skerry.driver.program.program import Program
    from skerry.plan.plans import Plan
    from skerry.plan.steps import Step

_T = TypeVar("_T")

Call = Callable[..., Any]
Around = Callable[[Call, tuple[Any, ...], dict[str, Any]], Any]

# Is given each of the user's operations with its arguments, and makes the call itself.
around: ContextVar[Around | None] = ContextVar("around", default=None)
# Is shown each step that moves data before it is issued, and may refuse it.
on_move: ContextVar[Callable[["Program", "Step"], None] | None] = ContextVar("move", default=None)
# Is shown the plan of each rule that is applied, and the arguments for its kernels.
on_plan: ContextVar[Callable[["Plan", tuple[Any, ...]], None] | None] = ContextVar(
    "plan", default=None
)


@contextlib.contextmanager
def setting(variable: ContextVar[_T], value: _T) -> Iterator[None]:
    token = variable.set(value)
    try:
        yield
    finally:
        variable.reset(token)


def intercepting(hook: Around) -> contextlib.AbstractContextManager[None]:
    """Put `hook` around every operation in a block. Enclosing blocks' hooks see what it calls."""
    outer = around.get()

    def step_in(call: Call, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        with setting(around, outer):
            return hook(call, args, kwargs)

    return setting(around, step_in)


def name_of(call: Call, args: tuple[Any, ...]) -> str:
    """NumPy's protocol passes the ufunc that the user called, and then the name of its method."""
    is_ufunc = args and isinstance(args[0], np.ufunc) and isinstance(args[-1], dict)
    named = args[0] if is_ufunc else call
    return str(named.__name__).strip("_")
