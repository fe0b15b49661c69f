"""A dry run or an explanation changes nothing, through any writer, thread or process."""

import collections
import contextlib
import os
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from multiprocessing.pool import ThreadPool

import dask
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.storage import ZipStore

import skerry as sk

DATA = np.arange(24.0).reshape(6, 4)


def dataset(data):
    return xr.Dataset({"sst": (("t", "x"), data), "depth": ("t", np.ones(6))}, {"t": np.arange(6)})


def contents(folder):
    return {x: x.is_file() and x.read_bytes() for x in folder.rglob("*")}


def in_a_block(job):
    with sk.Mesh(2, dry_run=True), contextlib.suppress(sk.PlanError):
        job()


def explained(job):
    sk.explain(job, past_reads=True, show=False)


WRITERS = {
    "replace": lambda ds: ds.to_zarr("old.zarr", mode="w"),
    "new": lambda ds: ds.to_zarr("new/deeper.zarr"),
    "group": lambda ds: ds.to_zarr("old.zarr", group="more", mode="w"),
    "append": lambda ds: ds.to_zarr("old.zarr", append_dim="t"),
    "update": lambda ds: ds.to_zarr("old.zarr", mode="r+"),
    "region": lambda ds: ds.isel(t=slice(6)).to_zarr("old.zarr", region="auto"),
    "template": lambda ds: ds.to_zarr("old.zarr", mode="w", compute=False),
    "tree": lambda ds: xr.DataTree.from_dict({"a": ds}).to_zarr("old.zarr", mode="w"),
    "plain": lambda ds: sk.to_zarr(ds.sst.data, "old.zarr", "sst", overwrite=True),
    "netcdf": lambda ds: ds.to_netcdf("old.nc"),
    "netcdf update": lambda ds: ds.to_netcdf("old.nc", mode="a"),
    "netcdf later": lambda ds: ds.to_netcdf("old.nc", compute=False),
    "many": lambda ds: xr.save_mfdataset([ds, ds], ["old.nc", "new.nc"]),
    "many later": lambda ds: xr.save_mfdataset([ds], ["old.nc"], compute=False),
}


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """It holds the last run's output, and must be the same after the test."""
    monkeypatch.chdir(tmp_path)
    (-dataset(DATA)).to_zarr("old.zarr")
    (-dataset(DATA)).to_netcdf("old.nc")
    before = contents(tmp_path)
    yield
    assert contents(tmp_path) == before


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("is_real", [False, True])
@pytest.mark.parametrize("writer", WRITERS)
def test_no_writer_touches_its_target(mesh, folder, look, is_real, writer):
    real = dataset(sk.asarray(DATA)).chunk()
    look(lambda: WRITERS[writer](real if is_real else dataset(sk.asarray(DATA)).chunk()))


@pytest.mark.parametrize("writer", ["replace", "new", "update", "netcdf", "many"])
def test_zeros_that_were_made_up_reach_no_file(mesh, folder, writer):
    explained(lambda: WRITERS[writer](dataset(sk.asarray(DATA).to_numpy())))


def test_a_write_is_planned_on_top_of_an_imagined_one(mesh, folder):
    def job():
        ds = dataset(sk.asarray(DATA))
        ds.drop_vars("sst").to_zarr("old.zarr", mode="w")
        ds.to_zarr("new.zarr")
        ds.assign_coords(t=ds.t + 6).to_zarr("new.zarr", append_dim="t")
        ds.to_zarr("new.zarr", region="auto")

    assert not sk.explain(job, show=False).stopped


def test_a_delayed_write_of_a_dry_run_does_not_pretend_later(mesh, folder):
    with sk.Mesh(2, dry_run=True).as_default():
        ds = dataset(sk.asarray(DATA))
        writes = [ds.to_netcdf("new.nc", compute=False), ds.to_zarr("new.zarr", compute=False)]
    for write in writes:
        with pytest.raises(sk.PlanError, match="nothing would be written"):
            write.compute()


