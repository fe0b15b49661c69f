"""The real agent with simulated workers, and the real `Spares` with simulated pilots."""

import math
import random
from collections import Counter

from skerry.cluster import agent
from skerry.cluster.launcher import Launcher
from skerry.cluster.messages import AgentInfo, AgentSettings, Failed
from skerry.cluster.relay import Child
from skerry.cluster.remote.protocol import Offer
from skerry.cluster.remote.spares import Spares
from skerry.driver.ledger import Ledger
from skerry.net.transport import Endpoint
from tests.cluster.simulator.network import Acceptor, Host
from tests.cluster.simulator.scheduler import Process, Thread
from tests.cluster.simulator.workers import Worker

LIMIT = 2**30  # a worker's memory
_ANSWER, _START = 4.0, 20.0  # seconds for a pilot to answer, and to start an agent


class Agent(agent.Agent):
    """Only the methods that fork, watch or end processes are replaced."""

    def __init__(self, world, settings, host, starter):
        self._world, self.starter = world, starter
        self.process = starter.process
        self.process.name = f"agent {settings.machine}.{settings.generation}"
        self.acceptor = Acceptor(world.network)
        # An agent with cores of its own would spin in real time.
        super().__init__(settings._replace(cores=0), world.runtime(self.process))
        world.agents[settings.key] = self
        host.processes += [self.process, *self.process.children]
        phase = random.Random(f"{world.seed} {self.process.name}").random()
        Thread(world.scheduler, self.process, self._live, [phase]).start()

    def _live(self, phase):
        self._world.scheduler.sleep(phase * (not self._settings.generation))  # to stagger ticks
        self.stop(self.serve(self.starter))

    def _open(self):
        own, endpoints = self._settings, {}
        for rank in own.ranks:
            worker = Worker(self._world, self.process, own, rank)
            self._world.workers[rank, own.generation] = worker
            self.process.children.append(worker)
            self._monitors[Child(worker.name, worker.link, frozenset([rank]))] = worker
            self._asides[worker.aside.fileno()] = worker.aside
            endpoints[rank] = Endpoint(own.machine, 0, ("", 0), "", False, own.name, own.generation)
        self._acceptor, self._memory = self.acceptor, _AmpleMemory()
        return AgentInfo(own.machine, 0, (own.name, 0), endpoints, own.name, {}, own.generation)

    def _look_at_workers(self):
        return [worker.poll() for worker in self.process.children]

    def _obituary(self, worker):
        return Failed(
            f"{worker.name} has ended", 0, not worker.was_shot, was_killed=worker.was_shot
        )

    def _end_workers(self, stop):
        self._world.kill(self.process)


class _AmpleMemory:
    def remaining(self):
        return math.inf

    def poll(self):
        return None


