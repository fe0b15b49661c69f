"""The signature rules. Each family of operations shares one."""

from collections.abc import Callable
from typing import Any

import numpy as np

from skerry.layout import Spec
from skerry.ops import views
from skerry.ops.blockwise import Blockwise
from skerry.ops.elementwise import Elementwise
from skerry.ops.functions import Function, is_exact
from skerry.ops.linalg.diagonals import Diagonal
from skerry.ops.linalg.products import CentredProduct, Product
from skerry.ops.ordering.lookups import Tally
from skerry.ops.reductions import Reduce, Scan
from skerry.plan.kernel import Wanted
from skerry.plan.operation import Labels, Operation, broadcast_labels, rule

Operands = tuple[Spec, ...]


@rule
def elementwise(
    operands: Operands, function: Function, order: tuple[int, ...], dtype: np.dtype
) -> Operation:
    """Every elementwise function, operator and cast."""
    shape = _broadcast(function.__name__, *(x.shape for x in operands))
    inputs = tuple(broadcast_labels(x.shape, shape) for x in operands)
    kernel = Elementwise(
        function, order, dtype, is_exact(function, [dtype, *(x.dtype for x in operands)])
    )
    # Only NumPy's own functions may match an entry in the table of partials.
    name = function.__name__
    name = name if getattr(np, name, None) is function else f"{name}()"
    outputs, scalars = (tuple(range(len(shape))),), len(order) - len(operands)
    return Operation(name, inputs, outputs, (Wanted(shape, dtype),), kernel, scalars=scalars)


@rule
def reduction(
    operands: Operands, monoid: str, axes: tuple[int, ...], keepdims: bool, dtype: np.dtype
) -> Operation:
    """sum, prod, min, max, any and all; mean, var, std, argmin and argmax are built on them."""
    ((x, _),) = operands
    labels = tuple(range(len(x.shape)))
    output = tuple(None if d in axes else d for d in labels if keepdims or d not in axes)
    result = Wanted(tuple(1 if d is None else x.shape[d] for d in output), dtype)
    return Operation(monoid, (labels,), (output,), (result,), Reduce(monoid, axes), monoid)


@rule
def scan(operands: Operands, monoid: str, axis: int, dtype: np.dtype) -> Operation:
    """Cumulative sums and products of whole lines. Split lines scan their shards' totals."""
    ((x, _),) = operands
    labels = (tuple(None if d == axis else d for d in range(len(x.shape))),)
    return Operation(
        f"scan {monoid}", labels, labels, (Wanted(x.shape, dtype),), Scan(monoid, axis)
    )


@rule
def product(operands: Operands, left: Labels, right: Labels, output: Labels) -> Operation:
    """matmul, tensordot and vecdot. A mapped label of length 1 broadcasts."""
    sizes: dict[Any, int] = {}
    for labels, x in zip((left, right), operands, strict=True):
        for label, size in zip(labels, x.shape, strict=True):
            known = sizes.setdefault(label, size)
            if known != size and (label not in output or 1 not in (known, size)):
                raise ValueError(
                    f"cannot multiply shapes {operands[0].shape} and {operands[1].shape}: "
                    f"lengths {known} and {size} must match"
                )
            sizes[label] = size if known == 1 else known
    a, b = (
        tuple(label if size == sizes[label] else None for label, size in zip(labels, x.shape))
        for labels, x in zip((left, right), operands)
    )
    dtype = np.result_type(*(x.dtype for x in operands))
    result = Wanted(tuple(sizes[label] for label in output), dtype)
    monoid = "any" if dtype.kind == "b" else "sum"
    return Operation("product", (a, b), (output,), (result,), Product(a, b, output), monoid)


@rule
def centred_product(operands: Operands) -> Operation:
    """cov and corrcoef, of two matrices, the means of their variables, and any weights."""
    a, b, means, _, *weights = operands
    inputs = (("i", "k"), ("k", "j"), ("i",), ("j",), ("k",))[: len(operands)]
    result = Wanted((a.shape[0], b.shape[1]), np.promote_types(means.dtype, np.float32))
    kernel = CentredProduct(bool(weights))
    return Operation(
        "centred_product", inputs, (("i", "j"),), (result,), kernel, "sum", reduced_at_once=True
    )


