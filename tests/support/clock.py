"""A clock that moves only when it is told to."""

import os
import threading
from pathlib import Path

from skerry.system import watchdog


class FakeClock:
    """For every deadline in this process, or only for the background chores that are named.

    With `FakeClock(monkeypatch, "repair")`, deadlines keep real time, so a real mesh still works.
    `watchdog.Timer` lists the chores. Make it before the mesh or the store whose chores it holds.
    """

    def __init__(self, monkeypatch, *chores):
        self._time, self._sleepers = 0.0, {}  # when each thread is to wake
        if not chores:
            monkeypatch.setattr(watchdog, "now", self.now)
            return

        def now(timer, real=watchdog.Timer.now):
            return self._time if timer.chore in chores else real(timer)

        def wait(timer, *arguments, real=watchdog.Timer.wait):
            return self._wait(*arguments) if timer.chore in chores else real(timer, *arguments)

        monkeypatch.setattr(watchdog.Timer, "now", now)
        monkeypatch.setattr(watchdog.Timer, "wait", wait)

    def now(self):
        return self._time

    def advance(self, seconds):
        self._time += seconds

    def step(self, seconds):
        """Advance once a chore's thread sleeps, and return when each that woke has had its turn."""
        assert watchdog.comes_true(lambda: self._sleepers, 60), "no chore is waiting for its turn"
        threads = list(self._sleepers)
        self.advance(seconds)
        assert watchdog.comes_true(lambda: all(map(self._is_at_rest, threads)), 120)

    def _is_at_rest(self, thread):
        return self._sleepers.get(thread, self._time) > self._time or not thread.is_alive()

    def _wait(self, stopping, seconds):
        until = self._sleepers[threading.current_thread()] = self._time + seconds
        while self._time < until and not stopping.wait(0.005):
            pass
        del self._sleepers[threading.current_thread()]
        return stopping.is_set()


def stop_in_new_processes(*chores):
    """For a case: stop these chores' time in every Python process that it starts from now on.

    They may run as users who cannot read the tests, so they get a copy of this file.
    """
    (folder := Path("stopped-clock").absolute()).mkdir()
    stop = f"import types\nFakeClock(types.SimpleNamespace(setattr=setattr), *{chores})\n"
    (file := folder / "sitecustomize.py").write_text(Path(__file__).read_text() + stop)
    folder.chmod(0o755), file.chmod(0o644)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(folder), os.environ["PYTHONPATH"]])
