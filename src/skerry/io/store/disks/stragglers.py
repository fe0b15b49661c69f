"""Going on without the disks that are much slower to answer than the rest."""

import time
from collections.abc import Callable
from typing import Any

from skerry.system.threads import attended, in_background

HURRIED = 0.1  # seconds for which a small save or a load lingers
LAG = 4.0  # seconds for which one voter may hold up all the writes of such a save together
USUAL_LAG = 0.5  # of each write, which is not counted
_SLOWEST_PACE = 1.0  # seconds that the others' own slowness may add to a straggler's time


class StragglerCutoff:
    """One round of one method. Once `is_enough` is content with the answers, the other calls are
    left behind when none has come for `linger` seconds, or for as long as those answers took."""

    def __init__(self, linger: float, is_enough: Callable[[dict[str, Any]], bool]) -> None:
        self._linger, self._is_enough = linger, is_enough
        self._answers: dict[str, Any] = {}
        self.left = set[str]()  # behind
        self.lag = 0.0  # seconds spent on answers that were not needed
        self._began = self._last = time.monotonic()

    def wait_for(self, disk: str, call: Callable[[], Any]) -> Any:
        """Its result, or `TimeoutError` if it is left behind."""
        began = time.monotonic()

        def poll() -> None:
            allowed = max(self._linger, min(self._last - self._began, _SLOWEST_PACE))
            is_late = time.monotonic() - max(began, self._last) > allowed
            if is_late and self._is_enough(self._answers.copy()):
                self.left.add(disk)
                raise TimeoutError("it does not answer")

        answer = attended(call, poll, self._linger / 4, in_background)
        lag = time.monotonic() - self._last - USUAL_LAG
        if lag > 0 and self._is_enough(self._answers.copy()):
            self.lag += lag
        self._answers[disk], self._last = answer, time.monotonic()
        return answer
