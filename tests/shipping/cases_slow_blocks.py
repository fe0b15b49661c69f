"""Blocks that are too slow for the default audit."""

import os
import sys
import time
from pathlib import Path

import skerry as sk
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


if __name__ == "__main__":
    main()
