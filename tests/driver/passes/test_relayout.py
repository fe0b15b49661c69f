"""Computing a formula where it is wanted."""

import numpy as np

import skerry as sk


def test_a_trend_is_removed_without_moving_the_data(mesh):
    rng = np.random.default_rng(0)
    data, slope, time = rng.random((90, 101, 203)), rng.random((101, 203)), np.arange(90.0)
    where = (sk.Shard(0), sk.Shard(0))
    x = sk.asarray(data, placements=where)
    trend = sk.asarray(slope) * sk.asarray(time)[:, None, None]
    before = mesh.stats().bytes_moved
    trend = sk.asarray(slope) * sk.asarray(time)[:, None, None]
    rest = (x.redistribute(trend.placements) - trend).redistribute(where)
    del trend
    np.testing.assert_array_equal(rest.to_numpy(), data - slope * time[:, None, None])
    assert mesh.stats().bytes_moved - before < data.nbytes / 4
