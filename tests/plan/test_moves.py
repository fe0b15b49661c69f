"""Moves that give up their source as they go: the memory that they take, and that no page of a
source goes before its last use. A page that has gone reads as zeros, and raises nothing."""

import contextlib
import gc
import itertools
import threading
import time
from concurrent.futures import CancelledError

import numpy as np
import pytest
import xarray as xr
import zarr
from footprint import Footprint, shard_bytes

import skerry as sk
from skerry.layout import Dim, Layout
from skerry.plan import rounds
from skerry.plan.exchange import Exchange, _held_before
from skerry.plan.policy import Policy
from skerry.plan.stages import CombiningExchange, Stage
from skerry.plan.steps import Task
from skerry.units import KiB, MiB
from skerry.worker import pieces
from tests.driver.passes.support import steps, watching
from tests.support.loops import threads

S0, S1 = sk.Shard(0), sk.Shard(1)

# Each takes a square matrix of side n, which 12 does not divide and 6 does.
MOVES = {
    "thick roll": lambda x, n: np.roll(x, n // 4, 0),
    "thick roll of a formula": lambda x, n: np.roll(x + 1, n // 8, 0) * 2,
    "flat roll": lambda x, n: np.roll(x, 12_345),
    "sort": lambda x, n: np.sort(x, 1),
    "reshape": lambda x, n: x.reshape(n // 6, 6, n),
    "reshape of a formula": lambda x, n: (x * 2).reshape(3, -1),
    "ravel of a transpose": lambda x, n: x.T.ravel(),
    "copy of a transpose": lambda x, n: x.T.copy(),
    "rot90": lambda x, n: np.rot90(x),
    "flip of a formula": lambda x, n: np.flip(x * 2, 1),
    "pad": lambda x, n: np.pad(x, 1),
    "delete": lambda x, n: np.delete(x, 5, 0),
    "concatenate": lambda x, n: np.concatenate([x, x[: n // 10] * 2]),
    "stack of halves": lambda x, n: np.stack([x[: n // 2], x[n // 2 :]], 1),
    "beside a roll": lambda x, n: x - np.roll(x, n // 4, 0),
}
MIRRORED = {
    "beside its transpose": lambda x, n: x - x.T,
    "its transpose first": lambda x, n: (x.T - x) / 2,
    "compared with its transpose": lambda x, n: np.maximum(x, x.T) + 1,
    "beside its flip": lambda x, n: x / x[::-1],
}
EVERY = MOVES | MIRRORED


def drawn(n):
    return np.random.default_rng(n).random((n, n)) + 1


@pytest.fixture(scope="module")
def large():
    return drawn(4506)


@pytest.mark.measured
@pytest.mark.parametrize("name", EVERY)
def test_a_source_that_is_dropped_is_released(roomy, large, name):
    n, move = len(large), EVERY[name]
    # The first run of a routine pages in its code.
    move(sk.asarray(drawn(606), placements=(S0, S1)), 606).persist()
    x = sk.asarray(large, placements=(S0, S1))
    source = shard_bytes(x)
    with Footprint(roomy) as footprint:
        x = move(x, n)
        x = x.persist()
    shards = (source + footprint.added) / max(source, shard_bytes(x))
    assert shards < (1.85 if name in MIRRORED else 1.5)
    assert np.array_equal(x.to_numpy(), move(large, n))


@pytest.mark.measured
def test_a_thick_roll_of_an_array_that_is_kept_adds_only_its_result(roomy, large):
    x = sk.asarray(large, placements=(S0, S1))
    with Footprint(roomy) as footprint:
        y = np.roll(x, len(large) // 4, 0).persist()
    assert footprint.added < 1.25 * shard_bytes(y)


@pytest.mark.parametrize(("shape", "count"), [((2,), 3), ((2, 3), 1)])
def test_every_element_outlives_the_release(meshes, monkeypatch, thorough, shape, count):
    """With small buffers and tiles, arrays of a few hundred pages go in many rounds."""
    mesh, rng = meshes(shape), np.random.default_rng(None if thorough else 0)
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=4 * KiB, tile=2048))
    options = [S0, S0, S1, S1, sk.Replicate()]
    with mesh.as_default(), threads(mesh, count):
        for name in [*EVERY] * (50 if thorough else 2):
            data = drawn(n := 12 * int(rng.integers(25, 70)) + 6)
            data = data.astype(rng.choice(["f4", "f8", "c16"]))
            x = sk.asarray(data, placements=[options[k] for k in rng.integers(5, size=len(shape))])
            kept, where = x if rng.random() < 0.25 else None, (name, x.placements, n)
            x = EVERY[name](x, n)
            assert np.array_equal(x.persist().to_numpy(), EVERY[name](data, n)), where
            assert kept is None or np.array_equal(kept.to_numpy(), data), where


@pytest.mark.parametrize("name", ["beside its transpose", "copy of a transpose", "beside its flip"])
def test_nans_keep_the_bits_that_they_have_if_the_source_is_kept_and_nothing_is_fused(name):
    data, results = drawn(1506), []
    data.view("u8")[::3, ::5] = 0xFFF8_0000_0000_0123
    data[1::3, ::7] = np.inf
    for fuse in (True, False):
        with sk.Mesh(2, fuse=fuse):
            x = sk.asarray(data, placements=[S0])
            x = EVERY[name](x, len(data))
            results.append(x.persist().to_numpy().tobytes())
    assert results[0] == results[1]


@pytest.mark.parametrize("name", ["beside its transpose", "pad", "copy of a transpose"])
def test_a_cancellation_in_the_middle_of_a_release_loses_nothing(name):
    data = drawn(2406)
    with sk.Mesh(2) as mesh:
        for delay in (0, 0.005, 0.015, 0.04):
            x = sk.asarray(data, placements=[S0])
            mesh.wait()
            x = EVERY[name](x, len(data))
            (canceller := threading.Thread(target=cancel_after, args=(mesh, delay))).start()
            with contextlib.suppress(CancelledError):
                x.persist()
            canceller.join()
            assert np.array_equal(x.to_numpy(), EVERY[name](data, len(data)))


def test_an_error_in_the_middle_of_a_release_spoils_only_its_own_result():
    data = np.random.default_rng(0).integers(1, 9, (2406, 2406))
    data[600, 7] = -1
    with sk.Mesh(2) as mesh:
        x = sk.asarray(data, placements=[S0])
        with watching(mesh) as seen, mesh._program.lock:
            x = np.pad(x, 1)
            spoilt, x = 2**x, x + 1
            mesh.wait()
        assert any(x.released and len(x.results) == 2 for y in seen for x in steps(y, Stage))
        with pytest.raises(ValueError, match="negative integer powers"):
            spoilt.to_numpy()
        assert np.array_equal(x.to_numpy(), np.pad(data, 1) + 1)


def cancel_after(mesh, seconds):
    time.sleep(seconds)
    mesh.cancel()


def to_zarr(x, path):
    sk.to_zarr(x, path, chunks=(len(x), 20) if x.ndim == 2 else (100_000,), compressors=None)
    return zarr.open_array(path)


def to_netcdf(x, path):
    xr.Dataset({"x": (("a", "b"), x)}).to_netcdf(path, engine="netcdf4")
    with xr.open_dataset(path, engine="netcdf4") as dataset:
        return dataset.x.values


WRITES = {
    "series": lambda x, path: to_zarr(x, path),
    "flattened": lambda x, path: to_zarr(x.ravel(), path),
    "netcdf": lambda x, path: to_netcdf(x, path),
    "read flattened": lambda x, path: x.ravel().to_numpy(),
}


@pytest.mark.measured
@pytest.mark.parametrize("name", WRITES)
def test_a_write_or_a_read_makes_no_second_copy(roomy, large, tmp_path, name):
    WRITES[name](sk.asarray(drawn(606), placements=(S1, S1)), tmp_path / "first")
    x = sk.asarray(large, placements=(S0, S1) if name == "series" else (S1, S1))
    with Footprint(roomy) as footprint:
        written = WRITES[name](x, tmp_path / "second")
    # A writer has up to 8 blocks of 4 MiB on their way to the disk, if there is room.
    assert footprint.added < shard_bytes(x) / 4 + 24 * MiB
    assert np.array_equal(written[...].ravel(), large.ravel())


def test_slabs_fill_just_the_region_that_is_written(meshes, monkeypatch, tmp_path):
    mesh, rng = meshes((2, 3)), np.random.default_rng(0)
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=KiB))
    with mesh.as_default():
        for turn in range(12):
            whole, path = np.zeros((300, 400)), tmp_path / str(turn)
            grain = tuple(rng.choice([7, 31, 120, 300], 2).tolist())
            xr.Dataset({"x": (("a", "b"), whole)}).to_zarr(
                path, encoding={"x": {"chunks": grain}}, consolidated=False
            )
            key = tuple(slice(*rng.integers([0, 200], [90, 300]).tolist()) for _ in "ab")
            whole[key] = rng.random(whole[key].shape)
            x = sk.asarray(
                whole[key], placements=[sk.Shard(int(d)) for d in rng.integers(2, size=2)]
            )
            xr.Dataset({"x": (("a", "b"), x)}).to_zarr(
                path, region=dict(zip("ab", key)), safe_chunks=False, consolidated=False
            )
            assert np.array_equal(zarr.open_array(path / "x")[...], whole)


def test_a_line_that_was_flattened_from_many_parts_is_written_in_slabs(
    meshes, monkeypatch, tmp_path
):
    with sk.Mesh((8, 16), dry_run=True, sandbox=False, past_writes=True) as mesh:
        x = sk.random.default_rng(0).random((16_384, 32_768), placements=[S0, S1]).persist()
        sk.to_zarr(x.ravel(), tmp_path / "planned", chunks=(100_000,))
        assert mesh.stats().peak_bytes < 1.6 * shard_bytes(x)
    mesh, data = meshes((2, 3)), drawn(1501)
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=16 * KiB))
    with mesh.as_default():
        x = sk.asarray(data, placements=[S0, S1])
        assert np.array_equal(to_zarr(x.ravel(), tmp_path / "out")[...], data.ravel())


@pytest.mark.parametrize("placements", [(S0, S1), (S1, S1), (S1, S0), (sk.Shard(2), S1)], ids=str)
def test_what_a_slab_takes_of_each_flattened_part_is_counted_exactly(placements):
    mesh, rng = (2, 3), np.random.default_rng(0)
    for _ in range(30):
        layout = Layout.of(mesh, rng.integers(1, 9, 3).tolist(), placements)
        line = Dim(factor for dim in layout.dims for factor in dim.factors)
        ends = np.arange(line.size + 1)
        held = [np.asarray(line.positions(part, slice(None))) for part in range(line.parts)]
        assert _held_before(line, ends).tolist() == [x.searchsorted(ends).tolist() for x in held]


def test_the_pieces_of_a_crowded_exchange_are_not_kept(monkeypatch):
    def count(worker, shards):
        worker.reply = sum(type(x) is pieces.Incoming for x in gc.get_objects())

    monkeypatch.setattr(rounds, "FEW_PEERS", 1)
    with sk.Mesh(4) as mesh:
        x = sk.asarray(data := drawn(1511), placements=[S0]).persist()
        before = mesh._program.ask(Task(count, replies=True))
        x = x.redistribute([S1]).persist()
        assert mesh._program.ask(Task(count, replies=True)) == before
        assert np.array_equal(x.to_numpy(), data)


def test_a_function_runs_once_however_many_slabs_are_written(meshes, monkeypatch, tmp_path):
    def stamped(rows):
        return np.full_like(rows, time.perf_counter_ns() % 10**9)

    mesh = meshes((2,))
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=KiB))
    with mesh.as_default():
        x = sk.zeros((200, 400), placements=[S0])
        y = sk.apply_gufunc(stamped, "(i)->(i)", x, output_dtypes=float)
        assert np.array_equal(to_zarr(y, tmp_path / "out")[...], y.to_numpy())


@pytest.mark.parametrize("shape", [(16, 32), (512,)], ids=str)
@pytest.mark.parametrize("side", [512 * 24, 512 * 45, 512 * 200])
def test_each_of_hundreds_of_workers_receives_just_what_it_lacks_from_a_few_at_a_time(shape, side):
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh:
        x = sk.random.default_rng(0).random((side, side), placements=[S0] * len(shape)).persist()
        with watching(mesh) as seen:
            x = x.redistribute([S1] * len(shape)).persist()
        assert mesh.stats().bytes_moved / x.nbytes == 511 / 512
    (step,) = {step for schedule in seen for step in steps(schedule, Exchange)}
    assert step.rounds.phases >= 8 and step.scratch <= shard_bytes(x) / 16


@pytest.mark.parametrize("shape", [(16, 32), (512,)], ids=str)
def test_shards_that_are_small_enough_to_forward_cross_once_on_each_of_two_axes(shape):
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh:
        x = sk.random.default_rng(0).random((8192, 8192), placements=[S0] * len(shape)).persist()
        x = x.redistribute([S1] * len(shape)).persist()
        assert mesh.stats().bytes_moved / x.nbytes == 15 / 16 + 31 / 32


@pytest.mark.parametrize("shape", [(7, 100_001, 7), (21, 30, 401, 21)], ids=str)
def test_a_transpose_round_its_middle_is_right(meshes, shape):
    """Its rounds follow the middle dimensions, since its rows are short."""
    data = np.random.default_rng(0).random(shape)
    for placements in [sk.Shard(0), sk.Shard(0)], [sk.Shard(len(shape) - 1), sk.Shard(1)]:
        x = sk.asarray(data, device=meshes((2, 2)), placements=placements)
        x = x - x.swapaxes(0, -1)
        assert np.array_equal(x.persist().to_numpy(), data - data.swapaxes(0, -1))


@pytest.mark.parametrize(
    "shape", [(101, 101), (61, 5, 61), (41, 2, 2, 41), (2, 60, 60, 2)], ids=str
)
@pytest.mark.parametrize("ways", [(2, 3), (2,)], ids=str)
def test_a_transpose_of_short_rows_is_combined_in_place(meshes, monkeypatch, shape, ways):
    mesh = meshes(ways)
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=KiB, tile=256))
    data = np.random.default_rng(5).random(shape)
    x = sk.asarray(data, device=mesh, placements=[S0] * len(ways)).persist()
    with watching(mesh) as seen:
        y = (x - x.T).persist()
        x = x / x.T
        assert np.array_equal(x.to_numpy(), data / data.T)
    assert np.array_equal(y.to_numpy(), data - data.T)
    assert {step.swaps for found in seen for step in steps(found, CombiningExchange)} == {True}


@pytest.mark.parametrize("shape", [(301, 301), (161, 5, 161), (5, 61, 61, 5)], ids=str)
def test_a_transpose_is_combined_in_place_however_it_is_split(meshes, monkeypatch, shape):
    mesh, data = meshes((2, 3)), np.random.default_rng(6).integers(1, 10**6, shape)
    monkeypatch.setattr(mesh._program, "policy", Policy(shard_above=0, floor=KiB, tile=256))
    options, last = [*map(sk.Shard, range(len(shape))), sk.Replicate()], sk.Shard(len(shape) - 1)
    for placements in itertools.product(options, repeat=2):
        for combine in (lambda x: x - x.T, lambda x: x.T / x):
            x = sk.asarray(data, device=mesh, placements=placements).persist()
            with watching(mesh) as seen, mesh._program.lock:
                x = combine(x)
                assert np.array_equal(x.to_numpy(), combine(data)), placements
            swaps = [step.swaps for found in seen for step in steps(found, CombiningExchange)]
            assert swaps == [True] or placements != (S0, last)
