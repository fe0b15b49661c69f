"""A cancellation that arrives at the worst moment leaves no lock held."""

import os
import signal
import time
from types import SimpleNamespace

import pytest

from skerry.errors import Cancelled
from skerry.system.opens import traced
from skerry.worker import interrupts


@pytest.fixture
def cancel():
    """Signals this process, as its agent does a worker whose work has been cancelled."""

    def leave():
        raise Cancelled

    before = signal.getsignal(interrupts.SIGNAL)
    interrupts.listen(SimpleNamespace(is_cancelled=lambda: True, cancellation_point=leave))
    pid = os.getpid()
    yield lambda: os.kill(pid, interrupts.SIGNAL)
    signal.signal(interrupts.SIGNAL, before)
    interrupts._raised.clear()


def test_a_trace_is_left_as_it_waits_and_not_as_it_forks(cancel, monkeypatch):
    children = []

    def fork(really=os.fork):
        signal.raise_signal(interrupts.SIGNAL)
        children.append(really())
        return children[0]

    def in_copy():
        while True:
            cancel()
            time.sleep(0.05)

    monkeypatch.setattr(os, "fork", fork)
    monkeypatch.setattr(interrupts, "would_swallow", lambda _: False)  # as pytest would
    with pytest.raises(Cancelled):
        traced(in_copy, 60)
    assert children and not os.path.exists(f"/proc/{children[0]}")
