"""What moves, what is refused, what a bad index does, and what a dry run says."""

import inspect
import os
import signal

import numpy as np
import pytest

import skerry as sk
from skerry.units import GiB
from tests.support.arrays import assert_matches

S0, S1 = sk.Shard(0), sk.Shard(1)
DATA = np.arange(48.0 * 30).reshape(48, 30)


def moved_by(mesh, compute):
    before = mesh.stats().bytes_moved
    kept = compute()  # noqa: F841
    return mesh.stats().bytes_moved - before


def test_an_index_along_a_whole_axis_moves_nothing(mesh):
    x = sk.asarray(DATA, placements=(S1, S1))
    assert moved_by(mesh, lambda: x[[40, 3, 3, -1]]) == 0


def test_an_ascending_index_along_a_split_axis_moves_nothing(mesh):
    x = sk.asarray(DATA, placements=(S0, S1))
    assert moved_by(mesh, lambda: (x[np.arange(48) % 12 == 5], x[:, [0, 1, 1, 29]])) == 0


def test_assigning_a_scalar_through_a_mask_moves_nothing(mesh):
    x = sk.asarray(DATA, placements=(S0, S1))
    assert moved_by(mesh, lambda: x.__setitem__(x > 9, np.nan)) == 0


def test_one_element_of_each_line_is_taken_without_moving_the_lines(mesh):
    x, index = sk.asarray(DATA, placements=(S0, S0)), np.arange(30)[None]
    assert moved_by(mesh, lambda: sk.take_along_axis(x, index, 0)) < DATA.nbytes // 10
    assert_matches(sk.take_along_axis(x, index, 0), np.take_along_axis(DATA, index, 0))


def test_only_rows_that_cross_are_counted(mesh):
    x = sk.asarray(DATA, placements=(S0, S0))
    index = np.arange(48)
    index[[0, 47]] = 47, 0
    assert moved_by(mesh, lambda: x[index[:-1]]) <= 6 * (DATA[0].nbytes + 8)
    key = sk.asarray(index[1:-1], placements=(S0, S0))
    assert 0 < moved_by(mesh, lambda: x[key]) < DATA.nbytes // 4


@pytest.mark.parametrize("bad", [48, -49, np.uint64(2**63)])
def test_a_bad_index_on_the_mesh_is_a_fault_that_names_its_line(mesh, bad):
    x, key = sk.asarray(DATA), sk.asarray(np.array([1, 2, 3, bad, 5, 6], type(bad)))
    line, taken = inspect.currentframe().f_lineno, x[key]
    with pytest.raises(IndexError, match=rf"index {bad} is out of bounds(.|\n)*py:{line}\b"):
        (taken[:1] + 1).to_numpy()
    y = x.copy()
    with pytest.raises(IndexError):
        y[key] = 0
    assert_matches(y, DATA)
    assert_matches(x, DATA)


@pytest.mark.parametrize(
    "key",
    [[48], [0.5], ([0, 1], [0, 1, 2]), np.ones(47, bool), np.ones((48, 30, 1), bool), ([0], 30)],
    ids=range(6),
)
def test_a_bad_key_from_numpy_raises_at_once_and_writes_nothing(mesh, key):
    x = sk.asarray(DATA)
    with pytest.raises(IndexError):
        x[key]
    with pytest.raises(IndexError):
        x[key] = 0
    assert_matches(x, DATA)


def test_other_bad_data_leaves_the_mesh_usable(mesh):
    x, counts = sk.asarray(DATA[0]), sk.arange(30) - 1
    for bad in (
        lambda: sk.repeat(x, counts),
        lambda: sk.bincount(counts),
        lambda: x.__setitem__(x > 3, x),
        lambda: sk.histogram(x / 0),
        lambda: sk.quantile(x, 2),
        lambda: sk.digitize(x, counts % 3).to_numpy(),
    ):
        with pytest.raises(ValueError):
            bad()
    assert_matches(x, DATA[0])


def test_results_are_copies_and_writes_show_through_views(mesh):
    def program(xp):
        x = xp.asarray(DATA.copy())
        copies, view = [x[[0]], x[True], xp.tile(x, 1), xp.repeat(x, 1, axis=0)], x[2:].T
        view[[1, 5], 3:] = -1
        view[view > 900] *= 2
        for own in copies:
            own[0] = 7
        return x, view, *copies

    assert_matches(program(sk), program(np))


