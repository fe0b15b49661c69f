"""Fusion is a matter of speed and memory alone: it never changes a bit."""

import itertools
import mmap

import numpy as np
import pytest

import skerry as sk
from skerry.layout.tiles import whole
from skerry.worker.functions import Cast, is_exact
from skerry.worker.fused import listing, loops, writing
from skerry.worker.fused.compiler import compile_loop
from skerry.worker.fused.formula import Formula
from skerry.worker.lazy import Patchwork, readers
from skerry.worker.memory import address
from tests.support.programs import assert_same_bits, generate, run

DTYPES = ["?", "i1", "u2", "i4", "u8", "i8", "f4", "f8"]


def edge_values(dtype):
    dtype = np.dtype(dtype)
    if dtype.kind == "f":
        info = np.finfo(dtype)
        odd = [np.nan, -np.nan, np.inf, -np.inf, info.max, info.smallest_subnormal, 1 + info.eps]
        return np.array([*odd, 0.0, -0.0, 1, -3, 0.1], dtype)
    if dtype.kind == "b":
        return np.array([False, True])
    info = np.iinfo(dtype)
    return np.array([info.min, info.max, info.max - 1, info.max // 2 + 2, 0, 1, 7], dtype)


@pytest.fixture
def both_ways(monkeypatch):
    """Works a formula out through NumPy and through its compiled loop, and compares the bytes."""
    compiled = {}

    def find(wanted):
        if wanted not in compiled:
            code = compile_loop(wanted)
            compiled[wanted] = mmap.mmap(-1, len(code), prot=7)
            compiled[wanted][:] = code
        return loops._SIGNATURE(address(np.frombuffer(compiled[wanted], np.uint8)))

    def work_out(make):
        results = []
        for finder in (lambda _: None, find):
            monkeypatch.setattr(loops, "find", finder)
            results.append(make().store())
            readers.clear()
        assert results[0].tobytes() == results[1].tobytes()
        return results[0]

    with np.errstate(all="ignore"):
        yield work_out
    assert compiled


def formula(function, *operands):
    arrays = [x for x in operands if hasattr(x, "shape")]
    dtype = function(*(np.empty(0, x.dtype) if hasattr(x, "shape") else x for x in operands)).dtype
    shape = np.broadcast_shapes(*(x.shape for x in arrays))
    return Formula(function, operands, shape, dtype, is_exact(function, [dtype]))


def assert_numpys_bits(got, want):
    assert got.dtype == want.dtype
    assert np.where(got != got, 0, got).tobytes() == np.where(want != want, 0, want).tobytes()
    assert np.array_equal(got != got, want != want)


@pytest.mark.parametrize("function", listing._SIMPLE, ids=lambda function: function.__name__)
def test_each_compiled_function_gives_numpys_bits(both_ways, thorough, function):
    mixed = itertools.product(DTYPES, repeat=2) if thorough else [("i1", "f4"), ("?", "u2")]
    for dtypes in {(x, x)[: function.nin] for x in DTYPES} | {x[: function.nin] for x in mixed}:
        operands = [x.ravel() for x in np.meshgrid(*map(edge_values, dtypes))]
        try:
            want = function(*operands)
        except TypeError:
            continue
        assert_numpys_bits(both_ways(lambda x=operands: formula(function, *x)), want)


def test_casts_and_scalars_give_numpys_bits(both_ways):
    for old, new in itertools.permutations(DTYPES, 2):
        x = edge_values(old)
        if not (x.dtype.kind == "f" and np.dtype(new).kind in "iu"):
            got = both_ways(lambda x=x, new=new: formula(Cast(np.dtype(new)), x))
            assert_numpys_bits(got, x.astype(new))
    for dtype, scalar in itertools.product(["?", "i1", "f4"], [True, 3, 0.1, -0.0, np.int16(9)]):
        x = edge_values(dtype)
        for function, operands in [(np.maximum, (x, scalar)), (np.where, (x, scalar, x))]:
            got = both_ways(lambda f=function, x=operands: formula(f, *x))
            assert_numpys_bits(got, function(*operands))
    x = edge_values("i1")
    assert both_ways(lambda: formula(np.less, x, 1000)).all()


@pytest.mark.parametrize(
    "shape", [(70_001,), (301, 277), (9, 5000, 3), (3, 1, 40, 45, 1), (7, 2, 3)]
)
def test_loops_follow_any_strides_and_halos(both_ways, shape):
    rng = np.random.default_rng(shape)

    def operand(kind):
        data = rng.standard_normal(shape)
        d = int(rng.integers(len(shape)))
        cut = [
            (*whole(shape)[:d], side, *whole(shape)[d + 1 :])
            for side in (slice(0, 1), slice(1, shape[d]))
        ]
        if kind == "halo":
            return Patchwork(
                shape, data.dtype, [(b, data[b].copy()) for b in cut if data[b].size]
            ), data
        if kind == "through numpy":
            return formula(np.sign, data[cut[0]] if d else data), np.sign(
                data[cut[0]] if d else data
            )
        found = {
            "transposed": np.asfortranarray(data),
            "reversed": np.flip(data, d),
            "broadcast": data[cut[0]],
        }
        return (found.get(kind, data),) * 2

    kinds = ["dense", "halo", "transposed", "reversed", "broadcast", "through numpy"]
    for chosen in itertools.combinations_with_replacement(kinds, 2):
        (a, x), (b, y), (c, z) = map(operand, (*chosen, "dense"))

        def make(a=a, b=b, c=c):
            return formula(np.where, formula(np.less, a, c), formula(np.multiply, a, b), 2.0)

        want = np.where(x < z, x * y, 2.0)
        assert_numpys_bits(both_ways(make), want)
        corner = tuple(slice(n // 2, n) for n in shape)
        assert_numpys_bits(make().read(corner), want[corner])


def test_random_programs_have_the_same_bits_unfused(meshes, thorough):
    with sk.Mesh((2, 3), fuse=False) as unfused:
        for seed in range(400 if thorough else 5):
            program = generate(seed, big=True)
            assert_same_bits(run(program, unfused), run(program, meshes((2, 3))), nan_payloads=True)


def assert_fusion_changes_no_bit(program):
    found = []
    for fuse in (True, False):
        with sk.Mesh((2,), fuse=fuse):
            found.append([x.to_numpy().tobytes() for x in program(np.random.default_rng(0))])
    assert [k for k, (a, b) in enumerate(zip(*found, strict=True)) if a != b] == []


def test_a_thin_product_does_not_see_how_a_lazy_operands_tiles_lie():
    def program(rng):
        x = sk.asarray(rng.standard_normal((600, 500))).T
        for columns in (1, 3):
            w = sk.asarray(rng.standard_normal((600, columns)))
            yield sk.roll(x, 1, 0) @ w
            yield sk.concat([x, x]) @ w
            yield x.astype(complex) @ w
            yield w.T @ sk.roll(x, 1, 0).T
        # A tile's `i` and `j` can be joined without a copy, and a stored shard's cannot.
        y, z = (sk.asarray(rng.standard_normal(own)) for own in [(40, 90, 7, 20), (7, 40, 2)])
        yield sk.einsum("kibj,bkc->bijc", y + 1, z)

    assert_fusion_changes_no_bit(program)


def test_an_undefined_cast_has_the_same_bits_wherever_the_element_lies():
    def program(rng):
        x = sk.asarray(rng.choice([np.nan, -np.inf, 5e9, 3e9], (301, 1002)))
        yield (x + 0j).real.astype(np.uint32)
        yield sk.roll(x[:, ::2], 1, 0).astype(np.uint32)
        assert sk.unique(sk.full(100_003, np.nan).astype(np.uint32)).size == 1

    assert_fusion_changes_no_bit(program)


def peak_in_shards(program, **settings):
    """What the workers count, which must not pass what a dry run predicts."""
    peaks = []
    for dry_run in (False, True):
        with sk.Mesh((2,), dry_run=dry_run, **settings) as mesh:
            x = sk.ones((1024, 1024))
            kept = program(x)
            peaks.append(mesh.stats().peak_bytes / (x.nbytes / 2))
            del kept
    assert peaks[0] <= peaks[1]
    return peaks[1]


def smoothed(x):
    east, west, north = sk.roll(x, 1, 1), sk.roll(x, -1, 1), sk.roll(x, 1, 0)
    return sk.sum(sk.sin(east - west) * north + x)


def test_dropped_arrays_never_exist():
    assert peak_in_shards(smoothed) < 1.1
    assert peak_in_shards(smoothed, fuse=False) > 5


def test_refusals_take_fusion_into_account():
    limit = 10 * 2**20
    assert peak_in_shards(smoothed, memory_limit=limit) < 1.1
    with pytest.raises(sk.PlanError, match="memory_limit"):
        peak_in_shards(smoothed, memory_limit=limit, fuse=False)


def test_a_formula_does_not_hoard_the_arrays_that_went_into_it():
    def accumulate(x):
        for k in range(40):
            x = x + sk.full(x.shape, float(k))
        return x

    assert peak_in_shards(accumulate) < 5.1


def test_an_error_in_a_formula_names_its_own_line(mesh):
    powers = sk.full((600, 600), 2) ** sk.full((600, 600), -1)
    total = (powers + 1).sum()
    with pytest.raises(ValueError, match=r"(?s)negative integer powers.*powers = sk"):
        int(total)


def test_writing_past_the_cache_touches_only_its_own_bytes(both_ways):
    both_ways(lambda: formula(np.negative, np.arange(1e6)))
    rng, out = np.random.default_rng(0), np.zeros((4, 2**20 + 13), np.uint8)
    want = out.copy()
    for start, length in itertools.product(range(0, 130, 7), (4096, 4097, 4159, 9000)):
        box = slice(start % 3, 3), slice(start, start + length)
        want[box] = tile = rng.integers(0, 256, out[box].shape, np.uint8)
        writing.write(out[box], tile)
        assert np.array_equal(out[:, :10_000], want[:, :10_000])


def test_reductions_that_share_a_pass_keep_their_own_bits(mesh):
    def summaries(x, between):
        found = []
        for axis in (0, None, (1, 2), (0, 2), 0):
            found += [sk.sum(x, axis), between(), sk.std(x * 3, axis), between()]
            found += [sk.max(x - found[-4].mean(), axis), between()]
        return [y.to_numpy().tobytes() for y in found[::2]]

    data = np.random.default_rng(1).standard_normal((20, 401, 603))
    x = sk.asarray(data)
    together = summaries(x, lambda: None)
    assert together == summaries(x, mesh.wait)
    np.testing.assert_allclose(np.frombuffer(together[1]), (data * 3).std(0).ravel())
