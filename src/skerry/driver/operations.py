"""The primitives that the public functions are built from. They take and return values."""

import itertools
import pickle
from collections.abc import Callable, Hashable, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from skerry.driver.deferred import side_by_side
from skerry.driver.program import TWO_MESHES, Program
from skerry.driver.value import Value
from skerry.layout import Dim, Layout, Spec
from skerry.ops import creation
from skerry.ops.elementwise import elementwise as elementwise_rule
from skerry.ops.views import reshape_plan
from skerry.plan.engine import plan_for
from skerry.plan.kernel import Kernel
from skerry.plan.movement import alignment, resolved
from skerry.plan.operation import Rule
from skerry.plan.plans import Plan
from skerry.plan.remapping import Remapping, remap_plan
from skerry.plan.steps import Compute, Generate
from skerry.plan.views import Broadcast
from skerry.worker.functions import Cast, Function

_PLAIN = frozenset({bool, int, float, complex, np.float64})


def apply(
    rule: Rule, operands: Sequence[Value], *params: Hashable, arguments: tuple[Any, ...] = ()
) -> list[Value]:
    """Run a signature rule by its cheapest plan."""
    program = program_of(operands)
    plan = plan_for(rule, tuple([x.spec for x in operands]), program.policy, *params)
    return program.run(plan, operands, arguments)


def remap(rule: Callable[..., Remapping], operands: Sequence[Value], *params: Hashable) -> Value:
    """Run an index map rule."""
    program = program_of(operands)
    plan = remap_plan(rule, tuple(x.spec for x in operands), program.policy, *params)
    return program.run(plan, operands)[0]


def follow(planner: Callable[..., Plan], x: Value, *params: Hashable) -> Value:
    """Run the plan that `planner(spec, *params, policy)` makes for one operand."""
    for param in params:
        if type(param) is Layout and param.mesh != x.layout.mesh:  # the plan would fail its mesh
            raise ValueError(TWO_MESHES)
    return x.program.run(planner(x.spec, *params, x.program.policy), [x])[0]


def compute(
    kernel: Kernel, operands: Sequence[Value], *results: Spec, spends: bool = False
) -> list[Value]:
    """Run a kernel on the operands as they lie, for results that the caller has laid out."""
    return operands[0].program.emit(_compute(kernel, results), operands, spends=spends)


def elementwise(function: Function, operands: Sequence[Any]) -> Value:
    """Apply a function to values and scalars. NumPy itself gives the dtype, or the error."""
    values: list[Value] = []
    scalars: tuple[Any, ...] = ()
    kinds: list[Any] = []
    for operand in operands:
        if type(operand) is Value:
            values.append(operand)
            kinds.append(operand.spec.dtype)
        else:
            if type(operand) not in _PLAIN and isinstance(operand, (int, float, complex)):
                operand = np.asarray(operand)[()]  # as NumPy reads an enum, say, which workers lack
            scalars = (operand, *scalars)
            # Whether an integer is accepted depends on its value, but any float will do.
            kinds.append((type(operand), 0.0 if type(operand) is float else operand))
    params = _typed(function, *kinds)
    if values[0].program.has_deferred:
        values = side_by_side(values)
    return apply(elementwise_rule, values, *params, arguments=scalars)[0]


@lru_cache(maxsize=4096)
def _typed(function: Function, *kinds: Any) -> tuple[Function, tuple[int, ...], np.dtype]:
    """The rule's parameters, from each array's dtype and each scalar's type and example."""
    arrays, scalars = itertools.count(), itertools.count(-1, -1)
    order = tuple(next(scalars if type(kind) is tuple else arrays) for kind in kinds)
    samples = (kind[1] if type(kind) is tuple else np.empty(0, kind) for kind in kinds)
    return function, order, checked_dtype(function(*samples).dtype)


def cast(x: Value, dtype: np.dtype) -> Value:
    return x if x.dtype == dtype else elementwise(Cast(dtype), [x])


def copy(x: Value) -> Value:
    """A dense value of its own, which keeps nothing else alive once it is stored."""
    return elementwise(Cast(x.dtype), [x])


def align(x: Value, layout: Layout) -> Value:
    return follow(alignment, x, layout)


def resolve(x: Value) -> Value:
    """`x` with any pending reduction done. `x` itself stays as it is, so later bits do too."""
    return align(x, resolved(x.spec, x.program.policy)) if x.layout.partial else x


def reshape(x: Value, shape: tuple[int, ...]) -> Value:
    return x if shape == x.shape else follow(reshape_plan, x, shape)


def broadcast_into(x: Value, layout: Layout) -> Value:
    """`x` repeated to fill `layout`, which has as many dimensions and no partial."""
    dims = (
        dim if dim.size == n else Dim.whole(1) for dim, n in zip(layout.dims, x.shape, strict=True)
    )
    return compute(Broadcast(), [align(x, layout.with_dims(dims))], Spec(layout, x.dtype))[0]


def generate(program: Program, spec: Spec, function: Callable[..., Any], *arguments: Any) -> Value:
    """A value whose elements are `function(positions, *arguments)`; see `Generate`."""
    pickle.dumps(arguments)  # now, on the user's line: a batch that cannot be sent loses the mesh
    return program.emit(_generate(function, spec), (), arguments)[0]


def indices(program: Program, layout: Layout, axis: int) -> Value:
    """0, 1, 2, ... for one dimension of `layout`, and cut as that is."""
    spec = Spec(Layout(layout.mesh, [layout.dims[axis]]), np.dtype(np.intp))
    return generate(program, spec, creation.flat_index, (1,))


def program_of(operands: Sequence[Value]) -> Program:
    program = operands[0].program
    for operand in operands:
        if operand.program is not program:
            raise ValueError(TWO_MESHES)
    return program


def checked_dtype(dtype: np.dtype) -> np.dtype:
    if dtype.kind not in "biufc":
        raise TypeError(f"arrays of {dtype} are not supported; use numbers or booleans")
    return dtype if dtype.isnative else dtype.newbyteorder("=")


@lru_cache(maxsize=1024)
def _generate(function: Callable[..., Any], spec: Spec) -> Generate:
    return Generate(function, (spec,))


@lru_cache(maxsize=4096)
def _compute(kernel: Kernel, results: tuple[Spec, ...]) -> Compute:
    return Compute(kernel, results)
