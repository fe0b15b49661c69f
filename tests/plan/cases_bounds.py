"""The memory promises, measured as docs/memory.md says: by each worker's VmHWM.

"The bound" is the brief's: "Peak memory per worker during any redistribution stays under twice its
shard size". "The limit" is Guarantee 5: "What does not fit in memory is spilled to disk, or
refused before it runs". A worker may pass `memory_limit` by 64 MiB (tests/chaos/README.md).
"""

import contextlib
import logging
import os
import resource
import shutil
import signal
import warnings
from pathlib import Path

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.plan.steps import Task
from skerry.system import linux
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.probes import probes_in

MiB = 2**20
MARGIN = 64 * MiB
ROWS, COLUMNS = (sk.Shard(0),) * 2, (sk.Shard(1),) * 2
logging.getLogger("skerry").setLevel(logging.ERROR)


def status(mesh, field):
    found = (Path(f"/proc/{worker.pid}/status").read_text().split() for worker in mesh.workers)
    return np.array([1024 * int(words[words.index(f"{field}:") + 1]) for words in found])


def restart_peak(mesh):
    for worker in mesh.workers:
        Path(f"/proc/{worker.pid}/clear_refs").write_text("5")


def idle(mesh):
    """What each worker takes with no arrays, once its links and libraries have been used."""
    x = noise((1024, 1024), ROWS[: mesh.ndim]).redistribute(COLUMNS[: mesh.ndim])
    float((x * 2 + 1).sum())
    del x
    mesh.wait()
    restart_peak(mesh)
    return status(mesh, "VmRSS")


def grown(mesh, base):
    return int((status(mesh, "VmHWM") - base).max())


def noise(shape, placements=None, seed=0):
    return sk.random.default_rng(seed).random(shape, placements=placements)


def assert_within_limit(work, workers=2, limit=64 * MiB):
    """`work` gives a small result and checks it. A refusal is accepted."""
    with sk.Mesh(workers, memory_limit=limit) as mesh:
        base = idle(mesh)
        with contextlib.suppress(sk.PlanError):
            work()
        growth = grown(mesh, base)
    assert growth <= limit + MARGIN, f"{growth // MiB} MiB under a limit of {limit // MiB}"


def need_huge_pages():
    if "[never]" in Path("/sys/kernel/mm/transparent_hugepage/enabled").read_text():
        raise Skipped("transparent huge pages are off")


@case("crash", seconds=90, measured=True)
def a_difference_of_a_long_series_takes_sixteen_shards():
    """The limit, for a halo of one element. A cap on each worker's data, far above the limit,
    stands in for the machine's memory.
    """
    zarr.create_array("series", data=np.arange(2e7), chunks=(100_000,), compressors=None)
    with sk.Mesh(2, memory_limit=64 * MiB) as mesh:
        assert float(sk.open_zarr("series").max()) == 2e7 - 1
        base = idle(mesh)
        for worker, data in zip(mesh.workers, status(mesh, "VmData").tolist()):
            resource.prlimit(worker.pid, resource.RLIMIT_DATA, (data + 512 * MiB,) * 2)
        assert float(sk.diff(sk.open_zarr("series")).max()) == 1
        growth = grown(mesh, base)
    assert growth <= 64 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 64"


@case("promise", seconds=90, measured=True)
def a_diagonal_stores_all_of_an_operand_that_does_not_fit():
    """The limit, for the diagonal of an array that is not stored."""

    def work():
        n = 10_000
        total = sk.trace(sk.arange(float(n))[:, None] * sk.arange(float(n)))
        assert float(total) == sum(k * k for k in range(n))

    assert_within_limit(work)


