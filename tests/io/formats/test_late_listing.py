"""A large Zarr array in a bucket is listed only where it is read. Any change to one raises."""

import os
import pickle
import subprocess
import sys
import threading
import time
import uuid
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.io.formats import versions
from skerry.io.formats.reading.archives import Watched
from skerry.io.formats.zarr import clocks, listing, plain, stores

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

ROWS, FIRST, SECOND = 30_000, slice(120, 130), slice(25_000, 25_010)
SKERRY = {"chunks": {}, "chunked_array_type": "skerry"}
CHANGED = "since it was opened|is gone"


def create(store, version=3, value=1):
    """Only two runs of its chunks are there."""
    options = {"shape": (ROWS, 4), "chunks": (1, 4), "dtype": "f8", "fill_value": np.nan}
    names = {"dimension_names": "tx"} if version == 3 else {}
    array = zarr.create_array(store, name="sst", zarr_format=version, **options, **names)
    array[FIRST] = array[SECOND] = value
    return array


def store_of(kind, variables, bucket="ocean"):
    url = f"s3://{bucket}/{uuid.uuid4().hex}"
    where = {"key": "test", "secret": "test", "endpoint_url": variables["AWS_ENDPOINT_URL"]}
    if kind == "s3fs":
        return zarr.storage.FsspecStore.from_url(url, where)
    return stores.store_at(url, variables, read_only=False)


@pytest.fixture(params=["folder 2", "folder 3", "obstore 2", "s3fs 3"])
def array(request, tmp_path, monkeypatch):
    """It counts as too large to list at the opening, whatever it looks like."""
    monkeypatch.setattr(listing, "_CHEAP", 0)
    monkeypatch.setattr(listing, "_AFFORDABLE", 0)
    kind, version = request.param.split()
    if kind == "folder":
        return create(tmp_path / "a.zarr", int(version))
    return create(store_of(kind, request.getfixturevalue("s3")), int(version))


@pytest.fixture(params=["obstore", "s3fs"])
def bucket(request, s3):
    return store_of(request.param, s3)


@pytest.fixture
def looked_at(monkeypatch):
    """The names of the chunks whose versions this process has found."""
    names, of_path, under = [], versions.of_path, stores.FileVersions.under

    def listed(*args):
        for name, version in under(*args):
            names.append(name)
            yield name, version

    monkeypatch.setattr(versions, "of_path", lambda x, *a: names.append(x) or of_path(x, *a))
    monkeypatch.setattr(stores.FileVersions, "under", listed)
    return lambda: [x for x in names if x[-1].isdigit()]


def delete(array, row):
    stores.sync((array.store_path / array.metadata.encode_chunk_key((row, 0))).delete())


def test_opening_lists_nothing_and_a_read_only_its_own_range(mesh, array, looked_at):
    is_folder = bool(stores.local_root(array.store))  # That is listed unless it is vouched for.
    x = sk.open_zarr(array, unchanging=is_folder)
    part = x[FIRST] + 1
    assert not looked_at()
    assert_array_equal(part, 2)
    assert len(looked_at()) == 10
    if is_folder:
        assert_array_equal(sk.open_zarr(array)[128:132, 0], [1, 1, np.nan, np.nan])
    else:
        with pytest.raises(sk.StoreError, match="unchanging=True"):
            x[128:132, 0].to_numpy()
    vouched_for = sk.open_zarr(array, unchanging=True)
    assert_array_equal(vouched_for[128:132, 0], [1, 1, np.nan, np.nan])


def test_a_chunk_that_is_deleted_before_its_first_read_raises(mesh, array):
    x = sk.open_zarr(array)
    delete(array, FIRST.start)
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[FIRST].to_numpy()


def archive_in(store, rows, names="ab", tiles=1):
    """Each variable has its first, its last and a middle row."""
    options = {"shape": (rows, tiles), "chunks": (1, 1), "dtype": "f8", "fill_value": np.nan}
    arrays = [zarr.create_array(store, name=x, dimension_names="tx", **options) for x in names]
    for array in arrays:
        array.oindex[[0, 500, rows - 1]] = 1
    return arrays


OPENERS = {
    "ours": sk.open_zarr,
    "xarray's": lambda x: {
        k: v.data for k, v in xr.open_zarr(x, consolidated=False, **SKERRY).items()
    },
}


