"""Transfers as MPI messages. No call here blocks inside MPI, where it would spin for ever."""

import hmac
import os
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import MeshError
from skerry.net.mpi.joining import job_order
from skerry.net.mpi.pings import OnTurn, Pings, Responder
from skerry.net.seal import RECORD, Seal, records
from skerry.net.transport import Message, OnWait, Peers, Probes, Tag
from skerry.net.wire import Garbled
from skerry.system.linux import Semaphore
from skerry.system.threads import in_background
from skerry.system.watchdog import Ticker
from skerry.units import GiB, KiB

_LONGEST = GiB  # MPI counts in 32 bits
_SHORT, _UNCONFIRMED = 2 * KiB, 16  # so many short messages to a peer may be sent on trust
_WINDOW = 2 * RECORD  # sealed bytes in flight each way between two ranks, to bound memory
_MOST_COPIES = 4  # peers on other machines to which one buffer is on its way at a time
_EAGER_FOR = 200e-6  # seconds without news, before a waiting worker starts to sleep
_LONGEST_SLEEP = 0.01
_LINGER = 2.0  # seconds after a transfer for which MPI may still have receipts to send
_TURN = 0.1  # seconds between turns at the pings, at least


class _Posted(NamedTuple):
    request: Any
    buffer: Any  # kept alive for MPI
    expected: tuple[int, int] | None  # a receive's label and size


class _Flow:
    """One transfer's messages one way with one peer. The next lot is posted when one has passed."""

    def __init__(self, peer: int, lots: Iterator[list[_Posted]]) -> None:
        self.peer, self._lots = peer, lots
        self.unfinished = 0
        self.follower: _Flow | None = None  # it starts when this one ends

    def post(self) -> list[tuple["_Flow", _Posted]]:
        lot = next(self._lots, [])
        if not lot and self.follower:
            return self.follower.post()
        self.unfinished = len(lot)
        return [(self, posted) for posted in lot]


