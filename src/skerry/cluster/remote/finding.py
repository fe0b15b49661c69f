"""From the address of a Ray cluster that the user gave to a link with a holder there."""

import contextlib
import errno
import importlib.util
import secrets
import socket
import time
from collections.abc import Sequence
from typing import NamedTuple

from skerry.cluster.remote import holder, probes, secret
from skerry.cluster.remote.protocol import (
    DISK_OFFSET,
    GATEWAY,
    NODE,
    AskMeshes,
    Machine,
    Meshes,
    MeshStatus,
    NodeCall,
    NodeStatus,
    Place,
    connect,
    parse_places,
)
from skerry.errors import MeshError
from skerry.net.channel import Channel
from skerry.net.connections import address_of
from skerry.system.threads import in_parallel
from skerry.system.watchdog import Watchdog

AUTO = "auto"  # as Ray has it: whichever cluster this machine is in
_ANSWER = 2.0  # seconds for one node
_NOBODY = 10.0  # seconds to keep calling an address where nothing answers
_NO_HEAD = 60.0  # seconds to let nodes that do answer choose a head
CROWDED = 16.0  # seconds for a node that a thousand others are calling
_JOINING = 15.0
_HELLO, _MACHINES = NodeCall(), NodeCall(ask_machines=True)


class Status(NamedTuple):
    head: str
    machines: tuple[Machine, ...]
    meshes: tuple[MeshStatus, ...] = ()
    missing_heads: tuple[Place, ...] = ()  # hosts in `--head` that are not among the machines


class NodeLink:
    """It stays open between questions, since a handshake costs a node far more than an answer."""

    def __init__(self, place: Place, key: bytes) -> None:
        self._place, self._key = place, key
        self._channel: Channel | None = None

    def ask(self, call: NodeCall, patience: float = _ANSWER) -> NodeStatus | OSError:
        is_new = self._channel is None
        try:
            host, port = self._place
            self._channel = self._channel or connect((host, port + 1), self._key, NODE, patience)
            self._channel.put(call, patience)
            status: NodeStatus = self._channel.take(NodeStatus, patience)
        except OSError as error:
            self.close()
            # An old link that was closed says nothing of whether the node is there now.
            return error if is_new or isinstance(error, TimeoutError) else self.ask(call, patience)
        return status

    def close(self) -> None:
        if self._channel:
            self._channel.close()
        self._channel = None


def ask_nodes(
    places: Sequence[Place], key: bytes, call: NodeCall = _HELLO
) -> dict[Place, NodeStatus | OSError]:
    def ask(place: Place) -> NodeStatus | OSError:
        with contextlib.closing(NodeLink(place, key)) as link:
            return link.ask(call)

    return dict(zip(places, in_parallel(ask, places), strict=True))


def best_head(answers: dict[Place, NodeStatus | OSError]) -> tuple[Place, NodeStatus] | None:
    """After a cut there may be two. The one with more followers stays, or else the first listed."""
    heads = [(p, s) for p, s in answers.items() if isinstance(s, NodeStatus) and s.term]
    return max(heads, key=lambda head: head[1].followers, default=None)


def other_release(answers: dict[Place, NodeStatus | OSError]) -> OSError | None:
    errors = (x for x in answers.values() if isinstance(x, OSError))
    return next((x for x in errors if x.errno == errno.EPROTO), None)


