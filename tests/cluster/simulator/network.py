"""Simulated sockets. A link keeps its order, and holds what it cannot deliver, as TCP does."""

import itertools
import math
import random
import select
import socket
from collections import Counter, deque

from skerry.net import wire
from tests.cluster.simulator.scheduler import current_thread

_MOST_SPINS = 10_000
_RETRANSMISSION = 0.2  # seconds


class Host:
    """A computer. One that is down answers nothing, not even to refuse a call."""

    def __init__(self, name):
        self.name, self.is_down, self.slowness, self.fails_to_launch = name, False, 1.0, False
        self.stolen = 0.0  # the share of its processor time that its own host takes
        self.processes, self.is_sick = [], False


class Network:
    def __init__(self, scheduler, trace, seed):
        self.scheduler, self.trace, self._seed = scheduler, trace, seed
        self.by_number, self.numbers = {}, itertools.count(10**6)  # No real file has such a number.
        self._cuts, self._links, self.stalled = Counter(), Counter(), {}

    def carries(self, source, target):
        if source.is_down or target.is_down:
            return False
        ways = (source, target), (source, None), (None, target)
        return source is target or not (self._cuts and any(self._cuts[way] for way in ways))

    def joins(self, one, other):
        return self.carries(one, other) and self.carries(other, one)

    def cut(self, source, target):
        """Stop one direction. None stands for every other host."""
        self._cuts[source, target] += 1

    def heal(self, source, target):
        self._cuts[source, target] -= 1
        stalled, self.stalled = self.stalled, {}
        for end in stalled:
            end.deliver()

    def link(self, one, other):
        """Return both ends of a new link between two processes."""
        ends = self._end(one, other), self._end(other, one)
        ends[0].far, ends[1].far = ends[1], ends[0]
        return ends

    def _end(self, process, target):
        """Each direction draws its own delays, so that one more message moves no other link's."""
        self._links[name := f"{process.name} > {target.name}"] += 1
        name += f" #{self._links[name]}" * (self._links[name] > 1)
        is_far = process.host is not target.host
        return Channel(self, process, name, is_far and random.Random(f"{self._seed} {name}"))


class Pollable:
    def __init__(self, network):
        self._network, self._number, self.poller = network, next(network.numbers), None
        self.inbox, network.by_number[self._number] = deque(), self

    def fileno(self):
        return self._number

    def put(self, item):
        self.inbox.append(item)
        if self.poller:
            self.poller.note(self)


class Acceptor(Pollable):
    def admit(self):
        return [self.inbox.popleft() for _ in range(len(self.inbox))]


class Doorbell(Pollable):
    def ring(self):
        self.put(True)

    def clear(self):
        self.inbox.clear()

    def close(self): ...


class Channel(Pollable):
    """One end of a link, and its own socket. None in the inbox is the other end's closing."""

    unsent, peer = False, ""

    def __init__(self, network, process, name, delays):
        super().__init__(network)
        self.sock, self.process, self.name, self._delays = self, process, name, delays
        self.family = socket.AF_INET if delays else socket.AF_UNIX
        self.is_closed, self._last, self._arrived = False, 0.0, deque()
        self._stalls_at = math.inf
        process.sockets.append(self)

    def send(self, framed):
        if self.is_closed:
            raise OSError("this end is closed")
        self._network.trace.sent(self, framed)
        scheduler, delay = self._network.scheduler, 1e-5
        if delays := self._delays:
            delay = delays.expovariate(1e3) + 0.3 * (delays.random() < 0.005)
        self._last = max(self._last, scheduler.now + delay) + 1e-7
        scheduler.after(self._last - scheduler.now, None, self._arrive, framed)

    def _arrive(self, framed):
        self._arrived.append(framed)
        self.deliver()

    def deliver(self):
        """If only the way back is cut, bytes still arrive until an acknowledgement is missed."""
        network, ours, theirs = self._network, self.process.host, self.far.process.host
        now = network.scheduler.now
        if network.carries(theirs, ours):
            self._stalls_at = math.inf
        else:
            self._stalls_at = min(self._stalls_at, now + _RETRANSMISSION)
        if now > self._stalls_at or not network.carries(ours, theirs):
            self._network.stalled[self] = None
            return
        while self._arrived:
            self.far.put(self._arrived.popleft())

    def receive(self, expected):
        if self.is_closed:
            raise OSError("this end is closed")
        inbox, messages = self.inbox, []
        if inbox and inbox[0] is None:
            raise ConnectionResetError("it closed the connection")
        while inbox and inbox[0] is not None:
            messages.append(wire.parse(inbox.popleft(), expected))
        return messages

    def close(self):
        if not self.is_closed:
            self.send(None)
            if self.poller:
                self.poller.unregister(self)
            self.is_closed, self._number = True, -1

    hang_up = close

    def getsockopt(self, level, option, size):
        """Give the start of `TCP_INFO`, whose third byte counts retransmissions."""
        if size > 4:
            raise OSError("the simulated kernel never backs off")
        return bytes([1, 0, not self._network.joins(self.process.host, self.far.process.host), 0])

    def is_streaming(self):
        return False

    def setblocking(self, _): ...
    def flush(self): ...


class Poller:
    """A `select.epoll`."""

    def __init__(self, network):
        self._network, self._ready, self._waiter = network, {}, None

    def register(self, file, _):
        if file := self._network.by_number.get(file) if isinstance(file, int) else file:
            file.poller = self
            self.note(file)

    def unregister(self, file):
        if file.fileno() < 0:
            raise ValueError("the file is closed")
        if file.poller is not self:
            raise FileNotFoundError("the file is not registered")
        file.poller = None

    def note(self, file):
        self._ready[file] = None
        if waiter := self._waiter:
            self._waiter = None
            waiter.wake()

    def poll(self, timeout):
        scheduler = self._network.scheduler
        scheduler.require(0 <= timeout <= 1.001, "a loop waits for longer than a tick")
        scheduler.spins += 1
        scheduler.require(scheduler.spins < _MOST_SPINS, "a loop spins")
        if (timeout and not self._events()) or scheduler.violation:
            self._waiter = current_thread()
            scheduler.block(timeout)
            self._waiter = None
        return self._events()

    def _events(self):
        if not self._ready:
            return []
        self._ready = {x: None for x in self._ready if x.inbox and x.poller is self}
        return [(x.fileno(), select.EPOLLIN) for x in self._ready]

    def close(self): ...