class MpiTransport:
    """A message's MPI tag is a hash of our tag and its size, and is checked on arrival."""

    def __init__(self, mpi: Any, peers: Peers, on_wait: OnWait, on_turn: OnTurn) -> None:
        self._mpi, self._world, self._peers, self._on_wait = mpi, mpi.COMM_WORLD, peers, on_wait
        self._places = np.argsort(job_order(peers.endpoints)).tolist()
        self._key = hmac.digest(peers.secret, b"mpi", "sha256")
        self._seals: dict[tuple[int, int], Seal] = {}  # by sender and receiver
        self._labels = self._world.Get_attr(mpi.TAG_UB)
        self._sent = [0] * len(peers.endpoints)
        self._lock, self._used = Semaphore(1), threading.Event()
        self._stranded: list[Any] = []  # MPI may yet write to a failed transfer's buffers
        self._pings = Pings(self._second_world(), self._places, on_turn)
        in_background(self._linger)

    def answer_pings(self, responder: Responder) -> None:
        """From now on, also while this rank is computing."""
        self._pings.respond_from_a_thread(self._mpi, responder, self._lock)

    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        flows = [_Flow(p, self._receiving(tag, p, x)) for p, x in _by_peer(receives).items()]
        alike: dict[int, list[_Flow]] = {}  # the flows that would each seal a copy of one buffer
        for peer, messages in _by_peer(sends).items():
            flow = _Flow(peer, self._sending(tag, peer, messages))
            is_copied = messages[0].nbytes > _SHORT and self._seal(self._peers.rank, peer)
            (earlier := alike.setdefault(id(messages[0]), []) if is_copied else []).append(flow)
            if len(earlier) > _MOST_COPIES:
                earlier[-1 - _MOST_COPIES].follower = flow
            else:
                flows.append(flow)
        with self._lock:
            try:
                self._wait(tag, flows)
            except BaseException as error:
                self._stranded.append((flows, sends, receives))
                if isinstance(error, self._mpi.Exception):
                    raise MeshError(
                        f"MPI failed in {tag}, as a peer is lost or out of step: {error}"
                    ) from None
                raise
        if not self._used.is_set():
            self._used.set()

    def offer(self, tag: Tag, peer: int, data: np.ndarray) -> bool:
        return False  # MPI would keep it in the receiver's own memory

    def _second_world(self) -> Any:
        """Every rank makes it together. Rank 0 stands for whichever is being waited for."""
        comm, request = self._world.Idup()
        while not request.Test():
            self._on_wait(0)
            time.sleep(_LONGEST_SLEEP / 4)
        return comm

    def _sending(self, tag: Tag, peer: int, messages: list[np.ndarray]) -> Iterator[list[_Posted]]:
        seal, place = self._seal(self._peers.rank, peer), self._places[peer]
        for lot in self._lots(tag, [data.reshape(-1) for data in messages], bool(seal)):
            posted = [
                _Posted(self._sender(peer, buffer)(buffer, place, label), buffer, None)
                for label, part in lot
                for buffer in (seal.wrap(part) if seal else [part])
            ]
            yield posted  # A failed transfer keeps this frame, and so these buffers.

    def _receiving(self, tag: Tag, peer: int, into: list[np.ndarray]) -> Iterator[list[_Posted]]:
        seal, place = self._seal(peer, self._peers.rank), self._places[peer]
        for lot in self._lots(tag, [data.reshape(-1, copy=False) for data in into], bool(seal)):
            rooms = [seal.rooms(part) if seal else [part] for _, part in lot]
            posted = [
                _Posted(self._world.Irecv(room, place, self._mpi.ANY_TAG), room, (label, len(room)))
                for (label, _), buffers in zip(lot, rooms)
                for room in buffers
            ]
            yield posted
            try:
                for (_, part), buffers in zip(lot, rooms):
                    if seal:
                        seal.unwrap(buffers, part)
            except Garbled as error:
                raise self._peers.blame(peer, error) from None

    def _lots(
        self, tag: Tag, messages: list[np.ndarray], is_sealed: bool
    ) -> Iterator[list[tuple[int, np.ndarray]]]:
        """The parts of the messages, each with its label. Unsealed, they are all one lot."""
        lot, size = [], 0
        for data in messages:
            label, flat = self._label(tag, data), data.view(np.uint8)
            for part in records(flat, RECORD if is_sealed else _LONGEST):
                lot.append((label, part))
                if is_sealed and (size := size + len(part)) >= _WINDOW:
                    yield lot
                    lot, size = [], 0
        if lot:
            yield lot

    def _seal(self, sender: int, receiver: int) -> Seal | None:
        peers = self._peers
        if peers.is_near(sender) and peers.is_near(receiver):
            return None
        if (sender, receiver) not in self._seals:
            self._seals[sender, receiver] = Seal(self._key, sender, receiver, peers.encrypt)
        return self._seals[sender, receiver]

    def _label(self, tag: Tag, data: np.ndarray) -> int:
        return int(hash((*tag, data.nbytes)) % self._labels)

    def _sender(self, peer: int, part: Any) -> Any:
        """A plain send may be buffered by the receiver without limit. A synchronous one is not."""
        count = self._sent[peer]
        self._sent[peer] += 1
        trusted = len(part) <= _SHORT and count % _UNCONFIRMED
        return self._world.Isend if trusted else self._world.Issend

    def _wait(self, tag: Tag, flows: list[_Flow]) -> None:
        left = dict(enumerate(entry for flow in flows for entry in flow.post()))
        requests = [posted.request for _, posted in left.values()]
        probes, ticker, told, statuses = Probes(self._peers), Ticker(), -1, list[Any]()
        news = turn = time.monotonic()
        awaited = set[int]()  # as of the last tick
        while left:
            if done := self._mpi.Request.Testsome(requests, statuses):
                more = []
                for index, status in zip(done, statuses):
                    flow, posted = left.pop(index)
                    _verify(tag, flow.peer, posted, status)
                    flow.unfinished -= 1
                    if not flow.unfinished:
                        more += flow.post()
                if more:
                    left = dict(enumerate([*left.values(), *more]))
                    requests = [posted.request for _, posted in left.values()]
                news = time.monotonic()
                continue
            elapsed, peer = ticker.tick(), next(iter(left.values()))[0].peer
            if elapsed or peer != told:
                self._on_wait(told := peer)
            if elapsed:  # MPI waits on a cut link for ever, so we test the way there ourselves
                probes.check(awaited := {flow.peer for flow, _ in left.values()})
                self._pings.ping(awaited)
            if (now := time.monotonic()) - turn > _TURN:
                turn = now
                self._pings.take_turn(awaited and {flow.peer for flow, _ in left.values()})
            if (quiet := now - news) < _EAGER_FOR:
                os.sched_yield()
            else:
                time.sleep(min(quiet / 16, _LONGEST_SLEEP))
        if awaited:  # no ping must be left on record as unanswered while we compute
            self._pings.take_turn()

    def _linger(self) -> None:
        """MPI moves only while it is called, and a peer may be waiting for our last receipt."""
        while self._used.wait():
            self._used.clear()
            for _ in range(20):
                time.sleep(_LINGER / 20)
                with self._lock:
                    if not self._stranded:
                        self._pings.take_turn()


def _by_peer(messages: Sequence[Message]) -> dict[int, list[np.ndarray]]:
    by_peer: dict[int, list[np.ndarray]] = {}
    for peer, data in messages:
        by_peer.setdefault(peer, []).append(data)
    return by_peer


def _verify(tag: Tag, peer: int, posted: _Posted, status: Any) -> None:
    if posted.expected and posted.expected != (status.tag, status.count):
        raise MeshError(
            f"rank {peer} is out of step: what it sent, {status.count} bytes, is not the "
            f"{posted.expected[1]} that were expected for {tag}"
        )
