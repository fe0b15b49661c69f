"""The shape and the pace of the control tree, which joins the driver to the agents. Pure."""

from collections.abc import Container, Sequence

from skerry.cluster.messages import DRIVER, AgentInfo, AgentKey, Start
from skerry.system.watchdog import TICK

BEAT = TICK  # seconds between an agent's heartbeats
QUIET = 2.5 * BEAT  # seconds of silence, after which an agent is suspected


def agents_below(parent: int, start: Start) -> Sequence[AgentInfo]:
    """Agents are numbered as in a heap whose root is the driver."""
    return start.agents[(parent - DRIVER) * start.fan_out :][: start.fan_out]


def depth_of(machine: int, fan_out: int) -> int:
    """How many agents there are between this one and the driver."""
    depth = 0
    while fan_out and (machine := machine // fan_out + DRIVER) > DRIVER:
        depth += 1
    return depth


def describe(agent: AgentInfo) -> str:
    ranks = sorted(agent.workers)
    which = f"rank {ranks[0]}" if len(ranks) == 1 else f"rank {ranks[0]} to rank {ranks[-1]}"
    host = "127.0.0.1" if isinstance(agent.address, str) else agent.address[0]
    return f"machine {agent.name or agent.machine} ({host}, {which})"


def ranks_from(agent: AgentInfo, start: Start, gone: Container[AgentKey] = ()) -> frozenset[int]:
    """Its own and all below it. Those below an agent that has `gone` are now the driver's."""
    below = (x for x in agents_below(agent.machine, start) if x.key not in gone)
    return frozenset(agent.workers).union(*(ranks_from(x, start, gone) for x in below))