@case("promise", seconds=90, measured=True)
def a_plain_redistribution_passes_one_and_a_half_shards():
    """Guarantee 5: "`x = x.redistribute(...)` peaks under 1.5 shards", with huge pages."""
    need_huge_pages()
    for shape, side in (((2, 4), 5909), ((3, 4), 8605)):
        with sk.Mesh(shape) as mesh:
            base = idle(mesh)
            x = noise((side, side), ROWS)
            mesh.wait()
            x = x.redistribute(COLUMNS)
            mesh.wait()
            shards = grown(mesh, base) / (8 * side * -(-side // mesh.size))
        assert shards < 1.5, f"{shards:.2f} shards on {shape}"


@case("promise", seconds=90, measured=True)
def a_redistribution_just_after_other_work_holds_two_shards():
    """Guarantee 5's 1.5 shards, on a worker that has freed a shard in the last second."""
    with sk.Mesh((2, 2), machines=2) as mesh:
        base, shard = idle(mesh), 8 * 8000 * 2000
        x, y = noise((8000, 8000), ROWS), noise((8000, 8000), ROWS, seed=1)
        mesh.wait()
        x = x + y
        del y
        float(x[0, 0])
        restart_peak(mesh)  # only the redistribution is measured
        before = grown(mesh, base)  # which may include a spare
        x = x.redistribute(COLUMNS)
        float(x[0, 0])
        peak = grown(mesh, base)
    assert peak < max(1.5 * shard, before + MiB), f"{peak / shard:.3f} shards"


@case("promise", seconds=90, measured=True)
def a_reshape_that_moves_rows_passes_two_shards():
    """The bound. A reshape that moves a few rows between neighbours releases a dropped source."""
    moves = [
        ((366, 360, 720), (61, 6, 360, 720), (sk.Shard(2), sk.Shard(3)), 96 * 360 * 720),
        ((3, 1000, 5, 2000), (5, 2000, 1000, 3), (sk.Shard(3), sk.Shard(1)), 12 * 10**6),
    ]
    for shape, new, placements, largest in moves:
        with sk.Mesh((2, 2)) as mesh:
            base = idle(mesh)
            x = noise(shape, ROWS)
            mesh.wait()
            x = x.reshape(new).redistribute(placements)
            mesh.wait()
            shards = grown(mesh, base) / (8 * largest)
        assert shards < 2, f"{shards:.2f} shards for {shape} to {new}"


@case("promise", seconds=90, measured=True)
def adding_a_transpose_passes_two_shards():
    """The bound. `x = x + x.T` needs each block both in place and as a source, and yet stays
    under two shards."""
    with sk.Mesh(2) as mesh:
        base, x = idle(mesh), noise((6000, 6000), ROWS[:1])
        mesh.wait()
        x = x + x.T
        mesh.wait()
        shards = grown(mesh, base) / (x.nbytes / 2)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=90, measured=True)
def a_full_spill_disk_lets_workers_grow_without_bound():
    """The limit, when the disk fills after the mesh has opened. A limit on the size of a file
    stands in for that. Finished arrays survive, and new ones carry the error."""
    with sk.Mesh(2, memory_limit=64 * MiB, spill="spill") as mesh:
        base, kept = idle(mesh), {}
        for worker in mesh.workers:
            resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (MiB, resource.RLIM_INFINITY))
        for k in range(20):
            with contextlib.suppress(sk.StoreError, sk.PlanError):
                kept[k] = sk.asarray(np.full((1024, 8192), float(k)))
                mesh.wait()
        growth = grown(mesh, base)
        assert float(kept[0].max()) == 0, "a finished array must survive"
    assert growth <= 64 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 64"


@case("promise", seconds=90, measured=True)
def unique_and_isin_are_refused_where_they_should_spill():
    """docs/memory.md: "Memory limits how fast a program runs, and not whether it can"."""
    with sk.Mesh((2, 2), memory_limit=64 * MiB):
        flags = (noise((8000, 8000)) * 5).astype(np.int64)
        assert sk.unique(flags).to_numpy().tolist() == [0, 1, 2, 3, 4]


@case("promise", seconds=90)
def a_qr_is_refused_for_the_factor_that_was_dropped():
    """docs/memory.md: "Memory limits how fast a program runs, and not whether it can"."""
    with sk.Mesh((2, 2), memory_limit=64 * MiB, dry_run=True, sandbox=False):
        sk.linalg.qr(noise((8_000_000, 8)))[1].persist()


@case("promise", seconds=120, measured=True)
def a_time_series_of_a_cold_spill_maps_all_of_it():
    """The limit, for a spill that has left the cache. It needs a file system with large folios."""
    need_huge_pages()
    with sk.Mesh(2, memory_limit=8 * MiB, spill="spill") as mesh:
        base = idle(mesh)
        maps = np.broadcast_to(np.float32(1), (2000, 128, 1024))
        x = sk.asarray(maps, placements=(sk.Shard(1),))
        mesh.wait()
        for link in (x for w in mesh.workers for x in Path(f"/proc/{w.pid}/fd").iterdir()):
            if os.readlink(link).startswith(os.path.abspath("spill")):
                with link.open("rb") as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert (x[:, 5, 7].to_numpy() == 1).all()
        growth = grown(mesh, base)
    assert growth <= 8 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 8"


@case("promise", seconds=90, measured=True)
def a_mask_of_spill_keeps_to_the_limit_only_by_the_pager():
    """The limit, however late the pager is. The case reaches inside to stop that thread."""

    def stop(worker, shards):
        from skerry.worker.spill import Spill

        Spill._page_out = lambda *_: None

    with sk.Mesh(2, memory_limit=32 * MiB) as mesh:
        mesh._program.tell(Task(stop))
        base, x = idle(mesh), sk.asarray(np.broadcast_to(1.0, (400, 400, 400)))
        assert float(x[x > 0].max()) == 1
        growth = grown(mesh, base)
    assert growth <= 32 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 32"


