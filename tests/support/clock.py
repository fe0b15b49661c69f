"""A clock that moves only when it is told to, for every deadline in this process."""

from skerry.system import watchdog


class FakeClock:
    def __init__(self, monkeypatch):
        self._time = 0.0
        monkeypatch.setattr(watchdog, "now", self.now)

    def now(self):
        return self._time

    def advance(self, seconds):
        self._time += seconds
