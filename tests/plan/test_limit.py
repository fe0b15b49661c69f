"""The memory limit is real: by the kernel's count, with a late pager, and with a full disk."""

import contextlib
import resource
import shutil
from pathlib import Path
from unittest import mock

import flox
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.api import blocks
from skerry.driver import hooks
from skerry.driver.data import transfers
from skerry.plan.operation import RULES
from skerry.units import GiB, MiB
from tests.support.stores import begun
from tests.support.workloads import WORKLOADS, noise, scope_for, stop_the_pager

MARGIN = 64 * MiB
UNDECLARED = 24 * MiB  # a few tiles, huge pages, and what libraries take at their first use


def status(mesh, field):
    found = (Path(f"/proc/{worker.pid}/status").read_text().split() for worker in mesh.workers)
    return np.array([1024 * int(words[words.index(f"{field}:") + 1]) for words in found])


def restart_peak(mesh):
    """Gives each worker's present memory."""
    mesh.stats()  # which also frees its spare buffers
    for worker in mesh.workers:
        Path(f"/proc/{worker.pid}/clear_refs").write_text("5")
    return status(mesh, "VmRSS")


def grown(mesh, base):
    return int((status(mesh, "VmHWM") - base).max())


def prepared(workload):
    scope = scope_for(workload)
    keep(*scope.values())
    return scope


def keep(*values):
    for x in values:
        if isinstance(x, tuple):
            keep(*x)
        elif isinstance(x, sk.Array):
            x.persist()


@pytest.fixture(scope="module")
def ample():
    with sk.Mesh(2, memory_limit=4 * GiB) as mesh:
        yield mesh


@pytest.mark.measured
@pytest.mark.parametrize("workload", WORKLOADS)
def test_no_step_takes_memory_that_it_has_not_declared(ample, workload):
    imported = sum(ample._program.graph.libraries.values())  # These are already in the base.
    with ample.as_default():
        base, scope = restart_peak(ample), prepared(workload)
        restart_peak(ample)
        ample._program.ledger.peak = imported
        keep(eval(workload, scope))
        ample.wait()
    assert grown(ample, base) <= ample._program.ledger.peak - imported + UNDECLARED


def test_the_workloads_reach_every_rule():
    """A new rule must be measured too. Those that are left out only plan an exchange."""
    reached = {"readable", "slab_alignment", "spreading"}

    def note(plan, _):
        reached.update(decision.rule for decision in plan.decisions)

    with (
        sk.Mesh(2, dry_run=True, sandbox=False),
        hooks.setting(hooks.on_plan, note),
        pytest.warns(sk.UpperBoundWarning),
    ):
        for workload in WORKLOADS:
            with contextlib.suppress(sk.PlanError):  # A few need values.
                eval(workload, scope_for(workload))
    own = {name for name, rule in RULES.items() if rule.__module__.startswith("skerry.")}
    assert own - reached == set()


def scattered(n, count=100_000):
    return np.random.default_rng(0).integers(0, n, count)


def assigned(x, places):
    x[places] = -1
    return x[places]


def added(x, places):
    np.add.at(x, places, 1)
    return x[places] - 1


LONG = 2**25  # which gives each worker 128 MiB
SCATTERINGS = {
    "assignment": (assigned, lambda places: places * 0 - 1),
    "add.at": (added, lambda places: places + np.bincount(places)[places] - 1),
    "searchsorted": (sk.searchsorted, lambda places: places),
    "interp": (lambda x, places: sk.interp(places, x, x), lambda places: places),
    "median": (lambda x, _: sk.median(x), lambda _: (LONG - 1) / 2),
    "unique": (lambda x, places: sk.unique(x[::-1] * 1)[places], lambda places: places),
    "argsort": (lambda x, places: sk.argsort(-x)[places], lambda places: LONG - 1 - places),
    "bincount": (lambda _, places: sk.bincount(places, minlength=LONG).sum(), len),
}


@pytest.mark.measured
@pytest.mark.parametrize("name", SCATTERINGS)
def test_work_on_sixteen_times_the_limit_needs_no_pager(name):
    (work, expected), places = SCATTERINGS[name], scattered(LONG)
    with sk.Mesh(2, memory_limit=8 * MiB) as mesh:
        stop_the_pager(mesh)
        base = restart_peak(mesh)
        got = work(sk.arange(float(LONG)).persist(), sk.asarray(places)).to_numpy()
        assert grown(mesh, base) <= 8 * MiB + MARGIN
    np.testing.assert_array_equal(got, expected(places))


