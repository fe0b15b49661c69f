import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import skerry as sk
from tests.support.arrays import assert_matches


@pytest.fixture(autouse=True)
def frequent_switches():
    interval = sys.getswitchinterval()
    sys.setswitchinterval(1e-5)
    yield
    sys.setswitchinterval(interval)


def test_threads_share_a_mesh_and_write_their_own_rows(mesh):
    shared = sk.zeros((4, 30))

    def work(k):
        for step in range(15):
            x = sk.arange(30) + k
            with pytest.raises(ValueError, match="broadcast"):
                x + sk.ones(7)
            shared[k] += x
            assert float(shared[k].sum()) == (step + 1) * (435 + 30 * k)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, range(4)))
    assert_matches(shared, 15.0 * (np.arange(30) + np.arange(4)[:, None]))


def test_each_thread_has_its_own_default_mesh(meshes):
    def work(mesh):
        with mesh.as_default():
            for _ in range(20):
                x = sk.ones(9)
                assert x.mesh is mesh and float(x.sum()) == 9

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(work, [meshes((3,)), meshes((2, 3))]))


def test_outside_any_block_the_newest_open_mesh_is_the_default(meshes):
    meshes((1,))
    older = sk.ones(3).mesh
    newer = sk.Mesh(1)  # as in a notebook, where a block cannot span cells
    sk.Mesh((16, 32), dry_run=True)
    assert sk.ones(3).mesh is newer
    newer.close()
    assert sk.ones(3).mesh is older


def test_other_threads_follow_the_blocks_though_a_mesh_is_entered_twice(meshes):
    outer, inner = meshes((1,)), meshes((3,))
    with outer.as_default(), inner.as_default(), ThreadPoolExecutor(1) as pool:
        with outer.as_default():
            pass
        assert pool.submit(sk.ones, 3).result().mesh is inner
