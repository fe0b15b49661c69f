"""The one way in which deadlines are kept, and the clock that they read.

A deadline limits silence, and never the length of a job. It counts only the time for which this
process was itself running, so that a driver that was suspended blames nobody when it wakes.
"""

import contextlib
import errno
import fcntl
import functools
import math
import select
import socket
import struct
import sys
import termios
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Literal

TICK = 1.0  # seconds between looks at anything that has a deadline
# A longer gap between two looks means that we were paused, and the rest of it is not counted.
_LONGEST_GAP = 2 * TICK
_TCP_RTO_MAX_MS, _SYN_SENT, _CLOSE_WAIT = 44, 2, 8
_LONGEST_WAIT = 120  # seconds, at which the kernel stops doubling
# Of `tcp_info`: the state of congestion, retransmissions, doublings and microseconds of waiting.
_BACKING_OFF, _RECOVERING = struct.Struct("xBBxB3xI"), 3
# Each link's retransmissions at the last look, or infinity if it has come only halfway back.
_tries_seen = weakref.WeakKeyDictionary[socket.socket, float]()

now = time.monotonic  # A test may put another clock here.


class Timer:
    """The clock as one background chore reads it. A test can stop and step that chore's time alone,
    while every deadline goes on."""

    def __init__(self, chore: Literal["checkpoints", "epochs", "idle", "repair"]) -> None:
        self.chore = chore

    def now(self) -> float:
        return now()

    def wait(self, stopping: threading.Event, seconds: float) -> bool:
        """Sleep until the chore's next turn, and return whether it is to stop instead."""
        return stopping.wait(seconds)


class Ticker:
    """Tells a loop that wakes for many reasons when to look at its watchdogs."""

    def __init__(self) -> None:
        self._last = now()

    def remaining(self) -> float:
        return max(0.0, self._last + TICK - now())

    def tick(self) -> float:
        """The seconds to count, or 0 if a tick is not yet due."""
        present = now()
        if present - self._last < TICK:
            return 0.0
        elapsed, self._last = present - self._last, present
        return min(elapsed, _LONGEST_GAP)


class Watchdog:
    """Expires after `limit` seconds without a sign of life. Look at it at least once a tick.

    Where life shows only once a tick, a silence starts up to a tick before the pause that caused
    it. `slack` is added to the limit, so that no shorter pause is blamed. A caller that blocks
    between looks says for how long it may, as `blocking`, or that time would pass for a pause.
    """

    def __init__(self, limit: float, slack: float = 0.0, blocking: float = 0.0) -> None:
        self.limit, self.slack, self._longest_gap = limit, slack, _LONGEST_GAP + blocking
        self.feed()

    def feed(self) -> None:
        """There has just been a sign of life."""
        self.silence, self._looked = 0.0, now()

    def expired(self, alive: bool = False) -> bool:
        """Count the time since the last look as silence, unless `alive`."""
        present = now()
        elapsed = min(present - self._looked, self._longest_gap)
        self.silence = 0.0 if alive else self.silence + elapsed
        self._looked = present
        return self.silence >= self.limit + self.slack

    def remaining(self) -> float:
        """Seconds until the next look is due."""
        return max(0.0, min(TICK, self.limit + self.slack - self.silence))

    def wait(self, file: socket.socket | int, events: int = select.POLLIN) -> None:
        """Block until the file is ready, which is a sign of life, or raise `TimeoutError`.

        So is it when a peer takes in more of what was sent. On a full link the kernel's buffer can
        take far longer to drain than the limit is, and the peer cannot answer before then.
        """
        poller, unsent = select.poll(), 0
        poller.register(file, events)
        while not poller.poll(1000 * self.remaining()):
            before, unsent = unsent, _unacknowledged(file)
            if self.expired(alive=unsent < before):
                raise self.error()
        self.feed()

    def error(self) -> TimeoutError:
        return TimeoutError(f"no answer for {self.limit:g} s")


def _unacknowledged(file: socket.socket | int) -> int:
    """The bytes that a TCP socket has been given, and that its peer does not have yet."""
    with contextlib.suppress(OSError, ValueError):  # It has been closed.
        if isinstance(file, socket.socket) and file.family != socket.AF_UNIX:
            return int.from_bytes(fcntl.ioctl(file, termios.TIOCOUTQ, bytes(4)), sys.byteorder)
    return 0


