"""A save replaces only a version of which its script has been told, in the order of the calls."""

import contextlib
import glob
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.stores import Servers


def another_script_saves(store, name, value):
    code = f"with sk.Mesh(1, store={store!r}): sk.save(sk.full(5, {value}), {name!r})"
    subprocess.run([sys.executable, "-c", f"import skerry as sk\n{code}"], check=True)


def when(condition, action):
    def wait():
        while not condition():
            time.sleep(0.001)
        action()

    threading.Thread(target=wait, daemon=True).start()


@case("lost", 60)
def save_that_is_repeated_after_a_lost_worker_spares_an_unseen_save():
    """P45, P242. A worker is lost while a refused save keeps its arrays, so the script is told only
    of that loss. When it saves again, it must be refused."""
    sk.init_store(store := f"file://{os.path.abspath('store')}")
    with sk.Mesh(2, store=store) as mesh:
        x = sk.random.default_rng(0).random((4000, 4000))
        mesh.wait()
        another_script_saves(store, "result", 7)
        if TRIGGER:
            worker = mesh.workers[1].pid
            when(lambda: glob.glob("store/.skerry/versions/*")[1:], lambda: os.kill(worker, 9))
        with contextlib.suppress(sk.StoreError):
            try:
                sk.save(x, "result")
            except sk.MeshError:
                mesh.recover()
                sk.save(x, "result")
            raise AssertionError("the other script's save was replaced, with no refusal")
        mesh.recover()
        assert sk.load("result").to_numpy().tolist() == [7] * 5


@case("lost", 90)
def mesh_that_opened_before_its_store_was_begun_spares_a_later_save():
    """P45, P240, P242. What another script saves there was not there at the opening."""
    store = f"file://{os.path.abspath('store')}"
    if not TRIGGER:
        sk.init_store(store)
    with sk.Mesh(2, store=store):
        time.sleep(8.5)
        sk.init_store(store)
        another_script_saves(store, "result", 7)
        time.sleep(16)
        with contextlib.suppress(sk.StoreError):
            sk.save(sk.zeros(3), "result")
        found = sk.load("result").to_numpy().tolist()
    assert found == [7] * 5, f"the other script's save was replaced by {found}, with no refusal"


@case("promise", 120)
def job_that_waited_for_its_store_as_it_opened_replaces_what_was_there():
    """With `resume=`, a mesh does not open until its store answers. So it may replace what was
    there by then, and nothing later."""
    with Servers("ab") as servers:
        servers.begin()
        another_script_saves(servers.url, "result", 1)
        if TRIGGER:
            servers.stop("a", "b")
        (back := threading.Timer(10, servers.start, "ab" if TRIGGER else "")).start()
        try:
            mesh = sk.Mesh(1, store=servers.url, resume="job")
        finally:
            back.join()
        with mesh:
            another_script_saves(servers.url, "later", 7)
            sk.save(sk.full(5, 2), "result")
            with contextlib.suppress(sk.StoreError):
                sk.save(sk.full(5, 2), "later")
            assert [sk.load(x).to_numpy()[0] for x in ("result", "later")] == [2, 7]


@case("lost", 60)
def later_save_wins_over_an_earlier_threads_dask_dataset():
    """P244. A save takes its place in the order before its arrays are computed."""
    import dask.array
    import xarray as xr

    def slowly(block):
        time.sleep(2)
        return block

    sk.init_store(store := f"file://{os.path.abspath('store')}")
    with sk.Mesh(2, store=store):
        sk.save(xr.Dataset({"t": ("x", sk.zeros(4))}), "state")
        older = dask.array.ones(4).map_blocks(slowly, meta=np.ones(0))
        older = xr.Dataset({"t": ("x", older if TRIGGER else sk.asarray(older))})
        newer = xr.Dataset({"t": ("x", sk.full(4, 2.0))})
        (thread := threading.Thread(target=sk.save, args=(older, "state"))).start()
        time.sleep(1)
        sk.save(newer, "state")
        thread.join()
        found = sk.load("state").t.values.tolist()
    assert found == [2] * 4, f"the earlier save won: {found}"


@case("lost", 60)
def later_save_wins_over_an_earlier_one_of_any_kind_of_array():
    """P244. Each earlier save is held up, in reading its data, until the later has returned."""
    import dask.array
    import xarray as xr

    def held(block):
        is_reading.set()
        assert may_go_on.wait(30)
        return block

    def lazy(values):
        return dask.array.from_array(values).map_blocks(held, meta=values[:0])

    class Foreign:
        def __array__(self, dtype=None, copy=None):
            return held(np.ones(4))

    is_reading, may_go_on = threading.Event(), threading.Event()
    kinds = {
        "Dask's array": lazy(np.ones(4)),
        "a dict": {"a": lazy(np.ones(4))},
        "another library's array": Foreign(),
        "a DataArray": xr.DataArray(lazy(np.ones(4))),
        "dates": xr.Dataset({"a": ("x", lazy(np.ones(4, "M8[s]")))}),
        "strings": xr.Dataset({"a": ("x", lazy(np.array(list("abcd"))))}),
    }
    sk.init_store(store := f"file://{os.path.abspath('store')}")
    with sk.Mesh(2, store=store), ThreadPoolExecutor(1) as pool:
        kinds["strings beside ours"] = kinds["strings"].assign(b=("x", sk.ones(4)))
        for kind, older in kinds.items():
            is_reading.clear(), may_go_on.clear()
            earlier = pool.submit(sk.save, older, "state")
            assert is_reading.wait(30)
            sk.save({"later": sk.ones(2)}, "state")
            may_go_on.set()
            earlier.result()
            assert isinstance(found := sk.load("state"), dict) and "later" in found, kind


if __name__ == "__main__":
    main()
