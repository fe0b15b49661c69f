"""Programs unlike the main job, with and without fusion. The bits must agree, and match NumPy."""

import argparse
import time

import numpy as np

import skerry as sk


def field(xp, shape, dtype, salt):
    """Uneven values that every library computes alike."""
    index = xp.reshape(xp.arange(np.prod(shape), dtype=xp.int64), shape)
    return xp.astype((index * (2 * salt + 7919) + index // 1013) % 251, dtype)


def masked_mean(xp, x, y):
    wet = (x > 60) & (y != 7)
    return xp.sum(xp.where(wet, x, 0), axis=0) / xp.sum(wet, axis=0)


def softmax(xp, x, y):
    weights = xp.exp((x - y) / 100)
    return weights / xp.sum(weights, axis=1, keepdims=True)


def speeds(xp, x, y):
    return xp.sqrt(xp.sum((x - y) * (x - y) * xp.asarray([1.0, 0.5, 2.0]), axis=1))


def symmetric(xp, x, y):
    return (x + x.T) * 0.5 - y.T


def anomalies(xp, x, y):
    return (x - xp.mean(x, axis=0)) / (xp.std(y, axis=1, keepdims=True) + 1)


def hashed(xp, x, y):
    for _ in range(4):
        x = (x * 31 + y) ^ (x >> 3)
    return x


def relaxation(xp, x, y):
    for _ in range(8):
        new = 0.25 * (xp.roll(x, 1, 0) + xp.roll(x, -1, 0) + xp.roll(x, 1, 1) + xp.roll(x, -1, 1))
        if float(xp.max(xp.abs(new - x))) == 0:
            break
        x = new
    return x


def heat_in_place(xp, x, y):
    x = x.copy()
    for _ in range(4):
        x[1:-1, 1:-1] += 0.1 * (
            x[2:, 1:-1] + x[:-2, 1:-1] + x[1:-1, 2:] + x[1:-1, :-2] - 4 * x[1:-1, 1:-1]
        )
    return x


def reused(xp, x, y):
    wave = xp.sin(x) * xp.cos(y)
    return xp.asarray([float(xp.max(wave * k)) for k in range(1, 7)])


def rotated(xp, x, y):
    return xp.abs((x + 1j * y) * (0.6 + 0.8j) + x)


def programs(n):
    """Each with its operands' shape and dtype, for about n by n elements."""
    return [
        (masked_mean, (64, n // 8 + 1, n // 8 + 3), "f4"),
        (softmax, (n + 5, n - 3), "f4"),
        (speeds, (n * n // 3, 3), "f8"),
        (symmetric, (n + 1, n + 1), "f8"),
        (anomalies, (n - 7, n + 9), "f8"),
        (hashed, (n * n + 11,), "i2"),
        (relaxation, (n + 3, n - 5), "f8"),
        (heat_in_place, (n + 3, n - 5), "f8"),
        (reused, (n + 3, n - 5), "f8"),
        (rotated, (n + 3, n - 5), "f4"),
    ]


def timed(mesh, program, shape, dtype, seed):
    with mesh.as_default():
        x, y = (field(sk, shape, dtype, salt).copy() for salt in (seed, seed + 1))
        seconds = []
        for _ in range(4):
            result = None
            mesh.wait()
            start = time.perf_counter()
            result = program(sk, x, y)
            mesh.wait()
            seconds.append(time.perf_counter() - start)
        return seconds, result.to_numpy()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mesh", default="4x8")
    parser.add_argument("--side", type=int, default=8192)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    grid = tuple(map(int, args.mesh.split("x")))
    fused, unfused = sk.Mesh(grid), sk.Mesh(grid, fuse=False)
    print("ms             fused: first  best worst   unfused: first  best worst")
    for (program, shape, dtype), (_, small, _) in zip(programs(args.side), programs(1200)):
        (a, got), (b, same) = (timed(m, program, shape, dtype, args.seed) for m in (fused, unfused))
        assert got.tobytes() == same.tobytes(), program.__name__
        want = program(np, *(field(np, small, dtype, salt) for salt in (args.seed, args.seed + 1)))
        np.testing.assert_allclose(
            timed(fused, program, small, dtype, args.seed)[1], want, 1e-4, 1e-6
        )
        cells = [[1000 * t for t in (x[0], min(x[1:]), max(x[1:]))] for x in (a, b)]
        print(
            "{:14} {:12.0f} {:5.0f} {:5.0f}   {:14.0f} {:5.0f} {:5.0f}".format(
                program.__name__, *cells[0], *cells[1]
            )
        )
