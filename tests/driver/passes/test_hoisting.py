"""Reducing before moving: far fewer bytes, and the same bits whether or not the move was made."""

import gc
import math
import random
import warnings
from unittest import mock

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.driver import hooks
from skerry.plan.stages import Stage
from skerry.tools.checking.checker import TIGHT
from skerry.tools.checking.samples import scattered_array
from tests.driver.passes.support import steps, watching

BY_TIME = sk.Shard(0), sk.Shard(0)
MOVES = {
    "years": (lambda xp, x: x.reshape(2, 96, 4, 30), [1, (1, 2), (0, 1), (2, 3), None]),
    "months": (lambda xp, x: x.reshape(2, 2, 48, -1), [2, (1, 2), (2, 3)]),
    "coarsen": (lambda xp, x: x.reshape(4, 48, 4, 2, 15), [(1, 4), (1, 2, 4)]),
    "flip": (lambda xp, x: x[::-1], [0, 2, (0, 2), None]),
    "flips": (lambda xp, x: xp.flip(x, (0, 2)), [0, 1, (0, 2)]),
    "roll": (lambda xp, x: xp.roll(x, 83, 0), [0, (1, 2), None]),
    "flip and roll": (lambda xp, x: xp.roll(x[::-1], 14, 2), [1, 0, 2]),
    "concat": (lambda xp, x: xp.concatenate([x, x[:150] * 2, x[:0], x + 1]), [0, (0, 1), 2]),
}
REDUCTIONS = [
    lambda xp, y, axis: y.sum(axis),
    lambda xp, y, axis: y.mean(axis, keepdims=True),
    lambda xp, y, axis: y.max(axis),
    lambda xp, y, axis: y.std(axis),
    lambda xp, y, axis: _by_group(y, "mean"),
    lambda xp, y, axis: _by_group(y, "max"),
    lambda xp, y, axis: (y > 0.9).any(axis),
    lambda xp, y, axis: (1 + y / 4096).prod(axis),
    lambda xp, y, axis: xp.nanmean(xp.where(y > 0.9, np.nan, y), axis),
    lambda xp, y, axis: xp.where(y < 0.5, xp.zeros_like(y), y * y).sum(axis),
    lambda xp, y, axis: (y * np.arange(1.0, 1 + y.shape[-1])).sum(axis),
    lambda xp, y, axis: (y * np.arange(1.0, 1 + len(y)).reshape(-1, *[1] * (y.ndim - 1))).sum(axis),
]


