"""The main job from start to finish: load the saved inputs, run, save, and check every answer.

    python benchmarks/main_job.py --size medium --mesh 4x8 --seed 1

The inputs are saved first by another process, which is not timed. What is checked is what was
saved, loaded again. The reference is NumPy for small sizes and the job fused by hand for larger
ones; it is kept in the temporary folder, and takes as much room as the results.
"""

import argparse
import contextlib
import math
import os
import subprocess
import sys
import tempfile
import time
import warnings
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import reanalysis

import skerry as sk

_NUMPY_UP_TO = 2**28  # bytes of ensemble
# Asks what the page asks and as often, until the server goes.
_VIEWER = """
import contextlib, sys, time, urllib.request as http
with contextlib.suppress(OSError):
    while True:
        http.build_opener(http.ProxyHandler({})).open(sys.argv[1].replace("?", "state?")).read()
        time.sleep(1)
"""


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="small", help="a name, or MxDxYxX")
    parser.add_argument("--mesh", default="4x8", help="RxC")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--machines", type=int, help="stand-in machines, each with its own disk")
    parser.add_argument("--cluster", help="a cluster's address; a Dask scheduler's has tcp://")
    parser.add_argument("--store", help="inputs found here are reused; by default, a new folder")
    parser.add_argument("--memory-limit", help='for each worker, such as "64 MiB"')
    parser.add_argument("--shards", type=float, help="the memory limit, with no spill")
    # These are off so that a plain run is checked against NumPy and timed once, with nothing beside
    # it. Their help says when to use each. `--warm` shows the time without compiling: 2.80 s at
    # "medium" (journal/first-calls-and-single-lines.md). `--dashboard` shows the page's cost, 0.3%
    # (journal/live-page.md). What the other two save was not measured.
    parser.add_argument("--no-check", action="store_true", help="if no machine can hold the job")
    parser.add_argument("--dashboard", action="store_true", help="with the live page being read")
    parser.add_argument("--warm", action="store_true", help="then time a second run, and check it")
    parser.add_argument("--prepare", action="store_true", help="only save the inputs")
    return parser.parse_args(argv)


def shape_of(text: str) -> tuple[int, ...]:
    return reanalysis.SIZES.get(text) or tuple(map(int, text.split("x")))


def open_mesh(options: argparse.Namespace) -> sk.Mesh:
    given = {key: getattr(options, key) for key in ("machines", "cluster", "store", "memory_limit")}
    if "://" in (options.cluster or ""):
        from distributed import Client

        given["cluster"] = Client(options.cluster, set_as_default=False)
    if options.shards and not options.prepare:
        shard = 8 * math.prod(shape_of(options.size)) / math.prod(shape_of(options.mesh))
        given |= {"memory_limit": int(options.shards * shard), "spill": False}
    return sk.Mesh(shape_of(options.mesh), **{k: v for k, v in given.items() if v is not None})


def name_of(options: argparse.Namespace, what: str) -> str:
    return f"reanalysis/{options.size}-{options.seed}/{what}"


def prepare(options: argparse.Namespace) -> None:
    if options.store:
        sk.init_store(options.store)
    with open_mesh(options):
        try:
            sk.load(name_of(options, "inputs"))
        except sk.StoreError:  # The inputs can always be made again.
            inputs = reanalysis.inputs(sk, shape_of(options.size), options.seed)
            sk.save(inputs, name_of(options, "inputs"))


