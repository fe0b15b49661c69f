"""A write in place that can never fit is refused on its line, and its array stays as it was."""

import random

import numpy as np
import pytest
import zarr
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk
from skerry.driver import writes
from skerry.units import MiB
from tests.support.stores import begun

SHAPE = (2000, 2000)  # 15.3 MiB on each of two workers
UNFIT = ["x.sort(0)", "x += x.T", "x[::-1] = x", "x @= x", "x[:1000] = x[1000:]", "x[:].sort(0)"]


@pytest.fixture(scope="module")
def data():
    return np.random.default_rng(0).random(SHAPE)


@pytest.mark.parametrize("dry_run", [False, True])
def test_a_write_that_cannot_fit_leaves_its_array(data, dry_run):
    with sk.Mesh(2, memory_limit="20 MiB", spill=False, dry_run=dry_run, sandbox=False) as mesh:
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


def test_a_write_is_refused_if_its_result_can_be_read_but_not_kept(data):
    with sk.Mesh(2, memory_limit="27.5 MiB", spill=False):
        x = sk.asarray(data)
        with pytest.raises(sk.PlanError, match="has not been written to"):
            x += x.T
        assert (x + x.T).max().item() == (data + data.T).max()


def test_a_late_refusal_does_not_tell_of_other_arrays_if_there_are_none(data):
    with sk.Mesh(2, memory_limit="20 MiB", spill=False, dry_run=True, sandbox=False):
        x = np.sort(sk.asarray(data), 0)
        with pytest.raises(sk.PlanError) as refusal:
            x[5, 5].persist()
        assert "other arrays" not in str(refusal.value)


@pytest.mark.parametrize(
    ("line", "formula"), [("x.sort(0)", "np.sort(x, 0)"), ("x[::-1] = x", "x[::-1].copy()")]
)
def test_a_write_that_fits_only_in_parts_is_refused_and_its_formula_is_read_in_parts(line, formula):
    data = np.random.default_rng(0).random((4200, 4200))  # 67.3 MiB on each of two workers
    with sk.Mesh(2, memory_limit="84 MiB", spill=False):
        x = sk.asarray(data)
        with pytest.raises(sk.PlanError, match="has not been written to"):
            exec(line, {"x": x})
        found, wanted = (eval(formula, {"x": given, "np": np}) for given in (x, data))
        for start in range(0, 4200, 300):
            columns = slice(start, start + 300)
            assert np.array_equal(found[:, columns].to_numpy(), wanted[:, columns])


def after_many_calls(x, _):
    for _ in range(100):
        x *= 1
    return x


def saved_and_loaded(x, _):
    sk.save(x, "x")
    return sk.load("x")


def written_and_opened(x, folder):
    sk.to_zarr(x, folder / "x", chunks=(100, 2000))
    return sk.open_zarr(folder / "x")


ORIGINS = {
    "persisted": lambda x, _: x.persist(),
    "after many calls": after_many_calls,
    "a save": saved_and_loaded,
    "a file": written_and_opened,
}


@pytest.fixture(scope="module", params=["no spill", "a small disk"])
def tight(request, tmp_path_factory):
    options = {
        "spill": request.param != "no spill",
        "store": begun(tmp_path_factory.mktemp("store")),
    }
    with sk.Mesh(2, memory_limit="23 MiB", **options) as mesh:
        if options["spill"]:
            mesh._program.ledger.disk = MiB
        yield mesh


@pytest.mark.parametrize("origin", ORIGINS)
@pytest.mark.parametrize("line", [*UNFIT, "x[:1500].sort(0)", "x[:5] = np.sort(x, 0)[:5]"])
def test_a_write_is_right_or_refused_wherever_its_array_came_from(
    tight, data, tmp_path, origin, line
):
    with tight.as_default():
        x, wanted = ORIGINS[origin](sk.asarray(data), tmp_path), data.copy()
        try:
            exec(line, {"x": x, "np": np})
            exec(line, {"x": wanted, "np": np})
        except sk.PlanError as refusal:
            assert "has not been written to" in str(refusal)
        assert np.allclose(x.persist(copy=False).to_numpy(), wanted, rtol=1e-12, atol=0)


