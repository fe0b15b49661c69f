"""Fusion is a matter of speed and memory alone: it never changes a bit."""

import itertools
import math
from unittest import mock

import numpy as np
import pytest

import skerry as sk
from skerry.driver.operations import _typed
from skerry.layout import Layout, Spec
from skerry.ops.elementwise import Elementwise
from skerry.plan.stages import Member, Sink, Stage
from skerry.plan.steps import Compute
from skerry.worker.context import Worker
from skerry.worker.functions import Cast, is_exact
from skerry.worker.handlers import prepare
from skerry.worker.loops import ir
from skerry.worker.stages.running import StageRunner
from tests.support.loops import compiled_loops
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


def formula(function, *operands):
    """One elementwise step, as a stage of its own on a mesh of one."""
    arrays = [x for x in operands if type(x) is np.ndarray]
    scalars = tuple(x for x in operands[::-1] if type(x) is not np.ndarray)
    kinds = (x.dtype if type(x) is np.ndarray else (type(x), x) for x in operands)
    _, order, dtype, typed = _typed(function, *kinds)
    inputs = tuple(Spec(Layout.replicated((1,), x.shape), x.dtype) for x in arrays)
    kernel = Elementwise(function, order, dtype, is_exact(function, [dtype]), typed)
    member = Member(Compute(kernel, (Spec(inputs[0].layout, dtype),)), tuple(range(len(arrays))))
    stage = Stage(inputs, (member,), (Sink(len(arrays), (0,)),), (37,), (None,))
    worker = Worker(0, (1,), memoryview(bytearray(256)).cast("q"))
    (out,), errors = StageRunner(stage, worker, prepare).store(arrays, [scalars])
    assert not errors
    return out


def assert_numpys_bits(got, want):
    assert got.dtype == want.dtype
    assert np.where(got != got, 0, got).tobytes() == np.where(want != want, 0, want).tobytes()
    assert np.array_equal(got != got, want != want)


@pytest.mark.parametrize("function", ir.SIMPLE, ids=lambda function: function.__name__)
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


@pytest.fixture(params=[False, True], ids=["numpy", "compiled"])
def loops(request, mesh, shape):
    """Each shard has a few tiles, or a small one would not be taken by a stage at all."""
    policy = mesh._program.policy._replace(tile=math.prod(shape) // 20)
    with compiled_loops(mesh, request.param), mock.patch.object(mesh._program, "policy", policy):
        yield


@pytest.mark.parametrize(
    "shape", [(70_001,), (301, 277), (9, 5000, 3), (3, 1, 40, 45, 1), (7, 2, 3)]
)
def test_loops_follow_any_strides_and_halos(mesh, shape, loops):
    rng = np.random.default_rng(shape)

    def operand(kind):
        data, d = rng.standard_normal(shape), int(rng.integers(len(shape)))
        x = sk.asarray(data.T.copy()).T if kind == "transposed" else sk.asarray(data)
        edge = (*[slice(None)] * d, slice(0, 1))
        made = {
            "halo": lambda xp, x: xp.roll(x, 1, d),
            "reversed": lambda xp, x: xp.flip(x, d),
            "broadcast": lambda xp, x: x[edge],
            "through numpy": lambda xp, x: xp.sign(x[edge] if d else x),
        }.get(kind, lambda xp, x: x)
        return made(sk, x), made(np, data)

    kinds = ["dense", "halo", "transposed", "reversed", "broadcast", "through numpy"]
    for chosen in itertools.combinations_with_replacement(kinds, 2):
        (a, x), (b, y), (c, z) = map(operand, (*chosen, "dense"))
        want, corner = np.where(x < z, x * y, 2.0), tuple(slice(n // 2, n) for n in shape)
        assert_numpys_bits(sk.where(a < c, a * b, 2.0)[corner].to_numpy(), want[corner])
        assert_numpys_bits(sk.where(a < c, a * b, 2.0).to_numpy(), want)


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
        with sk.Mesh((2,), dry_run=dry_run, sandbox=False, **settings) as mesh:
            x = sk.ones((2048, 2048))
            mesh.wait()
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
    assert peak_in_shards(smoothed, fuse=False) > 3.9


def test_refusals_take_fusion_into_account():
    limit = 40 * 2**20
    assert peak_in_shards(smoothed, memory_limit=limit, spill=False) < 1.1
    with pytest.raises(sk.PlanError, match="memory_limit"):
        peak_in_shards(smoothed, memory_limit=limit, spill=False, fuse=False)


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


def test_scalars_that_print_alike_are_told_apart(mesh):
    data = np.arange(90_000.0).reshape(300, 300)
    x = sk.asarray(data)
    assert_numpys_bits((sk.copysign(x, np.nan) - sk.copysign(x, -np.nan)).to_numpy(), 2 * data)
    assert sk.all(sk.arange(10) < 10**5000), "Python refuses to print this one"


@pytest.mark.parametrize(
    "turn",
    [
        lambda xp, x: xp.roll(xp.roll(x, 1, 0), 1, 1),
        lambda xp, x: xp.concat([x[:, 1::2], x[:, ::2]], axis=1),
    ],
    ids=["rolls", "shuffles"],
)
def test_a_long_chain_of_views_is_computed(mesh, turn):
    """The rolls never ended, and the shuffles' strides overflowed."""
    data = np.arange(360_000).reshape(600, 600)
    x = sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0)))
    for _ in range(400):
        x, data = turn(sk, x), turn(np, data)
    assert np.array_equal(x.to_numpy(), data)
