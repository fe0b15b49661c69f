"""The user's own code stays on the thread that opens files, though that is not the main one."""

import contextlib
import io
import sqlite3
import threading

import numpy as np
import xarray as xr
from xarray.backends.common import BACKEND_ENTRYPOINTS

import skerry as sk
from tests.support.cases import TRIGGER, case, main


def total_with(preprocess):
    options = {"chunks": {}, "chunked_array_type": "skerry", "preprocess": preprocess}
    return float(xr.open_mfdataset("?.nc", **options).v.sum())


def on_a_thread(work):
    for k in range(3):
        xr.Dataset({"v": (("t", "x"), np.ones((1, 4)))}, {"t": [k]}).to_netcdf(f"{k}.nc")
    results = []
    with sk.Mesh(2):
        if not TRIGGER:
            return work()
        (thread := threading.Thread(target=lambda: results.append(work()), daemon=True)).start()
        thread.join(30)
        assert not thread.is_alive(), "the opening has hung"
    assert results, "the opening has raised"
    return results[0]


@case("wrong")
def preprocess_sees_the_state_of_the_thread_that_opens():
    """Each of a script's threads keeps its member's scale in a `threading.local`, which
    `preprocess=` reads. On any other thread it would get the default, and nothing would raise.
    """

    class Member(threading.local):
        scale = 1

    def work():
        (member := Member()).scale = 10
        return total_with(lambda part: part * member.scale)

    assert (total := on_a_thread(work)) == 120, total


@case("hang")
def preprocess_may_take_a_lock_that_its_thread_holds():
    """A thread opens files under an `RLock`, which `preprocess=` takes again."""
    lock = threading.RLock()

    def preprocess(part):
        with lock:
            return part

    def work():
        with lock:
            return total_with(preprocess)

    assert on_a_thread(work) == 12


@case("promise")
def preprocess_may_use_its_threads_database():
    """SQLite refuses a connection that another thread has made."""

    def work():
        with contextlib.closing(sqlite3.connect(":memory:")) as catalogue:
            return total_with(lambda part: part * catalogue.execute("select 2").fetchone()[0])

    assert on_a_thread(work) == 24


@case("wrong")
def users_own_classes_run_on_the_thread_that_opens():
    """A path, a file, a store, a decoder, and a backend that is given, named or guessed."""
    threads = set()

    def noted(result):
        threads.add(threading.current_thread())
        return result

    class Name:
        def __fspath__(self):
            return noted("0.nc")

    class File(io.FileIO):
        def read(self, *size):
            return noted(super().read(*size))

        def fileno(self):
            return noted(super().fileno())

    class Store(xr.backends.InMemoryDataStore):
        def get_attrs(self):
            return noted(super().get_attrs())

    class Decoder(xr.coders.CFDatetimeCoder):
        def decode(self, variable, name=None):
            return noted(variable)

    class Backend(xr.backends.BackendEntrypoint):
        def guess_can_open(self, path):
            return noted(path == "0.mine")

        def open_dataset(self, path, *, drop_variables=None):
            return noted(xr.Dataset({"v": ("x", np.ones(4))}))

    def work():
        BACKEND_ENTRYPOINTS["mine"] = (None, Backend)
        xr.backends.refresh_engines()
        ways = {
            "path": (Name(), {}),
            "file": (File("1.nc"), {"engine": "h5netcdf"}),
            "store": (Store({"v": xr.Variable("x", np.ones(4))}), {}),
            "decoder": ("0.nc", {"decode_times": Decoder()}),
            "given": ("0.mine", {"engine": Backend}),
            "named": ("0.mine", {"engine": "mine"}),
            "guessed": ("0.mine", {}),
        }
        moved = []
        for way, (source, options) in ways.items():
            threads.clear()
            data = xr.open_dataset(source, chunks={}, chunked_array_type="skerry", **options)
            moved += [way] * (threads != {threading.current_thread()})
            assert float(data.v.sum()) == 4
        return moved

    assert not (moved := on_a_thread(work)), moved


if __name__ == "__main__":
    main()
