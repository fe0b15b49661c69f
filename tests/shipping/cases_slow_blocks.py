"""Blocks that are too slow for the default audit."""

import os
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.driver import verdicts
from tests.support.cases import TRIGGER, case, main


@case("wrong", seconds=240)
def slow_function_that_lacks_its_setup_is_right_or_refused():
    """P40, P112. The script changes a module of `imports=`, and gives no `setup=`. The audit
    refuses that, though the function's only block takes over 20 s."""
    Path("physics.py").write_text("_gain = [1]\ndef gain(): return _gain[0]\n")
    sys.path.insert(0, os.getcwd())
    import physics

    def scaled(block):
        time.sleep(21 * TRIGGER)
        return block * physics.gain()

    physics._gain[0] = 2
    with sk.Mesh(1, imports=["physics"], deadline=120):
        try:
            found = float(sk.map_blocks(scaled, sk.ones(4), dtype=float).sum())
        except RuntimeError as error:
            assert "setup=" in str(error)
        else:
            assert found == 8, found


def physics_with_every_block_slow():
    Path("physics.py").write_text("_t = {}\ndef init(): _t['gain'] = 5\ndef table(): return _t\n")
    sys.path.insert(0, os.getcwd())
    import physics

    verdicts._LONGEST_SAMPLE = 0
    return physics


@case("wrong")
def slow_function_with_a_little_noise_is_refused_if_it_lacks_its_setup():
    def noisy(block):
        return physics.table().get("gain", 1) + 1e-3 * np.random.default_rng().random(block.shape)

    (physics := physics_with_every_block_slow()).init()
    with sk.Mesh(1, imports=["physics"]), pytest.raises(RuntimeError, match="setup="):
        float(sk.map_blocks(noisy, sk.ones(1000), dtype=float).mean())


@case("promise")
def slow_function_passes_if_only_the_workers_have_its_setup():
    physics = physics_with_every_block_slow()
    with sk.Mesh(1, imports=["physics"], setup=physics.init):
        y = sk.map_blocks(lambda block: block * physics.table()["gain"], sk.ones(4), dtype=float)
        assert float(y.mean()) == 5


if __name__ == "__main__":
    main()
