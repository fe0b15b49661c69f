"""A repair that cannot finish giving a silent save up must not doom it."""

import errno

import pytest

import skerry as sk
from skerry.io.store import repair
from skerry.io.store.disks.volume import Folder
from skerry.io.store.format.keys import key_of
from skerry.io.store.protocol import records
from skerry.io.store.protocol.terms import commit_id, counter_of, just_above
from tests.io.store.support import version_folders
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


def promise(store, disks, version):
    """What a repair has done, if it stops once it has asked these disks. Returns its ballot."""
    with store.catalog() as catalog:
        ballot = just_above(version, "0" * 8)
        assert catalog.disk_pool.ask(
            [*disks], "promise", catalog.view().membership, key_of("x"), ballot
        )
    return ballot


def in_turn(*steps):
    """For `between`: one step in each attempt."""
    left = iter(steps)
    return lambda: next(left)()


@pytest.mark.parametrize(
    ("disks", "asked"), [("A", "A"), ("AB", "A"), ("AB", "AB"), ("ABC", "AB"), ("ABC", "ABC")]
)
def test_a_silent_save_commits_if_the_repair_was_killed_half_way(tmp_path, disks, asked):
    save(store := store_at(tmp_path, disks), 1)
    commit_ids = []
    save(
        store, 2, in_turn(lambda: promise(store, asked, commit_ids[0]), bool), commit_ids=commit_ids
    )
    assert load(store) == 2 and len(version_folders(tmp_path)) == 1


def test_a_repair_that_wakes_during_the_second_attempt_removes_only_the_first(tmp_path):
    def pause():
        ballots.append(promise(store, "ABC", commit_ids[0]))

    def wake():
        with store.catalog() as catalog:
            membership, key = catalog.view().membership, key_of("x")
            old = catalog.disk_pool.run(records.look_up(membership, key)).record
            found = catalog.disk_pool.run(records.settle(membership, key, *ballots, old))
            assert found.outdates(commit_ids[0])
            catalog.clear_replaced(key, found)

    save(store := store_at(tmp_path, "ABC"), 1)
    commit_ids, ballots = [], []
    save(store, 2, in_turn(pause, wake), commit_ids=commit_ids)
    assert load(store) == 2


def test_a_save_that_may_yet_be_current_never_starts_again_behind_a_later_one(tmp_path):
    def give_up_a_later_one():
        promise(store, "AB", commit_id(counter_of(commit_ids[0]) + 1, "0" * 8))

    save(store := store_at(tmp_path, "ABC"), 1)
    commit_ids = []
    with pytest.raises(sk.StoreError, match="the old version or the new"):
        save(store, 2, in_turn(give_up_a_later_one, bool), commit_ids=commit_ids)


def test_a_second_attempt_that_fails_does_not_say_that_the_old_version_stays(tmp_path):
    def fail():
        raise sk.StoreError("any earlier version is unharmed")

    save(store := store_at(tmp_path, "ABC"), 1)
    commit_ids = []
    with pytest.raises(sk.StoreError, match="the old version or the new"):
        save(
            store,
            2,
            in_turn(lambda: promise(store, "AB", commit_ids[0]), fail),
            commit_ids=commit_ids,
        )
    assert len(commit_ids) == 2
