"""A selection reaches its file through every kind of step, and changes no bit."""

import random
from unittest import mock

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.api.functions.reducing import reduce_by_group, sum_and_count_by_group
from skerry.plan.policy import Policy
from tests.driver.passes.support import archive

DATA = np.random.default_rng(0).random((61, 14, 24)).astype("f4")


def windows(x, length, axis):
    return np.lib.stride_tricks.sliding_window_view(x, length, axis=axis)


def assigned(x, draw):
    y = x * 1
    y[draw.choice([np.s_[2:9], np.s_[::3], np.s_[:, 1::2], np.s_[..., -1:]])] *= 3
    return y


def with_a_corner_cleared(x):
    x[0, :3, :3] = 0
    return x - x.mean(1, keepdims=True)


def grouped(x, draw, axis):
    codes = np.sort([draw.randrange(7) for _ in range(x.shape[axis])])
    codes = codes if draw.random() < 0.7 else np.array(draw.sample(list(codes), len(codes)))
    if draw.random() < 0.5:
        return sum_and_count_by_group(x, codes, 7, axis)[draw.randrange(2)] * 1.0
    return reduce_by_group(draw.choice(["sum", "max"]), x, codes, 7, axis).clip(0, None)


def step(x, draw):
    axis = draw.randrange(x.ndim)
    n, at = x.shape[axis], (slice(None),) * axis
    weights = np.cos(np.arange(n * 2.0)).reshape(n, 2)
    return draw.choice(
        [
            lambda: np.sqrt(abs(x)) + 1,
            lambda: x - x.mean(axis, keepdims=True),
            lambda: x.sum(axis) if x.ndim > 1 else x,
            lambda: np.roll(x, draw.randint(-3, n), axis) - x,
            lambda: np.diff(x, axis=axis) if n > 2 else x,
            lambda: np.cumsum(x, axis),
            lambda: np.flip(x, axis) * 2,
            lambda: np.concatenate([x[(*at, slice(-1, None))] * 2, x, x + 1], axis),
            lambda: np.pad(x, 2, draw.choice(["edge", "wrap", "constant"])),
            lambda: windows(x, min(n, 4), axis).mean(-1),
            lambda: windows(x, min(n, 3), axis)[..., ::-1].std(-1),
            lambda: np.moveaxis(x, axis, 0) + 0,
            lambda: x.reshape(x.shape[0], -1),
            lambda: x.reshape(-1, x.shape[-1]),
            lambda: (
                x[(*at, slice(n - n % 2))]
                .reshape(*x.shape[:axis], -1, 2 - (n < 2), *x.shape[axis + 1 :])
                .max(axis + 1)
                if n > 1
                else x
            ),
            lambda: np.take(x, [draw.randrange(n) for _ in range(draw.choice([1, 3, 20]))], axis),
            lambda: np.sort(x, axis),
            lambda: np.moveaxis(np.tensordot(x, weights, ([axis], [0])), -1, axis),
            lambda: x.redistribute([sk.Shard(draw.randrange(x.ndim)) for _ in x.placements]),
            lambda: x[None][:, None].sum(0)[0],
            lambda: assigned(x, draw) if x.ndim > 1 else x,
            lambda: grouped(x, draw, axis),
        ]
    )()


def selection(shape, draw):
    def side(n):
        start = draw.randrange(n)
        thin = slice(start, start + draw.randint(1, 4))
        return draw.choice([slice(None), start, start, thin, thin, slice(start, None, -5), -1])

    return tuple(map(side, shape))


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("selections")
    for k, chunks in enumerate([(5, 14, 24), (61, 4, 5), (9, 5, 24)]):
        zarr.create_array(folder / str(k), data=DATA, chunks=chunks, compressors=None)
    return folder


@pytest.mark.parametrize("shape", [(2, 3), (3,)])
@pytest.mark.parametrize("first", range(0, 120, 30))
def test_a_selection_has_the_bits_of_the_whole(meshes, files, thorough, shape, first):
    mesh = meshes(shape)
    for seed in range(first * 50, (first + 30) * 50) if thorough else range(first, first + 30):

        def program(seed=seed):
            draw = random.Random(seed)
            x = sk.open_zarr(files / str(seed % 3), device=mesh)
            for _ in range(draw.randint(1, 5)):
                x = step(x, draw) if x.size < 10**5 else x
            return x, [selection(x.shape, draw) for _ in range(2)]

        policy = Policy(shard_above=0, tile=[64, 500, 2**15][seed % 7 % 3])
        with mock.patch.object(mesh._program, "policy", policy), mesh.as_default():
            whole = program()[0].to_numpy()
            x, keys = program()
            parts = [x[key] for key in keys[: 1 + seed % 2]]
            del x
            mesh._program.compute([part._get() for part in parts])
            for key, part in zip(keys, parts):
                assert part.to_numpy().tobytes() == whole[key].tobytes(), (seed, key)


