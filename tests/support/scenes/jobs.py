"""Jobs that are harmed and run again, for the cases on recovery."""

import os
import time
from pathlib import Path

from tests.support.stores import begun


def store():
    return begun(f"file://{os.path.abspath('store')}")


def busy_for(seconds):
    def busy(block):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            pass
        return block

    return busy


def by_the_table(block):
    return block * float(Path("table.txt").read_text())
