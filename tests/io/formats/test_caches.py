"""Workers read past a cache, and a write through one is refused."""

import gzip
import os
import threading

import fsspec
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.experimental.cache_store import CacheStore
from zarr.storage import FsspecStore, LocalStore, MemoryStore, WrapperStore

import skerry as sk
from skerry.integrations import writing
from skerry.io.formats.zarr import stores
from tests.io.formats.test_publishing import objects  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture(autouse=True)
def safe_caches(monkeypatch):
    """Zarr reads on several threads, among which fsspec's caches lose entries and give out files
    that are half copied. These tests' own reads would meet that."""
    lock = threading.RLock()
    for kind in map(fsspec.get_filesystem_class, ["simplecache", "filecache"]):

        def opened(self, *args, original=kind._open, **kwargs):
            with lock:
                return original(self, *args, **kwargs)

        monkeypatch.setattr(kind, "_open", opened)


def days(start, stop, to=np.asarray):
    values = np.arange(start, stop, dtype=float)[:, None] + np.ones(4)
    return xr.Dataset({"v": (("time", "x"), to(values))}, {"time": np.arange(start, stop)})


def stored(store):
    return xr.load_dataset(store, engine="zarr")


def cached(store, **options):
    return CacheStore(store, **{"cache_store": MemoryStore()} | options)


@pytest.fixture(params=["disk", "objects"])
def plain(request, tmp_path):
    is_local = request.param == "disk"
    return LocalStore(tmp_path / "out") if is_local else request.getfixturevalue("objects")


def by_url(cache):
    return lambda path: f"{cache}::file://{path}"


