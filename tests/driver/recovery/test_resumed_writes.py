"""Under `resume=`, a write to Zarr that was killed carries on, if it would give the same values."""

import contextlib
import importlib
import os
import time

import fsspec
import numpy as np
import pytest
import xarray as xr
import zarr

import skerry as sk
from skerry.io.formats.zarr.publish import receipts, tree
from tests.driver.recovery.test_resuming import Crash
from tests.io.store.conftest import s3_server
from tests.support.stores import begun

pytestmark = pytest.mark.filterwarnings("ignore:this store is one folder", "ignore:Consolidated")
SHAPE, CHUNKS = (16, 512, 512), (1, 512, 512)  # Each chunk is a block of its own.
DAY = 8 * 512 * 512


def file_every_receipt(comm, shard):
    receipts._LEAST_GAP = receipts._SHARE = 0
    return shard


@pytest.fixture
def data(tmp_path):
    days = np.broadcast_to(np.arange(16.0)[:, None, None], SHAPE) + np.arange(512) % 7
    days[3] = np.nan  # xarray writes no file for it
    zarr.create_array(tmp_path / "days", data=days, chunks=CHUNKS)
    return days


@pytest.fixture(scope="module")
def bucket():
    with s3_server() as (_, variables), pytest.MonkeyPatch.context() as patch:
        for name, value in variables.items():
            patch.setenv(name, value)
        yield "s3://ocean"
        importlib.import_module("s3fs").S3FileSystem.clear_instance_cache()


@contextlib.contextmanager
def mesh_at(folder, **options):
    """Its limit has the days streamed, as a long write's are."""
    options = {"resume": "job", "memory_limit": "14 MiB"} | options
    with sk.Mesh(2, store=begun(folder / "store"), **options) as mesh:
        sk.local_map(file_every_receipt, x := sk.zeros(2), placements=x.placements).to_numpy()
        yield mesh


def days_of(folder):
    return sk.open_zarr(folder / "days", placements=(sk.Shard(0),))


def by_skerry(x, out, **options):
    sk.to_zarr(x, out, "t", chunks=CHUNKS, **options)


def by_xarray(x, out, **options):
    dataset = xr.Dataset({"t": (("day", "y", "x"), x)})
    dataset.to_zarr(out, encoding={"t": {"chunks": CHUNKS}}, **options)


def by_xarray_anew(x, out):
    by_xarray(x, out, mode="w")


def killed(folder, write, **options):
    """A run that ends once its workers have written all, and clears nothing away."""

    def die(*_):
        raise Crash

    with pytest.MonkeyPatch.context() as patch, pytest.raises(Crash), mesh_at(folder, **options):
        patch.setattr(receipts, "end", die)
        patch.setattr(tree.Tree, "clear_up", lambda *_: None)
        write(days_of(folder) * 2)


def days_read(folder, write, factor=2, **options):
    with mesh_at(folder, **options) as mesh:
        write(days_of(folder) * factor)
        return mesh.stats().bytes_read // DAY


def chunk_file(folder, day):
    (found,) = (folder / "out").glob(f"**/c/{day}/0/0")
    return found


@pytest.mark.parametrize("writer", [by_skerry, by_xarray, by_xarray_anew])
@pytest.mark.parametrize("is_in_bucket", [False, True])
def test_only_the_first_block_of_each_worker_is_computed_again(
    request, tmp_path, data, writer, is_in_bucket
):
    top = request.getfixturevalue("bucket") + f"/{writer.__name__}" if is_in_bucket else tmp_path
    out = f"{top}/out"
    killed(tmp_path, lambda x: writer(x, out))
    with contextlib.suppress(FileNotFoundError):
        assert "t" not in zarr.open_group(out, mode="r")
    assert days_read(tmp_path, lambda x: writer(x, out)) == 2
    np.testing.assert_array_equal(zarr.open_array(out, path="t", mode="r")[...], 2 * data)
    assert not list(tmp_path.glob("out/**/.skerry*"))


def test_chunks_that_are_missing_torn_or_damaged_are_computed_again(tmp_path, data):
    killed(tmp_path, write := lambda x: by_skerry(x, tmp_path / "out"))
    chunk_file(tmp_path, 1).unlink()
    os.truncate(chunk_file(tmp_path, 2), 0)
    (damaged := bytearray(chunk_file(tmp_path, 9).read_bytes()))[20] ^= 1
    chunk_file(tmp_path, 9).write_bytes(damaged)
    chunk_file(tmp_path, 10).write_bytes(chunk_file(tmp_path, 11).read_bytes())
    assert days_read(tmp_path, write) == 6
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], 2 * data)


def test_receipts_that_are_torn_cost_only_their_own_chunks(tmp_path, data):
    killed(tmp_path, write := lambda x: by_skerry(x, tmp_path / "out"))
    (torn,) = tmp_path.glob(f"out/**/{receipts.RECEIPTS}/*.1")
    os.truncate(torn, 20)
    assert days_read(tmp_path, write) == 9
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], 2 * data)


