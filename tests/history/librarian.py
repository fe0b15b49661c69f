"""An analyst who saves labelled datasets, and reads large Zarr arrays that another program changes.

Every read must give what the array held when it was opened. It may raise only after a change.
"""

import json
import os
import shutil
import sys
import time
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.history import jobs, writes
from tests.history.analyst import Analyst, got

TILES, WIDTH, SEEN = 4, 8, 6  # chunks in a day, elements in a chunk, and days that are read
CHANGES = "nothing", "append", "rewrite", "delete", "fill_hole", "rewrite_all"
IN_A_FOLDER = "rewrite_in_place", "rewrite_with_its_date", "swap_days", "replace_folder"


class Archive:
    """It is written without Skerry. A bucket has only its first and last days, and those read."""

    def __init__(self, path, days, has_hole):
        self.path, self.days, self.is_remote = path, days, "://" in path
        self.window = range(first := days // 2, first + SEEN)
        self.day = first + SEEN - 2  # the one that changes
        self.hole = (self.day, 0) if has_hole else None
        self.bucket = self.is_remote and writes.bucket_at(f"{path}/sst/c")
        self.write(0)

    def values(self, day, tile, version=0):
        return np.arange(1.0, WIDTH + 1) + (day * TILES + tile) * WIDTH + version / 4

    def at_the_opening(self):
        chunks = [[(day, k) for k in range(TILES)] for day in self.window]
        return np.block([[self.values(*x) * (x != self.hole) for x in row] for row in chunks])

    def file(self, day, tile):
        return Path(self.path, f"sst/c/{day}/{tile}")

    def put(self, day, tile, version):
        data = self.values(day, tile, version).tobytes()
        if self.is_remote:
            self.bucket.put(f"{day}/{tile}", data)
        else:
            (file := self.file(day, tile)).parent.mkdir(parents=True, exist_ok=True)
            (new := file.with_suffix(".partial")).write_bytes(data)
            new.replace(file)

    def write(self, version):
        group = zarr.open_group(writes.store_at(self.path), mode="a")
        if "sst" not in group:
            plain = {"compressors": None, "dimension_names": writes.DIMS, "dtype": float}
            group.create_array("sst", shape=(self.days, TILES * WIDTH), chunks=(1, WIDTH), **plain)
        for day in (0, *self.window, self.days - 1) if self.is_remote else range(self.days):
            for tile in range(TILES):
                if (day, tile) != self.hole:
                    self.put(day, tile, version)

    def nothing(self):
        pass

    def append(self):
        for tile in range(TILES):
            self.put(self.days, tile, 0)
        array = zarr.open_array(writes.store_at(self.path), path="sst", mode="r+")
        array.resize((self.days + 1, TILES * WIDTH))

    def rewrite(self):
        self.put(self.day, 1, 1)

    def rewrite_all(self):
        self.write(1)

    def delete(self):
        self.bucket.delete(f"{self.day}/1") if self.is_remote else self.file(self.day, 1).unlink()

    def fill_hole(self):
        self.put(self.day, 0, 1)

    def rewrite_in_place(self):
        self.file(self.day, 1).write_bytes(self.values(self.day, 1, 1).tobytes())

    def rewrite_with_its_date(self):
        old = self.file(self.day, 1).stat()
        self.rewrite_in_place()
        os.utime(self.file(self.day, 1), ns=(old.st_atime_ns, old.st_mtime_ns))

    def swap_days(self):
        one, other = (self.file(day, 0).parent for day in (self.day, 3))
        one.rename(aside := one.with_name("aside"))
        other.rename(one)
        aside.rename(other)
        self.put(self.day, 3, 1)

    def replace_folder(self):
        shutil.rmtree(self.path)
        self.write(1)

    def was_not_listed(self):
        """Told by the access time of a day's folder, if this file system keeps one."""
        before = (folder := self.file(7, 0).parent).stat().st_atime_ns
        os.listdir(folder)
        return folder.stat().st_atime_ns > before


class Librarian(Analyst):
    def episodes(self):
        own = ["labelled_saves", "changing_archive", "changing_archive", "changing_archive"]
        return [x for x in own if x in self.settings["episodes"]] or own

    def labelled_saves(self):
        for step in self.save, self.load, self.load:
            if self.mesh:
                step(f"{jobs.LABELLED}{self.rng.randrange(3)}")
                self.tidy()

    def changing_archive(self):
        def open_it():
            if by_xarray:
                options = {"consolidated": False, "chunked_array_type": "skerry", "chunks": {}}
                opened.append(xr.open_zarr(path, mask_and_scale=False, **options).sst.data)
            else:
                opened.append(sk.open_zarr(path, "sst"))

        def read(days, may_raise):
            def work():
                try:
                    return got(opened[0][first : first + days] * 2)
                except sk.StoreError as error:
                    if "unchanging=True" in str(error) and archive.is_remote:
                        self.record.add("path", who=self.who, name="unlisted bucket")
                    raise

            first, want = archive.window[0], [jobs.digest(archive.at_the_opening()[:days] * 2)]
            fields = {"want": want, "promise": "P247", "may_raise": ["StoreError"] * may_raise}
            way = f"{change}, {archive.days} days in a {where}, hole {archive.hole}"
            if self.mesh is mesh:
                self.attempt("read_archive", work, way=way, **fields)

        where = self.draw("folder", "bucket")
        change = self.draw(*CHANGES, *IN_A_FOLDER * (where == "folder"))
        top = self.place if where == "folder" else f"{self.settings['bucket']}/{self.place.name}"
        days = 300 if where == "folder" else self.draw(300, 30_000, 30_000)
        by_xarray = where == "folder" and self.rng.random() < 0.5
        has_hole = change == "fill_hole" or self.rng.random() < 0.3
        opened, path, mesh = [], f"{top}/archive.zarr", self.mesh
        with self.away():
            archive = Archive(path, days, has_hole)
            time.sleep(self.rng.choice([0, 0.1, 2.5]))  # A change is told by its date.
        if self.attempt("open_archive", open_it) is None:
            return
        if where == "folder" and archive.was_not_listed():
            self.record.add("path", who=self.who, name="unlisted folder")
        may_be_unsure = has_hole and days > 25_000
        if before := self.draw(0, 0, 2, SEEN):
            read(before, may_be_unsure and before == SEEN)
        with self.away():
            getattr(archive, change)()
        if self.rng.random() < 0.2:
            self.lose_a_worker()
        is_harmless = change == "nothing" or (change == "append" and not has_hole)
        for _ in range(2):
            read(SEEN, may_be_unsure or not is_harmless)


if __name__ == "__main__":
    Librarian(json.loads(sys.argv[1])).main()