@pytest.mark.parametrize("writer", ["netcdf later", "many later"])
def test_a_delayed_netcdf_write_ends_a_plan_once_it_is_computed(mesh, folder, writer):
    def template():
        return WRITERS[writer](dataset(sk.asarray(DATA) + 1))

    assert not sk.explain(template, show=False).stopped
    assert sk.explain(lambda: template().compute(), show=False).stopped


def write_on_a_mesh_of_its_own(path):
    with sk.Mesh(1):
        sk.to_zarr(sk.ones(4), path)


@pytest.mark.parametrize("kind", ["threads", "processes"])
def test_a_pool_looks_only_for_the_tasks_of_a_look(mesh, tmp_path, kind):
    spawning = get_context("spawn")
    with ThreadPoolExecutor(1) if kind == "threads" else ProcessPoolExecutor(1, spawning) as pool:

        def job(name):
            pool.submit(write_on_a_mesh_of_its_own, tmp_path / name).result()

        sk.explain(job, "as the pool starts", show=False)
        job("real")
        sk.explain(job, "later", show=False)
    assert os.listdir(tmp_path) == ["real"]


@pytest.mark.parametrize("kind", ["threads", "spawn"])
def test_so_does_a_pool_of_multiprocessings_that_was_made_in_a_look(mesh, tmp_path, kind):
    pools = []

    def job(name):
        if not pools:
            pools.append((ThreadPool if kind == "threads" else get_context(kind).Pool)(1))
        pools[0].map(write_on_a_mesh_of_its_own, [tmp_path / name])

    sk.explain(job, "planned", show=False)
    with pools[0]:
        job("real")
    assert os.listdir(tmp_path) == ["real"]


def test_a_real_mesh_that_was_opened_in_a_dry_runs_block_works_after_it(tmp_path):
    with sk.Mesh(2, dry_run=True):
        mesh = sk.Mesh(1, store=tmp_path.as_uri())
        dask.delayed(int)().compute(scheduler="threads")
    with mesh:
        x = sk.arange(2**20).persist()
        assert mesh.release()
        sk.save(x, "x")
        dataset(sk.asarray(DATA)).to_zarr(tmp_path / "later", compute=False).compute()
    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "later", chunks=None).sst, DATA)


def test_a_process_that_an_explained_function_starts_writes_nothing(mesh, folder):
    command = [sys.executable, "-c", "import skerry as sk; sk.to_zarr(sk.ones(4), 'new.zarr')"]
    ends = []
    explained(lambda: ends.append(subprocess.run(command, capture_output=True, text=True)))
    assert "started during a dry run or sk.explain" in ends[0].stderr
    assert "SKERRY_LOOKING" not in os.environ


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_thread_that_a_look_starts_changes_nothing(mesh, folder, look):
    x, refusals = sk.asarray(DATA), []

    def vandal():
        for harm in (lambda: x.fill(0), lambda: sk.to_zarr(x, "new.zarr")):
            try:
                harm()
            except sk.PlanError as refusal:
                refusals.append(refusal)

    def job():
        (thread := threading.Thread(target=vandal)).start()
        thread.join()

    look(job)
    assert len(refusals) == 2
    np.testing.assert_array_equal(x, DATA)


def test_a_real_job_goes_on_beside_a_dry_run_and_so_do_its_new_threads(mesh, tmp_path):
    sizing = threading.Event()

    def job():
        sizing.wait()
        with ThreadPoolExecutor(1) as helpers:
            helpers.submit(lambda: sk.to_zarr(sk.ones(4), tmp_path / "real")).result()

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(job)
        with sk.Mesh(2, dry_run=True):
            sizing.set()
            running.result()
            pool.submit(lambda: sk.to_zarr(sk.ones(4), tmp_path / "planned")).result()
    assert os.listdir(tmp_path) == ["real"]


def test_what_an_explained_function_reaches_by_closure_is_unharmed():
    State = collections.namedtuple("State", "t")
    with sk.Mesh(1) as mesh:
        ds, x = dataset(sk.asarray(DATA)), sk.asarray(DATA)

        def job(state):
            with mesh:
                x.setflags(write=False)
                state.t[0] = 1
                ds.sst.load()
                ds.load()

        sk.explain(job, State(x.copy()), past_reads=True, show=False)
        assert x.flags.writeable
        np.testing.assert_array_equal(ds.sst, DATA)


