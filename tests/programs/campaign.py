"""Many random programs on several mesh shapes: `python -m tests.programs.campaign --count N`.

Each is checked against NumPy, then run again for the same bits on a twin mesh, with no reads on
the way or with all that there can be, and with ample memory or a tenth of it.
"""

import argparse
import multiprocessing
import os
import resource
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial

import skerry as sk
from skerry.units import GiB
from tests.support.programs import (
    Program,
    assert_same_bits,
    check,
    generate,
    run,
    short_of_memory,
    shrink,
)

SHAPES = [(2, 3), (3,), (2, 2), (1, 4), (2, 2, 2), (5,), (1,)]
_CHUNK = 125


def twins(shape: tuple[int, ...]) -> tuple[sk.Mesh, sk.Mesh]:
    """Two meshes that differ in all that must not change a bit."""
    return sk.Mesh(shape, fuse=False), sk.Mesh(shape, machines=min(2, max(shape)))


def examine(meshes: tuple[sk.Mesh, sk.Mesh], program: Program) -> None:
    first, second = meshes
    reads = _read_all if program.seed % 8 == 1 else None
    try:
        expected = check(program, first)
        with short_of_memory(second, expected) if program.seed % 3 == 0 else nullcontext():
            assert_same_bits(expected, run(program, second, reads))
    except sk.MeshError:
        first.recover()
        second.recover()
        raise


def _read_all(arrays: dict[str, sk.Array]) -> None:
    for x in arrays.values():
        x.to_numpy()


def failures_among(seeds: range) -> list[str]:
    shape, found = SHAPES[seeds.start // _CHUNK % len(SHAPES)], []
    meshes = twins(shape)
    for seed in seeds:
        try:
            program = generate(seed)
        except MemoryError as error:
            found.append(f"The generator needs mending for seed {seed}: {error}")
            continue
        try:
            examine(meshes, program)
        except Exception as error:
            error.__notes__ = [note.partition("\n")[0] for note in getattr(error, "__notes__", [])]
            story = "".join(traceback.format_exception(error, limit=-2))[-1200:]
            found.append(f"On {shape}:\n{shrink(program, partial(examine, meshes))}\n{story}")
    for mesh in meshes:
        mesh.close()
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    options = parser.parse_args()
    seeds, start, failed = range(options.first, options.first + options.count), time.time(), 0
    chunks = [seeds[k : k + _CHUNK] for k in range(0, len(seeds), _CHUNK)]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # A line with an absurd result must raise, and not take the whole machine's memory.
    resource.setrlimit(resource.RLIMIT_DATA, (2 * GiB, 2 * GiB))
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        for done, failures in enumerate(pool.map(failures_among, chunks), 1):
            failed += len(failures)
            for failure in failures:
                print(failure, flush=True)
            if not done % 8:
                print(f"{done * _CHUNK} done, {failed} failed", flush=True)
    print(f"{len(seeds)} programs in {time.time() - start:.0f} s, {failed} failed")
    sys.exit(failed > 0)


if __name__ == "__main__":
    main()