@case("promise", seconds=90, measured=True)
def scattered_points_of_spill_keep_to_the_limit_only_by_the_pager():
    """The same, where one round of the exchange touches most of a shard's pages."""

    def stop(worker, shards):
        from skerry.worker.spill import Spill

        Spill._page_out = lambda *_: None

    with sk.Mesh(2, memory_limit=32 * MiB) as mesh:
        mesh._program.tell(Task(stop))
        base, x = idle(mesh), sk.asarray(np.broadcast_to(1.0, 50_000_000))
        points = np.random.default_rng(0).integers(0, x.size, 200_000)
        assert float(x[sk.asarray(points)].max()) == 1
        growth = grown(mesh, base)
    assert growth <= 32 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 32"


@case("promise", seconds=90, measured=True)
def the_blocks_of_map_overlap_are_not_counted():
    """The limit. docs/memory.md says that of a user's function "the copies of their operands and
    results can be counted". With a deep halo on a cube, those are large."""

    def work():
        assert float(sk.map_overlap(lambda a: a, noise((400,) * 3), depth=20, dtype="f8").max()) < 1

    assert_within_limit(work)


@case("promise", seconds=90, measured=True)
def the_temporaries_of_a_long_window_are_not_counted():
    """The limit, for a rolling mean whose window is a quarter of it."""

    def work():
        windows = np.lib.stride_tricks.sliding_window_view(noise(60_000_000), 2_000_000)
        assert 0.49 < float(np.nanmean(windows, axis=-1).max()) < 0.51

    assert_within_limit(work)


@case("promise", seconds=90, measured=True)
def interp_copies_both_of_its_tables():
    """The limit, for a few points in a long series that is spilled."""

    def work():
        times, wanted = sk.arange(40e6), np.arange(99) * 4e5 + 0.5
        assert (sk.interp(sk.asarray(wanted), times, times * 2).to_numpy() == 2 * wanted).all()

    assert_within_limit(work)


@case("promise", seconds=120, measured=True)
def map_overlap_of_a_chunked_series_fills_the_driver():
    """docs/architecture.md: the driver "holds metadata only"."""

    def driver(field):
        words = Path("/proc/self/status").read_text().split()
        return 1024 * int(words[words.index(f"{field}:") + 1])

    with sk.Mesh((2, 2)):
        x = noise(24_000_000).rechunk(100_000)
        before = driver("VmRSS")
        assert float(sk.map_overlap(lambda a: a, x, depth=1, dtype="f8").max()) < 1
        growth = driver("VmHWM") - before
    assert growth < x.nbytes / 2, f"{growth // MiB} MiB for a series of {x.nbytes // MiB}"


@case("promise", seconds=90, measured=True)
def a_weighted_quantile_takes_twice_its_plan():
    """The limit. docs/memory.md: "The count includes what NumPy's FFT, LAPACK and sorts take for
    themselves"."""

    def work():
        x, weights = noise((4, 8_000_000)), sk.ones(8_000_000)
        found = sk.quantile(x, 0.3, axis=1, weights=weights, method="inverted_cdf")
        assert np.allclose(found.to_numpy(), 0.3, atol=0.01)

    assert_within_limit(work, limit=400 * MiB)


@case("promise", seconds=120, measured=True)
def a_write_in_other_chunks_holds_a_second_copy():
    """The bound. `to_zarr` in chunks that cross the shards makes no second copy of the array."""
    with sk.Mesh((2, 2)) as mesh:
        sk.to_zarr(noise((600, 600), ROWS), "first", chunks=(600, 50), compressors=None)
        base = idle(mesh)
        x = noise((8000, 8000), ROWS)
        mesh.wait()
        sk.to_zarr(x, "series", chunks=(8000, 20), compressors=None)
        shards = grown(mesh, base) / (x.nbytes / 4)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=60, measured=True)
def unique_of_a_small_array_holds_more_than_its_dry_run():
    """docs/memory.md: a dry run's `peak_bytes` "is never below theirs". This is seed 24200689."""
    peaks = []
    for dry_run in (True, False):
        with (
            sk.Mesh(1, dry_run=dry_run, sandbox=False) as mesh,
            warnings.catch_warnings(action="ignore"),
        ):
            x = sk.asarray(np.arange(100_000))
            distinct = sk.unique(x)
            peaks.append(mesh.stats().peak_bytes)
            assert distinct.shape == x.shape
    assert peaks[1] <= peaks[0], f"planned {peaks[0]}, held {peaks[1]}"


def refused_under(limits, program, workers, **options):
    """The limits, in MiB, that refuse a program which a smaller one has accepted."""
    refused, is_accepted = [], False
    for limit in limits:
        with sk.Mesh(
            workers,
            dry_run=True,
            sandbox=False,
            past_writes=True,
            memory_limit=limit * MiB,
            **options,
        ) as mesh:
            try:
                program(mesh)
                is_accepted = True
            except sk.PlanError:
                refused += [limit] * is_accepted
    assert is_accepted, "it is refused under every limit"
    return refused


