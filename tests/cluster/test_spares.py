"""Replacements on the spares of a real Ray and a real Slurm, and beside other workers."""

import contextlib
import os
import shutil
import signal

import pytest

import skerry as sk
from skerry.cluster import session
from skerry.cluster.failover import notices, state_machine
from skerry.cluster.failover.balance import Balance
from skerry.cluster.messages import AgentInfo, AgentSettings, Failed
from skerry.cluster.remote import secret
from skerry.cluster.remote.protocol import Offer
from skerry.cluster.remote.spares import Spares
from skerry.driver.ledger import Ledger
from tests.cluster.test_ray import bits, program
from tests.cluster.test_slurm import CHECK, notebook
from tests.support.clusters import command, family, free_ports, has, init_store, wait_for
from tests.support.faults import signal_all
from tests.support.lab import run_in_lab
from tests.support.slurm import Slurm


@pytest.mark.parametrize(
    ("spares", "limit", "in_place", "broken", "expected"),
    [
        (1, 25, False, "", {"c": 4}),
        (2, 25, False, "", {"c": 2, "d": 2}),
        (2, 25, True, "", {"a": 4}),
        (2, 25, True, "ac", {"d": 4}),
        (1, 10, False, "", {"c": 4}),
        (0, 10, False, "", {"b": 4}),
        (0, 13, False, "", None),
    ],
)
def test_where_the_ranks_of_a_lost_machine_go(spares, limit, in_place, broken, expected):
    def start(link, own):
        workers = dict.fromkeys(own.ranks)
        return Failed("no") if own.name in broken else AgentInfo(0, 0, "", workers, own.name, {})

    offers = [Offer(x, x, (x, 0), b"", 4, 100, {}, (), None, 1.0) for x in "abcd"[: 2 + spares]]
    placed = [
        (AgentSettings(k, (*range(4 * k, 4 * k + 4),), "", b"", 1, (), x.name), x, None)
        for k, x in enumerate(offers[:2])
    ]
    (ledger := Ledger(limit)).peak = limit
    hosts = Spares(placed, lambda: offers, {}, set(), lambda _: None, start, {}, ledger, Balance())
    with contextlib.nullcontext() if expected else pytest.raises(sk.MeshError, match="no machine"):
        agents = hosts.start((0, 0), 1, in_place)
        assert {x.name: len(x.workers) for x in agents} == expected
        assert [rank for x in agents for rank in x.workers] == [0, 1, 2, 3]


@pytest.mark.parametrize(("limit", "min_cores"), [(25, 0), (10, 8)])
def test_a_machine_that_was_replaced_for_being_slow_stands_in_for_a_lost_one(limit, min_cores):
    def start(link, own):
        return AgentInfo(own.key[0], own.generation, "", dict.fromkeys(own.ranks), own.name, {})

    offers = [Offer(x, x, (x, 0), b"", 4, 100, {}, (), None, 1.0) for x in "abc"]
    placed = [
        (AgentSettings(k, (*range(4 * k, 4 * k + 4),), "", b"", 1, (), x.name), x, None)
        for k, x in enumerate(offers[:2])
    ]
    (ledger := Ledger(limit)).peak, (balance := Balance()).min_cores = limit, min_cores
    hosts = Spares(placed, lambda: offers, {}, set(), lambda _: None, start, {}, ledger, balance)
    (quicker,) = hosts.start((0, 0), 1, False, may_crowd=False)
    hosts.promote((0, 0), [quicker.key], is_suspect=False)
    with pytest.raises(sk.MeshError):  # It is no use for another trial.
        hosts.start((1, 0), 2, False, may_crowd=False)
    assert [x.name for x in hosts.start((1, 0), 3, False)] == ["a"]


@contextlib.contextmanager
def cluster_of(names, tmp_path, monkeypatch, *options):
    """Give a head's address, and the nodes by name. The head has one core, and the others two."""
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    monkeypatch.setattr(state_machine, "_REPLACEMENT_WAIT", 60)
    head, nodes = f"127.0.0.1:{(port := free_ports(100 * len(names)))}", {}
    with contextlib.ExitStack() as stack:
        for k, name in enumerate(names):
            words = "node", f"--head={head}", f"--name={name}", f"--data={tmp_path / name}"
            own = f"--ports={port + 100 * k}-{port + 100 * k + 99}", f"--cores={2 if k else 1}"
            nodes[name] = stack.enter_context(command(*words, *own, "--memory=1GiB", *options))
            wait_for(head, has(*nodes)) if name in (names[0], names[-1]) else None
        init_store(f"--cluster={head}")
        yield head, nodes


