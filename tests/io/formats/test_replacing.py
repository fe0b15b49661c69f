"""`to_zarr(overwrite=True)` keeps the old array until the new one is whole."""

import contextlib
import errno
import os
import sys

import cloudpickle
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.storage import LocalStore

import skerry as sk
from skerry.cli import main
from skerry.io.formats.publishing import folders
from skerry.io.formats.zarr.publish import replacing, transaction, trees
from skerry.system import linux
from tests.support.stores import begun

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


@pytest.mark.usefixtures("without_exchange")
def test_a_failure_while_swapping_leaves_the_old_array(mesh, tmp_path, monkeypatch):
    zarr.create_array(tmp_path, data=OLD, chunks=(2, 3))
    before, move, calls = files(tmp_path), replacing._move_node, []

    def failing(*arguments):
        move(*arguments)
        if calls.append(None) or len(calls) == 2:  # the new members have all come in
            raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch, pytest.raises(sk.StoreError, match="is as it was"):
        patch.setattr(replacing, "_move_node", failing)
        sk.to_zarr(sk.asarray(NEW), tmp_path, chunks=(5,), overwrite=True)
    assert files(tmp_path) == before


def test_a_draft_that_an_earlier_version_left_as_the_only_copy_is_kept(mesh, tmp_path):
    zarr.create_array(staged_write := tmp_path / ".skerry-draft-0a1b2c3d", data=NEW, chunks=(5,))
    (staged_write / ".skerry-untouched").touch()
    with pytest.raises(sk.StoreError, match="No space"):  # nor does a second failure lose it
        sk.to_zarr(sk.asarray(NEW), Full(tmp_path), chunks=(5,), overwrite=True)
    sk.to_zarr(sk.open_zarr(staged_write), tmp_path, overwrite=True)
    assert_array_equal(zarr.open_array(tmp_path)[...], NEW)
    assert sorted(os.listdir(tmp_path)) == ["c", "zarr.json"]


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.usefixtures("without_exchange")
def test_whatever_opens_while_members_move_is_whole(
    mesh, tmp_path, monkeypatch, version, is_undone
):
    """With its attributes, which may say how it is scaled. And one of the two always opens."""
    options = {"zarr_format": version, "attributes": {"units": "K"}}
    zarr.create_array(tmp_path, data=OLD, chunks=(2, 3), **options)
    rename, moments = os.rename, []

    def look_and_rename(*arguments, **names):
        found = []
        for place in tmp_path, *tmp_path.glob("skerry-*"):
            with contextlib.suppress(FileNotFoundError):
                array = zarr.open_array(place, mode="r")
                is_whole = any(np.array_equal(array[...], x) for x in (OLD, NEW))
                found.append(is_whole and dict(array.attrs) == {"units": "K"})
        moments.append(found)
        rename(*arguments, **names)

    monkeypatch.setattr(os, "rename", look_and_rename)
    if is_undone:
        monkeypatch.setattr(transaction, "make_parents", lambda *_: 1 / 0)
    with pytest.raises(sk.StoreError) if is_undone else contextlib.nullcontext():
        sk.to_zarr(sk.asarray(NEW), tmp_path, chunks=(5,), overwrite=True, **options)
    assert len(moments) > 8
    assert all(found and all(found) for found in moments), moments
    assert_array_equal(zarr.open_array(tmp_path)[...], OLD if is_undone else NEW)


def test_an_exchange_that_fails_is_undone(mesh, tmp_path, monkeypatch):
    zarr.create_array(tmp_path / "g", name="a", data=OLD)
    with pytest.warns(UserWarning):
        zarr.consolidate_metadata(tmp_path / "g")
    place, seen = tmp_path / "g/a", []

    def fail(*_):
        seen.append((place.stat().st_ino, zarr.open_array(place)[...]))
        raise ZeroDivisionError

    monkeypatch.setattr(transaction, "make_parents", fail)
    folder = place.stat().st_ino
    with pytest.raises(sk.StoreError, match="is as it was"):
        sk.to_zarr(sk.asarray(NEW), tmp_path / "g", "a", overwrite=True)
    ((exchanged, values),) = seen
    assert exchanged != folder, "the folders were never exchanged"
    assert_array_equal(values, NEW)
    assert place.stat().st_ino == folder
    assert_array_equal(zarr.open_consolidated(tmp_path / "g")["a"][...], OLD)
    assert not list(tmp_path.rglob("*skerry*"))


