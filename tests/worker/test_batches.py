"""Stages and halos take spill through buffers, and files in batches of chunks."""

import contextlib
import errno
import os
import re
import weakref

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.io.formats.reading.blocks import Unread
from skerry.plan.steps import Task
from skerry.worker import spill
from skerry.worker.shields import RUN, File
from skerry.worker.spill import Spill
from skerry.worker.spill_buffers import SpillBuffer
from tests.io.formats.test_damaged_spill import take_no_batches
from tests.support.loops import compiled_loops

SHAPE = 6, 5, 211, 523
MOMENTS = 5


def smoothed(x):
    for _ in range(2):
        x = x + np.roll(x, 1, 2) + np.roll(x, -1, 3) - np.roll(x, 2, 3)
    return x


def assigned(x):
    x[:, :, 1:-1] = x[:, :, 2:] - x[:, :, :-2]
    return x


WORK = {
    "formula": lambda x: 3 * x + 1,
    "stencil": smoothed,
    "members": lambda x: 6 * x - x.sum(0),
    "stencil of members": lambda x: smoothed(6 * x - x.sum(0)),
    "reversal": lambda x: x[::-1, :, ::-1] + 1,
    "assignment": assigned,
    "total": lambda x: (x * x).sum((0, 3)),
}


def fix_the_room(*_):
    """It follows the worker's real memory, and the batches would then differ from run to run."""
    Spill.room_for_buffers = lambda *_: 24 * 2**20


@pytest.fixture(scope="module")
def tight(tmp_path_factory):
    """It is locked, since the tests call its program, and no idle batch may leave meanwhile."""
    mesh = sk.Mesh(2, memory_limit="6 MiB", spill=tmp_path_factory.mktemp("spill"))
    with mesh, mesh._program.lock:
        mesh._program.tell(Task(fix_the_room))
        yield mesh


def on_disk(mesh, dtype="i8"):
    data = np.random.default_rng(0).integers(-9, 9, SHAPE).astype(dtype)
    return sk.asarray(data, placements=(sk.Shard(3),), device=mesh).persist(), data


@contextlib.contextmanager
def intercepting(mesh, owner, name, before):
    """On the first worker, `before(count, *arguments)` precedes each call of a method.
    Gives a list, which ends up with the number of calls."""

    def arm(worker, _):
        def intercepted(*arguments):
            worker.calls += 1
            if not worker.rank:
                before(worker.calls, *arguments)
            return worker.sound(*arguments)

        worker.calls, worker.sound = 0, getattr(owner, name)
        setattr(owner, name, intercepted)

    def disarm(worker, _):
        setattr(owner, name, worker.sound)
        worker.reply = worker.calls

    counts = []
    mesh._program.tell(Task(arm))
    try:
        yield counts
    finally:
        counts.append(mesh._program.ask(Task(disarm, replies=True))[0])


@pytest.mark.parametrize("dtype", ["i8", "f4", "c16"])
@pytest.mark.parametrize("name", WORK)
def test_no_large_array_is_checked_through_its_mapping(tight, name, dtype):
    """Nor is it mapped, since whatever is read in that way is checked first."""

    def refuse(_, self, file, runs):
        assert len(file) < 2**22 or len(runs) < 3, "it was mapped"

    x, data = on_disk(tight, dtype)
    with intercepting(tight, Spill, "_checksums", refuse):
        x = WORK[name](x)
        tight._program.compute([x._get()])
    assert np.array_equal(x.to_numpy(), WORK[name](data))


def test_a_halo_and_its_stencil_each_read_the_file_once(tight):
    def count(_, self, first, into):
        File.bytes_read = getattr(File, "bytes_read", 0) + len(into)

    def report(worker, _):
        worker.reply = vars(File).get("bytes_read", 0)

    x, _ = on_disk(tight)
    with intercepting(tight, File, "read_runs", count):
        x = smoothed(x)
        tight._program.compute([x._get()])
    passes = tight._program.ask(Task(report, replies=True))[0] / (x.nbytes / 2)
    assert 1.9 < passes < 2.2


def flip(file, run):
    os.pwrite(file.descriptor, bytes([os.pread(file.descriptor, 1, run * RUN)[0] ^ 16]), run * RUN)


def fail(number):
    raise OSError(number, os.strerror(number))