CACHES = {
    "zarr": lambda path: cached(LocalStore(path)),
    "wrapped zarr": lambda path: WrapperStore(cached(LocalStore(path))),
    "wrapped fsspec": lambda path: WrapperStore(FsspecStore.from_url(by_url("simplecache")(path))),
    **{x: by_url(x) for x in ("simplecache", "filecache", "blockcache", "filecache::simplecache")},
}
WRITES = {
    "append": lambda to: days(2, 4, sk.asarray).to_zarr(to, append_dim="time"),
    "replace": lambda to: days(2, 4, sk.asarray).to_zarr(to, mode="w"),
    "template": lambda to: days(2, 4, sk.asarray).to_zarr(to, mode="w", compute=False),
    "array": lambda to: sk.to_zarr(sk.zeros((2, 4)), to, "v", overwrite=True),
    "store": lambda to: writing.store(sk.zeros((2, 4)), zarr.open_array(to, path="v", mode="r+")),
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("cache", CACHES)
def test_a_write_through_a_cache_is_refused_and_changes_nothing(mesh, tmp_path, cache, write):
    def contents():
        return {x: x.is_file() and x.read_bytes() for x in tmp_path.rglob("*")}

    days(0, 2).to_zarr(tmp_path)
    before = contents()
    with pytest.raises(sk.StoreError, match="behind a cache"):
        WRITES[write](CACHES[cache](tmp_path))
    assert contents() == before


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_workers_keep_no_old_chunks_in_those(mesh, tmp_path, cache):
    for value in 1, 2:
        zarr.create_array(tmp_path, data=np.full(8, value), overwrite=True)
        assert_array_equal(sk.open_zarr(f"{cache}::file://{tmp_path}"), value)


class Remembering(WrapperStore):
    def __init__(self, store, ending):
        super().__init__(store)
        self.ending, self.held = ending, {}

    def _with_store(self, store):
        return Remembering(store, self.ending)

    async def get(self, key, prototype, byte_range=None):
        if self.held.get(key) is None or not key.endswith(self.ending):
            self.held[key] = await super().get(key, prototype, byte_range)
        return self.held[key]


@pytest.mark.parametrize("ending", ["", "zarr.json"])
@pytest.mark.parametrize("how", [{"append_dim": "time"}, {"mode": "w"}], ids=["append", "replace"])
def test_any_other_cache_may_make_a_store_but_not_change_one(mesh, plain, ending, how):
    async def keys():
        return {key async for key in plain.list()}

    days(0, 2, sk.asarray).to_zarr(store := Remembering(plain, ending))
    before = zarr.core.sync.sync(keys())
    with pytest.raises(sk.StoreError, match="behind a cache"):
        days(2, 4, sk.asarray).to_zarr(store, **how)
    assert zarr.core.sync.sync(keys()) == before
    xr.testing.assert_equal(stored(plain), days(0, 2))


def test_a_wrapper_that_only_changes_the_bytes_is_written_through(mesh, tmp_path):
    class Reversing(WrapperStore):
        async def get(self, key, prototype, byte_range=None):
            found = await super().get(key, prototype)
            return None if found is None else type(found).from_bytes(found.to_bytes()[::-1])

        async def set(self, key, value):
            await super().set(key, type(value).from_bytes(value.to_bytes()[::-1]))

    days(0, 2, sk.asarray).to_zarr(store := Reversing(LocalStore(tmp_path)), mode="w")
    days(2, 4, sk.asarray).to_zarr(store, append_dim="time")
    xr.testing.assert_equal(stored(store), days(0, 4))
    assert sorted(os.listdir(tmp_path)) == ["time", "v", "zarr.json"]


def on_the_mesh(store, is_moved):
    opened = xr.open_zarr(store, chunked_array_type="dask" if is_moved else "skerry")
    return opened.chunk(chunked_array_type="skerry").compute()


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_nor_behind_dask_or_a_wrapper(mesh, tmp_path, is_moved, is_wrapped):
    store = FsspecStore.from_url(f"simplecache::file://{tmp_path}")
    store = WrapperStore(store) if is_wrapped else store
    for new in days(0, 2), -days(0, 2):
        new.to_zarr(tmp_path, mode="w")
        xr.testing.assert_equal(on_the_mesh(store, is_moved), new)
        stored(store)  # which fills the cache


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("what", ["labels", "units"])
@pytest.mark.parametrize("whose", ["fsspec", "zarr"])
def test_new_values_are_not_given_the_old_dates_of_a_cache(mesh, tmp_path, is_moved, what, whose):
    def dated(data, month):
        return data.assign_coords(time=data.time.assign_attrs(units=f"days since 2020-{month}-1"))

    dated(days(0, 2), 1).to_zarr(tmp_path)
    url = f"simplecache::file://{tmp_path}" if whose == "fsspec" else cached(LocalStore(tmp_path))
    old = on_the_mesh(url, is_moved)
    xr.decode_cf(dated(days(2, 4), 1)).to_zarr(tmp_path, append_dim="time")
    xr.testing.assert_equal(on_the_mesh(url, is_moved), old)
    new = dated(days(2, 4), 1) if what == "labels" else dated(-days(0, 2), 2)
    new.to_zarr(tmp_path, mode="w")
    with pytest.raises(sk.StoreError, match="Clear the cache"):
        on_the_mesh(url, is_moved)


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_our_own_reads_enter_fsspecs_caches_one_at_a_time(mesh, tmp_path, monkeypatch, cache):
    kind, entered, together = fsspec.get_filesystem_class(cache), [], threading.Event()

    def watched(self, *args, original=kind._open, **kwargs):
        entered.append(None)
        try:
            together.set() if len(entered) > 1 else together.wait(0.02)
            return original(self, *args, **kwargs)
        finally:
            entered.pop()

    days(0, 4).to_zarr(tmp_path, zarr_format=2, encoding={"time": {"chunks": (1,)}})
    array = zarr.open_array(url := f"{cache}::file://{tmp_path}", path="v", mode="r")
    monkeypatch.setattr(kind, "_open", watched)
    assert_array_equal(sk.open_zarr(url, "v"), days(0, 4).v)
    assert not together.is_set()
    stores.check_cached_labels(array)
    assert not together.is_set()


def gzip_files(folder):
    for path in folder.rglob("*"):
        if path.is_file():
            path.write_bytes(gzip.compress(path.read_bytes()))


@pytest.mark.parametrize("shards", [None, (8,)])
@pytest.mark.parametrize(
    ("cache", "compression"),
    [("blockcache", None), ("simplecache", "gzip"), ("filecache", "gzip"), ("filecache", "infer")],
)
def test_workers_go_past_the_other_caches_too(mesh, tmp_path, cache, compression, shards):
    options = {cache: {"cache_storage": str(tmp_path / "cache"), "compression": compression}}
    for values in np.arange(16), -np.arange(16):
        zarr.create_array(tmp_path / "a", data=values, chunks=(2,), shards=shards, overwrite=True)
        if compression == "gzip":
            gzip_files(tmp_path / "a")
        opened = sk.open_zarr(f"{cache}::file://{tmp_path}/a", storage_options=options)
        assert_array_equal(opened[3:], values[3:])


def test_a_cache_that_decompresses_takes_no_write(mesh, tmp_path):
    zarr.create_array(tmp_path, data=np.ones(8))
    gzip_files(tmp_path)
    url, options = f"simplecache::file://{tmp_path}", {"simplecache": {"compression": "gzip"}}
    with pytest.raises(sk.StoreError, match="behind a cache"):
        sk.to_zarr(sk.full(8, 2.0), url, overwrite=True, storage_options=options)
    assert_array_equal(sk.open_zarr(url, storage_options=options), 1)
