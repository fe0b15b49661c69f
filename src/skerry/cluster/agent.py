"""The process that forks, feeds and watches one machine's workers for one mesh.

It reads `AgentSettings` from its standard input, writes
`AgentInfo` to its standard output, and ends with its workers when that input closes.
"""

import gc
import os
import pickle
import secrets
import select
import signal
import socket
import sys
import time
from importlib import import_module

from skerry.cluster import numerics
from skerry.cluster.channel import Channel, frame
from skerry.cluster.local import allow_many_files
from skerry.cluster.messages import DRIVER, AgentInfo, AgentSettings, Failed, Heartbeat, Start, Stop
from skerry.cluster.rank import run_rank
from skerry.cluster.ration import Ration
from skerry.cluster.relay import Child, Relay, describe
from skerry.cluster.watch import Watched, is_stopped
from skerry.net import direct, watchdog
from skerry.net.auth import Acceptor, listen
from skerry.net.sockets import Endpoint
from skerry.worker.context import Slot
from skerry.worker.fused import loops

_BACKLOG = 4096
_GRACE = 2.0  # seconds for a worker to raise its error before it is killed


class Agent:
    def __init__(self, settings: AgentSettings) -> None:
        self._settings, self._launcher = settings, os.getppid()
        self._watched: dict[Child, Watched] = {}
        self._parent: Channel | None = None
        self._is_below_driver = True
        self._out_of_touch = 0.0  # seconds
        self._transport = ""
        self._failed_for: float | None = None
        can_copy, endpoints = direct.is_allowed(), {}
        self._compiler = loops.start_compiler()
        gc.freeze()  # so that collecting garbage does not copy the pages that workers share
        for rank in settings.ranks:
            endpoints[rank] = self._fork(rank, can_copy)
        self._ration = Ration(settings.memory or sys.maxsize, self._watched.values())
        self._relay = Relay(settings.deadline)
        for child in self._watched:
            self._relay.adopt(child)
        listener = listen(settings.interface, settings.ports)
        self._door = Acceptor([listener], settings.secret, settings.machine)
        sample = numerics.sample() if settings.instruction_set else {}
        self.info = AgentInfo(
            settings.machine, os.getpid(), listener.getsockname(), endpoints, settings.name, sample
        )

    def _fork(self, rank: int, can_copy: bool) -> Endpoint:
        settings, host_pid = self._settings, os.getpid()
        unix = f"\0skerry-{secrets.token_hex(12)}"
        listeners = [
            listen(settings.interface, settings.ports),
            socket.create_server(unix, family=socket.AF_UNIX, backlog=_BACKLOG),
        ]
        ours, theirs = socket.socketpair()
        watched = Watched(rank, settings.label)
        watched.pid = os.fork()
        if not watched.pid:
            try:
                ours.close()
                os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
                os.dup2(2, 1)
                run_rank(rank, settings, host_pid, theirs, listeners, watched.board)
                sys.stdout.flush()
            finally:
                os._exit(0)
        endpoint = Endpoint(
            settings.machine, watched.pid, listeners[0].getsockname(), unix, can_copy, settings.name
        )
        for sock in (theirs, *listeners):
            sock.close()
        self._watched[Child(watched.name, Channel(ours), frozenset([rank]))] = watched
        return endpoint

    def serve(self) -> Stop:
        """Pass messages both ways until it is time to stop."""
        relay, ticker = self._relay, watchdog.Ticker()
        relay.poller.register(0, select.EPOLLIN)
        relay.poller.register(self._door, select.EPOLLIN)
        while True:
            for fd, _ in relay.poller.poll(min(ticker.remaining(), self._ration.remaining())):
                if fd in relay.children:
                    self._from_below(relay.children[fd])
                elif fd == 0:
                    reason = "the process that started its workers has ended"
                    where = f"{describe(self.info)} was lost: {reason}"
                    self._tell(Failed(where, secondhand=True, suspect=self.info.machine))
                    return Stop(reason)
                elif fd == self._door.fileno():
                    self._admit()
                elif stop := self._from_above():
                    return stop
            if failure := self._ration.look():
                for watched in self._watched.values():
                    os.kill(watched.pid, signal.SIGKILL)
                self._tell(failure)
            if (elapsed := ticker.tick()) and (stop := self._tick(elapsed)):
                return stop

    def _admit(self) -> None:
        for identity, sock in self._door.admit():
            if self._parent is None:
                self._parent, self._is_below_driver = Channel(sock), identity == DRIVER
                self._relay.poller.register(sock, select.EPOLLIN)

    def _from_above(self) -> Stop | None:
        assert self._parent
        self._relay.send(self._parent)
        try:
            messages = self._parent.receive()
        except OSError:
            return Stop("the driver has gone")
        if not self._is_below_driver:
            self._out_of_touch = 0.0
        for message in messages:
            if isinstance(message, Stop):
                return message
            if isinstance(message, Heartbeat):
                continue
            if isinstance(message, Start) and (failure := self._connect(message)):
                self._tell(failure)
                return Stop(failure.reason)
            self._relay.broadcast(message)
        return None

    def _connect(self, start: Start) -> Failed | None:
        self._transport = start.transport
        settings, alive = self._settings, Heartbeat(True, [])
        return self._relay.connect(
            settings.machine, start, settings.secret, lambda: self._beat(alive)
        )

    def _from_below(self, child: Child) -> None:
        try:
            for message in self._relay.hear(child):
                self._tell(message)
        except OSError:
            self._relay.forget(child)
            watched = self._watched.get(child)
            self._tell(_obituary(watched, self._transport) if watched else child.lost("was lost"))

    def _tick(self, elapsed: float) -> Stop | None:
        deadline = self._settings.deadline
        reports = [self._relay.tick(elapsed)]
        reports += [watched.look(elapsed, deadline) for watched in self._watched.values()]
        self._beat(Heartbeat.of([report for report in reports if isinstance(report, Heartbeat)]))
        if failure := next((r for r in reports if isinstance(r, Failed)), None):
            self._tell(failure)
        if self._failed_for is not None:
            self._failed_for += elapsed
        # A host beats. The driver may be suspended for hours, but its kernel answers our beats.
        silent = self._parent is not None and (
            not self._is_below_driver or watchdog.is_unanswered(self._parent.sock)
        )
        self._out_of_touch = self._out_of_touch + elapsed if silent else 0.0
        # A tick late, so that the driver blames what is cut off, and not those who then stop.
        limit = deadline + watchdog.SLACK + watchdog.TICK
        if self._out_of_touch >= limit or os.getppid() != self._launcher:
            return Stop("the driver cannot be reached")
        return Stop("the mesh has failed") if (self._failed_for or 0) > _GRACE else None

    def _beat(self, beat: Heartbeat) -> None:
        self._tell(beat)
        for child in self._relay.hosts:
            self._relay.send(child.channel, frame(Heartbeat(False, [])))

    def _tell(self, message: object) -> None:
        if isinstance(message, Failed) and self._failed_for is None:
            self._failed_for = 0.0
        if self._parent:
            self._relay.send(self._parent, frame(message))

    def stop(self, stop: Stop) -> None:
        self._relay.broadcast(stop)
        left = {watched.pid for watched in self._watched.values()}
        left |= {self._compiler} if self._compiler else set()
        for pid in left:
            os.kill(pid, signal.SIGTERM if stop.reason and not is_stopped(pid) else signal.SIGKILL)
        give_up = time.monotonic() + _GRACE
        while left and time.monotonic() < give_up:
            left = {pid for pid in left if not os.waitpid(pid, os.WNOHANG)[0]}
            time.sleep(0.005 if left else 0)
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        for pid in left:
            os.waitpid(pid, 0)