def measure(options: argparse.Namespace) -> None:
    times: dict[str, float] = {}

    @contextlib.contextmanager
    def timed(phase: str) -> Iterator[None]:
        start = time.perf_counter()
        yield
        times[phase] = time.perf_counter() - start

    with timed("start-up"):
        mesh = open_mesh(options)
        if options.dashboard:
            subprocess.Popen([sys.executable, "-c", _VIEWER, mesh.dashboard()])
    with mesh:
        idle, code = (0 if options.cluster else resident(mesh, x) for x in ("VmRSS", "RssFile"))
        with timed("load"):
            inputs = sk.load(name_of(options, "inputs"))
            mesh.wait()
        with timed("run"):
            results = reanalysis.run(sk, **inputs)
            mesh.wait()
        with timed("save"):
            sk.save(results, name_of(options, "results"))
        stats = mesh.stats()
        real = resident(mesh, "VmHWM") - idle if options.cluster is None else 0
        code = resident(mesh, "RssFile") - code if real else 0
        ensemble = 8 * math.prod(shape_of(options.size))
        del inputs, results
        verdict = "not checked"
        if not options.no_check:
            verdict = check(options, sk.load(name_of(options, "results")))
        total = sum(times.values())
        if options.warm:
            inputs = sk.load(name_of(options, "inputs"))
            mesh.wait()
            with timed("warm run"):
                results = reanalysis.run(sk, **inputs)
                mesh.wait()
            if not options.no_check:
                check(options, results)

    print(f"size {options.size}, mesh {options.mesh}, seed {options.seed}: {verdict}")
    print(f"bytes moved {stats.bytes_moved}")
    if stats.bytes_spilled:
        print(
            f"bytes spilled {stats.bytes_spilled}, {stats.bytes_spilled / ensemble:.1f} ensembles"
        )
    print(f"peak memory {stats.peak_bytes} bytes of arrays on one worker")
    if real:
        print(f"peak memory {real} bytes added by all workers, {real / ensemble:.2f} ensembles")
        print(f"of that, {code} bytes are pages of libraries, which all workers share")
        print(f"idle memory {idle} bytes in all workers, shared pages counted in each")
    for phase, seconds in times.items():
        print(f"{phase} {seconds:.3f} s")
    print(f"total {total:.3f} s")


def resident(mesh: sk.Mesh, field: str) -> int:
    """The sum over local workers of one of the kernel's measures of their memory."""
    statuses = (Path(f"/proc/{worker.pid}/status").read_text().split() for worker in mesh.workers)
    return sum(1024 * int(words[words.index(f"{field}:") + 1]) for words in statuses)


def check(options: argparse.Namespace, results: dict[str, sk.Array]) -> str:
    source, expected = reference(shape_of(options.size), options.seed)
    worst, bits = 0.0, 0
    if results.keys() != expected.keys():
        raise SystemExit(f"WRONG: the results are {sorted(results)}")
    for name, want in expected.items():
        got = results[name].to_numpy()
        if (got.shape, got.dtype) != (want.shape, want.dtype):
            raise SystemExit(f"WRONG: {name} is {got.dtype}{got.shape}")
        scale = max(want.max(), -want.min())
        error = np.max([np.abs(a - b).max() for a, b in zip(got, want, strict=True)]) / scale
        if not error <= reanalysis.RTOL:
            raise SystemExit(f"WRONG: {name} differs from {source} by {error:.1e}")
        worst, bits = max(worst, error), zlib.crc32(got.data, bits)
    return f"matches {source}, to {worst:.1e}, with checksum {bits:08x}"


def reference(shape: tuple[int, ...], seed: int) -> tuple[str, dict[str, np.ndarray]]:
    by_hand = 8 * math.prod(shape) > _NUMPY_UP_TO
    cache = Path(tempfile.gettempdir(), f"skerry-reference-{os.getuid()}")
    folder = cache / f"{'x'.join(map(str, shape))}-{seed}"
    if not folder.is_dir():
        state = {k: np.ascontiguousarray(x) for k, x in reanalysis.inputs(np, shape, seed).items()}
        results = run_by_hand(state) if by_hand else reanalysis.run(np, **state)
        cache.mkdir(mode=0o700, exist_ok=True)
        staged_write = Path(tempfile.mkdtemp(dir=cache))
        for name, array in results.items():
            np.save(staged_write / name, array)
        with contextlib.suppress(OSError):  # another run got there first
            staged_write.rename(folder)
    arrays = {path.stem: np.load(path, mmap_mode="r") for path in sorted(folder.iterdir())}
    return "the job fused by hand" if by_hand else "NumPy", arrays


def run_by_hand(state: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    import reanalysis_by_hand
    import scipy.linalg  # noqa: F401  Its BLAS must be loaded before it can be limited.
    from threadpoolctl import threadpool_limits

    with threadpool_limits(1, "blas"):
        return reanalysis_by_hand.run(**state)


def prepared(argv: list[str], folder: str) -> argparse.Namespace:
    """The options, once the inputs have been saved. The `folder` is the store if they name none."""
    options = parse(argv)
    if options.store is None and options.cluster is None:
        options = parse(argv := [*argv, "--store", folder])
    if options.prepare:
        prepare(options)
    else:
        subprocess.run([sys.executable, __file__, *argv, "--prepare"], check=True)
    return options


def main(argv: list[str]) -> None:
    warnings.filterwarnings("ignore", "this store is one folder")
    with tempfile.TemporaryDirectory(prefix="skerry-store-") as folder:
        if not (options := prepared(argv, folder)).prepare:
            measure(options)


if __name__ == "__main__":
    main(sys.argv[1:])
