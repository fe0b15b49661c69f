"""The node agent: the process that forks, feeds and watches one machine's workers for one mesh.

It is a helper (see `helpers`) that is given `AgentSettings` and answers with `AgentInfo`. The
driver, or the agent above it, then calls it. If that agent is replaced, the driver calls instead.
"""

import contextlib
import gc
import math
import mmap
import os
import select
import signal
import socket
import sys
import time
import traceback
from collections import deque
from collections.abc import Sequence
from functools import partial
from importlib import import_module

from skerry.cluster import helpers, numerics
from skerry.cluster.agent_process import EARLY_WAIT
from skerry.cluster.messages import (
    DRIVER,
    FROM_ABOVE,
    AgentInfo,
    AgentSettings,
    Cancel,
    Done,
    Entered,
    Failed,
    Fenced,
    Heartbeat,
    Notice,
    Overdue,
    Paused,
    Promote,
    Start,
    Stop,
    Work,
    link_name,
)
from skerry.cluster.monitor import MemoryMonitor, WorkerMonitor
from skerry.cluster.rank import run_rank
from skerry.cluster.relay import Child, Relay
from skerry.cluster.runtime import REAL, Runtime
from skerry.cluster.tree import depth_of
from skerry.net import tls
from skerry.net.channel import Channel
from skerry.net.connections import Acceptor, acceptor, listen, listen_locally, with_process
from skerry.net.logged import IN_FLIGHT
from skerry.net.transport import Endpoint
from skerry.net.wire import frame
from skerry.shipping.environment.surroundings import use_path
from skerry.system import watchdog
from skerry.system.linux import (
    ProcessTree,
    StolenTime,
    adopt_orphans,
    allow_many_files,
    can_read_memory,
    is_readable,
    is_stopped,
    poll_briefly,
)
from skerry.system.watchdog import (
    TICK,
    Ticker,
    Watchdog,
    attempts,
    comes_true,
    is_unanswered,
    retry_in_time,
)
from skerry.worker import interrupts
from skerry.worker.context import Slot, State
from skerry.worker.loops import compiler

_GRACE = 2.0  # seconds for a worker to end by itself before it is killed
_ORPHANED = 8.0  # seconds for the driver to call, once the agent above has been lost
_NUDGE = 0.02  # seconds between signals to a worker whose work has been cancelled
# Nearly every program needs these, so they are imported once, and not by each worker as it runs.
_COMMON_OPS = ("blockwise", "creation", "elementwise", "indexing", "products", "scans", "views")
_UPGRADED = "Skerry's files have changed since the script imported it. Start the script again"