def test_a_job_with_a_cache_can_be_explained_twice_but_not_then_run(mesh):
    cache = {}

    def job():
        return cache.setdefault("x", sk.ones(8)) + 1

    for _ in range(2):
        assert not sk.explain(job, show=False).stopped
    with pytest.raises(sk.MeshError, match=r"stand-in that was made during sk\.explain"):
        job()


TEMPLATES = {
    "zarr": lambda: dataset(DATA).drop_vars("sst").to_zarr("old.zarr", mode="w"),
    "dask": lambda: (
        dataset(DATA).chunk(chunked_array_type="dask").to_zarr("old.zarr", mode="w", compute=False)
    ),
    "netcdf": lambda: dataset(DATA).drop_vars("sst").to_netcdf("old.nc"),
}


@pytest.mark.parametrize("look", [in_a_block, explained])
@pytest.mark.parametrize("template", TEMPLATES)
def test_a_template_without_our_arrays_spares_the_last_output(mesh, folder, look, template):
    look(TEMPLATES[template])


@pytest.mark.parametrize("look", ["with sk.Mesh(2, dry_run=True): job()", "sk.explain(job)", ""])
def test_even_before_xarray_has_met_any(folder, tmp_path_factory, look):
    script = tmp_path_factory.mktemp("job") / "job.py"
    script.write_text(
        "import skerry as sk\n"
        "def job():\n"
        "    import xarray as xr\n"
        "    xr.Dataset(coords={'t': [0]}).to_zarr('old.zarr', mode='w')\n"
        "    xr.Dataset(coords={'t': [0]}).to_netcdf('old.nc')\n"
        f"{look or 'job()'}\n"
    )
    words = [] if look else ["-m", "skerry", "explain", "--mesh", "2"]
    subprocess.run([sys.executable, *words, script], check=True)


def test_operators_in_place_leave_a_dataset_that_xarray_chunked_as_it_was(mesh):
    whole = dataset(DATA).assign(day=("t", np.arange(6).astype("M8[ns]")))
    ds = whole.chunk(chunked_array_type="skerry")

    def job():
        ds["sst"] -= 1
        ds["day"] += np.timedelta64(1, "ns")

    explained(job)
    assert ds.compute().equals(whole)


FORK_SERVER = """
import multiprocessing, sys, skerry as sk

def write(path):
    with sk.Mesh(1):
        sk.to_zarr(sk.ones(4), path)

def job(target, *arguments):
    (process := multiprocessing.Process(target=target, args=arguments)).start()
    process.join()

if __name__ == "__main__":
    multiprocessing.set_start_method("forkserver")
    if sys.argv[1] == "before":
        job(int)
    with sk.Mesh(1):
        sk.explain(job, write, "planned")
    job(write, "real")
"""


@pytest.mark.parametrize("server_starts", ["before", "during"])
def test_a_fork_servers_child_is_in_a_look_only_if_that_started_it(tmp_path, server_starts):
    (tmp_path / "job.py").write_text(FORK_SERVER)
    subprocess.run([sys.executable, "job.py", server_starts], cwd=tmp_path, check=True)
    assert sorted(os.listdir(tmp_path)) == ["job.py", "real"]


def test_a_program_is_told_of_a_look_whatever_environment_it_is_given(mesh, folder):
    command = [sys.executable, "-c", "import skerry as sk; sk.to_zarr(sk.ones(4), 'new.zarr')"]
    earlier, ends = {**os.environ}, []
    explained(lambda: ends.append(subprocess.run(command, env=earlier, capture_output=True)))
    assert b"started during a dry run or sk.explain" in ends[0].stderr


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_delayed_write_of_dasks_data_does_not_pretend_later(mesh, folder, look):
    writes = []
    look(lambda: writes.append(TEMPLATES["dask"]()))
    with pytest.raises(sk.PlanError, match="nothing would be written"):
        writes[0].compute()