@case("promise", seconds=90, measured=True)
def more_room_misses_the_lean_schedule():
    """docs/memory.md: "More room should never make a program fail". This is seed 24400212."""

    def program(mesh):
        shutil.rmtree("slope", ignore_errors=True)
        x = sk.asarray(np.ones((9000, 37, 3), "i2")).astype("f8")
        slope = sk.gradient(x, np.arange(3) ** 1.5, axis=2)
        sk.to_zarr(slope[:, :, 2], "slope", chunks=(3000, 37), compressors=None)
        mesh.wait()

    assert not (refused := refused_under(range(6, 26), program, 1, spill=False)), refused


@case("promise", seconds=90, measured=True)
def more_room_stores_an_array_that_crowds_out_the_next():
    """docs/memory.md: "More room should never make a program fail"."""
    zarr.create_array("maps", shape=(100, 400, 400), chunks=(1, 400, 400), dtype="f8")

    def program(mesh):
        doubled = sk.open_zarr("maps") * 2
        mesh.wait()
        return doubled, noise((4000, 2000)).persist()

    assert not (refused := refused_under(range(40, 130, 8), program, 2, spill=False)), refused


@case("promise", seconds=90, measured=True)
def a_join_of_files_is_refused_for_a_chunk_of_our_own():
    """docs/memory.md: "Memory limits how fast a program runs, and not whether it can". Two files
    that can each be summed under a limit can be joined under it too."""
    for name, chunks in (("a", (8, 128, 128)), ("b", (8, 100, 100))):
        zarr.create_array(name, data=np.ones((48, 400, 400)), chunks=chunks)
    with sk.Mesh(2, memory_limit=4 * MiB):
        parts = [sk.open_zarr(name) for name in "ab"]
        assert [float(x.sum()) for x in parts] == [48 * 400 * 400] * 2
        assert float(sk.concat(parts).sum()) == 96 * 400 * 400


@case("promise", seconds=90)
def more_room_stores_a_moved_array_that_crowds_out_the_next():
    """docs/memory.md: "More room should never make a program fail"."""

    def program(mesh):
        moved = sk.roll(noise((4000, 4000)), 1, 0)
        mesh.wait()
        return moved, noise((4000, 2000)).persist()

    assert not (refused := refused_under(range(40, 200, 8), program, 2, spill=False)), refused


@case("promise", seconds=90)
def more_room_leaves_a_file_to_be_copied_with_more_buffers():
    """docs/memory.md: "More room should never make a program fail". This is seed 57000079."""
    from tests.programs import campaign  # which adds a verifier that other cases do not want

    kind, shape, program, _ = campaign.parse(Path(campaign.__file__).parent / "open/57000079.txt")
    with sk.Mesh(shape, dry_run=True, sandbox=False) as mesh:
        campaign.KINDS[kind].checks["more room"](mesh, mesh, program)


@known_bug
@case("promise", seconds=90)
def a_large_chunk_is_refused_under_a_tiny_limit():
    """docs/memory.md: "Memory limits how fast a program runs, and not whether it can".

    Cause: Zarr's codecs decode a whole chunk into memory of their own, which cannot be spilled.
    """
    zarr.create_array("maps", data=np.ones((4, 2048, 1024)), chunks=(1, 2048, 1024))
    with sk.Mesh(2, memory_limit=4 * MiB):
        assert float(sk.open_zarr("maps").max()) == 1


@case("promise", seconds=60)
def values_can_be_assigned_at_two_points_of_a_spilled_array():
    """Cause: the table of which write is the latest has an entry for every element."""
    with sk.Mesh(2, memory_limit=64 * MiB, dry_run=True, sandbox=False) as mesh:
        x = sk.ones((400, 500, 500)).persist()
        x[[1, 2], [3, 4], [5, 6]] = [7.0, 8.0]
        mesh.wait()


