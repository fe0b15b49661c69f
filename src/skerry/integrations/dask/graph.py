"""A delayed write's place in a graph of Dask's. Only a script that has Dask may import this.

As a task, the write would run on a thread of Dask's, go on after a signal had ended `compute()`,
and land later. But the local schedulers ask for a graph's data on the thread that computes.
"""

import sys
from typing import Any

import dask
from dask.delayed import Delayed
from dask.task_spec import DataNode


class _WriteNode(DataNode):
    """Its value is a `DelayedWrite`, which it makes when it is asked for that."""

    def __call__(self, values: Any = ()) -> None:
        graph = sys._getframe(1).f_locals.get("dsk", {})
        self.value.make_among(x.value for x in graph.values() if isinstance(x, _WriteNode))


def delayed(write: Any) -> Any:
    """Two tasks depend on the node, as Dask could fuse it with a single one."""
    key = write.key
    node = Delayed(key, {key: _WriteNode(key, write)})  # type: ignore[no-untyped-call]
    return dask.delayed(_finish, "store", pure=False)(node, dask.delayed(type, pure=False)(node))


def _finish(rest: Any, _: object) -> None:
    """A copy of the node only gives its value. From a `Client`, that reports how the write went."""
    if rest is not None:
        rest()
