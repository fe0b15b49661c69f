"""The one process that talks to Ray. It serves each driver on a thread of its own."""

import contextlib
import logging
import select
import socket
import threading
import time
from typing import Any

import ray

from skerry.cluster.local import allow_many_files
from skerry.cluster.messages import AgentSettings
from skerry.cluster.remote import actors
from skerry.cluster.remote.protocol import (
    BROKER,
    Alive,
    Awake,
    Evicted,
    Granted,
    MeshStatus,
    Place,
    Refused,
    Request,
    Share,
    Started,
    Status,
    Waiting,
    read_request,
)
from skerry.cluster.remote.queue import Ticket, schedule
from skerry.cluster.remote.survey import Survey
from skerry.net import tls, watchdog
from skerry.net.channel import Channel
from skerry.net.connections import acceptor
from skerry.net.wire import Garbled, frame

_log = logging.getLogger(__name__)

_START = 20.0  # seconds for the next host to start, however short the mesh's deadline
_STOP = 1.0
_PROBES_A_SECOND = 250  # machines that are asked if they are there, while nobody waits for them
_ASLEEP = 5.0  # seconds without a word, after which a driver is taken to be suspended
_SELDOM = 60.0
_FRESH = 3.0  # seconds for which an answer from Ray's head shows that it is there


class Broker:
    def __init__(self, place: Place, secret: bytes) -> None:
        allow_many_files()
        self._survey, self._tickets = Survey(), list[Ticket]()
        self._lock, self._changed = threading.Lock(), threading.Event()
        self.queueing = False
        self._survey.refresh()
        self._surveyed = self._used = time.monotonic()
        listener = socket.create_server(place, backlog=1024)
        self.place: Place = listener.getsockname()
        acceptor([listener], tls.issue(secret, str(BROKER))).attend(
            lambda own: threading.Thread(target=self._serve, args=(own,), daemon=True).start()
        )

    def run(self, idle_limit: float = float("inf")) -> None:
        """Look at the cluster and answer the queue, until nobody has called for `idle_limit` s."""
        survey = self._survey
        while self._tickets or time.monotonic() - self._used < idle_limit:
            self._changed.clear()
            began = time.monotonic()
            try:
                survey.refresh()
            except Exception as error:  # Ray raises many kinds; drivers notice the silence
                _log.warning("Ray's head did not answer: %r", error)
                time.sleep(watchdog.TICK)
                continue
            self._surveyed = time.monotonic()
            with self._lock:
                # A mesh is placed only on machines that have answered since it asked.
                tickets = [ticket for ticket in self._tickets if ticket.arrived <= began]
                tickets = [ticket for ticket in tickets if ticket.cores or not ticket.asleep]
                if survey.settled:
                    schedule(tickets, survey.machines, time.monotonic())
            self.queueing = any(
                isinstance(t.answer, Waiting) and t.answer.for_others for t in tickets
            )
            hurry = not survey.settled or any(not ticket.cores for ticket in tickets)
            self._changed.wait(0.1 + len(survey.machines) / 1000 if hurry else self._rest())

    def is_fresh(self) -> bool:
        return time.monotonic() - self._surveyed < _FRESH + self._rest() - watchdog.TICK

    def _rest(self) -> float:
        return max(watchdog.TICK, len(self._survey.machines) / _PROBES_A_SECOND)

    def _serve(self, channel: Channel) -> None:
        with channel.sock, contextlib.suppress(OSError):
            try:
                message = read_request(channel, _START)
            except Garbled as error:
                channel.send(frame(Refused(f"the head cannot understand it: {error}")))
                raise
            if isinstance(message, Request):
                self._serve_mesh(driver := _Driver(self, channel, message.deadline), message)
                while True:  # it was evicted, and must be able to read that when it wakes
                    driver.wait(watchdog.TICK)
            else:
                channel.put(self._status(), _START)
        self._used = time.monotonic()

    def _serve_mesh(self, driver: "_Driver", request: Request) -> None:
        ticket, hosts = Ticket(request, time.monotonic()), list[Any]()
        with self._lock:
            self._tickets.append(ticket)
        self._changed.set()
        try:
            told = None
            while not isinstance(told, (Granted, Refused)):
                driver.wait(0.02)
                ticket.asleep = driver.quiet > _ASLEEP
                if (answer := ticket.answer) != told:
                    driver.tell(told := answer)
            if isinstance(told, Granted):
                for share in told.shares:
                    hosts.append(
                        actors.on(share.machine.id, actors.Host, num_cpus=share.cores).remote()
                    )
                    driver.wait(0)
                driver.tell(_start(driver, request, told, hosts))
            # One that is awake gives way by itself, with a checkpoint.
            while not (self.queueing and driver.quiet > request.lease + request.deadline):
                driver.wait(watchdog.TICK)
            driver.tell(Evicted())
        finally:
            self._stop(dict(zip(ticket.cores, hosts, strict=False)))
            with self._lock:
                self._tickets.remove(ticket)
            self._changed.set()

    def _stop(self, hosts: dict[str, Any]) -> None:
        """Give the workers a moment to free their memory, before their cores go to the next mesh.

        A lost machine is not waited for, since that mesh may be this one, recovering.
        """
        pending = {host.stop.remote(): machine for machine, host in hosts.items()}
        give_up = time.monotonic() + _STOP
        while pending and time.monotonic() < give_up:
            left = ray.wait(list(pending), num_returns=len(pending), timeout=0.05)[1]
            answering = {machine.id for machine in self._survey.machines if not machine.silent}
            pending = {task: pending[task] for task in left if pending[task] in answering}
        for host in hosts.values():
            ray.kill(host)

    def _status(self) -> Status:
        with self._lock:
            meshes = tuple(
                MeshStatus(
                    ticket.request.owner,
                    ticket.request.workers,
                    time.monotonic() - ticket.arrived,
                    ticket.cores,
                    getattr(ticket.answer, "reason", ""),
                )
                for ticket in self._tickets
            )
        return Status(self.place[0], tuple(self._survey.machines), meshes)


