"""Memory limits speed, and not what can run."""

import contextlib
import itertools
import logging
import os
import resource
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.layout.tiles import tiles
from skerry.plan.steps import Task
from skerry.system import linux
from skerry.system.watchdog import comes_true
from skerry.units import GiB, MiB
from skerry.worker.spill import Spill
from tests.support.probes import probes_in

DAYS = np.arange(730) % 365
ANALYSES = {
    "cumsum": lambda x: sk.cumsum(x, axis=0),
    "argmax": lambda x: sk.argmax(x, axis=0),
    "quantile": lambda x: sk.quantile(x, [0.1, 0.9], axis=0),
    "sort": lambda x: sk.sort(x, axis=0),
    "sort of all": lambda x: sk.sort(sk.reshape(x, (-1,))),
    "fft": lambda x: sk.fft.rfft(x, axis=0),
    "roll": lambda x: sk.roll(x, 200, axis=0) - sk.roll(x, 3, axis=2),
    "rolling": lambda x: sk.lib.stride_tricks.sliding_window_view(x, 31, axis=0).mean(axis=-1),
    "coarsen": lambda x: sk.reshape(x, (730, 32, 4, 64, 4)).mean(axis=(2, 4)),
    "anomaly": lambda x: x - sk.reshape(x, (2, 365, 128, 256)).mean(axis=0)[DAYS],
    "product": lambda x: (flat := sk.reshape(x, (730, -1))) @ flat[:40].T,
    "polyfit": lambda x: sk.polyfit(np.arange(730.0), sk.reshape(x, (730, -1)), 1),
    "svd": lambda x: sk.linalg.svd(sk.reshape(x, (-1, 32)), full_matrices=False)[0],
    "rechunk": lambda x: x.redistribute((sk.Shard(1),)),
}
LIMIT = 730 * 128 * 256 * 4 // 2 // 10


@pytest.fixture(scope="module")
def maps(tmp_path_factory):
    path = tmp_path_factory.mktemp("spill") / "maps"
    data = np.random.default_rng(0).random((730, 128, 256), np.float32)
    zarr.create_array(path, data=data, chunks=(5, 128, 256), compressors=None)
    return path


@pytest.fixture(scope="module")
def pair():
    with sk.Mesh(2) as ample, sk.Mesh(2, memory_limit=LIMIT) as tight:
        yield ample, tight


def status(mesh, field):
    found = (Path(f"/proc/{worker.pid}/status").read_text().split() for worker in mesh.workers)
    return max(1024 * int(words[words.index(f"{field}:") + 1]) for words in found)


def spill_files(mesh, folder):
    links = (x for worker in mesh.workers for x in Path(f"/proc/{worker.pid}/fd").iterdir())
    return [x for x in links if os.readlink(x).startswith(str(folder))]


def noise(seed, rows=2048):
    """An array that cannot be made again."""
    return sk.asarray(np.random.default_rng(seed).random((rows, 1024)))


@pytest.mark.parametrize("name", ANALYSES)
def test_ten_times_the_memory_gives_the_same_bits(pair, maps, name):
    ample, tight = (ANALYSES[name](sk.open_zarr(maps, device=mesh)).to_numpy() for mesh in pair)
    assert ample.tobytes() == tight.tobytes()


@pytest.mark.measured
def test_real_memory_stays_within_the_limit():
    with sk.Mesh(2, memory_limit="16 MiB") as mesh:
        float(sk.sum(sk.arange(2.0**20) * 2))  # the compiler is not array memory
        before = status(mesh, "VmRSS")
        x = sk.arange(160.0)[:, None] + sk.arange(2.0**18)
        y = sk.sort(-x.redistribute((sk.Shard(0),)), axis=0).redistribute((sk.Shard(0),))
        assert float((y + x[::-1]).max()) == 0
        stats = mesh.stats()
        assert stats.bytes_spilled >= x.nbytes
        assert stats.peak_bytes <= 16 * MiB
        assert status(mesh, "VmHWM") - before <= (16 + 64) * MiB


def _stop_the_pager(worker, shards):
    Spill._page_out = lambda *_: None


