"""Sparing the buffers between a tile's passes.

A formula moves into the reduction that alone reads it, and into the product that it alone reads.
Where a buffer must stay, its NaNs are not tidied if no reader could tell.
"""

import math
from collections.abc import Collection, Mapping

from skerry.worker import elementary
from skerry.worker.loops import ir, products
from skerry.worker.stages.calls import KernelCall
from skerry.worker.stages.passes import Map, Pass, Product, Reduction
from skerry.worker.stages.patches import Patch, dense_strides, strided

# A loop has its formula several times over, and would be slow to compile.
_MOST_LINES, _MOST_AFTER_PRODUCT = 64, 12
_MOST_LEAVES = 4  # of a reduction, besides constants

Call = KernelCall | Pass


def inlined(calls: list[Call], private: Collection[int], aliases: Mapping[int, int]) -> list[Call]:
    """`private` are the buffers that nothing but the calls reads. `aliases` has the result over
    each input."""
    readers = _readers(calls)
    single = {k for k in private if len(readers.get(k, ())) == 1}
    done: list[Call] = []
    for call in calls:
        done.append(call)
        for block in sorted(single & _read(call)) if type(call) in (Map, Reduction) else ():
            writers = [k for k, x in enumerate(done) if block in _written([x])]
            if len(writers) == 1 and (joined := _joined(done[writers[0] :], aliases)):
                done[writers[0] :] = joined
                break
    readers = _readers(done)
    return [_untidied(x, readers, private) if type(x) is Map else x for x in done]


def _joined(calls: list[Call], aliases: Mapping[int, int]) -> list[Call]:
    """Return these calls, with the first's work done in the last. Or none, if it cannot be."""
    first, *between, last = calls
    made: list[Pass] = []
    if type(first) is Map and type(last) is Reduction:
        made = _into_reduction(first, last)
    elif type(first) is Product and type(last) is Map and (product := _into_product(first, last)):
        made = [product]
    if not made:
        return []
    *rest, fused = made
    # The joined pass reads later than the first did, and no longer an element at a time.
    if {aliases.get(k, k) for k in _read(fused)} & _written([*rest, *between, last]):
        return []
    return [*rest, *between, fused]


def _into_reduction(formula: Map, reduction: Reduction) -> list[Pass]:
    """Return what is left of the formula, if anything, and then the reduction."""
    (terms,), others = reduction.operands[0], dict(zip(formula.writes, formula.results))
    if terms not in others or (formula.shape, formula.spans) != (reduction.shape, reduction.spans):
        return []
    result = others.pop(terms)
    shared = ir.sources(formula.lines, [result]) & ir.sources(formula.lines, others.values())
    lines, _, places = ir.pruned(formula.lines, [result])
    leaves = [x for k in places for x in formula.operands[k]]
    if (
        any(formula.lines[k].name != "leaf" for k in shared)
        or len(leaves) > len(places)
        or len(lines) > _MOST_LINES
        or sum(any(x.strides) for x in leaves) > _MOST_LEAVES
        or not (fused := reduction.of(lines, leaves))
    ):
        return []
    return [_only(formula, others), fused] if others else [fused]


