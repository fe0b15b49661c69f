"""What runs on each Dask worker: two tasks, and the process of the pilot that the first starts."""

import contextlib
import os
import select
import socket
from typing import Any

from skerry.cluster import helpers
from skerry.cluster.local import GRACE, machine_memory, physical_memory
from skerry.cluster.messages import Failed
from skerry.cluster.remote.holder import CUT_OFF
from skerry.cluster.remote.pilot import Host, PilotSettings, offer_to
from skerry.cluster.remote.protocol import Offer
from skerry.cluster.remote.slurm.script import USABLE
from skerry.net import wire
from skerry.system.linux import is_readable
from skerry.system.threads import in_background
from skerry.system.watchdog import TICK, Watchdog, comes_true, is_unanswered, keep_alive

_UNCALLED = 20.0  # seconds after which a pilot that the script has not called ends
_SOON = 0.2


def start(key: bytes, share: Any, of_host: float, of_worker: float, has_limit: bool) -> bytes:
    """Start a pilot for the driver of this public key, and return its offer.

    `share` has a `Host`'s fields. Its cores are the fraction `of_host` of all Dask's on this host,
    and `of_worker` of this worker's. Dask lets limits add up to more memory than there is.
    """
    from distributed import get_worker

    worker, host = get_worker(), Host(*share)
    most = min(
        physical_memory() * of_host, machine_memory() * (of_worker if has_limit else of_host)
    )
    address = "127.0.0.1" if worker.address.startswith("inproc:") else worker.ip
    host = host._replace(address=address, memory=min(host.memory, int(USABLE * most)))
    pilot = helpers.Helper(__name__, process_group=0)  # which keeps Ctrl-C from it
    try:
        pilot.tell(PilotSettings(key, host, None))
        answer = pilot.first_word(Offer | Failed)
    finally:
        in_background(_end_with, worker, pilot)
    if isinstance(answer, Failed):
        raise OSError(answer.reason)
    return bytes(wire.frame(answer))


def _end_with(worker: Any, pilot: helpers.Helper) -> None:
    """End the pilot when its Dask worker closes, since the worker's process may live on."""
    while worker.status.name not in ("closing", "closed", "failed"):
        if is_readable(pilot.channel.sock, _SOON):
            break
    helpers.end([pilot], 2 * GRACE)


def stay(offer: bytes) -> None:
    """Run until the pilot of this offer has ended, and take none of Dask's threads meanwhile."""
    from distributed import secede

    secede()
    place = wire.parse(offer, Offer).place
    with contextlib.suppress(OSError):
        while True:  # A pilot drops a silent caller in time, and one that has ended refuses it.
            with socket.create_connection(place) as sock:
                while sock.recv(1024):
                    pass


def main() -> None:
    """Be a pilot, until the Dask worker or the script ends, or the script lets go."""
    worker = helpers.link_to_starter()
    with contextlib.suppress(OSError):
        if pilot := offer_to(worker):
            comes_true(lambda: pilot.holder or is_readable(worker.sock, 0), _UNCALLED, pause=0.02)
            if pilot.holder:
                _await_loss(pilot.holder.sock, worker.sock)
            pilot.stop()
    os._exit(0)


def _await_loss(script: socket.socket, worker: socket.socket) -> None:
    """Wait until either link closes, or the script's machine has long been out of reach."""
    reach, poller = Watchdog(CUT_OFF), select.poll()
    keep_alive(script, on=True)
    for sock in script, worker:
        poller.register(sock, select.POLLIN)
    while not (poller.poll(1000 * TICK) or reach.expired(alive=not is_unanswered(script))):
        pass
