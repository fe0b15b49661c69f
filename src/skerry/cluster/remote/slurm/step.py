"""The pilots of a running job, which an `srun` beside the driver starts and listens to."""

import collections
import contextlib
import os
import re
import secrets
import select
import signal
import subprocess
import sys
import time
from collections.abc import Collection, Sequence
from functools import partial
from typing import TextIO

from skerry.cluster.helpers import COLD_START
from skerry.cluster.remote.protocol import Offer
from skerry.cluster.remote.slurm import commands
from skerry.cluster.remote.slurm.script import WATCHWORD_VARIABLE
from skerry.net import wire
from skerry.system.linux import end_with_parent
from skerry.system.threads import in_background
from skerry.system.watchdog import comes_true

_OPTIONS = (
    *("--job-name=skerry", "--export=ALL", "--ntasks-per-node=1", "--whole", "--cpu-bind=none"),
    "--overlap",  # The driver may itself be a step.
    # The loss of one pilot or one node must not end the rest.
    *("--no-kill", "--kill-on-bad-exit=0", "--wait=0"),
)
# A prologue may hold a token. Other users can read a command line, but not the environment.
_RUN_SCRIPT = ("/bin/bash", "-c", 'eval "$SKERRY_SCRIPT"', "skerry")
_NEWS = re.compile(r"skerry-pilot (\S+) (starting|failed|here|(?:[0-9a-f]{2})+) (\w+)\n")
_SLURMS_OWN = "srun: ", "slurmstepd"  # Errors quote these lines.
_PIECE = 2**16  # bytes, which is all that a pipe holds
_ANSWER = 2.0  # seconds for running pilots to answer, or to end


class Step:
    def __init__(
        self, job: str, nodes: Sequence[str], script: str, words: Sequence[str], log: TextIO | None
    ) -> None:
        """`words` are for `task.main`. It must be made by a thread that outlives it."""
        self.nodes, self._log = nodes, log
        self.offers: dict[str, Offer] = {}
        self.failed: list[str] = []  # nodes whose prologue or Python ended with no offer
        self.said: collections.deque[str] = collections.deque(maxlen=6)  # the last lines printed
        self._heard: dict[str, float] = {}  # when each node last spoke
        self._began, self._watchword = time.monotonic(), secrets.token_hex(16)
        size = f"--jobid={job}", f"--nodes={len(nodes)}", f"--ntasks={len(nodes)}"
        self._srun = subprocess.Popen(
            ["srun", *size, *_OPTIONS, *_RUN_SCRIPT, *words],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=commands.environment()
            | {"SKERRY_SCRIPT": script, WATCHWORD_VARIABLE: self._watchword},
            preexec_fn=partial(end_with_parent, signal.SIGTERM),
        )
        self._reader = in_background(self._read)

    @property
    def has_ended(self) -> bool:
        return not self._reader.is_alive()

    def silent(self, seconds: float) -> list[str]:
        """The nodes that have no pilot yet, and have not said for so long that one is starting."""
        now = time.monotonic()
        starting = (name for name in self.nodes if name not in self.offers)
        if now - self._began > COLD_START:
            return list(starting)
        return [name for name in starting if now - self._heard.get(name, self._began) > seconds]

    def answering(self, nodes: Collection[str]) -> bool:
        """Whether all these pilots answer now, over Slurm's own links."""
        assert self._srun.stdin
        asked = time.monotonic()
        with contextlib.suppress(OSError):
            self._srun.stdin.write(b"\n")
            self._srun.stdin.flush()
        return comes_true(lambda: all(self._heard.get(x, 0.0) >= asked for x in nodes), _ANSWER)

    def stop(self) -> None:
        """Pilots end when their input does, so that Slurm records the step as completed."""
        assert self._srun.stdin
        with contextlib.suppress(OSError):
            self._srun.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._srun.wait(_ANSWER if self.offers else 0)
        self._srun.terminate()

    def _read(self) -> None:
        """The pilots write to standard output. The prologue and the user's functions, which
        may print other people's text, have standard error, where nothing is taken for news."""
        assert self._srun.stdout and self._srun.stderr
        # Errors are read first, since the news of a failure has them quoted.
        takers = {self._srun.stderr.fileno(): self._pass_on, self._srun.stdout.fileno(): self._hear}
        unfinished, poller = dict.fromkeys(takers, b""), select.poll()
        for fd in takers:
            poller.register(fd, select.POLLIN)
        while takers:
            ready = dict(poller.poll())
            for fd in [fd for fd in takers if fd in ready]:
                data = os.read(fd, _PIECE)
                lines = (unfinished[fd] + data).splitlines(keepends=True)
                is_cut = data and not data.endswith((b"\n", b"\r"))
                unfinished[fd] = lines.pop() if is_cut else b""
                for line in lines:
                    takers[fd](line.decode(errors="replace"))
                if not data:
                    poller.unregister(fd)
                    del takers[fd]

    def _hear(self, line: str) -> None:
        """A site's start-up files may print here too, but nobody else knows the watchword."""
        if not (news := _NEWS.fullmatch(line)) or news[3] != self._watchword:
            return self._pass_on(line)
        name, word, _ = news.groups()
        self._heard[name] = time.monotonic()
        if word == "failed":
            self.failed.append(name)
        elif word not in ("starting", "here") and name not in self.offers:
            self.offers[name] = wire.parse(bytes.fromhex(word), Offer)

    def _pass_on(self, line: str) -> None:
        self.said.append(line.strip())
        with contextlib.suppress(OSError):  # A full disk must not end the mesh.
            if self._log:
                print(line, end="", file=self._log, flush=True)
            elif not line.startswith(_SLURMS_OWN):
                print(line, end="", file=sys.stderr, flush=True)
