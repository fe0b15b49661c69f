"""The rule checker's arrays are too small for blocks and wide rows, so these are larger."""

import math

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.api.functions.reducing import reduce_by_group, sum_and_count_by_group
from skerry.ops.grouping import GroupReduce
from skerry.plan.kernel import ShapeDtype


def test_wide_and_narrow_rows_give_the_same_bits():
    rng = np.random.default_rng(0)
    data, codes = rng.normal(size=(9000, 600)), rng.integers(-1, 7, 9000)
    kernel = GroupReduce("sum", 0, 1, 7)
    (wide,), (narrow,) = (
        kernel([x, codes], [ShapeDtype((7, x.shape[1]), x.dtype)]) for x in (data, data[:, :3])
    )
    np.testing.assert_array_equal(wide[:, :3], narrow)
    np.testing.assert_allclose(wide, [data[codes == k].sum(0) for k in range(7)], atol=1e-11)


def test_a_large_group_is_not_summed_term_by_term(mesh):
    count = 6_000_000
    x = sk.full(count, 0.1)
    total = reduce_by_group("sum", x, sk.zeros_like(x, dtype="i1"), 1).item()
    assert total == pytest.approx(math.fsum([0.1]) * count, rel=1e-13, abs=0)


def test_a_group_out_of_bounds_is_an_error(mesh):
    with pytest.raises(IndexError, match="group 5 is out of bounds for 5 groups"):
        reduce_by_group("sum", sk.ones(6), sk.arange(6), 5).to_numpy()


def test_resampling_along_a_split_axis_moves_one_row_for_each_cut():
    with sk.Mesh((4, 4), dry_run=True, sandbox=False) as mesh:
        x = sk.zeros((7300, 360, 720), "f4", placements=[sk.Shard(0)] * 2)
        found = reduce_by_group("sum", x, np.arange(7300) * 240 // 7300, 240, 0)
        assert found.placements == x.placements and mesh.stats().bytes_moved == 15 * 360 * 720 * 4


def test_a_file_larger_than_memory_is_resampled_in_one_pass(tmp_path):
    data = np.random.default_rng(0).random((1460, 100, 100))
    data[::7, 3] = np.nan
    zarr.create_array(tmp_path, data=data, chunks=(10, 100, 100), compressors=None)
    codes = np.arange(1460) // 163
    with sk.Mesh((2,), memory_limit="30 MiB", spill=False) as mesh:
        x = sk.open_zarr(tmp_path, placements=[sk.Shard(0)])
        sums, counts = sum_and_count_by_group(x, codes, 9, 0)
        means = (sums / counts).to_numpy()
        assert mesh.stats().bytes_read == data.nbytes
    np.testing.assert_allclose(means, [np.nanmean(data[codes == k], 0) for k in range(9)])


@pytest.mark.parametrize("axis", [0, (0, 1)])
def test_the_spread_of_large_maps_takes_one_pass_and_few_totals(tmp_path, axis):
    data = 280 + np.random.default_rng(0).normal(size=(33, 2, 270_000)).astype("f4")
    data[5:9, :, 3], data[..., 4] = np.nan, 271.35
    zarr.create_array(tmp_path, data=data, chunks=(1, 2, 270_000), compressors=None)
    with sk.Mesh(2, memory_limit="40 MiB", spill=False) as mesh:
        spread = sk.nanstd(sk.open_zarr(tmp_path), axis, ddof=1).to_numpy()
        assert mesh.stats().bytes_read == data.nbytes
    np.testing.assert_allclose(spread, np.nanstd(data.astype("f8"), axis, ddof=1), rtol=2e-7)