@pytest.mark.parametrize("spill", [False, True])
def test_a_small_array_outlasts_a_write_whose_workspace_cannot_fit(spill):
    with sk.Mesh(2, memory_limit="40 MiB", spill=spill):
        series, peaks = sk.ones((3, 1_500_000)).cumsum(0).persist(), sk.arange(3.0)
        with pytest.raises(sk.PlanError):
            peaks[:] = sliding_window_view(series, 1_499_001, 1).max(-1).max(-1)
        assert peaks.to_numpy().tolist() == [0, 1, 2]


def test_a_refused_write_runs_once_the_mesh_may_spill(data):
    with sk.Mesh(2, memory_limit="20 MiB"):
        x = sk.asarray(data)
        x.sort(0)
        assert np.array_equal(x.to_numpy(), np.sort(data, 0))


def test_a_file_that_is_too_large_to_keep_may_be_written_to_if_it_can_still_be_streamed(tmp_path):
    data = np.random.default_rng(0).random((4000, 2000))
    zarr.create_array(tmp_path, data=data, chunks=(50, 2000), compressors=None)
    with sk.Mesh(2, memory_limit="16 MiB", spill=False):
        x = sk.open_zarr(tmp_path)
        for target in x, data:
            target[target < 0.5] = 0
            target *= 2
        with pytest.raises(sk.PlanError, match="has not been written to"):
            x.reshape(-1).sort()
        assert np.allclose(x.sum(1).to_numpy(), data.sum(1), rtol=1e-12)


def test_so_may_its_rows_one_after_another(tmp_path):
    zarr.create_array(tmp_path, shape=(8000, 4000), dtype=float, chunks=(50, 2000))
    with sk.Mesh(2, memory_limit="48 MiB", spill=False):
        x = sk.open_zarr(tmp_path)
        for k in range(96):
            x[k] = 1
        with pytest.raises(sk.PlanError, match="has not been written to"):
            x[0] = sk.sort(x.reshape(-1))[:4000]
        totals = [float(x[k : k + 500].sum()) for k in range(0, 8000, 500)]
        assert totals == [96 * 4000] + [0] * 15


LINES = [
    *UNFIT,
    *("x += y", "y *= x", "y[3] = x[5]", "x[:, 7] += 1", "x[x > 3] = 0", "y[:900].sort(0)"),
    *("y = x.copy()", "x[1:] += x[:-1]", "y[...] = x.cumsum(1)", "x[0] = np.median(y, 0)"),
    *("x[:] = np.fft.fft(y, axis=0).real", "x[[1, 5], [2, 3]] = 7", "y += np.roll(x, 700, 0)"),
]


@pytest.mark.parametrize("seed", range(60))
def test_after_any_writes_an_array_can_be_kept_whole_once_the_others_are_dropped(seed):
    rng = random.Random(seed)
    with sk.Mesh(2, memory_limit=rng.randrange(33, 100) * MiB, dry_run=True, sandbox=False) as mesh:
        mesh._program.ledger.disk = rng.choice([None, None, MiB, 20 * MiB, 70 * MiB])
        names = {name: sk.asarray(np.broadcast_to(1.0, SHAPE)) for name in "xy"}
        for line in rng.choices(LINES, k=rng.randrange(1, 8)):
            try:
                exec(line, {"np": np}, names)
            except sk.PlanError as refusal:
                assert "Nothing has run" in str(refusal)
        kept = names[rng.choice("xy")]
        names.clear()
        assert kept.persist()._get().node.name is not None


@pytest.mark.parametrize("spill", [False, True])
@pytest.mark.parametrize("line", ["x[k] = k", "x[k] += 1", "x[k, 2:5] = x[k - 1, :3] * 2"])
def test_a_loop_of_small_writes_is_not_planned_turn_by_turn(monkeypatch, spill, line):
    plans, plan = [], writes._plan
    monkeypatch.setattr(writes, "_plan", lambda *given: plans.append(1) or plan(*given))
    with sk.Mesh(2, memory_limit="24 MiB", spill=spill, dry_run=True, sandbox=False):
        x = sk.asarray(np.broadcast_to(1.0, SHAPE))
        for k in range(300):
            exec(line, {"x": x, "k": k})
    assert len(plans) < 10
