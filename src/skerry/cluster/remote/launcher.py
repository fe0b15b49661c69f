"""The driver's end of its link with the broker."""

import contextlib
import logging
import math
import os
import pwd
import select
import socket
import sys
import time
from collections.abc import Sequence
from typing import Any

from skerry.cluster import numerics
from skerry.cluster.messages import AgentInfo
from skerry.cluster.remote.finding import Finder
from skerry.cluster.remote.protocol import (
    FROM_THE_BROKER,
    Alive,
    Awake,
    Evicted,
    Granted,
    Refused,
    Request,
    Share,
    Started,
    Waiting,
)
from skerry.cluster.session import FalseStart
from skerry.errors import MeshError
from skerry.net import watchdog
from skerry.net.channel import Channel
from skerry.net.wire import Garbled, frame

_log = logging.getLogger("skerry")

_LEAST_SILENCE = 10.0  # seconds; the head serves everyone, so a short deadline is not held to it
_SAY_AFTER, _SAY_AGAIN = 1.5, 10.0


class RemoteLauncher:
    """It can be started again after a failure. It then keeps its turn and its numerics, avoids the
    machines that were blamed, and makes do with fewer cores if there are none to spare.
    """

    preload: tuple[str, ...] = ()
    lease, memory_needed = math.inf, 0

    def __init__(
        self,
        address: str,
        ranks: int,
        machines: int = 1,
        workers_per_core: int = 1,
        queue_timeout: float | None = None,
        instruction_set: str | None = None,
    ) -> None:
        cores = max(machines, -(-ranks // workers_per_core))
        self._request = Request(_owner(), ranks, cores, numerics.versions(), machines)
        self._finder, self._timeout = Finder(address), queue_timeout
        self._born = time.monotonic()
        self._channel: Channel | None = None
        self._sample: dict[str, str] | None = None
        self._least: int | None = None  # cores, without the largest of its machines
        self._silent = self._patience = 0.0
        self._queueing = self._evicted = False
        self.instruction_set = instruction_set
        self.shares: tuple[Share, ...] = ()
        self.memory_per_worker = 0

    def start(self, secret: bytes, deadline: float) -> Sequence[AgentInfo]:
        began = time.monotonic()
        self._channel = channel = self._finder.connect()
        self._silent, self._patience = 0.0, max(deadline, _LEAST_SILENCE) + 2 * 2 * watchdog.TICK
        self._evicted = False
        request = self._request._replace(
            lease=self.lease,
            least=self._fewest_cores(),
            instruction_set=self.instruction_set,
            age=0.0 if self._request.least is None else began - self._born,
            secret=secret,
            deadline=deadline,
            preload=self.preload,
            path=tuple(map(os.path.abspath, sys.path)),
        )
        try:
            channel.sock.setblocking(True)
            channel.send(frame(request))
            channel.sock.setblocking(False)
            grant, hosts = self._await_hosts(channel, began)
            _check_agreement(request, grant.shares, hosts)
        except OSError as error:
            raise FalseStart(self._lost(error)) from None
        self._check_numerics(hosts, grant.instruction_set)
        self.instruction_set, cores = grant.instruction_set, [s.cores for s in grant.shares]
        former = tuple(share.machine.id for share in grant.shares)
        self._request = self._request._replace(least=None, former=former)
        self._least = sum(cores) - max(cores)
        self.memory_per_worker = min(
            share.memory // len(host.workers) for share, host in zip(grant.shares, hosts)
        )
        return hosts

    def trouble(self, elapsed: float) -> str | None:
        try:
            self._hear(elapsed)
        except OSError as error:
            return self._lost(error)
        return "the driver slept past its lease" if self._evicted else None

    def was_evicted(self) -> bool:
        self.trouble(0)
        return self._evicted

    def others_are_queueing(self) -> bool:
        return self._queueing

    def note_failure(self, suspect: int | None) -> None:
        request = self._request
        blamed = {share.machine.id for k, share in enumerate(self.shares) if k == suspect}
        self._request = request._replace(avoid=request.avoid | blamed, least=self._least)

    def stop(self) -> None:
        channel, self._channel, self._queueing = self._channel, None, False
        if channel:
            with channel.sock, contextlib.suppress(OSError):
                channel.sock.shutdown(socket.SHUT_RDWR)

    def _fewest_cores(self) -> int | None:
        """Memory goes with cores, so on a busy cluster it waits rather than take too few."""
        request = self._request
        if request.least is None:
            return None
        each = min(share.memory // share.cores for share in self.shares)
        enough = -(-request.workers * self.memory_needed // each)
        return max(request.least, min(enough, request.cores))

    def _await_hosts(self, channel: Channel, began: float) -> tuple[Granted, Sequence[AgentInfo]]:
        ticker, poller, grant = watchdog.Ticker(), select.poll(), None
        reason, said, say_at = "the head is looking at its machines", "", began + _SAY_AFTER
        what = f"a mesh of {self._request.workers} workers at {self._finder.address}"
        poller.register(channel.sock, select.POLLIN)
        while True:
            poller.poll(100)
            for message in self._hear(ticker.tick()):
                if isinstance(message, Waiting):
                    reason = message.reason
                elif isinstance(message, Granted):
                    grant, self.shares = message, message.shares
                elif isinstance(message, Refused):
                    for machine in message.suspects:
                        self.note_failure(machine)
                    kind = FalseStart if message.suspects else MeshError
                    raise kind(f"{what} could not start: {message.reason}")
                elif isinstance(message, Started) and grant:
                    return grant, message.hosts
            now = time.monotonic()
            if not grant and self._timeout is not None and now - began > self._timeout:
                raise MeshError(f"gave up waiting for {what} after {self._timeout:g} s: {reason}")
            if not grant and reason != said and now >= say_at:
                _log.warning("waiting for %s: %s", what, reason)
                said, say_at = reason, now + _SAY_AGAIN

    def _hear(self, elapsed: float) -> list[Any]:
        messages = self._channel.receive(FROM_THE_BROKER) if self._channel else []
        if self._channel and elapsed:
            self._channel.send(frame(Awake()))
        self._evicted |= any(isinstance(message, Evicted) for message in messages)
        if messages and isinstance(messages[-1], Alive):
            self._queueing = messages[-1].queueing
        self._silent = 0.0 if messages else self._silent + elapsed
        if self._silent >= self._patience:
            raise TimeoutError(f"it has been silent for {self._patience:g} s")
        return messages

    def _lost(self, error: OSError) -> str:
        return f"the head of the Ray cluster at {self._finder.address} was lost: {error}"

    def _check_numerics(self, hosts: Sequence[AgentInfo], instruction_set: str) -> None:
        """Every host must give the bits that the first one did, in this or an earlier start."""
        sample = self._sample or hosts[0].sample
        for host in hosts:
            if names := numerics.difference(sample, host.sample):
                other = "the mesh did before" if self._sample else f"machine {hosts[0].name}"
                self.note_failure(host.machine)
                raise MeshError(
                    f"machine {host.name} gives other bits than {other} for {', '.join(names)}, "
                    f"though both use {instruction_set}. Install the same NumPy and C library on "
                    f"both, or pin an older instruction_set"
                )
        self._sample = sample


def _check_agreement(request: Request, shares: Sequence[Share], hosts: Sequence[AgentInfo]) -> None:
    """Every rank must be on one host, and the hosts must be those that were granted."""
    if (
        [rank for host in hosts for rank in host.workers] != list(range(request.workers))
        or [host.machine for host in hosts] != list(range(len(shares)))
        or not all(0 < share.cores <= share.machine.cores for share in shares)
    ):
        raise Garbled("it started other workers than were asked for")


def _owner() -> str:
    try:
        user = pwd.getpwuid(os.getuid()).pw_name
    except KeyError:
        user = str(os.getuid())
    return f"{user}@{socket.gethostname()} pid {os.getpid()}"
