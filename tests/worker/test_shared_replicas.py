"""A machine holds a large replica once, and its link carries it once."""

import os
import re
import resource
import select
import signal
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.plan.policy import Policy
from skerry.plan.steps import Task
from skerry.system import syscalls, traffic
from skerry.units import MiB
from skerry.worker.context import Slot

R, S0, S1 = sk.Replicate(), sk.Shard(0), sk.Shard(1)
FILE = r"memfd:skerry-\w{32}"
DATA = np.arange(1201.0 * 1303).reshape(1201, 1303)  # 12 MiB


@pytest.fixture(scope="module")
def started():
    with sk.Mesh((4, 4), machines=2) as mesh:
        yield mesh


@pytest.fixture
def mesh(started):
    with started.as_default():
        yield started


def gathered(mesh, data=DATA):
    x = sk.asarray(data, placements=(S0, S1)).redistribute((R, R))
    mesh.wait()
    return x


def files(mesh):
    """The bytes that each shared file has in memory."""
    mesh.stats()  # by when the workers have dropped what the program has
    links = (x for worker in mesh.workers for x in Path(f"/proc/{worker.pid}/fd").iterdir())
    stats = [x.stat() for x in links if re.search(FILE, os.path.realpath(x))]
    return list({x.st_ino: 512 * x.st_blocks for x in stats}.values())


def assert_on_every_rank(x, expected):
    def digest(comm, shard):
        return np.full((1, 1), (shard.ravel() * np.arange(shard.size) % 8191).sum())

    found = sk.local_map(digest, x, placements=(S0, S1)).to_numpy()
    assert (found == digest(None, expected)).all()


def test_a_machine_holds_a_replica_once_and_its_link_carries_it_once(mesh):
    def carried():
        traffic._listing.cache_clear()
        return sum(traffic.of([x.pid for x in mesh.workers if x.machine == 0]).values())

    before = carried()
    x = gathered(mesh)
    assert carried() - before == pytest.approx(DATA.nbytes, 0.1)  # half each way
    assert files(mesh) == [pytest.approx(DATA.nbytes, abs=2 * MiB)] * 2
    assert_on_every_rank(x, DATA)
    del x
    assert files(mesh) == []


@pytest.mark.parametrize(("placements", "copies"), [((R, R), 2), ((S0, R), 1)])
def test_a_machine_holds_an_upload_once(mesh, placements, copies):
    x = sk.asarray(DATA, placements=placements)
    assert copies * DATA.nbytes <= sum(files(mesh)) < (copies + 1) * DATA.nbytes
    x += 1
    assert_on_every_rank(x.redistribute((R, R)), DATA + 1)


def add(x):
    x += 1


def assign(x):
    x[3:900:7] = -1


def sort(x):
    x[:, ::-1].sort(axis=1)


@pytest.mark.parametrize("write", [add, assign, sort])
def test_a_write_is_made_once_by_each_rank_and_frees_the_shared_pages(mesh, write):
    x, expected = gathered(mesh), DATA.copy()
    assert len(files(mesh)) == 2
    write(x), write(expected)
    assert_on_every_rank(x, expected)
    assert all(size <= 2 * MiB for size in files(mesh))


def test_if_one_rank_cannot_share_all_gather_their_own(mesh):
    pid = mesh.workers[8].pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (MiB, limits[1]))
    try:
        x = gathered(mesh, DATA + 1)
    finally:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    assert files(mesh) == []
    assert_on_every_rank(x, DATA + 1)


@pytest.mark.parametrize("machines", [1, 2, 3])
def test_every_seating_gives_the_values_and_the_predicted_bytes(machines):
    """Three machines cut the rows, and leave some ranks with no team. Some shards are empty."""
    choices = [R, R, S0, S1]

    def moves(mesh):
        mesh._program.policy = Policy(shard_above=0, tiny=0, floor=64, row=2)
        rng = np.random.default_rng(machines)
        for _ in range(40):
            data = rng.random(rng.permutation([rng.integers(1, 9), rng.integers(20, 60)]))
            old, new = ([choices[k] for k in rng.integers(low, 4, 3)] for low in (1, 0))
            x = sk.asarray(data, placements=old).persist().redistribute(new)
            mesh.wait()
            yield x, data

    with sk.Mesh((2, 4, 2), dry_run=True, sandbox=False) as dry:
        predicted = [dry.stats().bytes_moved for _ in moves(dry)]
    with sk.Mesh((2, 4, 2), machines=machines) as mesh:
        made = [(*pair, mesh.stats().bytes_moved) for pair in moves(mesh)]
        assert [moved for *_, moved in made] == predicted
        assert len(files(mesh)) > 3
        for x, data, _ in made:
            same = sk.local_map(
                lambda comm, a, b: np.full(1, np.array_equal(a, b)),
                *(x, sk.asarray(data, placements=x.placements)),
                placements=(S0, S0, S0),
            )
            assert same.to_numpy().all()


def test_shared_replicas_can_be_spilled(tmp_path):
    with sk.Mesh((2, 2), memory_limit=30 * MiB, spill=tmp_path) as mesh:
        kept = [gathered(mesh, DATA + k) for k in range(4)]
        assert files(mesh) and mesh.stats().bytes_spilled
        assert_on_every_rank(gathered(mesh, large := np.tile(DATA, 3)), large)
        for k, x in enumerate(kept):
            assert_on_every_rank(x, DATA + k)


def test_the_agent_is_told_of_each_ranks_share(mesh):
    def report(worker, _):
        worker.reply = worker.board[Slot.SHARED]

    def charged():
        mesh.wait()
        return sum(mesh._program.ask(Task(report, replies=True)).values())

    x, y = gathered(mesh), gathered(mesh, DATA + 1)
    assert charged() == pytest.approx(4 * DATA.nbytes, 0.01)
    x += 1
    assert charged() == pytest.approx(2 * DATA.nbytes, 0.01)
    del x, y
    assert charged() == 0


def test_the_death_of_the_rank_that_made_the_file_leaves_the_others_their_data():
    """The agent is paused meanwhile, since it would end them."""
    with sk.Mesh((2, 2), on_failure="recover") as mesh:
        x = gathered(mesh)
        first, second, *_ = (worker.pid for worker in mesh.workers)
        agent = int(re.search(r"PPid:\s+(\d+)", Path(f"/proc/{first}/status").read_text())[1])
        maps = Path(f"/proc/{second}/maps").read_text()
        start = int(re.search(r"(\w+)-\w+ rw-p .*" + FILE, maps)[1], 16)
        os.kill(agent, signal.SIGSTOP)
        try:
            with (
                open(syscalls.pidfd_open(first)) as end,
                open(f"/proc/{second}/mem", "rb", 0) as theirs,
            ):
                os.kill(first, signal.SIGKILL)
                select.select([end], [], [])
                assert os.pread(theirs.fileno(), DATA.nbytes, start) == DATA.tobytes()
        finally:
            os.kill(agent, signal.SIGCONT)
        assert_on_every_rank(x, DATA)
        assert len(files(mesh)) == 1
