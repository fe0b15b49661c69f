"""What a worker holds must not grow with the length of a mesh axis."""

import numpy as np
import psutil

import skerry as sk


def test_a_small_all_gather_along_a_long_axis_makes_few_links():
    values = np.random.default_rng(0).normal(size=(3, 151))
    values[0, ::2], values[1, 7] = -0.0, np.nan
    with sk.Mesh((1, 70), machines=2) as mesh:
        for want in values, values > 0, values[:, :9].astype(np.complex64), values[:0]:
            x = sk.asarray(want, placements=(sk.Shard(0), sk.Shard(1)))
            whole = x.redistribute((sk.Replicate(), sk.Replicate()))
            checked = sk.local_map(lambda _, own: own, whole, placements=whole.placements)
            assert checked.to_numpy().tobytes() == want.tobytes()
        assert max(psutil.Process(worker.pid).num_fds() for worker in mesh.workers) < 70