class Agent:
    def __init__(self, settings: AgentSettings, runtime: Runtime = REAL) -> None:
        self._settings, self._launcher = settings, os.getppid()
        self._monitors: dict[Child, WorkerMonitor] = {}
        self._parent: Channel | None = None
        # It is late, so that the driver blames what is cut off, and not those who then stop.
        self._parent_watchdog = Watchdog(settings.deadline, slack=3 * TICK)
        self._transport, self._keeps_logs = "", False
        # These are for the driver's taking the place of the agent above.
        self._orphaned: Watchdog | None = None
        self._caller: Channel | None = None  # from the driver, which suspects that agent
        self._former: Channel | None = None  # It stays open, or that agent would report us lost.
        self._passed_on, self._answers = -1, deque[Done](maxlen=IN_FLIGHT)
        self._failures: list[Failed] = []  # Like those answers, they may not have got through.
        self._wait_for_driver = _ORPHANED
        # A second link to each worker, for what cannot wait until its batch has ended.
        self._asides: dict[int, Channel] = {}
        self._grace: Watchdog | None = None  # runs from the first failure
        self._leaves_at: float | None = None  # once it has had a notice
        self._stolen = StolenTime()
        self._cancelled: list[WorkerMonitor] = []  # those that may still be at such work
        self.info = self._open()
        on_tick = partial(self._beat, Heartbeat(True))
        self._relay = Relay(settings.deadline, settings.machine, settings.secret, on_tick, runtime)
        for child in self._monitors:
            self._relay.adopt(child)
        for fd in self._asides:
            self._relay.poller.register(fd, select.EPOLLIN)

    def _open(self) -> AgentInfo:
        """Fork the workers, and listen for the call from above."""
        settings = self._settings
        adopt_orphans()  # so that what users' functions start can be ended with the mesh
        can_copy = can_read_memory()
        self._compilers = compiler.start(len(settings.ranks))
        endpoints = self._fork_all(can_copy)
        self._memory = MemoryMonitor(settings.memory or sys.maxsize, self._monitors.values())
        if settings.is_alone:
            listener = listen_locally()
            address = listener.getsockname().decode()
            self._acceptor = Acceptor([listener], with_process(self._launcher, link_name(DRIVER)))
        else:
            listener = listen(settings.interface, settings.ports)
            address = listener.getsockname()
            credentials = tls.issue(settings.secret, link_name(settings.machine))
            self._acceptor = acceptor([listener], credentials)
        return AgentInfo(
            *(settings.machine, os.getpid(), address, endpoints, settings.name, numerics.sample()),
            settings.generation,
        )

    def _fork_all(self, can_copy: bool) -> dict[int, Endpoint]:
        """Each mapping, and each channel to be closed, would make every later fork slower."""
        settings, endpoints, links = self._settings, {}, dict[int, WorkerMonitor]()
        pages = memoryview(mmap.mmap(-1, len(settings.ranks) * mmap.PAGESIZE))
        for k, rank in enumerate(settings.ranks):
            page = pages[k * mmap.PAGESIZE :][: mmap.PAGESIZE]
            monitor = WorkerMonitor(rank, settings.label, settings.deadline, page)
            endpoints[rank] = self._fork(monitor, links, can_copy)
        for fd, monitor in links.items():
            channel = Channel(socket.socket(fileno=fd))
            self._monitors[Child(monitor.name, channel, frozenset([monitor.rank]))] = monitor
        return endpoints

    def _fork(
        self, monitor: WorkerMonitor, links: dict[int, WorkerMonitor], can_copy: bool
    ) -> Endpoint:
        settings, agent_pid = self._settings, os.getpid()
        listeners = [listen(settings.interface, settings.ports), listen_locally()]
        tcp, unix = listeners[0].getsockname(), listeners[1].getsockname().decode()
        ours, theirs = socket.socketpair()
        links[ours.detach()] = monitor
        aside = None
        if not settings.is_alone:
            ours, aside = socket.socketpair()
            ours.setblocking(False)
            self._asides[ours.fileno()] = Channel(ours)
        gc.freeze()  # so that collecting garbage does not copy the pages that workers share
        monitor.pid = os.fork()
        if not monitor.pid:
            try:
                for fd in links:
                    os.close(fd)
                run_rank(settings, monitor, agent_pid, theirs, aside, listeners)
                sys.stdout.flush()
            finally:
                os._exit(0)
        for sock in filter(None, (theirs, aside, *listeners)):
            sock.close()
        return Endpoint(
            settings.machine, monitor.pid, tcp, unix, can_copy, settings.name, settings.generation
        )

    def serve(self, starter: Channel) -> Stop:
        """Pass messages both ways until it is time to stop."""
        relay, ticker = self._relay, Ticker()
        relay.poller.register(starter.sock, select.EPOLLIN)
        relay.poller.register(self._acceptor, select.EPOLLIN)
        ready: list[tuple[int, int]] = []
        while True:
            if ready and self._settings.cores:  # One message is often soon followed by another.
                poll_briefly(partial(relay.poller.poll, 0))
            timeout = min(ticker.remaining(), self._memory.remaining(), self._nudge())
            for fd, _ in (ready := relay.poller.poll(timeout)):
                if fd in relay.children:
                    self._from_below(relay.children[fd])
                elif fd == starter.sock.fileno():
                    if stop := self._from_starter(starter):
                        return stop
                elif fd == self._acceptor.fileno():
                    self._admit()
                elif fd in self._asides:
                    self._from_aside(self._asides[fd])
                elif stop := self._from_above(fd):
                    return stop
            if failure := self._memory.poll():
                for monitor in self._monitors.values():
                    os.kill(monitor.pid, signal.SIGKILL)
                self._tell(failure)
            if ticker.tick():
                self._admit()  # which also drops the callers who have fallen silent
                if stop := self._tick():
                    return stop

    def _from_starter(self, starter: Channel) -> Stop | None:
        try:
            for notice in starter.receive(Notice):
                self._leaves_at = watchdog.now() + notice.seconds
        except OSError:
            return self.leave("the process that started its workers has ended")
        return None

    def _admit(self) -> None:
        for channel in self._acceptor.admit():
            if self._may_be_adopted and channel.peer == link_name(DRIVER):
                self._drop_caller()
                self._caller = channel
            elif self._parent:
                channel.close()
                continue
            else:
                self._parent = channel
            self._relay.poller.register(channel.sock, select.EPOLLIN)

    def _drop_caller(self) -> None:
        if caller := self._caller:
            self._relay.poller.unregister(caller.sock)
            self._caller = None
            caller.close()

    def _from_caller(self, caller: Channel) -> Stop | None:
        """Take the driver for our parent at its first word. It hangs up after a false alarm."""
        try:
            if not (messages := caller.receive(FROM_ABOVE)):
                return None
        except OSError:
            self._drop_caller()
            return None
        self._leave_parent()
        self._former, self._parent, self._caller, self._orphaned = self._parent, caller, None, None
        while self._answers:
            self._tell(self._answers.popleft())
        while self._failures:
            self._tell(self._failures.pop(0))
        return self._obey(messages)

    @property
    def _may_be_adopted(self) -> bool:
        return bool(self._keeps_logs and self._parent and self._parent.peer != link_name(DRIVER))

    def _leave_parent(self) -> None:
        if self._parent and not self._orphaned:
            self._relay.poller.unregister(self._parent.sock)
            self._orphaned = Watchdog(self._wait_for_driver)

    def _lose_parent(self, reason: str) -> Stop | None:
        if not self._may_be_adopted or (self._orphaned and self._orphaned.expired()):
            return self.leave(reason)
        self._leave_parent()
        return None

    def _from_above(self, fd: int) -> Stop | None:
        if self._caller and fd == self._caller.sock.fileno():
            return self._from_caller(self._caller)
        if not self._parent or fd != self._parent.sock.fileno():
            return None  # That link has been left since it was polled.
        self._relay.send(self._parent)
        try:
            messages = self._parent.receive(FROM_ABOVE)
        except OSError as error:
            return self._lose_parent(f"its link to the driver broke: {error}")
        return self._obey(messages)

    def _obey(self, messages: Sequence[object]) -> Stop | None:
        self._parent_watchdog.feed()
        for message in messages:
            if isinstance(message, Stop):
                self._relay.broadcast(message, self._relay.agents)
                return message
            if isinstance(message, Heartbeat):
                continue
            if isinstance(message, Start):
                if self._transport:
                    return self.leave("it was told to start twice, which is a bug in Skerry")
                self._transport, self._keeps_logs = message.transport, message.keeps_logs
                # Each agent above our parent may be lost too, and hide the next loss. The driver
                # then takes a deadline to give that one up, and another to call the next in vain.
                hiding = max(0, depth_of(self._settings.machine, message.fan_out) - 1)
                self._wait_for_driver += hiding * 2 * (self._settings.deadline + TICK)
                self._relay.begin_at(message.number)
                if failure := self._relay.connect(message):
                    self._tell(failure)
                    return Stop(failure.reason)
            if isinstance(message, Promote):
                self._promote(message)
                continue
            self._heed(message)
            if isinstance(message, Work):
                if message.number <= self._passed_on:  # It came through the former parent.
                    continue
                self._passed_on = message.number
                for monitor in self._monitors.values():
                    monitor.passed_on = message.number
            only = self._relay.agents if isinstance(message, Paused) else None
            self._relay.broadcast(message, only)
        return None

    def _heed(self, message: object) -> None:
        if isinstance(message, Cancel):
            self._cancel(message)
        elif isinstance(message, Overdue) and self._has_rank_at_work():
            self._tell(message.failure)
        elif isinstance(message, Paused):
            for monitor in self._monitors.values():
                monitor.board[Slot.PAUSED] += message.milliseconds

    def _promote(self, order: Promote) -> None:
        self._relay.promote(order)
        for aside in self._asides.values():
            self._relay.send(aside, frame(order))
        for done in self._relay.completed():
            self._tell(done)

    def _from_aside(self, aside: Channel) -> None:
        self._relay.send(aside)
        try:
            for message in aside.receive(Fenced | Failed):
                self._tell(message)
        except OSError:  # The worker has ended, as its other link will show.
            self._relay.poller.unregister(self._asides.pop(aside.sock.fileno()).sock)

    def _cancel(self, cancel: Cancel) -> None:
        self._cancelled = list(self._monitors.values())
        for monitor in self._cancelled:
            monitor.board[Slot.LIMIT] = cancel.limit
            monitor.board[Slot.CANCELLED] = cancel.through
        if cancel.limit < 0:
            time.sleep(0.001)  # boards have no locks, so this lets each side see the other's writes
            self._tell(Entered(max(x.board[Slot.ENTERED] for x in self._cancelled)))

    def _has_rank_at_work(self) -> bool:
        return any(x.board[Slot.STATE] == State.WORKING for x in self._monitors.values())

    def _nudge(self) -> float:
        """Interrupt workers at cancelled work of their own. Returns how soon to do so again."""
        self._cancelled = [
            x for x in self._cancelled if x.board[Slot.BATCH] <= x.board[Slot.CANCELLED]
        ]
        for monitor in self._cancelled:
            if 0 < monitor.board[Slot.ALONE] <= monitor.board[Slot.CANCELLED]:
                interrupts.send(monitor.pid)
        return _NUDGE if self._cancelled else TICK

    def _from_below(self, child: Child) -> None:
        try:
            for message in self._relay.hear(child):
                self._tell(message)
        except OSError as error:
            self._relay.forget(child)
            if monitor := self._monitors.get(child):
                self._tell(self._obituary(monitor))
            else:
                self._tell(child.lost(f"was lost: {error}"))

    def _look_at_workers(self) -> list[Heartbeat | Failed]:
        processes = ProcessTree()
        stolen = self._stolen.share()
        reports = [x.poll(processes, stolen) for x in self._monitors.values()]
        self._reap_orphans()
        return reports

    def _tick(self) -> Stop | None:
        while isinstance(below := self._relay.tick(), Failed):
            self._tell(below)
        reports = [below, *self._look_at_workers()]
        reports.append(Heartbeat(bool(self._parent and self._parent.is_streaming())))  # a batch
        if self._leaves_at:
            notice = self._settings.key, self._leaves_at - watchdog.now()
            reports.append(Heartbeat(False, leaving=(notice,)))
        self._beat(Heartbeat.of([report for report in reports if isinstance(report, Heartbeat)]))
        if failure := next((r for r in reports if isinstance(r, Failed)), None):
            self._tell(failure)
        # An agent sends heartbeats. A driver may be suspended, but its kernel still answers ours.
        if parent := self._parent:
            retry_in_time(parent.sock, self._settings.deadline)
        alive = not parent or (parent.peer == link_name(DRIVER) and not is_unanswered(parent.sock))
        if os.getppid() != self._launcher:
            return self.leave("it could not reach the driver")
        if self._parent_watchdog.expired(alive) or self._orphaned:
            return self._lose_parent("it could not reach the driver")
        return Stop("the mesh has failed") if self._grace and self._grace.expired() else None

    def _beat(self, heartbeat: Heartbeat) -> None:
        self._tell(heartbeat)
        for child in self._relay.agents:
            self._relay.send(child.channel, frame(Heartbeat(False)))

    def _tell(self, message: object) -> None:
        if isinstance(message, Failed):
            message = message._replace(about=message.about or self._settings.key)
            # If another machine is to have a replacement, these workers must still be here.
            if message.about == self._settings.key or not self._keeps_logs:
                self._grace = self._grace or Watchdog(_GRACE)
            if self._may_be_adopted:
                self._failures.append(message)
        if isinstance(message, Done) and self._may_be_adopted:
            if self._answers:  # Only the last batch's replies are ever read.
                self._answers[-1].replies.clear()
            self._answers.append(message)
        if self._parent:
            self._relay.send(self._parent, frame(message))

    def leave(self, reason: str) -> Stop:
        """The link above may still work, and the user should then learn why this agent ended."""
        self._tell(stop := Stop(reason))
        return stop

    def stop(self, stop: Stop) -> None:
        """If this one may have a replacement, the agents below end only on the driver's order."""
        self._relay.broadcast(stop, self._monitors if self._keeps_logs else None)
        self._end_workers(stop)

    def _end_workers(self, stop: Stop) -> None:
        left = self._compilers | {monitor.pid for monitor in self._monitors.values()}
        for pid in left:
            os.kill(pid, signal.SIGTERM if stop.reason and not is_stopped(pid) else signal.SIGKILL)
        comes_true(lambda: all(map(_end_of, left)), within=_GRACE)
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        for pid in left:
            os.waitpid(pid, 0)
        comes_true(_end_orphans, within=_GRACE)

    def _obituary(self, monitor: WorkerMonitor) -> Failed:
        """Why a worker's socket closed."""
        site = monitor.board[Slot.SITE]
        for _ in attempts(0.1, pause=0.002):
            if end := _end_of(monitor.pid):
                code = end.si_status if end.si_code == os.CLD_EXITED else -end.si_status
                # MPI ends a process that has lost a peer.
                secondhand = code == 0 or (code > 0 and self._transport == "mpi")
                reason = f"{monitor.name} {helpers.fate(code)}"
                return Failed(reason, site, secondhand, was_killed=code == -signal.SIGKILL)
        return Failed(f"{monitor.name} was lost", site)

    def _reap_orphans(self) -> None:
        ours = self._compilers | {monitor.pid for monitor in self._monitors.values()}
        while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | os.WNOHANG):
            if ended.si_pid in ours:
                return
            os.waitpid(ended.si_pid, 0)


