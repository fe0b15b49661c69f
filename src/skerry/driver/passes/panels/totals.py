"""Reductions that take their terms a stretch at a time, and give the bits that they give at once.

A stretch is a power of two long, and so is a branch of a sum's tree. A group-by adds its terms one
after another, so each stretch goes on from the totals of the last. Its blocks are branches.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache, reduce

from skerry.driver.passes.terms import Term
from skerry.layout import Spec
from skerry.layout.tiles import tiles
from skerry.ops.grouping import GroupReduce
from skerry.ops.reductions import Combine, Reduce
from skerry.plan.steps import Compute


def dimension(term: Term) -> int | None:
    """Return the dimension of its first operand along which a reduction can take stretches."""
    step = term.step
    if type(step) is not Compute or step.adds or not term.is_reduction:
        return None
    kernel, dims, dtype = step.kernel, term.operands[0].spec.layout.dims, term.spec.dtype
    if type(kernel) is Reduce:  # Halves are added as singles, and rounded only at the end.
        return None if kernel.neutral or dtype.char == "e" else min(kernel.axes)
    if type(kernel) is not GroupReduce or kernel.spanned > 1:
        return None
    dim = dims[kernel.axis]
    is_one_block = dim.longest <= kernel.block
    return kernel.axis if is_one_block or (dim.parts == 1 and dtype.char != "e") else None


def blocks(term: Term) -> tuple[range, ...]:
    """Return the runs of a group-by's terms that no stretch may cross, if it has several."""
    if type(kernel := getattr(term.step, "kernel", None)) is not GroupReduce:
        return ()
    length = term.operands[0].spec.layout.dims[kernel.axis].longest
    own = tuple(range(side.start, side.stop) for (side,) in tiles((length,), kernel.block))
    return own if len(own) > 1 else ()


def combined(whole: Term, parts: Sequence[Term], starts: Sequence[int], small: int) -> Term:
    """Return the total of a reduction's copies, for stretches with these `starts`."""
    assert type(whole.step) is Compute
    kernel, branches = whole.step.kernel, list(parts)
    assert isinstance(kernel, (Reduce, GroupReduce))
    if type(kernel) is GroupReduce:
        branches, firsts = [], {x.start for x in blocks(whole)}
        for part, start in zip(parts, starts, strict=True):
            before = [branches.pop()] if branches and start not in firsts else []
            step = _grouping(kernel, whole.spec, bool(before))
            part.become(step, [*part.operands, *before], small)
            branches.append(part)

    def joined(*pair: Term) -> Term:
        total = Term(_combining(kernel.monoid, whole.spec), pair, whole.call, small)
        total.panel = pair[1].panel
        return total

    if whole.spec.dtype.kind not in "fc":  # Any order will do, and this holds the least.
        return reduce(joined, branches)
    while len(branches) > 1:
        left_over = branches[-1:] * (len(branches) % 2)
        branches = [*map(joined, branches[::2], branches[1::2]), *left_over]
    return branches[0]


@lru_cache(maxsize=256)
def _grouping(kernel: GroupReduce, result: Spec, resumes: bool) -> Compute:
    return Compute(replace(kernel, starts=(), resumes=resumes), (result,))


@lru_cache(maxsize=256)
def _combining(monoid: str, result: Spec) -> Compute:
    return Compute(Combine(monoid), (result,))
