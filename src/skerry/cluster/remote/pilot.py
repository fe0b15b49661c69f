"""What an engine runs on each machine of an allocation: it starts agents when the driver asks.

The engine carries only public keys, out in the `Request` and back in the `Offer`. Each end works
out the secret of their link from those, so no secret is in a command line, a file or a queue.
"""

import contextlib
import hmac
import socket
import threading
from collections.abc import Iterable
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from skerry.cluster import helpers, numerics
from skerry.cluster.agent_process import AgentProcess
from skerry.cluster.local import GRACE
from skerry.cluster.messages import AgentSettings, Failed, Notice
from skerry.cluster.remote.ballast import Ballast
from skerry.cluster.remote.protocol import Expect, Held, Offer, Probe, Starting
from skerry.cluster.remote.rank_assignment import measure_speed
from skerry.errors import MeshError
from skerry.net import connections
from skerry.net.channel import Channel
from skerry.system.linux import is_readable
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK

_LONG_PROBE = 0.25  # seconds for each part, which outlast a busy neighbour's turns
_PATIENCE = 600.0  # seconds; the driver gives up far sooner, and closes the link


def link_secret(own: X25519PrivateKey, theirs: bytes) -> bytes:
    """Only the two ends have it, and not for long. So TLS would add nothing but its cost."""
    shared = own.exchange(X25519PublicKey.from_public_bytes(theirs))
    return hmac.digest(shared, b"skerry pilot", "sha256")


class Host(NamedTuple):
    """A machine as its engine knows it, with the allocation's share of its cores and memory."""

    id: str
    name: str
    address: str
    cores: int
    memory: int

    def __str__(self) -> str:
        return f"machine {self.name} ({self.address})"


class PilotSettings(NamedTuple):
    driver_key: bytes
    host: Host
    ports: range | None


class Pilot:
    """An agent lasts as long as the link that asked for it, or until another takes its place."""

    def __init__(self, driver_key: bytes, host: Host, ports: range | None) -> None:
        self._agents: dict[AgentProcess, AgentSettings] = {}
        self._lock = threading.RLock()
        self._reserve: AgentProcess | None = None
        self._ballast = Ballast()
        self.is_leaving = False
        self.holder: Channel | None = None  # on Dask, the link that keeps this pilot
        private, listener = X25519PrivateKey.generate(), connections.listen(host.address, ports)
        connections.serve_each(listener, link_secret(private, driver_key), self._serve)
        place, key = listener.getsockname(), private.public_key().public_bytes_raw()
        software = numerics.versions() | numerics.packages(), numerics.instruction_sets()
        self.offer = Offer(
            host.id,
            host.name,
            place,
            key,
            host.cores,
            host.memory,
            *software,
            ports,
            measure_speed(host.cores),
        )

    def has_agent(self) -> bool:
        with self._lock:
            return not all(agent.has_ended() for agent in self._agents)

    def give_notice(self, notice: Notice) -> None:
        """Tell the agents that this machine is about to go, and start no more."""
        with self._lock:
            self.is_leaving = True
            for agent in self._agents:
                agent.tell(notice)

    def stop(self, only: AgentProcess | None = None) -> None:
        with self._lock:
            helpers.end(ending := [x for x in self._agents if only in (None, x)], GRACE)
            self._agents = {x: own for x, own in self._agents.items() if x not in ending}

    def _serve(self, link: Channel) -> None:
        if isinstance(settings := link.take(AgentSettings | Held | Probe, _PATIENCE), Probe):
            speed = measure_speed(self.offer.cores, _LONG_PROBE)
            return link.put(self.offer._replace(speed=speed), _PATIENCE)
        if isinstance(settings, Held):
            self.holder = link
            threading.Event().wait()  # The link closes with this process, which tells the holder.
        if not settings.ranks:
            return self._stand_by(link, settings)
        with self._lock:
            # On a busy machine, a start that was given up may get here after the next one.
            if is_readable(link.sock, 0):
                return
            if self.is_leaving:
                return link.put(Failed("it has given notice, and is about to go"), _PATIENCE)
            # Only agents of one session, with different ranks, may share the machine's memory.
            for other, own in self._agents.items():
                if own.secret != settings.secret or {*own.ranks} & {*settings.ranks}:
                    self.stop(other)
            agent, self._reserve, ballast = self._reserve, None, self._ballast
            try:
                agent = agent if agent and agent.take_on(settings) else AgentProcess(settings)
                self._agents[agent] = settings
            except OSError as error:  # The machine is short of processes, files or memory.
                return link.put(Failed(str(error)), _PATIENCE)
        try:
            info = agent.info(_PATIENCE, lambda: link.put(Starting(), _PATIENCE))
            pids = [x.pid for x in info.workers.values()]
            if ballast.blocks:
                in_background(ballast.give_way, pids)
            elif settings.ballast:
                in_background(Ballast().precede, settings.ballast, pids)
            link.put(info, _PATIENCE)
            while not is_readable(link.sock, _PATIENCE) or not link.receive(AgentSettings):
                pass
        except MeshError as error:
            link.put(Failed(str(error)), _PATIENCE)
        finally:
            self.stop(agent)

    def _stand_by(self, link: Channel, settings: AgentSettings) -> None:
        """Keep a reserve, and touched memory, while this link lasts and there is no agent."""
        nbytes, is_growing = 0, True
        try:
            while True:
                if is_readable(link.sock, 0 if is_growing else TICK):
                    nbytes = max([nbytes, *(x.nbytes for x in link.receive(Expect))])
                with self._lock:
                    if not (self._agents or self._reserve):
                        self._reserve, self._ballast = AgentProcess(settings), Ballast()
                    wanted = 0 if self._agents else min(nbytes, self.offer.memory)
                is_growing = self._ballast.grow(wanted)
        finally:
            self._end_reserve()

    def _end_reserve(self) -> None:
        with self._lock:
            self._ballast.shrink(0)
            if reserve := self._reserve:
                self._reserve = None
                helpers.end([reserve], 0)


def offer_to(starter: Channel) -> Pilot | None:
    """Become the pilot that this process's starter asks for, and tell it the outcome."""
    settings = starter.take(PilotSettings, helpers.COLD_START)
    try:
        pilot = Pilot(*settings)
    except (OSError, ValueError) as error:  # It has no port, or the driver's key is no key.
        starter.put(Failed(str(error)), helpers.PATIENCE)
        return None
    with contextlib.suppress(OSError):  # The caller learns that when it next reads the link.
        starter.put(pilot.offer, helpers.PATIENCE)
    return pilot


def addresses_facing(hosts: Iterable[str]) -> Iterable[str]:
    """This machine's address on the route to each host that can be found."""
    for host in hosts:
        with socket.socket(type=socket.SOCK_DGRAM) as sock, contextlib.suppress(OSError):
            sock.connect((host, 9))  # this only looks up the route
            yield sock.getsockname()[0]
