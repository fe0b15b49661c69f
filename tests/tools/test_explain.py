import gc
from multiprocessing.pool import ThreadPool

import numpy as np
import pytest
import reanalysis

import skerry as sk
from skerry import Replicate, Shard

DATA = np.random.default_rng(9).normal(size=(60, 48))


def job(x, w):
    centred = x - x.mean(axis=0)
    product = centred @ w
    smooth = product + sk.roll(product, 1, axis=0)
    return smooth.redistribute((Shard(1), Shard(0)))


def test_why_shows_the_plans_of_one_line(mesh):
    found = sk.explain(job, sk.asarray(DATA), sk.asarray(DATA.T), show=False)
    assert found.why(job.__code__.co_firstlineno + 2).startswith("Plans for product of")
    with pytest.raises(ValueError, match="line 1 has no operation; these lines do: "):
        found.why(1)


def test_it_predicts_the_bytes_that_workers_then_count_and_runs_nothing(mesh, capsys):
    x, w = sk.asarray(DATA), sk.asarray(DATA.T)
    gc.collect()  # earlier tests' arrays on this mesh must not be freed in the middle
    before, issued = mesh.stats(), mesh._program.next_name
    found = sk.explain(job, x, w)
    assert (mesh.stats(), mesh._program.next_name) == (before, issued)
    kept = job(x, w)  # noqa: F841  Nothing is computed for an array that has been dropped.
    assert found.bytes_moved == mesh.stats().bytes_moved - before.bytes_moved > 0
    text = capsys.readouterr().out
    assert text == f"{found}\n"
    for words in ("product = centred @ w", "matmul", "all-to-all", "60x60 [S(1) S(0)]"):
        assert words in text


@pytest.mark.parametrize("fuse", [True, False])
def test_the_main_job_at_terabytes_agrees_with_a_dry_run(fuse):
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, fuse=fuse) as mesh:

        def whole_job():
            return reanalysis.run(sk, **reanalysis.inputs(sk, (64, 50, 3600, 7200), 0), watch=False)

        found = sk.explain(whole_job, show=False, costliest_first=True)
        assert mesh.stats()[:3] == (0, 0, 0)
        results = whole_job()  # noqa: F841
        assert (found.bytes_moved, found.peak_bytes) == mesh.stats()[:2]
    costs = [line.bytes_moved for line in found.lines]
    assert costs == sorted(costs, reverse=True) and costs[0] > costs[-1]
    assert ("none, fused" in str(found)) == fuse


def test_writes_donations_and_saves_leave_the_real_arrays_alone(mesh):
    x, reached = sk.asarray(DATA), sk.asarray(DATA)
    row, same = x[3], reached
    x[4] = 1  # which leaves `row` out of date

    def vandal(x, row):
        nonlocal reached
        row[...] = 7
        reached += x
        sk.save({"x": x, "new": sk.zeros(9, device=mesh)}, "never")
        reached.redistribute((Replicate(), Replicate()), donate=True)

    found = sk.explain(vandal, x, row, show=False)
    assert not found.stopped and len(found.operations) == 5
    assert reached is same
    np.testing.assert_array_equal(reached, DATA)
    np.testing.assert_array_equal(row, DATA[3])
    np.testing.assert_array_equal(x[3], DATA[3])


def test_a_file_is_explained_without_being_read(mesh, tmp_path):
    sk.to_zarr(sk.asarray(DATA), tmp_path / "data.zarr")
    x = sk.open_zarr(tmp_path / "data.zarr")
    issued = mesh._program.next_name
    found = sk.explain(lambda: (x[1:] - x[:-1]) ** 2, show=False)
    assert mesh._program.next_name == issued and found.bytes_moved and found.bytes_read
    np.testing.assert_array_equal(x, DATA)


def test_a_read_stops_it_unless_values_may_be_made_up(mesh):
    def converge(x):
        try:
            error = float(x.sum())
        except Exception:
            pytest.fail("the function's own handler saw the stop")
        return x.T.redistribute(x.placements) * error

    x = sk.asarray(DATA)
    stopped = sk.explain(converge, x, show=False)
    assert "Stopped where a value is read" in str(stopped) and "all-reduce" in str(stopped)
    assert "redistribute" not in str(stopped)
    continued = str(sk.explain(converge, x, show=False, past_reads=True))
    assert "redistribute" in continued and "made up" in continued


def test_one_operation_shows_the_plans_that_lost():
    with sk.Mesh((16, 32), dry_run=True, sandbox=False):
        x, w = sk.zeros((200_000, 100_000)), sk.zeros((100_000, 4000))
        found = sk.explain(sk.matmul, x, w, show=False)
        placements = (x @ w).placements
    (chosen,) = (row for row in str(found).splitlines() if row.endswith("chosen"))
    assert found.operations[0].results[0].layout.placements == placements
    assert sk.units.format_bytes(found.bytes_moved) in chosen
    assert "not allowed: " in str(found) and " more" in str(found)


def test_the_jobs_own_threads_are_explained_too(mesh):
    x, w = sk.asarray(DATA), sk.asarray(DATA.T)

    def in_a_pool(task):
        with ThreadPool(1) as pool:
            return pool.apply(task, (x, w))

    moved = sk.explain(job, x, w, show=False).bytes_moved
    assert sk.explain(in_a_pool, job, show=False).bytes_moved == moved
    found = sk.explain(in_a_pool, lambda x, w: float(x.sum()), show=False)
    assert found.stopped and not found.refused


def test_a_movement_limit_refuses_only_what_was_not_asked_for(mesh, tmp_path):
    x = sk.asarray(DATA, placements=(Shard(0), Shard(1)))
    y = sk.asarray(DATA, placements=(Shard(1), Shard(0)))
    needed, before = sk.explain(sk.add, x, y, show=False).bytes_moved, mesh.stats().bytes_moved
    with sk.movement_limit(needed - 1), sk.movement_limit(10 * needed):
        with pytest.raises(sk.PlanError, match=rf"add would move .*{needed} bytes.* all-to-all"):
            x + y
        with pytest.raises(sk.PlanError, match="movement_limit"):
            x += y
        assert "Refused at" in str(sk.explain(sk.add, x, y, show=False))
        assert mesh.stats().bytes_moved == before
    with sk.movement_limit(0):
        np.testing.assert_array_equal(x + y.redistribute(x.placements), 2 * DATA)
        sk.to_zarr(x, tmp_path / "x.zarr", chunks=(7, 7))
        with pytest.raises(sk.PlanError, match=r"^multiply would"):
            np.multiply(x, y)
    with sk.movement_limit(needed):
        np.testing.assert_array_equal(x + y, 2 * DATA)


def test_numpys_functions_go_by_their_own_names():
    with sk.Mesh((2, 2), dry_run=True, sandbox=False):
        x = sk.ones((4, 4))
        assert " nanmean " in sk.explain(lambda: np.nanmean(x), show=False).text()
        assert sk.trace(x).shape == ()  # no name of ours may hide one of NumPy's


def test_a_mesh_that_failed_to_open_does_not_stop_an_explanation(mesh):
    with pytest.raises(ValueError) as kept:  # Its traceback holds the half-made mesh.
        sk.Mesh(1, store="nothing://x")
    assert "sum" in str(sk.explain(lambda x: x.sum(), sk.ones((6, 6)))) and kept
