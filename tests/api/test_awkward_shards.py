"""Uneven, empty and partial shards change no answer, and move no more bytes than they must.

Other libraries have got each of these wrong. The numbers are those of their issue trackers.
"""

import itertools

import numpy as np
import pytest

import skerry as sk
from skerry import Partial, Replicate, Shard
from skerry.layout import Dim, Layout
from tests.support.arrays import assert_matches, place, shards_of

nan, inf = np.nan, np.inf

# An expression in x, and x, which is split by rows over four workers.
ANSWERS = {
    "DTensor: max drops NaN": ("x.max()", [1, nan, 3, 4]),
    "DTensor: any counts": ("x.any().astype('i8')", [True, True, False, False]),
    "DTensor: sum over zero": ("x.sum() / 0.0", [1.0, 0, 0, 0]),
    "DTensor: sum times inf": ("x.sum() * xp.inf", [2.0, -1, 1, 1]),
    "DTensor: narrowed terms": ("x.sum().astype('f4')", [1e10 + 1, -1e10, 0, 0]),
    "DTensor: divided terms": ("x.sum() / 1", [2**60 + 1, -(2**60), 0, 0]),
    "DTensor: widened terms": ("x.sum(dtype='i1').astype('i8')", np.int8([100, 100, 0, 0])),
    "DTensor: nan_to_num of max": ("xp.nan_to_num(x.max())", [nan, 2, 3, 4]),
    "DTensor: one added per rank": ("(x.sum() + xp.asarray(2.0)) + 1.0", [1.0, 2, 3, 4]),
    "DTensor: max with an empty rank": ("x.max()", [1, 2, 3]),
    "pytorch#163193": ("[x.sum() + c for c in (10, np.int64(10), xp.asarray(10))]", range(10)),
    "pytorch#153603": ("[x.sum() * c for c in (1, 2, 3, 1.0, True)]", range(10)),
    "pytorch#162692 uneven": ("x.mean(), x.mean(0)", np.arange(12.0).reshape(3, 4)),
    "pytorch#162692 empty": ("x.mean(), x.mean(0)", [[1.0, 2, 3, 4]]),
    "pytorch#172696": ("x.sum().astype(int), (x - 0.5).sum().astype(bool)", [0.5] * 4),
    "pytorch#165962": ("x.sum(0).max(), x.sum(0).min()", np.eye(4)),
    "pytorch#170209": ("xp.maximum(x.max(0), x.sum(0))", [[1, -1], [2, -2], [3, 5], [4, 0]]),
    "pytorch#164729": ("xp.clip(s := x.sum(0), None, 2, out=s), s", np.full((8, 2), 9.0)),
    "pytorch#168940": ("x.argmax(), x.argmin()", [10, 5, 3, 8]),
    "pytorch#168940 ties": ("x.argmax(), x.argmin()", [3, 8, 3, 8]),
    "pytorch#168940 NaN": ("x.argmax(), x.argmin()", [inf, -inf, nan, nan]),
    "pytorch#143372": ("x[:3].reshape(-1), x.reshape(-1)", np.arange(1536).reshape(6, 256)),
    "heat#754": ("x[:, 0:1]", np.ones((1, 10))),
    **{f"mlx#4072 rank {k}": ("x.max(), x.min()", np.roll([nan, 1, 2, 3], k)) for k in range(4)},
}


@pytest.fixture
def four(meshes):
    with meshes((1, 4)).as_default() as mesh:
        yield mesh


def by(dim, data):
    return sk.asarray(data, placements=(Replicate(), Shard(dim)))


def moved_by(mesh, compute):
    before = mesh.stats().bytes_moved
    result = compute()
    return result, mesh.stats().bytes_moved - before


@pytest.mark.parametrize("name", ANSWERS)
def test_answer(four, name):
    text, data = ANSWERS[name]
    with np.errstate(all="ignore"):
        want = eval(text, {"np": np, "xp": np, "x": np.array(data)})
    assert_matches(eval(text, {"np": np, "xp": sk, "x": by(0, np.array(data))}), want, exact=True)


def test_writes_to_slices_are_kept(four):
    """DTensor loses them."""
    x, want = by(0, np.arange(8)), np.arange(8)
    for each in (x, want):
        each[1:3] += 100
        each[5:7] = each[1:3]
    assert_matches(x, want)


@pytest.mark.parametrize(("old", "new"), [((4, 4, 4), (8, 8)), ((12, 8), (16, 6))])
def test_merge_then_split(four, old, new):
    """See pytorch#179502."""
    data = np.arange(np.prod(old)).reshape(old)
    assert_matches(by(1, data).reshape(new), data.reshape(new))


def test_unflatten_over_two_axes(mesh):
    """See pytorch#186282."""
    data = np.arange(5 * 14).reshape(5, 14)
    flat = sk.asarray(data, placements=(Shard(1), Shard(1))).reshape(-1)
    assert_matches([flat, flat.reshape(5, 14)], [data.ravel(), data])


def test_replicas_agree(meshes):
    """See pytorch#172610."""
    mesh, terms = meshes((2, 2, 2)), np.random.default_rng(0).normal(size=(4, 100))
    x = place(mesh, terms, Layout.of(mesh.shape, (100,), (Partial(), Replicate(), Partial())))
    shards = shards_of(x.redistribute([Replicate()] * 3)).values()
    assert len(shards) == 8 and len({shard.tobytes() for shard in shards}) == 1


def test_concatenated_ones(mesh):
    """See jax#24576."""
    parts = [sk.ones(n, placements=(Shard(0), Replicate())) for n in (4, 12)]
    assert_matches(sk.concat(parts), np.ones(16))


def test_a_slice_moves_nothing(four):
    """See pytorch#149447."""
    x = by(0, np.arange(40))
    assert moved_by(four, lambda: x[1:])[1] == 0


def test_a_local_batched_product_moves_nothing(mesh):
    """See pytorch#167106."""
    x = sk.ones((12, 12, 5), placements=(Shard(0), Shard(1)))
    w = sk.ones((5, 1), placements=(Replicate(), Replicate()))
    assert moved_by(mesh, lambda: x @ w)[1] == 0


def test_a_reshard_does_not_replicate():
    """See jax#21562."""
    with sk.Mesh((4, 2), dry_run=True, sandbox=False) as mesh:
        x = sk.ones((1024,) * 3, placements=(Shard(2), Shard(0)))
        mesh.wait()
        y = x.redistribute((Shard(1), Shard(1)))
        assert y.nbytes / 8 < mesh.stats().peak_bytes <= 2.1 * x.nbytes / 8


def test_an_uneven_gather(mesh):
    """See pytorch#115310."""
    data = np.arange(5)
    for placements in itertools.product([Shard(0), Replicate()], repeat=2):
        whole = sk.asarray(data, placements=placements).redistribute([Replicate()] * 2)
        assert all(np.array_equal(shard, data) for shard in shards_of(whole).values())


def test_ragged_shards(four):
    """See pytorch#144109."""
    x = place(four, np.arange(8)[None], Layout(four.shape, [Dim.cut([1], (0, 1, 6, 6, 8))]))
    assert_matches([x, x[5], x + sk.arange(8)], [np.arange(8), 5, 2 * np.arange(8)])


def test_shifted_slices_move_one_row_a_boundary(four):
    """See heat#880."""
    data = np.arange(400.0).reshape(40, 10)
    a, b = by(0, data), by(0, data)
    result, moved = moved_by(four, lambda: a[:-1] + b[1:])
    assert_matches(result, data[:-1] + data[1:])
    assert moved <= 3 * data[0].nbytes
