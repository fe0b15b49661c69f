"""An element of a function's result that is computed again has its first value, or is refused.

A change that makes no difference, as to a cache, is no reason to refuse. A probe stands for any
state that Skerry cannot watch.
"""

import importlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pyarrow
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.plan import kernel
from tests.support.probes import probes_in

CHANGED = "two different results"


def applied(function):
    sk.to_zarr(sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000)), "raw.zarr", chunks=(100, 2000))
    raw = sk.open_zarr("raw.zarr")
    return sk.apply_gufunc(function, "(n)->(n)", raw, output_dtypes=float, vectorize=True)


@pytest.mark.parametrize("way", ["append", "replace"])
def test_a_function_may_add_to_a_cache_that_workers_share(tmp_path, monkeypatch, way):
    def noted(line):
        if (known := Path("seen").read_text()).count(key := f"<{os.getpid()}>") == 0:
            with open("seen" if way == "append" else key, "a") as file:
                file.write(key if way == "append" else known + key)
            if way == "replace":
                os.replace(key, "seen")
        return line + 1

    monkeypatch.chdir(tmp_path)
    Path("seen").touch()
    with sk.Mesh(2, pure=False):
        y = applied(noted)
        for row in (500, 501, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
        with open("seen", "a") as file:
            file.write("<another program>")
        assert y[500].to_numpy()[0] == 501


def test_numba_may_add_to_its_cache(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "cached_kernels.py").write_text(
        "import numba\n@numba.njit(cache=True)\ndef plus(a): return a + 1"
    )
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(installed)
    pytest.importorskip("numba")
    kernels = importlib.import_module("cached_kernels")

    kernels.plus(np.zeros(2))
    with sk.Mesh(2, imports=["cached_kernels"]):
        y = applied(lambda line: kernels.plus(line))
        assert y[500].to_numpy()[0] == 501
        kernels.plus(1)
        assert y[501].to_numpy()[0] == 502


def test_each_block_may_read_a_file_of_its_own_in_c(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    netcdf = pytest.importorskip("netCDF4")

    def write(row, offset):
        with netcdf.Dataset(f"{row}.nc", "w") as file:
            file.offset = offset

    def calibrated(line):
        with netcdf.Dataset(f"{min(int(line[0]), 502)}.nc") as file:
            return line + file.offset

    monkeypatch.chdir(tmp_path)
    for row in (500, 501, 502):
        write(row, 1.0)
    with sk.Mesh(2):
        y = applied(calibrated)
        assert y[500].to_numpy()[0] == 501 and y[501:504].to_numpy()[0, 0] == 502
        write(501, 2.0)
        with pytest.raises(RuntimeError, match=CHANGED):
            y[501].to_numpy()


def can_be_opened(name):
    try:
        open(name).close()
    except FileNotFoundError:
        return False
    return True


@pytest.mark.parametrize(
    "is_there, at_first",
    [(os.path.isfile, True), (lambda x: Path(x).exists(), False), (can_be_opened, False)],
)
def test_a_file_that_comes_or_goes_is_a_change(tmp_path, monkeypatch, is_there, at_first):
    tmp_path = probes_in(tmp_path)

    def corrected(line):
        return line + (line[0] == 777 and is_there("correction"))

    monkeypatch.chdir(tmp_path)
    Path("correction" if at_first else "other").touch()
    with sk.Mesh(1):
        y = applied(corrected)
        y[1].to_numpy()
        assert y[700:800].to_numpy()[77, 0] == 777 + at_first
        Path("correction").unlink() if at_first else Path("correction").touch()
        with pytest.raises(RuntimeError, match=CHANGED):
            y[777].to_numpy()


@pytest.mark.parametrize("plus_one", [lambda x: x + 1, lambda x: np.add(x, 1)], ids=["+", "numpy"])
def test_a_function_may_make_what_it_looks_for(tmp_path, monkeypatch, plus_one):
    """A worker reads NumPy's metadata to check its version. That is not the function's reading."""

    def noted(line):
        if not os.path.exists(name := f"{os.getpid()}.txt"):
            Path(name).touch()
        shutil.copystat(name, name, follow_symlinks=False)
        return plus_one(line)

    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2, pure=False):
        y = applied(noted)
        for row in (500, 501, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
            for path in tmp_path.glob("*.txt"):
                path.unlink()


def logged(line):
    is_new = not os.path.exists("made")
    if line[0] == 1500:
        with open("made", "a") as file:
            print("a header" * is_new, file=file)
    return line + 1


def cached(line):
    try:
        return line + np.load("made.npy")
    except FileNotFoundError:
        if line[0] == 1500:
            np.save(draft := f"{os.getpid()}.npy", 1)
            os.replace(draft, "made.npy")  # The other worker must never open half a file.
        return line + 1


def with_a_folder(line):
    if not Path("made").is_dir() and line[0] == 1500:
        Path("made").mkdir(exist_ok=True)
    return line + 1


@pytest.mark.parametrize("function", [logged, cached, with_a_folder])
def test_it_may_make_that_on_another_worker(tmp_path, monkeypatch, function):
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2, pure=False):
        y = applied(function)
        for row in (500, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
    assert list(tmp_path.glob("made*"))


def test_a_line_that_asks_is_compared_however_large_the_first_read(tmp_path, monkeypatch):
    monkeypatch.chdir(probes_in(tmp_path))
    os.mkdir("folder")
    with sk.Mesh(1):
        rows = sk.arange(40_000.0)[:, None] + sk.zeros((40_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        y = sk.apply_gufunc(
            lambda line: line + (line[0] == 10_777 and len(os.listdir("folder"))),
            *("(n)->(n)", sk.open_zarr("raw.zarr")),
            output_dtypes=float,
            vectorize=True,
        )
        y[1].to_numpy()
        assert y[10_000:20_000].to_numpy()[777, 0] == y[:20_000].to_numpy()[10_777, 0] == 10_777
        Path("folder/new").touch()
        with pytest.raises(RuntimeError, match=CHANGED):
            y[10_776:10_779].to_numpy()


def plus_file(path, where=None):
    """A function that adds the number in a file: to all elements, or to those of one value."""
    path.write_text("1")
    return lambda a: a + float(path.read_text()) * (where is None or a == where)


def test_a_function_is_held_to_its_file_and_persist_fixes_the_result(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2):
        function = plus_file(path := tmp_path / "offset")
        y = applied(function)
        assert y[5, 0] == 6
        path.write_text("3")
        with pytest.raises(RuntimeError, match=CHANGED):
            y[1500].to_numpy()  # It shares no element and no worker with the first read.
        kept = sk.apply_gufunc(function, "()->()", sk.open_zarr("raw.zarr")).persist()
        path.write_text("4")
        assert (kept[5, 0], kept[1500, 0]) == (8, 1503)


def test_two_reads_of_other_elements_meet_one_version_of_a_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2, pure=False):
        y = applied(function := plus_file(path := tmp_path / "offset", 1500))
        assert y[5, 0] == 5
        path.write_text("2")
        assert y[1500, 0] == 1501
        assert sk.apply_gufunc(function, "()->()", sk.open_zarr("raw.zarr"))[1500, 0] == 1502


@pytest.mark.parametrize("opener", [netCDF4.Dataset, h5py.File])
def test_so_they_do_if_the_file_is_opened_in_c(tmp_path, opener):
    def offset():
        with opener(path, "r") as file:
            return file["offset"][()]

    path = tmp_path / "offset.nc"
    xr.Dataset({"offset": 1}).to_netcdf(path)
    with sk.Mesh(1, pure=False):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, tmp_path / "x", chunks=(100, 2000))
        y = sk.apply_gufunc(
            lambda line: line + offset() * (line[0] > 1000),
            *("(n)->(n)", sk.open_zarr(tmp_path / "x")),
            output_dtypes=float,
            vectorize=True,
        )
        assert y[5, 0] == 5
        xr.Dataset({"offset": 2}).to_netcdf(path)
        assert y[1500, 0] == 1501


@pytest.mark.parametrize("opener", [open, lambda name: pyarrow.OSFile(name)], ids=["Python", "C"])
def test_so_they_do_if_few_blocks_open_it_and_none_is_audited(tmp_path, monkeypatch, opener):
    def offset(line):
        if line[0] % 1000 != 777:
            return line + len(Path("other").read_text()) * (line[0] % 100 == 77)
        with opener("offset") as file:
            return line + int(file.read()) * len(Path("other").read_text())

    monkeypatch.chdir(tmp_path)
    for name in "offset", "other":
        Path(name).write_text("1")
    with sk.Mesh(2, audit=0, pure=False):
        y = applied(offset)
        assert y[700:800, 0].sum() == sum(range(700, 800)) + 1
        assert y[5, 0] == 5
        Path("offset").write_text("2")
        assert y[1777, 0] == 1778


def test_a_function_may_read_what_its_own_program_has_written(tmp_path, monkeypatch):
    def modelled(line):
        if line[0] not in (5, 10, 1500):
            return line
        subprocess.run(f"echo {line[0]} > {os.getpid()}", shell=True, check=True)
        return line + float(Path(str(os.getpid())).read_text())

    monkeypatch.chdir(tmp_path)
    with sk.Mesh(1, pure=False):
        y = applied(modelled)
        assert [y[k, 0].item() for k in (5, 1500, 10, 5)] == [10, 3000, 20, 10]


def test_a_change_is_noticed_though_the_first_read_met_only_land(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2):
        os.mkdir("folder")
        y = applied(lambda line: np.where(line < 100, np.nan, line) + len(os.listdir("folder")))
        assert np.isnan(y[5, 0].item()) and y[500, 0] == 500
        Path("folder/new").touch()
        with pytest.raises(RuntimeError, match=CHANGED):
            y[1500].to_numpy()


def test_a_recovery_holds_what_came_from_an_unstored_result(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2, on_failure="recover", memory_limit="12 MiB", spill=False) as mesh:
        sums = applied(plus_file(path := tmp_path / "offset", 777)).sum(1)
        assert sums.to_numpy()[777] == 778 * 2000
        path.write_text("2")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        with pytest.raises(RuntimeError, match=f"{CHANGED}|another result"):
            sums.to_numpy()


def test_new_workers_are_held_to_what_the_old_ones_gave(tmp_path, monkeypatch):
    tmp_path = probes_in(tmp_path)
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2, on_failure="recover") as mesh:
        y = applied(plus_file(path := tmp_path / "offset", 777))
        assert (y[1, 0], y[777, 0]) == (1, 778)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert y[770:780].max() == 779 and mesh.recoveries == 1
        path.write_text("2")
        with pytest.raises(RuntimeError, match=CHANGED):
            y[777].to_numpy()
        path.write_text("1")
        assert y[777, 0] == 778


@pytest.mark.parametrize("cells", [12, 700, 9000])
@pytest.mark.parametrize("options", [{}, {"memory_limit": "6 MiB"}], ids=str)
def test_any_two_reads_of_an_element_meet_in_a_cell(tmp_path, monkeypatch, cells, options):
    """Cells hold many places of the batch here, as they do in a very large result."""
    tmp_path = probes_in(tmp_path)
    monkeypatch.setattr(kernel, "_MOST_CELLS_OF_A_SHARD", cells)
    shape, rng = (97, 51, 410 + cells % 7), np.random.default_rng(cells)  # Plans are cached.
    data = np.arange(float(np.prod(shape))).reshape(shape)
    zarr.create_array(tmp_path / "x", data=data, chunks=(2, 20, 100))

    def around(place):
        steps, reach = rng.integers(1, 4, 3), rng.choice([0, 2, 9, 500], 3)
        reach[0] %= 11
        sides = zip(place, steps, reach, strict=True)
        return tuple(slice(k - min(n, k // step) * step, k + n + 1, step) for k, step, n in sides)

    refusals = []
    with sk.Mesh(2, audit=0, **options):
        for turn in range(4):
            place = tuple(rng.integers(shape))
            function = plus_file(path := tmp_path / "offset", data[place])
            y, wanted = (
                sk.register_rule("ijk->ijk")(function)(sk.open_zarr(tmp_path / "x")),
                function(data),
            )
            if turn == 3 and "memory_limit" in options:
                assert (y[1:] + y[:-1]).sum() == (wanted[1:] + wanted[:-1]).sum()
            else:
                for key in (around(place), around(place)):
                    np.testing.assert_array_equal(y[key].to_numpy(), wanted[key])
            path.write_text("2")
            try:  # If a read needed most of the cells, all of the result has been stored.
                np.testing.assert_array_equal(y[key := around(place)].to_numpy(), wanted[key])
            except RuntimeError as error:
                refusals.append(CHANGED in str(error))
    assert set(refusals) == {True}


def second_result(function, x):
    options = {"output_dtypes": [float, float], "vectorize": True}
    return sk.apply_gufunc(lambda a: (a, function(a)), "(n)->(n),(n)", x, **options)[1]


APPLYING = {
    "lines": lambda f, x: sk.apply_along_axis(f, 1, x),
    "columns": lambda f, x: sk.apply_along_axis(f, 0, x),
    "chunks": lambda f, x: sk.map_blocks(f, sk.rechunk(x, (100, 500)), dtype=float),
    "a stencil": lambda f, x: sk.map_overlap(f, x, depth=1, dtype=float),
    "a second result": second_result,
    "what came from it": lambda f, x: abs(sk.apply_along_axis(f, 1, x)),
}
FIRST_READS = [lambda y: y[777], lambda y: y[:, 700], lambda y: y.sum(), lambda y: y[:900].max(0)]


@pytest.mark.parametrize("limit", [None, "6 MiB"])
@pytest.mark.parametrize("way", APPLYING)
def test_a_result_that_is_stored_later_is_held_to_earlier_reads(tmp_path, way, limit):
    tmp_path = probes_in(tmp_path)
    data = np.arange(2000 * 1000.0).reshape(2000, 1000)
    zarr.create_array(tmp_path / "x", data=data, chunks=(100, 500))
    with sk.Mesh(2, memory_limit=limit, audit=0):
        for read in FIRST_READS:
            function = plus_file(path := tmp_path / "offset", data[777, 700])
            read(y := APPLYING[way](function, sk.open_zarr(tmp_path / "x"))).to_numpy()
            path.write_text("2")
            try:
                found = y.persist()[777, 700].item()
            except RuntimeError as error:
                found = CHANGED in str(error) and "refused"
            assert found in (data[777, 700] + 1, "refused")
