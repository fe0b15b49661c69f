"""Refuses arithmetic while `np.errstate` asks for its errors to be raised or handled.

Workers compute late, in fused loops and in another order than NumPy, so they cannot tell a line of
its overflow. To go on would give infinity where the script meant to take another branch.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.driver import hooks
from skerry.errors import PlanError
from skerry.ops import creation, indexing, masks, placing, points, sorting, views
from skerry.ops.elementwise import Elementwise
from skerry.ops.reductions import Reduce
from skerry.plan.plans import Plan
from skerry.shipping.capture import Captured
from skerry.worker.functions import Cast

Function = Callable[..., Any]

# The rules that only make, move, select or order elements.
_MOVING = {
    name
    for module in (creation, masks, placing, points, sorting, views)
    for name, x in vars(module).items()
    if getattr(x, "__module__", None) == module.__name__
} | {indexing.bounds_check.__name__, indexing.gather.__name__}
_QUIET = {
    *(np.equal, np.not_equal, np.less, np.less_equal, np.greater, np.greater_equal),
    *(np.logical_and, np.logical_or, np.logical_xor, np.logical_not, np.where),
    *(np.isnan, np.isinf, np.isfinite, np.signbit, np.real, np.imag, np.positive),
    *(np.maximum, np.minimum, np.fmax, np.fmin),
}
DIVISIONS = np.floor_divide, np.remainder, np.fmod, np.divmod, np.reciprocal

# `np.geterr` takes 750 ns. The object that NumPy keeps its settings in is replaced at each change,
# so it serves as a key. If NumPy moves it, every key is a new one.
_variable = getattr(getattr(getattr(np, "_core", None), "umath", None), "_extobj_contextvar", None)
settings: Callable[[], object] = getattr(_variable, "get", object)


@functools.lru_cache(maxsize=16)
def trapped(settings: object) -> str:
    """Those of the current `settings` that do more than warn, as text. As a rule there are none."""
    modes = np.geterr().items()
    return ", ".join(f"{kind}={how!r}" for kind, how in modes if how in ("raise", "call", "log"))


def guarded(operation: Function, /, *args: Any, **kwargs: Any) -> Any:
    """Call an operation while some errors are `trapped`. It raises at any step that could meet one.

    A ufunc of scalars is instead tried by NumPy, since SciPy's line searches trap their errors.
    """
    if not kwargs and _is_tried_by_numpy(operation, args):
        return operation(*args)
    outer = hooks.on_plan.get()

    def check(plan: Plan, arguments: tuple[Any, ...]) -> None:
        if _may_signal(plan, arguments):
            raise PlanError(
                f"np.errstate or np.seterr has set {trapped(settings())}, but workers cannot "
                f"report floating-point errors, so {plan.name} would go on in silence. Compute "
                f'within np.errstate(all="ignore"), and test the result with np.isfinite'
            )
        _cast_scalars(plan, arguments)
        if outer:
            outer(plan, arguments)

    with hooks.setting(hooks.on_plan, check):
        return operation(*args, **kwargs)


def _is_tried_by_numpy(operation: Function, args: tuple[Any, ...]) -> bool:
    """Integers are not, as NumPy's operators report their overflow and its ufuncs do not."""
    ufunc = getattr(operation, "ufunc", None)
    if operation.__name__ == "array_ufunc" and args[1] == "__call__" and not args[3]:
        ufunc, _, args, _ = args
    if not ufunc or len(args) != ufunc.nin or any(map(np.ndim, args)):
        return False
    scalars = [x.to_numpy() if hasattr(x, "to_numpy") else x for x in args]
    return np.asarray(ufunc(*scalars)).dtype.kind in "bfc"


def _cast_scalars(plan: Plan, scalars: tuple[Any, ...]) -> None:
    """Let NumPy run a quiet step on empty arrays, to signal what casting its scalars would."""
    for kernel in plan.kernels:
        if isinstance(kernel, Elementwise) and scalars and not _is_users(kernel):
            given = [*(np.empty(0, x.dtype) for x in plan.specs[: plan.arity]), *scalars]
            kernel.function(*(given[index] for index in kernel.order))
            return


def _may_signal(plan: Plan, arguments: tuple[Any, ...]) -> bool:
    if not plan.decisions or plan.decisions[-1].rule in _MOVING:
        return False
    kernels = plan.kernels
    if any(map(_is_users, [*kernels, *arguments])):  # It runs under the same settings.
        return False
    has_floats = any(x.dtype.kind in "fc" for x in plan.specs)
    if plan.decisions[-1].rule == "elementwise":
        kernel = next(x for x in kernels if isinstance(x, Elementwise))
        return _elementwise_may_signal(kernel.function, plan, has_floats)
    is_extreme = (isinstance(x, Reduce) and x.monoid in ("max", "min") for x in kernels)
    return plan.is_foreign or (has_floats and not (kernels and all(is_extreme)))


def _elementwise_may_signal(function: Function, plan: Plan, has_floats: bool) -> bool:
    if isinstance(function, Cast):
        is_safe = function.dtype == bool or np.can_cast(plan.specs[0].dtype, function.dtype)
        return has_floats and not is_safe
    if function in _QUIET or all(x.dtype == bool for x in plan.specs):
        return False
    is_plain = isinstance(function, np.ufunc) and function not in DIVISIONS
    return has_floats or not is_plain or not plan.specs[plan.results[0]].shape


def _is_users(x: Any) -> bool:
    """Whether it is a function of the user's, or a kernel or a wrapper that holds one."""
    if isinstance(x, Captured):
        return x.kind == "user's"
    return hasattr(x, "function") and _is_users(x.function)
