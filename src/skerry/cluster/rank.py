"""The life of one worker process, from its fork to its end."""

import contextlib
import ctypes
import io
import os
import pickle
import re
import signal
import socket
import sys
import traceback
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn

import numpy as np

from skerry import booting
from skerry.cluster.failover.partitions import TIME_TO_DOUBT
from skerry.cluster.messages import (
    FROM_ABOVE,
    AgentSettings,
    Done,
    Failed,
    Handover,
    Overdue,
    Promote,
    Start,
    Stop,
    Work,
)
from skerry.cluster.monitor import WorkerMonitor
from skerry.cluster.standby import Standby
from skerry.errors import MeshError, misuse
from skerry.net import values
from skerry.net.channel import Channel
from skerry.net.logged import LoggedTransport
from skerry.net.mpi.joining import join
from skerry.net.mpi.messages import MpiTransport
from skerry.net.mpi.pings import Responder
from skerry.net.sockets import SocketTransport
from skerry.net.transport import LinkBroke, LinkFault, LinkPartitioned, Peers, Transport
from skerry.net.wire import frame
from skerry.shipping.checks.files import leftovers, watcher
from skerry.system.linux import (
    Semaphore,
    allow_descendants_of,
    end_with_parent,
    is_readable,
    poll_briefly,
)
from skerry.system.log_file import LogFile
from skerry.worker import interrupts, replicas
from skerry.worker.context import Slot, State, Worker, enter
from skerry.worker.executor import Executor
from skerry.worker.memory import pool
from skerry.worker.setups import require_setups
from skerry.worker.shields import cap_on_data
from skerry.worker.spill import default_folder, spill

Listeners = Sequence[socket.socket]

_SPARES_KEPT = 1.0  # seconds of idleness: longer than a read keeps a large mesh waiting


def run_rank(
    settings: AgentSettings,
    monitor: WorkerMonitor,
    agent_pid: int,
    control: socket.socket,
    aside: socket.socket | None,
    listeners: Listeners,
) -> None:
    """`monitor` is the agent's view of this worker, whose board and bell the two share."""
    # An idle worker blocks for ever on its agent, so the kernel must end it if the agent dies.
    end_with_parent()
    if os.getppid() != agent_pid:
        return
    allow_descendants_of(agent_pid)
    booting.is_worker = True
    with contextlib.suppress(OSError):  # out of memory, the kernel should not pick a daemon
        Path("/proc/self/oom_score_adj").write_text("1000")
    channel = Channel(control)
    stopped = MeshError("this rank was told to stop, by SIGTERM")
    signal.signal(signal.SIGTERM, lambda *_: _fail(monitor, channel, stopped))
    # A process that a user's function forks is no rank, and must not end as if it had succeeded.
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    if isinstance(sys.stdout, io.TextIOWrapper):  # a worker is killed, with no chance to flush
        sys.stdout.reconfigure(line_buffering=True)
    np.seterr(all="ignore")  # nobody would see the warnings, and they would come once a tile
    try:
        _serve(settings, monitor, channel, Channel(aside) if aside else None, listeners)
    except BaseException as error:
        _fail(monitor, channel, error)


def _fail(monitor: WorkerMonitor, channel: Channel, error: BaseException) -> NoReturn:
    """Tell the agent, and end on the spot.

    Nothing is raised, because a user's `except` could turn that into a value. Nor is any buffer
    freed, as a peer may yet copy out of one.
    """
    try:
        if not channel.unsent:  # A signal may have come halfway through another message.
            channel.send(frame(_report(monitor, error)))
        sys.stdout.flush()
    finally:
        os._exit(0)


def _report(monitor: WorkerMonitor, error: BaseException) -> Failed:
    site = monitor.board[Slot.SITE]
    if isinstance(error, MeshError):
        # Most such errors are only the effects of a failure elsewhere.
        secondhand = not (error.lasting or isinstance(error, LinkFault))
        ends = error.ends if isinstance(error, (LinkPartitioned, LinkBroke)) else ()
        suspect = ends[1] if isinstance(error, LinkPartitioned) else None
        failure = Failed(f"{monitor.name}: {error}", site, secondhand, error.lasting, suspect, ends)
    else:
        lines = "".join(traceback.format_exception(error))
        failure = Failed(f"{monitor.name} failed:\n{lines}", site)
    # A file's name may hold bytes that are not UTF-8, which a message's text must be.
    return failure._replace(reason=failure.reason.encode(errors="backslashreplace").decode())


