"""Finding a *sick* machine: one that answers, but whose workers are killed again and again."""

from collections import Counter

from skerry.cluster.messages import AgentInfo

_SICK = 2  # agents of one machine that have each had a worker killed
_MEMORY = 600.0  # seconds for which a death counts


class Deaths:
    """The deaths by machine. They outlast a session. Stand-ins have no names, and none count."""

    def __init__(self) -> None:
        self._times: dict[tuple[str, int, int], float] = {}  # by name, process and generation

    def note(self, now: float, agent: AgentInfo) -> None:
        """Note that a worker was killed. All of one agent's count as one death."""
        self._times = {k: x for k, x in self._times.items() if x > now - _MEMORY}
        if agent.name:
            self._times.setdefault((agent.name, agent.pid, agent.generation), now)

    def is_sick(self, agent: AgentInfo, machines: int) -> bool:
        """Whether this agent's machine is to be left. Deaths on half of the machines or more are
        the job's own fault, and would follow it anywhere."""
        counts = Counter(name for name, _, _ in self._times)
        return counts[agent.name] >= _SICK and (len(counts) == 1 or 2 * len(counts) < machines)