class _Driver:
    """The link to one driver, who may be idle or suspended for hours, but not gone or cut off."""

    def __init__(self, broker: Broker, channel: Channel, deadline: float) -> None:
        self._broker, self._channel, self._deadline = broker, channel, deadline
        self._ticker, self._unanswered, self._poller = watchdog.Ticker(), 0.0, select.poll()
        self.quiet = 0.0  # seconds since it last said that it was awake
        channel.sock.setblocking(False)
        self._poller.register(channel.sock, select.POLLIN)

    def tell(self, message: object) -> None:
        self._channel.send(frame(message))

    def wait(self, seconds: float) -> None:
        """Raises `OSError` once the driver has let go."""
        channel = self._channel
        self._poller.modify(channel.sock, select.POLLIN | select.POLLOUT * bool(channel.unsent))
        if self._poller.poll(1000 * min(seconds, self._ticker.remaining())):
            channel.flush()
            if channel.receive(Awake):
                self.quiet = 0.0
        if elapsed := self._ticker.tick():
            self.quiet += elapsed
            cut_off = watchdog.is_unanswered(channel.sock)
            self._unanswered = self._unanswered + elapsed if cut_off else 0.0
            if self._unanswered >= self._deadline + 2 * 2 * watchdog.TICK:
                raise TimeoutError
            # A sleeper is called seldom, so that its buffers do not fill.
            due = self.quiet < _SELDOM or self.quiet % _SELDOM < elapsed
            if due and self._broker.is_fresh() and not channel.unsent:
                self.tell(Alive(self._broker.queueing))


def _start(driver: _Driver, request: Request, grant: Granted, hosts: list[Any]) -> object:
    patience, ticker, waited = max(_START, request.deadline), watchdog.Ticker(), 0.0
    pending, infos = {}, {}
    for number, share in enumerate(grant.shares):
        settings = _settings(request, number, share, grant.instruction_set)
        pending[hosts[number].start.remote(settings, 2 * patience)] = number
        driver.wait(0)
    while pending and waited < patience:
        for task in ray.wait(list(pending), num_returns=len(pending), timeout=0.1)[0]:
            number, waited = pending.pop(task), 0.0
            try:
                infos[number] = ray.get(task)
            except ray.exceptions.RayError as error:
                cause = str(error).strip().splitlines()[-1]
                return Refused(f"{_name(grant.shares[number])} failed to start: {cause}", (number,))
        driver.wait(0)
        waited += ticker.tick()
    if late := tuple(pending.values()):
        names = ", ".join(_name(grant.shares[number]) for number in late[:4])
        return Refused(f"{names} did not start in {patience:g} s: paused, cut off or lost", late)
    return Started(tuple(infos[number] for number in sorted(infos)))


def _settings(request: Request, number: int, share: Share, instruction_set: str) -> AgentSettings:
    machine = share.machine
    return AgentSettings(
        number,
        tuple(share.ranks),
        machine.address,
        request.secret,
        request.deadline,
        request.path,
        preload=request.preload,
        name=machine.name,
        data=machine.data,
        ports=machine.ports,
        instruction_set=instruction_set,
        memory=share.memory,
    )


def _name(share: Share) -> str:
    machine, ranks = share.machine, share.ranks
    return f"machine {machine.name} ({machine.address}, rank {ranks[0]} to rank {ranks[-1]})"
