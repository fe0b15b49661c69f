"""`to_zarr(overwrite=True)` keeps the old array until the new one is whole."""

import errno
import os
import sys

import cloudpickle
import numpy as np
import pytest
import zarr
from numpy.testing import assert_array_equal
from zarr.storage import LocalStore

import skerry as sk
from skerry.io.formats import replacing

OLD, NEW = np.arange(48.0).reshape(8, 6), -np.arange(30)
cloudpickle.register_pickle_by_value(sys.modules[__name__])  # workers lack `tests`


class Full(LocalStore):
    async def set(self, key, *args):
        if key.endswith("c/4"):
            raise OSError(errno.ENOSPC, "No space left on device")
        await super().set(key, *args)


class Fatal(LocalStore):
    async def set(self, key, *args):
        if key.endswith("c/4"):
            os._exit(1)
        await super().set(key, *args)


def files(path):
    return {str(x.relative_to(path)): x.read_bytes() for x in path.rglob("*") if x.is_file()}


@pytest.mark.parametrize(("store", "error"), [(Full, sk.StoreError), (Fatal, sk.MeshError)])
def test_a_write_that_fails_leaves_the_old_array(tmp_path, store, error):
    zarr.create_array(tmp_path, data=OLD, chunks=(2, 3))
    before = files(tmp_path)
    with sk.Mesh(2, shard_above=0), pytest.raises(error):
        sk.to_zarr(sk.asarray(NEW), store(tmp_path), chunks=(5,), overwrite=True)
    assert files(tmp_path).items() >= before.items()
    assert_array_equal(zarr.open_array(tmp_path)[...], OLD)


@pytest.mark.parametrize("formats", [(3, 3), (2, 3), (3, 2)])
def test_nothing_of_the_old_array_is_left(mesh, tmp_path, formats):
    zarr.create_array(tmp_path / "a", data=OLD, chunks=(2, 3), zarr_format=formats[0])
    (tmp_path / "a/link").symlink_to(tmp_path / "elsewhere")
    (tmp_path / "elsewhere/kept").mkdir(parents=True)
    for name in "ab":
        options = {"chunks": (5,), "zarr_format": formats[1], "overwrite": True}
        sk.to_zarr(sk.asarray(NEW), tmp_path / name, **options)
    assert files(tmp_path / "a") == files(tmp_path / "b")
    assert sorted(os.listdir(tmp_path / "a")) == sorted(os.listdir(tmp_path / "b"))
    assert (tmp_path / "elsewhere/kept").exists()


def test_a_failure_while_swapping_leaves_the_old_array(mesh, tmp_path, monkeypatch):
    zarr.create_array(tmp_path, data=OLD, chunks=(2, 3))
    before, move, calls = files(tmp_path), replacing._move_members, []

    def failing(*arguments):
        move(*arguments)
        if calls.append(None) or len(calls) == 3:  # the new members have all come in
            raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch, pytest.raises(sk.StoreError, match="is as it was"):
        patch.setattr(replacing, "_move_members", failing)
        sk.to_zarr(sk.asarray(NEW), tmp_path, chunks=(5,), overwrite=True)
    assert files(tmp_path) == before


def test_a_draft_that_an_earlier_version_left_as_the_only_copy_is_kept(mesh, tmp_path):
    zarr.create_array(draft := tmp_path / ".skerry-draft-0a1b2c3d", data=NEW, chunks=(5,))
    (draft / ".skerry-untouched").touch()
    with pytest.raises(sk.StoreError, match="No space"):  # nor does a second failure lose it
        sk.to_zarr(sk.asarray(NEW), Full(tmp_path), chunks=(5,), overwrite=True)
    sk.to_zarr(sk.open_zarr(draft), tmp_path, overwrite=True)
    assert_array_equal(zarr.open_array(tmp_path)[...], NEW)
    assert sorted(os.listdir(tmp_path)) == ["c", "zarr.json"]
