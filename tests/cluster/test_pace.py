"""When a slow machine is worth a successor's trial."""

import pytest

from skerry.cluster.messages import AgentInfo, Reading
from skerry.cluster.pace import Laggards


@pytest.mark.parametrize(
    ("shares", "expected"),
    [([1.0], (0, 17)), ([1.0, 0.9], (0, 66)), ([0.38], None)],
    ids=["one is slow", "two are", "none is"],
)
def test_a_trial_begins_sooner_if_it_alone_would_mend_the_pace(shares, expected):
    """Each machine has loaded for 10 s, and then computes for its share of every second."""

    def look(second):
        blank = Reading(*[0] * 16)._replace(read=10)
        readings = [blank._replace(rank=k, busy=10 + second * x) for k, x in enumerate(shares)]
        return laggards.look(agents, readings)

    shares, laggards = [*shares, *[0.3] * 6], Laggards()
    agents = [AgentInfo(k, 0, "", {k: None}, "", {}) for k in range(len(shares))]
    assert next(((x.machine, k) for k in range(200) if (x := look(k))), None) == expected
