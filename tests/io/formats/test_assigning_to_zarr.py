"""`z[...] = x`, by zarr's own methods."""

import numpy as np
import pytest
import zarr
from numpy.testing import assert_array_equal

import skerry as sk

VALUES = np.arange(80.0).reshape(40, 2)


@pytest.fixture(params=[2, 3])
def z(request, mesh, tmp_path):
    return zarr.create_array(tmp_path, data=VALUES, chunks=(1, 2), zarr_format=request.param)


@pytest.mark.parametrize("way", ["oindex", "blocks"])
def test_an_array_is_assigned_its_own_values(z, way):
    getattr(z, way)[:, :] = sk.open_zarr(z)[::-1]
    assert_array_equal(z[...], VALUES[::-1])


def test_too_many_of_them_are_refused_before_any_is_written(z, monkeypatch):
    monkeypatch.setattr("skerry.integrations.for_zarr._MOST_READ", 0)
    with pytest.raises(ValueError, match="would overwrite"):
        z.set_basic_selection(..., value=sk.open_zarr(z)[::-1])
    assert_array_equal(z[...], VALUES)
    z[...] = sk.asarray(-VALUES)
    assert_array_equal(z[...], -VALUES)


def test_one_chunk_is_appended_and_a_scalar_assigned(z):
    z.append(sk.ones((1, 2)))
    z[0] = z[1, 0] = z[1, 1] = sk.ones(3).sum()
    assert_array_equal(z[...], [[3, 3], [3, 3], *VALUES[2:], [1, 1]])


@pytest.mark.parametrize("most", [0, 200])
def test_large_values_go_a_few_chunks_at_a_time(mesh, monkeypatch, most):
    monkeypatch.setattr("skerry.integrations.for_zarr._MOST_READ", most)
    z = zarr.create_array({}, data=(meant := np.zeros((9, 5, 7))), chunks=(2, 2, 3))
    keys = np.s_[..., 1:8, -1, (..., 2), ::2, [7, 0, 1, -1], np.arange(9) % 3 > 0]
    for k, key in enumerate([*keys, np.s_[1::5, :, 1:]]):
        meant[key] = np.random.default_rng(k).random(meant[key].shape)
        z.oindex[key] = sk.asarray(meant[key])
        assert_array_equal(z[...], meant)
    assert z.append(sk.asarray(meant[:, :3]), axis=1) == (9, 8, 7)
    assert_array_equal(z[...], meant := np.concatenate([meant, meant[:, :3]], 1))
    with pytest.raises(ZeroDivisionError):
        z.append(sk.asarray(meant).map_blocks(lambda x: 1 // 0, dtype=float))
    assert_array_equal(z[...], meant)