def _obituary(watched: Watched, transport: str) -> Failed:
    """Why a worker's socket closed. It is left unreaped, so that its pid stays ours."""
    site = watched.board[Slot.SITE]
    for _ in range(50):
        if end := os.waitid(os.P_PID, watched.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG):
            if end.si_code == os.CLD_EXITED:
                reason = f"{watched.name} exited with code {end.si_status}"
                # MPI ends a process that has lost a peer.
                return Failed(reason, site, secondhand=not end.si_status or transport == "mpi")
            hint = (
                " (by a person, or for want of memory)" if end.si_status == signal.SIGKILL else ""
            )
            name = signal.strsignal(end.si_status)
            return Failed(
                f"{watched.name} was killed by signal {end.si_status}, {name}{hint}", site
            )
        time.sleep(0.002)
    return Failed(f"{watched.name} was lost", site)


def main() -> None:
    settings: AgentSettings = pickle.load(sys.stdin.buffer)
    sys.path += [entry for entry in settings.path if entry not in sys.path]
    for module in settings.preload:
        import_module(module)
    allow_many_files()  # a full transposition links every pair
    host = Agent(settings)
    stop = Stop("the host failed")
    try:
        pickle.dump(host.info, sys.stdout.buffer)
        sys.stdout.flush()
        os.dup2(2, 1)
        stop = host.serve()
    finally:
        host.stop(stop)
    os._exit(0)
