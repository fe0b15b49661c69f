"""However a stage is swept, folded or shared among threads, it has the bits of `fuse=False`."""

import time
from unittest import mock

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.plan.steps import Task
from skerry.worker.stages import forms, running
from tests.support.loops import compiled_loops
from tests.support.stages import recut

SHAPE = (9, 3, 41, 67)


def smoothed(x):
    north = sk.concat([x[:, :, 1:], x[:, :, -1:]], axis=2)
    south = sk.concat([x[:, :, :1], x[:, :, :-1]], axis=2)
    return sk.where(x > 0, north + south - sk.roll(x, 1, 3), x - sk.roll(x, -1, 3))


def stencils(x, _):
    return [smoothed(smoothed(smoothed(x)))]


def far_stencils(x, _):
    """Neighbours on one side, on both, out of reach, and of two widths in one loop."""
    for _ in range(2):
        narrow = x.astype("f4")
        x = x + sk.roll(x, 2, 3) * sk.roll(x, -5, 3) - sk.roll(x, 9, 3) + sk.roll(x, 1, 2)
        x = (x + narrow - sk.roll(narrow, -1, 3) * sk.roll(narrow, -7, 3)).astype(x.dtype)
    return [x, x[..., 3:] - x[..., :-3]]


def formulas(x, _):
    """Reductions of formulas, over every number of terms that a last group can have."""
    rows, each = x[:3, :2], x[0, 0, :, :1]
    results = [sk.sum((rows[:, :, :n] - rows[:, :, :1]) ** 2, axis=2) for n in (*range(2, 11), 41)]
    shared, cubic = x * 3 - 1, 1 + x * (2 + x * (3 + x * (4 + x * (5 + x))))
    results += [sk.sum(shared + 1, axis=0), shared * 2, sk.sum(cubic, axis=2), sk.sum(x * each, 3)]
    return [*results, sk.max(-x * x, axis=0), sk.min(x * x, axis=2), sk.sum(x > each, axis=(2, 3))]


def ensemble(x, weights):
    mean = sk.sum(x, axis=0, keepdims=True)
    x = mean + (weights @ (x - mean).reshape(len(x), -1)).reshape(x.shape)
    return [x, sk.sum(x * x, axis=0), sk.max(x, axis=(1, 2, 3))]


def products(x, weights):
    """In each order that a product's labels can have."""
    labels = ["mn,mzyx->nzyx", "nm,mzyx->nzyx", "nm,mzyx->zyxn", "nm,mzyx->zxny"]
    levels = sk.einsum("kz,mzyx->mkyx", weights[:5, :3] * 1, x * 2)
    return [levels - 1, levels, *(sk.einsum(text, weights, x * 2) + 1 for text in labels)]


def after_products(x, weights):
    """Formulas of products: through reshapes and shifts, with leaves that broadcast."""

    def mixed(k):
        return (weights @ (x + k).reshape(len(x), -1)).reshape(x.shape)

    each, rows = weights[0][:, None, None, None], sk.einsum("nm,mzyx->nzyx", weights[:7], x - 1)
    results = [each * mixed(1) - x[:1], x - mixed(2) * 3, -mixed(3), rows * rows + x[:7, :1]]
    results += [sk.roll(mixed(4), 1, 0) + 1, mixed(5)[::-1] + 1, mixed(6) + x[..., :1]]
    return [*results, mixed(7).transpose(0, 1, 3, 2) + 1]


def sliced(x, _):
    """Slices of formulas, of which some have other readers too."""
    square, first = x * x, x[:1] + 1
    a, b = (square - first)[:, :, 1:, ::-1] * 2, (x + 3)[..., ::-1][:, :, :-1]
    return [((a - b) * a)[2:, :, ::2] - square[2:, :, 1::2], sk.where(a > 1, a, b)[1:], first]


def regrouped(x, _):
    """Reshapes of views that are in several pieces."""
    turned, joined = sk.roll(x.reshape(-1), 1000), sk.concat([x[5:], x[:4] * 2, x[4:5]])
    planes = turned.reshape(27, 1, 41, 67)
    return [planes + 1, planes.sum(0), planes.cumsum(0), joined.reshape(3, 9, -1).max(0)]


