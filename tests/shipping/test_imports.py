"""Workers import only what is listed or declared, however a function reaches them."""

import contextlib
import copyreg
import ctypes
import importlib
import importlib.util
import os
import pkgutil
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from importlib import metadata

import dask.array
import numpy as np
import pytest
import xarray as xr
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

import skerry as sk
from skerry.shipping import packages
from skerry.shipping.pickling import pickler
from tests.shipping.applying import answer_of

SEA = """
import numpy as np
GAIN = 1
def scale(a): return a * GAIN
class Ratio:
    def __eq__(self, other): return other * GAIN == 2
"""
WAYS = {
    "apply_gufunc": lambda sea, x: sk.apply_gufunc(sea.scale, "(n)->(n)", x),
    "vectorize": lambda sea, x: sk.apply_gufunc(sea.scale, "()->()", x, vectorize=True),
    "apply_along_axis": lambda sea, x: np.apply_along_axis(sea.scale, 0, x),
    "map_blocks": lambda sea, x: sk.map_blocks(sea.scale, x),
    "map_overlap": lambda sea, x: sk.map_overlap(sea.scale, x, depth=1),
    "an argument": lambda sea, x: sk.map_blocks(lambda a, f: f(a), x, f=sea.scale),
    "apply_ufunc": lambda sea, x: xr.apply_ufunc(sea.scale, xr.DataArray(x), dask="parallelized"),
    "xarray's map_blocks": lambda sea, x: xr.map_blocks(sea.scale, xr.DataArray(x)),
    "register_rule": lambda sea, x: sk.register_rule("ij->ij")(sea.scale)(x),
    "local_map": lambda sea, x: sk.local_map(lambda _, a: sea.scale(a), x, placements=x.placements),
    "a comparison": lambda sea, x: (x == sea.Ratio()) * 2,
}


def by_a_statement():
    import sea

    return sea


def forgiving():
    with contextlib.suppress(Exception):
        return by_a_statement()


def in_a_thread():
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(by_a_statement).result()


IMPORTS = {
    "statement": by_a_statement,
    "forgiving": forgiving,
    "thread": in_a_thread,
    "importlib": lambda: importlib.import_module("SEA".lower()),
    "__import__": lambda: __import__("SEA".lower()),
    "resolve_name": lambda: pkgutil.resolve_name("SEA".lower()),
    "get_data": lambda: pkgutil.get_data(x := "SEA".lower(), f"{x}.py") and sys.modules[x],
    "eval": lambda: eval("__import__('sea')", {}),
}


def configure():
    import sea

    sea.GAIN += 1


@pytest.fixture(scope="module")
def sea(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("sea") / "site-packages").mkdir()
    (folder / "sea.py").write_text(SEA)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(folder)
        configure()
        yield sys.modules["sea"]
    del sys.modules["sea"]


@pytest.fixture(scope="module")
def set_up(sea):
    with contextlib.closing(sk.Mesh(2, imports=["sea"], setup=configure)) as mesh:
        yield mesh


def refused(name="sea"):
    return pytest.raises(sk.PlanError, match=rf'imports=\["{name}"\].* setup=')


@pytest.mark.parametrize("way", WAYS)
def test_each_way_to_apply_a_function_refuses_at_the_call(mesh, set_up, sea, way):
    with refused():
        WAYS[way](sea, sk.ones((4, 3)))
    with set_up.as_default():
        x = sk.ones((4, 3))
    assert float(WAYS[way](sea, x).min()) == 2  # It is the operand's mesh that counts.


@pytest.mark.parametrize("way", IMPORTS)
def test_each_way_to_import_as_it_runs_is_refused(mesh, set_up, way, monkeypatch):
    monkeypatch.setitem(globals(), "__package__", None)  # Or it could reach every other test.

    def gain(load=IMPORTS[way]):
        return getattr(load(), "GAIN", 0)

    with refused():
        answer_of(gain)
    with set_up.as_default():
        assert answer_of(gain) == 2


def test_a_dry_run_refuses_too(sea):
    with sk.Mesh(2, dry_run=True, sandbox=False), refused():
        sk.map_blocks(sea.scale, sk.ones(4))
    with sk.Mesh(2, dry_run=True, sandbox=False, imports=["sea"], setup=configure):
        assert sk.map_blocks(sea.scale, sk.ones(4)).shape == (4,)