@case("promise", seconds=120, measured=True)
def values_can_be_assigned_at_many_points_of_a_spilled_array():
    """Then there is such a table, and it is spilled too."""
    places = np.random.default_rng(0).integers(0, 300_000, 400_000) * 1000
    values, expected = (np.arange(len(places)) % 127).astype("i1"), np.zeros(300_000, "i1")
    expected[places // 1000] = values
    with sk.Mesh(2, memory_limit=32 * MiB) as mesh:
        base, x = idle(mesh), sk.zeros(300_000_000, dtype="i1").persist()
        x[places] = values
        assert np.array_equal(x[::1000].to_numpy(), expected)
        growth = grown(mesh, base)
    assert growth <= 32 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 32"


@case("promise", seconds=180, measured=True)
def the_q_of_a_wide_block_stays_within_a_tiny_limit():
    """It has the bits that it has with no limit."""
    with sk.Mesh(1):
        expected = np.linalg.qr(noise((8000, 1000))).Q.to_numpy()
    with sk.Mesh(1, memory_limit=8 * MiB) as mesh:
        base, q = idle(mesh), np.linalg.qr(noise((8000, 1000))).Q.persist()
        growth = grown(mesh, base)
        assert np.array_equal(q.to_numpy(), expected)
    assert growth <= 8 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 8"


@case("promise", seconds=180, measured=True)
def qr_of_a_wide_block_stays_within_a_tiny_limit():
    """Cause: a plan takes the block to be on disk, but the worker holds about all of it."""
    with sk.Mesh(1, memory_limit=8 * MiB) as mesh:
        base = idle(mesh)
        np.linalg.qr(noise((12_000, 1500)), mode="r").persist()
        growth = grown(mesh, base)
    assert growth <= 8 * MiB + MARGIN, f"{growth // MiB} MiB under a limit of 8"


@case("promise", seconds=280, measured=True)
def huge_chunks_are_read_within_a_limit_that_has_room_for_their_copies():
    """Each is refused under the first limit, which it used to pass by more than the margin."""
    data, how = np.random.default_rng(0).random((2, 10 * MiB)), {"chunks": (1, 10 * MiB)}
    for order, step, enough in ("F", 1, 390 * MiB), ("C", 2, 250 * MiB):
        zarr.create_array(order, data=data, zarr_format=2, order=order, **how)
        with sk.Mesh(1, memory_limit=150 * MiB), pytest.raises(sk.PlanError):
            sk.open_zarr(order)[:, ::step].persist()
        with sk.Mesh(1, memory_limit=enough) as mesh:
            base = idle(mesh)
            assert sk.open_zarr(order)[:, ::step].persist().max() == data[:, ::step].max()
            assert (peak := grown(mesh, base)) <= enough + MARGIN, f"it grew by {peak // MiB} MiB"


@case("promise", seconds=90, measured=True)
def huge_chunks_in_fortran_order_stay_within_the_limit():
    """Cause: plans count two copies of a chunk that is read to spill, and this takes four."""
    shape = 1, 10 * MiB  # 80 MiB
    maps = zarr.create_array(
        "maps", shape=(3, shape[1]), chunks=shape, dtype="f8", zarr_format=2, order="F"
    )
    for k in range(3):
        maps[k] = np.random.default_rng(k).random(shape[1])
    with sk.Mesh(1, memory_limit=(limit := 150 * MiB)) as mesh, contextlib.suppress(sk.PlanError):
        base = idle(mesh)
        float(sk.open_zarr("maps").persist().max())
        assert (peak := grown(mesh, base)) <= limit + MARGIN, f"it grew by {peak // MiB} MiB"


@case("promise", seconds=90)
def a_mesh_that_recovers_without_its_spill_disk_never_spills_again():
    """docs/memory.md: "Memory limits how fast a program runs, and not whether it can". A file in
    the folder's place stands in for a disk that is full just as the mesh recovers."""
    with sk.Mesh(2, memory_limit=4 * MiB, spill=(folder := Path("spill").absolute())) as mesh:
        folder.rmdir()
        folder.touch()
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        with contextlib.suppress(sk.MeshError):
            mesh.wait()
        mesh.recover()
        folder.unlink()
        folder.mkdir()
        assert float(noise((4000, 4000)).persist().max()) < 1


@case("promise", seconds=90)
def saving_a_line_that_was_flattened_from_many_parts_holds_a_second_copy():
    """The bound. docs/memory.md gives "About one shard" for a save. That holds for an array that
    is split both ways over 128 workers, and then flattened."""
    with sk.Mesh((8, 16), dry_run=True, sandbox=False, past_writes=True) as mesh:
        x = noise((16_384, 32_768), (sk.Shard(0), sk.Shard(1))).persist()
        sk.save(x.ravel(), "line")
        shards = mesh.stats().peak_bytes / (x.nbytes / mesh.size)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=90, measured=True)
def adding_the_transposes_of_a_stack_passes_two_shards():
    """The bound, for `x = x + x.mT` of many small matrices, whose rows have under a page."""
    with sk.Mesh(4) as mesh:
        base, x = idle(mesh), noise((4, 2000, 64, 64), (sk.Shard(2),))
        mesh.wait()
        x = x + x.mT
        mesh.wait()
        shards = grown(mesh, base) / (x.nbytes / 4)
        data = noise(x.shape)[:, ::7].to_numpy()
        assert np.array_equal(x[:, ::7].to_numpy(), data + data.mT)
    assert shards < 1.5, f"{shards:.2f} shards"


@case("promise", seconds=90, measured=True)
def a_write_of_one_chunk_for_each_worker_passes_two_shards():
    """The bound, for a write in which each chunk takes a part of every shard, and is as large."""
    with sk.Mesh(2) as mesh:
        sk.to_zarr(noise((600, 600), ROWS[:1]), "first", chunks=(600, 300), compressors=None)
        base, x = idle(mesh), noise((4000, 4000), ROWS[:1])
        mesh.wait()
        sk.to_zarr(x, "second", chunks=(4000, 2000), compressors=None)
        shards = grown(mesh, base) / (x.nbytes / 2)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=120, measured=True)
