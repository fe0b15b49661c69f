"""The life of a mesh's share of a Dask cluster: queued for, started, watched and given back.

This uses only the public methods of the user's `Client`. A task starts a pilot on each worker, and
another then runs for as long as that pilot does. The second task's name books the cores.
"""

import contextlib
import math
import random
import secrets
import socket
import threading
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from skerry.cluster.messages import Failed
from skerry.cluster.remote.allocation import hang_up
from skerry.cluster.remote.dask.choosing import booked, free_part, shares, task_key, waiting_tasks
from skerry.cluster.remote.pilot import Host, link_secret
from skerry.cluster.remote.placement import RayNode, Shape, idle_parts, shape_for
from skerry.cluster.remote.protocol import (
    PILOT,
    Ended,
    Granted,
    Held,
    Offer,
    Renew,
    Request,
    Waiting,
    connect,
)
from skerry.net import wire
from skerry.net.channel import Channel
from skerry.system.linux import is_readable
from skerry.system.threads import in_background, in_parallel
from skerry.system.watchdog import TICK, Watchdog, comes_true

FREEING = 1.5  # seconds for pilots to end their workers, before the cores go to the next mesh
_REACH = 10.0  # seconds for a pilot that is running to answer the script
# Seconds for a nanny to restart a lost worker, before a recovery makes do with fewer cores.
_RESTART = 5.0
_STILL_LACKS = 10.0  # seconds for which a driver's word that it lacks cores holds
_UNANSWERED = Waiting("Dask's scheduler has not answered")
_AT_ONCE = 1024
_URGENT = 10**6  # a priority, so that our short tasks pass those that Dask has queued


class _Again(Exception):
    """The workers that were chosen will not do, so others must be chosen."""


class _Over(Exception):
    """The allocation has ended. The argument is an `Ended`."""


