"""The placement groups that are asked of Ray."""

import pytest

from skerry.cluster.remote.placement import RayNode, crowded, preferring, shape_for, software_labels
from skerry.cluster.remote.protocol import Request
from skerry.units import GiB

VERSIONS = {"NumPy": "2.4"}


def cluster(*cores, **more):
    return [RayNode(f"n{k}", count, 3 * GiB * count, **more) for k, count in enumerate(cores)]


def shape(slots, nodes, waited=0.0, **more):
    return shape_for(Request("me", slots, slots, b"", VERSIONS, **more), nodes, waited)


@pytest.mark.parametrize(
    ("slots", "cores", "more", "bundles", "strategy"),
    [
        (6, (4, 4), {}, (1,) * 6, "PACK"),
        (7, (4, 4, 4), {"machines": 3}, (3, 2, 2), "STRICT_SPREAD"),
        (9, (4, 4, 4), {"machines": 2}, (3, 3, 3), "STRICT_SPREAD"),
        (8, (4, 4, 4), {"spares": 1}, (4, 4, 4), "STRICT_SPREAD"),
        (9, (8, 1), {"machines": 2}, (8, 1), "STRICT_SPREAD"),
        (6, (4, 4, 2), {"spares": 1}, (4, 2, 4), "STRICT_SPREAD"),
        (2, (3, 3), {"memory": 8 * GiB}, (3, 3), "PACK"),
        (2, (3, 3, 1), {"memory": 8 * GiB}, (3, 3), "PACK"),
        (2, (3, 3), {"memory": 99 * GiB}, (3, 3), "PACK"),
    ],
)
def test_bundles(slots, cores, more, bundles, strategy):
    found = shape(slots, cluster(*cores), **more)
    assert (found.bundles, found.strategy, found.shortage) == (bundles, strategy, "")


def test_a_machine_with_too_little_memory_is_taken_only_if_it_is_needed():
    nodes = [RayNode("head", 1, GiB), *cluster(1, 1, 1)]

    def excluded(slots, **more):
        found = shape(slots, nodes, memory=2 * GiB, **more)
        assert not found.shortage
        return found.excluded

    assert excluded(3) == excluded(2, machines=2, spares=1) == ("head",)
    assert excluded(4) == excluded(3, machines=3, spares=1) == ()


@pytest.mark.parametrize(
    ("workers", "idle", "waited", "more", "slots"),
    [
        (2, 1, 2, {}, 1),
        (4, 3, 2, {}, 3),
        (2, 1, 0.5, {}, 2),
        (2, 0, 2, {}, 2),
        (4, 1, 2, {}, 4),
        (6, 5, 2, {}, 6),
        (2, 1, 2, {"memory": GiB}, 2),
        (4, 3, 2, {"machines": 2}, 4),
        (2, 1, 2, {"fewest": 2}, 2),
    ],
)
def test_only_a_small_plain_mesh_makes_do_with_the_idle_cores(workers, idle, waited, more, slots):
    request = Request("me", workers, workers, b"", VERSIONS, **more)
    assert crowded(request, idle, waited).slots == slots


def test_a_cluster_that_is_too_small_is_waited_for():
    assert "needs 9 cores, and the cluster has only 8 on 2" in shape(9, cluster(4, 4)).shortage
    assert "on 3 machines" in shape(8, cluster(4, 4), spares=1).shortage
    assert shape(1, []).shortage and shape(2, [], machines=2).shortage


def test_a_recovery_makes_do_with_less_the_longer_it_waits():
    def cores(nodes, waited):
        found = shape(12, nodes, waited, fewest=8, machines=3)
        return None if found.shortage else sum(found.bundles)

    assert [cores(cluster(4, 4, 4), waited) for waited in (0, 7)] == [12, 8]
    assert cores(cluster(4, 4), 0) == 8
    assert [cores(cluster(4), waited) for waited in (14, 16)] == [None, 4]


def test_machines_that_are_silent_blamed_or_unlike_are_left_out():
    software = tuple(software_labels(VERSIONS | {"only there": "1"}).items())
    nodes = cluster(4, 4, 4, 4, software=software, instruction_sets=("v4", "v3"))
    nodes[0] = nodes[0]._replace(answers=False)
    nodes[1] = nodes[1]._replace(software=tuple(software_labels({"NumPy": "2.3"}).items()))
    nodes[2] = nodes[2]._replace(instruction_sets=("v3",))
    assert shape(1, nodes).excluded == ("n0", "n1")
    assert shape(1, nodes, instruction_set="v4").excluded == ("n0", "n1", "n2")
    assert shape(1, nodes, avoid=("n2",)).excluded == ("n0", "n1", "n2")
    assert shape(1, nodes, 31, avoid=("n2",)).excluded == ("n0", "n1")
    assert shape(1, nodes, avoid=("n2", "n3")).excluded == ("n0", "n1")
    assert shape(1, nodes, avoid=("n2",)).instruction_sets == ("v3",)  # wherever it lands


def test_a_machine_that_is_left_out_for_its_software_is_named():
    nodes = cluster(1, 1, software=tuple(software_labels(VERSIONS).items()))
    other = tuple(software_labels({"NumPy": "2.3"}).items())
    nodes[1] = nodes[1]._replace(name="old", software=other)
    named = "machine old has NumPy 2.3, and the script has 2.4"
    assert named in shape(2, nodes).shortage
    with pytest.raises(ValueError, match=named):
        shape(2, nodes, waited=16)
    assert not shape(1, nodes, waited=16).shortage
    # A mesh waits on if it has arrays, is too large anyway, or lacks a machine that is silent.
    assert named in shape(2, nodes, waited=16, may_crowd=False).shortage
    assert named in shape(3, nodes, waited=16).shortage
    assert named in shape(2, [*nodes, nodes[0]._replace(id="x", answers=False)], 16).shortage
    assert "cannot run v4" in shape(3, nodes, instruction_set="v4").shortage


def test_the_last_meshs_machines_are_preferred_unless_they_are_busy():
    nodes = [x._replace(name=x.id) for x in cluster(2, 2, 2, 2, 2)]
    wish = shape(4, nodes, machines=2, spares=1)
    assert preferring({"n3", "n4"}, wish, nodes, {}).excluded == ("n1", "n2")
    assert preferring({"n3", "n4"}, wish, nodes, {"n3": 1}).excluded == ("n2", "n3")
    assert preferring({"n3", "n4"}, wish, nodes, {"n0": 2, "n3": 1}) == wish
