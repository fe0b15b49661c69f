"""Every pass in turn. A batch that has been seen before gets the same schedule at once."""

from skerry.driver.passes import cones, fusion, goals, halos, memory, selections, terms

MOST_CALLS = 16_384  # in the batches that are remembered, which bounds the driver's memory

known: dict[terms.Batch, memory.Schedule] = {}  # the most recently used is last


def schedule(batch: terms.Batch) -> memory.Schedule:
    found = known.pop(batch, None)
    if found is None:
        found = _planned(batch)
        excess = sum(len(own.calls) + 1 for own in [*known, batch]) - MOST_CALLS
        for oldest in list(known):
            if excess > 0:
                excess -= len(oldest.calls) + 1
                known.pop(oldest, None)
    known[batch] = found
    return found


def _planned(batch: terms.Batch) -> memory.Schedule:
    calls = terms.build(batch)
    selections.push_down(calls, batch.policy)
    roots = goals.choose(batch, calls)
    graph = terms.in_order(roots)
    if batch.fuse:
        halos.deepen(graph, batch.policy)
        graph = terms.in_order(roots)
    cut = cones.cut(graph, batch)
    return memory.arrange(batch, calls, fusion.fuse(graph, cut, batch), cut)
