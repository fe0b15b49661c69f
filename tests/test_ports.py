"""Tests that run at once must never be given the same port."""

import subprocess
import sys
from pathlib import Path

from tests.support.ports import free_ports


def test_ports_that_nothing_has_bound_yet_are_given_to_no_other_process():
    first, code = free_ports(400), "from tests.support.ports import *; print(free_ports(1))"
    other = subprocess.check_output([sys.executable, "-c", code], cwd=Path(__file__).parents[1])
    assert int(other) not in range(first, first + 400)
