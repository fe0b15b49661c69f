"""Which of the machines that were granted get which ranks. No choice here changes a bit.

A *position* is a place in the order of machines, and so a run of ranks.
"""

import contextlib
import mmap
import time
from collections import deque
from collections.abc import Callable, Sequence
from statistics import fmean, geometric_mean, median_high

import numpy as np

from skerry.cluster.remote.protocol import Offer
from skerry.system.threads import in_parallel
from skerry.units import KiB, MiB

# Times the median machine's seconds. Healthy virtual machines reach 1.7 by chance. One that has
# chunks must be slower still, or their crossing the network would cost more than it does.
_DOUBTFUL, SLOW, _SLOW_WITH_CHUNKS = 1.2, 2.0, 3.0
_FEWEST = 5  # machines, for their median to mean something
_TIMED = 0.07  # seconds: many of the scheduler's turns, so that a shared core shows
_SIZES = 256 * KiB, 32 * MiB  # within a core's cache, and beyond it


def measure_speed(cores: int, seconds: float = _TIMED) -> float:
    """Bytes a second that a core updates: the geometric mean for its cache and for its memory."""

    def rate(nbytes: int) -> float:
        # Whole pages, since the speed would otherwise depend on how the array is aligned.
        pages = mmap.mmap(-1, nbytes, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):
            pages.madvise(mmap.MADV_HUGEPAGE)
        (x := np.frombuffer(pages)).fill(1)
        turns, began = 0, time.perf_counter()
        while (elapsed := time.perf_counter() - began) < seconds or not turns:
            x += 1
            turns += 1
        return turns * nbytes / elapsed

    return geometric_mean(fmean(in_parallel(rate, [size] * (1 + (cores > 1)))) for size in _SIZES)


def too_slow(offers: Sequence[Offer], spares: int, have_chunks: bool = True) -> list[Offer]:
    """The machines to leave spare as the others would wait for them, the slowest first.

    If none is known to have chunks, a doubt is enough. But one spare must be fit for a replacement.
    """
    if len(offers) < _FEWEST:
        return []
    usual = median_high(offer.speed for offer in offers)
    slowest = sorted(offers, key=lambda offer: offer.speed)[:spares]
    if have_chunks:
        return [x for x in slowest if _SLOW_WITH_CHUNKS * x.speed <= usual]
    doubted = [x for x in slowest[:-1] if _DOUBTFUL * x.speed < usual]
    return max(doubted, [x for x in slowest if SLOW * x.speed < usual], key=len)


def assigned(
    positions: Sequence[Offer], machines: Sequence[Offer], is_home: Callable[[int, Offer], bool]
) -> list[Offer]:
    """Fill the positions from `machines`, so that as many as possible have their chunks at home.

    A chunk has two homes, so a machine that is left out can often be made up for by a chain of
    others that each move along. That is a largest bipartite matching, by augmenting paths. Other
    positions keep their machines if they can. If the machines do not suffice, nothing changes.
    """

    def suits(position: int, offer: Offer) -> bool:
        return (
            offer.cores == positions[position].cores
            and offer.memory >= 0.95 * positions[position].memory
        )

    homes = [[x for x in machines if is_home(k, x) and suits(k, x)] for k in range(len(positions))]
    taken = {x.id: k for k, x in enumerate(positions) if x in homes[k]}
    for position in sorted(set(range(len(positions))) - set(taken.values())):
        _augment(position, homes, taken)
    by_id = {offer.id: offer for offer in machines}
    chosen = {position: by_id[key] for key, position in taken.items()}
    free = {key: offer for key, offer in by_id.items() if key not in taken}
    for position, offer in enumerate(positions):
        if position not in chosen and offer.id in free:
            chosen[position] = free.pop(offer.id)
    for position in sorted(set(range(len(positions))) - chosen.keys()):
        if not (candidates := [offer for offer in free.values() if suits(position, offer)]):
            return list(positions)
        chosen[position] = free.pop(max(candidates, key=lambda offer: offer.speed).id)
    return [chosen[position] for position in range(len(positions))]


def _augment(first: int, homes: list[list[Offer]], taken: dict[str, int]) -> None:
    """Give a position one of its homes, if those that have them can move to others of their own."""
    queue, wanted_by = deque([first]), dict[str, int]()
    held = {position: key for key, position in taken.items()}
    while queue:
        position = queue.popleft()
        for offer in homes[position]:
            if offer.id in wanted_by:
                continue
            wanted_by[offer.id] = position
            if offer.id in taken:
                queue.append(taken[offer.id])
                continue
            key: str | None = offer.id
            while key is not None:
                taken[key] = wanted_by[key]
                key = held.get(wanted_by[key])
            return
