"""General products: whatever their operands' strides, and whatever the shape of the mesh."""

import itertools
from typing import Any

import numpy as np
import pytest

import skerry as sk
from skerry.driver import hooks
from skerry.ops.products import product
from skerry.plan.grids import Grid
from skerry.tools.checking.checker import TIGHT
from skerry.tools.checking.samples import scattered_array
from tests.support.arrays import assert_matches, sample

VIEWS = [
    lambda x: x[:300, :300],
    lambda x: x[:300, :300].T,
    lambda x: x[::2, ::2],
    lambda x: x[299::-1, :300],
    lambda x: x[:300, :300] + 1,
    lambda x: x[:300, :300].astype(np.int8),
]


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_strides_change_no_bit(meshes: Any, dtype: str) -> None:
    rng = np.random.default_rng(0)
    with meshes((2, 3)).as_default():
        whole = (sk.Replicate(), sk.Replicate())
        exact, rough = sample(rng, (600, 600), dtype, edges=False), rng.random((600, 600), dtype)
        x, y = (sk.asarray(data, placements=whole) for data in (exact, rough))
        for left, right in zip(VIEWS, VIEWS[1:] + VIEWS[:1]):
            assert_matches(left(x) @ right(x), left(exact) @ right(exact))
            dense = [sk.asarray(view(rough).copy(), placements=whole) for view in (left, right)]
            assert_matches(left(y) @ right(y), (dense[0] @ dense[1]).to_numpy(), exact=True)


def test_batches_and_transposed_results(mesh: sk.Mesh) -> None:
    rng = np.random.default_rng(1)
    a, b = (sample(rng, shape, float, edges=False) for shape in [(6, 130, 700), (6, 700, 140)])
    x, y = (sk.asarray(data, placements=(sk.Shard(0), sk.Shard(0))) for data in (a, b))
    assert_matches(x @ y, a @ b)
    assert_matches(y.mT @ x.mT, b.mT @ a.mT)


@pytest.mark.parametrize("mesh", [(128,), (2, 64), (127,), (8, 16)], ids=str)
def test_a_product_moves_about_as_much_on_any_shape_of_mesh(mesh: tuple[int, ...]) -> None:
    with sk.Mesh(mesh, dry_run=True, sandbox=False) as dry:
        a, b = (sk.random.random((40_000, 40_000)).persist() for _ in range(2))
        _c = a @ b
        stats = dry.stats()
    assert stats.bytes_moved <= 25 * a.nbytes
    assert stats.peak_bytes < 4 * a.nbytes / dry.size


@pytest.mark.parametrize(
    "shapes",
    [
        ((61, 53), (53, 67)),
        ((2, 41, 23), (2, 23, 47)),
        ((1, 41, 29), (2, 29, 47)),
        ((3, 9), (9, 2)),
    ],
    ids=str,
)
@pytest.mark.parametrize("shape", [(2, 3), (1, 4)], ids=str)
def test_a_grid_of_its_own_gives_the_product(meshes: Any, shape: Any, shapes: Any) -> None:
    rng, policy = np.random.default_rng(2), TIGHT._replace(floor=512)
    with meshes(shape).as_default() as mesh:
        for placements in itertools.product([sk.Shard(-1), sk.Shard(-2), sk.Replicate()], repeat=2):
            data = [sample(rng, own, float, edges=False) for own in shapes]
            x, y = (scattered_array(rng, mesh, own, placements) for own in data)
            if not (x._spec.layout.plain and y._spec.layout.plain):
                continue
            labels = [(*"b"[: x.ndim - 2], *own) for own in ("ik", "kj", "ij")]
            operation = product((x._spec, y._spec), policy, *labels)
            ways = dict(zip("ij", (2, 2)))  # on six ranks, two are then idle
            plan = Grid(operation, (x._spec, y._spec), ways, policy).plan()
            counted = mesh.stats().bytes_moved
            with mesh._program.lock:
                (z,) = mesh._program.run(plan, [x._get(), y._get()])
            assert_matches(sk.Array(z), data[0] @ data[1])
            assert mesh.stats().bytes_moved - counted == plan.moved


def test_a_batch_that_is_fewer_than_the_workers_is_shared_out_in_blocks() -> None:
    with sk.Mesh((8, 16), dry_run=True, sandbox=False) as mesh:
        x = sk.random.random((32, 20_000, 20_000), placements=(sk.Shard(1), sk.Shard(2))).persist()
        _y = x @ x
        assert mesh.stats().bytes_moved <= 5 * x.nbytes


def test_planning_on_a_long_mesh_does_not_look_into_each_of_hundreds_of_panels(monkeypatch):
    from skerry.driver.passes.regions import Narrowing
    from skerry.plan.forwarding import Forwarding

    looks = []
    for kind, name in (Narrowing, "moved"), (Forwarding, "__init__"):
        poll = getattr(kind, name)
        monkeypatch.setattr(kind, name, lambda *x, poll=poll: looks.append(poll) or poll(*x))
    with sk.Mesh(4096, dry_run=True, sandbox=False, memory_limit="7 GiB"):
        a, b = (sk.random.default_rng(k).random((320_000,) * 2).persist() for k in range(2))
        (a.T @ b).persist()
    assert len(looks) < 20


@pytest.mark.parametrize("places", [(0, 1), (0, 0)], ids=str)
def test_a_gram_matrix_of_nearly_a_shard_is_reduced_in_panels(places: tuple[int, int]) -> None:
    """Forty years of days, on 4,096 workers. SUMMA would move x sixty times."""
    with sk.Mesh((64, 64), dry_run=True, sandbox=False) as mesh:
        placements = tuple(map(sk.Shard, places))
        x = sk.random.default_rng(0).random((14_600, 73_000_000), placements=placements).persist()
        (x @ x.T).persist()
        cost = mesh.stats()
    assert cost.bytes_moved < 5 * x.nbytes
    assert cost.peak_bytes < 2.1 * x.nbytes / 4096


@pytest.mark.parametrize("shape", [(3,), (2, 3)], ids=str)
def test_nested_panels_give_the_product(meshes: Any, shape: tuple[int, ...]) -> None:
    rng, ways = np.random.default_rng(2), set()
    a, b = (sample(rng, size, float, edges=False) for size in [(37, 251), (251, 29)])
    with meshes(shape).as_default() as mesh, pytest.MonkeyPatch.context() as patch:
        rows, columns = ((sk.Shard(d),) * len(shape) for d in range(2))
        x, y = sk.asarray(a, placements=rows), sk.asarray(b, placements=columns)
        with hooks.setting(hooks.on_plan, lambda plan, _: ways.update(plan.decisions)):
            for forced in range(16):
                patch.setattr(mesh._program, "policy", TIGHT._replace(large=64, forced=forced))
                assert_matches(x @ y, a @ b)
    assert "nested panels" in {decision.way for decision in ways}