@pytest.mark.parametrize("opener", OPENERS.values(), ids=OPENERS)
@pytest.mark.parametrize("kind", ["a missing day", "land", "unfinished", "begun late"])
def test_a_sparse_archive_in_a_bucket_is_held_to_its_opening(mesh, bucket, kind, opener):
    a, b = archive_in(
        bucket, 20_000 if kind == "a missing day" else 100_000, tiles=1 + (kind == "land")
    )
    if holes := {"land": (slice(1), 1), "unfinished": (-1,), "begun late": (0,)}.get(kind):
        b[holes] = np.nan
    opened = opener(bucket)
    delete(a, 500)
    assert_array_equal(opened["b"][499:502, 0], [np.nan, 1, np.nan])
    with pytest.raises(sk.StoreError, match="is gone"):
        opened["a"][499:502].to_numpy()


def test_forty_years_of_six_daily_variables_may_lack_a_day(mesh, bucket):
    archive_in(bucket, 14_610, "abcdef")
    assert_array_equal(sk.open_zarr(bucket)["f"][499:502, 0], [np.nan, 1, np.nan])


@pytest.mark.parametrize("holed", "bc")
def test_a_hole_in_any_one_of_many_variables_is_seen(mesh, s3, holed, monkeypatch):
    monkeypatch.setattr(listing, "_CHEAP", 0)
    names = "abcdefghijklmnopq"
    arrays = archive_in(store := store_of("obstore", s3), 1001, names)
    arrays[names.index(holed)][0] = np.nan
    with listing.one_opening([], lambda: None):  # A group's members come in no fixed order.
        opened = [listing.late(x, False) for x in arrays]
    assert opened[names.index(holed)].file_versions([np.arange(1), np.arange(1)]) == 0
    assert_array_equal(sk.open_zarr(store)[holed][:2, 0], [np.nan, np.nan])


@pytest.mark.parametrize("opener", OPENERS.values(), ids=OPENERS)
def test_one_that_looks_dense_is_not_listed_if_its_variables_add_up(
    mesh, bucket, opener, looked_at
):
    archive_in(bucket, 40_000, "abc")
    opened = opener(bucket)
    assert len(looked_at()) <= 6  # the first and last of each
    assert opened["c"][500] == 1
    with pytest.raises(sk.StoreError, match="unchanging=True"):
        opened["c"][501].to_numpy()


def test_so_it_is_if_the_opening_is_what_first_loads_skerry(s3):
    store = store_of("obstore", s3)
    archive_in(store, 40_000, "abc")
    script = f"""
import pytest, xarray as xr, zarr, obstore.store
client = obstore.store.from_url("s3://ocean/{store.store.prefix}")
ds = xr.open_zarr(zarr.storage.ObjectStore(client), consolidated=False, **{SKERRY})
assert ds.c[500] == 1
with pytest.raises(Exception, match="unchanging=True"):
    ds.c[501].compute()
"""
    subprocess.run(
        [sys.executable, "-c", script], env=os.environ | s3 | {"AWS_ALLOW_HTTP": "true"}, check=True
    )


@pytest.mark.parametrize("row", [SECOND.start, SECOND.stop])
def test_a_chunk_that_is_written_before_its_first_read_raises(mesh, array, row):
    x = sk.open_zarr(array)
    array[row] = 2
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[row - 2 : row + 2].to_numpy()
    assert_array_equal(x[FIRST], 1)
    assert_array_equal(sk.open_zarr(array)[row], 2)


def test_a_chunk_that_is_deleted_after_a_read_is_not_the_fill_value(mesh, array):
    x = sk.open_zarr(array)
    assert x[FIRST].sum() == 40
    for rows in FIRST, SECOND:
        delete(array, rows.start)
    for rows in FIRST, SECOND:  # The second was never listed, and must not join the old first.
        with pytest.raises(sk.StoreError, match=CHANGED):
            x[rows.start].to_numpy()


def test_nor_is_one_of_an_array_that_is_gone_or_made_anew(mesh, array):
    gone, emptied = sk.open_zarr(array), sk.open_zarr(array)
    stores.sync(array.store_path.delete_dir())
    with pytest.raises(sk.StoreError, match=CHANGED):
        gone[FIRST].to_numpy()
    create(array.store, array.metadata.zarr_format, np.nan)
    with pytest.raises(sk.StoreError, match=CHANGED):
        emptied[FIRST].to_numpy()


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("rows", [FIRST, slice(None)])
def test_nor_is_any_that_is_deleted_from_a_folder(mesh, tmp_path, version, rows):
    x = sk.open_zarr(array := create(tmp_path, version))
    delete(array, FIRST.start)
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[rows].to_numpy()
    assert np.nansum(sk.open_zarr(array)[rows]) == (36 if rows == FIRST else 76)