@pytest.mark.measured
@pytest.mark.parametrize("source", ["store", "zarr"])
def test_reading_into_spill_needs_no_pager(source, tmp_path):
    with sk.Mesh(2, memory_limit=8 * MiB, store=begun(f"file://{tmp_path}")) as mesh:
        stop_the_pager(mesh)
        write, read = (sk.save, sk.load) if source == "store" else (sk.to_zarr, sk.open_zarr)
        name = "ones" if source == "store" else tmp_path / "ones.zarr"
        write(sk.ones(LONG), name)
        base = restart_peak(mesh)
        assert float(read(name).persist().min()) == 1
        assert grown(mesh, base) <= 8 * MiB + MARGIN


def test_scattered_rows_of_spill_are_taken_and_written_in_order():
    rng = np.random.default_rng(0)
    data, columns = rng.random((30, 300, 1000)), rng.integers(-1000, 1000, 700)
    rows, values = rng.integers(0, 300, (2, 5000)), rng.random((30, 5000))
    with sk.Mesh(2, memory_limit=4 * MiB):
        x = sk.asarray(data)
        assert (x[..., columns].to_numpy() == data[..., columns]).all()
        x[:, rows[0], rows[1]] = data[:, rows[0], rows[1]] = values
        for array in (x, data):
            np.add.at(array, (slice(None), rows[1], rows[0]), values)
        assert (x.to_numpy() == data).all()


@pytest.mark.parametrize("zeros", [[0.0], [0.0, -0.0]])
def test_spill_changes_no_bit_of_the_distinct_values(ample, zeros):
    rng = np.random.default_rng(0)
    data = np.where(rng.random(2**22) < 0.01, rng.choice(zeros, 2**22), rng.normal(size=2**22))
    with sk.Mesh(2, memory_limit=MiB) as tight:
        first, second = (sk.unique(sk.asarray(data, device=x)).to_numpy() for x in (ample, tight))
    assert first.tobytes() == second.tobytes()


def fill_disk(mesh, is_full=True):
    """A limit on the size of a file stands in for that."""
    most = MiB if is_full else resource.RLIM_INFINITY
    for worker in mesh.workers:
        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (most, resource.RLIM_INFINITY))


ON_A_FULL_DISK = {
    "upload": lambda x: sk.asarray(np.broadcast_to(1.0, x.shape)),
    "in place": lambda x: sk.cumsum(x).persist() * 2,
    "sort": sk.sort,
    "argsort": sk.argsort,
    "unique": sk.unique,
    "mask": lambda x: x[x > 0],
    "gather": lambda x: x[x.astype(int)],
    "exchange": lambda x: x.reshape(4096, -1).redistribute([sk.Shard(1)]),
}


@pytest.mark.measured
@pytest.mark.parametrize("name", ON_A_FULL_DISK)
def test_a_result_that_the_disk_refuses_is_not_made_in_memory(name, tmp_path):
    with sk.Mesh(2, memory_limit=8 * MiB, spill=tmp_path) as mesh:
        base, x = restart_peak(mesh), sk.arange(float(LONG)).persist()
        fill_disk(mesh)
        with pytest.raises(sk.StoreError, match="could not be spilled"):
            ON_A_FULL_DISK[name](x).persist().max().item()
        assert grown(mesh, base) <= 8 * MiB + MARGIN
        assert float(x.max()) == LONG - 1


def test_stranded_arrays_stay_usable_and_move_once_the_disk_has_room(tmp_path):
    with sk.Mesh(2, memory_limit=40 * MiB, spill=tmp_path) as mesh:
        fill_disk(mesh)
        arrays = [sk.asarray(np.full((1024, 6144), float(k))) for k in range(3)]  # 24 MiB each
        with pytest.raises(sk.StoreError, match="could not be spilled"):
            float(arrays.pop().max())
        arrays[0] += 5
        assert [float(x.min()) for x in arrays] == [5, 1]
        assert mesh.stats().bytes_spilled == 0
        fill_disk(mesh, False)
        arrays.append(sk.asarray(np.full((1024, 6144), 2.0)))
        assert [float(x.min()) for x in arrays] == [5, 1, 2]
        assert mesh.stats().held_bytes <= 40 * MiB


