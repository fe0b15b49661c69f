"""A dozen small analyst programs, unlike the main job, on Skerry, NumPy or JAX.

    python benchmarks/analyses/programs.py skerry|numpy|jax [--scale 1] [--mesh 4x8] [NAME ...]

Each line has a program's best time of three after a first run, that first run's time, and a
checksum, which should agree between libraries to about ten digits. JAX compiles each function
marked `@step`. It is in the peers' environment: `make .venv-peers/.installed`.
"""

import argparse
import contextlib
import functools
import time

import numpy as np

PROGRAMS = {}
xp = np
compiled = {}


def program(*shapes):
    """Its operands' shapes, of which the first dimension grows with the scale."""

    def register(function):
        PROGRAMS[function.__name__] = function, shapes
        return function

    return register


def step(function):
    @functools.wraps(function)
    def call(*operands):
        return compiled.get("jit", lambda f: f)(function)(*operands)

    return call


def put(x, key, value):
    """`x[key] = value`, in the way that each library has."""
    if hasattr(x, "at"):
        return x.at[key].set(value)
    x[key] = value
    return x


IN = np.s_[1:-1, 1:-1]


@step
def _diffuse(t):
    around = t[2:, 1:-1] + t[:-2, 1:-1] + t[1:-1, 2:] + t[1:-1, :-2]
    return put(t, IN, t[IN] + 0.2 * (around - 4 * t[IN]))


@program((6000, 6000))
def heat(t):
    t = t.copy()
    for _ in range(12):
        t = _diffuse(t)
    return t


@step
def _relax(p, source):
    new = 0.25 * (p[2:, 1:-1] + p[:-2, 1:-1] + p[1:-1, 2:] + p[1:-1, :-2] - source[IN])
    change = xp.max(xp.abs(new - p[IN]))
    return put(p, IN, new), change


@program((5000, 5000), (5000, 5000))
def poisson(p, source):
    p = p.copy()
    for _ in range(12):
        p, change = _relax(p, source)
        if float(change) < 1e-12:
            break
    return p


@step
def _slosh(h, u, v):
    u = put(u, np.s_[:, :-1], u[:, :-1] - 0.1 * (h[:, 1:] - h[:, :-1]))
    v = put(v, np.s_[:-1], v[:-1] - 0.1 * (h[1:] - h[:-1]))
    flow = u[1:, 1:] - u[1:, :-1] + v[1:, 1:] - v[:-1, 1:]
    return put(h, np.s_[1:, 1:], h[1:, 1:] - 0.1 * flow), u, v


@program((4000, 5000), (4000, 5000), (4000, 5000))
def shallow_water(h, u, v):
    h, u, v = h.copy(), u.copy(), v.copy()
    for _ in range(8):
        h, u, v = _slosh(h, u, v)
    return h


@program((40, 1000, 1200))
@step
def hydrostatic_levels(rho):
    pressure = xp.zeros_like(rho)
    for k in range(1, rho.shape[0]):
        pressure = put(pressure, k, pressure[k - 1] + 4.9 * (rho[k - 1] + rho[k]))
    return pressure


@program((30, 1000, 1200), (30, 1000, 1200))
@step
def tridiagonal_levels(diagonal, right):
    ratios, values = [1 / (3 + diagonal[0])], [right[0] / (3 + diagonal[0])]
    for k in range(1, right.shape[0]):
        pivot = 3 + diagonal[k] - ratios[-1]
        ratios.append(1 / pivot)
        values.append((right[k] - values[-1]) / pivot)
    for k in reversed(range(right.shape[0] - 1)):
        values[k] = values[k] - ratios[k] * values[k + 1]
    return xp.stack(values)


@program((100_000, 500))
@step
def softmax(x):
    e = xp.exp(x - xp.max(x, axis=1, keepdims=True))
    return e / xp.sum(e, axis=1, keepdims=True)


@program((4_000_000, 3, 3), (4_000_000, 3, 3))
@step
def rotated_tensors(a, b):
    return a @ b @ xp.swapaxes(a, 1, 2)


@program((6_000_000, 3), (6_000_000, 3))
@step
def unit_normals(a, b):
    across = a[:, [1, 2, 0]] * b[:, [2, 0, 1]] - a[:, [2, 0, 1]] * b[:, [1, 2, 0]]
    return across / xp.sqrt(xp.sum(across**2, axis=1, keepdims=True))


@program((360, 360, 400))
@step
def standardised_correlation(x):
    z = (x - xp.mean(x, axis=0)) / xp.std(x, axis=0)
    return xp.mean(z[1:] * z[:-1], axis=0)


@program((20_000_000,), (20_000_000,), (20_000_000,))
@step
def bulk_flux(wind, sea, air):
    def humidity(t):
        return 3.8e-3 * xp.exp(17.67 * 30 * t / (30 * t + 243.5))

    drag = xp.where(wind > 0.4, 0.6 + 1.6 * wind, 1.2) * 1e-3
    return drag * 25 * wind * (2.5e6 * (humidity(sea) - 0.8 * humidity(air)) + 3e4 * (sea - air))


@step
def _assign(points, centres):
    distances = xp.sum((points[:, None, :] - centres[None]) ** 2, axis=2)
    members = (xp.argmin(distances, axis=1)[:, None] == xp.arange(len(centres))).astype(float)
    return (members.T @ points) / xp.sum(members, axis=0)[:, None]


@program((1_000_000, 8))
def k_means(points):
    centres = points[:6]
    for _ in range(4):
        centres = _assign(points, centres)
    return centres


@step
def _descend(x, r, p, size):
    q = 4.5 * p - xp.roll(p, 1, 0) - xp.roll(p, -1, 0) - xp.roll(p, 1, 1) - xp.roll(p, -1, 1)
    rate = size / xp.sum(p * q)
    x, r = x + rate * p, r - rate * q
    smaller = xp.sum(r * r)
    return x, r, r + smaller / size * p, smaller


@program((4000, 5000))
def conjugate_gradients(b):
    x, r, p, size = xp.zeros_like(b), b, b, xp.sum(b * b)
    for _ in range(10):
        x, r, p, size = _descend(x, r, p, size)
        if float(size) < 1e-20:
            break
    return x


def main():
    global xp
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", choices=["skerry", "numpy", "jax"])
    parser.add_argument("names", nargs="*")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--mesh", default="4x8")
    options = parser.parse_intermixed_args()
    scope, wait = contextlib.nullcontext(), lambda _: None
    if options.library == "skerry":
        import skerry as xp

        scope = xp.Mesh(tuple(map(int, options.mesh.split("x"))))
        wait = lambda _: scope.wait()  # noqa: E731
    elif options.library == "jax":
        import jax
        import jax.numpy as xp

        jax.config.update("jax_enable_x64", True)
        compiled["jit"], wait = functools.cache(jax.jit), jax.block_until_ready
    with scope:
        for name in options.names or PROGRAMS:
            function, shapes = PROGRAMS[name]
            rng, times = np.random.default_rng(0), []
            shapes = [(max(8, int(shape[0] * options.scale)), *shape[1:]) for shape in shapes]
            operands = [xp.asarray(rng.random(shape)) for shape in shapes]
            for _ in range(2 if xp is np else 4):
                result = None
                wait(operands)
                start = time.perf_counter()
                wait(result := function(*operands))
                times.append(time.perf_counter() - start)
            checksum = float(xp.sum(xp.abs(result)))
            print(f"{name:26} {min(times[1:]):7.3f} s  first {times[0]:6.3f} s  {checksum:.10g}")


if __name__ == "__main__":
    main()
