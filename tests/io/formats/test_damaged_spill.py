"""Damage to spill, at any moment of the step that writes it, raises or changes nothing."""

import contextlib
import errno
import os
import resource
import weakref
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import skerry as sk
from skerry.api.grouping import reduce_groups
from skerry.ops import masks, quantiles, rows, sorting
from skerry.plan.steps import Task
from skerry.worker import evidence, memory, shields, spill
from skerry.worker.spill import Spill
from skerry.worker.stages import batches
from skerry.worker.stages.running import _Run
from skerry.worker.tree import Tree
from tests.io.formats.test_spill import status
from tests.support.stores import begun
from tests.support.workloads import noise, stop_the_pager

N = 2**21
MOMENTS = 6
windows = np.lib.stride_tricks.sliding_window_view


def assigned(x, _):
    (y := x.copy())[::3] = x[::-3]
    return y


WORK = {
    "groups": lambda x, _: reduce_groups(x, sk.arange(N) * 7919 % N, N, "sum"),
    "totals": lambda x, _: sk.broadcast_to(x, (3, N)).sum(0),
    "qr": lambda x, _: sk.linalg.qr(x.reshape(-1, 8))[0],
    "windows": lambda x, _: windows(x, 50_000).max(-1),
    "function": lambda x, _: sk.apply_gufunc(
        np.sort, "(n)->(n)", x.reshape(-1, 64), output_dtypes=float
    ),
    "overlap": lambda x, _: sk.map_overlap(np.negative, x, depth=2, dtype=float),
    "scan": lambda x, _: sk.cumsum(sk.cumsum(x)),
    "short rows": lambda x, _: x.reshape(-1, 8).redistribute([sk.Shard(1)]).T.copy(),
    "transpose": lambda x, _: (y := x.reshape(128, 128, 128)) + y.T,
    "assignment": assigned,
    "mask": lambda x, _: x[x > 0.1],
    "gather": lambda x, _: x[sk.arange(N) * 7919 % N],
    "product": lambda *_: sk.ones((2**11, 256)).persist() @ sk.ones((256, 2**10)).persist(),
    "one scan": lambda x, _: sk.cumsum(x),
    "reordering": lambda x, _: x.reshape(-1, 512)[np.arange(N // 512) * 7 % (N // 512)],
    "diagonal": lambda x, _: np.diagonal(x.reshape(-1, 2, 2), axis1=1, axis2=2).copy(),
    "unique": lambda x, _: sk.unique(x),
    "generated": lambda *_: noise(N),
    "zarr": lambda _, folder: sk.open_zarr(folder / "x.zarr"),
    "load": lambda *_: sk.load("x"),
}


def damage_at(mesh, folder, moment):
    """At that one of the first worker's pauses between pieces of work, a bit changes in every
    256 KiB of each spill file that is newer than this call. Gives the pauses since the last."""

    def arm(worker, _):
        def files():
            for path in Path("/proc/self/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(path).startswith(folder):
                        yield int(path.name)

        def damaging(self, is_running=False):
            Spill.pauses += 1
            for file in files() if Spill.pauses == moment and not worker.rank else ():
                status = os.fstat(file)
                for place in range(5, status.st_size * (status.st_ino not in old), 2**18):
                    os.pwrite(file, bytes([os.pread(file, 1, place)[0] ^ 16]), place)
            Spill.sound_trim(self, is_running)

        old, worker.reply = {os.fstat(x).st_ino for x in files()}, getattr(Spill, "pauses", 0)
        Spill.sound_trim = getattr(Spill, "sound_trim", Spill.trim)
        Spill.trim, Spill.pauses = damaging, 0
        return []

    return mesh._program.ask(Task(arm, replies=True))[0]


@pytest.fixture(scope="module")
def crowded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("damage")
    options = {"spill": folder / "spill", "store": begun(f"file://{folder}/store")}
    with sk.Mesh(2, memory_limit="4 MiB", **options) as mesh:
        stop_the_pager(mesh)
        sk.to_zarr(x := noise(N, seed=1).persist(), folder / "x.zarr", chunks=(2**15,))
        sk.to_zarr(x, folder / "large.zarr", chunks=(2**19,))
        sk.save(x, "x")
        yield mesh, x, folder


@pytest.mark.parametrize("name", WORK)
def test_damage_at_any_moment_never_becomes_a_value(crowded, name):
    assert_noticed(*crowded, name)


@pytest.mark.parametrize("name", ["one scan", "reordering", "product"])
def test_nor_once_half_of_the_descriptors_are_taken(tmp_path, name):
    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path / "spill") as mesh:
        take_half_of_the_descriptors(mesh)
        assert_noticed(mesh, x := noise(N, seed=1).persist(), tmp_path, name)
        _result, held = WORK[name](x, tmp_path).persist(), []
        for path in Path(f"/proc/{mesh.workers[0].pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                held += [path.stat().st_ino] * os.readlink(path).startswith(str(tmp_path))
        assert len(held) == len(set(held)), "the worker has kept a descriptor of its own"


def test_an_array_that_kept_no_descriptor_needs_no_more_disk_to_be_shielded(tmp_path, monkeypatch):
    """It moves to a new file a piece at a time. If the disk fills, the step is refused."""

    def fallocate(descriptor, start, length, sound=os.posix_fallocate):
        assert os.fstat(old).st_blocks * 512 + start <= line.nbytes + 2**20
        if start >= line.nbytes // 2:
            raise OSError(errno.ENOSPC, "No space left on device")
        sound(descriptor, start, length)

    (disk := Spill()).open(str(tmp_path))
    disk._others = 1  # so that it starts no pager in this process
    line = np.ndarray(N, int, file := disk.allocate(8 * N))
    disk.write(line, np.arange(N))
    old, file.descriptor = file.descriptor, -1
    monkeypatch.setattr(os, "posix_fallocate", fallocate)
    with disk.shielding([line]):
        line += 1
    assert os.fstat(old).st_blocks * 512 < line.nbytes
    assert "could not be checked" in str(disk.error)
    assert np.array_equal(line, np.arange(N) + 1)


def hide_the_page_table(*_):
    shields._page_table = lambda _: -1


def never_overcommit(*_):
    """Or so it seems to the worker, on a machine that has plenty of memory to commit."""
    shields.overcommits, shields.uncommitted = lambda: False, lambda: 2**50


@pytest.fixture(scope="module", params=[hide_the_page_table, never_overcommit])
def restricted(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("restricted")
    with sk.Mesh(2, memory_limit="4 MiB", spill=folder / "spill") as mesh:
        stop_the_pager(mesh)
        mesh._program.tell(Task(request.param))
        yield mesh, noise(N, seed=1).persist(), folder


@pytest.mark.parametrize("name", ["scan", "reordering", "product", "totals", "mask"])
def test_nor_on_a_restricted_machine(restricted, name):
    assert_noticed(*restricted, name)


@pytest.mark.measured
def test_without_a_page_table_a_shield_keeps_to_the_limit_and_loses_no_write():
    with sk.Mesh(1, memory_limit="8 MiB") as mesh:
        mesh._program.tell(Task(hide_the_page_table))
        x = sk.ones(size := 2**24).persist()
        before = status(mesh, "VmRSS")
        sums = sk.cumsum(sk.cumsum(x)).persist()
        assert status(mesh, "VmHWM") - before <= (8 + 64) * 2**20
        assert np.array_equal(sums.to_numpy(), np.ones(size).cumsum().cumsum())


def in_place(x, step):
    y = sk.cumsum(x).persist()
    y = step(y)
    return y


def moved(x, _):
    """It fits in memory until the next one comes."""
    first = sk.cumsum(x[: N // 3]).persist()
    return first + sk.cumsum(x[1 : N // 3 + 1]).persist() * sk.cumsum(x[2 : N // 3 + 2]).persist()


WRITTEN_ONCE = {
    "tiles": lambda x, _: x + 1,
    "narrow tiles": lambda x, _: x.reshape(-1, 512).T.copy(),
    "in place": lambda x, _: in_place(x, lambda y: y * 3),
    "stencil in place": lambda x, _: in_place(x, lambda y: y + sk.roll(y, 1)),
    "upload": lambda *_: sk.asarray(np.arange(N + 77.0)),
    "move": moved,
    "diagonal": WORK["diagonal"],
    "unique": WORK["unique"],
    "unique of repeats": lambda x, _: sk.unique(x.round(6)),
    "sort": lambda x, _: sk.sort(x[77:]),
    "large chunks": lambda _, folder: sk.open_zarr(folder / "large.zarr"),
    "zarr": WORK["zarr"],
    "load": WORK["load"],
}


def damage_before_checksums(mesh, moment):
    """At that one of the times that the first worker reads newer files than this call's to add
    them up, a bit changes in the last run that it is about to read. Gives the times since the last.
    """

    def arm(worker, _):
        def damaging(self, file, runs):
            if len(runs) and file not in old:
                Spill.readings += 1
                if Spill.readings == moment and not worker.rank:
                    place = int(runs[-1]) * shields.RUN + 5
                    damaged = os.pread(file.descriptor, 1, place)[0] ^ 16
                    os.pwrite(file.descriptor, bytes([damaged]), place)
            return Spill.sound_checksums(self, file, runs)

        old = weakref.WeakSet(spill.spill._live(spill._File))
        worker.reply = getattr(Spill, "readings", 0)
        Spill.sound_checksums = getattr(Spill, "sound_checksums", Spill._checksums)
        Spill._checksums, Spill.readings = damaging, 0
        return []

    return mesh._program.ask(Task(arm, replies=True))[0]


@pytest.mark.parametrize("name", WRITTEN_ONCE)
def test_damage_just_before_a_checksum_is_taken_never_becomes_a_value(crowded, name):
    mesh, x, folder = crowded

    def attempt(moment):
        mesh.wait()
        damage_before_checksums(mesh, moment)
        result = WRITTEN_ONCE[name](x, folder).persist()
        return result, damage_before_checksums(mesh, 0)

    with mesh.as_default():
        sound, readings = attempt(0)
        want = sound.to_numpy()
        del sound
        for moment in {1, 2, readings // 2, readings - 1, readings}:
            with contextlib.suppress(sk.StoreError):
                is_right = np.array_equal(attempt(moment)[0].to_numpy(), want)
                assert is_right, f"damage {moment} of {readings} went unnoticed"


def take_no_batches(*_):
    """As a stage cannot if its tiles are scattered. It then maps its files, and guards them."""
    batches.plan = lambda *_: None


@pytest.fixture(scope="module")
def guarded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("guarded")
    with sk.Mesh(2, memory_limit="4 MiB", spill=folder / "spill") as mesh:
        stop_the_pager(mesh)
        mesh._program.tell(Task(take_no_batches))
        yield mesh, noise(N, seed=1).persist(), folder


@pytest.mark.parametrize("name", ["tiles", "narrow tiles", "in place", "stencil in place"])
def test_nor_does_it_in_a_stage_that_takes_no_batches(guarded, name):
    test_damage_just_before_a_checksum_is_taken_never_becomes_a_value(guarded, name)


def test_a_step_that_writes_to_spill_with_no_check_gives_no_value(crowded):
    def careless(worker, shards):
        (out := memory.empty(shards[0].shape, shards[0].dtype))[:] = 1
        return [out]

    mesh, x, _ = crowded
    (result,) = mesh._program.emit(Task(careless, (x._get().spec,)), [x._get()])
    with pytest.raises(sk.StoreError, match="fails its checksum"):
        sk.Array(result).to_numpy()


def test_nor_does_damage_to_an_operand_just_before_its_tile_is_written_over_it(tmp_path):
    def arm(*_):
        def damaging(self, frames, run=_Run.run):
            _Run.run = run
            os.pwrite(spill.pages_of(self.guards[0].out).descriptor, b"\x41", 7)
            run(self, frames)

        _Run.run = damaging

    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(take_no_batches))
        x = sk.cumsum(sk.ones(N)).persist()
        mesh._program.tell(Task(arm))
        x += 1
        with pytest.raises(sk.StoreError, match="is damaged"):
            x.persist().to_numpy()


def test_a_piece_that_is_written_beside_damage_does_not_hide_it(tmp_path):
    (disk := Spill()).open(str(tmp_path))
    disk._others = 1  # so that it starts no pager in this process
    line = np.ndarray(2**15, int, file := disk.allocate(2**18))
    disk.write(line[:9001], np.arange(9001))
    assert disk.damage([line]) is None
    os.pwrite(file.descriptor, b"\1", 8 * 9000 + 7)
    disk.write(line[9001:], np.arange(9001, 2**15))
    assert disk.damage([line])


def take_half_of_the_descriptors(mesh):
    """Or so it seems to the worker. One stays open on each new spill file, to damage it by."""

    def take(*_):
        spill.resource = SimpleNamespace(**vars(resource) | {"getrlimit": lambda _: (0, 0)})
        spill._prepare = lambda descriptor, _: os.dup(descriptor)

    stop_the_pager(mesh)
    mesh._program.tell(Task(take))


def assert_noticed(mesh, x, folder, name):
    def attempt(moment):
        mesh.wait()
        damage_at(mesh, str(folder / "spill"), moment)
        result = WORK[name](x, folder).persist()
        return result, damage_at(mesh, str(folder / "spill"), 0)

    with mesh.as_default():
        sound, pauses = attempt(0)
        want, noticed = sound.to_numpy(), 0
        del sound
        for k in range(MOMENTS):
            try:
                got = attempt(1 + pauses * (2 * k + 1) // (2 * MOMENTS))[0].to_numpy()
            except sk.StoreError as error:
                noticed += "is damaged" in str(error)
            else:
                assert np.array_equal(got, want), f"damage {k} of {MOMENTS} went unnoticed"
    assert noticed


@pytest.mark.parametrize(
    ("workers", "work"), [(1, "put"), (2, "put"), (2, "take"), (2, "in order")]
)
def test_a_damaged_index_spoils_only_its_result(tmp_path, workers, work):
    """Its first element becomes huge, just after the step has checked it."""

    def arm(*_):
        for task in rows.Pull, rows.Push:

            def damaging(self, worker, shards, call=task.__call__):
                os.pwrite(spill.pages_of(shards[-1]).descriptor, b"\x40", 7)
                return call(self, worker, shards)

            task.__call__ = damaging

    with sk.Mesh(workers, memory_limit="4 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(arm))
        x, index = noise(size := workers * 2**20).persist(), np.arange(size) * 7919 % size
        with pytest.raises(sk.StoreError, match="is damaged"):
            if work == "put":
                x[index] = 1
            else:
                x = x[index if work == "take" else np.sort(index // 2 * 2)]
            x.to_numpy()
        assert sk.ones(9).sum() == 9


def test_so_does_a_mask_that_gains_true_elements(tmp_path):
    def arm(*_):
        def damaging(self, worker, shards, call=masks.Select.__call__):
            os.pwrite(spill.pages_of(shards[1]).descriptor, b"\1" * 9, 0)
            return call(self, worker, shards)

        masks.Select.__call__ = damaging

    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(arm))
        x, mask = sk.ones(2**23, dtype="i1"), (sk.arange(2**23) % 8 == 0).persist()
        with pytest.raises(sk.StoreError, match="is damaged"):
            x[mask].to_numpy()
        assert sk.ones(9).sum() == 9


@pytest.mark.parametrize("count", [-3, 2**62])
def test_so_does_a_count_of_repeats(tmp_path, count):
    def arm(*_):
        def damaging(self, worker, shards, call=masks.Select.__call__):
            os.pwrite(spill.pages_of(shards[1]).descriptor, np.int64(count).tobytes(), 80)
            return call(self, worker, shards)

        masks.Select.__call__ = damaging

    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(arm))
        x, counts = sk.ones(2**20, dtype="i1"), (sk.arange(2**20) % 2).persist()
        with pytest.raises(sk.StoreError, match="is damaged"):
            np.repeat(x, counts).to_numpy()
        assert sk.ones(9).sum() == 9


def test_so_does_a_line_that_is_blanked_between_the_passes_of_its_median(tmp_path):
    def arm(*_):
        def damaging(line, tiles=quantiles._tiles):
            if next(passes):
                os.pwrite(spill.pages_of(line).descriptor, bytes(line.nbytes), 0)
            return tiles(line)

        quantiles._tiles, passes = damaging, iter(range(2))

    with sk.Mesh(2, memory_limit="4 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(arm))
        with pytest.raises(sk.StoreError, match="is damaged"):
            float(np.median(noise(N).persist()))
        assert sk.ones(9).sum() == 9


def test_so_does_a_run_that_gains_zeros_as_it_is_sorted(tmp_path):
    class Failing(np.ndarray):
        def sort(self):
            super().sort()
            if file := spill.pages_of(self):
                os.pwrite(file.descriptor, bytes(8), self[-1:].ctypes.data - file.address)

    def arm(*_, sort=sorting.sort_in_place):
        sorting.sort_in_place = lambda lines: sort(lines.view(Failing))

    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        mesh._program.tell(Task(arm))
        x = sk.where(noise(2**20) < 0.2, -0.0, noise(2**20)).persist()
        with pytest.raises(sk.StoreError, match="is damaged"):
            sk.sort(x).to_numpy()
        assert sk.ones(9).sum() == 9


@pytest.mark.parametrize("harm", ["overwritten", "truncated"])
@pytest.mark.parametrize("audit", ["auto", 1])
def test_a_function_is_not_blamed_for_damage_to_the_blocks_of_its_audit(tmp_path, audit, harm):
    def arm(*_):
        def damaging(self, number, page=evidence.BlockFile.page):
            os.pwrite(self._descriptor, b"\x40", 7)
            os.ftruncate(self._descriptor, self.size * (harm != "truncated"))
            evidence.BlockFile.page = page
            return page(self, number)

        evidence.BlockFile.page = damaging

    def total():
        return float(sk.map_blocks(lambda block: block * 2, sk.ones(9), dtype=float).sum())

    with sk.Mesh(1, spill=tmp_path, audit=audit) as mesh:
        mesh._program.tell(Task(arm))
        with pytest.raises(sk.StoreError, match="is damaged"):
            total()
        assert total() == 18


def test_totals_that_are_damaged_as_their_all_reduce_begins_raise(tmp_path):
    def arm(*_):
        def damaging(self, shards, arguments, run=Tree.run):
            if file := spill.pages_of(shards[0]):
                os.pwrite(file.descriptor, b"\x40", 7)
            return run(self, shards, arguments)

        Tree.run = damaging

    with sk.Mesh(2, memory_limit="4 MiB", spill=tmp_path, shard_above=0) as mesh:
        mesh._program.tell(Task(arm))
        x = sk.arange(2400 * 1031).reshape(2400, 1031) * 7919 % 1_000_003
        x = sk.cumsum(x, axis=0) % 1_000_003
        with pytest.raises(sk.StoreError, match="is damaged"):
            (x * 5 - x.sum(0)).to_numpy()


@pytest.mark.parametrize("sort", [sk.sort, sk.argsort, sk.unique])
def test_damage_to_a_donated_operand_just_before_it_is_added_up_is_noticed(tmp_path, sort):
    def arm(*_):
        def damaging(self, views, sound=Spill.damage):
            error, Spill.damage = sound(self, views), sound
            os.pwrite(spill.pages_of(views[0]).descriptor, b"\xff", 7)
            return error

        Spill.damage = damaging
        return []

    with sk.Mesh(1, memory_limit="4 MiB", spill=tmp_path) as mesh:
        operands = [sk.cumsum(sk.ones(N)).persist()]
        mesh._program.tell(Task(arm))
        with pytest.raises(sk.StoreError, match="damaged"):
            sort(operands.pop()).to_numpy()
