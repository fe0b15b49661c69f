"""Skerry changes no other package until it is asked to. Each script runs in a new process."""

import subprocess
import sys
import textwrap
from pathlib import Path

from skerry.integrations import patching

# Lower this when a patch is retired. Raise it only to mend a bug.
MOST_PATCHES = 96

SNAPSHOT = """
import pickle, sys, warnings
import numpy as np, dask.array, flox.xarray, pint, scipy.linalg, scipy.sparse, sparse, zarr
import xarray as xr, xeofs, xgcm, xrft
warnings.simplefilter("error", RuntimeWarning)
FOUNDATIONS = {"dask", "pint", "scipy", "sparse", "zarr", "numpy"}
WATCHED = FOUNDATIONS | {"flox", "xarray", "xeofs", "xgcm", "xrft"}

def snapshot():
    things = {}
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] in WATCHED:
            for key, x in list(vars(module).items()):
                if callable(x) or type(x) is type(sys):
                    things[module, key] = x
                if type(x) is type:
                    things |= {(x, k): f for k, f in vars(x).items() if callable(f)}
    return things

def changed():
    return {place: x for place, x in before.items() if vars(place[0]).get(place[1]) is not x}

def packages(places):
    return {getattr(x, "__module__", x.__name__).partition(".")[0] for x, _ in places}

before, hooks = snapshot(), list(sys.meta_path)
"""


def run(*parts):
    script = "\n".join(map(textwrap.dedent, parts))
    command = [sys.executable, "-c", script]
    done = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[2])
    assert not done.returncode, done.stderr


def test_each_step_changes_only_what_it_says():
    run(
        SNAPSHOT,
        """
        xr.DataArray(np.ones(4)).chunk().sum().compute()
        assert {m for m in sys.modules if "skerry" in m} == {"skerry", "skerry.xarray_plugin"}

        import skerry as sk
        from skerry.integrations import for_others, for_pandas, for_xarray
        assert sk.Mesh and not changed() and sys.meta_path == hooks, changed()
        sk.Mesh(2).__enter__()
        hooks[:0] = for_others, for_xarray, for_pandas
        assert packages(changed()) == {"xarray", "flox", "zarr"}
        kinds = "basic", "block", "coordinate", "mask", "orthogonal"
        writers = {(zarr.Array, x) for x in ("append", *(f"set_{x}_selection" for x in kinds))}
        assert {x for x in changed() if packages([x]) == {"zarr"}} == writers
        before = snapshot()
        assert np.sum(sk.ones(4)).item() == 4 and sk.compat
        assert not changed() and sys.meta_path == hooks, changed()

        sk.compat.enable()
        assert {"dask", "xrft"} <= packages(changed())
        # These are used as objects, and have no other way in.
        from scipy import interpolate as i, stats
        classes = stats.rv_continuous, stats.rv_discrete, i.BSpline, i.PPoly, i.interp1d
        classes += i.CubicHermiteSpline, i.PchipInterpolator, i.Akima1DInterpolator, i.CubicSpline
        classes += (i.RegularGridInterpolator,)
        for (owner, name), old in changed().items():
            if owner in classes and (name in ("__init__", "__call__") or name[0] != "_"):
                continue
            if packages([(owner, name)]) <= FOUNDATIONS:
                assert type(owner) is type(sys) and owner.__name__ != getattr(old, "__module__", "")
        for function in scipy.linalg.svd, dask.array.mean, dask.array.reductions.mean, dask.compute:
            assert pickle.loads(pickle.dumps(function)) is function
        sk.compat.disable()
        assert not changed() and sys.meta_path == hooks, changed()

        x = xr.DataArray(sk.arange(4.0), {"t": [0, 0, 1, 1]})
        assert isinstance(x.groupby("t").mean().data, sk.Array) and not changed()
        """,
    )


def test_a_mesh_changes_only_these_functions_of_pandas_or_none_if_it_is_interrupted():
    run(
        SNAPSHOT,
        """
        from unittest import mock
        import pytest, skerry as sk
        from skerry.integrations import patching
        WATCHED.add("pandas")
        before = snapshot()
        with mock.patch.object(patching, "fingerprint", side_effect=["", "", KeyboardInterrupt]):
            with pytest.raises(KeyboardInterrupt):
                sk.Mesh(1)
        assert not changed(), changed()
        with sk.Mesh(1):
            assert packages(changed()) == {"pandas", "xarray", "flox", "zarr"}
            own = {x for place, x in changed().items() if packages([place]) == {"pandas"}}
            assert sorted(x.__name__ for x in own) == [
                "apply", "array", "case_when", "comparison_op",
                "construct_1d_arraylike_from_scalar", "format_array",
                "infer_dtype_from_scalar", "insert", "is_bool_indexer", "isin", "isin",
                "isnaobj", "item_from_zerodim", "map_infer", "map_infer_mask",
                "maybe_coerce_values", "maybe_convert_objects", "maybe_promote",
                "np_can_hold_element", "replace", "replace_list", "sanitize_array",
            ]
        """,
    )


def test_pandas_may_be_imported_after_the_mesh_and_beside_another_hook():
    """The hook by which a shipped function imports asks all the others, as ours does."""
    run(
        """
        import sys, skerry as sk

        class Asking:
            def find_spec(self, *args):
                others = (x.find_spec(*args) for x in sys.meta_path if x is not self)
                return next(filter(None, others), None)

        with sk.Mesh(1):
            members = list(sk.arange(100, 120))
            assert "pandas" not in sys.modules
            sys.meta_path.insert(0, Asking())
            import pandas as pd
            assert pd.Series(range(100, 120)).isin(members).all()
        """
    )