@pytest.mark.parametrize("full", [[0], [0, 1]])
def test_work_beside_stranded_arrays_is_right_or_raises(tmp_path, full):
    """The disk may be full on only some machines, and the others must not be left waiting."""
    data = np.random.default_rng(0).random((2048, 3072))
    works = [
        lambda xp, x: xp.sort(x, axis=0),
        lambda xp, x: xp.sort(x.reshape(-1)),
        lambda xp, x: xp.argsort(x.reshape(-1)[::3], stable=True),
        lambda xp, x: xp.unique(x),
        lambda xp, x: x[x > 0.1],
        lambda xp, x: x.T.copy() * 2,
        lambda xp, x: xp.roll(x, 1000, 0) - x,
        lambda xp, x: x.max(axis=0),
    ]
    with sk.Mesh(2, memory_limit=40 * MiB, spill=tmp_path) as mesh:
        for rank in full:
            most = (MiB, resource.RLIM_INFINITY)
            resource.prlimit(mesh.workers[rank].pid, resource.RLIMIT_FSIZE, most)
        arrays = [sk.asarray(data), sk.asarray(data + 1)]
        for work in works:
            with contextlib.suppress(sk.StoreError):
                assert np.array_equal(work(sk, arrays[0]).to_numpy(), work(np, data))
        assert all(np.array_equal(x.to_numpy(), data + k) for k, x in enumerate(arrays))


@pytest.mark.parametrize("sort", [sk.sort, sk.argsort])
def test_no_part_of_a_sort_gets_out_if_one_disk_was_full(tmp_path, sort):
    """That worker has sent zeros, so what lies on the other is wrong too."""
    with sk.Mesh(
        2, memory_limit=4 * MiB, spill=tmp_path, store=begun(f"file://{tmp_path}")
    ) as mesh:
        x, most = noise(2**22).persist(), (MiB * 8, resource.RLIM_INFINITY)
        resource.prlimit(mesh.workers[1].pid, resource.RLIMIT_FSIZE, most)
        elsewhere = sort(x)[:1000]
        reads = [
            elsewhere.to_numpy,
            elsewhere.sum().item,
            lambda: sk.save(elsewhere, "part"),
            lambda: sk.to_zarr(elsewhere, tmp_path / "part.zarr"),
        ]
        for read in reads:
            with pytest.raises(sk.StoreError, match="could not be spilled"):
                read()
        with pytest.raises(sk.StoreError):
            sk.load("part")
        assert not [x for x in tmp_path.glob("part.zarr/**/*") if x.is_file()]


@pytest.fixture
def crowded(tmp_path):
    """A mesh with an array from a file, which leaves too little room for 32 MiB more."""
    zarr.create_array(tmp_path / "maps", data=np.ones((100, 400, 400)), chunks=(1, 400, 400))
    with sk.Mesh(2, memory_limit=80 * MiB, spill=False) as mesh:
        doubled = sk.open_zarr(tmp_path / "maps") * 2
        mesh.wait()
        yield doubled


def test_an_array_from_a_file_makes_way_and_says_so(crowded, caplog):
    other = noise(4000, 2000).persist()
    assert "keep them, or persist() it" in caplog.text
    assert float(crowded.min()) == 2 > float(other.max())


@pytest.mark.parametrize("why", ["gone", "changed", "persisted"])
def test_it_stays_if_that_could_lose_it(crowded, tmp_path, why):
    if why == "gone":
        shutil.rmtree(tmp_path / "maps")
    elif why == "changed":
        zarr.open_array(tmp_path / "maps")[70] = 5
    else:
        crowded.persist()
    with pytest.raises(sk.PlanError):
        noise(4000, 2000).persist()
    assert float(crowded.max()) == 2


@pytest.mark.parametrize("spill", [True, False])
def test_it_stays_if_the_work_is_refused_all_the_same(tmp_path, spill):
    zarr.create_array(tmp_path / "maps", data=np.ones((20, 400, 400)), chunks=(1, 400, 400))
    zarr.create_array(tmp_path / "huge", shape=(2, 2**24), chunks=(1, 2**24), dtype=float)
    with sk.Mesh(2, memory_limit=80 * MiB, spill=spill):
        doubled = sk.open_zarr(tmp_path / "maps") * 2
        assert float(doubled.sum()) == 2 * doubled.size
        with pytest.raises(sk.PlanError):
            float(sk.open_zarr(tmp_path / "huge").sum())
        shutil.rmtree(tmp_path / "maps")
        assert float(doubled.max()) == 2