class Booking:
    """A thread talks to Dask, so that a slow scheduler never makes the holder seem lost."""

    def __init__(self, client: Any, key: X25519PrivateKey, request: Request) -> None:
        self._client, self._key, self._request = client, key, request
        self._state: Waiting | Granted | Ended = _UNANSWERED
        self._silence = Watchdog(request.patience)  # the scheduler's
        self._began, self._mark = time.monotonic(), secrets.token_hex(8)
        self._workers: dict[str, Any] = {}  # as last listed. These and the rest are by address.
        self._tasks: dict[str, list[Any]] = {}  # Dask's futures
        self._links: dict[str, Channel] = {}  # A pilot ends when its link closes.
        self._late: set[str] = set()  # workers that were slow to start a pilot
        self._demand: list[Any] = []
        self._spares = 0  # of the machines that were last chosen
        self._lacking, self._asked = 0, -math.inf  # cores, and when the driver last said so
        self._idle: dict[str, tuple[int, int]] = {}
        self._released, self._lock = threading.Event(), threading.Lock()
        self._thread = in_background(self._live)

    def poll(self) -> Waiting | Granted | Ended:
        state = self._state
        return _UNANSWERED if isinstance(state, Waiting) and self._silence.expired() else state

    def confirm(self, renewal: Renew) -> None:
        """Dask does not say why a worker was lost, so there is nothing to look into."""

    def time_left(self) -> float:
        return math.inf

    def is_wanted(self) -> bool:
        """Idle workers may be charged for, and `adapt` can retire those that are given back."""
        return True

    def idle_cores(self, lacking: int) -> dict[str, tuple[int, int]]:
        self._lacking, self._asked = lacking, time.monotonic()
        return self._idle

    def release(self) -> None:
        """The pilots are told from here, since the thread may be waiting for the scheduler."""
        self._released.set()
        _dismiss(list(self._links.values()))
        self._thread.join()

    def _live(self) -> None:
        try:
            while True:
                with contextlib.suppress(_Again):
                    self._watch(self._start(self._queue()))
                self._give_back(self._tasks)
                self._pause(random.SystemRandom().random())  # or two meshes would collide again
        except _Over as over:
            self._state = over.args[0]
        except Exception as error:  # Dask raises many kinds.
            self._state = Ended(f"its Dask client failed: {error!r}", lasting=True)
        with contextlib.suppress(Exception):  # A client that has closed has no tasks left.
            self._give_back(self._tasks)
            self._client.cancel(self._demand)

    def _pause(self, seconds: float) -> None:
        if self._released.wait(seconds):
            raise _Over(Ended("the mesh was closed"))
        if self._client.status in ("closing", "closed"):
            raise _Over(Ended("its Dask client has been closed", lasting=True))

    def _look(self) -> list[RayNode]:
        """List what other meshes have left of each worker."""
        self._pause(0)
        self._workers = self._client.scheduler_info(n_workers=-1)["workers"]
        tasks, needed = self._client.processing(), self._request.memory
        self._silence.feed()
        return [
            free_part(address, worker, booked(tasks.get(address, ()), but=self._mark), needed)
            for address, worker in self._workers.items()
        ]

    def _shape(self, nodes: list[RayNode], without: set[str]) -> Shape:
        nodes = [node._replace(answers=False) if node.id in without else node for node in nodes]
        request, waited = self._request, time.monotonic() - self._began
        has_nanny = any(worker["nanny"] for worker in self._workers.values())
        if request.fewest is not None and has_nanny and waited < _RESTART:
            request = request._replace(fewest=None, spares=0)
        return shape_for(request, nodes, waited)

    def _queue(self) -> dict[RayNode, int]:
        """Wait until enough cores are free, and return those to take."""
        while True:
            nodes = self._look()
            for shape in self._shape(nodes, self._late), self._shape(nodes, set()):
                if not shape.shortage:
                    self._spares = shape.spares
                    return shares(shape, nodes)
            threads = sum(worker["nthreads"] for worker in self._workers.values())
            free = sum(node.cores for node in nodes)
            others = f". Other meshes have {threads - free} more" * (threads > free)
            self._state = Waiting(shape.shortage + others)
            self._ask_for(max(1, sum(shape.bundles) - free))
            self._pause(min(TICK, 0.05 + (time.monotonic() - self._began) / 10))

    def _ask_for(self, missing: int) -> None:
        """Show `adapt` waiting work for so many more cores, in tasks that no worker can run."""
        per_job, cluster = 1, self._client.cluster
        # Only a `SpecCluster` has jobs. Its own thread may be changing them.
        with contextlib.suppress(AttributeError, RuntimeError, ZeroDivisionError):
            per_job = max(1, len(cluster.plan) // len(cluster.worker_spec))
        threads = [worker["nthreads"] for worker in self._workers.values()]
        if (count := waiting_tasks(missing, threads, per_job)) != len(self._demand):
            old, unmet = self._demand, {"skerry-is-waiting": 1}
            keys = [task_key("waiting", 0, secrets.token_hex(8)) for _ in range(count)]
            self._demand = keys and self._client.map(abs, range(count), key=keys, resources=unmet)
            self._client.cancel(old)

    def _submit(self, address: str, name: str, cores: int, *arguments: object) -> Any:
        """Run a function of `task` on one worker."""

        # A local function is sent whole. So the scheduler needs no Skerry, and a worker that has
        # none raises an error, where it would otherwise fail to read its messages.
        def run(*arguments: object) -> object:
            from skerry.cluster.remote.dask import task

            return getattr(task, name)(*arguments)

        key = f"{task_key(name, cores, self._mark)}-{secrets.token_hex(8)}"
        future = self._client.submit(run, *arguments, key=key, workers=[address], priority=_URGENT)
        self._tasks.setdefault(address, []).append(future)
        return future

    def _start(self, taken: Mapping[RayNode, int]) -> Granted:
        self._state = Waiting("its machines are starting", placed=True)
        threads, starts = Counter[str](), {}
        for worker in self._workers.values():
            threads[worker["host"]] += worker["nthreads"]
        for node, cores in taken.items():
            worker = self._workers[node.id]
            host = Host(node.id, node.id, "", cores, node.memory * cores // node.cores)
            parts = cores / threads[worker["host"]], cores / worker["nthreads"]
            order = self._request.key, tuple(host), *parts, bool(worker["memory_limit"])
            starts[node.id] = self._submit(node.id, "start", cores, *order)
            self._submit(node.id, "stay", cores, starts[node.id])
        quiet = Watchdog(self._request.patience)

        def poll() -> None:
            nodes = self._look()
            free = {node.id: node.cores for node in nodes}
            if any(free.get(node.id, 0) < cores for node, cores in taken.items()):
                raise _Again  # A worker has left, or another mesh asked for it at the same time.
            if quiet.expired() and (late := [x for x in starts if not starts[x].done()]):
                self._late.update(late)
                if not self._shape(nodes, self._late).shortage:
                    raise _Again
                self._state = Waiting(f"Dask worker {late[0]} is busy, paused or slow to start")

        answers = in_parallel(self._call, starts.values(), _AT_ONCE, poll)
        failed = {x: said for x, said in zip(starts, answers) if isinstance(said, Failed)}
        self._pause(TICK if failed else 0)  # for the scheduler to notice a worker that has died
        poll()
        for address, failure in failed.items():
            is_lasting = failure.lasting and self._request.may_crowd  # One with arrays tries again.
            raise _Over(Ended(f"Dask worker {address} {failure.reason}", is_lasting, tuple(failed)))
        return Granted(tuple(answers), self._spares)

    def _call(self, start: Any) -> Offer | Failed:
        """Wait for a pilot, and make the link that keeps it."""
        try:
            offer: Offer = wire.parse(start.result(), Offer)
        except ImportError as error:
            return Failed(f"cannot import Skerry: {error}. Install the same on both", lasting=True)
        except Exception as error:  # It is the task's own, or Dask's.
            return Failed(f"failed to start: {error!r}")
        try:
            link = connect(offer.place, link_secret(self._key, offer.key), PILOT, _REACH)
            link.put(Held(), _REACH)
        except OSError as error:
            return Failed(
                f"answers through Dask, but the script cannot reach it on port {offer.place[1]} of "
                f"{offer.place[0]}: {error}. A mesh connects to its workers directly, so run the "
                f"script inside the cluster's network, or give Dask an `interface` that it reaches",
                lasting=True,
            )
        with self._lock:
            if start in self._tasks.get(offer.id, ()):
                self._links[offer.id] = link
            else:  # It was given back meanwhile.
                hang_up(link)
        return offer

    def _watch(self, grant: Granted) -> None:
        """Give back the workers that are lost, and keep `adapt` from retiring the others."""
        self._state, answered = grant, -math.inf
        while True:
            # Dask raises many kinds while its scheduler is away, and the mesh does not need that.
            with contextlib.suppress(Exception):
                if self._client.nthreads().keys() != self._workers.keys():
                    self._look()
                ended = {x for x, link in self._links.items() if is_readable(link.sock, 0)}
                self._give_back(ended | (self._tasks.keys() - self._workers.keys()))
                self._keep_busy({x.id: x for x in grant.offers if x.id in self._links})
                lacking = self._lacking * (time.monotonic() < self._asked + _STILL_LACKS)
                if not lacking:
                    self._idle = {}
                elif answered < (answered := self._asked):
                    own = {x.id: x.cores for x in grant.offers}
                    self._idle = idle_parts(self._request, self._look(), own)
                self._ask_for(max(0, lacking - sum(cores for cores, _ in self._idle.values())))
            self._pause(TICK)

    def _keep_busy(self, offers: Mapping[str, Offer]) -> None:
        """`adapt` spares a worker that has a long task. But it ends a whole batch job to retire one
        of its workers, so every other worker on our hosts gets such a task too."""
        by_host = {self._workers[address]["host"]: offer for address, offer in offers.items()}
        for address, worker in self._workers.items():
            is_idle = all(
                x.status in ("finished", "cancelled") for x in self._tasks.get(address, ())
            )
            if is_idle and (offer := offers.get(address) or by_host.get(worker["host"])):
                self._tasks[address], cores = [], offer.cores if address in offers else 0
                self._submit(address, "stay", cores, bytes(wire.frame(offer)))

    def _give_back(self, addresses: Iterable[str]) -> None:
        """End these workers' pilots, and then the tasks that book their cores."""
        addresses = list(addresses)
        with self._lock:
            tasks = [task for x in addresses for task in self._tasks.pop(x, ())]
            links = [self._links.pop(x) for x in addresses if x in self._links]
        _dismiss(links)
        comes_true(lambda: all(is_readable(link.sock, 0) for link in links), FREEING)
        for link in links:
            link.close()
        if tasks:
            self._client.cancel(tasks)


def _dismiss(links: Iterable[Channel]) -> None:
    """Tell pilots to end. Each link stays open for reading, which shows when its pilot has."""
    for link in links:
        with contextlib.suppress(OSError):
            link.sock.shutdown(socket.SHUT_WR)