@pytest.mark.parametrize("part", ["", "sst", "sst/c", "sst/c/120", "sst/c/120/0"])
@pytest.mark.parametrize("put", [os.rename, os.symlink])
def test_older_files_that_take_an_arrays_place_raise(mesh, tmp_path, part, put):
    create(tmp_path / "other", value=2), create(tmp_path / "a")
    x = sk.open_zarr(tmp_path / "a", "sst")
    os.rename(tmp_path / "a" / part, tmp_path / "away")
    put(tmp_path / "other" / part, tmp_path / "a" / part)
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[FIRST].to_numpy()


def nested(path, version, value):
    """Its chunks lie two folders deep, or three with format 3's `c`."""
    keys = {"name": "default" if version == 3 else "v2", "separator": "/"}
    options = {"shape": (600, 2, 2), "chunks": (1, 1, 1), "dtype": "f8", "fill_value": np.nan}
    array = zarr.create_array(path, zarr_format=version, chunk_key_encoding=keys, **options)
    array[7] = value
    return array


@pytest.mark.parametrize("part", ["c", "c/7", "c/7/0", "7", "7/0"])
@pytest.mark.parametrize("is_linked", [False, True])
def test_so_does_a_folder_whose_entries_change_after_its_move(mesh, tmp_path, part, is_linked):
    for name, value in ("a", 1), ("other", 2):
        nested(tmp_path / name, 3 if "c" in part else 2, value)
    place = tmp_path / "a" / part
    if is_linked:
        place.symlink_to(place := place.rename(tmp_path / "target"))
    x = sk.open_zarr(tmp_path / "a")
    place.rename(tmp_path / "away")
    (tmp_path / "other" / part).rename(place)
    (place / "partial").touch()
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[7, 0].to_numpy()


@pytest.mark.parametrize("part", ["c/7", "c/7/0/0"])
@pytest.mark.parametrize("change", ["swapped", "relinked", "gone"])
@pytest.mark.parametrize("is_walked", [False, True])
def test_so_does_a_link_that_leads_elsewhere(mesh, tmp_path, monkeypatch, part, change, is_walked):
    if is_walked:
        monkeypatch.setattr(listing, "_MOST_UNLISTED", 0)
    for name, value in ("a", 1), ("b", 2):
        nested(tmp_path / name, 3, value)
        (tmp_path / f"of {name}").mkdir()
        (tmp_path / name / part).rename(tmp_path / f"of {name}/x")
    (tmp_path / "way").symlink_to("of a")
    (link := tmp_path / "a" / part).symlink_to(os.path.relpath(tmp_path / "way/x", link.parent))
    x, y = sk.open_zarr(tmp_path / "a"), sk.open_zarr(tmp_path / "a")
    zarr.open_array(tmp_path / "a").append(np.ones((1, 2, 2)))
    assert_array_equal(y[7], 1)
    if change == "relinked":
        (tmp_path / "way").unlink()
        (tmp_path / "way").symlink_to("of b")
    else:
        (tmp_path / "of a").rename(tmp_path / "away")
    if change == "swapped":
        (tmp_path / "of b").rename(tmp_path / "of a")
    with pytest.raises(sk.StoreError, match=CHANGED):
        (x if is_walked else x[7]).to_numpy()


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("rows", [1, 600], ids=["sparse", "dense"])
def test_walking_a_folder_finds_what_asking_does(tmp_path, monkeypatch, version, rows):
    (array := nested(tmp_path, version, 1))[:rows] = 2
    array[7, 1] = np.nan
    (tmp_path / array.metadata.encode_chunk_key((600, 0, 0)).partition("/0/")[0]).mkdir()
    (tmp_path / (array.metadata.encode_chunk_key((7, 0, 0)) + "1")).touch()
    monkeypatch.setattr(listing, "_MOST_UNLISTED", 0)
    finder, numbers, found = listing._Folder(array), np.arange(1, 2400), []
    assert finder._seems_sparse(numbers) == (rows == 1)
    for is_walked in False, True:
        monkeypatch.setattr(finder, "_seems_sparse", lambda _, x=is_walked: x)
        found.append(finder.find(numbers)[0])
    monkeypatch.setattr(finder, "_is_on_a_server", lambda: True)
    assert_array_equal(*found)
    assert_array_equal(found[0], finder.find(numbers)[0])
    assert_array_equal(found[0] > 0, ~np.isnan(array[:].ravel()[1:]))