def test_it_stays_while_its_own_file_is_being_written(crowded, tmp_path):
    with contextlib.suppress(sk.PlanError):
        sk.to_zarr(noise(100, 400, 400).T, tmp_path / "maps", chunks=(400, 400, 1), overwrite=True)
    assert float(crowded.min()) == 2


@pytest.mark.parametrize("func", ["first", "last", "nanfirst", "nanlast"])
@pytest.mark.parametrize("min_count", [None, 2])
def test_the_ends_of_groups_are_floxs_and_workers_need_no_flox(ample, func, min_count):
    rng = np.random.default_rng(0)
    data, labels = rng.random((3, 4, 9)), rng.integers(0, 5, (4, 9))
    data[data < 0.5] = np.nan
    xr.DataArray(x := sk.asarray(data, device=ample))  # which wraps flox's functions
    for axis in (-1, (-2, -1)):
        options = {"expected_groups": np.arange(6), "fill_value": -7, "min_count": min_count}
        got = flox.groupby_reduce(x, labels, func=func, axis=axis, **options)[0]
        want = flox.groupby_reduce(data, labels, func=func, axis=axis, engine="numpy", **options)[0]
        np.testing.assert_array_equal(got.to_numpy(), want, strict=True)
    assert "pandas" not in Path(f"/proc/{ample.workers[0].pid}/maps").read_text()


@pytest.mark.measured
def test_a_library_that_workers_must_import_counts_against_the_limit():
    data, labels = np.random.default_rng(0).random((40, 30)), np.arange(30) % 7

    def positions():
        xr.DataArray(x := sk.asarray(data))
        return flox.groupby_reduce(x, labels, func="argmax")[0].to_numpy()

    with sk.Mesh(2, memory_limit=32 * MiB), pytest.raises(sk.PlanError, match="import flox"):
        positions()
    with sk.Mesh(2, memory_limit=200 * MiB) as mesh:
        base = restart_peak(mesh)
        assert (positions() == flox.groupby_reduce(data, labels, func="argmax")[0]).all()
        arrays = [noise(2**23, seed=k).persist() for k in range(6)]
        assert grown(mesh, base) <= 200 * MiB + MARGIN + 16 * MiB
        assert float(arrays[0].max()) < 1