def _end_orphans() -> bool:
    """Kill this process's children, whose own then become its. Says whether none was left."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return True
    for pid in ProcessTree().children(os.getpid()):  # Until it is reaped, its number is not reused.
        with contextlib.suppress(PermissionError):
            os.kill(pid, signal.SIGKILL)
    return False


def _end_of(pid: int) -> os.waitid_result | None:
    """A child that has ended is left unreaped, so that its pid stays ours."""
    return os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT | os.WNOHANG)


def _await_settings(starter: Channel, launcher: int, seconds: float) -> AgentSettings:
    """Wait, or end. A fork of its launcher may keep their link open, so both are watched."""
    patience = Watchdog(seconds)
    with contextlib.suppress(ConnectionError):
        while os.getppid() == launcher and not patience.expired():
            with contextlib.suppress(TimeoutError):
                settings: AgentSettings = starter.take(AgentSettings, TICK)
                return settings
    os._exit(0)


def _refuse_if_upgraded(starter: Channel, settings: AgentSettings, source: str) -> None:
    if settings.source not in ("", source):
        starter.put(Failed(_UPGRADED), helpers.PATIENCE)
        os._exit(1)


def main() -> None:
    starter, launcher = helpers.link_to_starter(), os.getppid()
    try:
        gc.disable()  # see `python_command`
        early = sys.argv[1:]  # Only an agent that starts before its mesh has arguments.
        for module in (*(f"skerry.ops.{name}" for name in _COMMON_OPS), *early):
            import_module(module)
        del sys.argv[1:]
        has_waited = not is_readable(starter.sock, 0)
        settings = _await_settings(starter, launcher, EARLY_WAIT if early else helpers.COLD_START)
        source = numerics.digest_of_source() if has_waited else numerics.SOURCE
        _refuse_if_upgraded(starter, settings, source)
        use_path(settings.path, settings.open_folders)
        for module in settings.preload:
            import_module(module)
        if not settings.is_alone:
            import_module("cryptography.hazmat.primitives.ciphers.aead")  # for `seal`
        gc.freeze()
        gc.enable()
        allow_many_files()  # a full transposition links every pair
        if was_reserve := not settings.ranks:
            settings = _await_settings(starter, launcher, math.inf)
            # Its workers have more imports to make, from the files as they are now.
            _refuse_if_upgraded(starter, settings, numerics.digest_of_source())
        agent = Agent(settings)
    except Exception:  # The machine may be short of ports, processes or memory.
        starter.put(Failed(f"its agent failed:\n{traceback.format_exc()}"), helpers.PATIENCE)
        os._exit(1)
    stop = Stop("the agent failed")
    try:
        with contextlib.suppress(BrokenPipeError):  # `serve` sees that the start was given up.
            starter.put(agent.info._replace(was_reserve=was_reserve), helpers.COLD_START)
        stop = agent.serve(starter)
    except Exception:
        # Under Ray, what an agent prints is in a file that goes with the cluster.
        agent.leave(f"its agent failed:\n{traceback.format_exc()}")
        raise
    finally:
        agent.stop(stop)
    os._exit(0)
