"""The node agent: the process that forks, feeds and watches one machine's workers for one mesh.

It reads `AgentSettings` from its standard input, writes `AgentInfo` to its standard output, and
ends with its workers when that input closes. The driver, or the agent above it, then calls it.
"""

import gc
import os
import select
import signal
import socket
import sys
import time
import traceback
from importlib import import_module

from skerry.cluster import numerics
from skerry.cluster.local import allow_many_files
from skerry.cluster.messages import (
    DRIVER,
    FROM_ABOVE,
    AgentInfo,
    AgentSettings,
    Cancel,
    Entered,
    Failed,
    Heartbeat,
    Start,
    Stop,
    link_name,
)
from skerry.cluster.monitor import MemoryMonitor, ProcessTree, WorkerMonitor, is_stopped
from skerry.cluster.rank import run_rank
from skerry.cluster.relay import Child, Relay, describe
from skerry.linux import can_read_memory
from skerry.net import tls
from skerry.net.channel import Channel
from skerry.net.connections import Acceptor, acceptor, listen, listen_locally, with_process
from skerry.net.transport import Endpoint
from skerry.net.watchdog import TICK, Ticker, Watchdog, is_unanswered
from skerry.net.wire import frame, read_message
from skerry.ops.shipping import use_path
from skerry.worker import interrupts
from skerry.worker.context import Slot
from skerry.worker.loops import compiler

_GRACE = 2.0  # seconds for a worker to raise its error before it is killed
_NUDGE = 0.02  # seconds between signals to a worker whose work has been cancelled
# Nearly every program needs these, so they are imported once, and not by each worker as it runs.
_COMMON_OPS = ("blockwise", "creation", "elementwise", "indexing", "scans", "views")


