"""One summary says where the time went, and names the machines that the others waited for."""

import logging
import time

import skerry as sk
from skerry.cluster import pace
from skerry.cluster.messages import AgentInfo, Reading

AGENTS = [AgentInfo(k, 0, "", {k: None}, f"n{k}", {}) for k in range(4)]


def readings(busy, read=(0, 0, 0, 0)):
    blank = Reading(*[0] * 16)
    return [blank._replace(rank=k, busy=busy[k], read=read[k]) for k in range(4)]


def test_a_machine_is_named_for_computing_and_not_for_loading():
    assert pace.slow_machines(AGENTS, readings([20, 21, 45, 22])).startswith("machine n2 (45 s) ")
    assert pace.slow_machines(AGENTS, readings([20, 21, 45, 22], [0, 0, 24, 0])) is None
    assert pace.slow_machines(AGENTS, readings([1, 1, 3, 1])) is None


def test_a_mesh_logs_one_summary_as_it_closes(caplog):
    with caplog.at_level(logging.INFO, "skerry"), sk.Mesh(2) as mesh:
        while not mesh._supervisor.current.readings:
            time.sleep(0.05)
    mesh.close()
    assert caplog.text.count("the median rank computed for") == 1
