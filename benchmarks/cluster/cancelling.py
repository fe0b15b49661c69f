"""How long a mesh takes to answer a small read after Ctrl-C at a random moment.

    python benchmarks/cluster/cancelling.py --size medium --mesh 2x4

The arrays that were cut short are then computed, and compared in bits with an undisturbed run's.
"""

import argparse
import hashlib
import random
import signal
import statistics
import sys
import time
from pathlib import Path

import skerry as sk

sys.path.append(str(Path(__file__).resolve().parents[1]))
import reanalysis


def jobs(size: str) -> dict:
    inputs = reanalysis.inputs(sk, size, 0)
    flat = sk.reshape(inputs["ensemble"], (-1,))
    side = min(6000, int(flat.size**0.5))
    square = sk.asarray(sk.reshape(flat[: side * side], (side, side)), copy=True)
    return {
        "main job": lambda: reanalysis.run(sk, **inputs, watch=False)["ensemble"],
        "products": lambda: square @ square @ square,
        "sort": lambda: sk.sort(flat),
        "fft": lambda: sk.abs(sk.fft.fft2(inputs["ensemble"])),
    }


def digest(x: sk.Array) -> str:
    return hashlib.sha256(sk.sum(x, axis=0).to_numpy()).hexdigest()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", default="medium", choices=reanalysis.SIZES)
    parser.add_argument("--mesh", default="2x4")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--jobs", nargs="+", default=["main job", "products", "sort", "fft"])
    options = parser.parse_args()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    with sk.Mesh(tuple(map(int, options.mesh.split("x"))), machines=2) as mesh:
        small = sk.arange(10)
        every = jobs(options.size)
        for name, job in ((name, every[name]) for name in options.jobs):
            mesh.wait()
            began, x = time.monotonic(), job()
            mesh.wait()
            calm, expected, waits, replaced = time.monotonic() - began, digest(x), [], 0
            for _ in range(options.runs):
                x = None
                x, workers, delay = job(), mesh.workers, random.uniform(0.01, 0.7 * calm)
                pressed = time.monotonic() + delay
                try:
                    signal.setitimer(signal.ITIMER_REAL, delay)
                    mesh.wait()
                    signal.setitimer(signal.ITIMER_REAL, 0)
                except KeyboardInterrupt:
                    int(small.sum())
                    waits.append(time.monotonic() - pressed)
                    replaced += mesh.workers != workers
            if digest(x) != expected:
                raise SystemExit(f"WRONG: the bits of {name} differ from the undisturbed run's")
            print(
                f"{name}: undisturbed {calm:.1f} s; usable after {statistics.median(waits):.2f} s "
                f"(median of {len(waits)}), at most {max(waits):.2f} s; replaced {replaced} times; "
                f"same bits",
                flush=True,
            )


if __name__ == "__main__":
    main()
