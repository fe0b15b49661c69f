"""People who share machines, and a network that cannot be trusted."""

from tests.support.lab import Lab, run_in_lab


def a_save_comes_back():
    assert Lab().has_thesis()


def test_the_lab():
    run_in_lab(a_save_comes_back)
