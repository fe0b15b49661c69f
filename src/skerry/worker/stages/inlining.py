"""Moving a formula into the reduction that alone reads it, so that its terms are never stored."""

from collections import Counter
from collections.abc import Collection, Mapping

from skerry.worker.loops import ir
from skerry.worker.stages.calls import KernelCall
from skerry.worker.stages.passes import Map, Pass, Reduction

_MOST_LINES, _MOST_LEAVES = 64, 4  # the loop has each several times. Constants are not counted

Call = KernelCall | Pass


def inlined(calls: list[Call], private: Collection[int], aliases: Mapping[int, int]) -> list[Call]:
    """`private` are the buffers that nothing but the calls reads. `aliases` has the result over
    each input."""
    if not any(type(call) is Reduction for call in calls):
        return calls
    readers = Counter(k for call in calls for k in {x.patch.block.number for x in call.reads})
    done: list[Call] = []
    for call in calls:
        done.append(call)
        if type(call) is Reduction:
            block = call.operands[0][0].block.number
            if block in private and readers[block] == 1:
                writers = [k for k, x in enumerate(done) if block in _written([x])]
                if len(writers) == 1 and (moved := _moved(done[writers[0] :], aliases)):
                    done[writers[0] :] = moved
    return done


def _moved(calls: list[Call], aliases: Mapping[int, int]) -> list[Call]:
    """These calls, of which the first makes the terms of the last. Empty, if it must go on so."""
    formula, *between, reduction = calls
    assert type(reduction) is Reduction
    (terms,) = reduction.operands[0]
    if type(formula) is not Map or terms not in formula.writes:
        return []
    if (formula.shape, formula.spans) != (reduction.shape, reduction.spans):
        return []
    others = dict(zip(formula.writes, formula.results))
    result = others.pop(terms)
    shared = ir.sources(formula.lines, [result]) & ir.sources(formula.lines, others.values())
    lines, _, places = ir.pruned(formula.lines, [result])
    leaves = [x for k in places for x in formula.operands[k]]
    if (
        any(formula.lines[k].name != "leaf" for k in shared)
        or len(leaves) > len(places)
        or len(lines) > _MOST_LINES
        or sum(any(x.strides) for x in leaves) > _MOST_LEAVES
        or _written(calls) & {aliases.get(x.block.number, x.block.number) for x in leaves}
        or not (fused := reduction.of(lines, leaves))
    ):
        return []
    if not others:
        return [*between, fused]
    lines, results, places = ir.pruned(formula.lines, list(others.values()))
    operands = [*(formula.operands[k] for k in places), *([x] for x in others)]
    return [Map(lines, results, formula.shape, formula.spans, operands), *between, fused]


def _written(calls: list[Call]) -> set[int]:
    return {patch.block.number for call in calls for patch in call.writes}