class Finder:
    """It remembers the heads that nodes list, so it can follow a cluster that has re-formed."""

    def __init__(self, address: str) -> None:
        self.address = address
        this_machine = f"127.0.0.1,{socket.gethostname()}"
        self._places = parse_places(address if address != AUTO else this_machine)
        self._last: Place | None = None  # the head that was last found
        self._most_followers = 0  # that it has been seen to have
        self._key = b""
        self._others = set[str]()  # the names of that head's followers, in the last settled status

    @property
    def heads(self) -> str:
        """An address that names every head that is known by now."""
        return ",".join(f"{host}:{port}" for host, port in self._places)

    def connect(self, patience: float = _NO_HEAD) -> Channel:
        """A link to a new holder."""
        waiting = Watchdog(patience, blocking=patience)
        while head := self._find(patience, _HELLO):
            try:
                assert head.gateway
                return connect(head.gateway, self._key, GATEWAY, 2 * _ANSWER)
            except OSError as error:
                if waiting.expired():
                    raise MeshError(f"the head at {self.address} is silent: {error}") from None
                time.sleep(0.25)
        if not importlib.util.find_spec("ray"):
            raise MeshError('joining a Ray cluster needs Ray here too: pip install "skerry[ray]"')
        address = AUTO if self.address == AUTO else "{}:{}".format(*self._places[0])
        return holder.start_process("skerry.cluster.remote.ray_group", address)

    def status(self, patience: float = _NOBODY) -> Status:
        if not (head := self._find(patience, _MACHINES)):
            raise MeshError(
                f"no cluster of `skerry node` answers at {self.address}. For one that Ray started, "
                f"use `ray status`"
            )
        try:
            assert head.gateway
            channel = connect(head.gateway, self._key, GATEWAY, 2 * _ANSWER)
            with channel.sock:
                channel.put(AskMeshes(), _NOBODY)
                return Status(head.gateway[0], head.machines, channel.take(Meshes, _NOBODY).meshes)
        except OSError as error:
            raise MeshError(f"the head at {self.address} gave no status: {error}") from None

    def settled_status(self, deadline: float = 0.0) -> Status:
        """The machines, once those that were joining have. Ray's own clusters list none.

        Given a mesh's `deadline`, it waits for a head that pauses, and for the next to be chosen.
        """
        waiting = Watchdog(_JOINING, blocking=_NOBODY)
        patience = max(_NO_HEAD, deadline) if deadline else _NOBODY
        while head := self._find(patience, _MACHINES, max(_NOBODY, deadline), needs_ray=False):
            machines = head.machines + head.joining * self._has_everyone(head)
            if sum(not m.silent for m in machines) > head.followers or waiting.expired():
                others = [x for x in head.heads if x != self._last and len(head.heads) > 1]
                missing = tuple(x for x in others if not _is_among(x, machines))
                assert self._last
                own, heard = _disk_of(self._last), (m for m in machines if not m.silent)
                self._others = {m.name for m in heard if (m.address, m.disk_port) != own}
                return Status(self.address, machines, missing_heads=missing)
            time.sleep(0.2)
        return Status(self.address, ())

    def _has_everyone(self, head: NodeStatus) -> bool:
        """Whether all who followed the last head have called this one. The store needs no Ray, so
        it need then wait for none."""
        names = {machine.name for machine in head.machines + head.joining}
        return bool(self._others) and self._others <= names

    def _find(
        self, patience: float, call: NodeCall, silence: float = _NOBODY, needs_ray: bool = True
    ) -> NodeStatus | None:
        """A head that is ready, or None for a cluster that `skerry node` did not start.

        It gives up after `patience` seconds, or after `silence` if no node answers at all.
        """

        def is_ready(head: NodeStatus) -> bool:
            return bool(head.gateway) or (not needs_ray and self._has_everyone(head))

        if self._last:  # asking every head is slow if one of them is down
            head = best_head(ask_nodes([self._last], self._key, call))
            if head and is_ready(head[1]) and not self._is_deserted(*head):
                self._learn_heads([head[1]])
                return self._follow(*head)
        waiting, path = Watchdog(patience, blocking=_NO_HEAD), secret.location()
        self._key = secret.read(path) if path.exists() else secrets.token_bytes(32)
        while True:
            answers = ask_nodes(self._places, self._key, call)
            nodes = [status for status in answers.values() if isinstance(status, NodeStatus)]
            if any(isinstance(answer, PermissionError) for answer in answers.values()) > len(nodes):
                raise MeshError(
                    f"the cluster at {self.address} refused the secret in {path}"
                    f"{'' if path.exists() else ', which is missing'}; copy that file from the "
                    f"head, or name it in {secret.VARIABLE}"
                )
            if self._learn_heads(nodes):
                continue
            waiting.limit = min(patience, max(_NO_HEAD, silence) if nodes else silence)
            if (head := best_head(answers)) and is_ready(head[1]):
                if not self._may_be_outvoted(*head, answers) or waiting.expired():
                    return self._follow(*head)
            elif not nodes and not self._last and self._is_plain_ray(answers):
                return None
            elif waiting.expired():
                why = "its nodes have no head yet" if nodes else answers[self._places[0]]
                raise MeshError(f"no cluster answers at {self.address}: {why}")
            time.sleep(0.25)

    def _learn_heads(self, nodes: Sequence[NodeStatus]) -> bool:
        """Returns whether any is new. The operator may have added hosts to `--head`."""
        known, listed = self._places, (place for node in nodes for place in node.heads)
        self._places = tuple(dict.fromkeys((*known, *listed)))
        return not set(self._places) <= set(known)

    def _follow(self, place: Place, head: NodeStatus) -> NodeStatus:
        self._most_followers = max(head.followers, self._most_followers * (place == self._last))
        self._last = place
        return head

    def _is_deserted(self, place: Place, head: NodeStatus) -> bool:
        """Whether so many have left our head that they could have formed a larger cluster."""
        return place == self._last and 2 * head.followers < self._most_followers

    def _may_be_outvoted(
        self, place: Place, head: NodeStatus, answers: dict[Place, NodeStatus | OSError]
    ) -> bool:
        """Whether those who have left it are alive, and are about to have a head of their own."""
        if not self._is_deserted(place, head):
            return False
        undecided = [x for x, s in answers.items() if isinstance(s, NodeStatus) and not s.gateway]
        if not undecided:
            return False
        status = ask_nodes([place], self._key, _MACHINES)[place]
        loyal = (
            [m for m in status.machines if not m.silent] if isinstance(status, NodeStatus) else []
        )
        return not all(_is_among(node, loyal) for node in undecided)

    def _is_plain_ray(self, answers: dict[Place, NodeStatus | OSError]) -> bool:
        """Asked when no node has answered. It raises if they are of another release."""
        if error := other_release(answers):
            raise MeshError(f"cannot use the cluster at {self.address}: {error.strerror}")
        if self.address == AUTO or len(self._places) > 1:
            return self.address == AUTO
        return probes.all_answer(self._places, _ANSWER) and not _is_a_node(self._places[0])


def _disk_of(head: Place) -> tuple[str | None, int]:
    return address_of(head[0]), head[1] + DISK_OFFSET


def _is_among(place: Place, machines: Sequence[Machine]) -> bool:
    """Whether an entry of `--head` means one of these machines."""
    listens = _disk_of(place)
    return any((machine.address, machine.disk_port) == listens for machine in machines)


def _is_a_node(place: Place) -> bool:
    """One that a crowd keeps busy is slow to refuse a stranger, but its kernel accepts at once."""
    try:
        socket.create_connection((place[0], place[1] + 1), _ANSWER).close()
    except OSError:
        return False
    stranger = NodeLink(place, secrets.token_bytes(32))
    return isinstance(stranger.ask(_HELLO, CROWDED), PermissionError)