def test_a_function_may_ask_what_is_installed(mesh, sea):
    def count():
        with contextlib.suppress(ImportError):
            import no_such_package  # noqa: F401
        return 1 + bool(importlib.util.find_spec("SEA".lower()))

    assert answer_of(count) == 2


def test_a_package_keeps_its_optional_imports_but_a_function_may_not_share_them(module):
    def directly():
        import speedups

        return speedups.N

    module("N = 2", "speedups", "site-packages")
    text = "def gain():\n try: import speedups\n except ImportError: return 1\n return speedups.N"
    host = module(text, "host", "site-packages")
    with sk.Mesh(1, imports=["host"], audit=0):
        assert answer_of(host.gain) == 2
        for function in directly, lambda: importlib.import_module("speedups").N:
            with refused('host", "speedups'):
                answer_of(function)


@pytest.mark.skipif(not shutil.which("cc"), reason="it needs a C compiler")
def test_a_shared_library_must_be_opened_by_setup(tmp_path):
    def setup():
        ctypes.CDLL(path).put(2)

    path = str(tmp_path / "gain.so")
    source = "int gain = 1; void put(int k) { gain = k; } int get(void) { return gain; }"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", path]
    subprocess.run(command, input=source, text=True, check=True)
    ways = lambda: ctypes.CDLL(path).get(), lambda: np.ctypeslib.load_library("gain", path).get()
    setup()
    with sk.Mesh(1, audit=0):
        for gain in ways:
            with pytest.raises(sk.PlanError, match=r"gain\.so.* setup="):
                answer_of(gain)
    with sk.Mesh(1, setup=setup):
        assert list(map(answer_of, ways)) == [2, 2]


def test_a_dask_graph_is_sent_as_a_function_is(mesh, set_up, sea, module):
    def moved(function, device):
        lazy = dask.array.ones(6, chunks=2).map_blocks(function)
        return sk.asarray(lazy, unchanging=True, device=device)

    with refused():
        moved(sea.scale, mesh)
    assert float(moved(sea.scale, set_up).min()) == 2
    (physics := module(SEA)).GAIN = 3
    y, physics.GAIN = moved(physics.scale, mesh), 4
    assert float(y.min()) == 3


def test_what_is_registered_for_an_unused_class_imports_nothing(module, monkeypatch):
    """Importing Dask's `distributed` has every class of errors registered so."""
    physics = module("import pandas\nclass BadCast(Exception): pass")
    monkeypatch.setitem(copyreg.dispatch_table, physics.BadCast, repr)
    with sk.Mesh(1, audit=0):
        assert answer_of(lambda: "PANDAS".lower() in sys.modules) == 0


def test_a_listed_package_loads_its_plug_ins(module, tmp_path):
    text = "import xarray\nclass Backend(xarray.backends.BackendEntrypoint):\n"
    text += " def open_dataset(self, filename_or_obj, *, drop_variables=None):\n"
    module(text + "  return xarray.Dataset({'n': 2})", "reader", "site-packages")
    (record := tmp_path / "site-packages/reader-1.dist-info").mkdir()
    (record / "METADATA").write_text("Name: reader\nVersion: 1\n")
    (record / "entry_points.txt").write_text("[xarray.backends]\nreader = reader:Backend\n")
    with sk.Mesh(1, audit=0):
        assert answer_of(lambda: int(xr.open_dataset("any", engine="reader").n)) == 2


def test_what_only_the_script_has_is_not_done_without(mesh, module, tmp_path):
    def gain():
        try:
            import rare
        except ImportError:
            return 1
        return rare.N

    module("N = 2", "rare", "site-packages")
    (tmp_path / "site-packages/rare.py").unlink()
    with refused("rare"):
        answer_of(gain)
    with sk.Mesh(1, imports=["rare"], audit=0), pytest.raises(sk.PlanError, match="rare is not"):
        answer_of(gain)


def test_an_accelerator_must_be_on_both_sides_or_neither(monkeypatch):
    opposite = {"bottleneck": not importlib.util.find_spec("bottleneck")}
    monkeypatch.setattr(pickler, "_accelerators", lambda _: opposite)
    with sk.Mesh(1), pytest.raises(sk.PlanError, match="bottleneck is not installed both"):
        answer_of(lambda: float(xr.DataArray([1.0]).sum()))


