"""Explaining a job changes none of the script's saves, datasets and open files."""

import collections
import contextlib
import functools
import io
import mmap
import os
import tarfile
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr
from netCDF4 import Dataset

import skerry as sk
from tests.support.cases import case, main
from tests.support.stores import begun

SKERRY = {"chunked_array_type": "skerry"}
REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError


def store(name="saves"):
    return begun(f"file://{os.path.abspath(name)}")


# Explanations and dry runs must change nothing


@case("lost", seconds=60)
def a_job_that_was_explained_first_really_saves():
    """A stand-in that the job has kept in a cache does not turn the real job into a dry run."""
    xr.Dataset({"sst": (("time", "x"), np.ones((40, 50)))}).to_zarr("in.zarr")

    @functools.cache
    def archive():
        return xr.open_zarr("in.zarr", **SKERRY)

    def job():
        sk.save(archive().sst.data + 1, "result")

    with sk.Mesh(2, store=store()):
        sk.save(sk.zeros((40, 50)), "result")  # last week's
        sk.explain(job, show=False)
        try:
            job()
        except REFUSALS:
            return
        assert (sk.load("result").to_numpy() == 2).all(), "save returned, and nothing was saved"


@case("lost", seconds=60)
def explain_saves_nothing_from_any_kind_of_dict():
    """`sk.explain` saves nothing, though the arrays are in a subclass of `dict`."""

    def step(state):
        state["t"] += 1
        sk.save(state, "state")

    with sk.Mesh(2, store=store()):
        sk.save({"t": sk.full(8, 7.0)}, "state")  # the end of a long run
        with contextlib.suppress(*REFUSALS):
            sk.explain(step, collections.OrderedDict(t=sk.zeros(8)), show=False)
        found = sk.load("state")["t"].to_numpy()
    assert (found == 7).all(), f"the saved state is now {found}"


@case("wrong", seconds=60)
def explain_leaves_no_zeros_in_the_users_dataset():
    """The zeros that `past_reads=True` gives to `load()` do not stay in the real dataset."""
    with sk.Mesh(2):
        ds = xr.Dataset({"sst": (("time", "x"), sk.full((40, 50), 15.0))})
        with contextlib.suppress(*REFUSALS):
            sk.explain(lambda ds: ds.load().mean(), ds, past_reads=True, show=False)
        mean = float(ds.sst.mean())
    assert mean == 15, f"the mean of the user's dataset is now {mean}"


@case("promise", seconds=60)
def explain_does_not_close_the_real_store():
    """After explaining a job that says `with mesh:`, the real mesh can still save and load."""

    def job(mesh):
        with mesh:
            sk.save(sk.ones(8) + 1, "result")

    with sk.Mesh(2, machines=2, store=begun("saves")) as mesh:
        x = sk.ones(8)
        sk.explain(job, mesh, show=False)
        sk.save(x, "x")
        assert (sk.load("x").to_numpy() == 1).all()


@case("promise", seconds=60)
def explaining_leaves_no_new_template_behind():
    """The real job does not find a template of NumPy's data where its output is to go."""

    def job():
        xr.Dataset(coords={"x": np.arange(4)}).to_zarr("out.zarr")
        xr.Dataset({"sst": ("x", sk.ones(4))}).to_zarr("out.zarr", mode="a")

    with sk.Mesh(1):
        sk.explain(job, show=False)
    assert not os.path.exists("out.zarr"), "sk.explain has made the job's output"


@case("lost", seconds=60)
def a_file_that_was_open_before_a_look_gets_no_zeros():
    """Here that is a mapping, whose writes make no call that could be judged."""
    np.save("totals.npy", np.ones(4))
    totals = np.load("totals.npy", mmap_mode="r+")
    with sk.Mesh(1), contextlib.suppress(*REFUSALS):
        sk.explain(lambda: np.copyto(totals, sk.ones(4).to_numpy()), past_reads=True, show=False)
    assert np.load("totals.npy").all(), "the last output has gone"


@case("lost", seconds=60)
def a_mapping_that_a_look_has_made_swallows_no_later_write():
    """It is a mapping of the real file, or is refused."""
    Path("old.raw").write_bytes(b"old")
    with contextlib.suppress(*REFUSALS):
        with sk.Mesh(1, dry_run=True, sandbox=False), open("old.raw", "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"new"
        assert Path("old.raw").read_bytes() == b"new", "the write returned, but is not there"


@case("lost", seconds=60)
def a_part_of_a_file_that_a_look_has_opened_swallows_no_later_write():
    """A bare block is refused before it can open it, and a write after the block is made."""
    with h5py.File("old.h5", "w") as file:
        file["sst"] = np.zeros(4)
    with pytest.raises(sk.PlanError, match=r"sk\.explain"), sk.Mesh(1, dry_run=True):
        h5py.File("old.h5", "a")
    with h5py.File("old.h5", "a") as file:
        file["sst"][:] = 7
    assert h5py.File("old.h5")["sst"][0] == 7, "the write returned, but is not there"


@case("lost", seconds=60)
def a_streamed_tar_archive_that_was_open_before_an_explanation_gets_no_zeros():
    """Cause: its compressor keeps what it is given, and writes it after the look has ended."""

    def job():
        values = np.asarray(sk.ones(4)).tobytes()
        member = tarfile.TarInfo("sst")
        member.size = len(values)
        archive.addfile(member, io.BytesIO(values))

    with sk.Mesh(1), tarfile.open("runs.tgz", "w|gz") as archive:
        with contextlib.suppress(sk.PlanError, OSError):
            sk.explain(job, show=False, past_reads=True)
    with tarfile.open("runs.tgz") as archive:
        assert not (names := archive.getnames()), f"it has {archive.extractfile(names[0]).read()}"


@case("promise", seconds=60)
def a_folder_that_an_explained_job_remembers_is_there_for_the_real_run():
    """What the job remembers ends with its process, as the folder does."""
    make = functools.cache(lambda: os.mkdir("results"))
    with sk.Mesh(1):
        sk.explain(make, show=False)
    make()
    assert os.path.isdir("results"), "the real run has no folder to write to"


@case("promise", seconds=60)
def an_open_netcdf_file_has_its_own_class_in_a_look():
    """xarray asks whether `type(x) is Dataset`."""
    xr.Dataset({"sst": ("x", np.ones(4))}).to_netcdf("a.nc", group="ocean")
    with sk.Mesh(1, dry_run=True, sandbox=False), Dataset("a.nc") as file:
        assert type(file) is Dataset, "its type is another"
        xr.open_dataset(xr.backends.NetCDF4DataStore(file, group="ocean"))


if __name__ == "__main__":
    main()
