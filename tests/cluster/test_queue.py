"""The queue's policy, on a simulated clock."""

import random
from collections import Counter

import pytest

from skerry.cluster.remote.protocol import Granted, Machine, Refused, Request, Waiting
from skerry.cluster.remote.queue import HANDICAP, Ticket, schedule

VERSIONS = {"NumPy": "2.4"}


def cluster(count, cores=4, sets=("native a", "v4", "v3")):
    return [Machine(f"m{k}", f"m{k}", "", cores, 1, VERSIONS, sets) for k in range(count)]


def ticket(cores, now=0.0, **more):
    return Ticket(Request("", more.pop("workers", cores), cores, VERSIONS, **more), now)


def answer(asked, machines, now=0.0):
    schedule([asked], machines, now)
    return asked.answer


def simulate(arrivals, machines, until):
    """Each arrival is (time, cores, seconds). Returns the waits of those that started, by size."""
    live, ends, waits = {}, {}, {}
    for now in range(until):
        live |= {ticket(cores, now): seconds for when, cores, seconds in arrivals if when == now}
        live = {t: seconds for t, seconds in live.items() if ends.get(t, until) > now}
        schedule(list(live), machines, now)
        for t in live:
            if t.cores and t not in ends:
                ends[t] = now + live[t]
                waits.setdefault(t.request.cores, []).append(now - t.arrived)
                assert [r for s in t.answer.shares for r in s.ranks] == [*range(t.request.workers)]
        assert max(sum((Counter(t.cores) for t in live), Counter()).values(), default=0) <= 4
    return waits


def test_a_large_mesh_is_not_starved_by_a_stream_of_small_ones():
    small = [(now, 4, 7) for now in range(300)]
    assert simulate([*small, (10, 32, 5)], cluster(8), 300)[32][0] <= HANDICAP + 8


def test_small_meshes_are_not_starved_by_large_ones():
    large = [(0, 32, 20)] * 8
    assert max(simulate([*large, (5, 2, 1), (45, 2, 1)], cluster(8), 200)[2]) <= 20


def test_a_large_mesh_that_waits_for_a_long_job_does_not_idle_the_cluster():
    small = [(now, 4, 7) for now in range(0, 500, 2)]
    waits = simulate([(0, 1, 400), (1, 32, 5), *small], cluster(8), 500)
    assert len(waits[4]) == len(small)
    assert max(waits[4]) <= 15
    assert waits[32][0] <= 400 + 8


def test_small_meshes_use_what_a_waiting_one_will_not_need():
    assert simulate([(0, 20, 999), (1, 24, 1), (200, 8, 1)], cluster(8), 210)[8] == [0]


@pytest.mark.parametrize("seed", range(3))
def test_forty_drivers_all_finish(seed):
    draw = random.Random(seed)
    sizes = [1, 2, 3, 4, 6, 17, 32]
    arrivals = [(draw.randrange(30), draw.choice(sizes), draw.randint(1, 9)) for _ in range(40)]
    assert sum(map(len, simulate(arrivals, cluster(8), 400).values())) == 40


def test_a_mesh_that_can_never_fit_blocks_nobody():
    assert simulate([(0, 99, 1), (100, 32, 1)], cluster(8), 102) == {32: [0]}


def test_recovery_avoids_suspects_and_shrinks_only_without_a_spare():
    machines = cluster(4)
    machines[0] = machines[0]._replace(silent=9)
    spare = answer(ticket(12, least=8), machines, 2)
    assert [(s.machine.id, len(s.ranks)) for s in spare.shares] == [("m1", 4), ("m2", 4), ("m3", 4)]
    packed = answer(ticket(12, least=8, avoid=frozenset(["m2"])), machines, 2)
    assert [(s.machine.id, len(s.ranks)) for s in packed.shares] == [("m1", 6), ("m3", 6)]
    assert isinstance(answer(ticket(16), machines, 99), Waiting)


def test_numerics_are_agreed_by_the_whole_cluster_or_refused():
    machines = cluster(3)
    assert answer(ticket(1), machines).instruction_set == "native a"
    machines[2] = machines[2]._replace(instruction_sets=("native b", "v3"))
    assert answer(ticket(1), machines).instruction_set == "v3"
    assert "m2 cannot run v4" in answer(ticket(12, instruction_set="v4"), machines).reason
    machines[2] = machines[2]._replace(versions={"NumPy": "2.1"})
    assert isinstance(answer(ticket(8), machines), Granted)
    refusal = answer(ticket(12), machines)
    assert isinstance(refusal, Refused)
    assert "m2 has NumPy 2.1, and the driver has 2.4" in refusal.reason


def test_a_spare_takes_the_lost_machines_ranks_and_the_rest_keep_theirs():
    former = ("m3", "m1", "m4", "m2")
    again = ticket(16, former=former, avoid=frozenset(["m4"]), least=12)
    seats = [share.machine.id for share in answer(again, cluster(9)).shares]
    assert seats[2] not in former
    assert [*seats[:2], "m4", *seats[3:]] == list(former)


def test_a_recovering_mesh_does_not_fill_the_first_machine_to_rejoin_a_new_head():
    """That would keep out any mesh that needs every machine that is left."""

    def that_had(*former):
        return ticket(4, least=2, machines=3, former=former)

    machines, recovering = cluster(3), that_had("m0", "m1", "m2")
    assert isinstance(answer(recovering, machines[:1], now=7.0), Waiting)
    assert isinstance(answer(recovering, machines[:2], now=8.0), Granted)
    schedule([recovering, new := ticket(4, 9.0, machines=3)], machines, 9.0)
    assert isinstance(new.answer, Granted)
    assert isinstance(answer(that_had("m0", "m1", "m2"), machines[:1], now=16.0), Granted)
    assert isinstance(answer(that_had("m0"), machines[:1]), Granted)  # they went long ago


@pytest.mark.parametrize("wish", [{"machines": 3}, {"avoid": frozenset({"m1", "m2"})}])
def test_a_recovering_mesh_does_not_wait_for_ever_beside_free_cores(wish):
    machines = cluster(3)
    machines[0] = machines[0]._replace(busy=4)
    recovering = ticket(4, least=2, **wish)
    assert isinstance(answer(recovering, machines), Waiting)
    assert isinstance(answer(recovering, machines, now=31.0), Granted)
