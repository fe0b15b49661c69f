"""The line between a package's own files and a function's inputs."""

import contextlib
import importlib.util
import logging.handlers
import os
import sys
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def assert_each_call_keeps_its_gain(variable, folder="."):
    """NumPy gives 1, 2 and 3. A refusal is right too."""
    if TRIGGER:
        os.environ[variable] = os.getcwd()
    table, results = Path(folder, "gain.txt"), []
    table.parent.mkdir(exist_ok=True)
    with sk.Mesh(1):
        for gain in 1, 2, 3:
            table.write_text(str(gain))
            scaled = sk.map_blocks(lambda a: a * float(table.read_text()), sk.ones(4), dtype=float)
            results.append(scaled)
        for gain, result in enumerate(results, 1):
            with contextlib.suppress(RuntimeError):
                assert (found := float(result.max())) == gain, f"got {found} for {gain}"


@case("wrong")
def table_in_numbas_cache_folder_is_an_input():
    assert_each_call_keeps_its_gain("NUMBA_CACHE_DIR")


@case("wrong")
def table_in_matplotlibs_folder_is_an_input():
    assert_each_call_keeps_its_gain("MPLCONFIGDIR")


@case("wrong")
def table_in_pythons_cache_folder_is_an_input():
    assert_each_call_keeps_its_gain("PYTHONPYCACHEPREFIX")


@case("promise")
def numba_may_fill_its_cache_folder():
    os.environ["NUMBA_CACHE_DIR"] = os.path.abspath("compiled")
    import numba

    doubled = numba.njit(cache=True)(lambda a: 2 * a)
    with sk.Mesh(1, audit=0):
        assert sk.map_blocks(doubled, sk.ones(4), dtype=float).sum() == 8


def assert_runs(function):
    data = np.arange(20.0).reshape(4, 5)
    with sk.Mesh(1, pure=None if TRIGGER else False):
        found = sk.map_blocks(function, sk.asarray(data), dtype=float).to_numpy()
    np.testing.assert_array_equal(found, function(data))


@case("promise")
def function_may_reproject_its_block():
    """GDAL tests for files that have the names of its datasets in memory."""
    from rasterio.transform import from_origin
    from rasterio.warp import calculate_default_transform, reproject

    def warped(block):
        grid, *_ = calculate_default_transform("EPSG:4326", "EPSG:3857", 5, 4, 0, 0, 5, 4)
        source = {"src_transform": from_origin(0, 4, 1, 1), "src_crs": "EPSG:4326"}
        target = {"dst_transform": grid, "dst_crs": "EPSG:3857"}
        return reproject(block, np.zeros_like(block), **source, **target)[0]

    assert_runs(warped)


@case("promise")
def function_may_mask_its_block_with_a_polygon():
    from rasterio.features import geometry_mask
    from rasterio.transform import from_origin

    land = {"type": "Polygon", "coordinates": [[(0, 0), (4, 0), (4, 4), (0, 0)]]}
    assert_runs(lambda block: block * geometry_mask([land], block.shape, from_origin(0, 4, 1, 1)))


@case("promise")
def function_may_change_its_datum_with_no_home_folder():
    """PROJ then looks for its grids in /tmp."""

    def shifted(block):
        import pyproj

        return pyproj.Transformer.from_crs(4267, 4326).transform(block + 40, block / 9 - 100)[0]

    os.environ["HOME"] = "/proc/absent"  # Not even root can make it.
    for name in "XDG_DATA_HOME", "PROJ_USER_WRITABLE_DIRECTORY", "PROJ_NETWORK":
        os.environ.pop(name, None)
    assert_runs(shifted)


@case("wrong")
def module_that_a_function_imports_has_the_table_of_the_call():
    """NumPy imports it at the call, and gives 1. A refusal is right too."""
    (table := Path("gain.txt").absolute()).write_text("1")
    os.mkdir("lab")
    Path("lab/__init__.py").touch()
    Path("lab/tables.py").write_text(f"GAIN = float(open({str(table)!r}).read())\n")
    sys.path.insert(0, os.getcwd())

    def scaled(block):
        from lab.tables import GAIN

        return block * GAIN

    with sk.Mesh(1, imports=["lab"], pure=None if TRIGGER else False):
        y = sk.map_blocks(scaled, sk.ones(4), dtype=float)
        table.write_text("2")
        with contextlib.suppress(RuntimeError):
            assert (found := float(y.max())) == 1, f"got {found} for 1"


