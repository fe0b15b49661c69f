"""The checks that the largest runs rest on must agree with NumPy, and be able to fail."""

import full_size
import numpy as np
import pytest
import reanalysis
import reference_weights

import skerry as sk


def test_the_independent_weights_give_numpys_results():
    size = 6, 2, 44, 250  # more than one tile
    want = reanalysis.run(np, **reanalysis.inputs(np, size, 3))
    found = reference_weights.reference(size, 3, processes=1)
    whole = reference_weights.final_patch(size, 3, found, range(44), range(250))
    np.testing.assert_allclose(found.heat, want["heat"][:, 0], rtol=1e-12)
    np.testing.assert_allclose(whole, want["ensemble"], rtol=0, atol=1e-12)


def test_the_checksum_sees_every_bit_and_position_and_no_layout(mesh):
    data = np.random.default_rng(0).random((5, 7, 9))
    want = full_size.checksum(np, data)
    for placements in ((sk.Shard(0), sk.Shard(2)), (sk.Replicate(), sk.Shard(1))):
        assert full_size.checksum(sk, sk.asarray(data, placements=placements)) == want
    changed = [np.roll(data, 1, axis) for axis in range(3)]
    for bit in range(64):
        changed.append(data.copy())
        changed[-1].view(np.uint64)[1, 2, 3] ^= np.uint64(1 << bit)
    assert want not in [full_size.checksum(np, x) for x in changed]


@pytest.mark.long
def test_the_sitting_runs_unattended(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    words = "--mesh 2x2 --shard 5x3x40x50 --store store --steps floors inputs calm check --runs 2"
    sk.init_store("store")
    full_size.main(full_size.parse(words.split()))
    said = capsys.readouterr().out
    assert '"event": "check"' in said and said.count('"event": "patch"') == 2
