"""From the address that the user gave to an open link with the cluster's broker."""

import contextlib
import importlib.util
import secrets
import socket
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from skerry.booting import python_command
from skerry.cluster.remote import probes, secret
from skerry.cluster.remote.protocol import (
    ANYONE,
    BROKER,
    NODE,
    AskStatus,
    NodeStatus,
    Place,
    Status,
    connect,
    first_message,
    parse_places,
)
from skerry.errors import MeshError
from skerry.net.channel import Channel
from skerry.net.wire import frame, parse

AUTO = "auto"  # as Ray has it: whichever cluster this machine is in
_ANSWER = 2.0  # seconds for one node
_NOBODY = 10.0  # seconds to keep calling an address where nothing answers
_NO_HEAD = 60.0  # seconds to let nodes that do answer choose a head
_JOINING = 15.0
_ATTACH = 25.0


def ask_nodes(
    places: Sequence[Place], key: bytes, identity: int = ANYONE
) -> dict[Place, NodeStatus | OSError]:
    def ask(place: Place) -> NodeStatus | OSError:
        try:
            channel = connect((place[0], place[1] + 1), key, identity, NODE, _ANSWER)
            with channel.sock:
                return first_message(channel, NodeStatus, _ANSWER)
        except OSError as error:
            return error

    with ThreadPoolExecutor(min(32, len(places))) as pool:
        return dict(zip(places, pool.map(ask, places), strict=True))


def best_head(answers: dict[Place, NodeStatus | OSError]) -> tuple[Place, NodeStatus] | None:
    """After a cut there may be two. The one with more followers stays, or else the first listed."""
    heads = [(p, s) for p, s in answers.items() if isinstance(s, NodeStatus) and s.term]
    return max(heads, key=lambda head: head[1].followers, default=None)


def _this_machine() -> str:
    return f"127.0.0.1,{socket.gethostname()}"


class Finder:
    """It remembers the heads that nodes list, so it can follow a cluster that has re-formed."""

    def __init__(self, address: str) -> None:
        self.address = address
        self._places = parse_places(address if address != AUTO else _this_machine())
        self._broker: tuple[Place, bytes] | None = None
        self._expected = 0  # machines, counting those that are still joining

    def connect(self, patience: float = _NO_HEAD) -> Channel:
        with contextlib.suppress(OSError):
            if self._broker:  # asking every head is slow if one of them is down
                return connect(*self._broker, ANYONE, BROKER, _ANSWER)
        began, path = time.monotonic(), secret.location()
        key = secret.read(path) if path.exists() else secrets.token_bytes(32)
        while True:
            answers = ask_nodes(self._places, key)
            nodes = [status for status in answers.values() if isinstance(status, NodeStatus)]
            if any(isinstance(answer, PermissionError) for answer in answers.values()) > len(nodes):
                raise MeshError(
                    f"the cluster at {self.address} refused the secret in {path}"
                    f"{'' if path.exists() else ', which is missing'}; copy that file from the "
                    f"head, or name it in {secret.VARIABLE}"
                )
            if nodes and not set(nodes[0].heads) <= set(self._places):
                self._places = tuple(dict.fromkeys((*self._places, *nodes[0].heads)))
                continue
            head = best_head(answers)
            found = (head[1].broker, key) if head and head[1].broker else None
            self._expected = 1 + head[1].followers if head else 0
            if not nodes and self._is_plain_ray(answers):
                found = self._attach()
            with contextlib.suppress(OSError):
                if found:
                    self._broker = found
                    return connect(*found, ANYONE, BROKER, 2 * _ANSWER)
            if time.monotonic() - began > min(patience, _NO_HEAD if nodes else _NOBODY):
                why = "its nodes have no head yet" if nodes else answers[self._places[0]]
                raise MeshError(f"no cluster answers at {self.address}: {why}")
            time.sleep(0.25)

    def status(self, patience: float = _NOBODY) -> Status:
        channel = self.connect(patience)
        try:
            with channel.sock:
                channel.send(frame(AskStatus()))
                return first_message(channel, Status, _NOBODY)
        except OSError as error:
            raise MeshError(f"the head at {self.address} gave no status: {error}") from None

    def settled_status(self) -> Status:
        """The status, once the machines that were in the middle of joining have done so."""
        status, give_up = self.status(), time.monotonic() + _JOINING
        while len(status.machines) < self._expected and time.monotonic() < give_up:
            time.sleep(0.2)
            status = self.status()
        self._expected = 0
        return status

    def _is_plain_ray(self, answers: dict[Place, NodeStatus | OSError]) -> bool:
        if self.address == AUTO or len(self._places) > 1:
            return self.address == AUTO
        # A node of ours that was only slow to answer is asked once more.
        again = [place for place, answer in answers.items() if isinstance(answer, TimeoutError)]
        return probes.all_answer(self._places, _ANSWER) and not (
            again and isinstance(ask_nodes(again, b"")[again[0]], PermissionError)
        )

    def _attach(self) -> tuple[Place, bytes]:
        if not importlib.util.find_spec("ray"):
            raise MeshError('joining a Ray cluster needs Ray here too: pip install "skerry[ray]"')
        address = AUTO if self.address == AUTO else "{}:{}".format(*self._places[0])
        command = python_command("skerry.cluster.remote.attach", address)
        try:
            done = subprocess.run(command, capture_output=True, timeout=_ATTACH)
        except subprocess.TimeoutExpired:
            cause = f"no answer for {_ATTACH:g} s"
        else:
            if done.stdout:
                return parse(done.stdout, tuple[Place, bytes] | None)
            cause = done.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise MeshError(
            f"could not join the Ray cluster at {self.address}. This machine must be one of its "
            f"nodes, and all must have Skerry installed. Ray said:\n  {cause}"
        )