HARMS = {
    "a bit, before it is read": ("read_runs", flip, "is damaged"),
    "truncation": (
        "read_runs",
        lambda file, run: os.ftruncate(file.descriptor, run * RUN + 9),
        "is damaged",
    ),
    "a read that fails": ("read_runs", lambda *_: fail(errno.EIO), "Input/output error"),
    "a full disk": ("write_run", lambda *_: fail(errno.ENOSPC), "could not be spilled.*No space"),
}


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("name", ["formula", "stencil", "stencil of members"])
def test_harm_at_any_read_or_write_raises(tight, name, harm):
    method, do_harm, message = HARMS[harm]

    def attempt(moment):
        def before(count, file, run, _):
            if count == moment:
                do_harm(file, run)

        x, _ = on_disk(tight)
        with intercepting(tight, File, method, before) as calls:
            x = WORK[name](x)
            try:
                x.persist()
            except sk.StoreError as error:
                messages.append(str(error))
            del x
            tight.wait()
        return calls[0]

    messages = []
    calls = attempt(0)
    for moment in np.linspace(1, calls, MOMENTS, dtype=int).tolist():
        assert attempt(moment) >= moment
    assert [bool(re.search(message, text)) for text in messages] == [True] * MOMENTS
    assert sk.ones(9, device=tight).sum() == 9


@pytest.mark.parametrize("name", ["formula", "stencil", "members"])
def test_damage_just_after_a_run_is_written_never_becomes_a_value(tight, name):
    """A run that is written again from its buffer is whole again, and any other raises."""

    def attempt(moment):
        def before(count, file, run, _):
            if count == moment:
                File.last = weakref.ref(file), run
            elif count == moment + 1 and moment:
                flip(File.last[0](), File.last[1])

        x, data = on_disk(tight)
        with intercepting(tight, File, "write_run", before) as calls:
            x = WORK[name](x)
            tight._program.compute([x._get()])
        try:
            assert np.array_equal(x.to_numpy(), WORK[name](data))
        except sk.StoreError as error:
            assert moment and "is damaged" in str(error)
            return 0
        return calls[0]

    moments = np.linspace(1, attempt(0) - 1, MOMENTS, dtype=int).tolist()
    assert not all(list(map(attempt, moments)))


def test_damage_spoils_only_what_is_computed_from_it(tight):
    def damage(worker, shards):
        flip(spill.pages_of(shards[0]), 3)

    (x, _), (y, data) = on_disk(tight), on_disk(tight)
    tight._program.tell(Task(damage), [x._get()])
    both, one = (x * y).sum(), (y * y).sum()
    tight._program.compute([both._get(), one._get()])
    assert one == (data * data).sum()
    with pytest.raises(sk.StoreError, match="block 3 fails its checksum"):
        int(both)


def test_a_small_result_is_guarded_a_tile_at_a_time_if_there_are_no_batches():
    data = np.arange(3 * 2.0**15).reshape(96, -1)
    with sk.Mesh(1, memory_limit="256 KiB") as mesh, compiled_loops(mesh, always=True):
        mesh._program.tell(Task(take_no_batches))
        assert np.array_equal((sk.asarray(data) * 2).persist().to_numpy(), data * 2)


def test_a_buffer_holds_any_runs_in_any_order_and_keeps_few_pages(tmp_path):
    (disk := Spill()).open(str(tmp_path))
    disk._others = 1  # so that it starts no pager in this process
    line = np.ndarray(nbytes := 300 * RUN - 77, np.uint8, disk.allocate(nbytes))
    (buffer := SpillBuffer(nbytes)).open(line, is_new=False)
    rng, want = np.random.default_rng(0), np.zeros(nbytes, np.uint8)
    for turn in range(200):
        runs = np.unique(rng.integers(0, 300) + rng.integers(-12, 12, rng.integers(12))) % 300
        runs.sort()
        buffer.hold(runs, changing := runs[rng.random(len(runs)) < 0.5])
        for run in runs.tolist():
            own = slice(run * RUN, (run + 1) * RUN)
            assert np.array_equal(buffer.bytes[own], want[own])
            if run in changing:
                buffer.bytes[own][turn::7] = want[own][turn::7] = turn
        assert len(buffer._resident) <= 2 * len(runs) + 16
    buffer.flush()
    assert np.array_equal(line, want) and not (buffer.error or disk.damage([line]))


@pytest.mark.parametrize("is_written", [False, True])
def test_small_chunks_are_decoded_in_batches_and_only_if_they_are_needed(tmp_path, is_written):
    data = np.random.default_rng(0).integers(0, 9, (300, 128, 256)).astype("f4")
    zarr.create_array(tmp_path / "in", data=data, chunks=(1, 128, 256), compressors=None)
    with sk.Mesh(1) as mesh, mesh._program.lock:
        with intercepting(mesh, Unread, "_decode", lambda *_: None) as calls:
            x = sk.open_zarr(tmp_path / "in")[7:290] * 2
            if is_written:
                sk.to_zarr(x, tmp_path / "out", chunks=(1, 128, 256))
            got = zarr.open_array(tmp_path / "out")[:].sum(0) if is_written else x.sum(0).to_numpy()
            del x
        assert mesh.stats().bytes_read == data[7:290].nbytes
    assert np.array_equal(got, 2 * data[7:290].sum(0)) and calls[0] < 283 / 8
