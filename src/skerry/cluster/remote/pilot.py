"""What an engine runs on each machine of an allocation: it starts agents when the driver asks.

The engine carries only public keys, out in the `Request` and back in the `Offer`. Each end works
out the secret of their link from those, so no secret is in a command line, a file or a queue.
"""

import contextlib
import fcntl
import hmac
import socket
import threading
from collections.abc import Iterable

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from skerry.cluster import numerics
from skerry.cluster.local import AgentProcess
from skerry.cluster.messages import AgentSettings
from skerry.cluster.remote.protocol import PILOT, Offer, Refused, Starting
from skerry.cluster.remote.seating import measure_speed
from skerry.errors import MeshError
from skerry.linux import is_readable
from skerry.net import connections, tls
from skerry.net.channel import Channel

_SIOCGIFADDR = 0x8915
_PATIENCE = 600.0  # seconds; the driver gives up far sooner, and closes the link
_GRACE = 3.0  # seconds for an agent to end its workers


def link_secret(own: X25519PrivateKey, theirs: bytes) -> bytes:
    shared = own.exchange(X25519PublicKey.from_public_bytes(theirs))
    return hmac.digest(shared, b"skerry pilot", "sha256")


class Pilot:
    """An agent lasts as long as the link that asked for it, or until the next is asked for."""

    def __init__(
        self,
        driver_key: bytes,
        id: str,
        name: str,
        address: str,
        cores: int,
        memory: int,
        data: str | None = None,
        ports: range | None = None,
    ) -> None:
        self._agent: AgentProcess | None = None
        self._lock = threading.RLock()
        own, listener = X25519PrivateKey.generate(), connections.listen(address, ports)
        credentials = tls.issue(link_secret(own, driver_key), PILOT)
        connections.acceptor([listener], credentials).attend(
            lambda link: threading.Thread(target=self._serve, args=(link,), daemon=True).start()
        )
        place, key = listener.getsockname(), own.public_key().public_bytes_raw()
        software = numerics.versions(), numerics.instruction_sets()
        self.offer = Offer(
            id, name, place, key, cores, memory, *software, data, ports, measure_speed()
        )

    def stop(self, only: AgentProcess | None = None) -> None:
        with self._lock:
            if self._agent and only in (None, self._agent):
                self._agent.stop(_GRACE)
                self._agent = None

    def _serve(self, link: Channel) -> None:
        with link.sock, contextlib.suppress(OSError):
            settings = link.take(AgentSettings, _PATIENCE)
            with self._lock:
                self.stop()  # two generations must never share the machine's memory
                try:
                    agent = self._agent = AgentProcess(settings)
                except OSError as error:  # The machine is short of processes, files or memory.
                    return link.put(Refused(str(error)), _PATIENCE)
            try:
                link.put(agent.info(_PATIENCE, lambda: link.put(Starting(), _PATIENCE)), _PATIENCE)
                while not is_readable(link.sock, _PATIENCE) or not link.receive(AgentSettings):
                    pass
            except MeshError as error:
                link.put(Refused(str(error)), _PATIENCE)
            finally:
                self.stop(agent)


def address_of(interface: str) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        request = interface.encode().ljust(64, b"\0")
        return socket.inet_ntoa(fcntl.ioctl(sock, _SIOCGIFADDR, request)[20:24])


def addresses_facing(hosts: Iterable[str]) -> Iterable[str]:
    """This machine's address on the route to each host that can be found."""
    for host in hosts:
        with socket.socket(type=socket.SOCK_DGRAM) as sock, contextlib.suppress(OSError):
            sock.connect((host, 9))  # this only looks up the route
            yield sock.getsockname()[0]