def attempts(limit: float, pause: float) -> Iterator[None]:
    """One turn at once, and another after each `pause` until a `Watchdog` of `limit` expires."""
    watchdog = Watchdog(limit)
    yield
    while not watchdog.expired():
        time.sleep(pause)
        yield


def comes_true(condition: Callable[[], object], within: float, pause: float = 0.005) -> bool:
    return any(condition() for _ in attempts(within, pause))


# A busy peer is as silent as one that is cut off, but its kernel still answers. So we ask ours.


def keep_alive(sock: socket.socket, on: bool) -> None:
    """Have the kernel test an idle link every second. Giving up is left to us."""
    if sock.family != socket.AF_UNIX:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 127)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, on)


def retry_often(sock: socket.socket) -> None:
    """Stop retransmissions from backing off, so that a cut which heals is soon seen to have."""
    with contextlib.suppress(OSError):  # before Linux 6.15
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 2000)
        # The kernel counts tries, so it would now give up in 15 to 30 s, whatever our deadline.
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 127)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 2**31 - 1)


@functools.cache
def backs_off() -> bool:
    """Whether this kernel is too old for `retry_often`."""
    with socket.socket() as sock, contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 2000)
        return False
    return True


def retry_in_time(sock: socket.socket, deadline: float) -> None:
    """Have an older kernel try a silent link once more just before the deadline. Call it each tick.

    The kernel doubles its wait after each try, but never waits past `TCP_USER_TIMEOUT`. It would
    give the link up then, so that is set only until the last ordinary try has begun its wait.
    It counts from the first loss that it has not made good, so a link that has fallen silent again
    before then is left alone.
    """
    with contextlib.suppress(OSError):  # It has been closed.
        if sock.family == socket.AF_UNIX or not backs_off():
            return
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BACKING_OFF.size)
        state, tries, doublings, microseconds = _BACKING_OFF.unpack(info)
        has_answered = state >= _RECOVERING and tries < max(1, _tries_seen.get(sock, 0))
        _tries_seen[sock] = math.inf if has_answered else tries
        wait, latest = microseconds / 1e6, deadline - TICK
        # In seconds from the first loss. The first few waits of a call may all be of one length.
        next_try = 2 * wait + (tries - doublings - 1) * wait / 2**doublings
        is_doubling = tries >= doublings > 1 and wait < _LONGEST_WAIT
        is_last = is_doubling and next_try + _LONGEST_GAP < latest < next_try + 2 * wait
        timeout = int(1000 * latest) if is_last and not has_answered else 0
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout)


def is_unanswered(sock: socket.socket) -> bool:
    """Whether the peer's kernel owes an answer to a call, a retransmission or a probe."""
    if sock.family == socket.AF_UNIX:
        return False
    state, _, retransmits, probes = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
    return bool(state == _SYN_SENT or retransmits or probes)


class Probe:
    """A connection that carries nothing, to learn whether a machine can still be reached."""

    _error: int
    _was_calling: bool  # at the last look, or since

    def __init__(self, address: tuple[str, int]) -> None:
        self._address, self._was_answered = address, True
        self._connect()

    def retry_in_time(self, deadline: float) -> None:
        retry_in_time(self._sock, deadline)

    def is_answered(self) -> bool:
        error = self._error or self._sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        answered = error in (0, errno.ECONNREFUSED, errno.ECONNRESET)
        answered = answered and not is_unanswered(self._sock)
        # A listener drops a silent caller in time. That shows only that it can reach us,
        # unless it has also answered our call since the last look.
        (state,) = self._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
        if state != _CLOSE_WAIT or self._was_calling:
            self._was_answered = answered
        self._was_calling = state == _SYN_SENT
        if error or state == _CLOSE_WAIT:
            self._sock.close()
            self._connect()
        return self._was_answered

    def _connect(self) -> None:
        self._sock, self._was_calling = socket.socket(), True
        self._sock.setblocking(False)
        retry_often(self._sock)
        keep_alive(self._sock, on=True)
        code = self._sock.connect_ex(self._address)
        self._error = 0 if code == errno.EINPROGRESS else code

    def __del__(self) -> None:
        self._sock.close()
