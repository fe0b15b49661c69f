"""Does more room ever make a program fail or spill? Random programs, in dry runs under many limits.

    python benchmarks/analyses/limit_sweep.py FIRST_SEED LAST_SEED

A *cliff* is a limit that refuses a program which a smaller one accepted. A *needless spill* is a
limit under which it spills, though it is accepted with `spill=False`.
"""

import argparse
import collections
import random
import tempfile
from pathlib import Path

import zarr

import skerry as sk

SHAPE = (400, 400, 600)
CHUNKS = [(1, 400, 600), (10, 400, 600), (40, 100, 150), (400, 40, 60), (100, 100, 100)]
LIMITS = [12, 20, 32, 45, 60, 80, 110, 140, 200, 260, 340, 450, 600, 900, 1400]  # MiB
MESHES = [(3,), (4,), (2, 2), (2, 3), (8,)]
FORMULAS = [
    "{x} * 2 + 1",
    "{x} + {y}",
    "sk.exp({x}) * {y}",
    "{x} - {x}.mean(axis={d}, keepdims=True)",
    "{x} / {y}.std(axis={d}, keepdims=True)",
    "sk.cumulative_sum({x}, axis={d})",
    "sk.sort({x}, axis={d})",
    "sk.roll({x}, 1, axis={d}) - {x}",
    "sk.flip({x}, axis={d})",
    "sk.where({x} > 0, {y}, 0)",
    "{x}.redistribute([sk.Shard({d})] * mesh.ndim)",
]
READS = ["{x}.max(axis={d})", "{x}.std(axis={d})", "{x}.sum()", "{x}[7]", "{x}[:, 3, 5]"]


def program(seed: int) -> tuple[tuple[int, ...], str]:
    rng = random.Random(seed)
    made = "sk.random.default_rng(0).random(SHAPE, dtype=sk.float32)"
    lines = [f"a = {rng.choice([made, *(f'archive({x})' for x in CHUNKS)])}"]
    names = ["a"]

    def filled(templates: list[str]) -> str:
        x, y = rng.choice(names[-2:]), rng.choice(names)
        return rng.choice(templates).format(x=x, y=y, d=rng.randrange(3))

    for turn in range(rng.randrange(2, 7)):
        name = rng.choice([names[-1], "bcdefgh"[turn]])
        lines.append(f"{name} = {filled(FORMULAS)}")
        names += [name] * (name not in names)
        if rng.random() < 0.25:
            lines.append(f"{filled(READS)}.persist()")
    return rng.choice(MESHES), "\n".join([*lines, f"{filled(READS)}.persist()"])


def run(seed: int, mib: int, spill: bool, folder: Path) -> int | None:
    """The bytes spilled, or None if it is refused."""

    def archive(chunks: tuple[int, ...]) -> sk.Array:
        path = folder / "x".join(map(str, chunks))
        if not path.exists():
            zarr.create_array(path, shape=SHAPE, chunks=chunks, dtype="f4")
        return sk.open_zarr(path)

    shape, text = program(seed)
    try:
        with sk.Mesh(
            shape, memory_limit=mib * 2**20, spill=spill, dry_run=True, sandbox=False
        ) as mesh:
            exec(text, {"sk": sk, "mesh": mesh, "archive": archive, "SHAPE": SHAPE})
            return mesh._program.ledger.spilled
    except sk.PlanError:
        return None


def faults(seed: int, folder: Path) -> dict[str, list[int]]:
    """The limits at which a program shows each fault."""
    on, off = ({x: run(seed, x, spill, folder) for x in LIMITS} for spill in (True, False))

    def cliffs(runs: dict[int, int | None]) -> list[int]:
        least = min((x for x in LIMITS if runs[x] is not None), default=LIMITS[-1])
        return [x for x in LIMITS if x > least and runs[x] is None]

    needless = [x for x in LIMITS if on[x] and off[x] is not None]
    shown = {"cliff": cliffs(on), "cliff without spill": cliffs(off), "needless spill": needless}
    return {name: limits for name, limits in shown.items() if limits}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int)
    options, counts = parser.parse_args(), collections.Counter[str]()
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(options.first, options.last):
            if shown := faults(seed, Path(folder)):
                print(seed, shown, flush=True)
            counts.update(shown.keys())
    print(f"Of {options.last - options.first} programs: {dict(counts)}")


if __name__ == "__main__":
    main()