def a_write_of_huge_chunks_that_are_compressed_passes_two_shards():
    """The same if each worker keeps its own, has two, or has them all, and for Zarr's shards."""
    ways = [{"chunks": x} for x in ((4000, 2000), (2000, 4000), (4000, 1000), (4000, 4000))]
    with sk.Mesh(2) as mesh:
        sk.to_zarr(noise((600, 600), ROWS[:1]), "first", chunks=(600, 300))
        base, x = idle(mesh), noise((4000, 4000), ROWS[:1]).persist()
        for options in (*ways, {"shards": (4000, 2000), "chunks": (200, 200)}):
            sk.to_zarr(x, "second", overwrite=True, **options)
            shards = grown(mesh, base) / (x.nbytes / 2)
            assert shards < 1.6, f"{shards:.2f} shards for {options}"


@known_bug
@case("promise", seconds=90, measured=True)
def a_write_of_one_blosc_chunk_for_each_worker_passes_two_shards():
    """Cause: Blosc can compress only a whole chunk."""
    options = {"compressors": zarr.codecs.BloscCodec(cname="lz4")}
    with sk.Mesh(2) as mesh:
        sk.to_zarr(noise((600, 600), ROWS[:1]), "first", chunks=(600, 300), **options)
        base, x = idle(mesh), noise((4000, 4000), ROWS[:1]).persist()
        sk.to_zarr(x, "second", chunks=(4000, 2000), **options)
        shards = grown(mesh, base) / (x.nbytes / 2)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=90, measured=True)
def adding_a_transpose_of_short_rows_passes_two_shards():
    """The bound, for `x = x + x.T` of blocks whose rows have under a page."""
    with sk.Mesh(4) as mesh:
        base, x = idle(mesh), noise((64, 8000, 64), ROWS[:1])
        mesh.wait()
        x = x + x.T
        mesh.wait()
        shards = grown(mesh, base) / (x.nbytes / mesh.size)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=90, measured=True)
def adding_a_transpose_of_a_few_matrices_of_short_rows_passes_two_shards():
    """The same, where the dimensions that stay in place are too short for the rounds to follow."""
    with sk.Mesh((2, 2)) as mesh:
        base, x = idle(mesh), noise((1000, 12, 1000), (sk.Shard(0), sk.Shard(1)))
        mesh.wait()
        x = x + x.T
        mesh.wait()
        shards = grown(mesh, base) / (x.nbytes / mesh.size)
    assert shards < 2, f"{shards:.2f} shards"


@case("promise", seconds=90, measured=True)
def a_long_window_over_spilled_maps_needs_the_pager_on_an_older_kernel():
    """The limit, before Linux 6.7, on a machine so busy that the pager is late.

    Cause: one tile's compiled loop reads a little of each map, and each fault maps 64 KiB.
    """

    def make_old(*_):
        from skerry.worker.spill import Spill

        linux._userfaultfd, Spill._page_out = lambda: -1, lambda *_: None

    with sk.Mesh(1, memory_limit=8 * MiB) as mesh:
        mesh._program.tell(Task(make_old))
        base, x = idle(mesh), sk.ones((3000, 100, 100)).persist()
        sk.lib.stride_tricks.sliding_window_view(-x[:, :9], 1500, 0).max(-1).persist()
        assert grown(mesh, base) <= (8 + 64) * MiB


@case("promise", seconds=90, measured=True)
def formulas_of_series_from_spilled_maps_need_the_pager_on_an_older_kernel():
    """The same for a tile that is reduced, and for one that another step reads."""

    def make_old(*_):
        from skerry.worker.spill import Spill

        linux._userfaultfd, Spill._page_out = lambda: -1, lambda *_: None

    data = np.random.default_rng(0).random((3000, 100, 100))
    uses = (lambda x: (x * x).max(0)), (lambda x: np.sort(-x, 0)), (lambda x: np.median(x + 1, 0))
    with sk.Mesh(1, memory_limit=8 * MiB) as mesh:
        mesh._program.tell(Task(make_old))
        base, x = idle(mesh), sk.asarray(data)
        for use in uses:
            assert np.array_equal(use(x[:, :3]).to_numpy(), use(data[:, :3]))
        assert grown(mesh, base) <= 8 * MiB + MARGIN


def check_calls_on_chunks(use, **options):
    """The function counts its calls in a file, and gives up once they are far too many."""
    data = np.arange(256 * 200 * 200.0).reshape(256, 200, 200)
    source = zarr.create_array("cube", data=data, chunks=(30, 50, 40), overwrite=True)
    most = 3 * source.nchunks

    def doubled(block):
        with open(log, "ab") as calls:
            calls.write(b".")
            assert calls.tell() <= most, "it was called again and again on each chunk"
        return 2 * block

    (log := probes_in() / "calls").unlink(missing_ok=True)
    with sk.Mesh(2, memory_limit=30 * MiB, **options):
        result = sk.map_blocks(doubled, sk.open_zarr("cube").rechunk(source.chunks), dtype=float)
        assert np.array_equal(use(result).to_numpy(), use(2 * data))


