"""A script's imports, printing and working folder, beside its mesh."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import xarray as xr
from xarray.core import indexing

import skerry as sk
from tests.support.cases import case, main

SKERRY = {"chunked_array_type": "skerry"}


def python(*words, seconds=80):
    return subprocess.run([sys.executable, *words], capture_output=True, text=True, timeout=seconds)


# Workers import the user's modules


@case("crash", seconds=90)
def a_module_that_uses_the_mesh_as_it_is_imported_starts_no_more_meshes():
    """A module that applies one of its own functions as it is imported starts only its own mesh."""
    Path("common.py").write_text(
        "import skerry as sk\n"
        "def double(block):\n"
        "    return 2 * block\n"
        "with open('meshes', 'a+') as log:\n"
        "    log.seek(0)\n"
        "    if len(log.read()) < 5:\n"
        "        with sk.Mesh(1):\n"
        "            print('m', end='', file=log, flush=True)\n"
        "            MASK = sk.apply_gufunc(double, '()->()', sk.ones(4)).to_numpy()\n"
    )
    python("-c", "import common")
    depth = len(Path("meshes").read_text())
    assert depth == 1, f"workers started meshes of their own, {depth} deep"


# Printing, folders and copies


@case("wrong", seconds=90)
def a_script_that_formats_its_results_fails_when_a_worker_dies():
    """`str` and `format` are reads, so a script whose worker dies does not end with status 0."""
    Path("job.py").write_text(
        "import os, skerry as sk\n"
        "with sk.Mesh(2) as mesh, open('totals.csv', 'w') as table:\n"
        "    totals = [sk.full(10**6, float(year)).sum() for year in range(3)]\n"
        "    os.kill(mesh.workers[1].pid, 9)\n"
        "    for year, total in enumerate(totals):\n"
        "        print(f'{year},{total:.1f}', file=table)\n"
    )
    status, table = python("job.py").returncode, Path("totals.csv").read_text()
    assert status or table == "0,0.0\n1,1000000.0\n2,2000000.0\n", f"status 0, with {table!r}"


class Raw(xr.backends.BackendArray):
    """As in xarray's guide to backends, it keeps its file's name as it was given."""

    shape, dtype = (40, 50), np.dtype(float)

    def __init__(self, path):
        self.path = path

    def __getitem__(self, key):
        basic = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, basic, self.read)

    def read(self, key):
        return np.fromfile(self.path).reshape(self.shape)[key]


class RawBackend(xr.backends.BackendEntrypoint):
    def open_dataset(self, filename_or_obj, *, drop_variables=None):
        return xr.Dataset({"sst": (("y", "x"), indexing.LazilyIndexedArray(Raw(filename_or_obj)))})


@case("wrong", seconds=60)
def each_folder_gives_its_own_file_whatever_the_backend():
    """A loop that changes into each run's folder, and opens a bare name, gets that run's data."""
    top, means = Path.cwd(), []
    for run in range(3):
        (top / f"run-{run}").mkdir()
        np.full(Raw.shape, float(run)).tofile(top / f"run-{run}/sst.raw")
    os.chdir(top / "run-0")  # where the first array would start a mesh
    with sk.Mesh(2):
        for run in range(3):
            os.chdir(top / f"run-{run}")
            ds = xr.open_dataset("sst.raw", engine=RawBackend, chunks={}, **SKERRY)
            means.append(float(ds.sst.mean()))
    assert means == [0, 1, 2], f"the runs' means are {means}"


if __name__ == "__main__":
    main()