def late_importer(folder, text):
    """Return a function that imports the module `lab.tables`, which has this text."""
    os.makedirs(f"{folder}/lab")
    Path(folder, "lab/__init__.py").touch()
    Path(folder, "lab/tables.py").write_text(text)
    sys.path.insert(0, os.path.abspath(folder))

    def scaled(block):
        from lab.tables import GAIN

        return block * GAIN

    return scaled


@case("wrong")
def late_import_of_an_installed_module_is_refused_until_the_script_imports_it():
    np.save("gain.npy", 3.0)
    scaled = late_importer("site-packages", "import numpy\nGAIN = float(numpy.load('gain.npy'))")
    advice = r"gain\.npy as it imports lab\.tables, which your script could import first"
    with sk.Mesh(1, imports=["lab"]), pytest.raises(RuntimeError, match=advice):
        float(sk.map_blocks(scaled, sk.ones(4), dtype=float).max())
    __import__("lab.tables")
    with sk.Mesh(1, imports=["lab"]):
        assert sk.map_blocks(scaled, sk.ones(4), dtype=float).max() == 3


@case("promise")
def late_import_that_reads_no_table_is_no_touch():
    """netCDF4 looks for its settings as it is imported, and Python caches the module's code."""
    os.environ["PYTHONPYCACHEPREFIX"] = os.path.abspath("compiled")
    text = "import netCDF4, scipy.signal\ntry: from . import extras\nexcept ImportError: GAIN = 3"
    scaled = late_importer("checkout", text)
    with sk.Mesh(1, imports=["lab"]):
        assert sk.map_blocks(scaled, sk.ones(4), dtype=float).max() == 3


@case("wrong")
def settings_that_a_function_loads_as_a_module_are_those_of_the_call():
    """NumPy gives 1, 20 and 300. A refusal is right too."""
    path = os.path.abspath("settings.py")

    def scaled(block):
        spec = importlib.util.spec_from_file_location("settings", path)
        spec.loader.exec_module(settings := importlib.util.module_from_spec(spec))
        return block * settings.GAIN

    with sk.Mesh(1, pure=None if TRIGGER else False):
        results = []
        for gain in 1, 20, 300:
            Path(path).write_text(f"GAIN = {gain}")
            results.append(sk.map_blocks(scaled, sk.ones(4), dtype=float))
        try:
            found = [float(x.max()) for x in results]
        except RuntimeError as error:
            assert "pure=False" in str(error)
        else:
            assert found == [1, 20, 300], f"got {found}"


@case("wrong")
def table_in_a_listed_packages_own_cache_is_an_input():
    assert_each_call_keeps_its_gain("XDG_CACHE_HOME", "fsspec")


@case("wrong")
def table_in_a_data_folder_with_a_listed_packages_name_is_an_input():
    assert_each_call_keeps_its_gain("XDG_DATA_HOME", "xarray")


@known_bug
@case("wrong")
def table_in_a_cache_that_its_package_really_uses_is_an_input():
    assert_each_call_keeps_its_gain("XDG_CACHE_HOME", "matplotlib")


@known_bug
@case("promise")
def function_may_write_to_a_rotating_log():
    def log_to_a_file():
        kind = logging.handlers.RotatingFileHandler if TRIGGER else logging.FileHandler
        logging.getLogger("lab").addHandler(kind("lab.log"))

    def doubled(block):
        logging.getLogger("lab").warning("another block")
        return 2 * block

    with sk.Mesh(1, setup=log_to_a_file):
        assert sk.map_blocks(doubled, sk.ones(4), dtype=float).sum() == 8


@known_bug
@case("crash")
def script_may_use_a_package_that_its_function_imported_first():
    import xarray as xr

    def plus_the_mean(values):
        import xclim

        days = {"time": xr.date_range("2000", periods=366)}
        x = xr.DataArray(np.resize(values, 366), days, attrs={"units": "K"})
        return values + xclim.atmos.tg_mean(x).tg_mean.item()

    if not TRIGGER:
        plus_the_mean(np.ones(4))
    with sk.Mesh(1):
        found = sk.map_blocks(plus_the_mean, sk.ones(4), dtype=float).to_numpy()
        np.testing.assert_array_equal(found, plus_the_mean(np.ones(4)))


if __name__ == "__main__":
    main()