def _serve(
    settings: AgentSettings,
    monitor: WorkerMonitor,
    channel: Channel,
    aside: Channel | None,
    listeners: Listeners,
) -> None:
    rank, board, standby = monitor.rank, monitor.board, None
    done: Done | None
    borrowed = 0
    while True:
        enter(board, State.IDLE)
        if settings.cores:
            poll_briefly(partial(is_readable, channel.sock, 0))
        if pool.pages and not is_readable(channel.sock, _SPARES_KEPT):
            pool.clear()
        messages = channel.receive(FROM_ABOVE)
        while messages:
            message = messages.pop(0)
            enter(board, State.WORKING)
            if isinstance(message, Stop):
                return
            if isinstance(message, Start):
                worker = Worker(rank, message.mesh, board)
                worker.fail = partial(_fail, monitor, channel)
                worker.tell_overdue = lambda x: channel.send(frame(Overdue(_report(monitor, x))))
                worker.cores = max(1, settings.cores)
                worker.transport = _transport(worker, message, settings, listeners, monitor.bell)
                executor, worker.disk = Executor(worker), message.disk
                worker.lost_disks = message.lost_disks
                if aside and isinstance(worker.transport, LoggedTransport):
                    report = partial(_report, monitor)
                    standby = Standby(worker, worker.transport, settings.generation, aside, report)
                interrupts.listen(worker)
                free = 0 if message.spill is None else spill.open(_expanded(message.spill))
                shows_files = int(watcher.prepare())
                require_setups(message.added_setups, message.setup)
                mappable = 0 if message.spill is None else spill.mappable()
                room = free // len(settings.ranks), mappable, cap_on_data(), shows_files
                channel.send(frame(Done(message.number, {rank: values.encode(room)})))
            elif isinstance(message, Promote | Handover) and standby:
                standby.hear(message)
            elif isinstance(message, Work) and not message.batch:
                board[Slot.BATCH] = message.number
                interrupts.look_for_swallowed()
                replies = {rank: values.encode(executor.inventory())}
                channel.send(frame(Done(message.number, replies)))
            elif isinstance(message, Work):
                if message.cores != borrowed:
                    worker.cores = max(1, settings.cores, borrowed := message.cores)
                done = _run_batch(worker, executor, standby, message)
                worker.rests += not (messages or is_readable(channel.sock, 0))
                channel.send(frame(done))
            message = done = None  # its payloads may be large


def _run_batch(worker: Worker, executor: Executor, standby: Standby | None, work: Work) -> Done:
    worker.payloads, board = [pickle.loads(data) for _, data in work.payloads], worker.board
    batch = pickle.loads(work.batch)
    board[Slot.LEFT] = board[Slot.LENGTH] = len(batch.instructions)
    board[Slot.FILED], board[Slot.BATCH] = 0, work.number
    if standby:
        standby.begin(work)
    executor.run(batch)
    notes = standby.end(executor.names) if standby else {}
    board[Slot.SITE] = 0  # a finished line is not to blame for what happens next
    is_silent = worker.reply is None or worker.has_abandoned or work.notes is not None
    replies = {} if is_silent else {worker.rank: values.encode(worker.reply)}
    worker.payloads, worker.reply = [], None
    return Done(work.number, replies, notes)


def _transport(
    worker: Worker, start: Start, settings: AgentSettings, listeners: Listeners, bell: Semaphore
) -> Transport:
    by_rank = {rank: endpoint for agent in start.agents for rank, endpoint in agent.workers.items()}
    endpoints = [by_rank[rank] for rank in range(len(by_rank))]
    peers = Peers(worker.rank, endpoints, settings.secret, settings.deadline, start.encrypt)
    leftovers.is_the_meshs = partial(_joins_workers, peers, start.transport)
    worker.time_to_doubt = TIME_TO_DOUBT if start.awaits_links and start.agents[1:] else 0.0
    # A replacement has only its peers' messages, and none of the pages that they share.
    replicas.machines[:] = [] if start.keeps_logs else [x.machine for x in endpoints]
    connect = partial(
        SocketTransport,
        peers,
        listeners,
        worker.note_wait,
        worker.note_partition,
        start.awaits_links,
    )
    if start.keeps_logs:
        sharers = len(settings.ranks if settings.name else endpoints)  # Stand-ins have one disk.
        new_file = partial(_log_file, sharers, worker.board)
        logged = LoggedTransport(connect, peers, worker.note_wait, new_file, worker.seconds_at_work)
        logged.sockets.polls = bool(settings.cores)
        return logged
    (sockets := connect()).polls = bool(settings.cores)
    if start.transport == "tcp" or len(endpoints) == 1:
        return sockets
    mpi, code = join(worker.rank, endpoints, sockets, settings.ports, worker.note_work)
    on_wait = partial(worker.note_wait, state=State.POLLING)
    transport = MpiTransport(mpi, peers, on_wait, worker.note_turn)
    turns = ctypes.c_int64.from_buffer(worker.board, Slot.TURNS * worker.board.itemsize)
    transport.answer_pings(Responder(code, bell, ctypes.addressof(turns)))
    return transport


def _joins_workers(peers: Peers, transport: str, *ports: int) -> bool:
    """MPI chooses its own ports."""
    return transport != "tcp" or any(x.tcp[1] in ports for x in peers.endpoints)


def _log_file(sharers: int, board: memoryview) -> LogFile:
    def show_life() -> None:
        board[Slot.PROGRESS] += 1

    return LogFile(spill.folder or default_folder(), sharers, show_life)


def _expanded(folder: str) -> str:
    """A node's scratch folder is often known only there, by a variable such as $TMPDIR."""
    if unset := re.search(r"\$\{?\w+\}?", expanded := os.path.expandvars(folder)):
        raise misuse(f"spill={folder!r} names {unset[0]}, which is not set on this machine")
    return expanded
