"""A store with very many names, and the driver's part in a very large save.

    python benchmarks/micro/large_store.py names FOLDER [COUNT [DISKS]]
    python benchmarks/micro/large_store.py driver

The first fills a new FOLDER of stand-in disks by cloning one real save, and then times `ls`, and
`repair` after a disk is lost. The second times the driver's work for 24 TB on 4,096 workers, with
no workers or disks behind it.
"""

import json
import math
import shutil
import subprocess
import sys
import time
import zlib
from pathlib import Path
from unittest import mock

import numpy as np

import skerry as sk
from skerry.io.store import saving
from skerry.io.store.chunks import Written
from skerry.io.store.format import format2
from skerry.io.store.format.keys import key_of
from skerry.io.store.site import Site
from skerry.io.store.versions import Version
from skerry.layout import Layout, Spec


def fill(root: Path, count: int, disks: int) -> None:
    root.mkdir(0o700)
    sk.init_store(root)
    with sk.Mesh(disks, machines=disks, store=root):
        sk.save(sk.arange(10), "first")
    old = key_of("first")
    files = {x: x.read_bytes() for x in root.rglob("*") if old in str(x) and x.is_file()}
    manifest = next(data for path, data in files.items() if "manifests" in path.parts)
    for k in range(1, count):
        key = key_of(name := f"user-{k % 40}/run-{k}")
        text = manifest.replace(old.encode(), key.encode())
        for path, data in files.items():
            (copy := Path(str(path).replace(old, key))).parent.mkdir(parents=True, exist_ok=True)
            if path.parent.name == "records":
                entry = json.loads(data.partition(b"\n")[2])
                entry["record"] |= {"name": name} | format2.digest_of(text).as_fields()
                body = json.dumps(entry).encode()
                copy.write_bytes(b"%08x\n%s" % (zlib.crc32(key.encode() + body), body))
            else:
                copy.write_bytes(text if "manifests" in path.parts else data)


def names(folder: str, count: str = "10000", disks: str = "4") -> None:
    def show(command: str) -> None:
        words, began = (sys.executable, "-m", "skerry", "store", command, folder), time.monotonic()
        lines = subprocess.run(words, capture_output=True, text=True).stdout.splitlines()
        safe = sum("\tok" in line for line in lines)
        print(f"{command}: {time.monotonic() - began:.1f} s; {safe} of {count} are ok", flush=True)

    fill(Path(folder), int(count), int(disks))
    for _ in range(3):
        show("ls")
    if int(disks) > 2:
        shutil.rmtree(next(Path(folder).glob("*/versions/*")).parents[1])
        show("ls")
        show("repair")


def driver() -> None:
    layout = Layout.of((64, 64), (100, 50, 20_000, 30_000), (sk.Shard(2), sk.Shard(3)))
    racks = {f"n{k:03}": f"r{k // 32}" for k in range(512)}
    own = {rank: f"n{rank // 8:03}" for rank in range(4096)}
    catalog = mock.Mock(copies=2, site=lambda: Site(racks), vouched_for=set)
    catalog.reach().membership, catalog.disk_pool.addresses = ("s", 1, ()), {}
    catalog.disk_pool.count_machines = len
    catalog.disk_pool.ask, catalog.disk_pool.each = (
        lambda disks, *_: dict.fromkeys(disks),
        lambda _: [],
    )

    def timed(what: str, function, *arguments):
        began = time.process_time()
        result = function(*arguments)
        print(f"{what}: {time.process_time() - began:.2f} s")
        return result

    staged_write = saving.StagedWrite(
        catalog, Version("x", "v", {}), dict.fromkeys(racks, math.inf)
    )
    timed("choosing homes", staged_write.begin, {None: Spec(layout, np.dtype(float))}, own)
    saved = staged_write.version.arrays[None]
    files = (dict.fromkeys(saved.indices(layout.box(k)), (saved.file_bytes, "0" * 8)) for k in own)
    timed(
        "noting replies",
        staged_write.note,
        [None],
        [Written({saved.folder: x}, {}, {}, []) for x in files],
    )
    timed("counting files", staged_write.finish)
    text = timed("the manifest", format2.encode, "s", "v", 2, staged_write.version.arrays)
    print(
        f"{saved.nbytes / 1e12:.0f} TB in {len(saved.homes)} files; {len(text)} bytes of manifest"
    )


if __name__ == "__main__":
    {"names": names, "driver": driver}[sys.argv[1]](*sys.argv[2:])