def totals(x, _):
    axes = [None, 0, 3, (0, 2), (2, 3), (1, 2)]
    functions = sk.sum, sk.prod, sk.min, sk.max, sk.any, sk.all, sk.count_nonzero
    return [function(x - x[:, :1], axis=axis) for function in functions for axis in axes]


def weighted(x, _):
    """With one set of weights or three, of which some have another dtype."""
    texts = ["mzyx,zx->ym", "kx,mzyx->zkmy", "mzyx,my->xz", "mzyx,mzx->my", "myx,mzyx->zy"]
    parts = [x[0, :, 0], x[0, :, 0].astype("f4"), x[:, 0, :, 0], x[:, :, 0], x[:, 0]]
    pairs = ((x * 2, w) if text[:4] == "mzyx" else (w, x * 2) for text, w in zip(texts, parts))
    return [sk.einsum(text, *pair) for text, pair in zip(texts, pairs)]


def operands(dtype):
    rng = np.random.default_rng(0)
    data = 3 * rng.standard_normal(SHAPE)
    if np.dtype(dtype).kind == "f":
        data.flat[rng.integers(data.size, size=12)] = [np.nan, -np.nan, np.inf, -np.inf] * 3
        data[:, :, 7] = rng.choice([0.0, -0.0], data[:, :, 7].shape)
    weights = 3 * rng.standard_normal((SHAPE[0], SHAPE[0]))
    return sk.asarray(data.astype(dtype)), sk.asarray(weights.astype(dtype))


@pytest.fixture(scope="module")
def unfused():
    with sk.Mesh((1,), fuse=False) as mesh:
        yield mesh


@pytest.fixture
def tiled(meshes):
    mesh = meshes((1,))
    with mock.patch.object(mesh._program, "policy", mesh._program.policy._replace(tile=4096)):
        yield mesh


@pytest.mark.parametrize("dtype", ["f8", "f4", "i2"])
@pytest.mark.parametrize(
    "program",
    [
        stencils,
        far_stencils,
        sliced,
        regrouped,
        totals,
        formulas,
        weighted,
        ensemble,
        products,
        after_products,
    ],
)
def test_any_nest_has_the_bits_of_unfused_numpy(unfused, tiled, program, dtype):
    with unfused.as_default(), compiled_loops(unfused, False):
        want = [x.to_numpy().tobytes() for x in program(*operands(dtype))]
    with tiled.as_default():
        given = operands(dtype)
        with (
            compiled_loops(tiled, True),
            recut(tiled, 1 if program in (totals, formulas, after_products) else 6),
        ):
            results = program(*given)
        assert [k for k, x in enumerate(results) if x.to_numpy().tobytes() != want[k]] == []


def test_a_formula_of_a_products_transposed_stack_is_not_taken_for_the_product(tiled):
    """If a tile has one index of the inner stack, both stacks have one stride in its buffer."""
    rng = np.random.default_rng(0)
    a, b = rng.integers(9, size=(4, 4, 3, 3)) * 1.0, rng.integers(9, size=(4, 4, 3, 300)) * 1.0
    with tiled.as_default():
        x, y = sk.asarray(a), sk.asarray(b)
        with compiled_loops(tiled, True), recut(tiled, 16):
            result = (x @ y).swapaxes(0, 1) + 1
        assert np.array_equal(result.to_numpy(), (a @ b).swapaxes(0, 1) + 1)


_nest = forms.Form.nest


def _watch(worker, _, is_on):
    """Notes the calls and the folds of each nest, and the threads and passes of its stage."""
    seen = vars(running).setdefault("seen", [])

    def nest(form, worker):
        nest = _nest(form, worker)
        sweeps = [x for program in getattr(nest, "_programs", {}).values() for x in program]
        folds = [fold.is_strip for sweep in sweeps for fold in sweep.folds.values()]
        threads = len(form.shares(nest))
        seen.append(
            [len(nest.calls), sum(folds), len(folds) - sum(folds), threads, len(form.lowered.calls)]
        )
        return nest

    forms.Form.nest, worker.reply, seen[:] = nest if is_on else _nest, list(seen), []