@pytest.mark.parametrize("shard", [110, 150, 190])
def test_what_has_no_room_beside_that_library_is_spilled(shard):
    with sk.Mesh(2, memory_limit=200 * MiB, dry_run=True, sandbox=False) as mesh:
        xr.DataArray(x := sk.ones((40, 30)))
        flox.groupby_reduce(x, np.arange(30) % 7, func="argmax")
        large = noise(2, shard * MiB // 8).persist()
        assert (stats := mesh.stats()).bytes_spilled >= large.nbytes
        assert stats.held_bytes < MiB and 128 * MiB < stats.peak_bytes <= 200 * MiB


@pytest.mark.parametrize("field", [lambda dt: dt.month, lambda dt: dt.floor("D")])
def test_so_does_pandas_for_the_fields_of_dates(field):
    dates = np.arange(5000).astype("M8[h]").astype("M8[ns]")
    with sk.Mesh(2, memory_limit=8 * MiB), pytest.raises(sk.PlanError, match="import pandas"):
        field(xr.DataArray(sk.asarray(dates)).dt)
    with sk.Mesh(2, memory_limit=64 * MiB) as mesh:
        assert (field(xr.DataArray(sk.asarray(dates)).dt) == field(xr.DataArray(dates).dt)).all()
        noise(15 * 2**20).persist()
        assert mesh.stats().bytes_spilled


def test_a_tall_matrix_is_factorised_in_blocks_on_one_worker_too():
    a = np.random.default_rng(0).random((550_000, 3))
    with sk.Mesh(1, memory_limit=4 * MiB):
        x = sk.asarray(a)
        fitted = sk.linalg.lstsq(x, x @ sk.arange(1.0, 4))[0].to_numpy()
        np.testing.assert_allclose(fitted, [1, 2, 3])
        np.testing.assert_allclose(sk.matmul(*sk.linalg.qr(x)).to_numpy(), a, atol=1e-12)


@pytest.mark.parametrize("chunks", [(700_000,), (400_000, 300_001, 450_000, 349_999)])
def test_long_series_in_chunks_give_each_chunk_its_halos(ample, chunks):
    data = np.random.default_rng(0).random(1_500_000)
    x = sk.asarray(data, device=ample).rechunk(chunks[0] if len(chunks) == 1 else (chunks,))
    got = sk.map_overlap(lambda a: np.roll(a, 2) - len(a), x, depth=2, boundary="wrap", dtype=float)
    lengths = np.repeat(x.chunks[0], x.chunks[0]) + 4
    assert (got.to_numpy() == np.roll(data, 2) - lengths).all()


@pytest.mark.parametrize("shape", [(3,), (2, 2)], ids=str)
def test_an_index_that_the_workers_make_changes_no_layout(meshes, shape):
    """The cuts of a result decide the order of its sums."""
    rng = np.random.default_rng(0)

    def results(data, chunks, placements):
        x = sk.asarray(data, device=meshes(shape), placements=placements).rechunk(chunks)
        both = sk.map_blocks(np.cumsum, x, 0, dtype=float), sk.map_overlap(np.flip, x, depth={0: 2})
        return [(y._spec, y.to_numpy().tobytes()) for y in both]

    for _ in range(12):
        lengths = tuple(rng.choice([[9], [8, 9], [3, 9, 20]][rng.integers(3)], rng.integers(1, 9)))
        data = rng.random((sum(lengths), 1200))
        options = [sk.Shard(0), sk.Shard(0), sk.Shard(1), sk.Replicate()]
        given = data, (lengths, 600), [options[k] for k in rng.integers(4, size=len(shape))]
        with mock.patch.object(blocks, "_LONGEST_INDEX", 0):
            made = results(*given)
        assert made == results(*given)


@pytest.mark.parametrize(
    "call",
    [
        *(f"{name}(n)" for name in ("bartlett", "blackman", "hamming", "hanning")),
        *("kaiser(n, 14)", "geomspace(3, 1e9, n)", "geomspace(-7.5, -0.1, n, endpoint=False)"),
    ],
)
def test_long_tapers_are_made_by_the_workers_with_numpys_bits(ample, call):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False):
        assert eval(f"sk.{call}", {"sk": sk, "n": 10**11}).shape == (10**11,)
    with ample.as_default():
        got, want = (eval(f"xp.{call}", {"xp": xp, "n": 2**20 + 3}) for xp in (sk, np))
    assert got.to_numpy().tobytes() == want.tobytes()


def test_a_read_must_fit_the_drivers_control_group(ample):
    x = sk.zeros(2**27, device=ample)
    with (
        mock.patch.object(transfers, "machine_memory", lambda: GiB),
        pytest.raises(sk.PlanError, match="on the driver"),
    ):
        x.to_numpy()


@pytest.mark.parametrize("shape", [(675_000, 2), (8000, 300)], ids=str)
@pytest.mark.parametrize(
    "solve",
    [lambda a, b: np.linalg.lstsq(a, b)[0], lambda a, _: np.linalg.qr(a, mode="r")],
    ids=["lstsq", "qr"],
)
def test_a_dry_run_counts_the_block_of_rows_that_is_being_factorised(solve, shape):
    def peak(dry_run):
        with sk.Mesh(2, dry_run=dry_run, sandbox=False) as mesh:
            rng = sk.random.default_rng(0)
            solve(rng.random(shape).persist(), rng.random(shape[0]).persist()).persist()
            return mesh.stats().peak_bytes

    assert peak(False) <= peak(True) + 16 * 1024


def test_a_block_of_rows_that_is_far_over_the_limit_is_spilled(tmp_path):
    """It has 40 MB."""

    def triangle(**options):
        with sk.Mesh(1, **options) as mesh:
            r = np.linalg.qr(sk.random.default_rng(0).random((5000, 1000)), mode="r")
            return r.to_numpy().tobytes(), mesh.stats().peak_bytes

    bits, peak = triangle(memory_limit=8 * MiB, spill=tmp_path)
    assert bits == triangle()[0] and peak <= 8 * MiB
