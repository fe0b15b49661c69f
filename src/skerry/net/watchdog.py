"""Telling a cut link from a busy peer, by asking the kernel: it answers for a busy process."""

import contextlib
import errno
import socket
import time

_TCP_RTO_MAX_MS, _SYN_SENT = 44, 2
TICK = 1.0  # seconds between looks at anything that has a deadline
# A count of silence runs ahead of the pause that caused it: by the gap between two beats, and by
# the part of a tick that had already gone. So a deadline is only enforced this much later.
SLACK = 2 * TICK


class Ticker:
    """Time as this process has lived it, so that its own pause is not blamed on others."""

    def __init__(self) -> None:
        self._last = time.monotonic()

    def remaining(self) -> float:
        return max(0.0, self._last + TICK - time.monotonic())

    def tick(self) -> float:
        """The seconds to count, or 0 if a tick is not yet due."""
        now = time.monotonic()
        if now - self._last < TICK:
            return 0.0
        elapsed, self._last = now - self._last, now
        return min(elapsed, 2 * TICK)


def probe(sock: socket.socket, on: bool) -> None:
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


def is_unanswered(sock: socket.socket) -> bool:
    """Whether the peer's kernel owes an answer to a call, a retransmission or a probe."""
    if sock.family == socket.AF_UNIX:
        return False
    state, _, retransmits, probes = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
    return bool(state == _SYN_SENT or retransmits or probes)


class Probe:
    """A connection that carries nothing, to learn whether a machine can still be reached."""

    def __init__(self, address: tuple[str, int]) -> None:
        self._address, self._unanswered = address, 0.0
        self._dial()

    def unanswered_for(self, elapsed: float) -> float:
        error = self._error or self._sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        answered = error in (0, errno.ECONNREFUSED, errno.ECONNRESET)
        answered = answered and not is_unanswered(self._sock)
        self._unanswered = 0.0 if answered else self._unanswered + elapsed
        if error:
            self._sock.close()
            self._dial()
        return self._unanswered

    def _dial(self) -> None:
        self._sock = socket.socket()
        self._sock.setblocking(False)
        retry_often(self._sock)
        probe(self._sock, on=True)
        code = self._sock.connect_ex(self._address)
        self._error = 0 if code == errno.EINPROGRESS else code

    def __del__(self) -> None:
        self._sock.close()
