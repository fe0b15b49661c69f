"""Last uses, donation, and the account of memory."""

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.plan.stages import SlabExchange
from tests.driver.passes.support import SHARD, planned, steps, stored, watching


def test_a_result_is_written_over_an_operand_only_once_nothing_needs_that(dry):
    x = stored(dry)
    y, view = sk.exp(x), x[::-1]
    assert planned(dry, y).peak >= SHARD
    del x
    found = planned(dry, y)
    assert not found.spent and not any(order.donated for order in found.instructions)
    del view
    found = planned(dry, y)
    assert found.spent and found.instructions[0].donated and found.peak < SHARD / 8


def test_an_exchange_of_a_file_that_does_not_fit_stores_only_its_result(tmp_path):
    data = np.random.default_rng(0).random((203, 130, 301), np.float32)
    zarr.create_array(tmp_path / "maps", data=data, chunks=(7, 130, 301), compressors=None)
    with sk.Mesh(3, memory_limit="4 MiB") as mesh, watching(mesh) as seen:
        series = (sk.open_zarr(tmp_path / "maps") * 2).redistribute((sk.Shard(2),))
        np.testing.assert_array_equal(series.to_numpy(), data * 2)
        assert any(steps(each, SlabExchange) for each in seen)
        stats = mesh.stats()
    assert (stats.bytes_read, stats.bytes_spilled) == (data.nbytes, data.nbytes)


@pytest.mark.parametrize("shape", [(3,), (2, 3)])
def test_slabs_that_each_go_to_one_rank_keep_all_the_ranks_receiving(shape):
    data = np.random.default_rng(1).random((203, 130, 301))
    before = (sk.Shard(1), sk.Shard(2))[-len(shape) :]
    with sk.Mesh(shape, memory_limit="6 MiB") as mesh, watching(mesh) as seen:
        x = sk.asarray(data, placements=before)
        mesh.wait()
        maps = (x * 2).redistribute((*before[:-1], sk.Shard(0)))
        np.testing.assert_array_equal(maps.to_numpy(), data * 2)
    (step,) = (step for each in seen for step in steps(each, SlabExchange))
    cuts = step.results[0].layout.dims[0].cuts
    assert step.dim == 0
    assert np.digitize([start for start, _ in step.slabs[1]], cuts[1:]).tolist() == [0, 1, 2]


def test_a_damaged_chunk_under_an_exchange_costs_its_result_and_not_the_mesh(tmp_path):
    data = np.ones((203, 130, 301), np.float32)
    zarr.create_array(tmp_path / "maps", data=data, chunks=(7, 130, 301))
    (tmp_path / "maps/c/20/0/0").write_bytes(b"damaged")
    with sk.Mesh(3, memory_limit="4 MiB"):
        series = sk.open_zarr(tmp_path / "maps").redistribute((sk.Shard(2),))
        with pytest.raises(sk.StoreError):
            series[:, :, :50].sum().item()
        assert int(sk.arange(5).sum()) == 10