CHILDREN = """
import multiprocessing, subprocess, sys, skerry as sk, xarray as xr
from concurrent import futures

def write():
    xr.Dataset(coords={"t": [0]}).to_netcdf(sys.argv[3])
    xr.Dataset(coords={"t": [0]}).to_zarr("old.zarr", mode="w")

def job():
    if sys.argv[1] == "program":
        subprocess.run([sys.executable, __file__, "child", *sys.argv[2:]])
    elif sys.argv[1] == "pool":
        with futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            pool.submit(write).result()
    else:
        (process := multiprocessing.get_context(sys.argv[1]).Process(target=write)).start()
        process.join()

if __name__ == "__main__" and sys.argv[1] == "child":
    write()
elif __name__ == "__main__":
    with sk.Mesh(2, dry_run=True):
        job() if sys.argv[2] == "block" else sk.explain(job)
"""


@pytest.mark.parametrize(
    "how", ["program block", "spawn explain", "forkserver block", "pool explain"]
)
def test_a_child_that_has_used_none_of_ours_spares_the_last_output(folder, tmp_path_factory, how):
    (script := tmp_path_factory.mktemp("job") / "job.py").write_text(CHILDREN)
    subprocess.run([sys.executable, script, *how.split(), script.parent / "input.nc"], check=True)
    assert (script.parent / "input.nc").exists()


def test_the_workers_of_a_real_mesh_are_in_no_look():
    def is_told(_, block):
        return block * ("SKERRY_LOOKING" in os.environ)

    with sk.Mesh(2, dry_run=True), sk.Mesh(1):
        x = sk.ones(4)
        assert not sk.local_map(is_told, x, placements=x.placements).any()


@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_look_may_make_its_own_input_in_several_steps(mesh, tmp_path, look):
    whole, file, store = dataset(DATA), tmp_path / "input.nc", tmp_path / "input.zarr"
    file.touch()  # as `tempfile` does

    def job():
        whole[["sst"]].to_netcdf(file)
        whole[["depth"]].to_netcdf(file, mode="a")
        whole.isel(t=slice(3)).to_zarr(store)
        whole.isel(t=slice(3, 6)).to_zarr(store, append_dim="t")
        seen.extend([xr.load_dataset(file), xr.load_dataset(store, engine="zarr")])

    seen = []
    look(job)
    assert [x.equals(whole) for x in seen] == [True, True]


def test_but_not_change_what_a_real_job_has_put_there_since(tmp_path):
    template = dataset(DATA).drop_vars("sst")
    with sk.Mesh(2, dry_run=True):
        for name in ("by another", "within"):
            template.to_zarr(tmp_path / name)
        zarr.open_group(tmp_path / "by another").attrs["is_done"] = True
        template.to_zarr(tmp_path / "by another", mode="w")
        with sk.Mesh(1):
            dataset(sk.asarray(DATA)).to_zarr(tmp_path / "within", mode="a")
        dataset(-DATA).to_zarr(tmp_path / "within", mode="a")
    assert zarr.open_group(tmp_path / "by another").attrs["is_done"]
    np.testing.assert_array_equal(xr.open_zarr(tmp_path / "within", chunks=None).sst, DATA)


def test_nor_what_it_had_itself_made_before_a_real_job_wrote_there(tmp_path):
    """Each of these has only one guard, whereas a store in a folder has three."""
    store, note = {}, tmp_path / "note.txt"
    with sk.Mesh(2, dry_run=True):
        dataset(0 * DATA).to_zarr(store)
        note.write_text("imagined")
        with sk.Mesh(1):
            dataset(DATA).to_zarr(store, mode="a")
            note.write_text("real")
        dataset(-DATA).to_zarr(store, mode="a")
        note.write_text("imagined")
    np.testing.assert_array_equal(xr.open_zarr(store, chunks=None).sst, DATA)
    assert note.read_text() == "real"


@pytest.mark.filterwarnings("ignore:Duplicate name")
@pytest.mark.parametrize("look", [in_a_block, explained])
def test_a_template_spares_a_zip_file(mesh, tmp_path, look):
    with ZipStore(tmp_path / "old.zip", mode="w") as store:
        dataset(DATA).to_zarr(store)
    before = contents(tmp_path)
    look(lambda: dataset(-DATA).to_zarr(ZipStore(tmp_path / "old.zip", mode="w"), mode="w"))
    assert contents(tmp_path) == before
