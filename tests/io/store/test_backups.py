"""Copies of a store, and spare copies within one."""

import os
import re
import shutil
import subprocess

import pytest

from skerry.io.store import repair
from skerry.io.store.locations import open_store
from skerry.tools.cli import main
from tests.io.store.support import chunk_files, version_folders
from tests.io.store.test_crashes import load, save, store_at
from tests.support.collecting import ROOT
from tests.support.stores import begun


def mend(store, deep=False):
    with store.catalog() as catalog:
        return list(repair.repair(catalog, deep=deep, abandoned_after=-1.0).values())


@pytest.mark.parametrize("missing", ["versions/*/a/c*", "manifests/*/0"])
@pytest.mark.parametrize("disks", ["A", "ABC"])
def test_an_old_version_stays_until_the_copy_of_the_new_one_is_whole(tmp_path, disks, missing):
    live, backup = tmp_path / "live", tmp_path / "backup"
    for number in 1, 2:
        save(store_at(live, disks), number)
        shutil.copytree(live, backup, dirs_exist_ok=True)
    for path in live.glob(f"*/{missing}"):
        (backup / path.relative_to(live)).unlink()
    mend(store_at(backup, disks))
    assert len(version_folders(backup)) == 2
    shutil.copytree(live, backup, dirs_exist_ok=True)
    mend(store_at(backup, disks))
    assert len(version_folders(backup)) == 1 and load(store_at(backup, disks)) == 2


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_bad_spare_copy_is_reported_and_removed(tmp_path, is_cut_short):
    save(store := store_at(tmp_path, "ABC"), 1)
    sound = chunk_files(tmp_path)
    places = (tmp_path.joinpath(disk, *sound[0].parts[-4:]) for disk in "ABC")
    (spare,) = (path for path in places if not path.exists())
    spare.parent.mkdir(parents=True, exist_ok=True)
    spare.write_bytes(bytes(sound[0].stat().st_size - is_cut_short))
    with store.catalog() as catalog:
        assert not repair.inspect(catalog, catalog.find("x"), deep=True).is_safe
    (health,) = mend(store, deep=not is_cut_short)
    assert health.is_safe and chunk_files(tmp_path) == sound


def test_repair_fails_for_damage_that_it_cannot_mend(tmp_path):
    save(open_store(begun(tmp_path)), 1)
    (chunk := chunk_files(tmp_path)[0]).write_bytes(bytes(chunk.stat().st_size))
    assert main(["store", "repair", str(tmp_path)]) == 1 and chunk.exists()


@pytest.mark.skipif(not shutil.which("rsync"), reason="it needs rsync")
def test_the_manual_backs_up_and_restores(tmp_path, monkeypatch):
    page = (ROOT / "docs/backups.md").read_text()
    section = page.split("## A store in a folder")[1].split("\n## ")[0]
    commands = [x.split("#")[0].split() for x in re.findall(r"^    (.+)", section, re.MULTILINE)]
    monkeypatch.chdir(tmp_path)
    os.mkdir("backups")
    save(open_store(begun("saves")), 1)
    for steps in commands[:2], commands[2:]:
        for program, *words in steps:
            assert not (main(words) if program == "skerry" else subprocess.call([program, *words]))
        assert load(open_store("saves")) == 1
        shutil.rmtree("saves")
