"""A write through a store that caches builds on what is stored, and is seen through it."""

import gzip
import os
import threading

import dask.array
import fsspec
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.experimental.cache_store import CacheStore
from zarr.storage import LocalStore, MemoryStore, WrapperStore

import skerry as sk
from skerry.io.formats.zarr import staleness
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


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("outer", [lambda store: store, WrapperStore], ids=["bare", "wrapped"])
def test_appends_through_zarrs_cache_all_stay(mesh, plain, version, outer):
    """Each adds to a chunk that the cache has."""
    chunks = {"v": {"chunks": (5, 4)}, "time": {"chunks": (5,)}}
    days(0, 2).to_zarr(plain, zarr_format=version, encoding=chunks)
    store = outer(cached(plain))
    for day in 2, 4:
        xr.testing.assert_equal(stored(store), days(0, day))
        days(day, day + 2, sk.asarray).to_zarr(store, append_dim="time")
    for view in plain, store:
        xr.testing.assert_equal(stored(view), days(0, 6))


def test_an_append_goes_by_what_is_stored_though_the_cache_is_behind(mesh, plain):
    days(0, 2).to_zarr(store := cached(plain))
    days(2, 4).to_zarr(plain, append_dim="time")
    days(4, 6, sk.asarray).to_zarr(store, append_dim="time")
    xr.testing.assert_equal(stored(plain), days(0, 6))


@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize("compute", [True, False])
def test_the_cache_gives_what_has_been_written_over_it(mesh, plain, mode, compute):
    def both(to, other):
        return days(0, 4, to).assign(w=days(0, 4, other).v)

    (-both(np.asarray, np.asarray)).to_zarr(store := cached(plain))
    later = both(sk.asarray, dask.array.asarray).to_zarr(store, mode=mode, compute=compute)
    if not compute:
        stored(store)
        later.compute()
    xr.testing.assert_equal(stored(store), both(np.asarray, np.asarray))


def test_so_it_does_for_a_plain_array_and_parts_of_its_shards(mesh, plain):
    store, options = cached(plain), {"chunks": (2,), "shards": (8,), "overwrite": True}
    for value in 1, 2:
        sk.to_zarr(sk.full(8, value), store, **options)
        assert_array_equal((array := zarr.open_array(store))[:2], value)
    for value in 3, 4:
        xr.namedarray.parallelcompat.guess_chunkmanager("skerry").store(
            [sk.full(2, value)], [array], regions=[(slice(2 * value - 6, 2 * value - 4),)]
        )
    assert_array_equal(array[:4], [3, 3, 4, 4])


def test_a_cache_on_disk_loses_an_earlier_scripts_entries_and_no_other_file(mesh, tmp_path):
    def opened():
        return cached(LocalStore(tmp_path / "out"), cache_store=LocalStore(tmp_path / "scratch"))

    zarr.create_array(opened(), data=np.ones(8), chunks=(4,))
    (notes := tmp_path / "scratch/notes.txt").write_text("dear")
    sk.to_zarr(sk.zeros(8), opened(), chunks=(4,), overwrite=True, config={})
    assert_array_equal(zarr.open_array(opened())[:], 0)
    assert notes.read_text() == "dear"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_appends_through_fsspecs_caches_all_stay(mesh, tmp_path, cache):
    url = f"{cache}::file://{tmp_path}/out"
    days(0, 2).to_zarr(tmp_path / "out", encoding={"v": {"chunks": (5, 4)}})
    for day in 2, 4:
        xr.testing.assert_equal(stored(url), days(0, day))
        days(day, day + 2, sk.asarray).to_zarr(url, append_dim="time")
    for view in tmp_path / "out", url:
        xr.testing.assert_equal(stored(view), days(0, 6))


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
    store = zarr.storage.FsspecStore.from_url(f"simplecache::file://{tmp_path}")
    store = WrapperStore(store) if is_wrapped else store
    for day in 0, 2:
        days(day, day + 2, sk.asarray).to_zarr(store, mode="w")
        xr.testing.assert_equal(on_the_mesh(store, is_moved), days(day, day + 2))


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


def test_a_plain_array_is_seen_through_the_url_that_it_was_written_to(mesh, tmp_path):
    for value in 1, 2:
        sk.to_zarr(sk.full(8, value), url := f"simplecache::file://{tmp_path}", overwrite=True)
        assert_array_equal(zarr.open_array(url)[:], value)


def test_appends_through_two_of_fsspecs_caches_all_stay(mesh, tmp_path):
    days(0, 2).to_zarr(tmp_path)
    options = {"append_dim": "time", "storage_options": {"file": {"auto_mkdir": True}}}
    for day in 2, 4:
        days(day, day + 2, sk.asarray).to_zarr(
            f"filecache::simplecache::file://{tmp_path}", **options
        )
    xr.testing.assert_equal(stored(tmp_path), days(0, 6))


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
    staleness.check_cached_labels(array)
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
    with pytest.raises(sk.StoreError, match="can only read"):
        sk.to_zarr(sk.full(8, 2.0), url, overwrite=True, storage_options=options)
    assert_array_equal(sk.open_zarr(url, storage_options=options), 1)


def test_appends_through_a_block_cache_all_stay(mesh, tmp_path):
    days(0, 2).to_zarr(tmp_path, encoding={"v": {"chunks": (5, 4)}})
    for day in 2, 4:
        days(day, day + 2, sk.asarray).to_zarr(f"blockcache::file://{tmp_path}", append_dim="time")
    xr.testing.assert_equal(stored(tmp_path), days(0, 6))
