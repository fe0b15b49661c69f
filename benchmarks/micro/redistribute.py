"""Each kind of redistribution: its time, its bytes against the minimum, and its peak in shards.

    python benchmarks/micro/redistribute.py [--gib 4] [--mesh 4 8] [--machines 1] [--product 8192]

The peak is the workers' real memory, source included. "kept" leaves the source alive, so one of
its shards is the program's own choice. Every element of every result is checked.
"""

import argparse
import math
import statistics
import sys
from collections.abc import Sequence
from pathlib import Path

import skerry as sk
from skerry.layout import Layout, Placement
from skerry.units import GiB, MiB

sys.path.append(str(Path(__file__).resolve().parents[1]))
from footprint import Footprint, is_numbered, numbered, shard_bytes

Placements = Sequence[Placement]
S0, S1, R, P = sk.Shard(0), sk.Shard(1), sk.Replicate(), sk.Partial("sum")
KINDS = {
    "rows to columns": ((S0, S0), (S1, S1)),
    "columns to rows": ((S1, S1), (S0, S0)),
    "swap mesh axes": ((S0, S1), (S1, S0)),
    "all-gather": ((S0, S1), (R, S1)),
    "keep own part": ((R, S1), (S0, S1)),
    "reduce-scatter": ((P, S1), (S0, S1)),
    "all-reduce": ((P, S1), (R, S1)),
}


def bytes_lacking(
    mesh: tuple[int, ...], shape: tuple[int, ...], old: Placements, new: Placements
) -> int:
    """Over all workers, the bytes of float64 in the new box that are not in the old one."""
    layouts, total = [Layout.of(mesh, shape, placements) for placements in (old, new)], 0
    for rank in range(math.prod(mesh)):
        held, wanted = (layout.box(rank) for layout in layouts)
        both = (min(a.stop, b.stop) - max(a.start, b.start) for a, b in zip(held, wanted))
        total += math.prod(b.stop - b.start for b in wanted) - math.prod(max(0, n) for n in both)
    return 8 * total


def least_bytes(
    mesh: tuple[int, ...], shape: tuple[int, ...], old: Placements, new: Placements
) -> int:
    """A sum of n terms takes n - 1 transfers, and each further copy of it one more."""
    if P not in old:
        return bytes_lacking(mesh, shape, old, new)
    terms = math.prod(n for n, placement in zip(mesh, old) if placement == P)
    copies = math.prod(n for n, placement in zip(mesh, new) if placement == R)
    return 8 * math.prod(shape) * (terms - 1 + copies - 1)


def measure(mesh: sk.Mesh, name: str, gib: float, keep: bool, repeats: int) -> str:
    old, new = KINDS[name]
    # Arrays that are copied along the first mesh axis are smaller, so that shards are the same.
    elements = gib * GiB / 8 / (mesh.shape[0] if {R, P} & {*old, *new} else 1)
    shape = (int(math.sqrt(elements / 2)), int(math.sqrt(2 * elements)))
    seconds, peaks = [], []
    for _ in range(repeats):
        x = numbered(shape, old)
        source = shard_bytes(x)
        with Footprint(mesh) as cost:
            y = x.redistribute(new, donate=not keep)
        shard = max(source, shard_bytes(y))
        seconds.append(cost.seconds)
        peaks.append((source + cost.added) / shard)
        del x
        if not is_numbered(y):
            raise SystemExit(f"{name} gave a wrong answer")
        del y
    least = least_bytes(mesh.shape, shape, old, new)
    return (
        f"{name:16} {'kept' if keep else 'donated':8}{spread(seconds)} {cost.moved / MiB:9.0f} "
        f"{cost.moved / least if least else 1 + cost.moved:8.2f} {max(peaks):6.2f}"
    )


def product(mesh: sk.Mesh, side: int, repeats: int) -> str:
    a, b = sk.ones((side, side), placements=(S0, S1)), numbered((side, side), (S0, S1))
    seconds, peaks = [], []
    for _ in range(repeats):
        with Footprint(mesh) as cost:
            c = a @ b
        seconds.append(cost.seconds)
        peaks.append(cost.added / shard_bytes(c))
        if sk.any(c - sk.sum(b, axis=0)):
            raise SystemExit("the product gave a wrong answer")
        del c
    least = a.nbytes * (sum(mesh.shape) - 2)  # if the result stays still
    return (
        f"{f'product of {side}':16} {'adds':8}{spread(seconds)} {cost.moved / MiB:9.0f} "
        f"{cost.moved / max(least, 1):8.2f} {max(peaks):6.2f}"
    )


def spread(seconds: list[float]) -> str:
    return f"{statistics.median(seconds):6.3f} ({min(seconds):.3f}-{max(seconds):.3f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--gib", type=float, default=4, help="on all the workers together")
    parser.add_argument("--mesh", type=int, nargs=2, default=(4, 8))
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--kinds", nargs="*", choices=KINDS, default=KINDS)
    parser.add_argument("--product", type=int, default=8192, help="its side; 0 leaves it out")
    args = parser.parse_args()
    print(f"{'':16} {'source':8}{'seconds (range)':>20} MiB moved  / least   peak")
    with sk.Mesh(args.mesh, machines=args.machines) as mesh:
        for name in args.kinds:
            for keep in (False, True):
                print(measure(mesh, name, args.gib, keep, args.repeats), flush=True)
        if args.product:
            print(product(mesh, args.product, args.repeats))


if __name__ == "__main__":
    main()