@pytest.mark.parametrize(("version", "axis"), [(3, 0), (3, 1), (3, 2), (2, 0), (2, 1), (2, 2)])
def test_folders_that_an_append_adds_to_do_not_pass_for_moved(mesh, tmp_path, version, axis):
    x = sk.open_zarr(array := nested(tmp_path, version, 1))
    more = np.full([1 if k == axis else n for k, n in enumerate(array.shape)], np.nan)
    more[7 if axis else 0] = 2
    array.append(more, axis)
    assert_array_equal(x[7], 1)
    assert np.nansum(x) == 4  # nor do its absent chunks pass for deleted


def test_an_append_does_no_harm_to_the_chunks_that_were_there(mesh, array):
    x = sk.open_zarr(array)
    array.append(np.full((2, 4), 2.0))
    assert_array_equal(x[SECOND], 1)


def test_nor_to_the_absent_ones_in_folders_that_it_leaves_alone(mesh, tmp_path):
    options = {"shape": (200, 100), "chunks": (1, 1), "dtype": "f8", "fill_value": np.nan}
    array = zarr.create_array(tmp_path, **options)
    array[:, 0] = 1
    x, y = sk.open_zarr(array), sk.open_zarr(array)
    array.append(np.full((1, 100), 2.0))
    assert np.nansum(x) == 200
    array[7, 0] = np.nan
    with pytest.raises(sk.StoreError, match=CHANGED):
        float(np.nansum(y))


@pytest.mark.parametrize("version", [2, 3])
def test_a_script_may_update_a_sparse_array_region_by_region(mesh, tmp_path, version):
    options = {"zarr_format": version, "consolidated": False}
    xr.Dataset({"sst": (("t", "x"), sk.full((3000, 4), np.nan))}).to_zarr(
        tmp_path, encoding={"sst": {"chunks": (1, 4)}}, compute=False, **options
    )
    ds = xr.open_zarr(tmp_path, **options, **SKERRY)
    for rows in slice(0, 2), slice(2, 4):
        ds.isel(t=rows).fillna(7).to_zarr(tmp_path, region={"t": rows}, **options)
    assert_array_equal(zarr.open_array(tmp_path / "sst")[:5, 0], [7, 7, 7, 7, np.nan])


@pytest.mark.parametrize("version", [2, 3])
def test_a_script_may_rewrite_each_new_chunk_once_it_has_read_it(mesh, tmp_path, version):
    x = sk.open_zarr(array := create(tmp_path, version))
    for row in range(ROWS)[FIRST]:
        array[row] = 2 * x[row].to_numpy()
    assert_array_equal(array[FIRST], 2)
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[FIRST].to_numpy()


def set_our_clock(monkeypatch, seconds_ahead):
    ours = SimpleNamespace(time_ns=lambda: time.time_ns() + seconds_ahead * 10**9, sleep=time.sleep)
    monkeypatch.setattr(clocks, "time", ours)


@pytest.mark.parametrize("seconds_ahead", [600, 86_400, -86_400])
def test_the_stores_own_clock_dates_the_opening(mesh, array, monkeypatch, seconds_ahead):
    set_our_clock(monkeypatch, seconds_ahead)
    x = sk.open_zarr(array)
    array[SECOND] = 2
    with pytest.raises(sk.StoreError, match="has changed since it was opened"):
        x[SECOND].to_numpy()
    assert x[FIRST].sum() == 40


def test_if_that_cannot_be_read_a_chunk_is_listed_or_refused(mesh, array, monkeypatch):
    set_our_clock(monkeypatch, 600)
    monkeypatch.setattr(clocks, "date_now", lambda _: 0)
    late, vouched_for = sk.open_zarr(array), sk.open_zarr(array, unchanging=True)
    monkeypatch.setattr(listing, "_AFFORDABLE", ROWS)
    listed = sk.open_zarr(array)
    array[SECOND] = 2
    for x in late, listed:
        with pytest.raises(sk.StoreError, match=CHANGED):
            x[SECOND].to_numpy()
    assert listed[FIRST].sum() == vouched_for[FIRST].sum() == 40


