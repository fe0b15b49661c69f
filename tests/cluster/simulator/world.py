"""Everything in one run, and how its processes call, wake and end one another."""

import random
from collections import defaultdict
from functools import partial

from skerry.cluster.messages import link_name
from skerry.cluster.runtime import Runtime
from tests.cluster.simulator import scheduler
from tests.cluster.simulator.checks import Checks
from tests.cluster.simulator.machines import Cluster
from tests.cluster.simulator.network import Doorbell, Host, Network, Poller
from tests.cluster.simulator.trace import Trace
from tests.cluster.simulator.workers import Worker

_GLANCE = 0.25  # seconds between looks at something that is awaited


class World:
    def __init__(self, scenario, seed, show=None):
        self.scenario, self.seed, self.random = scenario, seed, random.Random(f"{seed} faults")
        self.ranks = scenario.machines * scenario.ranks_each
        self.scheduler = scheduler.Scheduler()
        self.trace = Trace(self.scheduler, show)
        self.network = Network(self.scheduler, self.trace, seed)
        self.driver = self.trace.driver = scheduler.Process("driver", Host("head"))
        self.agents, self.workers = {}, {}  # by machine or rank, and generation
        self.waiting = defaultdict(dict)  # workers, by the rank that they wait for
        self.cluster, self.session = Cluster(self, scenario), None
        self.checks = Checks(self)

    def runtime(self, process):
        thread = partial(scheduler.Thread, self.scheduler, process)
        return Runtime(
            dial=partial(self._dial, process),
            poller=partial(Poller, self.network),
            doorbell=partial(Doorbell, self.network),
            lock=partial(scheduler.Lock, self.scheduler),
            thread=thread,
            in_background=lambda function, *arguments: thread(function, arguments).start(),
            in_parallel=partial(scheduler.in_parallel, self.scheduler, process),
        )

    def comes_true(self, condition, within):
        """Block this thread until a condition holds, or the time is up. Return whether it holds."""
        end = self.scheduler.now + within
        while not condition() and self.scheduler.now < end:
            self.scheduler.sleep(min(_GLANCE, end - self.scheduler.now + 1e-6))
        return condition()

    def kill(self, process):
        """The kernel closes its sockets, and ends an agent's workers."""
        if not process.is_dead:
            process.is_dead = True
            for socket in process.sockets:
                socket.close()
            for child in process.children:
                self.kill(child)
            if isinstance(process, Worker):
                self.wake_neighbours(process.rank)

    def wake_neighbours(self, rank):
        for worker in self.waiting.pop(rank, ()):
            worker.nudge()

    def wake_workers(self):
        """Have each that waits look again, since the network or a peer has changed."""
        for rank in list(self.waiting):
            self.wake_neighbours(rank)

    def _dial(self, caller, info, place, secret, deadline):
        def answers():
            return self.network.joins(caller.host, callee.host) and (callee.runs or callee.is_dead)

        callee = (agent := self.agents[info.key]).process
        self.trace.command(caller, "dial", callee.name)
        self.scheduler.sleep(0.005)
        if not self.comes_true(answers, deadline):
            self.trace.reach("a call is not answered")
            raise TimeoutError(f"no answer for {deadline:g} s")
        if callee.is_dead:
            self.trace.reach("a call is refused")
            raise ConnectionRefusedError("the call was refused")
        ours, theirs = self.network.link(caller, callee)
        theirs.peer = link_name(place)
        agent.acceptor.put(theirs)
        return ours