@case("promise", seconds=120)
def a_function_is_called_about_once_a_chunk_if_its_result_does_not_fit():
    """docs/from-dask.md: `map_blocks` runs "once for each labelled chunk"."""
    check_calls_on_chunks(lambda x: x)
    check_calls_on_chunks(lambda x: x.sum(axis=0))


@case("promise", seconds=90)
def a_function_whose_result_fits_on_no_disk_is_not_refused():
    """It would be called many times on each chunk, so it ends the job once a worker runs it."""
    source = zarr.create_array("cube", data=np.ones((128, 100, 200)), chunks=(30, 50, 40))
    driver = os.getpid()

    def stop(block):
        if os.getpid() != driver:
            raise ValueError("the work has begun")
        return block

    with sk.Mesh(2, memory_limit=14 * MiB) as mesh:
        mesh._program.ledger.disk = MiB
        x = sk.open_zarr("cube").rechunk(source.chunks)
        with pytest.raises(Exception, match="the work has begun"):
            sk.map_blocks(stop, x, dtype=float).sum(axis=0).to_numpy()


@case("promise", seconds=90)
def a_function_is_called_about_once_a_chunk_with_no_spill():
    """The same, where its result can only be streamed."""
    check_calls_on_chunks(lambda x: x.sum(axis=0), spill=False)


@case("promise", seconds=60)
def a_dry_run_counts_each_pass_of_a_writer_over_a_file():
    """The writer takes one member of a stack after another, and each needs all of the file."""
    zarr.create_array("maps", data=np.ones((48, 64, 512)), chunks=(2, 64, 512), compressors=None)

    def bytes_read(dry_run):
        with sk.Mesh(
            2, dry_run=dry_run, sandbox=False, past_writes=dry_run, memory_limit=4 * MiB
        ) as mesh:
            x = sk.open_zarr("maps")
            sk.to_zarr(sk.stack([x, x * 2, x + 1]), "out", chunks=(1, 2, 64, 512))
            return mesh.stats().bytes_read

    predicted, real = bytes_read(True), bytes_read(False)
    assert 0.8 * predicted <= real <= predicted, (predicted, real)


def check_product_of_flattened_maps(shape):
    from tests.support.programs import predictions

    values = np.random.default_rng(0).integers(-9, 10, shape).astype("f4")
    with sk.Mesh(3) as mesh:
        maps = sk.asarray(values, placements=(sk.Shard(1),)).persist()
        with mesh._program.lock, predictions._counting(mesh) as ranks:
            rows = maps.astype("f8").reshape(len(values), -1)
            product = rows @ sk.sign(rows.T)
            del rows
            got = product.to_numpy()
    flat = values.astype("f8").reshape(len(values), -1)
    np.testing.assert_array_equal(got, flat @ np.sign(flat.T))
    repeats = sum(computed for computed, *_ in ranks) / (2 * flat.nbytes)
    assert repeats <= 2, f"each operand was computed {repeats:.0f} times"


@case("promise", seconds=60)
def a_product_computes_a_formula_of_flattened_maps_about_once():
    """The product reads a few columns of every row, but each tile was a few long rows."""
    check_product_of_flattened_maps((37, 9000, 2))
    check_product_of_flattened_maps((37, 300, 300))


@case("promise", seconds=60)
def a_product_computes_a_formula_of_maps_with_long_rows_about_once():
    """A tile computes whole rows of what it flattens, and these are longer than the blocks that the
    product reads. So the formula is stored."""
    check_product_of_flattened_maps((37, 6, 20000))


@case("promise", seconds=180, measured=True)
def interpolation_by_scipy_keeps_to_the_limit():
    """Cause: each worker imports xarray, pandas and SciPy, which no plan counts."""
    import xarray as xr

    def work():
        x = noise((365, 180, 100), ROWS[:1]).persist()
        field = xr.DataArray(x, {"lat": np.arange(180.0)}, ("time", "lat", "lon"))
        field.interp(lat=np.arange(0, 179, 0.7), method="nearest").persist().sum().item()

    assert_within_limit(work)


