"""An array that has no other copy stays on the workers for as long as it is needed, and no more."""

import os

import numpy as np
import psutil
import pytest
import zarr

import skerry as sk
from skerry.driver.program import lineage
from skerry.driver.recovery import copies
from tests.chaos.test_cancelling import cut_short, gated
from tests.support.probes import probes_in
from tests.support.stores import begun

DATA = np.arange(1_280_000.0).reshape(3200, 400)
SHARD = DATA.nbytes // 2


@pytest.fixture(autouse=True)
def no_room_on_the_driver(monkeypatch):
    monkeypatch.setattr(lineage, "MOST_BYTES", 2**20)
    monkeypatch.setattr(lineage, "MOST_NODES", 100)
    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)


@pytest.fixture(scope="module", params=["64 MiB", "6 MiB"])
def storeless(request):
    with sk.Mesh(2, memory_limit=request.param) as mesh:
        yield mesh


def after_steps(x, count):
    for _ in range(count):
        x *= 1.0
        float(x.sum())
    return x


def total_of_uploads():
    total = sk.zeros(DATA.shape)
    for _ in range(8):
        total += sk.asarray(DATA / 8)
        float(total.sum())
    return total


ARRAYS = {
    "an upload": lambda: sk.asarray(DATA),
    "a few steps later": lambda: after_steps(sk.asarray(DATA), 3),
    "its lineage was dropped": lambda: after_steps(
        sk.arange(DATA.size * 1.0).reshape(-1, 400), 200
    ),
    "a total of uploads": total_of_uploads,
}


@pytest.mark.parametrize("name", ARRAYS)
def test_ctrl_c_does_not_lose_it(storeless, tmp_path, name):
    tmp_path = probes_in(tmp_path)
    with storeless.as_default():
        x = gated(ARRAYS[name](), tmp_path)
        for _ in range(2):
            with cut_short(tmp_path):
                float(x.sum())
        os.mkfifo(tmp_path / "open")
        assert np.array_equal(x.to_numpy(), DATA + 1)


def shards_held(mesh):
    mesh.wait()
    graph = mesh._program.graph
    return round((graph.nbytes + graph.disk_bytes) / SHARD)


def test_only_the_root_is_held_twice_and_only_while_it_is_needed(storeless):
    with storeless.as_default():
        x = after_steps(sk.asarray(DATA), 5)
        assert 1 <= shards_held(storeless) <= 2
        del x
        assert shards_held(storeless) == 0


def test_uploads_do_not_pile_up_behind_their_results(storeless):
    with storeless.as_default():
        means = [sk.asarray(DATA + k).max().persist() for k in range(6)]
        assert shards_held(storeless) == 0
        total = total_of_uploads()
        assert shards_held(storeless) <= 3
        assert [float(x) for x in means] == [float(total.max()) + k for k in range(6)]


def test_a_write_with_no_room_beside_it_is_refused_until_there_is_a_store(tmp_path):
    data = np.tile(DATA, 4)  # 19.5 MiB on each worker
    with sk.Mesh(2, memory_limit="36 MiB", spill=False):
        x = sk.asarray(data)
        with pytest.raises(sk.PlanError, match=r"store=.*has not been written to"):
            x[0] = 1
        assert np.array_equal(x.to_numpy(), data)
    with sk.Mesh(2, memory_limit="36 MiB", spill=False, store=begun(tmp_path)):
        x = sk.asarray(data)
        x[0] = 1
        assert x.persist().min() == 1


def test_a_recovery_refuses_only_while_something_needs_it():
    with sk.Mesh(2) as mesh:
        kept, x = sk.arange(5).persist(), after_steps(sk.asarray(DATA), 2)
        psutil.Process(mesh.workers[0].pid).kill()
        with pytest.raises(sk.MeshError, match="cannot be recovered"):
            mesh.recover()
        del x
        mesh.recover()
        assert kept.sum() == 10


def test_persist_knows_that_a_dropped_lineage_read_files(storeless, tmp_path):
    zarr.create_array(tmp_path, data=DATA, chunks=(400, 400))
    with storeless.as_default():
        x = sk.open_zarr(tmp_path)
        for _ in range(200):
            x = (x * 1.0).persist(copy=False)
        with pytest.raises(sk.PlanError, match="no copy"):
            x.persist()
