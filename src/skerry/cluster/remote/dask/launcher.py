"""The launcher of a mesh on a Dask client's workers."""

import contextlib
import math
import socket
import threading
from functools import partial
from typing import Any

from skerry.cluster.remote import holder
from skerry.cluster.remote.allocation import Engine
from skerry.cluster.remote.dask.booking import FREEING, Booking
from skerry.cluster.remote.launcher import RemoteLauncher
from skerry.cluster.remote.protocol import Request
from skerry.net.channel import Channel
from skerry.system.threads import in_background


class DaskLauncher(RemoteLauncher):
    def __init__(self, client: Any, request: Request, queue_timeout: float | None) -> None:
        name = "the thread that holds its Dask workers"
        engine = Engine("on Dask", name, self._start_holder, keep_failed=10.0, is_quick=True)
        super().__init__(engine, request, queue_timeout)
        self._book = partial(Booking, client, self._key)
        self._holder: threading.Thread | None = None

    def _start_holder(self) -> Channel:
        def hold(driver: Channel) -> None:
            with contextlib.suppress(OSError):
                holder.hold(driver, driver.take(Request, math.inf), self._book)

        ours, theirs = socket.socketpair()
        ours.setblocking(False)
        theirs.setblocking(False)
        self._holder = in_background(hold, Channel(theirs))
        return Channel(ours)

    def _give_back(self) -> None:
        """Wait until the cores are free, as the next line may ask for them or close the client."""
        super()._give_back()
        thread, self._holder = self._holder, None
        if thread:
            thread.join(2 * FREEING)
