"""Folder stores, and writes beside them, on btrfs and XFS."""

import contextlib
import os
import shutil

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import Skipped, case, main
from tests.support.scenes.stores import as_root, at_home, gives, mounted, noise, saves, store


@contextlib.contextmanager
def store_on(kind):
    """A store with one save, on a file system of its own."""
    at_home()
    if not shutil.which(f"mkfs.{kind}"):
        raise Skipped(f"it needs mkfs.{kind}")
    with open("image", "wb") as file:
        file.truncate(320 * 2**20)
    as_root(f"mkfs.{kind}", "-q", "image")
    with mounted("drive", "-oloop", "image"):
        sk.init_store("drive/saves")
        with sk.Mesh(1, store="drive/saves"):
            assert saves(noise(2_000_000), "old") and gives("old", noise(2_000_000))
        yield "drive/saves"


@case("crash", seconds=120, in_memory=False)
def store_works_on_btrfs():
    """A listing there ends with what the folder had when it was opened."""
    with store_on("btrfs") as where:
        for words in ("repair", where), ("verify", where), ("rm", where, "old"):
            status, said = store(*words)
            assert not status, said
        assert not os.listdir(f"{where}/.skerry/versions")


@case("lost", seconds=120, in_memory=False)
def new_zarr_stores_on_btrfs_have_their_metadata():
    """It waits under another name while the chunks move, and a stale listing would not show it."""
    values = np.arange(600.0).reshape(20, 30)
    with store_on("btrfs"), sk.Mesh(2):
        sk.to_zarr(x := sk.asarray(values), "drive/x.zarr")
        assert np.array_equal(zarr.open_array("drive/x.zarr", mode="r")[:], values)
        xr.Dataset({"v": (("t", "x"), x)}).to_zarr("drive/y.zarr", mode="w")
        assert np.array_equal(xr.open_zarr("drive/y.zarr", chunks=None).v, values)


@case("promise", seconds=120, in_memory=False)
def save_can_be_removed_from_a_full_xfs_disk():
    """XFS needs far more room to make a folder than the folder then takes."""
    with store_on("xfs") as where:
        with open("drive/filler", "wb", buffering=0) as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage("drive").free - 2**22)
            file.seek(0, os.SEEK_END)
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(4096))
                    os.fsync(file.fileno())
        status, said = store("rm", where, "old")
        assert not status, said


if __name__ == "__main__":
    main()
