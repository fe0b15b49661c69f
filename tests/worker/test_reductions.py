import itertools
import math

import numpy as np
import pytest

import skerry as sk
from skerry.ops.reductions import Reduce
from skerry.ops.scans import Scan
from skerry.ops.thin_products import ShortProduct
from skerry.plan.kernel import ShapeDtype


@pytest.mark.parametrize(
    "shape", [(30_011, 3), (3, 40_001), (700, 5, 2, 7), (2, 9001, 2, 3), (50, 1, 41, 40), (999, 6)]
)
def test_every_way_of_reducing_a_tile_gives_numpys_answer(shape):
    x = np.random.default_rng(shape).integers(-128, 128, shape, np.int8)
    for count in range(len(shape) + 1):
        for axes in itertools.combinations(range(len(shape)), count):
            for monoid, want in ("sum", x.sum(axes)), ("min", x.min(axes)), ("all", x.all(axes)):
                (got,) = Reduce(monoid, axes)([x], [ShapeDtype(want.shape, want.dtype)])
                np.testing.assert_array_equal(got, want, strict=True)


@pytest.mark.parametrize("shape", [(300, 700), (3, 90, 20, 30), (70_000, 2)])
def test_every_way_of_scanning_a_tile_gives_numpys_bits(shape):
    x = np.random.default_rng(shape).standard_normal(shape)
    x.flags.writeable = False  # or it would count as donated
    for axis in range(len(shape)):
        (got,) = Scan("sum", axis)([x], [ShapeDtype(shape, x.dtype)])
        np.testing.assert_array_equal(got, x.cumsum(axis), strict=True)


def pairwise(terms):
    """The order of a sum, one term at a time."""
    if len(terms) == 1:
        return terms[0]
    half = 1 << (len(terms) - 1).bit_length() - 1
    return pairwise(terms[:half]) + pairwise(terms[half:])


def in_tiles(kernel, x, wanted, steps):
    out, axes = np.empty(*wanted), sorted(kernel.axes)
    add = kernel.tiled([x.shape], wanted)
    sides = [[(a, min(a + k, n)) for a in range(0, n, k)] for n, k in zip(x.shape, steps)]
    for box in itertools.product(*sides):
        place = [(0, 1) if d in axes else side for d, side in enumerate(box)]
        bounds = [*itertools.chain(*place, *(box[d] for d in axes))]
        tile, into = (a[tuple(itertools.starmap(slice, b))] for a, b in ((x, box), (out, place)))
        add(bounds, [tile], into)
    return out


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("shape", [(1000,), (67, 3), (3, 131), (9, 17, 20), (70, 1, 9)])
def test_a_sum_has_one_order_whatever_the_tiles_and_strides(both_ways, shape, dtype):
    rng = np.random.default_rng(shape)
    x = (rng.standard_normal(shape) * 10.0 ** rng.integers(-3, 4, shape)).astype(dtype)
    for count in range(1, len(shape) + 1):
        for axes in itertools.combinations(range(len(shape)), count):
            want = x
            for axis in reversed(axes):
                want = np.expand_dims(pairwise(np.moveaxis(want, axis, 0)), axis)
            kernel, wanted = Reduce("sum", axes), ShapeDtype(want.shape, x.dtype)
            for data in (x, np.asfortranarray(x), np.repeat(x, 2, -1)[..., ::2]):
                for steps in (shape, [int(rng.integers(2, n + 2)) for n in shape]):
                    found = both_ways(lambda a=(kernel, data, wanted, steps): in_tiles(*a))
                    assert found.tobytes() == want.tobytes(), (axes, steps)


@pytest.mark.parametrize("monoid", ["sum", "prod", "max", "min"])
def test_zeros_and_nans_come_out_the_same_whatever_the_tiles(monoid):
    x = np.random.default_rng(0).choice([0.0, -0.0, 0.0, -0.0, np.nan, -np.nan], (200, 3))
    kernel, wanted = Reduce(monoid, (1,)), ShapeDtype((200, 1), x.dtype)
    found = {in_tiles(kernel, x, wanted, (k, k)).tobytes() for k in (1, 2, 200)}
    assert len(found) == 1


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_a_short_product_has_the_same_bits_in_any_box(both_ways, dtype):
    rng = np.random.default_rng(1)
    a, b = (rng.standard_normal(shape).astype(dtype) for shape in [(2, 7, 5), (2, 5, 301)])
    a[0, 0, 0], b[1, 2, 3] = np.inf, -np.nan
    kernel = ShortProduct(tuple("bik"), tuple("bkj"), tuple("bij"))

    def product(x, y):
        return both_ways(
            lambda: kernel([x, y], [ShapeDtype((*x.shape[:2], y.shape[2]), x.dtype)])[0]
        )

    whole = product(a, b)
    np.testing.assert_allclose(whole, a @ b, atol=1e-5)
    assert product(a[1:, 2:5], b[1:, :, 3::7]).tobytes() == whole[1:, 2:5, 3::7].tobytes()


def test_a_selection_has_the_bits_that_it_has_in_the_whole(mesh):
    t = sk.asarray(np.random.default_rng(2).standard_normal((33, 3, 90, 130)))
    whole = sk.mean(t, axis=0).to_numpy()[0, ::4, ::4]
    assert sk.mean(t[:, 0, ::4, ::4], axis=0).to_numpy().tobytes() == whole.tobytes()


@pytest.mark.parametrize("rows", [60, pytest.param(1500, marks=pytest.mark.long)])
def test_single_precision_does_not_drift_on_a_large_shard(rows):
    """The mean of a billion temperatures was off by 0.004 K. The long form has 1.5 billion."""
    row = 288 + np.random.default_rng(0).standard_normal(10**6, np.float32)
    exact, eps = row.astype(float), np.finfo(np.float32).eps
    with sk.Mesh(1):
        x = sk.broadcast_to(sk.asarray(row), (rows, 10**6))
        assert math.isclose(float(x.mean()), exact.mean(), rel_tol=2 * eps)
        assert math.isclose(float(x.var()), exact.var(), rel_tol=4 * eps)
        flat = sk.reshape(x, (-1,), copy=True)
        assert math.isclose(float(flat.sum()), rows * exact.sum(), rel_tol=2 * eps)
        assert math.isclose(float(flat @ flat), rows * exact @ exact, rel_tol=100 * eps)
        assert math.isclose(float(flat.cumsum()[-1]), rows * exact.sum(), rel_tol=2 * eps)


@pytest.mark.parametrize(
    "line",
    [
        "sk.sort(x * 2, axis=0)[10]",
        "(x * 2).cumsum(0).max(0)",
        "sk.fft.irfft(sk.fft.rfft(x) * 0.5).sum()",
        "sk.lib.stride_tricks.sliding_window_view(x * 2, 9, 2).mean(-1).max(0)",
        "sk.searchsorted(np.linspace(0, 1, 50), x).sum()",
    ],
)
def test_whole_lines_and_windows_run_a_tile_at_a_time(line):
    def run(fuse):
        with sk.Mesh((1,), fuse=fuse) as mesh:
            x = sk.random.default_rng(0).random((200, 120, 160))
            mesh.wait()
            found = eval(line, {"np": np, "sk": sk, "x": x}).to_numpy()
            return found.tobytes(), mesh.stats().peak_bytes / x.nbytes

    (fused, peak), (plain, _) = run(True), run(False)
    assert fused == plain and peak < 1.2