def test_patching_that_is_interrupted_is_undone_and_tried_again():
    run(
        SNAPSHOT,
        """
        import itertools, pytest, skerry as sk
        from skerry.integrations import for_pandas, patching
        fingerprint, calls = patching.fingerprint, itertools.count()

        def interrupted(functions):
            if next(calls) == 5:
                raise KeyboardInterrupt
            return fingerprint(functions)

        for_pandas.turn_on()
        patching.fingerprint = interrupted
        with pytest.raises(KeyboardInterrupt):
            sk.Mesh(1)
        assert not changed()
        with sk.Mesh(1):
            xr.DataArray(sk.ones(4))
        for wrapped in xr.backends.writers.to_zarr, xr.Dataset.chunk:
            assert not hasattr(wrapped.__wrapped__, "__wrapped__")
        """,
    )


def test_every_patch_is_listed_with_its_source_and_what_would_retire_it():
    listed = patching.listed()
    assert len(listed) <= MOST_PATCHES and all(entry["retired_by"] for entry in listed.values())
    run(
        f"""
        from tests.compat.fingerprints import OPTIONAL, installed
        sources = { {place: entry["sources"] for place, entry in listed.items()} }
        fingerprints = installed()
        assert fingerprints.keys() == sources.keys()
        met = {{k: x for k, x in fingerprints.items() if x or not k.startswith(OPTIONAL)}}
        assert not [place for place in met if met[place] not in sources[place]]
        """
    )


def test_another_source_warns_and_other_parameters_refuse_only_our_arrays():
    run(
        """
        import pytest, xgcm.grid_ufunc, skerry as sk
        xgcm.grid_ufunc.apply_as_grid_ufunc = lambda renamed: "theirs"
        with pytest.warns(RuntimeWarning, match="version of xgcm, .*:apply_as_grid_ufunc"):
            sk.compat.enable()
        assert xgcm.grid_ufunc.apply_as_grid_ufunc(1) == "theirs"
        with sk.Mesh(2, dry_run=True, sandbox=False):
            with pytest.raises(RuntimeError, match="adapter for xgcm"):
                xgcm.grid_ufunc.apply_as_grid_ufunc(sk.ones(1))
        """
    )


def test_without_dask_xarray_does_not_choose_us_unasked(tmp_path):
    run(
        f"""
        import importlib.util, sys
        find = importlib.util.find_spec
        importlib.util.find_spec = lambda name, *more: None if name == "dask" else find(name, *more)
        import xarray as xr
        path = "{tmp_path}/a.zarr"
        xr.Dataset(dict(a=("x", [1.0]))).to_zarr(path)
        assert xr.open_zarr(path).a.chunks is None and "skerry.api" not in sys.modules

        import skerry as sk
        with sk.Mesh(2, dry_run=True, sandbox=False):
            assert isinstance(xr.open_zarr(path, chunked_array_type="skerry").a.data, sk.Array)
            with xr.set_options(chunk_manager="skerry"):
                assert isinstance(xr.open_zarr(path).a.data, sk.Array)
        """
    )


def test_xarray_is_adjusted_if_it_first_meets_us_inside_a_quantity():
    run(
        """
        import pint_xarray, xarray as xr, skerry as sk
        with sk.Mesh(2):  # A dry run would adjust it anyway.
            x = xr.DataArray(pint_xarray.unit_registry.Quantity(sk.ones(4), "m"), dims="x")
            assert isinstance(x.chunk(x=2).data.magnitude, sk.Array)
        """
    )


def test_dasks_functions_name_the_line_that_they_need():
    run(
        """
        import dask.array, pytest, skerry as sk
        with sk.Mesh(2, dry_run=True, sandbox=False):
            with pytest.raises(TypeError, match="sk.compat.enable"):
                dask.array.fft.fft(sk.ones(4))
        """
    )


def test_a_package_is_patched_once_it_is_whole_whatever_loads_it(tmp_path):
    """pytest loads a plug-in's modules with one loader, and here does so after we have begun."""
    (tmp_path / "first.py").write_text("import skerry\nskerry.compat.enable()\n")
    (tmp_path / "test_it.py").write_text(
        "import pytest\npytest.register_assert_rewrite('xgcm')\nimport xgcm\n"
        "def test(): assert xgcm.grid_ufunc.apply_as_grid_ufunc.__wrapped__\n"
    )
    command = [sys.executable, "-m", "pytest", "-p", "first", "-W", "error:Skerry:RuntimeWarning"]
    subprocess.run(command, cwd=tmp_path, check=True)


def test_a_write_goes_on_after_ctrl_c_has_cut_dasks_import_short(tmp_path):
    script = """
import sys, xarray as xr, skerry as sk

class Press:
    def find_spec(name, path, target=None):
        if name == "dask.base":
            sys.meta_path.remove(Press)
            raise KeyboardInterrupt

sys.meta_path.insert(0, Press)
try:
    import dask
except KeyboardInterrupt:
    assert "dask.utils" in sys.modules
    with sk.Mesh(1):
        xr.Dataset({"sst": ("x", sk.ones(9))}).to_netcdf("a.nc")
"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert (tmp_path / "a.nc").exists()
