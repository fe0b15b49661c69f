"""What moves, what is refused, what a bad index does, and what a dry run says."""

import inspect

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
    y[key] = 0
    with pytest.raises(IndexError):
        y.to_numpy()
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


def test_a_dry_run_of_terabytes_is_bounded_and_flagged():
    with sk.Mesh((16, 32), dry_run=True, memory_limit=40 * GiB) as mesh:
        x = sk.ones((14_610, 3_600, 7_200))  # 3 TB
        assert sk.nanquantile(x, [0.1, 0.9], axis=0).shape == (2, 3_600, 7_200)
        assert x[np.arange(14_610) % 365 < 31].shape == (1_250, 3_600, 7_200)
        assert (sk.median(x).shape, sk.histogram(x, 50)[0].shape) == ((), (50,))
        x[x < 0] = 0
        assert not mesh.stats().upper_bound

        line = x.reshape(-1).redistribute((S0, S0))
        del x
        assert line[sk.argsort(line)].shape == sk.searchsorted(line, line).shape == line.shape
        assert mesh.stats().upper_bound  # of the bytes moved
        with pytest.warns(sk.UpperBoundWarning, match="test_contracts.py"):
            assert line[line > 0].shape == sk.unique_values(line).shape == line.shape
            assert sk.nonzero(line)[0].shape == line.shape
            assert sk.unique(line.astype("u1")).shape == (256,)
        assert mesh.stats().peak_bytes < 4 * line.nbytes / 512
        with pytest.raises(sk.PlanError, match="minlength"):
            sk.bincount(line.astype(int))
