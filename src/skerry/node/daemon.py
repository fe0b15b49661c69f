"""A node's life: find the head or become it, stay while that works, and start again when not.

There is no vote. Two heads can exist during a cut, which is safe: no node gives a core out twice,
and the store keeps its own majority. When the cut heals, the head with fewer followers gives way.
"""

import logging
import os
import socket
import subprocess
import time

from skerry.booting import python_command
from skerry.cluster import numerics
from skerry.cluster.remote import ballast, secret
from skerry.cluster.remote.finding import CROWDED, NodeLink, ask_nodes, best_head, other_release
from skerry.cluster.remote.protocol import NODE, Machine, NodeCall, NodeStatus, Place, StartPilot
from skerry.net import connections, tls
from skerry.net.channel import Channel
from skerry.node import processes
from skerry.node.config import Config, Port, claim_address
from skerry.node.kept_memory import KeptMemory
from skerry.node.membership import Membership
from skerry.node.pilots import Pilots
from skerry.system import watchdog
from skerry.system.linux import adopt_orphans, allow_many_files, is_readable
from skerry.system.threads import in_background, in_parallel

_log = logging.getLogger(__name__)

_HEAD_START = 5.0  # seconds given to the hosts listed earlier, when all start together
_MISSED = 2  # calls that a follower may miss, before it counts as silent
_FORGOTTEN = 60.0  # seconds of silence, after which a follower is no longer listed
_CALLS_A_SECOND = 200  # that the head gets from all its followers together
_SELDOM = 30.0  # seconds between calls, however many the followers
_AFTER_FAILURE = 3.0  # seconds before Ray is tried again, if it never started
_WORTH_SAYING = 5.0  # seconds of silence from the head
_ANSWER = 2.0  # seconds for a node to answer or to listen, unless it has a crowd
_STARTING = 0.2  # seconds between looks until the machine has joined


def _interval(followers: int) -> float:
    return min(followers / _CALLS_A_SECOND, _SELDOM)


def _wait_among(followers: int) -> float:
    return min(_ANSWER + 2 * _interval(followers), CROWDED)


class Followers:
    """The machines that call the head. The store finds its disks by this list."""

    def __init__(self) -> None:
        self._calls: dict[tuple[str, int], tuple[Machine, bool, float]] = {}
        self._count, self._counted = 0, -watchdog.TICK

    def note(self, machine: Machine, joined: bool) -> None:
        key = machine.address, machine.disk_port
        self._count += key not in self._calls
        self._calls[key] = machine, joined, time.monotonic()

    def count(self) -> int:
        """Those that are still calling, whether or not they have joined. Every call asks this."""
        if time.monotonic() - self._counted >= watchdog.TICK:
            self._counted = time.monotonic()
            self._count = sum(not machine.silent for machine, _ in self._listed())
        return self._count

    def joined(self) -> list[Machine]:
        return [machine for machine, joined in self._listed() if joined]

    def joining(self) -> list[Machine]:
        return [machine for machine, joined in self._listed() if not (joined or machine.silent)]

    def _listed(self) -> list[tuple[Machine, bool]]:
        due = time.monotonic() - (_MISSED + 1) * (watchdog.TICK + _interval(len(self._calls)))
        return [
            (machine._replace(silent=max(0.0, due - when)), joined)
            for machine, joined, when in list(self._calls.values())
            if due - when < _FORGOTTEN
        ]