def test_no_other_writer_gets_into_a_folder_whose_exchange_is_yet_to_be_undone(
    mesh, tmp_path, monkeypatch
):
    """Its write would return, and then be deleted."""
    zarr.create_array(place := tmp_path / "a", data=OLD)
    exchange, were_claimed = linux.exchange, []

    def watched(*arguments):
        if arguments[1] != "a":
            were_claimed.append((place / folders.CLAIM).exists())
        exchange(*arguments)

    monkeypatch.setattr(linux, "exchange", watched)
    monkeypatch.setattr(transaction, "make_parents", lambda *_: 1 / 0)
    before = files(place)
    with pytest.raises(sk.StoreError, match="is as it was"):
        sk.to_zarr(sk.asarray(NEW), place, overwrite=True)
    assert were_claimed == [True, True]
    assert files(place) == before


def test_a_replaced_folder_keeps_its_rights_and_a_link_still_leads_to_it(mesh, tmp_path):
    zarr.create_array(real := tmp_path / "real", data=OLD)
    (tmp_path / "link").symlink_to(real)
    if os.geteuid() == 0:
        os.chown(real, 54321, 54322)
    real.chmod(0o2750)
    before = real.stat()
    sk.to_zarr(sk.asarray(NEW), tmp_path / "link", overwrite=True)
    for field in "st_mode", "st_uid", "st_gid":
        assert getattr(real.stat(), field) == getattr(before, field)
    assert_array_equal(zarr.open_array(real)[...], NEW)
    assert (tmp_path / "link").is_symlink()


def test_a_folder_that_will_not_move_is_replaced_where_it_is(mesh, tmp_path, monkeypatch):
    """As one in a lower layer of an overlay will not, though others beside it do."""
    zarr.create_array(place := tmp_path / "fixed", data=OLD)
    exchange = linux.exchange

    def refusing(*arguments):
        if "fixed" in arguments:
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        exchange(*arguments)

    monkeypatch.setattr(linux, "exchange", refusing)
    sk.to_zarr(sk.asarray(NEW), place, overwrite=True)
    assert_array_equal(zarr.open_array(place)[...], NEW)
    assert not list(tmp_path.rglob("*skerry*"))


def test_the_current_folder_is_replaced_where_it_is(mesh, tmp_path, monkeypatch):
    zarr.create_array(tmp_path, data=OLD)
    monkeypatch.chdir(tmp_path)
    sk.to_zarr(sk.asarray(NEW), ".", overwrite=True)
    assert_array_equal(zarr.open_array(".")[...], NEW)


def test_a_writer_that_waited_claims_the_folder_that_is_in_place_by_then(tmp_path, monkeypatch):
    (place := tmp_path / "a").mkdir()
    take = folders._take_claim

    def overtaken(*arguments):
        monkeypatch.undo()
        place.rename(tmp_path / "old")
        place.mkdir()
        return take(*arguments)

    monkeypatch.setattr(folders, "_take_claim", overtaken)
    with trees.tree_of(LocalStore(place)).claimed(""):
        assert os.listdir(place) == [folders.CLAIM]


@pytest.mark.filterwarnings("ignore:Automatic shard")
@pytest.mark.parametrize("shards", ["auto", (4, 6), {"shape": (4, 6), "index_location": "start"}])
def test_shards_may_be_given_in_any_of_zarrs_ways(mesh, tmp_path, shards):
    sk.to_zarr(sk.asarray(values := np.arange(60.0).reshape(10, 6)), tmp_path, shards=shards)
    assert (array := zarr.open_array(tmp_path)).shards
    assert np.array_equal(array[...], values)


def test_a_store_is_written_where_locks_fail_with_the_kernels_own_code(mesh, tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(524, "as on Cray's DVS")

    monkeypatch.setattr("fcntl.flock", refuse)
    sk.to_zarr(sk.ones(3), tmp_path)
    assert zarr.open_array(tmp_path)[...].tolist() == [1, 1, 1]


@pytest.mark.filterwarnings("ignore:this store is one folder")
@pytest.mark.parametrize("below", ["saves", "2020/my/saves"])
def test_a_folder_is_not_replaced_if_saves_lie_below_it(tmp_path, monkeypatch, below):
    monkeypatch.chdir(tmp_path)
    assert not main(["store", "init", f"run/{below}"])
    with sk.Mesh(1, store=begun(f"run/{below}")):
        sk.save(sk.ones(4), "thesis")
        with pytest.raises(ValueError, match="delete them all"):
            xr.Dataset({"t": ("x", sk.ones(4))}).to_zarr("run", mode="w")
        assert sk.load("thesis").sum() == 4