@pytest.mark.parametrize("change", ["program", "input", "codec", "format"])
def test_nothing_is_taken_over_after_a_change(tmp_path, data, change):
    killed(tmp_path, lambda x: by_skerry(x, tmp_path / "out"))
    if change == "input":
        zarr.open_array(tmp_path / "days")[5] = data[5] = -1.0
    options = {"codec": {"compressors": None}, "format": {"zarr_format": 2}}.get(change, {})
    factor = 3 if change == "program" else 2
    assert days_read(tmp_path, lambda x: by_skerry(x, tmp_path / "out", **options), factor) == 16
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], factor * data)


@pytest.mark.parametrize("is_filled", [False, True])
def test_an_input_that_has_no_chunks_is_the_same_until_it_gets_one(tmp_path, is_filled):
    days = zarr.create_array(
        tmp_path / "days", shape=SHAPE, chunks=CHUNKS, dtype="f8", fill_value=1
    )
    killed(tmp_path, write := lambda x: by_skerry(x, tmp_path / "out"))
    if is_filled:
        days[5] = 7.0
    assert days_read(tmp_path, write) == (16 if is_filled else 2)
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], 2 * days[...])


def test_a_function_of_the_users_is_run_again(tmp_path, data):
    def write(x):
        by_skerry(x.rechunk(CHUNKS).map_blocks(lambda x: x + 1, dtype=float), tmp_path / "out")

    with pytest.MonkeyPatch.context() as patch, mesh_at(tmp_path):
        patch.setattr(receipts, "begin", lambda *_: pytest.fail("its values have no digest"))
        write(days_of(tmp_path))
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], data + 1)


def test_a_pure_function_carries_on_and_is_not_blamed_for_the_receipts(tmp_path):
    def slowly(block):
        time.sleep(0.05)  # The last block's receipt is filed meanwhile.
        return block + 1

    def write(x):
        by_xarray(x.rechunk(CHUNKS).map_blocks(slowly, dtype=float), tmp_path / "out")

    # xarray's first write imports this. That changes the options and warning filters which go with
    # a function, so two runs in one process would differ as two real runs do not.
    importlib.import_module("dask.array")
    data = np.broadcast_to(np.arange(64.0)[:, None, None], (64, *SHAPE[1:]))
    zarr.create_array(tmp_path / "days", data=data, chunks=CHUNKS)
    options = {"pure": True, "memory_limit": "60 MiB"}
    killed(tmp_path, write, **options)
    assert days_read(tmp_path, write, **options) == 2
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], 2 * data + 1)


def test_a_rerun_that_is_killed_leaves_the_first_runs_chunks(tmp_path, data):
    killed(tmp_path, write := lambda x: by_skerry(x, tmp_path / "out"))
    killed(tmp_path, lambda x: write(x + 1))
    assert days_read(tmp_path, write) == 2
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "out/t")[...], 2 * data)
    assert sorted(x.name for x in (tmp_path / "out/t").iterdir()) == ["c", "zarr.json"]


@pytest.mark.parametrize("is_in_bucket", [False, True])
def test_a_rerun_removes_its_killed_runs_drafts_and_no_others(
    request, tmp_path, data, is_in_bucket
):
    def write(x):
        dataset = xr.Dataset({"t": (("day", "y", "x"), x)}, {"day": np.arange(16)})
        dataset.to_zarr(out, encoding={"t": {"chunks": CHUNKS}})

    def drafts():
        files, path = fsspec.url_to_fs(out, use_listings_cache=False)
        return {x.rpartition("/")[0] for x in files.find(path) if x.endswith("-untouched")}

    out = f"{request.getfixturevalue('bucket') if is_in_bucket else tmp_path}/drafts"
    killed(tmp_path, lambda x: write(x + 1), resume="another")
    (elsewhere := tmp_path / "elsewhere").mkdir()
    (elsewhere / "days").symlink_to(tmp_path / "days")
    killed(elsewhere, write)  # A job of the same name, in another store.
    others = drafts()
    for _ in range(2):
        killed(tmp_path, write)
    assert len(others) == 4 and len(drafts()) == 8
    days_read(tmp_path, write, factor=3)
    assert drafts() == others
    np.testing.assert_array_equal(zarr.open_array(out, path="t", mode="r")[...], 3 * data)


@pytest.mark.parametrize("writer", [by_skerry, by_xarray])
@pytest.mark.parametrize("is_finished", [False, True])
def test_nothing_but_litter_is_written_over_unasked(tmp_path, data, writer, is_finished):
    (days_read if is_finished else killed)(tmp_path, write := lambda x: writer(x, tmp_path / "out"))
    if not is_finished:
        (tmp_path / "out/t/notes.txt").touch()
    with pytest.raises(FileExistsError):
        days_read(tmp_path, write)
