"""The threads on which a save computes and sends its chunks."""

import sys

import numpy as np
import pytest

from skerry.system.threads import in_parallel


def test_calls_keep_the_callers_settings_for_floating_point_errors():
    with np.errstate(all="ignore"):
        assert in_parallel(lambda _: np.geterr(), range(3)) == [np.geterr()] * 3


def test_what_is_no_exception_is_raised_too():
    with pytest.raises(SystemExit):
        in_parallel(sys.exit, [1])