@rule
def diagonal(operands: Operands) -> Operation:
    """diagonal and trace, of square matrices and the indices of their rows and columns."""
    (x, dtype), _, _ = operands
    batch, monoid = tuple(range(len(x.shape) - 2)), "any" if dtype.kind == "b" else "sum"
    inputs, result = ((*batch, "i", "j"), ("i",), ("j",)), Wanted(x.shape[:-1], dtype)
    return Operation("diagonal", inputs, ((*batch, "i"),), (result,), Diagonal(monoid), monoid)


@rule
def batched(
    operands: Operands,
    name: str,
    function: Callable[..., Any] | None,
    cores: tuple[int, ...],
    results: tuple[Wanted, ...],
) -> Operation:
    """linalg and look-ups: each operand's last `cores` dimensions are whole, and the rest a batch.

    `results` gives each result's own last dimensions.
    """
    batches = [x.shape[: len(x.shape) - core] for x, core in zip(operands, cores, strict=True)]
    batch = _broadcast(name, *batches)
    inputs = tuple(broadcast_labels(own, batch) + (None,) * n for own, n in zip(batches, cores))
    outputs = tuple((*range(len(batch)), *(None,) * len(shape)) for shape, _ in results)
    wanted = tuple(Wanted(batch + shape, dtype) for shape, dtype in results)
    return Operation(f"{name}()", inputs, outputs, wanted, Blockwise(function, inputs, outputs))


@rule
def lines(
    operands: Operands,
    name: str,
    function: Callable[..., Any],
    axes: tuple[int, ...],
    place: int,
    length: int,
    dtype: np.dtype,
) -> Operation:
    """sort, quantile and take_along_axis: `axes` are whole, and become one dimension at `place`.

    Unlike `batched`, it needs nothing transposed, so data moves in the order in which it lies.
    """
    shapes = [tuple(1 if d in axes else n for d, n in enumerate(x.shape)) for x in operands]
    sizes = _broadcast(name, *shapes)
    inputs = tuple(
        tuple(None if d in axes else d for d in broadcast_labels(shape, sizes)) for shape in shapes
    )
    batch = [d for d in range(len(sizes)) if d not in axes]
    outputs = ((*batch[:place], None, *batch[place:]),)
    result = Wanted(tuple(length if d is None else sizes[d] for d in outputs[0]), dtype)
    return Operation(f"{name}()", inputs, outputs, (result,), Blockwise(function, inputs, outputs))


@rule
def tally(
    operands: Operands, function: Callable[..., None], tables: int, result: Wanted
) -> Operation:
    """histogram: the first operands are whole `tables`, and the rest are counted into bins."""
    labels, samples = tuple(range(len(operands[-1].shape))), len(operands) - tables
    inputs, outputs = ((None,),) * tables + (labels,) * samples, ((None,) * len(result.shape),)
    return Operation("tally", inputs, outputs, (result,), Tally(function, tables, samples), "sum")


@rule
def transpose(operands: Operands, order: tuple[int, ...]) -> Operation:
    """permute_dims, moveaxis, `.T` and `.mT`."""
    ((x, dtype),) = operands
    result = Wanted(tuple(x.shape[d] for d in order), dtype)
    labels = tuple(range(len(order)))
    return Operation("transpose", (labels,), (order,), (result,), views.Transpose(order))


@rule
def rearrange(operands: Operands, kept: tuple[int | None, ...]) -> Operation:
    """squeeze and expand_dims: the result has the `kept` dimensions, and a new 1 for each None."""
    ((x, dtype),) = operands
    labels = tuple(d if d in kept else None for d in range(len(x.shape)))
    result = Wanted(tuple(1 if d is None else x.shape[d] for d in kept), dtype)
    return Operation("rearrange", (labels,), (kept,), (result,), views.Reshape(may_copy=False))


@rule
def broadcast(operands: Operands, shape: tuple[int, ...]) -> Operation:
    """broadcast_to and broadcast_arrays."""
    ((x, dtype),) = operands
    if _broadcast("broadcast_to", x.shape, shape) != shape:
        raise ValueError(f"cannot broadcast shape {x.shape} to the smaller shape {shape}")
    inputs, outputs = (broadcast_labels(x.shape, shape),), (tuple(range(len(shape))),)
    return Operation("rearrange", inputs, outputs, (Wanted(shape, dtype),), views.Broadcast())


def _broadcast(name: str, *shapes: tuple[int, ...]) -> tuple[int, ...]:
    try:
        return np.broadcast_shapes(*shapes)
    except ValueError:
        raise ValueError(
            f"{name}: shapes {' and '.join(map(str, shapes))} could not be broadcast together; "
            f"counting from the right, their lengths must be equal or 1"
        ) from None
