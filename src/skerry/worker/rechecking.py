"""Calling a user's function a second time on the same real data, to see that it repeats itself.

That is done within one read, and also from one read to the next, which shows up a function that
depends on a file or on the clock.
"""

import contextlib
import functools
import hashlib
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from skerry.plan.kernel import TileFunction
from skerry.plan.steps import Recheck
from skerry.units import MiB
from skerry.worker import agreement, files_read

Blocks = Sequence[np.ndarray]
Place = tuple[int, ...]

_MOST_LINES = 2**10  # of a block whose lines have digests of their own
MOST_DIGESTS = 2**13
_MOST_WITNESSED = 4 * MiB
_is_recording = False
# By an application of a function and the digest of some operands: the digest of their results.
_digests: OrderedDict[tuple[bytes, bytes], bytes] = OrderedDict()
_lines: OrderedDict[tuple[bytes, bytes], bytes] = OrderedDict()  # the same, for single lines
# Those of lines that have asked a server, or the like. They are kept from any block.
_asking_lines: OrderedDict[tuple[bytes, bytes], bytes] = OrderedDict()
# By an application: the first operands that it was given. A later read may cut its blocks in
# another way, and so meet none of those digests, but it can try these again.
_witnesses: OrderedDict[bytes, tuple[Blocks, bytes]] = OrderedDict()


@contextlib.contextmanager
def recording() -> Iterator[None]:
    """For blocks whose results are not kept, so that a later read may compute them again."""
    global _is_recording
    _is_recording = True
    try:
        yield
    finally:
        _is_recording = False


def check_witness(application: bytes, function: Callable[[Blocks], Blocks]) -> None:
    files_read.require_unchanged(application)
    if application in _witnesses:
        blocks, results = _witnesses[application]
        again = functools.partial(_on_copies, function, blocks)
        with files_read.watching(application, again):
            check_same(results, _digest(again()))


def _on_copies(function: Callable[[Blocks], Blocks], blocks: Blocks) -> Blocks:
    return function([block.copy() for block in blocks])


def remembered(application: bytes, function: Callable[[Blocks], Blocks], blocks: Blocks) -> Any:
    """Call `function`, which may write to `blocks`, and compare with any earlier such call."""
    if not (_is_recording or files_read.is_watched(application)):
        return function(blocks)
    with files_read.watching(application, functools.partial(_on_copies, function, blocks)):
        return _recorded(application, function, blocks) if _is_recording else function(blocks)


def _recorded(application: bytes, function: Callable[[Blocks], Blocks], blocks: Blocks) -> Any:
    key = application, _digest(blocks)
    is_witness = application not in _witnesses and _nbytes(blocks) <= _MOST_WITNESSED
    copies = [block.copy() for block in blocks] if is_witness else []
    digest = _digest(results := function(blocks))
    check_same(_digests.setdefault(key, digest), digest)
    agreement.note_block(*key, digest)
    if len(_digests) > MOST_DIGESTS:
        _digests.popitem(last=False)
    if is_witness:
        _witnesses[application] = copies, digest
        while sum(_nbytes(kept) for kept, _ in _witnesses.values()) > _MOST_WITNESSED:
            _witnesses.popitem(last=False)
    return results


def check_lines(
    application: bytes,
    places: tuple[int, ...],
    asking: Sequence[Place],
    lines: Blocks,
    outs: Blocks,
) -> None:
    """For a function that is called for each line. A line is the same however blocks are cut.
    Those at the places `asking` have consulted something that may change unseen."""
    is_small = _is_recording and math.prod(places) <= _MOST_LINES
    tables = (_lines, np.ndindex(places) if is_small else ()), (_asking_lines, asking)
    for known, chosen in tables if files_read.is_watched(application) or _is_recording else ():
        for place in chosen:
            key = application, _digest([x[place] for x in lines])
            digest = _digest([x[place] for x in outs])
            check_same(known.setdefault(key, digest), digest)
            if len(known) > MOST_DIGESTS:
                known.popitem(last=False)


def _nbytes(blocks: Blocks) -> int:
    return sum(block.nbytes + 256 for block in blocks)  # with the array's own header


def _digest(blocks: Blocks) -> bytes:
    digest = hashlib.sha256(repr([np.shape(block) for block in blocks]).encode())
    for block in blocks:
        digest.update(np.ravel(block).view(np.uint8).data)
    return digest.digest()[:16]


def check_same(first: Any, second: Any) -> None:
    if np.asarray(first).tobytes() != np.asarray(second).tobytes():
        raise RuntimeError(
            "a function gave two different results for the same data. Only a part of its result is "
            "being computed, or none of it is being kept, so another read could differ from this "
            "one. Make the function deterministic and leave what it reads as it is, or "
            "call persist() on its result before any read"
        )


def checked(function: TileFunction, recheck: Recheck) -> TileFunction:
    """Some tiles means numbers 1, 2, 4, 8 and so on. One whose elements are all alike, as they are
    under a mask of land, shows little, so the next is checked too."""
    passed, due = 0, 0

    def run(bounds: Sequence[int], blocks: list[Any], out: np.ndarray) -> None:
        nonlocal passed, due
        is_due, passed = passed >= due, passed + 1
        if not is_due:
            return function(bounds, blocks, out)
        with recording():
            function(bounds, list(blocks), first := np.empty_like(out))  # `out` may be an operand
        function(bounds, blocks, out)
        due = 2 * passed - 1 if recheck is Recheck.SOME and _varies(first) else due
        return check_same(first, out)

    return run


def _varies(block: np.ndarray) -> bool:
    return block.size == 1 or block.tobytes() != block.flat[:1].tobytes() * block.size
