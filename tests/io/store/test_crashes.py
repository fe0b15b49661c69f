"""A save that is cut short, by a power cut or by a killed driver, leaves one whole version."""

import contextlib
import os
import signal
import stat
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store import chunks, repair
from skerry.io.store.disks.link import DiskAddress
from skerry.io.store.knowledge import telling_refusals
from skerry.io.store.locations import Store
from skerry.layout import Layout, Spec
from skerry.worker.context import Worker
from tests.io.store.support import chunk_files, eventually, version_folders
from tests.support.stores import begun

LAYOUT = Layout.replicated((1,), (5,))


class PowerCuts:
    """Notes what each fsync makes safe: a file's bytes, or a folder's entries. No more survives a
    cut, which is harsher than any real file system. It keeps both trees from before each fsync."""

    def __init__(self, root: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        self.moments: list[tuple[dict, dict]] = []
        self._root, self._safe, self._pins, self._lock = root, {}, [], threading.Lock()
        monkeypatch.setattr(os, "fsync", self._fsync)

    def trees(self) -> tuple[dict, dict]:
        return self._survivor(self._root.stat().st_ino, True), _tree(self._root)

    def close(self) -> None:
        for fd in self._pins:
            os.close(fd)

    def _fsync(self, fd: int) -> None:
        with self._lock:
            if not self.moments or self.moments[-1] != self.trees():
                self.moments.append(self.trees())
            status, path = os.fstat(fd), f"/proc/self/fd/{fd}"
            self._pins.append(os.open(path, os.O_PATH))  # so that its inode is not used again
            if stat.S_ISDIR(status.st_mode):
                with os.scandir(path) as entries:
                    listed = {e.name: (e.inode(), e.is_dir()) for e in entries}
                self._safe[status.st_ino, True] = listed
            else:
                self._safe[status.st_ino, False] = Path(path).read_bytes()

    def _survivor(self, inode: int, is_folder: bool):
        if not is_folder:
            return self._safe.get((inode, False), b"")
        return {name: self._survivor(*x) for name, x in self._safe.get((inode, True), {}).items()}


def _tree(folder: Path) -> dict:
    found = {}
    with contextlib.suppress(FileNotFoundError):
        for path in folder.iterdir():
            with contextlib.suppress(FileNotFoundError):
                found[path.name] = _tree(path) if path.is_dir() else path.read_bytes()
    return found


def plant(tree: dict, folder: Path) -> Path:
    folder.mkdir()
    for name, x in tree.items():
        plant(x, folder / name) if isinstance(x, dict) else (folder / name).write_bytes(x)
    return folder


def store_at(root: Path, disks: str) -> Store:
    store = Store(lambda: [DiskAddress(name, f"{root}/{name}") for name in disks])
    store.copies = min(2, len(disks))
    return store


def worker() -> Worker:
    return Worker(0, (1,), memoryview(bytearray(256)).cast("q"))


def save(store: Store, number: int, between=lambda: None, **options) -> None:
    """What `sk.save` does with a dict of two arrays, but all in this process."""

    def write(labels, order):
        chunks.write(rank := worker(), [np.full(5, number)] * len(labels), *order)
        between()
        return [rank.reply]

    with telling_refusals():
        store.save("x", dict.fromkeys("ab", Spec(LAYOUT, np.dtype(int))), {}, write, **options)


def load(store: Store, name: str = "x") -> int | None:
    with contextlib.suppress(FileNotFoundError):
        version, found = store.find(name), np.empty((2, 5), int)
        for label, out in zip("ab", found):
            chunks.read_box(worker(), store.source(version, label, {}), (slice(0, 5),), out)
        (number,) = np.unique(found)
        return number
    return None


@pytest.mark.parametrize("disks", ["A", "AB", "ABC"])
def test_a_power_cut_before_any_sync(tmp_path, monkeypatch, disks, thorough):
    root = plant({}, tmp_path / "live")
    monkeypatch.setattr("skerry.io.store.disks.volume._TURN", 0.01)  # the trees have dead writers
    cuts, copies = PowerCuts(root, monkeypatch), iter(range(10**6))

    def loaded(tree, present=disks):
        store = store_at(plant(tree, tmp_path / str(next(copies))), present)
        try:
            return load(store)
        except sk.StoreError as error:  # The cut may have come before the store was begun.
            assert "there is no store" in str(error)

    with contextlib.closing(cuts):
        for old, new in ((None, 1), (1, 2)):
            monkeypatch.setattr(os, "fsync", cuts._fsync)
            cuts.moments.clear()
            save(store_at(root, disks), new)
            synced, _ = cuts.trees()
            monkeypatch.setattr(os, "fsync", lambda fd: None)
            for lost in disks:
                assert loaded(synced, disks.replace(lost, "") or disks) == new
            assert len(cuts.moments) > 8
            for turn, (safe, written) in enumerate(cuts.moments):
                one = [written | {disk: safe.get(disk, {})} for disk in disks]
                trees = [safe, written, *one]
                for tree in trees if thorough else [trees[turn % len(trees)]]:
                    assert loaded(tree) in (old, new)


@pytest.mark.parametrize("harm", ["emptied", "lost"])
def test_a_power_cut_at_any_moment_of_a_repair(tmp_path, monkeypatch, harm):
    def mend(store):
        with store.catalog() as catalog:
            repair.repair(catalog, deep=True, without=catalog.view().absent)

    monkeypatch.setattr("skerry.io.store.disks.volume._TURN", 0.01)  # the trees have dead writers
    with contextlib.closing(cuts := PowerCuts(root := plant({}, tmp_path / "live"), monkeypatch)):
        save(store_at(root, "ABC"), 1)
        gone = chunk_files(root)[0].relative_to(root).parts[0]
        (root / gone).rename(tmp_path / "gone")
        cuts._fsync(fd := os.open(root, os.O_DIRECTORY))
        os.close(fd)
        disks = "ABC" if harm == "emptied" else "ABC".replace(gone, "")
        cuts.moments.clear()
        mend(store_at(root, disks))
        moments = [*cuts.moments, cuts.trees()]
    monkeypatch.setattr(os, "fsync", lambda fd: None)
    assert len(moments) > 8
    for turn, (safe, written) in enumerate(moments):
        cut = plant(written if turn % 2 and turn < len(moments) - 1 else safe, tmp_path / str(turn))
        assert load(store_at(cut, disks)) == 1
        if turn < len(moments) - 1:  # What the whole repair has made must need no second one.
            mend(store_at(cut, disks))
        assert [load(store_at(cut, disks.replace(lost, ""))) for lost in disks] == [1] * len(disks)


def test_a_save_that_was_taken_for_abandoned_cannot_commit(tmp_path):
    def clean():
        with store.catalog() as catalog:
            repair.tidy(catalog, abandoned_after=-1.0)

    store = store_at(tmp_path, "ABC")
    save(store, 1)
    with pytest.raises(sk.StoreError):
        save(store, 2, between=clean)
    assert load(store) == 1 and len(version_folders(tmp_path)) == 1
    save(store, 3, between=lambda: save(store, 4))  # overtaken, which is no failure
    assert load(store) == 4 and len(version_folders(tmp_path)) == 1


SAVER = """
import itertools, os, signal, sys
import skerry as sk
from skerry.io.store.saving import StagedWrite
sk.init_store(sys.argv[1])
with sk.Mesh(3, machines=3, store=sys.argv[1], shard_above=0):
    sk.save(sk.full((301, 703), 1), "x")
    StagedWrite.finish = lambda _: os.kill(os.getpid(), signal.SIGKILL)
    sk.save(sk.full((301, 703), 2), "x")
"""


def test_what_a_killed_driver_left_is_cleaned_up(tmp_path):
    assert subprocess.run([sys.executable, "-c", SAVER, tmp_path]).returncode == -signal.SIGKILL
    assert len(version_folders(tmp_path)) == 2
    for lease in tmp_path.glob("*/leases/*"):
        os.utime(lease, (0, 0))  # as if a long time had passed
    with sk.Mesh(2, store=begun(tmp_path)):
        eventually(lambda: len(version_folders(tmp_path)) == 1)
        assert np.all(sk.load("x").to_numpy() == 1)
