"""A store in a folder is begun on purpose."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

import skerry as sk
from skerry.io.store import kinds
from skerry.io.store.locations import open_store
from tests.io.store.support import is_whole
from tests.io.store.test_crashes import load, save
from tests.io.store.test_identity import files_in

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder")


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("below", ["", "saves"])
def test_a_first_save_is_refused_before_its_work_until_there_is_a_store(tmp_path, machines, below):
    root = tmp_path / below
    with sk.Mesh(2, machines=machines, store=root) as mesh:
        x = sk.ones((1000, 1000)) + 1
        with pytest.raises(sk.StoreError, match=r"sk\.init_store.*skerry store init") as refusal:
            sk.save(x, "x")
        assert not isinstance(refusal.value, FileNotFoundError)
        assert not os.listdir(tmp_path) and x._value.node.name is None
        sk.init_store(root)
        with pytest.raises(FileNotFoundError):
            sk.load("x")
        sk.save(x, "x")
        assert float(sk.load("x").mean()) == 2 and mesh._store.copies == machines


def test_neither_a_resumed_job_nor_a_copy_for_persist_begins_one(tmp_path):
    with pytest.raises(sk.StoreError, match="skerry store init"):
        sk.Mesh(1, store=tmp_path / "saves", resume="job")
    with sk.Mesh(2, store=tmp_path / "saves"):
        sk.to_zarr(sk.ones((2000, 2000)), tmp_path / "forcing")
        forcing = sk.open_zarr(tmp_path / "forcing").persist()  # The driver keeps the copy.
        shutil.rmtree(tmp_path / "forcing")
        assert float(forcing.mean()) == 1
    assert not (tmp_path / "saves").exists()


@pytest.mark.parametrize("machines", [1, 3])
def test_a_store_that_is_there_is_left_as_it_is(tmp_path, machines):
    sk.init_store(root := tmp_path / "a/b")
    with closing(open_store(root, machines)) as store:
        save(store, 1)
    before = files_in(root)
    for spelling in root, str(root), root.as_uri():
        sk.init_store(spelling)
    assert files_in(root) == before and load(open_store(root, idle=True)) == 1


def test_a_place_that_cannot_be_a_store_is_refused(tmp_path):
    (file := tmp_path / "file").write_text("text")
    sk.init_store(tmp_path / "saves")
    for place in file, file / "below", tmp_path / "saves/.skerry":
        with pytest.raises(sk.StoreError):
            sk.init_store(place)
    with pytest.raises(ValueError, match="must be a folder"):
        sk.init_store("ftp://host/saves")
    with pytest.raises(TypeError):
        sk.init_store(None)
    assert file.read_text() == "text"


def test_meshes_of_several_machines_that_open_a_new_store_at_once_share_it(tmp_path):
    def use(number):
        with closing(open_store(tmp_path, 2)) as store:
            save(store, number)

    sk.init_store(tmp_path)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(use, range(4)))
    assert sorted(os.listdir(tmp_path)) == ["machine-0", "machine-1"] and is_whole(tmp_path)


@pytest.mark.parametrize("is_half_copied", [False, True])
def test_a_plain_store_that_has_been_saved_to_stays_plain(tmp_path, is_half_copied):
    sk.init_store(root := tmp_path / "saves")
    save(open_store(root), 1)
    if is_half_copied:
        (copy := tmp_path / "copy/.skerry/records").mkdir(parents=True)
        shutil.copy2(root / ".skerry/records/roster", copy)
        root = tmp_path / "copy"
    with closing(open_store(root, 2)) as store:
        if is_half_copied:
            with pytest.raises(sk.StoreError) as refusal:
                load(store)
            assert not isinstance(refusal.value, FileNotFoundError)
        else:
            assert load(store) == 1
    assert (root / ".skerry/records/roster").exists() and not (root / "machine-0").exists()


def test_a_dry_run_begins_none_and_finds_it_empty(tmp_path):
    with sk.Mesh(2, store=tmp_path / "saves", dry_run=True, sandbox=False):
        sk.init_store(tmp_path / "saves")
        with pytest.raises(FileNotFoundError):
            sk.load("progress")
    assert not os.listdir(tmp_path)


def test_a_store_may_become_stand_in_disks_while_another_script_begins_it_again(
    tmp_path, monkeypatch
):
    def begin(store):
        monkeypatch.undo()
        sk.Mesh(2, machines=2, store=tmp_path).close()
        store.begin()

    sk.init_store(tmp_path)
    monkeypatch.setattr("skerry.io.store.locations.InFolder.begin", begin)
    sk.init_store(tmp_path)
    assert sorted(os.listdir(tmp_path)) == ["machine-0", "machine-1"]


def test_a_script_begins_no_plain_store_in_one_that_is_becoming_stand_in_disks(
    tmp_path, monkeypatch
):
    def remove(*arguments, real=kinds.remove_unused):
        real(*arguments)
        sk.init_store(tmp_path)

    sk.init_store(tmp_path)
    monkeypatch.setattr(kinds, "remove_unused", remove)
    with sk.Mesh(2, machines=2, store=tmp_path):
        sk.save(sk.ones(3), "x")
    assert sorted(os.listdir(tmp_path)) == ["machine-0", "machine-1"]