@pytest.mark.measured
@pytest.mark.parametrize("columns", [1, 16])
def test_a_sort_keeps_to_the_limit_however_late_the_pager_is(columns):
    """On a busy machine that thread may not run during one long call of NumPy's."""
    rng = np.random.default_rng(4)
    data = rng.standard_normal((68 * 2**18 // columns, columns))
    for common in (0.0, -0.0, np.nan, 1.5):
        data[rng.random(data.shape) < 0.1] = common
    with sk.Mesh(2, memory_limit="4 MiB") as mesh:
        mesh._program.tell(Task(_stop_the_pager))
        before = status(mesh, "VmRSS")
        got = sk.sort(sk.asarray(data), axis=0).to_numpy()
        assert status(mesh, "VmHWM") - before <= (4 + 64) * MiB
    want = np.sort(data, axis=0, stable=True)
    np.testing.assert_array_equal(got, want)
    assert (np.signbit(got[got == 0]) == np.signbit(want[want == 0])).all()


def test_stored_arrays_make_way_and_the_first_spill_is_logged(tmp_path, caplog):
    with sk.Mesh(2, memory_limit="20 MiB", spill=tmp_path) as mesh:
        arrays = [noise(seed) for seed in range(4)]
        stats = mesh.stats()
        assert stats.held_bytes <= 20 * MiB
        assert stats.bytes_spilled == 2 * arrays[0].nbytes
        assert [x.stat().st_mode & 0o77 for x in spill_files(mesh, tmp_path)] == [0] * 4
        assert not list(tmp_path.iterdir())  # so that no crash can leave anything behind
        for seed, x in enumerate(arrays):
            assert (x.to_numpy() == np.random.default_rng(seed).random(x.shape)).all()
        del arrays, x
        mesh.wait()
        assert not spill_files(mesh, tmp_path)
    (record,) = [x for x in caplog.records if x.levelno == logging.WARNING]
    assert "test_spill.py" in record.getMessage()


def test_a_dry_run_predicts_the_spill(maps):
    def spilled(**options):
        with sk.Mesh(2, memory_limit=LIMIT, **options) as mesh:
            kept = ANALYSES["rechunk"](sk.cumsum(sk.open_zarr(maps), axis=2))
            return mesh.stats().bytes_spilled / kept.nbytes

    assert spilled() == spilled(dry_run=True, sandbox=False) >= 1


def test_damage_never_becomes_a_value(tmp_path):
    with sk.Mesh(2, memory_limit="4 MiB", spill=tmp_path) as mesh:
        x = noise(0)
        mesh.wait()
        with spill_files(mesh, tmp_path)[-1].open("r+b") as file:
            file.seek(5 * MiB)
            file.write(b"rot")
        for read in (x.to_numpy, x.T.sum().item):
            with pytest.raises(sk.StoreError, match="fails its checksum"):
                read()
        assert float(noise(1).max()) < 1


def test_a_full_disk_costs_only_the_result(tmp_path):
    with sk.Mesh(2, memory_limit="4 MiB", spill=tmp_path) as mesh:
        x = noise(0)
        total = float(x.sum())
        pid, size = mesh.workers[1].pid, resource.RLIMIT_FSIZE
        before = resource.prlimit(pid, size)
        resource.prlimit(pid, size, (MiB, before[1]))
        with pytest.raises(sk.StoreError, match="could not be spilled"):
            x.redistribute((sk.Shard(1),)).to_numpy()
        assert float(x.sum()) == total
        resource.prlimit(pid, size, before)
        assert (x.redistribute((sk.Shard(1),)) == x).all()


def test_what_no_disk_can_hold_is_refused():
    with sk.Mesh(2, memory_limit="1 GiB") as mesh:
        x = sk.empty((2**23, 2**23), placements=(sk.Shard(0),))
        with pytest.raises(sk.PlanError, match="spill to a disk with more"):
            x.redistribute((sk.Shard(1),))
        assert mesh.stats().bytes_spilled == 0
    with (
        sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit=96 * GiB),
        pytest.raises(sk.PlanError),
    ):
        sk.ones((50, 50, 8640, 17280)).redistribute((sk.Replicate(),) * 2)


def test_a_lost_workers_spill_is_computed_again(maps):
    with sk.Mesh(2, memory_limit=LIMIT, on_failure="recover") as mesh:
        x = ANALYSES["rechunk"](sk.open_zarr(maps) + 1)
        before = x.to_numpy()
        os.kill(mesh.workers[1].pid, 9)
        assert (x.to_numpy() == before).all()
        assert mesh.recoveries == 1
        assert mesh.stats().held_bytes <= LIMIT


@pytest.mark.parametrize(
    "read",
    [
        lambda x: x[1500, 7],
        lambda x: x[:, 7] + 1,
        lambda x: x[::-1][500:600].sum(),
        lambda x: sk.roll(x, 1, axis=1)[1500].max(),
        lambda x: x.T.redistribute((sk.Shard(0),))[7],
        lambda x: sk.sort(x, axis=0),
        lambda x: x.__setitem__((0, 0), 1) or x[1500, 7],
    ],
)
def test_damage_is_seen_by_whatever_reads_it_however_lately_it_was_sound(tmp_path, read):
    with sk.Mesh(2, memory_limit="4 MiB", spill=tmp_path) as mesh:
        x = sk.asarray(np.random.default_rng(0).random((2048, 1024)), placements=(sk.Shard(0),))
        x.to_numpy()
        with spill_files(mesh, tmp_path)[-1].open("r+b") as file:
            file.seek(((1500 - 1024) * 1024 + 7) * 8)
            file.write(b"rot")
        assert 0 < float(x[1100, 7]) < 1  # a small read checks only the blocks that it needs
        with pytest.raises(sk.StoreError, match="fails its checksum"):
            read(x).to_numpy()


@pytest.mark.measured
def test_time_series_from_spilled_maps_keep_to_the_limit():
    """Each series touches every map."""
    data = np.random.default_rng(0).random((2000, 32, 1024), np.float32)
    with sk.Mesh(2, memory_limit="8 MiB") as mesh:
        x = sk.asarray(data, placements=(sk.Shard(1),))
        float(sk.sum(sk.arange(2.0**20) * 2))
        before = status(mesh, "VmRSS")
        assert (sk.argmax(x, axis=0).to_numpy() == data.argmax(axis=0)).all()
        assert (x[:, 5, 7].to_numpy() == data[:, 5, 7]).all()
        assert status(mesh, "VmHWM") - before <= (8 + 64) * MiB


def test_more_arrays_spill_than_files_can_be_open(tmp_path):
    with sk.Mesh(1, memory_limit="8 MiB", spill=tmp_path) as mesh:
        float(noise(0).sum())
        pid = mesh.workers[0].pid
        most = len(os.listdir(f"/proc/{pid}/fd")) + 12
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (most, most))
        arrays = [noise(seed, 256) for seed in range(30)]
        assert mesh.stats().held_bytes <= 8 * MiB
        for seed, x in enumerate(arrays):
            assert (x.to_numpy() == np.random.default_rng(seed).random(x.shape)).all()


