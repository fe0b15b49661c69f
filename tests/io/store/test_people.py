"""Several people on the same machines, or in the same folder."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.disks.drives import Folders
from skerry.io.store.disks.volume import Conflict, Folder
from skerry.tools.cli import main
from tests.support.lab import ALICE, BOB, CLI, NODE, PIPES, STRANGER, Lab, run_in_lab, script
from tests.support.stores import begun


def test_a_stranger_can_neither_read_nor_destroy_a_save():
    run_in_lab(meet_a_stranger)


def meet_a_stranger():
    """Ray writes its logs through any link that is left in their place."""
    lab = Lab()
    chunks = [str(x) for x in Path.cwd().glob(f"{NODE}/data*/versions/*/data/c.*")]
    logs = [str(x) for x in Path.cwd().parent.glob("skerry-*/**/logs/debug_state.txt")]
    assert chunks and logs and np.full(4, 1234.5).tobytes() in Path(chunks[0]).read_bytes()
    code = f"""
        chunks, refused = {chunks}, 0
        for harm, paths in ((open, chunks), (os.unlink, chunks + {logs})):
            for path in paths:
                try:
                    harm(path)
                except PermissionError:
                    refused += 1
        print(refused)
        """
    assert lab.run(STRANGER, script(code), machine=1) == str(2 * len(chunks) + len(logs))
    assert lab.has_thesis()


def test_a_member_of_a_cluster_does_not_replace_anothers_save():
    run_in_lab(happen_on_one_name)


def happen_on_one_name():
    lab = Lab()
    code = (
        "sk.save(sk.arange(4), 'thesis'); sk.share('thesis', '*'); print(sk.load('thesis').sum())"
    )
    assert lab.on_mesh(ALICE, code).endswith("6")
    code = f"print(sk.load('thesis').sum(), sk.load('~{ALICE}/thesis').sum())"
    assert lab.on_mesh(BOB, code).endswith(f"{600 * 600 * 1234.5} 6")


def test_a_group_shares_a_folder_under_the_usual_umask():
    run_in_lab(share_a_folder)


def share_a_folder():
    group, folder = 61100, Path("project").absolute()
    folder.mkdir()
    os.chown(folder, 0, group)
    folder.chmod(0o770)

    def run(user, *arguments):
        become = ["setpriv", f"--reuid={user}", f"--regid={user}", f"--groups={group}"]
        done = subprocess.run([*become, sys.executable, *arguments], capture_output=True, text=True)
        return (done.stdout + done.stderr).strip()

    def on_mesh(user, code):
        return run(user, *script(f"with sk.Mesh(1, store='file://{folder}/store'): {code}"))

    assert "began" in run(ALICE, *CLI, "store", "init", f"{folder}/store")
    assert on_mesh(ALICE, "sk.save(sk.arange(4), 'run/a')") == ""
    assert on_mesh(BOB, "sk.save(sk.load('run/a') + 1, 'run/b')") == ""
    assert f"it belongs to {BOB}" in on_mesh(ALICE, "sk.save(sk.zeros(3), 'run/b')")
    assert f"it belongs to {BOB}" in run(ALICE, *CLI, "store", "rm", f"{folder}/store", "run/b")
    assert on_mesh(ALICE, "print(int(sk.load('run/b').sum()))") == "10"
    assert sorted(os.listdir(folder / "store/run")) == ["a", "b"]
    assert run(ALICE, *CLI, "store", "rm", f"{folder}/store", "run/a") == ""
    assert run(ALICE, *CLI, "store", "rm", "--force", f"{folder}/store", "run/b") == ""
    assert not list(folder.glob("store/.skerry/versions/*"))


def contents(folder):
    paths = folder, *folder.rglob("*")
    return {x: (x.stat().st_mode, x.is_file() and x.read_bytes()) for x in paths}


@pytest.mark.parametrize(
    "trap",
    [
        "writers",
        "writers/x",
        "ballast",
        "records",
        "versions",
        "leases",
        "manifests",
        "pins",
        "retired",
        "../run",
    ],
)
def test_no_link_in_a_groups_folder_leads_out_of_it(tmp_path, monkeypatch, trap):
    monkeypatch.setattr("skerry.io.store.disks.volume._TURN", 0.01)
    (store := tmp_path / "store").mkdir()
    store.chmod(0o777)
    (home := tmp_path / "home").mkdir(0o700)
    assert main(["store", "init", str(store)]) == 0
    with sk.Mesh(1, store=begun(store.as_uri())):
        sk.save(sk.ones(3), "run/a")
        (version,) = os.listdir(store / ".skerry/versions")
        for name in ("thesis", version):
            (home / name).mkdir()
            (home / name / "one.tex").touch(0o600)
        before, path = contents(home), store / ".skerry" / trap
        subprocess.run(["rm", "-rf", path], check=True)
        path.symlink_to(home / "thesis/one.tex" if trap == "ballast" else home)
        for name in ("run/a", "run/b"):
            try:
                sk.save(sk.zeros(3), name)
                assert int(sk.load(name).sum()) == 0
            except sk.StoreError as error:
                assert "symbolic link" in str(error)
    assert contents(home) == before


@pytest.mark.parametrize("plant", [os.link, os.rename])
def test_a_file_that_is_brought_into_a_groups_folder_is_not_opened_to_the_group(tmp_path, plant):
    tmp_path.chmod(0o777)
    (private := tmp_path / "private").touch(0o600)
    with private.open("rb") as file:
        plant(private, tmp_path / "ballast")
        with Folder(tmp_path).locked():
            pass
        assert os.fstat(file.fileno()).st_mode & 0o777 == 0o600
        assert plant is os.rename or not file.read()


def test_a_list_of_more_folders_is_not_believed_if_others_could_have_made_it(tmp_path):
    for name in ("store", "home"):
        (tmp_path / name).mkdir()
    (tmp_path / "store").chmod(0o775)
    (tmp_path / "store/folders").write_text(str(tmp_path / "home"))
    with pytest.raises(PermissionError, match="not believed"):
        Folders(tmp_path / "store").make_folder("versions")
    assert not os.listdir(tmp_path / "home")


def test_a_store_that_is_itself_anothers_link_is_refused():
    run_in_lab(follow_only_ones_own_link)


def follow_only_ones_own_link():
    os.mkdir("home")
    os.symlink("home", "disk")
    Folder("disk").make_folder("mine")
    os.lchown("disk", BOB, BOB)
    with pytest.raises(PermissionError, match="symbolic link"):
        Folder("disk").make_folder("his")
    assert os.listdir("home") == ["mine"]


def test_a_driver_that_is_suspended_in_its_commit_blocks_nobody(tmp_path):
    code = f"""
        with sk.Mesh(1, store={begun(tmp_path.as_uri())!r}):
            import select
            sk.save(x := sk.ones(9), "theirs")
            print()
            while not select.select([0], [], [], 0)[0]:
                try:
                    sk.save(x, "theirs")
                except sk.StoreError as error:
                    assert "has not seen that version" in str(error)
            sk.load("theirs")
            sk.save(x + 1, "theirs")
        """
    writers = tmp_path / ".skerry" / "writers"
    with subprocess.Popen([sys.executable, *script(code)], **PIPES) as other:
        other.stdout.readline()
        with sk.Mesh(1, store=begun(tmp_path.as_uri())) as mesh:
            mesh._store.close()  # its scrubber takes the lock too
            while True:
                time.sleep(random.uniform(0, 0.01))
                other.send_signal(signal.SIGSTOP)
                os.waitpid(other.pid, os.WUNTRACED)
                if any(writers.iterdir()):
                    break
                other.send_signal(signal.SIGCONT)
            try:
                sk.save(sk.arange(5), "ours")
                try:
                    sk.save(sk.arange(3), "theirs")
                except sk.StoreError as error:  # It has saved since this mesh opened.
                    assert "has not seen that version" in str(error)
                    sk.save(sk.arange(3), "theirs")
            finally:
                other.send_signal(signal.SIGCONT)
            assert other.communicate("\n")[0] == "" and other.returncode == 0
            assert int(sk.load("ours").sum()) == 10 and int(sk.load("theirs").sum()) == 18


def test_a_writer_that_lost_its_turn_changes_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.io.store.disks.volume._TURN", 0.01)
    slow, quick = Folder(tmp_path), Folder(tmp_path)
    with pytest.raises(Conflict), slow.locked():
        with quick.locked():
            quick.replace("record", b"new")
        slow.replace("record", b"stale")
    assert quick.read("record") == b"new"


def test_writers_who_keep_taking_the_lock_from_one_another_lose_no_update(tmp_path, monkeypatch):
    def add(word):
        while True:
            with contextlib.suppress(Conflict), folder.locked():
                record = folder.read("record")
                time.sleep(0.004)  # every turn is too long, as on a slow disk
                folder.replace("record", record + b" %d" % word)
                return

    monkeypatch.setattr("skerry.io.store.disks.volume._TURN", 0.002)
    (folder := Folder(tmp_path)).replace("record", b"")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, range(100)))
    assert set(map(int, folder.read("record").split())) == set(range(100))
