"""The repair after a loss uses the machines that the job can spare, and yields the others."""

import threading
from collections import Counter
from types import SimpleNamespace

import pytest

from skerry.driver.recovery.second_copies import SecondCopies
from skerry.io.store import copies
from skerry.worker.context import State

DISKS = {"a", "b", "spare"}
RUNNING = {"read": 2.0, "filed": 0, "state": State.WORKING}


@pytest.mark.parametrize(
    ("is_busy", "shares", "awaited", "newcomer", "needed"),
    [
        (False, (0, 0), set(), None, set()),
        (True, (0, 0), set(), None, DISKS),
        (False, (0, 0.9), set(), None, DISKS),  # between two turns of a loop
        (True, (0, 0.9), {1}, RUNNING, {"spare"}),  # The lost worker's last reading does not count.
        (True, (0.9, 0.9), {1}, RUNNING, DISKS),  # The others are saving.
        (True, (0, 0), {1}, None, DISKS),
        (True, (0, 0), {1}, RUNNING | {"read": 0}, DISKS),
        (True, (0, 0), {1}, RUNNING | {"filed": 10}, DISKS),
        (True, (0, 0), {1}, RUNNING | {"filed": 10, "state": State.IDLE}, {"spare"}),
    ],
)
def test_the_machines_that_a_job_needs(is_busy, shares, awaited, newcomer, needed):
    team = SimpleNamespace(agents=[SimpleNamespace(name="spare")])
    session = SimpleNamespace(
        busy=is_busy,
        readings=[SimpleNamespace(rank=k, busy_now=x) for k, x in enumerate(shares)],
        awaited_ranks=awaited,
        replacement_readings=[SimpleNamespace(**newcomer)] if newcomer else [],
        failover=SimpleNamespace(replacements=[team]),
    )
    store, supervisor = SimpleNamespace(disk_of=str), SimpleNamespace(newest=session, recoveries=0)
    repairer = SecondCopies(store, supervisor, threading.Event(), Counter())
    assert repairer._needed_among(DISKS) == needed


@pytest.fixture
def rounds(monkeypatch):
    """Each round does one file for each thread, and is noted with its files. A rest is None."""

    def one_round(attempt, numbers, threads, check):
        noted.append(numbers[:threads])
        list(map(attempt, noted[-1]))

    noted = []
    monkeypatch.setattr(copies, "in_parallel", one_round)
    monkeypatch.setattr(copies, "TICK", 1e9)
    monkeypatch.setattr(copies, "comes_true", lambda *_: noted.append(None))
    return noted


def copy_all(files, needed_among):
    pool = SimpleNamespace(check=bool)
    catalog = SimpleNamespace(disk_pool=pool, gives_way=False, needed_among=needed_among)
    assert copies.paced(catalog, str.upper, files, str) == list(files.upper())


def test_a_disk_that_the_job_needs_comes_last_and_rests(rounds):
    copy_all("aaabbb", lambda disks: disks & {"a"})
    assert rounds == [[3, 4, 5], [0], None, [1], None, [2]]


def test_disks_that_the_job_needs_work_and_rest_together(rounds):
    copy_all("aabb", lambda disks: disks)
    assert rounds == [[0, 2], None, [1, 3]]


def test_the_rest_is_copied_at_once_when_the_job_idles(rounds):
    copy_all("aaaabbbb", lambda disks: set() if rounds else disks)
    assert rounds == [[0, 4], None, [1, 5, 2, 6, 3], [7]]
