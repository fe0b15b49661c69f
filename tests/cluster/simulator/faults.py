"""The harms that a run can do. Each takes the world, an agent, and how long it is to last."""

from skerry.cluster.messages import Notice
from skerry.net.wire import frame

FOR_EVER = 1e6


def destroy(world, agent, _):
    """The machine goes without a word."""
    (host := agent.process.host).is_down = True
    for process in host.processes:
        world.kill(process)
    world.wake_workers()


def give_notice(world, agent, seconds):
    """The machine tells its agents, starts no more, and goes without a word after so long."""
    (host := agent.process.host).fails_to_launch = True
    for own in (x for x in world.agents.values() if x.process.host is host):
        own.starter.put(frame(Notice(seconds)))
    world.scheduler.after(seconds, None, destroy, world, agent, None)


def add_machine(world, *_):
    world.cluster.add_machine()


def kill_agent(world, agent, _):
    world.kill(agent.process)


def kill_worker(world, agent, _):
    (worker := world.random.choice(agent.process.children)).was_shot = True
    world.kill(worker)


def sicken(world, agent, _):
    """From now on, each agent there has a worker killed before it can finish a batch."""
    agent.process.host.is_sick = True


def pause_machine(world, agent, seconds):
    _pause(world, agent.process.host.processes, seconds)


def pause_agent(world, agent, seconds):
    _pause(world, [agent.process], seconds)


def pause_worker(world, agent, seconds):
    _pause(world, [world.random.choice(agent.process.children)], seconds)


def pause_driver(world, _, seconds):
    _pause(world, [world.driver], min(seconds, 60))


def isolate(world, agent, seconds):
    _cut(world, [(agent.process.host, None), (None, agent.process.host)], seconds)


def mute(world, agent, seconds):
    _cut(world, [(agent.process.host, None)], seconds)


def deafen(world, agent, seconds):
    _cut(world, [(None, agent.process.host)], seconds)


def cut_from_parent(world, agent, seconds):
    """One way or both, as is the next."""
    above = agent._parent.far.process if agent._parent else world.driver
    _cut_between(world, agent.process.host, above.host, seconds)


def cut_from_neighbour(world, agent, seconds):
    rank = (max(agent.info.workers) + 1) % world.ranks
    other = world.workers[rank, world.checks.owners[rank]]
    _cut_between(world, agent.process.host, other.host, seconds)


def slow_down(world, agent, _):
    agent.process.host.slowness = world.random.uniform(2, 6)


def starve(world, agent, seconds, least=0.2, most=0.4):
    """Its host takes most of its processor time, and the kernel says so."""

    def leave(share):
        host.stolen, host.slowness = 1 - share, 1 / share

    host = agent.process.host
    leave(world.random.uniform(least, most))
    world.scheduler.after(seconds, None, leave, 1.0)


def stint(world, agent, seconds):
    starve(world, agent, seconds, 0.45, 0.5)


def lose_log(world, agent, _):
    world.random.choice(agent.process.children).has_log = False
    world.wake_workers()


def spoil_spare(world, *_):
    """The first of them is the one that `Spares` would choose."""
    for host in [x for x in world.cluster.machines if not (x.processes or x.is_down)][:1]:
        host.is_down, host.fails_to_launch = world.random.random() < 0.5, True


def cancel(world, *_):
    """As `mesh.cancel()` would, from another thread."""
    if world.session:
        world.scheduler.after(0, world.driver, world.session.cancel)


def _pause(world, processes, seconds):
    for process in processes:
        world.scheduler.pause(process, seconds)
    world.scheduler.after(seconds, None, world.wake_workers)


def _cut_between(world, one, other, seconds):
    ways = [(one, other), (other, one)]
    _cut(world, world.random.sample(ways, world.random.randint(1, 2)), seconds)


def _cut(world, ways, seconds):
    for way in ways:
        world.network.cut(*way)
        world.scheduler.after(seconds, None, world.network.heal, *way)
    world.wake_workers()
    world.scheduler.after(seconds, None, world.wake_workers)


DEATHS = destroy, kill_agent, kill_worker
SILENCES = pause_machine, pause_agent, pause_worker, isolate, mute, deafen, cut_from_parent
OTHERS = pause_driver, cut_from_neighbour, slow_down, lose_log, spoil_spare, cancel
