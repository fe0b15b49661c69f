"""`Mesh(pure=True)`: replacements repeat the user's functions, and reruns reuse their results."""

import importlib
import sys

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from tests.driver.recovery.test_blows import lose, recovering, start
from tests.driver.recovery.test_replacements import nothing_by_the_clock, paths  # noqa: F401
from tests.driver.recovery.test_resuming import FUNCTIONS, applied, reading_a_file, reads

PURE = {name: make for name, make in FUNCTIONS.items() if name != "a variable"} | {
    "a default": lambda _, k: applied(lambda x, gain=k: x * gain),
    "a table": lambda _, k: applied(lambda x, table=np.full(10**5, k): x * table[-1]),  # noqa: B008
    "blocks": lambda _, k: sk.map_blocks(lambda x: x * k, sk.ones(9), dtype=float),
    "through xarray": lambda _, k: (
        xr.apply_ufunc(
            lambda x: x * k, xr.DataArray(sk.ones(9)), dask="parallelized", output_dtypes=[float]
        ).data
    ),
}


@pytest.mark.parametrize(("pure", "wanted"), [(True, (1, 0)), (False, (0, 1))])
def test_a_loss_after_a_functions_result_was_dropped_keeps_the_other_machines(pure, wanted):
    with recovering(pure=pure) as mesh:
        want = (x := start()).to_numpy()
        for _ in range(3):
            x, want = x + sk.roll(x, 1, axis=0), want + np.roll(want, 1, axis=0)
            assert float(sk.apply_along_axis(lambda row: -row, 1, x).min()) == -want.max()
        lose(mesh, 2)
        np.testing.assert_array_equal(sk.roll(x, 1, axis=0).to_numpy(), np.roll(want, 1, axis=0))
        assert paths(mesh) == wanted


def test_a_rerun_reuses_a_functions_result_only_if_the_function_is_the_same(tmp_path, monkeypatch):
    truths = []
    for k in 1, 2:
        with sk.Mesh(2):
            truths.append({name: float(make(tmp_path, k).sum()) for name, make in PURE.items()})
    assert reads(tmp_path, PURE, pure=True) == {k: (x, False) for k, x in truths[0].items()}
    monkeypatch.setenv("JOB_NUMBER", "2")
    monkeypatch.setattr(sys, "argv", ["again"])
    assert reads(tmp_path, PURE, pure=True) == {k: (x, True) for k, x in truths[0].items()}
    assert reads(tmp_path, PURE, PURE, pure=True) == {k: (x, False) for k, x in truths[1].items()}


def test_what_was_vouched_for_is_not_reused_by_a_run_that_does_not_vouch(tmp_path):
    assert reads(tmp_path, {"f": reading_a_file}, pure=True) == {"f": (9, False)}
    assert reads(tmp_path, {"f": reading_a_file}, ["f"], pure=False) == {"f": (18, False)}


def test_a_function_runs_again_if_a_module_that_it_imports_is_edited(tmp_path, monkeypatch):
    def late(x):
        from own_physics import gains

        return x * gains.GAIN

    (package := tmp_path / "own_physics").mkdir()
    (package / "__init__.py").touch()
    monkeypatch.syspath_prepend(tmp_path)
    for gain in 1, 20:
        (package / "gains.py").write_text(f"GAIN = {gain}")
        importlib.import_module("own_physics.gains")
        try:
            got = reads(tmp_path, {"f": lambda *_: applied(late)}, pure=True, audit=0)
        finally:
            for name in "own_physics", "own_physics.gains":
                sys.modules.pop(name, None)
        assert got == {"f": (9 * gain, False)}


def test_what_is_vouched_for_stays_lazy_and_is_not_watched(tmp_path):
    with sk.Mesh(1, pure=True) as mesh:
        mesh._program._long_calls.add(None)  # No block starts before the read.
        x = reading_a_file(tmp_path, 1)
        assert x._get().node.name is None
        assert x.to_numpy().tolist() == [1] * 9


def test_pure_must_be_a_bool():
    with pytest.raises(TypeError, match="pure must be True, False or None; got 'no'"):
        sk.Mesh(1, pure="no")
