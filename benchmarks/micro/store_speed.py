"""Saving and loading, beside what the same disk gives for the same bytes and syncs.

    python benchmarks/micro/store_speed.py --size medium --mesh 4x8 [--machines 4] \\
        [--folder /scratch]

The yardstick is as many plain processes as there are workers. They write files of 4 MiB from
memory, sync each, and read them back into a new array. With --machines they write two copies
straight to the disk, whereas a worker sends one through a socket. A cold read follows the files'
eviction from the page cache, and a warm one follows that. Processor time is that of the driver,
the workers and the disks' servers. The values lie within --spread of 17, so that they compress as
a field of temperatures does.
"""

import argparse
import contextlib
import multiprocessing
import os
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

import skerry as sk
from skerry.system.linux import stat_of

sys.path.append(str(Path(__file__).resolve().parents[1]))
from main_job import resident, shape_of

_THREADS, _FILE = 2, 2**22  # in each process
_held: list[np.ndarray] = []


def hold(count: int, size: int) -> None:
    _held.append(np.frombuffer(os.urandom(size) * count, np.uint8).reshape(count, size))


def write_files(prefixes: list[str]) -> None:
    def write(k: int) -> None:
        for prefix in prefixes:
            with open(f"{prefix}.{k}", "wb", buffering=0) as file:
                file.write(_held[0][k])
                os.fsync(file.fileno())

    with ThreadPoolExecutor(_THREADS) as threads:
        list(threads.map(write, range(len(_held[0]))))
    for prefix in prefixes:
        os.fsync(fd := os.open(os.path.dirname(prefix), os.O_RDONLY))
        os.close(fd)


def read_files(prefixes: list[str]) -> None:
    def read(k: int) -> None:
        with open(f"{prefixes[0]}.{k}", "rb", buffering=0) as file:
            file.readinto(out[k])

    out = np.empty_like(_held[0])
    with ThreadPoolExecutor(_THREADS) as threads:
        list(threads.map(read, range(len(out))))


def evict(folder: Path) -> None:
    for path in folder.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def seconds(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return time.perf_counter() - start


def processor_seconds(mesh: sk.Mesh) -> float:
    servers = getattr(mesh._store, "_servers", {}).values()
    pids = os.getpid(), *(process.pid for process in (*mesh.workers, *servers))
    ticks = sum(int(count) for pid in pids for count in stat_of(pid)[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def load(name: str) -> None:
    """`sk.load` returns before anything is read."""
    x = sk.load(name)
    x.mesh.wait()


def phases(folder: Path, write: Callable[[], object], read: Callable[[], object]) -> list[float]:
    os.sync()
    written = seconds(write)
    evict(folder)
    return [written, seconds(read), seconds(read)]


def compare(options: argparse.Namespace, root: Path) -> None:
    shape, copies = shape_of(options.size), min(2, options.machines)
    store = root / "store" if copies > 1 else f"file://{root}/store"
    sk.init_store(store)
    with contextlib.ExitStack() as stack:
        mesh = stack.enter_context(
            sk.Mesh(shape_of(options.mesh), machines=options.machines, store=store)
        )
        x = (17 + options.spread * sk.random.default_rng(options.seed).random(shape)).persist()
        mesh.wait()
        before = resident(mesh, "VmRSS")
        sk.save(x, "x")
        added = (resident(mesh, "VmHWM") - before) / mesh.size
        stored, size = sum(path.stat().st_size for path in root.glob("store/**/c.*")), _FILE
        sk.save({}, "x")
        count = max(1, round(x.nbytes / size / mesh.size))
        spawn = multiprocessing.get_context("spawn")
        pool = stack.enter_context(spawn.Pool(mesh.size, hold, (count, size)))
        scale = x.nbytes / (count * size * mesh.size)
        ours, plain, costs = [], [], list[float]()

        def costed(action: Callable[..., object], *arguments: object) -> None:
            before = processor_seconds(mesh)
            action(*arguments)
            costs.append((processor_seconds(mesh) - before) * 1e9 / x.nbytes)

        for turn in range(options.repeats + 1):  # the first is a warm-up
            raw, name = root / "plain", f"x{turn}"
            for copy in range(copies):
                (raw / str(copy)).mkdir(parents=True)
            names = [[f"{raw}/{c}/{rank}" for c in range(copies)] for rank in range(mesh.size)]
            write, read = (partial(pool.map, f, names, 1) for f in (write_files, read_files))
            plain.append([scale * t for t in phases(raw, write, read)])
            shutil.rmtree(raw)
            ours.append(
                phases(root, partial(costed, sk.save, x, name), partial(costed, load, name))
            )
            if not sk.all(sk.load(name) == x):
                raise SystemExit("WRONG: the load differs from what was saved")
            sk.save({}, name)
    print(f"{x.nbytes / 1e9:.2f} GB, {copies} x, {stored / 1e9:.2f} GB stored, mesh {options.mesh}")
    print(f"a save adds at most {added / 2**20:.0f} MiB to the average worker")
    for k, title in enumerate(("save", "cold load", "warm load")):
        a, b = (tuple(times[k] for times in side[1:]) for side in (ours, plain))
        share = statistics.median(b) / statistics.median(a)
        print(f"{title}: {spread(a)}, plain {spread(b)}, {100 * share:.0f}% of its speed")
        print(f"  processor time for each GB: {spread(tuple(costs[3 + k :: 3]))}")


def spread(times: tuple[float, ...]) -> str:
    return f"{statistics.median(times):.3f} s ({min(times):.3f}-{max(times):.3f})"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="medium", help="of the main job's ensemble, or a shape")
    parser.add_argument("--mesh", default="4x8")
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--spread", type=float, default=0.2)
    parser.add_argument("--folder", help="on the disk to measure (default: the temporary folder)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as root:
        compare(options, Path(root))
