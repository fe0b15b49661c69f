"""What a program costs the first time that it runs, which is all that a batch job ever sees.

    python benchmarks/analyses/first_calls.py [--mesh 4x8] [--scale 1] [NAME ...]

These are the programs of `programs.py`, a long loop over several fields, and two loops whose shapes
change at every turn. Each has a new mesh. A line has the seconds of its first call and of its best
later one, and a checksum. `driver` is instead the processor time that the driver spends on one
call, in microseconds. Only the public interface is used, so older versions can run it too.
"""

import argparse
import time

import numpy as np
import programs
from programs import PROGRAMS, program

import skerry as sk


@program(*[(2000, 2000)] * 4)
def many_steps(heat, salt, u, v):
    def carried(x):
        east, north = sk.roll(x, -1, 1) - sk.roll(x, 1, 1), sk.roll(x, -1, 0) - sk.roll(x, 1, 0)
        return x - 0.01 * (u * east + v * north)

    for _ in range(100):
        density = 0.8 * salt - 0.2 * heat
        heat, salt = carried(heat), carried(salt)
        u = 0.99 * u - 0.01 * (sk.roll(density, -1, 1) - density)
        v = 0.99 * v - 0.01 * (sk.roll(density, -1, 0) - density)
    return heat + salt


@program((400, 200, 200))
def growing_window(x):
    total = sk.zeros_like(x[0])
    for days in range(len(x) // 2, len(x) * 13 // 20):
        past = x[:days]
        total = total + (x[days] - sk.mean(past, axis=0)) / sk.std(past, axis=0)
    return total


@program((1500, 1500))
def shrinking_grid(x):
    for _ in range(60):
        x = 0.25 * (x[2:, 1:-1] + x[:-2, 1:-1] + x[1:-1, 2:] + x[1:-1, :-2])
        x = x / float(sk.max(x))
    return x


def time_program(mesh, name, scale):
    function, shapes = PROGRAMS[name]
    rng, times = np.random.default_rng(0), []
    operands = [sk.asarray(rng.random((max(8, int(n * scale)), *rest))) for n, *rest in shapes]
    for _ in range(3):
        result = None
        mesh.wait()
        start = time.perf_counter()
        result = function(*operands)
        mesh.wait()
        times.append(time.perf_counter() - start)
    return f"{times[0]:.3f} {min(times[1:]):.3f} {float(sk.sum(sk.abs(result))):.10g}"


def time_driver(mesh):
    x, y, times = sk.ones((64, 64)), sk.ones((64, 64)), []
    for _ in range(4):
        start = time.process_time()
        for _ in range(500):
            x = sk.sqrt(0.5 * x + y) - sk.mean(x[1:], axis=0)
        mesh.wait()
        times.append((time.process_time() - start) / (500 * 6) * 1e6)
    return f"{times[0]:.1f} {min(times[1:]):.1f} {float(sk.sum(x)):.10g}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=[*PROGRAMS, "driver"])
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--mesh", default="4x8")
    options = parser.parse_args()
    programs.xp = sk
    for name in options.names:
        with sk.Mesh(tuple(map(int, options.mesh.split("x")))) as mesh:
            line = (
                time_driver(mesh) if name == "driver" else time_program(mesh, name, options.scale)
            )
        print(f"{name:26}{line}", flush=True)


if __name__ == "__main__":
    main()
