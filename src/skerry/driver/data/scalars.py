"""Reading the replicated scalars that the workers hold already, many for one round trip.

A script often makes a list of them, and then reads each. Values never change, so the driver can
keep those that it was not asked for, and their reads then wake no worker.
"""

import itertools

import numpy as np

from skerry.driver.program.graph import Value
from skerry.plan.instructions import DeferredError
from skerry.worker.shards import FIRST_COPIES

_MOST_AT_ONCE = 200


def recall(value: Value) -> np.ndarray | None:
    """None if it must be read in the usual way, which raises any error that it carries."""
    program, node = value.program, value.node
    if program.verdicts.are_awaited or not program.session:  # A verdict may yet spoil it.
        return None
    if node in program.graph.unread_scalars and len(program.graph.unread_scalars) > 1:
        _fetch_with_others(value)
    if node.element is None:
        return None
    return np.frombuffer(node.element, value.dtype).reshape(()).copy()


def _fetch_with_others(value: Value) -> None:
    """Every rank is asked, since an error is known only to the one that met it."""
    program, unread = value.program, value.program.graph.unread_scalars
    program.graph.collect()
    others = itertools.islice((x for x in unread if x.is_array), _MOST_AT_ONCE)
    nodes = dict.fromkeys([value.node, *others])
    values = [Value(program, node) for node in nodes]
    for node in nodes:
        del unread[node]
    copies = tuple([x.layout.replicas for x in values])
    replies, _ = program.ask_with_errors(FIRST_COPIES, values, copies)
    if not any(type(reply) is DeferredError for reply in replies.values()):
        for k, node in enumerate(nodes):
            node.element = replies[0][k]
