"""A repair that cannot finish giving a silent save up must not doom it."""

import errno

import pytest

from skerry.io.store import repair
from skerry.io.store.disks.volume import Folder
from tests.io.store.test_crashes import load, save, store_at


@pytest.mark.parametrize("failing", [["replace"], ["replace", "read"]], ids=["full", "dead"])
def test_a_silent_save_commits_if_a_disk_kept_it_from_being_given_up(
    tmp_path, monkeypatch, failing
):
    def fail_on_one_disk(method):
        def instead(folder, *arguments):
            if folder._root.name == "C":
                raise OSError(errno.ENOSPC if len(failing) == 1 else errno.EIO, "it has failed")
            return real(folder, *arguments)

        real = getattr(Folder, method)
        monkeypatch.setattr(Folder, method, instead)

    def clean():
        for method in failing:
            fail_on_one_disk(method)
        with store.catalog() as catalog:
            repair.tidy(catalog, abandoned_after=-1.0)

    save(store := store_at(tmp_path, "ABC"), 1)
    save(store, 2, between=clean)
    assert load(store) == 2