@pytest.mark.parametrize(
    ("program", "strips", "rings", "passes"), [(stencils, 0, 2, 3), (ensemble, 3, 0, 6)]
)
def test_a_large_stage_is_one_native_call_on_two_cores(program, strips, rings, passes):
    watch = Task(_watch, replies=True)
    with mock.patch("skerry.cluster.local.cores_for", lambda _: 2), sk.Mesh((1,)) as mesh:
        x, weights = sk.asarray(np.ones((16, 4, 160, 200))), sk.asarray(np.eye(16))
        with compiled_loops(mesh, True):
            mesh._program.ask(watch, (), (True,))
            results = program(x, weights)
            mesh.wait()
            (seen,) = mesh._program.ask(watch, (), (False,)).values()
    assert results
    assert any(
        x[0] == 1 and x[1] >= strips and x[2] >= rings and x[3] == 2 and x[4] <= passes
        for x in seen
    ), seen


@pytest.mark.parametrize("is_compiled", [True, False])
def test_planes_are_written_in_place_by_compiled_loops_alone(unfused, is_compiled):
    """NumPy keeps the driver's tiles, which fit its scratch, and so must copy them back."""
    watch, data = Task(_watch, replies=True), np.random.default_rng(0).random((8, 4, 600, 500))
    with sk.Mesh((1,)) as mesh:
        x = sk.asarray(data)
        mesh.wait()
        with compiled_loops(mesh, is_compiled, small=False):
            mesh._program.ask(watch, (), (True,))
            (x,) = stencils(x, None)
            mesh.wait()
            (seen,) = mesh._program.ask(watch, (), (False,)).values()
        assert [passes for *_, passes in seen] == [3 if is_compiled else 4]
        assert mesh.stats().peak_bytes < 1.1 * data.nbytes
        got = x.to_numpy()
    with unfused.as_default():
        assert got.tobytes() == stencils(sk.asarray(data), None)[0].to_numpy().tobytes()


def test_a_cancelled_stage_stops_all_of_its_threads():
    def busy_seconds(mesh):
        return sum(psutil.Process(mesh.workers[0].pid).cpu_times()[:2])

    with mock.patch("skerry.cluster.local.cores_for", lambda _: 3), sk.Mesh((1,)) as mesh:
        x, pid = sk.asarray(np.arange(2.0**19)), mesh.workers[0].pid
        mesh.wait()
        idle = busy_seconds(mesh)
        endless = sk.max(x[:, None] * x - x)  # minutes of work
        mesh._program.flush()
        while busy_seconds(mesh) < idle + 1:
            time.sleep(0.01)
        mesh.cancel()
        del endless
        assert float(x.sum()) == 2**18 * (2**19 - 1)
        assert mesh.workers[0].pid == pid, "a worker that does not stop is replaced"


def test_a_stage_of_transforms_uses_two_cores_and_has_the_bits_of_one():
    watch, data = Task(_watch, replies=True), np.random.default_rng(0).random((4000, 512), "f4")
    with sk.Mesh((1,), fuse=False):
        want = np.abs(np.fft.rfft(sk.asarray(data))).to_numpy()
    with mock.patch("skerry.cluster.local.cores_for", lambda _: 2), sk.Mesh((1,)) as mesh:
        x = sk.asarray(data)
        mesh._program.ask(watch, (), (True,))
        result = np.abs(np.fft.rfft(x))
        mesh.wait()
        (seen,) = mesh._program.ask(watch, (), (False,)).values()
        assert result.to_numpy().tobytes() == want.tobytes()
    assert [x[3] for x in seen] == [2]


@pytest.mark.parametrize(
    "function", [np.mean, np.std, np.max, lambda x, _: x[:, 0, 0] @ x.swapaxes(0, 1)]
)
def test_large_maps_are_reduced_over_time_in_one_native_call(function):
    watch = Task(_watch, replies=True)
    data = np.random.default_rng(1).random((131, 301, 1010), "f4")
    with sk.Mesh((1,), fuse=False):
        want = function(sk.asarray(data), 0).to_numpy()
    with mock.patch("skerry.cluster.local.cores_for", lambda _: 2), sk.Mesh((1,)) as mesh:
        x = sk.asarray(data)
        with compiled_loops(mesh, True, small=False):
            mesh._program.ask(watch, (), (True,))
            got = function(x, 0).to_numpy()
            (seen,) = mesh._program.ask(watch, (), (False,)).values()
    assert got.tobytes() == want.tobytes()
    assert {calls for calls, *_ in seen} == {1} and any(x[3] == 2 for x in seen)