@case("crash", seconds=90)
def the_default_limit_ignores_a_cap_on_data():
    """The limit, under `ulimit -d`. The array was not spilled or refused, and a worker failed."""
    resource.setrlimit(resource.RLIMIT_DATA, (2**33, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    with sk.Mesh(1), contextlib.suppress(sk.PlanError):
        sk.arange(2.0**30).persist()


@case("crash")
def a_cap_on_data_lowers_any_limit_that_it_leaves_no_room_for():
    resource.setrlimit(resource.RLIMIT_DATA, (2**30, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    for asked, given in (None, 768), ("2 GiB", 768), ("800 MiB", 800):
        with sk.Mesh(1, memory_limit=asked, spill=False) as mesh:
            assert mesh.memory_limit == given * MiB
            with contextlib.suppress(sk.PlanError):
                sk.arange(2.0**27).persist()
            assert sk.ones(4).sum() == 4


@case("crash")
def a_limit_just_under_a_cap_on_data_leaves_room_for_code():
    resource.setrlimit(resource.RLIMIT_DATA, (2**30, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    with sk.Mesh(1, memory_limit="1020 MiB", spill=False):
        with contextlib.suppress(sk.PlanError):
            sk.arange(1000.0 * MiB / 8).persist()
        assert sk.ones(4).sum() == 4


@case("promise", seconds=90, measured=True)
def combining_a_transpose_that_is_split_both_ways_passes_two_shards():
    """The same, whichever way the result lies, and whatever its dtype."""
    shape, both = (1000, 7, 1000), (sk.Shard(0), sk.Shard(2))
    with sk.Mesh((2, 2)) as mesh:
        for combine in (lambda x: x + x.T, lambda x: x.T - x, lambda x: x / x.T, lambda x: x > x.T):
            base, x = idle(mesh), sk.random.default_rng(0).integers(1, 99, shape, placements=both)
            data = x.persist().to_numpy()
            x = combine(x)
            mesh.wait()
            shards = grown(mesh, base) / (data.nbytes / mesh.size)
            assert shards < 2, f"{shards:.2f} shards"
            assert np.array_equal(x.to_numpy(), combine(data))
            del x
            mesh.stats()  # which frees the spares


@case("promise", seconds=180, measured=True)
def an_all_to_all_that_is_forwarded_at_once_passes_the_floor():
    """The bound's floor is two of these shards, the largest that go along the mesh's axes."""
    with sk.Mesh((8, 9)) as mesh:
        noise((4320, 4320), ROWS).persist()
        mesh.stats()
        base, x = idle(mesh), noise((4320, 4320), ROWS).persist()
        x = x.redistribute(COLUMNS)
        mesh.wait()
        peak, shard = grown(mesh, base), x.nbytes / mesh.size
    assert peak < 3 * shard, f"{peak / MiB:.1f} MiB"


@case("promise", seconds=120, measured=True)
def adding_a_transpose_on_two_by_eight_passes_two_shards():
    """The bound, for blocks that are split both ways and are not square."""
    with sk.Mesh((2, 8)) as mesh:
        base, x = idle(mesh), noise((4000, 4000), (sk.Shard(0), sk.Shard(1)))
        mesh.wait()
        x = x + x.T
        mesh.wait()
        shard = x.nbytes / mesh.size
        measured, planned = grown(mesh, base) / shard, mesh.stats().peak_bytes / shard
    assert max(measured, planned) < 2, f"{measured:.2f} shards, of {planned:.2f} that were planned"


@case("promise")
def lagged_products_send_several_times_what_one_move_would():
    """P82. One move to whole series serves all the lags."""

    def moved(placements):
        with sk.Mesh(16, dry_run=True, sandbox=False) as mesh:
            x = noise((8760, 40_000), ROWS[:1]).persist().redistribute(placements)
            _means = [(x[k:] * x[:-k]).mean(0) for k in range(730, 8760, 730)]
            mesh.wait()
            return mesh.stats().bytes_moved

    assert (ratio := moved(ROWS[:1]) / moved(COLUMNS[:1])) < 1.25, ratio


@known_bug
@case("promise")
def singles_are_widened_before_they_move():
    """P82. To widen them on arrival would send half as much."""

    def moved(work):
        with sk.Mesh(16, dry_run=True, sandbox=False) as mesh:
            a = noise((8760, 40_000), ROWS[:1]).astype("f4").persist()
            _total = work(a, noise((8760, 40_000), COLUMNS[:1], seed=1).persist())
            mesh.wait()
            return mesh.stats().bytes_moved

    by_hand = moved(lambda a, b: a.redistribute(COLUMNS[:1]).astype("f8") + b)
    assert (ratio := moved(lambda a, b: a.astype("f8") + b) / by_hand) < 1.25, ratio


@known_bug
@case("promise")
def widened_upload_that_was_kept_unasked_leaves_room_for_its_write():
    """P61. Under 11 MB the doubles are never whole. Under 13 they are kept, and stay."""
    values = np.arange(9000 * 128).reshape(9000, 128).astype("i2")
    with sk.Mesh(1, memory_limit=13_000_000 if TRIGGER else 11_000_000, spill=False):
        x = sk.asarray(values).astype("f8")
        assert float(x.sum()) == values.sum() and float((x - 1).max()) == values.max() - 1
        sk.to_zarr(x, "x.zarr", chunks=(2250, 128), compressors=None)
    assert np.array_equal(zarr.open_array("x.zarr")[...], values)


if __name__ == "__main__":
    main()
