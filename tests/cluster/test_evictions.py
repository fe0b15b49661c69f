"""A job that ran out of time is replaced unasked only if its driver slept through the end."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from skerry.cluster.remote import launcher
from skerry.cluster.remote.protocol import Ended, Request


@pytest.mark.parametrize(
    ("asleep", "is_evicted"), [((), False), (range(10, 40), False), (range(70, 100), True)]
)
def test_a_time_limit_evicts_only_a_driver_that_slept_through_it(monkeypatch, asleep, is_evicted):
    now = 0
    monkeypatch.setattr(launcher, "time", SimpleNamespace(monotonic=lambda: now))
    remote = launcher.RemoteLauncher(Mock(), Request("me", 1, 1, b"", {}))
    remote._allocation = allocation = Mock()
    assert not remote.was_evicted()
    for now in range(100):
        if now not in asleep:
            assert not remote.trouble()
    allocation.state = Ended("it ran out of time", timed_out=True)
    assert remote.was_evicted() == is_evicted