@pytest.mark.parametrize("key", [[0, -1], [-1, 0], np.s_[::4], [0, 1, -1]], ids=str)
def test_both_ends_of_what_one_worker_holds_keep_their_order(meshes, tmp_path, key):
    """A tree gathers the offsets, as it does along a mesh axis of over 64 workers."""
    mesh, rng = meshes((3,)), np.random.default_rng(0)
    daily, field = (rng.integers(0, 99, shape).astype(float) for shape in [(90, 4), (5, 90)])
    zarr.create_array(tmp_path / "daily", data=daily, chunks=(10, 4))
    zarr.create_array(tmp_path / "field", data=field, chunks=(5, 10))

    def ends(daily, field):
        y = field - (2 * daily)[:5].sum(axis=1, keepdims=True)
        return y[-1] - y[0], y[key]

    policy = Policy(shard_above=0, tile=64, long_axis=1)
    with mock.patch.object(mesh._program, "policy", policy), mesh.as_default():
        for k, wanted in enumerate(ends(daily, field)):
            found = ends(sk.open_zarr(tmp_path / "daily"), sk.open_zarr(tmp_path / "field"))[k]
            np.testing.assert_array_equal(found.to_numpy(), wanted)


@pytest.mark.parametrize(
    "analysis",
    [
        lambda x: windows(x, 31, 0).mean(-1)[400],
        lambda x: np.diff(x, axis=0)[400],
        lambda x: np.median(x, axis=0)[5, 5],
        lambda x: np.cumsum(x, 0)[:, 5, 5],
        lambda x: np.fft.rfft(x, axis=2)[400],
        lambda x: np.tensordot(x, np.ones(3600), ([1], [0]))[400],
        lambda x: np.concatenate([x[..., 3600:], x[..., :3600] * 2], 2)[400],
        lambda x: reduce_by_group("sum", x, np.arange(30_000) // 30, 1000, 0)[13],
        lambda x: np.tanh(x)[400],
        lambda x: sum_and_count_by_group(x[:, :9, :9], np.arange(30_000) // 30, 1000, 0)[0][13],
        lambda x: with_a_corner_cleared(x * 2)[400],
    ],
)
def test_a_selection_of_three_terabytes_decodes_little(tmp_path, analysis):
    with sk.Mesh((2, 2), dry_run=True, sandbox=False, memory_limit="4 GiB", spill=False) as mesh:
        x = archive(tmp_path, (30_000, 3600, 7200), (10, 100, 200))
        mesh._program.compute([analysis(x)._value])
        assert mesh.stats().bytes_read < x.nbytes / 500


@pytest.mark.parametrize("limit", [None, "1 MiB"])
def test_a_function_that_does_not_repeat_itself_never_gives_one_array_two_values(tmp_path, limit):
    def noisy(line):
        return line + np.random.default_rng().random(len(line))

    data = np.zeros((600, 1000))
    data[:40] = data[300:340] = np.nan  # the noise does not show in each worker's first tile
    zarr.create_array(tmp_path / "x", data=data, chunks=(10, 1000))
    with sk.Mesh(2, memory_limit=limit):
        y = sk.apply_gufunc(noisy, "(i)->(i)", sk.open_zarr(tmp_path / "x"), vectorize=True)
        with pytest.raises(RuntimeError, match="two different results"):
            [(y.sum(axis=1) if limit else y[50]).to_numpy() for _ in range(2)]
        y = sk.apply_gufunc(noisy, "(i)->(i)", sk.open_zarr(tmp_path / "x"), vectorize=True)
        y.persist()
        np.testing.assert_array_equal(y[50].to_numpy(), y.to_numpy()[50])


@pytest.mark.parametrize(
    "reads",
    [
        lambda y: [y.sum().to_numpy(), y.sum().to_numpy()],
        lambda y: (y - y.mean(0)).max().to_numpy(),
    ],
)
def test_a_function_that_is_seldom_random_is_refused_when_it_runs_again(tmp_path, reads):
    def filled(line):
        return np.where(np.isnan(line), np.random.default_rng().random(len(line)), line)

    data = np.random.default_rng(0).random((4000, 1000))
    data[1500, 3] = np.nan
    zarr.create_array(tmp_path / "x", data=data, chunks=(100, 1000))
    with sk.Mesh(2, memory_limit="8 MiB"):
        y = sk.apply_gufunc(filled, "(i)->(i)", sk.open_zarr(tmp_path / "x"), vectorize=True)
        with pytest.raises(RuntimeError, match="two different results"):
            reads(y)


@pytest.mark.parametrize("fuse", [True, False])
def test_a_slice_steps_round_a_damaged_chunk(tmp_path, fuse):
    data = np.random.default_rng(0).random((2000, 200))
    zarr.create_array(tmp_path / "maps", data=data, chunks=(50, 200))
    (tmp_path / "maps/c/39/0").write_bytes(b"damaged")
    with sk.Mesh(2, fuse=fuse):
        np.testing.assert_array_equal(
            sk.open_zarr(tmp_path / "maps")[:1950].to_numpy(), data[:1950]
        )