@pytest.mark.parametrize("kind", ["obstore", "s3fs"])
@pytest.mark.parametrize("is_affordable", [False, True])
def test_an_older_version_that_a_deletion_brings_back_raises(
    mesh, s3, monkeypatch, kind, is_affordable
):
    import s3fs

    monkeypatch.setattr(listing, "_CHEAP", 0)
    monkeypatch.setattr(listing, "_AFFORDABLE", ROWS * is_affordable)
    where = {"key": "test", "secret": "test", "endpoint_url": s3["AWS_ENDPOINT_URL"]}
    (files := s3fs.S3FileSystem(**where)).mkdir(bucket := uuid.uuid4().hex)
    files.make_bucket_versioned(bucket)
    (array := create(store_of(kind, s3, bucket)))[FIRST] = 2
    array.oindex[[0, ROWS - 1]] = 2  # so that its sample has no hole
    x = sk.open_zarr(array)
    (path,) = (x for x in files.find(bucket) if x.endswith(f"/{FIRST.start}/0"))
    latest = {"VersionId": files.info(path, refresh=True)["VersionId"]}
    files.call_s3("delete_object", Bucket=bucket, Key=path.partition("/")[2], **latest)
    assert_array_equal(array[FIRST.start], 1)
    with pytest.raises(sk.StoreError, match=CHANGED):
        x[FIRST.start].to_numpy()
    if is_affordable:
        assert_array_equal(x[FIRST.start + 1], 2)


def test_a_chunk_that_was_forbidden_is_asked_about_again(s3, monkeypatch):
    monkeypatch.setattr(listing, "_CHEAP", 0)
    monkeypatch.setattr(listing, "_AFFORDABLE", 0)
    opened = listing.late(create(store_of("obstore", s3)), False)
    parts = [np.array([FIRST.start]), np.arange(1)]
    with monkeypatch.context() as patch:
        patch.setattr(stores.FileVersions, "of", lambda *_: versions.UNKNOWN)
        assert opened.file_versions(parts) == versions.UNKNOWN
    assert opened.file_versions(parts) > versions.UNDATED


def test_a_file_server_that_stops_answering_ends_the_listing(tmp_path, monkeypatch):
    finder, released = listing._Folder(create(tmp_path)), threading.Event()
    monkeypatch.setattr(finder, "_is_on_a_server", lambda: True)
    monkeypatch.setattr(listing, "PATIENCE", 0.1)
    monkeypatch.setattr(versions, "of_path", lambda *_: released.wait())
    try:
        with pytest.raises(sk.StoreError, match="has not answered"):
            finder.find(np.arange(2000))
    finally:
        released.set()


def test_a_dry_run_opens_an_array_on_a_file_server(tmp_path, monkeypatch):
    create(tmp_path)
    monkeypatch.setattr(listing, "is_local", lambda _: False)
    with sk.Mesh(2, dry_run=True, sandbox=False):
        assert sk.open_zarr(tmp_path, "sst")[FIRST].shape == (10, 4)


def test_an_array_that_is_rewritten_as_it_is_read_gives_one_version_or_raises(mesh, array):
    def rewrite():
        for row in reversed([*range(ROWS)[FIRST], *range(ROWS)[SECOND]]):
            array[row] = 2

    x, writer, outcomes = sk.open_zarr(array), threading.Thread(target=rewrite), set()
    outcomes.update(x[FIRST.start].to_numpy())
    writer.start()
    for row in [*range(ROWS)[FIRST], *range(ROWS)[SECOND], None]:
        if row is None:
            writer.join()
        try:
            outcomes.update(x[row or SECOND.stop - 1].to_numpy())
        except sk.StoreError:
            outcomes.add("raised")
    assert outcomes == {1, "raised"}


