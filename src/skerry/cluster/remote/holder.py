"""Keeping an allocation for a driver, and giving it back when the driver dies or lets go."""

import contextlib
import errno
import math
import os
from collections.abc import Callable
from typing import Protocol, runtime_checkable

from skerry.cluster.helpers import Helper, link_to_starter
from skerry.cluster.launcher import FalseStart
from skerry.cluster.remote.protocol import (
    Ended,
    Granted,
    Renew,
    Renewed,
    Request,
    Starting,
    Waiting,
)
from skerry.net.channel import Channel
from skerry.system import watchdog
from skerry.system.linux import is_readable
from skerry.system.threads import in_background
from skerry.system.watchdog import Watchdog

PATIENCE = 20.0  # seconds for a message to be read or written
# Under `uv run`, Ray would otherwise upload the current folder, which for a holder is the root.
WITHOUT_UV = {"RAY_ENABLE_UV_RUN_RUNTIME_ENV": "0"}
CUT_OFF = 120.0  # seconds for which a driver's machine may be out of reach
_ASK_QUEUE = 2.0  # seconds between looks at the queue, once a lease has run out
_RESETS = errno.ECONNRESET, errno.ECONNABORTED  # A driver that hangs up causes neither.
_SOON = 0.03  # seconds between looks at an allocation that has not started


class Allocation(Protocol):
    def poll(self) -> Waiting | Granted | Ended:
        """Its state now. This is called often, and must not wait for long."""

    def confirm(self, renewal: Renew) -> None:
        """Called before each renewal is answered, to look into any trouble that it reports."""

    def time_left(self) -> float:
        """Seconds until the engine ends it."""

    def is_wanted(self) -> bool:
        """Whether an idle mesh should give it back."""

    def idle_cores(self, lacking: int) -> dict[str, tuple[int, int]]:
        """Return the cores and memory that a new allocation could have beyond this one's, by
        machine. The answer may be a few seconds old."""

    def release(self) -> None: ...


@runtime_checkable
class Adoptable(Protocol):
    def disown(self) -> None:
        """Leave its workers to the next holder, so that `release` does not end them."""


def hold(driver: Channel, request: Request, allocate: Callable[[Request], Allocation]) -> None:
    """Serve one driver until it closes its link."""
    with driver.sock, contextlib.suppress(OSError):
        with contextlib.ExitStack() as stack:
            allocation = None
            try:
                allocation = allocate(request)
                stack.callback(allocation.release)
                ended = _follow(driver, allocation, request.patience)
            except OSError as error:
                if error.errno in _RESETS and isinstance(allocation, Adoptable):
                    allocation.disown()  # If the driver is dead, they end by themselves.
                raise
            except ValueError as error:
                ended = Ended(str(error), lasting=True)
            except Exception as error:  # Ray raises many kinds.
                ended = Ended(f"the process that holds its machines failed: {error!r}")
            driver.put(ended, PATIENCE)
        # The driver may be suspended. If we hung up first, it could lose these last words.
        reach = Watchdog(CUT_OFF)
        while not reach.expired(alive=not watchdog.is_unanswered(driver.sock)):
            if is_readable(driver.sock, reach.remaining()):
                driver.receive(Renew)


def _follow(driver: Channel, allocation: Allocation, patience: float) -> Ended:
    """A holder speaks only of changes and in reply, so a suspended driver's buffers never fill."""
    told: Waiting | Granted | None = None
    lease, reach = Watchdog(math.inf), Watchdog(CUT_OFF)
    watchdog.keep_alive(driver.sock, on=True)
    while True:
        renewals = driver.receive(Renew)
        if renewals:
            lease = Watchdog(renewals[-1].lease)
            allocation.confirm(max(renewals, key=lambda x: (x.leaving, x.diagnose, x.positions)))
        if isinstance(state := allocation.poll(), Ended):
            return state
        if state != told:
            driver.put(told := state, PATIENCE)
        if renewals:
            wanted = renewals[-1].ask_queue and allocation.is_wanted()
            lacking = max(x.lacking for x in renewals) * isinstance(state, Granted)
            idle = allocation.idle_cores(lacking) if lacking else None
            driver.put(Renewed(renewals[-1].number, wanted, allocation.time_left(), idle), PATIENCE)
        watchdog.retry_in_time(driver.sock, patience - 2 * watchdog.TICK)  # The driver's is less.
        if reach.expired(alive=not watchdog.is_unanswered(driver.sock)):
            raise reach.error()
        if lease.expired() and isinstance(state, Granted):
            if allocation.is_wanted():
                return Ended("its machines were given back, as its lease ran out", expired=True)
            lease = Watchdog(_ASK_QUEUE)
        is_readable(driver.sock, lease.remaining() if isinstance(state, Granted) else _SOON)


def start_process(module: str, *arguments: str) -> Channel:
    """Run a holder beside the driver. Its own session keeps Ctrl-C and Ctrl-Z from it."""
    helper = Helper(module, *arguments, start_new_session=True, env=os.environ | WITHOUT_UV)
    try:
        helper.first_word(Starting)  # Its imports may take longer than a holder may be silent.
    except OSError as error:
        raise FalseStart(f"the process that holds the machines did not start: {error}") from None
    finally:
        in_background(helper.wait)
    return helper.channel


def serve_process(allocate: Callable[[Request], Allocation]) -> None:
    """The life of a process that `start_process` began."""
    driver = link_to_starter()
    with contextlib.suppress(OSError):
        driver.put(Starting(), PATIENCE)
        hold(driver, driver.take(Request, math.inf), allocate)
