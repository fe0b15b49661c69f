"""A write in place that can never fit is refused on its line, and its array stays as it was."""

import numpy as np
import pytest

import skerry as sk

SHAPE = (2000, 2000)  # 15.3 MiB on each of two workers
UNFIT = ["x.sort(0)", "x += x.T", "x[::-1] = x", "x @= x", "x[:1000] = x[1000:]", "x[:].sort(0)"]


@pytest.fixture(scope="module")
def data():
    return np.random.default_rng(0).random(SHAPE)


@pytest.mark.parametrize("dry_run", [False, True])
def test_a_write_that_cannot_fit_leaves_its_array(data, dry_run):
    with sk.Mesh(2, memory_limit="20 MiB", spill=False, dry_run=dry_run) as mesh:
        x = sk.asarray(data).persist()
        for turn, line in enumerate(UNFIT):
            with pytest.raises(sk.PlanError, match="has not been written to") as refusal:
                exec(line, {"x": x})
            assert "other arrays" not in str(refusal.value)
            mesh.wait()
            if not dry_run:
                assert np.array_equal(x.to_numpy(), data), turn


def test_earlier_writes_outlast_one_that_is_refused(data):
    with sk.Mesh(2, memory_limit="20 MiB", spill=False):
        x = sk.asarray(data)
        x += 1
        with pytest.raises(sk.PlanError, match="has not been written to"):
            x.sort(0)
        assert np.array_equal(x.to_numpy(), data + 1)


def test_a_write_is_accepted_if_a_later_drop_makes_room(data):
    with sk.Mesh(2, memory_limit="35 MiB", spill=False):
        x, other = sk.asarray(data), sk.asarray(data)
        x.sort(0)
        with pytest.raises(sk.PlanError, match="other arrays"):
            x.persist()
        del other
        assert np.array_equal(x.to_numpy(), np.sort(data, 0))


def test_a_write_is_accepted_if_its_result_can_be_read_but_not_kept(data):
    with sk.Mesh(2, memory_limit="27.5 MiB", spill=False):
        x = sk.asarray(data)
        x += x.T
        assert x.max().item() == (data + data.T).max()


def test_a_late_refusal_does_not_tell_of_other_arrays_if_there_are_none(data):
    with sk.Mesh(2, memory_limit="20 MiB", spill=False, dry_run=True):
        x = np.sort(sk.asarray(data), 0)
        with pytest.raises(sk.PlanError) as refusal:
            x[5, 5].persist()
        assert "other arrays" not in str(refusal.value)


@pytest.mark.parametrize("line", ["x.sort(0)", "x[::-1] = x"])
def test_a_large_write_that_fits_only_in_parts_can_be_read_in_parts(line):
    data = np.random.default_rng(0).random((4200, 4200))  # 67.3 MiB on each of two workers
    with sk.Mesh(2, memory_limit="84 MiB", spill=False):
        x = sk.asarray(data)
        for target in (x, data):
            exec(line, {"x": target})
        with pytest.raises(sk.PlanError):
            x.persist()
        for start in range(0, 4200, 300):
            columns = slice(start, start + 300)
            assert np.array_equal(x[:, columns].to_numpy(), data[:, columns])