def test_joins_selections_and_pickles_are_listed_late_too(mesh, s3, monkeypatch):
    sought, find = [], listing._Bucket.find
    monkeypatch.setattr(listing._Bucket, "find", lambda x, own: sought.extend(own) or find(x, own))
    monkeypatch.setattr(listing, "_CHEAP", 0)
    monkeypatch.setattr(listing, "_AFFORDABLE", 0)
    arrays = [create(store_of("obstore", s3), value=k) for k in (1, 2)]
    parts = [xr.open_zarr(x.store, consolidated=False, **SKERRY).sst for x in arrays]
    copy = pickle.loads(pickle.dumps(parts[1]))
    joined = xr.concat([parts[0][: FIRST.stop], parts[1][SECOND.start :]], "t")
    assert_array_equal(joined[128:132, 0], [1, 1, 2, 2])
    assert len(sought) == 4
    arrays[1][SECOND] = 3
    for stale in joined[135], copy[SECOND]:
        with pytest.raises(sk.StoreError, match=CHANGED):
            stale.to_numpy()


def test_an_unpickled_copy_sees_that_we_have_since_deleted_its_chunks(mesh, array):
    copy = pickle.loads(pickle.dumps(xr.DataArray(sk.open_zarr(array))))
    xr.namedarray.parallelcompat.guess_chunkmanager("skerry").store(
        [sk.full((10, 4), np.nan)], [array], regions=[(FIRST, slice(None))]
    )
    with pytest.raises(sk.StoreError, match=CHANGED):
        copy[FIRST].to_numpy()


def test_a_listing_that_fails_harms_only_that_read(mesh, tmp_path, monkeypatch):
    def fail(*_):
        raise OSError("the disk is away")

    monkeypatch.setattr(listing, "_CHEAP", 0)
    x = sk.open_zarr(create(tmp_path), unchanging=True)
    with monkeypatch.context() as patch:
        patch.setattr(listing._Folder, "find", fail)
        doomed, other = x[FIRST].sum(), sk.ones(3).sum()
        assert other == 3
        with pytest.raises(sk.StoreError, match=r"cannot be listed.*the disk is away"):
            float(doomed)
    assert x[FIRST].sum() == 40


@pytest.mark.parametrize("grid", [(750_000, 1), (12_345,), (900, 40), (30, 5000), (1, 3000)])
def test_a_cover_has_each_wanted_row_under_its_own_prefix_and_costs_little(grid):
    per_row, separator = int(np.prod(grid[1:])), "." * (len(grid) > 1)
    for wanted in range(grid[0]), range(grid[0] // 2, grid[0] // 2 + 1), range(0, grid[0], 997):
        rows = dict.fromkeys(map(str, wanted), per_row)
        cost, prefixes = listing._cheapest_cover("", rows, grid, separator)
        assert all(f"{row}.".startswith(x) for x, own in prefixes.items() for row in own)
        assert cost <= min(len(rows) * -(-per_row // 1000), 2 * np.prod(grid) / 1000 + 10)


def test_a_chunk_takes_one_request_through_s3fs(s3, monkeypatch):
    import s3fs

    where = {"key": "test", "secret": "test", "endpoint_url": s3["AWS_ENDPOINT_URL"]}
    array = create(zarr.storage.FsspecStore.from_url(f"s3://ocean/{uuid.uuid4().hex}", where))
    file = Watched(plain.file_of(array), False, True).listed((range(120, 130), range(4)))
    requests, call = [], s3fs.S3FileSystem._call_s3

    async def counted(self, method, *args, **kwargs):
        requests.append(method)
        return await call(self, method, *args, **kwargs)

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", counted)
    assert_array_equal(file.read((slice(120, 130, 1), slice(0, 4, 1))), 1)
    assert requests == ["get_object"] * 10


@pytest.mark.parametrize("said", [{}, {"unchanging": True}])
def test_an_earlier_version_that_a_keyword_names_is_read(mesh, s3, tmp_path, said):
    import s3fs

    where = {"key": "test", "secret": "test", "endpoint_url": s3["AWS_ENDPOINT_URL"]}
    files, names = s3fs.S3FileSystem(**where, version_aware=True), []
    files.mkdir(bucket := uuid.uuid4().hex)
    files.make_bucket_versioned(bucket)
    for value in 1.0, 2.0:
        xr.DataArray(np.full((20, 50), value), name="sst").to_netcdf(tmp_path / "a.nc")
        files.put_file(str(tmp_path / "a.nc"), f"{bucket}/a.nc")
        names.append(files.info(f"{bucket}/a.nc", refresh=True)["VersionId"])
    file = files.open(f"{bucket}/a.nc", version_id=names[0])
    assert xr.open_dataset(file, engine="h5netcdf", **SKERRY, **said).sst.mean() == 1
