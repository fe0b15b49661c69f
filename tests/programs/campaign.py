"""Many random programs on several mesh shapes: `python -m tests.programs.campaign --count N`.

Each is checked against NumPy, then run again for the same bits on a twin mesh, with no reads on
the way or with all that there can be, and with ample memory or a tenth of it.
With `--staged` they are those of `staged.py`, and the twin also has short batches and is harmed.
With `--archived` they are those of `archived.py`: from files, and under a sweep of memory limits.
"""

import argparse
import contextlib
import logging
import multiprocessing
import os
import resource
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial

import skerry as sk
from skerry.driver.passes import schedule, verifier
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
from tests.support.programs.archived import examine_archived, generate_archived
from tests.support.programs.staged import examine_staged, generate_staged

SHAPES = [(2, 3), (3,), (2, 2), (1, 4), (2, 2, 2), (5,), (1,)]
_CHUNK = 125

if verifier.verify not in schedule.observers:
    schedule.observers.append(verifier.verify)


@contextlib.contextmanager
def twins(shape: tuple[int, ...], recovers: bool) -> Iterator[tuple[sk.Mesh, sk.Mesh]]:
    """Two meshes that differ in all that must not change a bit."""
    options = {"machines": min(2, max(shape)), "on_failure": "recover" if recovers else "raise"}
    with (
        tempfile.TemporaryDirectory() as folder,
        sk.Mesh(shape, fuse=False, store=f"file://{folder}/first") as first,
        sk.Mesh(shape, store=f"file://{folder}/second", **options) as second,
    ):
        yield first, second


def examine_general(first: sk.Mesh, second: sk.Mesh, program: Program) -> None:
    reads = _read_all if program.seed % 8 == 1 else None
    expected = check(program, first)
    with short_of_memory(second, expected) if program.seed % 3 == 0 else nullcontext():
        assert_same_bits(expected, run(program, second, reads))


KINDS = {
    "general": (generate, examine_general),
    "staged": (generate_staged, examine_staged),
    "archived": (generate_archived, examine_archived),
}


def examine(meshes: tuple[sk.Mesh, sk.Mesh], kind: str, program: Program) -> None:
    try:
        KINDS[kind][1](*meshes, program)
    except sk.MeshError:
        for mesh in meshes:
            mesh.recover()
        raise


def _read_all(arrays: dict[str, sk.Array]) -> None:
    for x in arrays.values():
        x.to_numpy()


def failures_among(kind: str, seeds: range) -> list[str]:
    logging.getLogger("skerry").setLevel(logging.ERROR)
    shape, found = SHAPES[seeds.start // _CHUNK % len(SHAPES)], []
    with twins(shape, kind != "general") as meshes:
        test = partial(examine, meshes, kind)
        for seed in seeds:
            try:
                program = KINDS[kind][0](seed)
            except MemoryError as error:
                found.append(f"The generator needs fixing for seed {seed}: {error}")
                continue
            if story := _failure(test, program):
                found.append(f"On {shape}:\n{shrink(program, test)}\n{story}")
    return found


def _failure(test: Callable[[Program], None], program: Program) -> str | None:
    try:
        test(program)
    except Exception as error:
        error.__notes__ = [note.partition("\n")[0] for note in getattr(error, "__notes__", [])]
        return "".join(traceback.format_exception(error, limit=-2))[-1200:]
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=100_000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    for kind in ("staged", "archived"):
        parser.add_argument(
            f"--{kind}", action="store_const", const=kind, dest="kind", default="general"
        )
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    options = parser.parse_args()
    seeds, start, failed = range(options.first, options.first + options.count), time.time(), 0
    chunks = [seeds[k : k + _CHUNK] for k in range(0, len(seeds), _CHUNK)]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # A line with an absurd result must raise, and not take the whole machine's memory.
    resource.setrlimit(resource.RLIMIT_DATA, (2 * GiB, 2 * GiB))
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        for done, failures in enumerate(pool.map(partial(failures_among, options.kind), chunks), 1):
            failed += len(failures)
            for failure in failures:
                print(failure, flush=True)
            if not done % 8:
                print(f"{done * _CHUNK} done, {failed} failed", flush=True)
    print(f"{len(seeds)} programs in {time.time() - start:.0f} s, {failed} failed")
    sys.exit(failed > 0)


if __name__ == "__main__":
    main()
