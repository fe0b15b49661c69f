"""A node keeps the memory that its workers have freed, and gives it to the next."""

import resource
import subprocess
import sys

import pytest

from skerry.cluster.remote import ballast
from skerry.node import kept_memory
from skerry.node.kept_memory import KEPT_FOR, KeptMemory
from skerry.system.linux import private_bytes
from skerry.units import MiB


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(ballast, "BLOCK", MiB)
    monkeypatch.setattr(ballast, "free_bytes", lambda: 1024 * MiB)
    monkeypatch.setattr(kept_memory, "LEAST", 16 * MiB)


def kept(memory, now, used):
    while memory.adjust(now, used * MiB):
        pass
    return memory.nbytes // MiB


def test_what_one_mesh_frees_is_kept_until_the_next_needs_it():
    memory = KeptMemory(100 * MiB)
    assert [kept(memory, 1, x) for x in (0, 60, 0, 10, 50, 58, 80, 0)] == [
        0,
        0,
        56,
        46,
        6,
        0,
        0,
        76,
    ]


def test_a_jobs_small_ups_and_downs_are_left_alone_and_keep_its_level_fresh():
    memory = KeptMemory(100 * MiB)
    assert not any(kept(memory, k * KEPT_FOR / 2, x) for k, x in enumerate((60, 50, 55, 50, 48)))
    assert kept(memory, 2.5 * KEPT_FOR, 0) == 56


def test_it_is_given_up_after_a_while():
    memory = KeptMemory(100 * MiB)
    assert [kept(memory, *x) for x in ((0, 60), (KEPT_FOR, 0), (KEPT_FOR + 1, 0))] == [0, 56, 0]


def test_it_takes_no_more_than_was_offered_and_only_what_is_free(monkeypatch):
    memory = KeptMemory(40 * MiB)
    assert (kept(memory, 0, 90), kept(memory, 1, 0), kept(memory, 2, 40)) == (0, 36, 0)
    monkeypatch.setattr(ballast, "free_bytes", lambda: 0)
    assert kept(memory, 3, 0) == 0


@pytest.mark.parametrize("capped", [resource.RLIMIT_DATA, resource.RLIMIT_AS])
def test_it_leaves_the_node_half_of_a_cap_on_each_process(monkeypatch, capped):
    def limits(which):
        return (80 * MiB if which == capped else resource.RLIM_INFINITY,) * 2

    with monkeypatch.context() as patch:
        patch.setattr(resource, "getrlimit", limits)
        memory = KeptMemory(100 * MiB)
    assert (kept(memory, 0, 90), kept(memory, 1, 0)) == (0, 36)


def test_a_pilots_grandchildren_are_counted():
    worker = "x = b'x' * 2**26; print(flush=True); input()"
    starter = f"import subprocess, sys; subprocess.run([sys.executable, '-S', '-c', {worker!r}])"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-S", "-c", starter], **pipes) as pilot:
        pilot.stdout.readline()
        pids = list(kept_memory._with_descendants([pilot.pid]))
        assert len(pids) == 2 and sum(map(private_bytes, pids)) > 64 * MiB
        pilot.communicate(b"\n")


@pytest.mark.parametrize(("overcommit", "expected"), [("0", True), ("2", False)])
def test_none_is_kept_where_it_would_count_against_the_workers(
    tmp_path, monkeypatch, overcommit, expected
):
    (tmp_path / "virtio0").touch()
    (setting := tmp_path / "overcommit_memory").write_text(f"{overcommit}\n")
    monkeypatch.setattr(ballast, "_BALLOONS", tmp_path)
    monkeypatch.setattr(ballast, "_OVERCOMMIT", setting)
    assert ballast.is_worth_having() == expected