def test_setup_runs_once_on_each_worker_and_again_after_a_recovery(sea, tmp_path):
    def setup():
        configure()
        (tmp_path / str(os.getpid())).touch(exist_ok=False)

    with sk.Mesh(2, machines=2, shard_above=0, imports=["sea"], setup=setup) as mesh:
        pids = {x.pid for x in mesh.workers}
        assert {int(x.name) for x in tmp_path.iterdir()} == pids
        y = sk.map_blocks(sea.scale, sk.ones(4))
        assert float(y.sum()) == 8
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            mesh.wait()
        mesh.recover()
        assert float(y.sum()) == 8 and answer_of(lambda: sea.GAIN) == 2
        assert {int(x.name) for x in tmp_path.iterdir()} == pids | {x.pid for x in mesh.workers}


def test_what_setup_changes_in_a_listed_package_stays(monkeypatch):
    import colorsys

    monkeypatch.setattr(colorsys, "ONE_THIRD", 0.3)
    with sk.Mesh(1, setup=lambda: setattr(colorsys, "ONE_THIRD", 0.3)):
        assert answer_of(lambda: colorsys.hls_to_rgb(0.25, 0.5, 1)[0]) == pytest.approx(0.7)


@pytest.mark.parametrize(
    "given, error, words",
    [
        ({"imports": "sea"}, TypeError, "a list of names"),
        ({"imports": [np]}, TypeError, "a list of names"),
        ({"imports": ["scikit-learn"]}, ValueError, "as `import` spells them"),
        ({"imports": ["__main__"]}, ValueError, "the script cannot"),
        ({"setup": "configure"}, TypeError, "must be a function"),
        ({"setup": lambda: 1 / 0}, sk.MeshError, "setup raised ZeroDivisionError"),
        ({"setup": sys.exit}, sk.MeshError, "setup raised SystemExit"),
        ({"setup": configure}, sk.MeshError, r'imports=\["sea"\]'),
    ],
)
def test_a_bad_declaration_raises_as_the_mesh_opens(sea, given, error, words):
    with pytest.raises(error, match=words):
        sk.Mesh(1, **given)


def test_a_running_mesh_can_declare_and_new_workers_keep_to_that(sea):
    with sk.Mesh(2, on_failure="recover") as mesh:
        x = sk.map_blocks(lambda a: a + 1, sk.zeros(6), dtype=float).persist()
        with pytest.raises(sk.PlanError, match=r'add_imports\("sea"\)'):
            sk.map_blocks(sea.scale, x)
        with pytest.raises(sk.PlanError, match=r"ZeroDivisionError.*nothing has been declared"):
            mesh.add_imports("sea", setup=lambda: 1 / 0)
        with pytest.raises(sk.PlanError, match="has not been declared"):
            sk.map_blocks(sea.scale, x)
        mesh.add_imports("sea", setup=configure)
        assert (y := sk.map_blocks(sea.scale, x)).sum() == 12
        assert sk.map_blocks(sea.scale, y).sum() == 24  # `configure` has run only once.
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert y.sum() == 12 and mesh.recoveries == 1
        assert sk.local_map(lambda _, a: sea.scale(a), y, placements=y.placements).sum() == 24


@pytest.mark.parametrize("name", [["sea"], "__main__", "a b"])
def test_a_running_mesh_refuses_a_bad_name(name):
    with (
        sk.Mesh(1, dry_run=True, sandbox=False) as mesh,
        pytest.raises((TypeError, ValueError), match="imports"),
    ):
        mesh.add_imports(name)


def test_the_command_line_can_declare(sea, tmp_path):
    lines = "import sea, skerry as sk\nprint(float(sk.map_blocks(sea.scale, sk.ones(3)).sum()))"
    (script := tmp_path / "job.py").write_text(lines)
    command = [sys.executable, "-m", "skerry", "run", script, "--mesh", "1", "--import", "sea"]
    variables = os.environ | {"PYTHONPATH": os.path.dirname(sea.__file__)}
    assert subprocess.check_output(command, text=True, env=variables) == "3.0\n"


def test_all_that_the_tested_packages_require_is_listed():
    owners = {
        k: set(map(canonicalize_name, x)) for k, x in metadata.packages_distributions().items()
    }
    listed = set().union(*(owners.get(x, ()) for x in packages.LISTED))
    due = sorted(set().union(*(owners.get(x, ()) for x in packages.TESTED)))
    for name in due:
        needs = map(Requirement, metadata.requires(name) or ())
        always = (x for x in needs if not x.marker or x.marker.evaluate({"extra": ""}))
        due += {canonicalize_name(x.name) for x in always}.difference(due)
    assert "numpy" in due and set(due) <= listed
