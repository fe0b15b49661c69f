"""Which of the machines that were granted get which ranks. No choice here changes a bit.

A *seat* is a place in the order of machines, and so a run of ranks.
"""

import mmap
import time
from collections.abc import Callable, Sequence
from statistics import median_high

import numpy as np

from skerry.cluster.remote.protocol import Offer

# Times the median machine's seconds. Healthy virtual machines reach 1.5 by chance, and one that is
# left out for nothing may have chunks that must then cross the network.
SLOW = 1.75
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
    """Fill each seat from `machines`: with the home of its chunks, or else the machine that it has,
    or else the fastest that is left. If the machines do not suffice, nothing changes."""

    def is_unchanged(seat: int, offer: Offer) -> bool:
        return offer.id == seats[seat].id

    def suits(seat: int, offer: Offer) -> bool:
        return offer.cores == seats[seat].cores and offer.memory >= 0.95 * seats[seat].memory

    free, chosen = sorted(machines, key=lambda offer: -offer.speed), dict[int, Offer]()
    for is_wanted in (is_home, is_unchanged, suits):
        for seat in (k for k in range(len(seats)) if k not in chosen):
            if offer := next((x for x in free if is_wanted(seat, x) and suits(seat, x)), None):
                chosen[seat] = offer
                free.remove(offer)
    return [chosen[k] for k in range(len(seats))] if len(chosen) == len(seats) else list(seats)
