"""What an operation leaves when it is killed or overtaken."""

import os

import pytest

import skerry as sk
from skerry.io.store import copies, kinds
from tests.io.store.support import chunk_files, version_folders
from tests.io.store.test_crashes import load, save, store_at
from tests.io.store.test_identity import mend


def test_a_store_that_was_set_aside_with_a_save_in_it_is_not_hidden(tmp_path, monkeypatch):
    def save_and_rename_and_die(*paths, real=os.rename):
        monkeypatch.undo()
        with sk.Mesh(1, store=tmp_path):
            sk.save(sk.ones(3), "x")
        real(*paths)
        raise SystemExit

    sk.init_store(tmp_path)
    monkeypatch.setattr(os, "rename", save_and_rename_and_die)
    with pytest.raises(SystemExit):
        kinds.remove_unused(str(tmp_path), ["machine-0", "machine-1"])
    with pytest.raises(sk.StoreError, match="has saves"):
        sk.init_store(tmp_path)
    next(tmp_path.glob(".skerry-*")).rename(tmp_path / ".skerry")
    with sk.Mesh(1, store=tmp_path):
        assert int(sk.load("x").sum()) == 3


def test_folders_that_a_repair_makes_for_a_removed_version_bring_nothing_back(
    tmp_path, monkeypatch
):
    def remove_and_begin(*arguments, real=copies._Copier._begin):
        monkeypatch.undo()
        store_at(tmp_path, "ABC").remove("x")
        real(*arguments)

    save(store := store_at(tmp_path, "ABC"), 1)
    chunk_files(tmp_path)[0].unlink()
    monkeypatch.setattr(copies._Copier, "_begin", remove_and_begin)
    mend(store)
    assert load(store) is None
    mend(store)
    assert load(store) is None and not version_folders(tmp_path)