def _into_product(product: Product, formula: Map) -> Product | None:
    """Return one pass for a product and the short formula that reads it, if there is one."""
    dtype, (out,) = product.dtypes[0].char, product.writes
    lines, _, places = ir.pruned(formula.lines, formula.results)
    leaves = [x for k in places for x in formula.operands[k]]
    totals = [k for k, x in enumerate(leaves) if x.block == out.block]
    if (
        product.lines != products.only_total(dtype)
        or (len(formula.results), len(totals), len(leaves)) != (1, 1, len(places))
        or len(lines) > _MOST_AFTER_PRODUCT
        or any(x.dtype != dtype or x.name in elementary.FUSED for x in lines)
        or not ir.ignores_nans_bits(lines, [len(lines) - 1], totals[0])
        or not (factors := _factors(product, formula, leaves.pop(totals[0])))
    ):
        return None
    numbers = [*range(2, 2 + totals[0]), 0, *range(2 + totals[0], 2 + len(leaves))]
    lines = tuple(
        x._replace(operands=(numbers[x.operands[0]],)) if x.name == "leaf" else x for x in lines
    )
    shape, spans = (*formula.shape, product.shape[-1]), (*formula.spans, product.spans[-1])
    rest = strided([*leaves, *formula.writes], [*range(len(formula.shape)), None], shape)
    fused = Product(shape, spans, [*factors, *rest], lines)
    old, new = ([loop.longest for loop in x.loops()[-3:]] for x in (product, fused))
    return fused if fused.compiles and old == new else None


def _factors(product: Product, formula: Map, total: Patch) -> list[Patch]:
    """Return the product's factors in the formula's domain, if that is the product's own, or splits
    its columns as a reshape does. The formula reads the product as `total`."""
    *own, terms = product.shape
    shape = formula.shape
    if tuple(own) == shape:
        steps, kept = [(d, 1) for d in range(len(shape))], len(shape)
    elif len(own) == 2 and shape and own == [shape[0], math.prod(shape[1:])]:
        steps, kept = [(0, 1), *((1, n) for n in dense_strides(shape[1:], 1))], 1
    else:
        return []
    # Two sides of a buffer may have one stride, so only their spans would show a transpose.
    if formula.spans[:kept] != product.spans[:kept]:
        return []

    def moved(patch: Patch) -> Patch:
        strides = (*(patch.strides[d] * n for d, n in steps), patch.strides[-1])
        return patch._replace(box=tuple((0, n) for n in (*shape, terms)), strides=strides)

    a, b, out = (moved(patch) for (patch,) in product.operands)
    sides = zip(shape, out.strides, total.strides)
    is_same = out.offset == total.offset and all(n == 1 or x == y for n, x, y in sides)
    return [a, b] if is_same else []


def _untidied(formula: Map, readers: Mapping[int, list[Call]], private: Collection[int]) -> Map:
    """Return the formula, with NaNs left as they are in the buffers whose readers are blind."""
    results = dict(zip(formula.writes, formula.results))
    for out, number in results.items():
        (name, dtype, operands), block = formula.lines[number], out.block.number
        if name == "tidy" and block in private:
            are_blind = (_is_blind(x, block, dtype) for x in readers.get(block, ()))
            results[out] = operands[0] if all(are_blind) else number
    return formula if tuple(results.values()) == formula.results else _only(formula, results)


def _is_blind(reader: Call, block: int, dtype: str) -> bool:
    """Whether a reader gives the same bits whichever NaNs a block holds."""
    if not isinstance(reader, Map | Product | Reduction):
        return False
    results = reader.results if isinstance(reader, Map) else [len(reader.lines) - 1]
    return all(
        reader.dtypes[k].char == dtype
        and ((type(reader) is Product and k < 2) or ir.ignores_nans_bits(reader.lines, results, k))
        for k, patches in enumerate(reader.operands)
        if any(x.block.number == block for x in patches)
    )


def _only(formula: Map, results: Mapping[Patch, int]) -> Map:
    lines, numbers, places = ir.pruned(formula.lines, list(results.values()))
    operands = [*(formula.operands[k] for k in places), *([x] for x in results)]
    return Map(lines, numbers, formula.shape, formula.spans, operands)


def _readers(calls: list[Call]) -> dict[int, list[Call]]:
    readers: dict[int, list[Call]] = {}
    for call in calls:
        for block in _read(call):
            readers.setdefault(block, []).append(call)
    return readers


def _read(call: Call) -> set[int]:
    return {read.patch.block.number for read in call.reads}


def _written(calls: list[Call]) -> set[int]:
    return {patch.block.number for call in calls for patch in call.writes}
