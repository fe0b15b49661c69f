"""Which of the machines that were granted get which ranks. No choice here changes a bit.

A *seat* is a place in the order of machines, and so a run of ranks.
"""

import mmap
import time
from collections import deque
from collections.abc import Callable, Sequence
from statistics import median_high

import numpy as np

from skerry.cluster.remote.protocol import Offer

# Times the median machine's seconds. Healthy virtual machines reach 1.7 by chance, and one that is
# left out for nothing may have chunks that must then cross the network.
SLOW = 2.0
_FEWEST = 5  # machines, for their median to mean something
_TIMED = 0.15  # seconds: many of the scheduler's turns, so that a shared core shows


def measure_speed() -> float:
    """Turns a second of one fixed piece of arithmetic."""
    # Whole pages, since the speed would otherwise depend on how the arrays happen to be aligned.
    x, out = np.frombuffer(mmap.mmap(-1, 2**19)).reshape(2, -1)
    x[:], turns, began = 1.5, 0, time.perf_counter()
    while (elapsed := time.perf_counter() - began) < _TIMED or not turns:
        np.add(np.multiply(x, x, out=out), x, out=out)
        turns += 1
    return turns / elapsed


def too_slow(offers: Sequence[Offer], most: int) -> list[Offer]:
    """Up to `most` machines that the others would wait for, the slowest first."""
    if len(offers) < _FEWEST:
        return []
    usual = median_high(offer.speed for offer in offers)
    slowest = sorted(offers, key=lambda offer: offer.speed)[:most]
    return [offer for offer in slowest if SLOW * offer.speed < usual]


def seated(
    seats: Sequence[Offer], machines: Sequence[Offer], is_home: Callable[[int, Offer], bool]
) -> list[Offer]:
    """Fill the seats from `machines`, so that as many as possible have their chunks at home.

    A chunk has two homes, so a machine that is left out can often be made up for by a chain of
    others that each move along. That is a largest bipartite matching, by augmenting paths. Other
    seats keep their machines if they can. If the machines do not suffice, nothing changes.
    """

    def suits(seat: int, offer: Offer) -> bool:
        return offer.cores == seats[seat].cores and offer.memory >= 0.95 * seats[seat].memory

    homes = [[x for x in machines if is_home(k, x) and suits(k, x)] for k in range(len(seats))]
    taken = {x.id: k for k, x in enumerate(seats) if x in homes[k]}
    for seat in sorted(set(range(len(seats))) - set(taken.values())):
        _augment(seat, homes, taken)
    by_id = {offer.id: offer for offer in machines}
    chosen = {seat: by_id[key] for key, seat in taken.items()}
    free = {key: offer for key, offer in by_id.items() if key not in taken}
    for seat, offer in enumerate(seats):
        if seat not in chosen and offer.id in free:
            chosen[seat] = free.pop(offer.id)
    for seat in sorted(set(range(len(seats))) - chosen.keys()):
        if not (candidates := [offer for offer in free.values() if suits(seat, offer)]):
            return list(seats)
        chosen[seat] = free.pop(max(candidates, key=lambda offer: offer.speed).id)
    return [chosen[seat] for seat in range(len(seats))]


def _augment(first: int, homes: list[list[Offer]], taken: dict[str, int]) -> None:
    """Give a seat one of its homes, if those that have them can move to others of their own."""
    queue, wanted_by = deque([first]), dict[str, int]()
    held = {seat: key for key, seat in taken.items()}
    while queue:
        seat = queue.popleft()
        for offer in homes[seat]:
            if offer.id in wanted_by:
                continue
            wanted_by[offer.id] = seat
            if offer.id in taken:
                queue.append(taken[offer.id])
                continue
            key: str | None = offer.id
            while key is not None:
                taken[key] = wanted_by[key]
                key = held.get(wanted_by[key])
            return
