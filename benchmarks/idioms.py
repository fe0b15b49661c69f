"""Single lines of analysts' NumPy, on 1.5 GB of singles. Whole programs hide a slow one.

    python benchmarks/idioms.py [--mesh 4x8] [--scale 1] [LINE ...]

Each gives the milliseconds of its best of four runs, and a checksum. `x` has two years of daily
maps, and `n` is the same with gaps. Older versions can run it too.
"""

import argparse
import time

import numpy as np

import skerry as sk

LINES = """
x.mean(0)
x.std(0)
np.nanmean(n, 0)
np.nanstd(n, 0)
x.argmax(0)
x.var((1, 2))
(x[1:] * x[:-1]).mean(0)
x.reshape(-1, 16).mean(0)
x.reshape(-1, 16).std(0)
x.reshape(-1, 3).max(0)
np.einsum('tyx,yx->t', x, x[0])
np.einsum('tk,tyx->kyx', np.ones((730, 3), 'f4'), x)
np.average(x, 0, np.arange(730.0))
x.reshape(146, -1).max(0)
x.reshape(146, -1, 360).std(0)
x.reshape(146, -1, 360).cumsum(0)
np.roll(x, 1, 2).reshape(146, -1, 360).std(0)
x.reshape(146, 5, *x.shape[1:]).mean(1)
np.gradient(x, axis=1).mean(0)
np.nan_to_num(n)
np.digitize(x, np.linspace(0, 1, 9)).mean(0)
x[::-1] + x
x[..., np.random.default_rng(0).permutation(1440)]
x[np.random.default_rng(0).integers(730, size=730)].mean(0)
""".strip().splitlines()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lines", nargs="*", default=LINES)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--mesh", default="4x8")
    options = parser.parse_args()
    with sk.Mesh(tuple(map(int, options.mesh.split("x")))) as mesh:
        x = sk.random.default_rng(0).random((730, int(360 * options.scale), 1440), dtype="f4")
        names = {"np": np, "x": x, "n": sk.where(x > 0.7, np.nan, x)}
        for line in options.lines:
            times = []
            for _ in range(4):
                result = None
                mesh.wait()
                start = time.perf_counter()
                result = eval(line, names)
                mesh.wait()
                times.append(time.perf_counter() - start)
            print(f"{1e3 * min(times):5.0f} {float(result.mean()):9.5g}  {line}", flush=True)


if __name__ == "__main__":
    main()
