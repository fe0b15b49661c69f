"""The job fused by hand with Numba. A whole run comes first, untimed, and compiles it."""

import numpy as np
from common import by_hand, check, inputs, timed

DEFAULTS = {}


def main(args):
    state = {name: np.array(value) for name, value in inputs(args.size, args.cycles).items()}
    by_hand(state)
    with timed():
        results = by_hand(state)
    check(results, args)
