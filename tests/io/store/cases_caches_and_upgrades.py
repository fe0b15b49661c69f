"""Drives under a page cache, backups of a busy store, and a folder that was once served."""

import os
import shutil
import warnings
from pathlib import Path

import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.stores import (
    Servers,
    as_root,
    at_home,
    flip,
    gives,
    loaded,
    mounted,
    noise,
    saves,
    store,
)
from tests.support.stores import begun

warnings.simplefilter("ignore")


def damage_under_the_cache(pattern):
    as_root("mkfs.ext4", "-q", "drive.img", "32M")
    with mounted("drive", "-o", "loop", "drive.img"), Servers("ab") as servers:
        servers.drives = {"a": ["drive/a"]}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            assert saves(noise(200, 200), "x")
        [file] = Path("drive/a").glob(pattern)
        if TRIGGER:
            flip("drive.img", Path("drive.img").read_bytes().index(file.read_bytes()[:512]) + 40)
        status, said = max(store("repair", servers.url), store("verify", servers.url))
        servers.stop("a", "b")
        as_root("umount", "drive")
        as_root("mount", "-o", "loop", "drive.img", "drive")
        servers.start("a")
        with sk.Mesh(2, store=servers.url):
            got = loaded("x")
            assert status or not isinstance(got, Exception), f"verify gave 0: {said}; then {got}"


@case("lost")
def verify_reads_a_manifest_from_its_drive():
    """P50, P110, P5: `verify` reports a bad manifest, and `ok` outlives any one machine.

    Trigger: a bit flips on the drive (an ext4 image), under a manifest that is cached. `repair` and
    `verify` exit with 0. That machine restarts, the other is lost, and the save is gone.
    Cause: only `Disk.is_sound` calls `uncache`. `Disk.hash_manifest` reads the page cache.
    """
    damage_under_the_cache("manifests/*/0")


@case("lost")
def verify_reads_a_record_from_its_drive():
    """P50, P5, and the help of `verify`: it reads every copy of every chunk and record.

    Trigger: as in the last case, under a record. Cause: `StoredDocuments.get` reads the page cache.
    """
    damage_under_the_cache("records/[0-9a-f]*")


@case("wrong")
def last_save_of_444eece_loads_from_a_folder_that_was_once_served():
    """P4, P108: what an earlier release saved still loads, and never an older version.

    Trigger: `machine-<k>` folders were served, as `skerry up --data` does, and "x" was saved. Then
    444eece opened them as a folder, and saved and loaded a later "x". After the upgrade a load
    gives the first, with no error. To hide `.node` makes this release save as 444eece did.
    Cause: `InFolder.__init__` now gives such a folder namespaces, and `Lookup._resolve` prefers
    "~you/x" to "~/x", though that is the later.
    """
    old, new, disks = noise(100), noise(100, seed=1), ["machine-0", "machine-1"]
    os.mkdir("saves")
    with Servers(disks) as servers:
        servers.drives = {disk: [f"saves/{disk}"] for disk in disks}
        servers.begin()
        with sk.Mesh(2, store=servers.url):
            assert saves(old, "x")
    for disk in disks * TRIGGER:
        os.rename(f"saves/{disk}/.node", disk)
    with sk.Mesh(2, store=begun("saves")):
        assert saves(new, "x") and gives("x", new)
    for disk in disks * TRIGGER:
        os.rename(disk, f"saves/{disk}/.node")
    with sk.Mesh(2, store="saves"):
        assert not gives("x", old), "a save returned, and a load gives the version before it"
        assert gives("x", new) and not store("rm", "./saves", "x")[0]
        assert isinstance(loaded("x"), FileNotFoundError)


@case("lost")
def backup_that_passes_its_check_has_one_of_a_jobs_rolling_saves():
    """P208, saving.md (Backing up): a copy that passes `verify` can be restored.

    Trigger: a job saves step 2 and then removes step 1, after the copy has listed the files and
    before it reads them, which is rsync's order. The store always had a step, but the copy has
    none, and `verify` exits with 0. (rsync exits with 24, which the manual does not mention.)
    Cause: the copy has step 1's removal and nothing of step 2, and no record says that it should.
    """
    at_home()
    with sk.Mesh(2, store=begun("saves")):
        assert saves(noise(100), "grid") and saves(noise(100), "step-1")
        listed = sorted(Path("saves").rglob("*"))
        assert saves(noise(100), "step-2") and store("rm", "saves", "step-1") == (0, "")
    os.mkdir("backup")
    for path in listed if TRIGGER else sorted(Path("saves").rglob("*")):
        copy = Path("backup", path.relative_to("saves"))
        if path.is_symlink() or path.is_file():
            shutil.copy2(path, copy, follow_symlinks=False)
        elif path.is_dir():
            copy.mkdir()
    status, said = store("verify", "./backup")
    assert status or "step-" in said, f"the backup has no step, and verify gave 0: {said}"


@case("wrong")
def backup_that_passes_its_check_shows_other_programs_the_current_version():
    """P52, P208: `<store>/<name>` opens as the current version, in a restored store too.

    Trigger: a loaded name is saved over after its link has been copied, and before its record is.
    After the manual's restore `verify` says ok, and Zarr reads the version before `sk.load`'s.
    Cause: `_state_of_files` in tools/cli/store.py checks each `zarr.json`, but never the link.
    """
    at_home()
    with sk.Mesh(2, store=begun("saves")):
        sk.save(sk.full(4, 1.0), "x")
        link, x = os.readlink("saves/x"), sk.load("x")
        with sk.Mesh(1, store="saves"):
            sk.save(sk.full(4, 2.0), "x")
        shutil.copytree("saves/.skerry", "restoring/.skerry")
        os.symlink(link if TRIGGER else os.readlink("saves/x"), "restoring/x")
        assert float(x.sum()) == 4
    status, said = store("verify", "./restoring")
    os.rename("saves", "broken")
    os.rename("restoring", "saves")
    assert status or zarr.open_group("saves/x", mode="r")["data"][0] == 2, f"it is old: {said}"


if __name__ == "__main__":
    main()
