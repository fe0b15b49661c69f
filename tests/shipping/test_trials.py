"""What a function remembers of made-up operands reaches neither the script nor a worker."""

import importlib
import sys

import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk

WAYS = {
    "gufunc": lambda f, x: sk.apply_gufunc(f, "(n)->(n)", x),
    "vectorized": lambda f, x: sk.apply_gufunc(f, "(n)->(n)", x, vectorize=True),
    "overlap": lambda f, x: sk.map_overlap(f, x, depth=1),
    "xarray": lambda f, x: xr.DataArray(x).map_blocks(f),
}


@pytest.mark.parametrize("way", WAYS)
def test_the_trial_calls_a_copy(mesh, way):
    shapes = []

    def remembering(block):
        shapes.append(block.shape)
        return block

    WAYS[way](remembering, sk.rechunk(sk.ones((8, 16)), (2, -1)))
    assert shapes == []


def test_a_function_may_not_hold_a_zip_that_its_copy_would_empty(mesh, tmp_path):
    with zarr.storage.ZipStore(tmp_path / "table.zip", mode="w") as store:
        table = zarr.create_array(store, data=np.ones(4))
    before = (tmp_path / "table.zip").read_bytes()
    with pytest.raises(TypeError, match="zip file"):
        sk.map_blocks(lambda block: block * table[0], sk.ones(4), dtype=float).to_numpy()
    assert (tmp_path / "table.zip").read_bytes() == before


@pytest.fixture
def package(tmp_path, monkeypatch):
    """Makes a package whose function reaches its module `notes` by the given statement."""

    def make(statement):
        (folder := tmp_path / "tried").mkdir()
        (folder / "notes.py").write_text("seen = []")
        (folder / "__init__.py").write_text(
            f"import importlib, sys\ndef noting(block):\n    {statement}\n"
            f"    seen.append(block.max())\n    return block / seen[0]"
        )
        monkeypatch.syspath_prepend(tmp_path)
        importlib.import_module("tried.notes")
        return sys.modules["tried"]

    yield make
    del sys.modules["tried"], sys.modules["tried.notes"]


@pytest.mark.parametrize(
    "statement",
    [
        "import tried.notes; seen = tried.notes.seen",
        "import tried.notes as notes; seen = notes.seen",
        "from tried.notes import seen",
        "from .notes import seen",
        "from . import notes; seen = notes.seen",
        "seen = importlib.import_module('tried.notes').seen",
        "seen = __import__('tried.notes').notes.seen",
        "import tried.notes; seen = sys.modules['tried.notes'].seen",
    ],
)
def test_the_copy_imports_copies(mesh, package, statement):
    tried = package(statement)
    y = sk.map_blocks(tried.noting, sk.full(8, 5.0))
    assert tried.notes.seen == []
    assert type(tried) is type(tried.notes) is type(sys)
    assert y.max() == 1


def test_a_trial_that_has_reached_the_real_module_says_so(mesh, package):
    tried = package("import tried.notes; seen = vars(sys.modules['tried.notes'])['seen']")
    with pytest.raises(RuntimeError, match="made-up data"):
        sk.map_blocks(tried.noting, sk.full(8, 5.0))


@pytest.mark.parametrize(
    "statement", ["from .notes import seen", "from . import notes; seen = notes.seen"]
)
def test_a_module_that_the_trial_was_first_to_import_is_left_unchanged(mesh, package, statement):
    tried = package(statement)
    del sys.modules["tried.notes"], tried.notes
    y = sk.map_blocks(tried.noting, sk.full(8, 5.0))
    assert tried.notes.seen == []
    assert y.max() == 1


@pytest.mark.parametrize("name", ["generic_filter", "generic_filter1d", "vectorized_filter"])
def test_scipy_tries_a_copy(mesh, name):
    seen, size = [], "filter_size" if name.endswith("1d") else "size"

    def remembering(window, out=None, axis=None):
        seen.append(window.max())
        return window.max(axis)

    getattr(sk.scipy.ndimage, name)(sk.ones((8, 16)), remembering, **{size: 3})
    assert seen == []