def test_numpy_calls_reach_these_functions(mesh):
    def program(x):
        labels, line = (x * 7 % 11).astype(int), x[0] % 7
        flat = np.ravel_multi_index((labels[0], labels[1]), (11, 11))
        ordered = labels.copy()
        ordered.sort(axis=0)
        return (
            *(ordered, flat, *np.unravel_index(flat, (11, 11)), x[np.ix_(labels[2], line > 3)]),
            *(np.lexsort((line, labels[0])), np.delete(x, [0, -1], 1), np.delete(line, labels[3])),
            *(np.extract(labels > 8, x), x.compress([0, 1, 1], 0), np.take(x, labels, mode="clip")),
            *(np.union1d(line, x[1]), np.intersect1d(labels, line), np.setdiff1d(labels, line)),
            *(np.percentile(x, [[5, 50]], axis=1), np.bincount(labels[0], minlength=20)),
            *np.histogram(x, bins=7, density=True),
            x[labels[0].argmax()],
        )

    assert_matches(program(sk.asarray(DATA)), program(DATA))


def test_ufunc_at_takes_a_slice(mesh):
    x, want = sk.asarray(DATA), DATA.copy()
    for own in (x, want):
        np.add.at(own, slice(3, 40, 2), 0.5)
    assert_matches(x, want, exact=True)


def test_recovery_replays_them_to_the_same_bits():
    data = np.random.default_rng(0).standard_normal(300_000)
    with sk.Mesh((2, 2)) as mesh:
        x = sk.asarray(data)
        index, sums = sk.argsort(x) // 3, sk.zeros_like(x)
        np.add.at(sums, index, x)
        results = [sums, sk.unique(x.round(4)), sk.sort(x[x > 0]), x[index], sk.median(x)]
        before = [y.to_numpy().tobytes() for y in results]
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            sk.sort(x).to_numpy()
        mesh.recover()
        assert [y.to_numpy().tobytes() for y in results] == before


def planned_shape(x: sk.Array) -> tuple[int, ...]:
    """Nothing is planned for an array that has been dropped."""
    x.mesh.wait()
    return x.shape


def test_a_dry_run_of_terabytes_is_bounded_and_flagged():
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit=40 * GiB, spill=False) as mesh:
        x = sk.ones((14_610, 3_600, 7_200))  # 3 TB
        assert planned_shape(sk.nanquantile(x, [0.1, 0.9], axis=0)) == (2, 3_600, 7_200)
        assert planned_shape(x[np.arange(14_610) % 365 < 31]) == (1_250, 3_600, 7_200)
        assert (planned_shape(sk.median(x)), planned_shape(sk.histogram(x, 50)[0])) == ((), (50,))
        x[x < 0] = 0
        assert not mesh.stats().upper_bound

        line = x.reshape(-1).redistribute((S0, S0))
        del x
        assert planned_shape(line[sk.argsort(line)]) == line.shape
        assert planned_shape(sk.searchsorted(line, line)) == line.shape
        assert mesh.stats().upper_bound  # of the bytes moved
        with pytest.warns(sk.UpperBoundWarning, match="test_contracts.py"):
            assert planned_shape(line[line > 0]) == line.shape
            assert planned_shape(sk.unique_values(line)) == line.shape
            assert planned_shape(sk.nonzero(line)[0]) == line.shape
            assert planned_shape(sk.unique(line.astype("u1"))) == (256,)
        assert mesh.stats().peak_bytes < 4 * line.nbytes / 512
        with pytest.raises(sk.PlanError, match="minlength"):
            sk.bincount(line.astype(int))


@pytest.mark.parametrize("shape", [(47, 301), (1, 500), (3, 7, 100)], ids=str)
def test_a_flattened_array_is_scanned_where_it_lies(mesh, shape):
    data = np.random.default_rng(0).integers(-99, 99, shape)
    x = sk.asarray(data, placements=(S0, sk.Shard(len(shape) - 1)))
    assert moved_by(mesh, lambda: sk.cumsum(x)) < data.nbytes // 10
    assert_matches(sk.cumsum(x), np.cumsum(data))
    assert np.signbit(sk.cumsum(x * 0 * -1.0).to_numpy()).all()


def test_flattened_integers_are_sorted_from_where_they_lie():
    with sk.Mesh((4, 8), dry_run=True, sandbox=False) as mesh:
        x = sk.empty((2**14, 2**14), dtype="i4", placements=(S0, S1))
        assert moved_by(mesh, lambda: sk.sort(x, axis=None)) <= x.nbytes