@pytest.mark.measured
def test_calls_of_one_function_hold_one_copy_of_its_table():
    table = np.ones(MiB // 2)
    with sk.Mesh(1) as mesh:
        x = sk.zeros((10, 10))
        before = status(mesh, "VmRSS")
        for _ in range(40):
            x = sk.apply_gufunc(lambda row: row + table[0], "(i)->(i)", x, output_dtypes=float)
        assert float(x.mean()) == 40
        assert status(mesh, "VmHWM") - before <= 64 * MiB


def test_the_corner_of_a_halo_does_not_hold_all_of_a_file(tmp_path):
    data = np.random.default_rng(0).random((64, 1024, 1024), np.float32)
    zarr.create_array(tmp_path, data=data, chunks=(1, 512, 512), compressors=None)
    with sk.Mesh((2, 2), memory_limit="32 MiB") as mesh:
        x = sk.open_zarr(tmp_path, placements=(sk.Shard(1), sk.Shard(2)))
        for _ in range(2):
            x = x + sk.roll(x, 1, axis=1) + sk.roll(x, 1, axis=2)
            data = data + np.roll(data, 1, axis=1) + np.roll(data, 1, axis=2)
        assert (x.max(axis=(1, 2)).to_numpy() == data.max(axis=(1, 2))).all()
        assert mesh.stats().peak_bytes <= (32 + 24) * MiB


@pytest.mark.measured
@pytest.mark.parametrize("order", [1, -1])
def test_a_wide_halo_of_an_array_that_is_not_stored_is_computed_a_round_at_a_time(order):
    shape = 730, 200, 300
    with sk.Mesh(2, memory_limit="48 MiB", spill=False) as mesh:
        float(sk.sum(sk.arange(2.0**20) * 2))  # the compiler is not array memory
        before = status(mesh, "VmRSS")
        x = sk.random.default_rng(0).random(shape, dtype="f4")
        got = (np.roll(x[:, ::order], 150, 0)[:, :, ::order] * 2).max(1).to_numpy()
        assert status(mesh, "VmHWM") - before <= (48 + 12) * MiB
    with sk.Mesh(2):
        data = sk.random.default_rng(0).random(shape, dtype="f4").to_numpy()
    want = np.roll(data[:, ::order], 150, 0)[:, :, ::order] * 2
    np.testing.assert_array_equal(got, want.max(1))


@pytest.mark.parametrize("is_streamed", [False, True])
def test_damage_while_a_step_reads_never_becomes_a_value(tmp_path, is_streamed):
    tmp_path = probes_in(tmp_path)
    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        x = sk.cumsum(sk.ones((2**11, 2**10)), axis=1).persist()
        (path,) = map(str, spill_files(mesh, tmp_path))

        def damage_the_end(block):
            if block.size > 1:
                with open(path, "r+b") as file:
                    file.seek(-8, os.SEEK_END)
                    file.write(bytes(8))
            return block

        y = sk.apply_gufunc(damage_the_end, "()->()", x, output_dtypes=float)
        with pytest.raises(sk.StoreError, match="fails its checksum"):
            sk.to_zarr(y[...] + 1, tmp_path / "y") if is_streamed else float(y.sum())


@pytest.mark.parametrize("step", [lambda x: sk.sort(sk.sin(x) + 2, axis=1), sk.sin])
def test_damage_to_an_operand_that_a_stage_writes_over_never_becomes_a_value(tmp_path, step):
    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        x = sk.cumsum(sk.ones((2**13, 2**11)), axis=1).persist()
        (path,) = spill_files(mesh, tmp_path)
        with path.open("r+b", buffering=0) as file:
            first = file.read(8)
            x = step(x)
            done = threading.Event()

            def damage_the_end():
                while os.pread(file.fileno(), 8, 0) == first and not done.is_set():
                    pass
                os.pwrite(file.fileno(), np.float64("nan").tobytes(), x.nbytes - 8)

            (thread := threading.Thread(target=damage_the_end)).start()
            try:
                with contextlib.suppress(sk.StoreError):
                    x.persist()
                    done.set()
                    thread.join()
                    assert x.max().item() <= 3
            finally:
                done.set()
                thread.join()


@pytest.mark.parametrize("fuse", [True, False])
def test_long_scans_on_disk_raise_no_false_alarm(tmp_path, fuse):
    data = np.random.default_rng(0).integers(-9, 9, 3 * 2**21 + 6)
    with sk.Mesh(2, memory_limit="8 MiB", spill=tmp_path, fuse=fuse):
        for shape in (-1,), (2, -1), (-1, 3):
            ours, theirs = sk.asarray(data.reshape(shape)), data.reshape(shape)
            for axis in 0, -1:
                ours, theirs = (np.cumsum(np.cumsum(x + 1, axis), axis) % 7 for x in (ours, theirs))
                ours, theirs = ours.persist().cumsum(axis).persist(), theirs.cumsum(axis)
            assert np.array_equal(ours.to_numpy(), theirs)


def test_damage_ahead_of_a_scan_in_place_is_noticed(tmp_path):
    (disk := Spill()).open(str(tmp_path))
    line = np.ndarray(2**21, float, disk.allocate(2**24))
    disk.seal(line)
    with disk.shielding([line]):
        for box in tiles(line.shape):
            line[box] = 1
            os.pwrite(line.base.descriptor, np.float64(5).tobytes(), 2**23)
    assert "is damaged" in str(disk.error)


@pytest.mark.parametrize("dtype", ["f8", "f2", "c8", "i1"])
def test_nor_do_sorts(tmp_path, dtype):
    rng = np.random.default_rng(0)
    data = rng.integers(-99, 99, 2**23 // np.dtype(dtype).itemsize + 3).astype(dtype)
    if dtype != "i1":
        data[::5], data[1::7], data[2::11] = -0.0, np.nan, -np.nan
    with sk.Mesh(2, memory_limit="6 MiB", spill=tmp_path) as mesh:
        x = sk.asarray(data)
        assert np.array_equal(sk.sort(x).to_numpy(), np.sort(data, stable=True), equal_nan=True)
        assert np.array_equal(sk.argsort(x).to_numpy(), np.argsort(data, stable=True))
        assert np.isin(x, x).sum() == np.count_nonzero(data == data)
        assert mesh.stats().bytes_spilled


def test_nor_do_selections(tmp_path):
    rng = np.random.default_rng(0)
    data, rows = rng.random((2**11, 2**10)), rng.integers(0, 2**11, 3000)
    data[::3, ::5] = np.nan
    selections = [
        lambda x: x[x > 0.1],
        lambda x: x[rows],
        lambda x: x[:, rows % 1000],
        lambda x: x[rows % 7 * 9, ::2][x[0, rows % 1000] > 0.1],
        lambda x: np.repeat(x, rows[: 2**11] % 3, 0),
        lambda x: np.argwhere(x > 0.3),
    ]
    with sk.Mesh(2, memory_limit="8 MiB", spill=tmp_path):
        x = sk.asarray(data)
        for select in selections:
            assert np.array_equal(select(x).to_numpy(), select(data), equal_nan=True)


def test_nor_do_long_doubles_whose_padding_is_not_copied(tmp_path):
    data = np.random.default_rng(0).random(2**20).astype(np.longdouble)
    if np.finfo(data.dtype).nmant == 63:
        data.view(np.uint8).reshape(len(data), -1)[:, 10:] = 7
    with sk.Mesh(2, memory_limit="8 MiB", spill=tmp_path):
        x = sk.asarray(data)
        assert np.array_equal(sk.sort(x).to_numpy(), np.sort(data))
        assert np.array_equal(x[sk.arange(len(data))[::-1]].to_numpy(), data[::-1])


@pytest.mark.parametrize("dtype", ["f4", "c16", "i2"])
def test_nor_do_assignments(tmp_path, dtype):
    rng = np.random.default_rng(0)
    data = rng.integers(-9, 9, (2**11, 2**13 // np.dtype(dtype).itemsize)).astype(dtype)
    rows, table = rng.integers(0, 2**11, 3000), np.arange(2**20) / 2**17
    if dtype != "i2":
        data[::3, ::5], data[1::3, ::7] = np.nan, -0.0

    def changed(x):
        x[rows] = x[rows % 5] + 1
        x[:, rows[:99] % 500] = 3
        np.add.at(x, rows, 2)
        np.add.at(x, (rows, rows % 9), 1)
        x[x.real > 2] = -x[x.real > 2]
        return x

    with sk.Mesh(2, memory_limit="8 MiB", spill=tmp_path) as mesh:
        x, want = changed(sk.asarray(data)), changed(data.copy())
        assert np.array_equal(x.to_numpy(), want, equal_nan=True)
        found = np.searchsorted(sk.asarray(table), x.real).to_numpy()
        assert np.array_equal(found, np.searchsorted(table, want.real))
        assert mesh.stats().bytes_spilled


IN_PLACE = {
    "a stencil": lambda x: [np.sin(x + np.roll(x, 1, 0))],
    "a window": lambda x: [x.__setitem__(slice(1, -1), np.sin(x[2:] - x[:-2])) or x],
    "a stencil and its sum": lambda x: [y := np.sin(x + np.roll(x, 1, 0)), y.sum(0)],
    "a sine and its sum": lambda x: [y := np.sin(x), y.sum()],
}


@pytest.mark.parametrize("is_ahead", [False, True])
@pytest.mark.parametrize("step", IN_PLACE)
def test_damage_during_a_stencil_or_a_sum_in_place_is_noticed(tmp_path, step, is_ahead):
    """The worker is paused a quarter of the way through, and a number is changed far from there."""
    with sk.Mesh(1, memory_limit="16 MiB", spill=tmp_path) as mesh, ThreadPoolExecutor() as pool:
        x = (sk.arange(2.0**24).reshape(2**13, -1) + 2).persist()
        (path,), size, pid = spill_files(mesh, tmp_path), x.nbytes, mesh.workers[0].pid
        has_ended = threading.Event()

        def is_written(offset):
            return abs(np.frombuffer(os.pread(file.fileno(), 8, offset))[0]) <= 1

        def damage():
            while not is_written(size // 4):
                assert not has_ended.is_set() or is_written(size // 4), "it was not in place"
            os.kill(pid, signal.SIGSTOP)
            assert comes_true(lambda: linux.is_stopped(pid), 10)
            eighths = 7 if is_ahead and not is_written(size // 2) else 1
            os.pwrite(file.fileno(), np.float64(0.123).tobytes(), size // 8 * eighths)
            os.kill(pid, signal.SIGCONT)

        with path.open("r+b", buffering=0) as file, pytest.raises(sk.StoreError, match="damaged"):
            harm = pool.submit(damage)
            try:
                x, *_totals = IN_PLACE[step](x)
                x.persist()
            finally:
                has_ended.set()
                harm.result()
            x.max().item()


@pytest.mark.parametrize(
    ("shape", "dtype"),
    [((2**21 + 5,), "i8"), ((1201, 1753), "g"), ((3, 700_001), "f8"), ((67, 181, 173), "i8")],
)
def test_nor_do_stencils_and_totals_in_place(tmp_path, shape, dtype):
    data = np.random.default_rng(0).integers(-9, 9, shape).astype(dtype)
    with sk.Mesh(2, memory_limit="6 MiB", spill=tmp_path) as mesh:
        x = sk.asarray(data)
        for axis, shift in itertools.product(range(len(shape)), (1, -40)):
            x, data = (own + np.roll(own, shift, axis) for own in (x, data))
            totals = [x.sum(axis), x.max()]
            x.persist()
            assert np.array_equal(totals[0].to_numpy(), data.sum(axis))
            x[1:-1] = x[2:] - x[:-2]
            data[1:-1] = data[2:] - data[:-2]
            x.persist()
        assert np.array_equal(x.to_numpy(), data) and mesh.stats().bytes_spilled


@pytest.mark.parametrize("dtype", ["f8", "f4", "c16", "i8"])
def test_products_and_histograms_on_disk_have_the_bits_of_those_in_memory(tmp_path, dtype):
    rng = np.random.default_rng(0)
    a = (100 * rng.standard_normal((2501, 20 if dtype == "i8" else 301))).astype(dtype)
    samples = rng.random(10**6) ** 9  # Many fall in the same bin.

    def results():
        x, y = sk.asarray(a), sk.asarray(samples)
        yield (x @ x[:2203].T).to_numpy()
        yield sk.cov(x).to_numpy()
        yield sk.histogram(y, 2**21, (0, 1), weights=y * (dtype != "c16" or 1j))[0].to_numpy()

    with sk.Mesh(1):
        wanted = list(results())
    with sk.Mesh(1, memory_limit="16 MiB", spill=tmp_path) as mesh:
        for found, want in zip(results(), wanted, strict=True):
            assert np.array_equal(found, want)
        assert mesh.stats().bytes_spilled


def test_a_product_on_disk_loses_no_block_when_few_pages_may_be_mapped(tmp_path):
    """As when a user's library has taken most of the margin over the limit."""

    def crowd(*_):
        Spill._allowance = lambda *_: 8 * MiB

    a, b = np.ones((4000, 256), "f4"), np.ones((256, 2060), "f4")
    with sk.Mesh(1, memory_limit="16 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(crowd))
        assert ((sk.asarray(a) @ sk.asarray(b)).persist().to_numpy() == 256).all()


@pytest.mark.measured
@pytest.mark.parametrize(
    "work",
    [
        lambda x: sk.apply_gufunc(np.negative, "(n)->(n)", x, output_dtypes=float),
        lambda x: sk.apply_gufunc(np.negative, "(n)->(n)", x[:, :9], axis=0, output_dtypes=float),
    ],
    ids=["rows", "series"],
)
def test_the_limit_holds_on_an_older_kernel_with_a_late_pager(work):
    """Before Linux 6.7 a fault maps 64 KiB, however little of that is wanted."""

    def make_old(*_):
        linux._userfaultfd, Spill._page_out = lambda: -1, lambda *_: None

    with sk.Mesh(1, memory_limit="8 MiB") as mesh:
        mesh._program.tell(Task(make_old))
        x = sk.ones((1700, 100, 100)).persist()
        before = status(mesh, "VmRSS")
        assert float(work(x).persist().max()) == -1
        assert status(mesh, "VmHWM") - before <= (8 + 64) * MiB


@pytest.mark.measured
def test_a_histogram_keeps_to_the_limit_though_its_edges_are_on_disk():
    with sk.Mesh(1, memory_limit="16 MiB") as mesh:
        x = sk.random.default_rng(0).random(2**16).persist()
        assert sk.histogram(x, 2**21, (0, 1))[0].sum() == x.size
        before = status(mesh, "VmRSS")
        assert sk.histogram(x, 2**24, (0, 1))[0].persist().sum() == x.size
        assert status(mesh, "VmHWM") - before <= (16 + 64) * MiB


def test_spill_does_not_use_up_a_cap_on_data(tmp_path):
    """As `ulimit -d` sets. It has room for the function or for its result, but not for both."""

    def plus_one(x):
        def through_a_buffer(rows):
            return rows + np.ones(2 * MiB)[0]

        return sk.apply_gufunc(through_a_buffer, "(n)->(n)", x, output_dtypes=float).persist()

    with sk.Mesh(1, memory_limit="16 MiB", spill=tmp_path) as mesh:
        x = sk.ones((2**11, 2**13)).persist()
        assert plus_one(x).max() == 2
        cap = status(mesh, "VmData") + x.nbytes + 8 * MiB
        resource.prlimit(mesh.workers[0].pid, resource.RLIMIT_DATA, (cap, resource.RLIM_INFINITY))
        with pytest.raises(sk.StoreError, match="ulimit -d"):
            plus_one(x)
        assert x.max() == 1
        resource.prlimit(mesh.workers[0].pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
        assert plus_one(x).max() == 2


def test_a_write_that_cannot_be_checked_is_done_again_once_the_cap_is_raised():
    with sk.Mesh(2, memory_limit="4 MiB") as mesh:
        x = sk.asarray(data := np.arange(2.0**22))
        assert x.max() == data[-1]
        pid, cap = mesh.workers[1].pid, status(mesh, "VmData") + 32 * MiB
        resource.prlimit(pid, resource.RLIMIT_DATA, (cap, resource.RLIM_INFINITY))
        x[-5:] = data[-5:] = 0
        with pytest.raises(sk.StoreError, match="ulimit -d"):
            x.to_numpy()
        resource.prlimit(pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
        assert np.array_equal(x.to_numpy(), data)


def test_a_cap_that_is_there_from_the_start_refuses_a_write_on_its_line():
    script = """if True:
        import resource, pytest, skerry as sk
        resource.setrlimit(resource.RLIMIT_DATA, (2**30, resource.RLIM_INFINITY))
        with sk.Mesh(1, memory_limit="64 MiB") as mesh:
            x = sk.arange(2.0**24).persist()
            assert mesh.stats().bytes_spilled
            with pytest.raises(sk.PlanError, match="ulimit -d"):
                x[:] = sk.sort(sk.tile(x, 8))[::8]
            assert x.cumsum()[4] == 10
    """
    subprocess.run([sys.executable, "-c", script], check=True, timeout=120)


def test_a_cap_on_the_size_of_files_does_not_stop_a_write_in_place():
    with sk.Mesh(1, memory_limit="4 MiB") as mesh:
        x = sk.asarray(data := np.arange(2.0**21 + 5)).persist()
        resource.prlimit(mesh.workers[0].pid, resource.RLIMIT_FSIZE, (MiB, MiB))
        x[-9:] = data[-9:] = 0
        assert np.array_equal(x.to_numpy(), data)