@pytest.mark.parametrize("has_logs", [True, False], ids=["successors", "restarts"])
def test_a_machine_whose_workers_are_killed_twice_is_left(tmp_path, monkeypatch, has_logs):
    monkeypatch.setattr(session, "HAS_REPLACEMENTS", has_logs)
    with cluster_of("abcd", tmp_path, monkeypatch) as (head, _):
        options = {"machines": 2, "spares": 1, "on_failure": "recover", "shard_above": 0}
        with sk.Mesh((2, 2), cluster=head, **options) as mesh:
            want, sick = bits((x := program()) + 1), mesh.workers[2].machine
            for _ in range(2):
                victim = next(w for w in mesh.workers if w.machine == sick)
                os.kill(victim.pid, signal.SIGKILL)
                assert bits(x + 1) == want
            assert sick not in [w.machine for w in mesh.workers]
            assert mesh.recovery_counts["sick machines"] == 1
            assert mesh.recovery_counts["successors" if has_logs else "restarts"] == 2


def test_a_node_that_is_given_notice_ends_once_its_ranks_have_moved(tmp_path, monkeypatch):
    monkeypatch.setattr(notices, "_SHORT", -1)
    with cluster_of("abcd", tmp_path, monkeypatch, "--grace=600") as (head, nodes):
        options = {"machines": 2, "spares": 1, "on_failure": "recover", "shard_above": 0}
        with sk.Mesh((2, 2), cluster=head, **options) as mesh:
            x, turns, before = sk.zeros((1200, 1000)), 0, mesh.workers
            (node := nodes[before[2].machine]).terminate()
            while node.poll() is None:
                x, turns = sk.roll(x, 1, axis=0) + 1, turns + 1
                assert float(x.mean()) == turns
            assert node.returncode == 0 and float(x.min()) == turns
            assert mesh.workers[:2] == before[:2] and mesh.workers[2].machine != before[2].machine
            counts = mesh.recovery_counts
            assert counts["notices"] == 1 and counts["baselines"] and not counts["restarts"]


def test_two_spares_share_a_lost_nodes_ranks_and_use_their_own_disks(tmp_path, monkeypatch):
    with cluster_of("abcde", tmp_path, monkeypatch) as (head, nodes):
        options = {"machines": 2, "spares": 2, "on_failure": "recover", "shard_above": 0}
        with sk.Mesh((2, 2), cluster=head, **options) as mesh:
            sk.save(program()[:, :, None] + sk.zeros(40), "x")
            want, before = bits(x := sk.load("x") + 1), [w.machine for w in mesh.workers]
            signal_all(family(nodes[before[2]]), signal.SIGSTOP)
            signal_all(family(nodes[before[2]]), signal.SIGKILL)
            shutil.rmtree(tmp_path / before[2])
            sk.save(x, "y")
            after = [w.machine for w in mesh.workers]
            assert after[:2] == before[:2] and len({*before, *after}) == 4
            assert bits(sk.load("y")) == want and not (tmp_path / before[2]).exists()
            assert mesh.recovery_counts["successors"] == mesh.recoveries == 1
            assert mesh.recovery_counts["reserves"] == 2


def a_spare_and_then_a_survivor_take_ranks():
    slurm = Slurm()
    options = "spares=1, on_failure='recover', memory_limit='200 MiB', job={'mem': '1900M'}"
    own = notebook(slurm, options)
    own("from skerry.cluster.failover import state_machine as m; m._REPLACEMENT_WAIT = 60")
    for lost, positions in ("n2", "n1 n1 n3 n3"), ("n3", "n1 n1 n1 n1"):
        signal_all(slurm.processes(lost), signal.SIGKILL)
        assert own(CHECK).endswith("True") and own("machines()").endswith(positions)
    assert own("print(*map(mesh.recovery_counts.get, ['successors', 'restarts']))") == "2 None"
    own("mesh.close()")


def test_successors_under_slurm():
    run_in_lab(a_spare_and_then_a_survivor_take_ranks)