class Node:
    def __init__(self, config: Config) -> None:
        self._config, self._own = config, config.own_entry()
        self._heads = ",".join(f"{host}:{port}" for host, port in config.heads)
        self._key = secret.read_or_create(config.secret_file)
        self._born, sets = time.monotonic(), numerics.instruction_sets()
        self._machine = Machine(
            *(config.name, config.address, config.cores, config.memory),
            *((sets[1:] or sets)[0], str(config.data), config.ports[Port.DISK]),
        )
        self._membership: Membership | None = None
        self._followers = Followers()
        self._pilots = Pilots(config.cores, lambda: self._membership)
        self._links = {place: NodeLink(place, self._key) for place in config.heads}
        self._head_silent, self._next_call, self._said = 0.0, 0.0, ""
        # A crowd that gave up on a busy head too soon would call again, and keep it busy.
        self._wait = _ANSWER
        self._ends: float | None = None  # once it has had a notice

    def run(self) -> None:
        """Run until a notice is over, or until an exception such as `KeyboardInterrupt`."""
        config = self._config
        allow_many_files()  # A head keeps a link to every follower.
        listener = socket.create_server(config.place(Port.NODE), backlog=4096)
        self._claim = claim_address(config)
        connections.serve_each(listener, tls.issue(self._key, NODE), self._answer)
        adopt_orphans()
        if ballast.is_worth_having():
            in_background(KeptMemory(config.memory).follow, self._pilots.pids)
        ticker, disk = watchdog.Ticker(), self._serve_disk()
        try:
            while self._stays():
                processes.reap()
                try:
                    if disk.poll() is not None:
                        self._say("the disk's server has ended, and is being started again")
                        time.sleep(watchdog.TICK)
                        disk = self._serve_disk()
                    self._stay_joined(ticker, spare=[disk.pid])
                except OSError as error:  # The disk is served though the temporary folder is full.
                    self._say(f"this machine cannot be in the cluster for now: {error}")
                    self._leave(spare=[disk.pid, *self._pilots.pids()])
                    time.sleep(_AFTER_FAILURE)
        finally:
            self._leave(spare=[])

    def give_notice(self) -> None:
        """End once no worker is left here, or else after the grace. A signal's handler calls it."""
        self._ends = self._ends or time.monotonic() + self._config.grace

    def _stays(self) -> bool:
        if not self._ends:
            return True
        left = self._ends - time.monotonic()
        return left > 0 and self._pilots.give_notice(left)

    def _stay_joined(self, ticker: watchdog.Ticker, spare: list[int]) -> None:
        if self._membership is None:
            self._join()
        elif reason := self._trouble(self._membership, ticker.tick()):
            self._say(f"leaving the cluster: {reason}")
            was_ready = self._membership.ready
            self._leave([*spare, *self._pilots.pids()])
            time.sleep(0 if was_ready else _AFTER_FAILURE)
        ready = self._membership and self._membership.ready
        time.sleep(ticker.remaining() if ready else _STARTING)

    def _serve_disk(self) -> subprocess.Popen[bytes]:
        """It ends when its standard input closes, as it does if this process is killed."""
        config = self._config
        settings = self._heads, config.name, config.data, *config.place(Port.DISK), config.ports[0]
        return subprocess.Popen(
            python_command(
                "skerry.node.run_disk", *map(str, (*settings, config.repair_after, config.rack))
            ),
            stdin=subprocess.PIPE,
            env=os.environ | {secret.VARIABLE: str(config.secret_file)},
            process_group=0,
        )

    def _join(self) -> None:
        config = self._config
        answers = self._ask_heads()
        alive = [place for place, answer in answers.items() if isinstance(answer, NodeStatus)]
        refused = [
            place for place, answer in answers.items() if isinstance(answer, PermissionError)
        ]
        if head := best_head(answers):
            place, status = head
            self._links[place].ask(NodeCall(self._machine), self._wait)  # so that it expects us
            if status.gateway:
                self._membership = Membership(config, self._key, place, status.term)
            else:  # a thousand callers must not keep it from starting
                time.sleep(status.followers / _CALLS_A_SECOND)
        elif refused and not (alive and alive[0] == self._own == config.heads[0]):
            self._say(
                f"{refused[0][0]} has another secret: copy its file to {config.secret_file}, "
                f"and start this node again"
            )
        elif alive and alive[0] == self._own:
            if self._own == config.heads[0] or time.monotonic() - self._born > _HEAD_START:
                self._followers = Followers()
                self._membership = Membership(config, self._key, None)
        elif not alive:
            why = f": {error.strerror}" if (error := other_release(answers)) else ""
            self._say(f"waiting for a head at {self._heads}{why}")
        self._head_silent = 0.0

    def _ask_heads(self) -> dict[Place, NodeStatus | OSError]:
        links = self._links
        answers = in_parallel(lambda place: links[place].ask(NodeCall(), self._wait), list(links))
        if crowds := [x.followers for x in answers if isinstance(x, NodeStatus)]:
            self._wait = _wait_among(max(crowds))
        elif any(isinstance(x, (TimeoutError, *connections.DROPPED)) for x in answers):
            self._wait = min(2 * self._wait, CROWDED)
        return dict(zip(links, answers, strict=True))

    def _trouble(self, membership: Membership, elapsed: float) -> str | None:
        if reason := membership.trouble(elapsed):
            return reason
        config = self._config
        if membership.head is None:
            if membership.ready:
                head = "{}:{}".format(*config.place(Port.RAY_HEAD))
                self._say(f"{config.name} has joined {head} as its head")
            best = best_head(ask_nodes(config.heads, self._key))
            return f"{best[0][0]} is the head now" if best and best[0] != self._own else None
        if (asked := time.monotonic()) < self._next_call:
            return None
        call = NodeCall(self._machine, membership.ready)
        answer = self._links[membership.head].ask(call, self._wait)
        if isinstance(answer, NodeStatus):
            if membership.ready and answer.term == membership.term:
                self._say("{} has joined {}:{}".format(config.name, *membership.head))
            self._head_silent = 0.0
            self._wait = _wait_among(answer.followers)
            self._next_call = time.monotonic() + _interval(answer.followers)
            return None if answer.term == membership.term else "the head has started again"
        self._head_silent += max(elapsed, min(time.monotonic() - asked, self._wait))
        if self._head_silent >= _WORTH_SAYING:
            _log.info("the head has not answered for %.0f s", self._head_silent)
        if isinstance(answer, ConnectionRefusedError) or self._head_silent >= config.patience:
            return f"the head was lost: {answer}"
        return None

    def _leave(self, spare: list[int]) -> None:
        membership, self._membership = self._membership, None
        processes.kill_descendants(spare)
        if membership:
            membership.clean_up()

    def _answer(self, caller: Channel) -> None:
        while True:
            call = caller.take(NodeCall | StartPilot, CROWDED)
            if is_readable(caller.sock, 0):
                return  # It has hung up, as while we were paused, and may follow another by now.
            if isinstance(call, StartPilot):
                return self._pilots.run(caller, call)
            caller.put(self._status(call), _ANSWER)
            if not is_readable(caller.sock, 2 * _SELDOM):
                return

    def _status(self, call: NodeCall) -> NodeStatus:
        if call.follower:
            self._followers.note(call.follower, call.joined)
        status = NodeStatus(self._config.heads, "", self._followers.count(), None)
        if (membership := self._membership) and membership.head is None:
            gateway = self._config.place(Port.GATEWAY) if membership.ready else None
            status = status._replace(term=membership.term, gateway=gateway)
            if call.ask_machines:
                machines = sorted([self._machine, *self._followers.joined()])
                joining = tuple(self._followers.joining())
                status = status._replace(machines=tuple(machines), joining=joining)
        return status

    def _say(self, news: str) -> None:
        if news != self._said:
            _log.info("%s", news)
        self._said = news
