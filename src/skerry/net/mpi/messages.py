"""Transfers as MPI messages. No call here blocks inside MPI, where it would spin for ever."""

import contextlib
import os
import threading
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from skerry.errors import MeshError
from skerry.linux import sleep_until_worked
from skerry.net import watchdog
from skerry.net.base import Message, OnWait, Tag
from skerry.net.mpi.echoes import Echoes, OnTurn
from skerry.net.mpi.joining import job_order
from skerry.net.sockets import Endpoint, Probes
from skerry.units import GiB, KiB

_LONGEST = GiB  # MPI counts in 32 bits
_SHORT, _UNCONFIRMED = 2 * KiB, 16  # so many short messages to a peer may be sent on trust
_EAGER_FOR = 200e-6  # seconds without news, before a waiting worker starts to sleep
_LONGEST_SLEEP = 0.01
_LINGER = 2.0  # seconds after a transfer for which MPI may still have receipts to send
_TURN = 0.1  # seconds between turns at the echoes, at least
_WORK_A_TURN = 0.005  # and seconds of processor time


class _Posted(NamedTuple):
    peer: int
    expected: tuple[int, int] | None  # a receive's label and size


class MpiTransport:
    """A message's MPI tag is a hash of our tag and its size, and is checked on arrival."""

    def __init__(
        self,
        mpi: Any,
        endpoints: Sequence[Endpoint],
        deadline: float,
        on_wait: OnWait,
        on_turn: OnTurn,
    ) -> None:
        self._mpi, self._world, self._endpoints = mpi, mpi.COMM_WORLD, endpoints
        self._deadline, self._on_wait = deadline, on_wait
        self._places = np.argsort(job_order(endpoints)).tolist()
        self._labels = self._world.Get_attr(mpi.TAG_UB)
        self._sent = [0] * len(endpoints)
        self._lock, self._used = threading.Lock(), threading.Event()
        self._stranded: list[Any] = []  # MPI may yet write to a failed transfer's buffers
        self._echoes = Echoes(self._second_world(), self._places, on_turn)
        threading.Thread(target=self._linger, name="skerry-mpi", daemon=True).start()
        threading.Thread(target=self._answer, name="skerry-echoes", daemon=True).start()

    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        requests: list[Any] = []
        posted: list[_Posted] = []
        with self._lock:
            try:
                for peer, data in receives:
                    label, place = self._label(tag, data), self._places[peer]
                    for part in _parts(data.reshape(-1, copy=False)):
                        requests.append(self._world.Irecv(part, place, self._mpi.ANY_TAG))
                        posted.append(_Posted(peer, (label, len(part))))
                for peer, data in sends:
                    label, place = self._label(tag, data), self._places[peer]
                    for part in _parts(data.reshape(-1)):
                        requests.append(self._sender(peer, part)(part, place, label))
                        posted.append(_Posted(peer, None))
                self._wait(tag, requests, posted)
            except BaseException as error:
                self._stranded.append((requests, sends, receives))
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

    def _label(self, tag: Tag, data: np.ndarray) -> int:
        return int(hash((*tag, data.nbytes)) % self._labels)

    def _sender(self, peer: int, part: np.ndarray) -> Any:
        """A plain send may be buffered by the receiver without limit. A synchronous one is not."""
        count = self._sent[peer]
        self._sent[peer] += 1
        trusted = len(part) <= _SHORT and count % _UNCONFIRMED
        return self._world.Isend if trusted else self._world.Issend

    def _wait(self, tag: Tag, requests: list[Any], posted: list[_Posted]) -> None:
        left, probes = dict(enumerate(posted)), Probes(self._endpoints, self._deadline)
        statuses: list[Any] = []
        ticker, told = watchdog.Ticker(), -1
        news = turn = time.monotonic()
        while left:
            if done := self._mpi.Request.Testsome(requests, statuses):
                for index, status in zip(done, statuses):
                    _verify(tag, left.pop(index), status)
                news = time.monotonic()
                continue
            elapsed, peer = ticker.tick(), next(iter(left.values())).peer
            if elapsed or peer != told:
                self._on_wait(told := peer)
            if elapsed:  # MPI waits on a cut link for ever, so we test the way there ourselves
                probes.check(peers := {own.peer for own in left.values()}, elapsed)
                self._echoes.call(peers)
            if (now := time.monotonic()) - turn > _TURN:
                turn = now
                self._echoes.take_turn()
            if (quiet := now - news) < _EAGER_FOR:
                os.sched_yield()
            else:
                time.sleep(min(quiet / 16, _LONGEST_SLEEP))

    def _linger(self) -> None:
        """MPI moves only while it is called, and a peer may be waiting for our last receipt."""
        while self._used.wait():
            self._used.clear()
            for _ in range(20):
                time.sleep(_LINGER / 20)
                self._take_turn()

    def _answer(self) -> None:
        """Woken by the clock, this thread would make a stuck worker seem to be computing."""
        with contextlib.suppress(self._mpi.Exception, OSError):  # with no turns, none is blamed
            while True:
                time.sleep(_TURN)
                sleep_until_worked(_WORK_A_TURN)
                self._take_turn()

    def _take_turn(self) -> None:
        with self._lock:
            if not self._stranded:
                self._echoes.take_turn()


def _parts(flat: np.ndarray) -> list[np.ndarray]:
    data = flat.view(np.uint8)
    return [data[start : start + _LONGEST] for start in range(0, len(data), _LONGEST)]


def _verify(tag: Tag, posted: _Posted, status: Any) -> None:
    if posted.expected and posted.expected != (status.tag, status.count):
        raise MeshError(
            f"rank {posted.peer} is out of step: what it sent, {status.count} bytes, is not the "
            f"{posted.expected[1]} that were expected for {tag}"
        )
