"""Operations that users add, by labelling their dimensions as the library's own rules do."""

import functools
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.api.arguments import Function, one_or_all
from skerry.api.array import with_chunks
from skerry.api.calls import operation, value_of
from skerry.driver import operations
from skerry.layout import MONOIDS
from skerry.ops import blockwise
from skerry.plan.kernel import ShapeDtype
from skerry.plan.operation import Labels
from skerry.shipping.capture import Captured, Guarded, name_of

__all__ = ["register_rule"]
Shape = tuple[int, ...]

_TERM = r"[a-zA-Z]*(?:\.\.\.)?[a-zA-Z]*"
_SUBSCRIPTS = re.compile(rf"{_TERM}(?:,{_TERM})*->{_TERM}(?:,{_TERM})*")


def register_rule(
    subscripts: str,
    /,
    *,
    whole: str = "",
    reduce: str | None = None,
    dtype: Any = None,
    sizes: Mapping[str, int] | None = None,
) -> Callable[[Function], Function]:
    """A decorator that makes a NumPy function an operation on the mesh, like any of our own.

    The function is called on blocks of the operands, with their dimensions in the order given, and
    with the call's keyword arguments. It stays at hand as the operation's `kernel`. Check
    the labels with `sk.testing.check_rule`.

    Parameters
    ----------
    subscripts
        A letter for each dimension of each operand and result, as for `einsum`, such as
        `"z...,z...->z..."`. One that the results have may be split, and splits them too. The
        dimensions under `...` broadcast.
    whole
        The letters of the dimensions that the function needs whole.
    reduce
        How to combine the results for pieces of any other dimension that the results lack: "sum",
        "prod", "max", "min", "any" or "all". Splitting one leaves a partial.
    dtype
        The results', or a function that gives it from the operands'. For several results it may be
        a list. By default it is the operands' common dtype.
    sizes
        The lengths of the dimensions that only results have. They are whole.
    """
    signature = _parsed("".join(subscripts.split()), whole, reduce, sizes or {})

    def register(kernel: Function) -> Function:
        name = name_of(kernel)

        def call(*arrays: Any, **options: Any) -> Any:
            values = [value_of(x) for x in arrays]
            inputs, outputs, shapes = _bound(signature, name, tuple(x.shape for x in values))
            dtypes = _dtypes(dtype, [x.dtype for x in values], len(outputs), reduce)
            function = functools.partial(kernel, **options) if options else kernel
            labels = blockwise.Blockwise(None, inputs, outputs, monoid=reduce, separable=True)
            params = name, labels, tuple(map(ShapeDtype, shapes, dtypes))
            # Pieces that each fit an integer dtype could still overflow it when they are combined.
            is_strict = reduce in ("sum", "prod") and dtype is None and dtypes[0].kind in "iu"
            captured = Captured.of(function, name)
            guarded = Guarded(captured, dtypes, "safe" if is_strict else "stated")
            made = operations.apply(blockwise.labelled, values, *params, arguments=(guarded,))
            return one_or_all(with_chunks(x, arrays, inputs, y) for x, y in zip(made, outputs))

        registered = functools.wraps(kernel)(operation(call))
        vars(registered)["kernel"] = kernel
        return registered

    return register


class _Signature(NamedTuple):
    inputs: tuple[str, ...]
    outputs: tuple[str, ...]
    whole: frozenset[str]
    sizes: tuple[tuple[str, int], ...]


def _parsed(text: str, whole: str, reduce: str | None, sizes: Mapping[str, int]) -> _Signature:
    if not _SUBSCRIPTS.fullmatch(text):
        raise ValueError(f"{text!r} is not in the form of 'ik,jk->ij' or 'z...,z...->z...'")
    inputs, outputs = (tuple(side.split(",")) for side in text.split("->"))
    letters = [term.replace("...", ".") for term in inputs + outputs]
    if any(len(set(term)) < len(term) for term in letters):
        raise ValueError(f"no operand or result may have a letter twice; got {text!r}")
    given, made = set("".join(inputs)), set("".join(outputs))
    if unknown := (made - given - set(sizes)) | ({*whole, *sizes} - given - made):
        raise ValueError(
            f"{min(unknown)!r} is in none of the operands of {text!r}; a dimension that only "
            f"results have needs its length in sizes="
        )
    never_split = frozenset({*whole, *sizes})
    if len({frozenset(term) - never_split for term in outputs}) > 1:
        raise ValueError(f"the results of {text!r} may differ only in dimensions that are whole")
    if reduce is not None and reduce not in MONOIDS:
        raise ValueError(f"reduce must be one of {', '.join(map(repr, MONOIDS))}; got {reduce!r}")
    if (lost := given - made - never_split) and reduce is None:
        raise ValueError(
            f"the results of {text!r} lack {min(lost).replace('.', '...')!r}; say how it is "
            f"reduced, as in reduce='sum', or that it is needed whole, with whole="
        )
    return _Signature(inputs, outputs, never_split, tuple(sizes.items()))


@functools.lru_cache(maxsize=1024)
def _bound(
    signature: _Signature, name: str, shapes: tuple[Shape, ...]
) -> tuple[tuple[Labels, ...], tuple[Labels, ...], list[Shape]]:
    """The operands' labels, the results' labels, and the results' shapes."""
    if len(shapes) != len(signature.inputs):
        raise TypeError(f"{name} takes {len(signature.inputs)} arrays, and got {len(shapes)}")
    lengths: dict[Any, int] = dict(signature.sizes)
    named = []
    for term, shape in zip(signature.inputs, shapes, strict=True):
        spare = len(shape) - len(term.replace("...", ""))
        if spare < 0 or (spare and "..." not in term):
            raise ValueError(f"{name}: an operand of shape {shape} does not fit {term!r}")
        named.append(_spelled(term, spare))
        for label, size in zip(named[-1], shape, strict=True):
            known = lengths.setdefault(label, size)
            if known != size and (isinstance(label, str) or 1 not in (known, size)):
                raise ValueError(f"{name}: shapes {shapes} do not fit {','.join(signature.inputs)}")
            lengths[label] = size if known == 1 else known

    def split(labels: Labels, shape: Sequence[int]) -> Labels:
        pairs = zip(labels, shape, strict=True)
        return tuple(None if x in signature.whole or n != lengths[x] else x for x, n in pairs)

    spare = sum(isinstance(label, int) for label in lengths)
    outputs = [_spelled(term, spare) for term in signature.outputs]
    made = [tuple(lengths[label] for label in names) for names in outputs]
    return tuple(map(split, named, shapes)), tuple(map(split, outputs, made)), made


def _spelled(term: str, spare: int) -> Labels:
    """Dimensions under an ellipsis are numbered from its right end, as broadcasting aligns them."""
    head, dots, tail = term.partition("...")
    return (*head, *range(spare if dots else 0, 0, -1), *tail)


def _dtypes(
    asked: Any, given: list[np.dtype], count: int, monoid: str | None
) -> tuple[np.dtype, ...]:
    if asked is None or (callable(asked) and not isinstance(asked, type)):
        asked = (asked or np.result_type)(*given)
    listed = asked if isinstance(asked, (list, tuple)) else [asked] * count
    dtypes = tuple(operations.checked_dtype(np.dtype(x)) for x in listed)
    if len(dtypes) != count:
        raise ValueError(f"the rule has {count} results, and {len(dtypes)} dtypes")
    if monoid and (wrong := [x for x in dtypes if x.kind not in MONOIDS[monoid].kinds]):
        raise TypeError(f"results of {wrong[0]} cannot be combined by {monoid!r}; give a dtype=")
    return dtypes
