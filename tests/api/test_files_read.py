"""A cache that changes between two reads is no reason to refuse the second."""

import importlib
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

import skerry as sk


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
    with sk.Mesh(2):
        y = applied(noted)
        for row in (500, 501, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
            with open("seen", "a") as file:
                file.write("<another worker>")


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
    with sk.Mesh(2):
        y = applied(lambda line: kernels.plus(line))
        assert y[500].to_numpy()[0] == 501
        kernels.plus(1)
        assert y[501].to_numpy()[0] == 502


def test_each_block_may_read_a_file_of_its_own_in_c(tmp_path, monkeypatch):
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
        with pytest.raises(RuntimeError, match=r"501\.nc, which has changed"):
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
    def corrected(line):
        return line + (line[0] == 777 and is_there("correction"))

    monkeypatch.chdir(tmp_path)
    Path("correction" if at_first else "other").touch()
    with sk.Mesh(1):
        y = applied(corrected)
        y[1].to_numpy()
        assert y[700:800].to_numpy()[77, 0] == 777 + at_first
        Path("correction").unlink() if at_first else Path("correction").touch()
        with pytest.raises(RuntimeError, match=r"looked for .*correction"):
            y[777].to_numpy()


def test_a_function_may_make_what_it_looks_for(tmp_path, monkeypatch):
    def noted(line):
        if not os.path.exists(name := f"{os.getpid()}.txt"):
            Path(name).touch()
        shutil.copystat(name, name, follow_symlinks=False)
        return line + 1

    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2):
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
            np.save("made.npy", 1)
        return line + 1


def with_a_folder(line):
    if not Path("made").is_dir() and line[0] == 1500:
        Path("made").mkdir(exist_ok=True)
    return line + 1


@pytest.mark.parametrize("function", [logged, cached, with_a_folder])
def test_it_may_make_that_on_another_worker(tmp_path, monkeypatch, function):
    monkeypatch.chdir(tmp_path)
    with sk.Mesh(2):
        y = applied(function)
        for row in (500, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
    assert list(tmp_path.glob("made*"))


ASKING = {
    "a listing": lambda: len(os.listdir("folder")),
    "a program": lambda: int(subprocess.check_output("ls folder | wc -l", shell=True)),
}


@pytest.mark.parametrize("way", ASKING)
def test_a_line_that_asks_is_compared_however_large_the_first_read(tmp_path, monkeypatch, way):
    monkeypatch.chdir(tmp_path)
    os.mkdir("folder")
    ask = ASKING[way]
    with sk.Mesh(1):
        rows = sk.arange(40_000.0)[:, None] + sk.zeros((40_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        y = sk.apply_gufunc(
            lambda line: line + (line[0] == 10_777 and ask()),
            *("(n)->(n)", sk.open_zarr("raw.zarr")),
            output_dtypes=float,
            vectorize=True,
        )
        y[1].to_numpy()
        assert y[10_000:20_000].to_numpy()[777, 0] == y[:20_000].to_numpy()[10_777, 0] == 10_777
        Path("folder/new").touch()
        with pytest.raises(RuntimeError, match="two different results"):
            y[10_776:10_779].to_numpy()