class Cluster(Launcher):
    """Machines that have been granted. A pilot ends its agent when the driver hangs up on it."""

    def __init__(self, world, scenario):
        self._world, self._scenario, self._pilots = world, scenario, []
        self.machines = [Host(f"n{k}") for k in range(scenario.machines + scenario.spares)]
        self._by_name = {host.name: host for host in self.machines}
        self._idle, self._asked = {}, Counter()  # by spare: its link, and the reserves asked for
        self._memory = LIMIT * (scenario.ranks_each + scenario.room)
        self._offers = [self._offer(name) for name in self._by_name]
        self.ledger, self.is_elastic = Ledger(LIMIT), scenario.is_elastic
        self.ledger.peak, self.balance.tolerated = int(scenario.fullness * LIMIT), 1.0

    def _offer(self, name):
        return Offer(name, name, (name, 0), b"", self._scenario.ranks_each, self._memory, {}, ())

    def add_machine(self):
        self.machines.append(host := Host(f"n{len(self.machines)}"))
        self._by_name[host.name] = host
        self._offers.append(self._offer(host.name))

    def probe(self):
        self.balance.confirm({x.name: 1 / x.slowness for x in self.machines if not x.is_down})

    def ranks_by_host(self):
        return Counter(x.process.host for x in self.wanted() for _ in x.info.workers)

    def require_room(self):
        """No machine may have less memory than the driver would plan for its ranks."""
        each = max(self.ledger.limit, self.ledger.peak)
        for host, ranks in self.ranks_by_host().items():
            is_first = self.machines.index(host) < self._scenario.machines
            has_room = each * ranks * (1 if is_first else 0.95) <= self._memory * (1 + 1e-9)
            self._world.scheduler.require(has_room, f"{host.name} is overfilled")

    def start(self, secret, deadline):
        each, placed, offers = self._scenario.ranks_each, [], self._offers
        for k, offer in enumerate(offers[: self._scenario.machines]):
            ranks = tuple(range(k * each, (k + 1) * each))
            # The secret is left out, as it is random, and would be in the digest.
            settings = AgentSettings(k, ranks, "", b"", deadline, (), offer.name)
            placed.append((settings, offer, self._link_to(offer)))
        working = {settings.machine: offer for settings, offer, _ in placed}
        pilots = self._call, self._launch
        idle = [self._link_to(offer) for offer in offers[self._scenario.machines :]]
        self._idle = {link.far.process.host: link for link in idle}
        self.hosts = Spares(
            placed, lambda: offers, working, set(), *pilots, {}, self.ledger, self.balance, idle
        )
        self.hosts.runtime = self._world.runtime(self._world.driver)
        return [self._run(link, settings) for settings, _, link in placed]

    def stop(self):
        self.hosts.close()
        for link in self._idle.values():
            link.close()

    def _has_reserve(self, host):
        """A spare that has been asked for one keeps it whenever it has no agent."""
        if host in self._idle:
            asked = self._idle[host].far.receive(AgentSettings)
            self._world.scheduler.require(not any(x.ranks for x in asked), "a reserve has ranks")
            self._asked.update([host] * len(asked))
            self._world.scheduler.require(self._asked[host] < 2, "a spare keeps two reserves")
        return host in self._asked and all(x.process.host is not host for x in self.wanted())

    def _link_to(self, offer):
        pilot = Process(f"pilot {offer.name}", self._by_name[offer.name])
        return self._world.network.link(self._world.driver, pilot)[0]

    def _is_reachable(self, host):
        return self._world.network.joins(self._world.driver.host, host)

    def _call(self, offer):
        if not self._world.comes_true(
            lambda: self._is_reachable(self._by_name[offer.name]), _ANSWER
        ):
            self._world.trace.reach("a pilot does not answer")
            raise TimeoutError(f"no answer for {_ANSWER:g} s")
        return self._link_to(offer)

    def _launch(self, link, settings):
        world, host = self._world, link.far.process.host
        world.trace.command(world.driver, "launch", f"{host.name}, {settings.ranks}")
        seconds = random.Random(f"{world.seed} launch {settings.key}").uniform(0.3, 3)
        # Some have been harmed, and are passed over.
        was_reserve = not link.is_closed and self._has_reserve(host) and seconds < 2
        world.comes_true(lambda: link.is_closed, seconds / 10 if was_reserve else seconds)
        if not world.comes_true(lambda: link.is_closed or self._is_reachable(host), _START):
            return Failed("its pilot is out of reach")
        if link.is_closed or host.fails_to_launch:
            world.trace.reach("a launch fails")
            return Failed("its agent failed")
        info = self._run(link, settings)._replace(was_reserve=was_reserve)
        beside = [x for x in self.wanted() if x.process.host is host]
        self.require_room()
        if self.ledger.limit < LIMIT:
            world.trace.reach("the limit is lowered")
        old = world.workers[settings.ranks[0], 0].host
        where = "in place" if host is old else "beside others" if beside[1:] else "on a spare"
        world.trace.reach(f"a replacement starts {where}")
        if len(settings.ranks) < self._scenario.ranks_each:
            world.trace.reach("successors share a machine's ranks")
        return info

    def wanted(self):
        """The agents whose pilots the driver has not hung up on."""
        return [x for x in self._world.agents.values() if not x.starter.far.is_closed]

    def _run(self, link, settings):
        return Agent(self._world, settings, link.far.process.host, link.far).info
