"""What `encrypt=` costs the main job on stand-in machines, in wall time and in processor time.

    python benchmarks/encryption.py --size medium --mesh 2x4 --machines 8

The two settings take turns on fresh meshes. Loads and saves always use TLS, so are left out.
"""

import argparse
import statistics
import time
from pathlib import Path

import reanalysis

import skerry as sk


def processor_time(mesh: sk.Mesh) -> float:
    """Of the workers' main threads, to the nanosecond, with the kernel's work on their behalf."""
    files = (Path(f"/proc/{worker.pid}/schedstat") for worker in mesh.workers)
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


def run(given: argparse.Namespace, **options: bool) -> tuple[float, float, int]:
    shape = tuple(map(int, given.mesh.split("x")))
    with sk.Mesh(shape, machines=given.machines, **options) as mesh:
        inputs = reanalysis.inputs(sk, given.size, 0)
        mesh.wait()
        began, used, moved = time.perf_counter(), processor_time(mesh), mesh.stats().bytes_moved
        _results = reanalysis.run(sk, **inputs)
        mesh.wait()
        wall = time.perf_counter() - began
        return wall, processor_time(mesh) - used, mesh.stats().bytes_moved - moved


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="small")
    parser.add_argument("--mesh", default="2x4")
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=7)
    given = parser.parse_args()
    found: dict[bool, list[tuple[float, float, int]]] = {False: [], True: []}
    for turn in range(given.repeats):
        for encrypt in (turn % 2 == 0, turn % 2 == 1):
            found[encrypt].append(run(given, encrypt=encrypt))
    for encrypt, runs in found.items():
        walls, used, moved = zip(*runs)
        spans = (
            f"{statistics.median(x):.3f} s ({min(x):.3f} to {max(x):.3f})" for x in (walls, used)
        )
        print("encrypt={}: wall {}, processor {}, {} bytes moved".format(encrypt, *spans, moved[0]))


if __name__ == "__main__":
    main()
