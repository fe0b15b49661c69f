"""A read does not wait for the small work after it, and that work is never lost."""

import os
import signal

import numpy as np
import pytest

import skerry as sk
from skerry.driver.program import sending

DATA = np.random.default_rng(5).integers(0, 100, (16, 512, 520)).astype(float)  # 17 MB a worker


def diagnosed():
    """A number to read, and a profile that it does not need."""
    mean = (sk.asarray(DATA, placements=[sk.Shard(1)]) * 2).mean(axis=0)
    return sk.cumsum(mean.sum(axis=0)), mean.sum()


def is_right(profile):
    return np.array_equal(profile.to_numpy(), np.cumsum((DATA * 2).mean(axis=0).sum(axis=0)))


@pytest.fixture
def mesh():
    with sk.Mesh(2, on_failure="recover") as mesh, mesh._program.not_idle():
        yield mesh


def with_the_rest_held_back(monkeypatch, trouble):
    """Read, with `trouble` between the answer and the rest of its batch."""
    profile, total = diagnosed()
    send = sending.send_the_rest

    def troubled(program):
        if program.rest:
            monkeypatch.undo()
            trouble()
        send(program)

    monkeypatch.setattr(sending, "send_the_rest", troubled)
    return profile, total


def test_the_answer_comes_before_the_rest_is_sent(mesh, monkeypatch):
    seen = []
    session = mesh._supervisor.current
    profile, total = with_the_rest_held_back(monkeypatch, lambda: seen.append(session.busy))
    assert float(total) == DATA.sum() / 8 and seen == [False]
    assert mesh._program.rest is None and is_right(profile)


@pytest.mark.parametrize("error", [KeyboardInterrupt, TimeoutError])
def test_the_rest_outlives_an_error_before_it_is_sent(mesh, monkeypatch, error):
    def fail():
        raise error

    profile, total = with_the_rest_held_back(monkeypatch, fail)
    with pytest.raises(error):
        float(total)
    assert is_right(profile) and float(total) == DATA.sum() / 8


def test_the_rest_outlives_a_worker(mesh, monkeypatch):
    pid = mesh.workers[1].pid
    profile, total = with_the_rest_held_back(monkeypatch, lambda: os.kill(pid, signal.SIGKILL))
    assert float(total) == DATA.sum() / 8
    assert is_right(profile) and mesh.recoveries == 1


def test_between_machines_a_batch_goes_whole(monkeypatch):
    with sk.Mesh(2, machines=2) as mesh, mesh._program.not_idle():
        profile, total = with_the_rest_held_back(monkeypatch, pytest.fail)
        assert float(total) == DATA.sum() / 8 and is_right(profile)
