"""The library's own long-lived processes: agents, holders, and the servers of stand-in disks.

Each has a channel to the process that started it, and ends by itself when that closes.
"""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Callable, Collection
from typing import Any

from skerry.booting import python_command
from skerry.net.channel import Channel
from skerry.system.linux import is_readable, is_stopped
from skerry.system.watchdog import TICK, Watchdog, attempts, comes_true

COLD_START = 900.0  # seconds for Python to start, on a busy machine or from a cold file system
PATIENCE = 22.0  # seconds for which a helper may be stopped as it starts
MAYBE_FOR_MEMORY = "(by a person, or for want of memory)"  # of a process that has had SIGKILL


class Helper(subprocess.Popen[bytes]):
    """It runs a module's `main`, which calls `link_to_starter`. `options` are for `Popen`."""

    def __init__(self, module: str, *arguments: str, stdout: Any = 2, **options: Any) -> None:
        ours, theirs = socket.socketpair()
        ours.setblocking(False)
        self.channel, command = Channel(ours), python_command(module, *arguments)
        with theirs:
            super().__init__(command, stdin=theirs.fileno(), stdout=stdout, **options)

    def tell(self, settings: object) -> None:
        with contextlib.suppress(OSError):  # If it has ended already, `first_word` says how.
            self.channel.put(settings, PATIENCE)

    def first_word(
        self, expected: Any, patience: float = PATIENCE, on_life: Callable[[], object] = bool
    ) -> Any:
        """Wait for as long as it is not stopped, and call `on_life` at each tick of that.

        Raises an `OSError` that says what became of it.
        """
        stopped = Watchdog(patience)
        for _ in attempts(COLD_START, pause=0):
            if is_readable(self.channel.sock, TICK):
                try:
                    return self.channel.take(expected, patience)
                except ConnectionError:
                    if comes_true(self.has_ended, within=TICK):
                        raise OSError(f"it {fate(self.returncode)}") from None
                    raise
            if stopped.expired(alive := not is_stopped(self.pid)):
                raise TimeoutError(f"it has been stopped for {patience:g} s")
            if alive:
                on_life()
        raise TimeoutError(f"Python did not start in {COLD_START:g} s")

    def has_ended(self) -> bool:
        return self.poll() is not None

    def kill(self) -> None:
        """With all that it has forked, which is in the process group that it leads."""
        with contextlib.suppress(ProcessLookupError):  # The group may have gone just now.
            if not self.has_ended():
                os.killpg(self.pid, signal.SIGKILL)


def end(helpers: Collection[Helper], grace: float, patience: float = PATIENCE) -> None:
    """Dismiss helpers, and kill those that are left after `grace`.

    One that is writing to a stuck disk dies only when that returns, so `patience` limits the wait.
    """
    for helper in helpers:
        helper.channel.hang_up()
    comes_true(lambda: all(x.has_ended() or is_stopped(x.pid) for x in helpers), grace)
    for helper in helpers:
        helper.channel.close()
        helper.kill()
    comes_true(lambda: all(helper.has_ended() for helper in helpers), patience)


def link_to_starter() -> Channel:
    """A helper's end of its channel, which its own children do not inherit."""
    channel = Channel(socket.socket(fileno=os.dup(0)))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)  # gRPC aborts if descriptor 0 is ever free
    channel.sock.setblocking(False)
    return channel


def fate(code: int) -> str:
    """How a process ended, from its exit code or minus the signal that killed it."""
    if code >= 0:
        return f"exited with code {code}"
    hint = f" {MAYBE_FOR_MEMORY}" if code == -signal.SIGKILL else ""
    return f"was killed by signal {-code}, {signal.strsignal(-code)}{hint}"
