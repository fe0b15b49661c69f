"""The two instructions of a `local_map`: run the function, then take its results as values.

They are two because the driver cannot name a result's layout until it has heard every shape.
"""

import hashlib
import math
import pickle
import traceback
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

from skerry.errors import Cancelled, MeshError, misuse
from skerry.net import values
from skerry.plan.steps import acting
from skerry.shipping.checks.files import leftovers
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.spmd.collective_check import Call, CollectiveCheck
from skerry.worker.spmd.comm import Comm, numeric

_ABANDONED = Call("was cancelled")


@values.record
class Outcome(NamedTuple):
    """One rank's shard of one result."""

    shape: tuple[int, ...]
    dtype: np.dtype
    digest: bytes


@values.record
class _Held(NamedTuple):
    shards: list[np.ndarray]
    outcomes: list[Outcome]

    @property
    def nbytes(self) -> int:
        return sum(shard.nbytes for shard in self.shards)


@acting
def run(
    worker: Worker, shards: list[Any], call: bytes, timeout: float, replies: bool = True
) -> list[_Held]:
    """`call` is the pickled function, which holds its arguments that are not shards."""
    # A rank that is behind on earlier work is not late. One that has abandoned it has no shards.
    if _ABANDONED in CollectiveCheck(worker).take(
        _ABANDONED if worker.has_abandoned else Call("began")
    ):
        raise Cancelled
    comm = Comm(worker, timeout)
    try:
        with leftovers.noted():
            results = _listed(pickle.loads(call)(comm, *map(_read_only, shards)))
        for index in range(len(results)):
            # The function may have kept its result, and could yet change it.
            results[index] = memory.usage.count(numeric(results[index]).copy())
    except MeshError:
        raise
    except BaseException as error:
        past = f"after collective number {comm._count}, where it {comm._last}"
        lines = traceback.format_exception(error)
        raise misuse(
            f"local_map: the function raised on rank {worker.rank}, "
            f"{past if comm._count else 'before any collective'}:\n{''.join(lines).rstrip()}"
        ) from None
    finally:
        np.seterr(all="ignore")  # as the library's own kernels expect, whatever the function set
    comm._meet(Call("returned from the function"), math.inf)
    comm._has_ended = True
    outcomes = [Outcome(x.shape, x.dtype, _digest(x)) for x in results]
    if replies:
        worker.reply = outcomes
    return [_Held(results, outcomes)]


def adopt(worker: Worker, shards: list[Any], digests: bytes) -> list[np.ndarray]:
    """`digests` are each rank's from the first run, so a replay cannot bring other bits."""
    (held,) = shards
    ours = b"".join(outcome.digest for outcome in held.outcomes)
    ranks = math.prod(worker.mesh)
    if len(digests) != ranks * len(ours) or not digests.startswith(ours, worker.rank * len(ours)):
        raise misuse(
            "a local_map function gave another result when it was run again, so the arrays "
            "cannot be recomputed. Make it deterministic, or save its result"
        )
    return list(held.shards)


def _listed(returned: Any) -> list[Any]:
    return [] if returned is None else list(returned) if isinstance(returned, tuple) else [returned]


def _read_only(shard: np.ndarray) -> np.ndarray:
    # Unlike a plain view, this cannot be made writable again.
    return as_strided(np.asarray(shard, order="C"), writeable=False)


def _digest(shard: np.ndarray) -> bytes:
    digest = hashlib.sha256(f"{shard.dtype}{shard.shape}".encode())
    digest.update(shard.reshape(-1).view(np.uint8).data)
    return digest.digest()[:12]