def _by_group(y, name):
    codes = xr.DataArray(np.arange(len(y)) // 23 % 5, dims="dim_0", name="code")
    return getattr(xr.DataArray(y).groupby(codes), name)().data


def _read(y, mesh):
    y.to_numpy()


def _print(y, mesh):
    str(y)


def _persist(y, mesh):
    y.persist()


def _end_a_batch(y, mesh):
    gc.collect()
    mesh.wait()


@pytest.fixture
def tight(mesh):
    with mock.patch.object(mesh._program, "policy", TIGHT._replace(tile=200)):
        yield mesh


def _moved_by(mesh, work):
    before = mesh.stats().bytes_moved
    result = work().to_numpy()
    return result, mesh.stats().bytes_moved - before


@pytest.mark.parametrize("name", MOVES)
def test_no_history_changes_a_bit_or_a_placement(meshes, thorough, name):
    (move, choices), rules = MOVES[name], set()
    draw, rng = random.Random(name), np.random.default_rng(0)
    for trial in range(300 if thorough else 5):
        mesh = meshes(draw.choice([(2, 3), (3,), (1, 4), (2, 2, 2)] if thorough else [(2, 3)]))
        data = rng.random((192, 4, 30)).astype(draw.choice(["f4", "f8"]))
        where = [draw.choice([*map(sk.Shard, (0, 0, 0, 1, 2)), sk.Replicate()]) for _ in mesh.shape]
        where = where if trial else [sk.Shard(0)] * len(where)
        axis, reduction = (
            draw.choice(choices) if trial else choices[0],
            draw.choice(REDUCTIONS[: 99 if trial else 4]),
        )
        policy = TIGHT._replace(tile=draw.choice([64, 700, 2**15]), long_axis=draw.choice([1, 64]))
        found, is_ragged = [], trial % 2
        with (
            mesh.as_default(),
            mock.patch.object(mesh._program, "policy", policy),
            hooks.setting(hooks.on_plan, lambda plan, _: rules.add(plan.name)),
            warnings.catch_warnings(action="ignore"),
        ):
            for between in (None, draw.choice([_read, _print, _persist]), _end_a_batch):
                x = sk.asarray(data, placements=where)
                if is_ragged:
                    x = scattered_array(np.random.default_rng(trial), mesh, data, where)
                y = move(sk, x)
                if between:
                    del x
                    between(y, mesh)
                result = reduction(sk, y, axis)
                found.append((result._spec, result.to_numpy().tobytes()))
            want = reduction(np, move(np, data.astype(float)), axis)
            np.testing.assert_allclose(result.to_numpy(), want, 2e4 * np.finfo(data.dtype).eps)
        assert len(set(found)) == 1, (trial, where, axis)
    assert "reduction at origin" in rules or name == "flip and roll"


def test_a_sum_of_a_persisted_move_does_not_move_it_back(tight):
    data = np.random.default_rng(0).random((600, 50))
    y = sk.concat([sk.asarray(data, placements=BY_TIME), sk.asarray(-data / 2, placements=BY_TIME)])
    y.persist()
    total, moved = _moved_by(tight, lambda: y.sum(0))
    np.testing.assert_allclose(total, data.sum(0) / 2)
    assert moved < data.nbytes / 10


@pytest.mark.parametrize("is_collected", [False, True])
def test_writes_between_the_calls_are_seen(tight, is_collected):
    data = np.random.default_rng(0).random((192, 30))

    def program(xp, x, collects):
        years, flipped, totals = x.reshape(2, 96, 30), x[::-1], []
        x[5] = 7
        totals += years.sum(1), flipped.sum(0)
        flipped = x[::-1]
        if collects:
            del x, years
            gc.collect()
        flipped *= 1.1
        totals.append(flipped.sum(0))
        rolled = xp.roll(flipped, 80, 0)
        flipped[:] = 0
        rolled[3] += 1
        return [*totals, rolled.sum(0)]

    ours, kept = (
        program(sk, sk.asarray(data, placements=BY_TIME), collects)
        for collects in (is_collected, False)
    )
    for got, same, want in zip(ours, kept, program(np, data.copy(), False), strict=True):
        np.testing.assert_allclose(got.to_numpy(), want)
        assert got.to_numpy().tobytes() == same.to_numpy().tobytes()


def test_an_origin_keeps_no_array_alive(dry):
    x = sk.random.default_rng(0).random((4096, 2048)).redistribute((sk.Shard(0),))
    y = sk.roll(x, 1500, 0)
    del x
    dry.wait()
    assert y._get().origin and len(dry._program.graph.stored) == 1


def _ocean(x):
    return xr.DataArray(x, dims=("time", "y", "x"))


def _named(x):
    years = x.reshape(-1, 365, *x.shape[1:])
    return years, years.mean(1).persist()


def by_season(x):
    seasons = xr.DataArray(np.arange(len(x)) % 365 // 92, dims="time", name="season")
    return x.groupby(seasons).mean().data


AT_SCALE = {
    "annual means": lambda x: x.reshape(40, 365, *x.shape[1:]).mean(1),
    "of a view that is kept": lambda x: _named(x)[1],
    "annual peaks": lambda x: np.nanmax(x.reshape(40, 365, -1), axis=1),
    "annual covariances": lambda x: (x.reshape(40, 365, -1) * (x + 1).reshape(40, 365, -1)).mean(1),
    "annual spread": lambda x: x.reshape(40, 365, *x.shape[1:]).std(1),
    "in singles": lambda x: np.nanstd(x.astype("f4").reshape(20, 730, *x.shape[1:]), axis=1),
    "a series by year": lambda x: x.reshape(40, 365, *x.shape[1:]).mean((2, 3)),
    "coarsen": lambda x: _ocean(x).coarsen(time=365).mean().data,
    "coarsen and sum": lambda x: _ocean(x).coarsen(time=360, boundary="trim").sum().data,
    "concat": lambda x: xr.concat([_ocean(x), _ocean(x[:9000])], "time").mean("time").data,
    "groups of a concat": lambda x: by_season(
        xr.concat([_ocean(x[9000:]), _ocean(x[:9000])], "time")
    ),
    "groups of a roll": lambda x: by_season(_ocean(np.roll(x, 5000, 0))),
    "weights on a flip": lambda x: (x[:, ::-1] * np.arange(1440.0)[:, None]).mean(0),
    "spread of a flip": lambda x: x[:, ::-1].std(0),
    "groups of a flip": lambda x: by_season(_ocean(x[:, ::-1])),
    "flip and roll": lambda x: np.roll(x[::-1, ::-1], 700, 1).sum(2),
}


@pytest.mark.parametrize("name", AT_SCALE)
def test_little_moves_and_nothing_is_stored(name):
    share = 14600 * 1440 * 2880 * 8 / 128
    with sk.Mesh((16, 8), dry_run=True, sandbox=False, memory_limit=int(1.3 * share)) as mesh:
        x = sk.empty((14600, 1440, 2880), placements=(sk.Shard(0), sk.Shard(1)))
        x[0, 0, 0] = 1
        before = mesh.stats().bytes_moved
        result = AT_SCALE[name](x).persist()
        stats = mesh.stats()
    assert result.size and not stats.bytes_spilled
    assert stats.bytes_moved - before < x.nbytes / 16


def test_segments_are_summed_in_larger_tiles_if_there_is_room():
    sizes = []
    for limit in ("200 MiB", "2 GiB"):
        with sk.Mesh(3, dry_run=True, sandbox=False, memory_limit=limit) as mesh:
            x = sk.random.default_rng(0).random((3650, 100, 110), placements=BY_TIME[:1]).persist()
            with watching(mesh) as seen:
                x.reshape(10, 365, 100, 110).mean(1).persist()
            first = next(stage for batch in seen for stage in steps(batch, Stage))
            sizes.append(math.prod(first.extents))
    assert sizes[1] >= 4 * sizes[0]