class Agent:
    def __init__(self, settings: AgentSettings) -> None:
        self._settings, self._launcher = settings, os.getppid()
        self._monitors: dict[Child, WorkerMonitor] = {}
        self._parent: Channel | None = None
        # It is late, so that the driver blames what is cut off, and not those who then stop.
        self._parent_watchdog = Watchdog(settings.deadline, slack=3 * TICK)
        self._transport = ""
        self._grace: Watchdog | None = None  # runs from the first failure
        self._cancelled: list[WorkerMonitor] = []  # those that may still be at such work
        can_copy, endpoints = can_read_memory(), {}
        self._compilers = compiler.start(len(settings.ranks))
        gc.freeze()  # so that collecting garbage does not copy the pages that workers share
        for rank in settings.ranks:
            endpoints[rank] = self._fork(rank, can_copy)
        self._memory = MemoryMonitor(settings.memory or sys.maxsize, self._monitors.values())
        self._relay = Relay(settings.deadline)
        for child in self._monitors:
            self._relay.adopt(child)
        if settings.is_alone:
            listener = listen_locally()
            address = listener.getsockname().decode()
            self._acceptor = Acceptor([listener], with_process(self._launcher, link_name(DRIVER)))
        else:
            listener = listen(settings.interface, settings.ports)
            address = listener.getsockname()
            credentials = tls.issue(settings.secret, link_name(settings.machine))
            self._acceptor = acceptor([listener], credentials)
        sample = numerics.sample() if settings.instruction_set else {}
        self.info = AgentInfo(
            settings.machine, os.getpid(), address, endpoints, settings.name, sample
        )

    def _fork(self, rank: int, can_copy: bool) -> Endpoint:
        settings, agent_pid = self._settings, os.getpid()
        listeners = [listen(settings.interface, settings.ports), listen_locally()]
        tcp, unix = listeners[0].getsockname(), listeners[1].getsockname().decode()
        ours, theirs = socket.socketpair()
        monitor = WorkerMonitor(rank, settings.label, settings.deadline)
        monitor.pid = os.fork()
        if not monitor.pid:
            try:
                ours.close()
                os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
                os.dup2(2, 1)
                run_rank(rank, settings, agent_pid, theirs, listeners, monitor.board, monitor.bell)
                sys.stdout.flush()
            finally:
                os._exit(0)
        endpoint = Endpoint(settings.machine, monitor.pid, tcp, unix, can_copy, settings.name)
        for sock in (theirs, *listeners):
            sock.close()
        self._monitors[Child(monitor.name, Channel(ours), frozenset([rank]))] = monitor
        return endpoint

    def serve(self) -> Stop:
        """Pass messages both ways until it is time to stop."""
        relay, ticker = self._relay, Ticker()
        relay.poller.register(0, select.EPOLLIN)
        relay.poller.register(self._acceptor, select.EPOLLIN)
        while True:
            timeout = min(ticker.remaining(), self._memory.remaining(), self._nudge())
            for fd, _ in relay.poller.poll(timeout):
                if fd in relay.children:
                    self._from_below(relay.children[fd])
                elif fd == 0:
                    reason = "the process that started its workers has ended"
                    where = f"{describe(self.info)} was lost: {reason}"
                    self._tell(Failed(where, secondhand=True, suspect=self.info.machine))
                    return Stop(reason)
                elif fd == self._acceptor.fileno():
                    self._admit()
                elif stop := self._from_above():
                    return stop
            if failure := self._memory.look():
                for monitor in self._monitors.values():
                    os.kill(monitor.pid, signal.SIGKILL)
                self._tell(failure)
            if ticker.tick() and (stop := self._tick()):
                return stop

    def _admit(self) -> None:
        for channel in self._acceptor.admit():
            if self._parent is None:
                self._parent = channel
                self._relay.poller.register(channel.sock, select.EPOLLIN)
            else:
                channel.close()

    def _from_above(self) -> Stop | None:
        assert self._parent
        self._relay.send(self._parent)
        try:
            messages = self._parent.receive(FROM_ABOVE)
        except OSError:
            return Stop("the driver has gone")
        self._parent_watchdog.feed()
        for message in messages:
            if isinstance(message, Stop):
                return message
            if isinstance(message, Heartbeat):
                continue
            if isinstance(message, Start) and (failure := self._connect(message)):
                self._tell(failure)
                return Stop(failure.reason)
            if isinstance(message, Cancel):
                self._cancel(message)
            self._relay.broadcast(message)
        return None

    def _cancel(self, cancel: Cancel) -> None:
        self._cancelled = list(self._monitors.values())
        for monitor in self._cancelled:
            monitor.board[Slot.LIMIT] = cancel.limit
            monitor.board[Slot.CANCELLED] = cancel.through
        if cancel.limit < 0:
            time.sleep(0.001)  # boards have no locks, so this lets each side see the other's writes
            self._tell(Entered(max(own.board[Slot.ENTERED] for own in self._cancelled)))

    def _nudge(self) -> float:
        """Interrupt workers at cancelled work of their own. Returns how soon to do so again."""
        self._cancelled = [
            own for own in self._cancelled if own.board[Slot.BATCH] <= own.board[Slot.CANCELLED]
        ]
        for monitor in self._cancelled:
            if 0 < monitor.board[Slot.ALONE] <= monitor.board[Slot.CANCELLED]:
                os.kill(monitor.pid, interrupts.SIGNAL)
        return _NUDGE if self._cancelled else TICK

    def _connect(self, start: Start) -> Failed | None:
        self._transport = start.transport
        machine, secret, alive = self._settings.machine, self._settings.secret, Heartbeat(True, [])
        return self._relay.connect(machine, start, secret, lambda: self._beat(alive))

    def _from_below(self, child: Child) -> None:
        try:
            for message in self._relay.hear(child):
                self._tell(message)
        except OSError:
            self._relay.forget(child)
            monitor = self._monitors.get(child)
            self._tell(_obituary(monitor, self._transport) if monitor else child.lost("was lost"))

    def _tick(self) -> Stop | None:
        processes = ProcessTree()
        reports = [self._relay.tick(), *(own.look(processes) for own in self._monitors.values())]
        self._beat(Heartbeat.of([report for report in reports if isinstance(report, Heartbeat)]))
        if failure := next((r for r in reports if isinstance(r, Failed)), None):
            self._tell(failure)
        # An agent sends heartbeats. A driver may be suspended, but its kernel still answers ours.
        parent = self._parent
        alive = not parent or (parent.peer == link_name(DRIVER) and not is_unanswered(parent.sock))
        if self._parent_watchdog.expired(alive) or os.getppid() != self._launcher:
            return Stop("the driver cannot be reached")
        return Stop("the mesh has failed") if self._grace and self._grace.expired() else None

    def _beat(self, heartbeat: Heartbeat) -> None:
        self._tell(heartbeat)
        for child in self._relay.agents:
            self._relay.send(child.channel, frame(Heartbeat(False, [])))

    def _tell(self, message: object) -> None:
        if isinstance(message, Failed) and not self._grace:
            self._grace = Watchdog(_GRACE)
        if self._parent:
            self._relay.send(self._parent, frame(message))

    def report_crash(self) -> None:
        """Under Ray, what an agent prints is in a file that goes with the cluster."""
        self._tell(Failed(f"the agent of {describe(self.info)} failed:\n{traceback.format_exc()}"))

    def stop(self, stop: Stop) -> None:
        self._relay.broadcast(stop)
        left = {monitor.pid for monitor in self._monitors.values()}
        left |= self._compilers
        for pid in left:
            os.kill(pid, signal.SIGTERM if stop.reason and not is_stopped(pid) else signal.SIGKILL)
        grace = Watchdog(_GRACE)
        while left and not grace.expired():
            left = {pid for pid in left if not os.waitpid(pid, os.WNOHANG)[0]}
            time.sleep(0.005 if left else 0)
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        for pid in left:
            os.waitpid(pid, 0)


def _obituary(monitor: WorkerMonitor, transport: str) -> Failed:
    """Why a worker's socket closed. It is left unreaped, so that its pid stays ours."""
    site = monitor.board[Slot.SITE]
    for _ in range(50):
        if end := os.waitid(os.P_PID, monitor.pid, os.WEXITED | os.WNOWAIT | os.WNOHANG):
            if end.si_code == os.CLD_EXITED:
                reason = f"{monitor.name} exited with code {end.si_status}"
                # MPI ends a process that has lost a peer.
                return Failed(reason, site, secondhand=not end.si_status or transport == "mpi")
            hint = (
                " (by a person, or for want of memory)" if end.si_status == signal.SIGKILL else ""
            )
            name = signal.strsignal(end.si_status)
            return Failed(
                f"{monitor.name} was killed by signal {end.si_status}, {name}{hint}", site
            )
        time.sleep(0.002)
    return Failed(f"{monitor.name} was lost", site)


def main() -> None:
    settings: AgentSettings = read_message(sys.stdin.buffer, AgentSettings)
    use_path(settings.path)
    for module in (*(f"skerry.ops.{name}" for name in _COMMON_OPS), *settings.preload):
        import_module(module)
    allow_many_files()  # a full transposition links every pair
    agent = Agent(settings)
    stop = Stop("the agent failed")
    try:
        sys.stdout.buffer.write(frame(agent.info))
        sys.stdout.flush()
        os.dup2(2, 1)
        stop = agent.serve()
    except Exception:
        agent.report_crash()
        raise
    finally:
        agent.stop(stop)
    os._exit(0)
