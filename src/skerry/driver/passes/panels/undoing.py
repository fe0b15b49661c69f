"""Turning an operation on files that its rule has cut into panels back into one step.

A rule knows nothing of chunks, so its panels lie across them, and each would decode all the chunks
that it touches. The scheduler's own panels take their place. So they do of a window's halos, which
no stretch could be cut from.
"""

import copy
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from skerry.driver.passes.batch import Batch
from skerry.driver.passes.panels.copying import Division, moved_to
from skerry.driver.passes.terms import Term
from skerry.layout import Spec
from skerry.layout.defaults import with_whole
from skerry.ops.windows import OverWindows, reach_of, with_halo
from skerry.plan.exchange import Exchange
from skerry.plan.stages import map_of
from skerry.plan.steps import Compute, Step


def undo_rules_panels(calls: Sequence[Term], batch: Batch) -> dict[Term, Term]:
    """Edit the terms of the batch's calls in place, and return each with a copy of its old self.
    They must then be put in order."""
    from_files, policy, undone = set[int](), batch.policy, dict[Term, Term]()
    for k, (step, operands, *_) in enumerate(batch.calls):
        if getattr(step, "is_file", False) or not from_files.isdisjoint(operands):
            from_files.add(k)
        if k in from_files and batch.in_stretches and (made := _without_halo(calls[k], batch)):
            undone.setdefault(calls[k], copy.copy(calls[k]))
            _replace(calls[k], made, policy.small)
        if not (k in from_files and type(step) is Exchange and step.unpanelled):
            continue
        whole, needs = step.unpanelled
        kernel = _beneath(batch, operands[0], lambda x: type(x) is Compute)
        if kernel is None or not map_of(whole, needs):
            continue
        given = [
            moved_to(calls[source], need.layout, policy)
            for x, need in zip(batch.calls[kernel].operands, needs, strict=True)
            if (source := _beneath(batch, x, partial(_has_shape, need.shape))) is not None
        ]
        if len(given) == len(needs):
            made = Term(whole, given, kernel, policy.small)
            made = moved_to(made, step.results[0].layout, policy)
            undone[calls[k]] = copy.copy(calls[k])
            _replace(calls[k], made, policy.small)
    return undone


def _without_halo(term: Term, batch: Batch) -> Term | None:
    """Return a rolling reduction as it is made from whole lines, if it has a halo."""
    step, policy = term.step, batch.policy
    if type(step) is not Compute or not isinstance(step.kernel, OverWindows):
        return None
    (halo,), layout = term.operands, term.spec.layout
    reach = reach_of(step.kernel.windows, len(layout.dims))
    axes = [d for d, extra in enumerate(reach) if extra]
    # If a window's axis is split, the exchange beneath it is its halo.
    has_halo = type(halo.step) is Exchange and any(layout.dims[d].parts > 1 for d in axes)
    if not (has_halo and (lines := with_whole(layout, axes))):
        return None
    (source,), wide = halo.operands, with_halo(lines, reach)
    step = step.resized(Spec(lines, term.spec.dtype), ())
    made = Term(step, [moved_to(source, wide, policy)], term.call, policy.small)
    return moved_to(made, term.spec.layout, policy)


def redo(undone: Mapping[Term, Term], divisions: Sequence[Division], small: int) -> bool:
    """Restore the operations that the divisions would leave whole, and say if there were any."""
    copied, is_changed = {x for division in divisions for x in division.copied}, False
    for term, old in undone.items():
        kernel = term
        while type(kernel.step) is not Compute and kernel.operands:
            kernel = kernel.operands[0]
        if kernel not in copied:
            _replace(term, old, small)
            is_changed = True
    return is_changed


def _replace(term: Term, new: Term, small: int) -> None:
    term.become(new.step, new.operands, small)
    term.call = new.call


def _beneath(batch: Batch, k: int, is_wanted: Callable[[Step | Spec], bool]) -> int | None:
    """Follow first operands down to a wanted step. None if an earlier batch has run that."""
    while not is_wanted((call := batch.calls[k]).step):
        if not call.operands:
            return None
        k = call.operands[0]
    return k


def _has_shape(shape: tuple[int, ...], step: Step | Spec) -> bool:
    return (step if isinstance(step, Spec) else step.results[0]).shape == shape
