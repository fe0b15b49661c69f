"""Ranks go where their chunks are, and slow machines are the ones that are left spare."""

import contextlib
import itertools
import random

import numpy as np

import skerry as sk
from skerry.cluster.remote import rank_assignment, secret
from skerry.cluster.remote.protocol import Offer
from skerry.driver.data import saving
from tests.support.clusters import command, free_ports, has, init_store, wait_for


def offers(*speeds):
    return [
        Offer(str(k), f"n{k}", ("", 0), b"", 2, 100, {}, (), speed=speed)
        for k, speed in enumerate(speeds)
    ]


def test_only_clearly_slow_machines_are_left_out_and_the_others_keep_their_seats():
    machines = offers(10, 3, 9, 11, 4, 5, 12)
    assert rank_assignment.too_slow(machines, 1) == [machines[1]]
    assert rank_assignment.too_slow(machines, 4) == [machines[1]]
    assert rank_assignment.too_slow(machines, 2, have_chunks=False) == [machines[1], machines[4]]
    assert rank_assignment.too_slow(machines[:3], 1) == []
    left = [x for x in machines if x is not machines[1]]
    chosen = rank_assignment.assigned(machines[:4], left, lambda *_: False)
    assert [x.id for x in chosen] == [*"0623"]


def test_before_any_has_chunks_the_doubtful_are_left_out_but_one_spare_is_quick():
    machines = offers(10, 7, 9, 11, 6, 8, 12, 10, 10)
    assert (
        rank_assignment.too_slow(machines, 3) == rank_assignment.too_slow(machines, 1, False) == []
    )
    assert [x.speed for x in rank_assignment.too_slow(machines, 3, False)] == [6, 7]
    assert [x.speed for x in rank_assignment.too_slow(machines, 5, False)] == [6, 7, 8]


def test_no_seating_has_more_ranks_at_home():
    rng, machines = random.Random(0), offers(*[1] * 6)
    for _ in range(300):
        homes = [rng.sample(machines, 2) for _ in range(4)]
        usable = rng.sample(machines, rng.choice([4, 5]))
        chosen = rank_assignment.assigned(
            machines[:4], usable, lambda k, x, homes=homes: x in homes[k]
        )
        assert len({x.id for x in chosen}) == 4 and all(x in usable for x in chosen)
        seatings = chosen, *itertools.permutations(usable, 4)
        ours, *others = (sum(x in own for x, own in zip(each, homes)) for each in seatings)
        assert ours == max(others)


def test_a_load_moves_idle_ranks_to_their_chunks(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    monkeypatch.setattr(saving, "WORTH_MOVING", 1)
    first, data = free_ports(400), np.arange(2.0**20).reshape(4, -1)
    head, rows = f"127.0.0.1:{first}", (sk.Shard(0),)

    def are_at_home(mesh):
        homes = mesh._store.find("x").arrays[None].homes
        return [worker.machine in own for worker, own in zip(mesh.workers, homes, strict=True)]

    with contextlib.ExitStack() as stack:
        for k, name in enumerate("abcd"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            stack.enter_context(
                command("node", f"--head={head}", f"--name={name}", "--cores=1", *words)
            )
        wait_for(head, has(*"abcd"))
        init_store(head)
        with monkeypatch.context() as patched:
            patched.setattr(
                rank_assignment, "assigned", lambda positions, *_: list(positions)[::-1]
            )
            with sk.Mesh(4, cluster=head):
                sk.save(sk.asarray(data, placements=rows), "x")
        with monkeypatch.context() as patched:  # The next mesh is seated as this one is.
            patched.setattr(rank_assignment, "assigned", lambda positions, *_: list(positions))
            sk.Mesh(4, cluster=head).close()
        with sk.Mesh(4, cluster=head) as mesh:
            busy, before = sk.asarray(data), mesh.workers
            sk.load("x", placements=rows)
            assert mesh.workers == before  # they hold an array, which a move would cost
            assert not all(are_at_home(mesh))
            del busy
            x = sk.load("x", placements=rows)
            assert all(are_at_home(mesh)) and not mesh.recoveries
            np.testing.assert_array_equal(x.to_numpy(), data)
        positions = set()
        for _ in range(4):  # Ray alone would choose any two of the four.
            with sk.Mesh(2, cluster=head, machines=2) as mesh:
                positions.add(tuple(worker.machine for worker in mesh.workers))
            wait_for(head, lambda status: not status.meshes)
        assert len(positions) == 1
