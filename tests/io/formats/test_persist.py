"""After `persist()`, nothing needs the file, and no result lies or rounds differently."""

import contextlib
import os
import shutil
import signal

import numpy as np
import psutil
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import skerry as sk
from skerry.driver.recovery import copies
from tests.support.stores import begun

DATA = np.random.default_rng(0).random((12, 20, 30))
REFUSAL = r"no copy .* store=.* x\.persist\(copy=False\)"
BEFORE = {
    "whole": lambda x: x,
    "transposed": lambda x: x.T,
    "map": lambda x: x[3],
    "reversed": lambda x: x[None, ::-2, 1:],
    "listed": lambda x: x[[1, 2, 7]],
    "formula": lambda x: x * 2,
    "reshaped": lambda x: x.reshape(12, -1),
}
AFTER = [
    lambda x: x[..., 1:],
    lambda x: x[..., 2:5].T,
    lambda x: x[..., ::-3][0],
    lambda x: x[..., [0, 3, 4]],
    lambda x: x[..., :0],
    lambda x: x.T[1][None],
]
JOINS = [
    lambda x, y: np.concatenate([x, y]),
    lambda x, y: np.concatenate([x + 1, y + 1], axis=-1),
    lambda x, y: np.stack([x[..., 1:], y[..., 1:]])[1, ..., 3],
]


def opened(path, data=DATA, chunks=(3, 10, 30)):
    zarr.create_array(path, data=data, chunks=chunks)
    return sk.open_zarr(path)


@pytest.mark.parametrize("before", BEFORE.values(), ids=BEFORE)
def test_slices_and_joins_come_from_memory_and_lie_as_the_files_would(mesh, tmp_path, before):
    unread, other = (before(opened(tmp_path / name)) for name in "ab")
    kept = before(opened(tmp_path / "gone")).persist()
    shutil.rmtree(tmp_path / "gone")
    for after in (*AFTER, *(lambda x, join=join: join(x, other) for join in JOINS)):
        found, usual = after(kept), after(unread)
        assert found._spec == usual._spec
        assert_array_equal(found.to_numpy(), usual.to_numpy())


def test_a_persisted_view_may_be_written_to_while_its_unread_parent_lives(mesh, tmp_path):
    whole = opened(tmp_path / "x")
    ours, theirs = whole[1:8, ::2].persist(), DATA[1:8, ::2].copy()
    shutil.rmtree(tmp_path / "x")
    for x in ours, theirs:
        row = x[2]
        x += 1
        x[0] = 5
        x[1, 3:] *= 2
        row[...] = row[::-1] - x[3]
    assert_array_equal(ours.to_numpy(), theirs)


VIEWS = [
    *("x[6:]", "x[1:11:3, ::-2]", "x[7].T[None]", "x[:8][2:]", "x[4:9].reshape(5, -1)"),
    *("x.reshape(-1, 30)[100:]", "x[:0]", "x.diagonal()", "np.broadcast_to(x[7], (2, 20, 30))"),
]


@pytest.mark.parametrize(
    "write",
    [
        *("x[0] = 1", "x[6:] = 2", "x[::-2, 3::4] = DATA[:6, :5, :1]", "x[...] = DATA[::-1]"),
        *(
            "x.T[3] = DATA[0, :, :12]",
            "x.reshape(-1)[4300:4400] = 3",
            "x[7, 7, 7] = 4",
            "x[:0] = 5",
        ),
        *("x[7] = 6", "x[:8] = DATA[0]", "x[4:9] = DATA[0, 0]", "x.reshape(-1, 30)[...] = 7"),
        *(f"v = views[{k}]; v -= 1" for k in range(6)),
    ],
)
def test_persisted_views_follow_a_write_to_any_relative_without_the_file(mesh, tmp_path, write):
    def written(x):
        names = {"np": np, "DATA": DATA, "x": x}
        views = names["views"] = [eval(view, names) for view in VIEWS]
        if isinstance(x, sk.Array):
            for view in views:
                view.persist()
            shutil.rmtree(tmp_path / "x")
        exec(f"{write}; {write}", names)
        return views

    for ours, theirs in zip(written(opened(tmp_path / "x")), written(DATA.copy()), strict=True):
        assert_array_equal(ours.to_numpy(), theirs, strict=True)


def test_and_its_parent_sees_that(mesh, tmp_path):
    ours, theirs = opened(tmp_path / "x"), DATA.copy()
    found = []
    for whole in ours, theirs:
        x = whole[1:8, ::2]
        x = x.persist() if whole is ours else x
        x[1] += 1
        whole[2:4] *= 3
        x[...] = x[::-1]
        found.append(np.concatenate([whole.ravel(), x.ravel()]))
    assert_array_equal(*found)


@pytest.mark.parametrize("rows", [10, 1000], ids=["on the driver", "in the store"])
def test_it_outlasts_its_file_and_a_worker(tmp_path, rows):
    data = np.random.default_rng(0).random((rows, 1000))
    with sk.Mesh(2, store=begun((tmp_path / "store").as_uri()), on_failure="recover") as mesh:
        x = opened(tmp_path / "x", data, (5, 1000))
        x, y = x.persist(), (x[::-1] + 1).persist()
        shutil.rmtree(tmp_path / "x")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert_array_equal(x[1:].to_numpy(), data[1:])
        assert_array_equal(y.to_numpy(), data[::-1] + 1)


def test_an_array_that_replaces_its_own_file_with_no_copy_keeps_its_workers(tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    with sk.Mesh(1) as mesh:
        x = opened(tmp_path / "x", np.ones((1000, 1000)), (500, 1000)) * 2
        sk.to_zarr(x, tmp_path / "x", overwrite=True)
        assert not mesh.release() and x.sum() == 2 * x.size


def test_a_release_keeps_a_loaded_array_whose_save_is_damaged(tmp_path):
    with sk.Mesh(2, store=begun(tmp_path.as_uri())) as mesh:
        sk.save(sk.ones((1000, 1000)), "x")
        x = sk.load("x").persist()
        next(tmp_path.glob(".skerry/versions/*/data/c*")).write_bytes(b"junk")
        assert mesh.release() and x.sum() == x.size


@pytest.mark.parametrize("count", [3, 70_000])
def test_dates_on_the_driver_are_kept_by_persist_and_never_made_up(mesh, tmp_path, count):
    days = xr.date_range("2020", periods=count, freq="h").values
    whole = xr.Dataset({"day": ("x", days), "sst": ("x", np.ones(count))})
    whole.to_zarr(tmp_path / "x", consolidated=False)
    options = {"consolidated": False, "chunked_array_type": "skerry"}
    ds, kept = (xr.open_zarr(tmp_path / "x", **options) for _ in range(2))
    for key in [2, 0], 1, slice(None, None, -2):
        assert ds.isel(x=key).compute().equals(whole.isel(x=key))
    kept = kept.persist()
    shutil.rmtree(tmp_path / "x")
    assert kept.compute().equals(whole)
    with contextlib.suppress(sk.StoreError):
        assert_array_equal(ds.day, days)


def test_a_save_refuses_to_drop_labels(mesh):
    sst = xr.DataArray(sk.ones(2), {"x": [1, 2]}, "x")
    tree = xr.DataTree.from_dict({"run": sst.to_dataset(name="sst")})
    for labelled in (tree, {"sst": sst}, xr.Variable("x", sst.data, {"units": "K"})):
        with pytest.raises(TypeError, match="would be lost"):
            sk.save(labelled, "never")


@pytest.mark.parametrize("name", ["x.zarr", "x.nc"])
def test_so_are_scalars_which_xarray_never_chunks(mesh, tmp_path, name):
    labels = {"depth": 5.0, "day": np.datetime64("2020", "ns"), "run": "first"}
    whole, path = xr.Dataset({"sst": ("x", np.ones(4)), "crs": 7}, labels), tmp_path / name
    whole.to_netcdf(path) if name == "x.nc" else whole.to_zarr(path, consolidated=False)
    options = {} if name == "x.nc" else {"consolidated": False}
    with xr.open_dataset(path, chunks={}, chunked_array_type="skerry", **options) as ds:
        kept = ds.persist()
    path.unlink() if name == "x.nc" else shutil.rmtree(path)
    assert kept.compute().equals(whole)


def test_a_dataset_may_replace_the_store_that_it_was_persisted_from(tmp_path):
    whole = xr.Dataset({"sst": (("t", "x"), np.random.default_rng(0).random((1000, 1000)))})
    options = {"consolidated": False}
    whole.to_zarr(tmp_path, **options)
    with sk.Mesh(2):
        ds = xr.open_zarr(tmp_path, chunked_array_type="skerry", **options).persist()
        (ds + 1).to_zarr(tmp_path, mode="w", **options)
        assert ds.compute().equals(whole)
    assert xr.open_zarr(tmp_path, chunks=None, **options).equals(whole + 1)


def test_it_refuses_before_reading_if_the_store_has_no_room_either(tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    with sk.Mesh(1, store=begun((tmp_path / "store").as_uri())) as mesh:
        mesh._program.checkpoints._has_room = lambda nbytes: False
        with pytest.raises(sk.PlanError, match=REFUSAL):
            opened(tmp_path / "x", np.ones((1000, 1000)), (500, 1000)).persist()
        assert mesh.stats().bytes_read == 0


def test_or_afterwards_if_the_store_fails_and_the_file_is_still_the_source(tmp_path, monkeypatch):
    def fail(value):
        raise sk.StoreError("the disk has filled")

    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    with sk.Mesh(1, store=begun((tmp_path / "store").as_uri())) as mesh:
        mesh._program.checkpoints._write_checkpoint = fail
        x = opened(tmp_path / "x", np.ones((1000, 1000)), (500, 1000))
        with pytest.raises(sk.PlanError, match=REFUSAL):
            x.persist()
        assert mesh.release() and x.sum() == x.size


def test_without_a_copy_it_only_caches(mesh, tmp_path):
    x = opened(tmp_path / "x")
    assert x.persist(copy=False) is x
    read = mesh.stats().bytes_read
    assert_array_equal(x[2:].to_numpy(), DATA[2:])
    assert mesh.stats().bytes_read == read and not x._get().node.sources
    with pytest.raises(TypeError, match="True or False"):
        x.persist(copy="no")


@pytest.mark.parametrize("kind", ["dataset", "array", "tree", "no chunks", "dates"])
def test_xarray_refuses_alike_and_takes_the_same_argument(mesh, tmp_path, monkeypatch, kind):
    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    monkeypatch.setattr(mesh._program.checkpoints, "_write_checkpoint", None)
    monkeypatch.setattr("skerry.integrations.xarray.persisting._MOST_ON_DRIVER", 0)
    data = np.arange(2**21).astype("M8[ns]" if kind == "dates" else float)
    xr.Dataset({"sst": ("x", data)}).to_zarr(tmp_path, consolidated=False)
    ds = xr.open_zarr(tmp_path, consolidated=False, chunked_array_type="skerry")
    if kind == "no chunks":
        ds = xr.open_zarr(tmp_path, consolidated=False, chunks=None).assign(a=("t", sk.ones(4)))
    whole = ds.sst if kind == "array" else xr.DataTree(ds) if kind == "tree" else ds
    with pytest.raises(sk.PlanError, match=REFUSAL):
        whole.persist()
    cached = whole.persist(copy=False)
    assert_array_equal(cached if kind == "array" else cached["sst"], data)


@pytest.mark.parametrize("loss", ["kill", "release"])
def test_without_a_store_arrays_of_any_size_and_layout_outlast_their_file(tmp_path, loss):
    """The many small ones are more than the driver keeps in memory, and take no descriptors."""
    data = np.random.default_rng(0).random((1001, 1500))
    ways = [
        lambda x: x,
        lambda x: x.T[::-1],
        lambda x: x[None, 3:].astype("c8"),
        lambda x: np.stack([x > 0.5] * 3),
        *(lambda x, k=k: x[k : k + 340] + k for k in range(24)),
    ]
    with sk.Mesh((2, 2), on_failure="recover") as mesh:
        opened(tmp_path / "x", data, (100, 500))
        descriptors = psutil.Process().num_fds()
        kept = [way(sk.open_zarr(tmp_path / "x")).persist() for way in ways]
        assert psutil.Process().num_fds() < descriptors + 8
        shutil.rmtree(tmp_path / "x")
        kept[0][5] = -1
        for _ in range(2):
            if loss == "kill":
                os.kill(mesh.workers[1].pid, signal.SIGKILL)
            else:
                assert mesh.release() or kept[0][5, 0] == -1
            assert_array_equal(kept[0], np.where(np.arange(1001)[:, None] == 5, -1, data))
        for x, way in zip(kept[1:], ways[1:], strict=True):
            assert_array_equal(x.to_numpy(), way(data))


def test_and_so_does_one_whose_checkpoint_fails(tmp_path):
    def fail(value):
        raise sk.StoreError("the disk has filled")

    with sk.Mesh(2, store=begun((tmp_path / "store").as_uri()), on_failure="recover") as mesh:
        mesh._program.checkpoints._write_checkpoint = fail
        x = opened(tmp_path / "x", np.ones((1000, 1000)), (500, 1000)).persist()
        shutil.rmtree(tmp_path / "x")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert x.sum() == x.size


@pytest.mark.parametrize("kind", ["array", "tree", "scalar"])
def test_what_has_nothing_on_the_mesh_is_persisted_too(mesh, tmp_path, kind):
    days = xr.date_range("2020", periods=70_000, freq="h").values
    whole = xr.Dataset({"day": ("x", days), "crs": 7})
    whole.to_zarr(tmp_path / "x", consolidated=False)
    options = {"engine": "zarr", "chunks": {}, "consolidated": False}
    tree = xr.open_datatree(tmp_path / "x", chunked_array_type="skerry", **options)
    name = "crs" if kind == "scalar" else "day"
    kept = tree.persist()[name] if kind == "tree" else tree[name].persist()
    shutil.rmtree(tmp_path / "x")
    assert_array_equal(kept, whole[name])


@pytest.mark.parametrize("engine", ["h5netcdf", "scipy"])
def test_and_so_are_dates_and_names_that_another_engine_reads(mesh, tmp_path, engine):
    days = xr.date_range("2020", periods=70_000, freq="h").values
    whole = xr.Dataset({"day": ("x", days), "name": ("x", np.arange(70_000).astype("S5"))})
    whole.to_netcdf(path := tmp_path / "x.nc", engine=engine)
    with xr.open_dataset(path, engine=engine, chunks={}, chunked_array_type="skerry") as ds:
        kept = ds.persist()
    path.unlink()
    assert kept.compute().equals(whole)


@pytest.mark.parametrize("then", ["nothing", "cancel", "kill", "release"])
def test_a_file_that_has_gone_costs_a_recovery_only_its_own_arrays(tmp_path, then):
    data = np.random.default_rng(0).random((1000, 1000))
    with sk.Mesh(2, store=begun((tmp_path / "store").as_uri()), on_failure="recover") as mesh:
        sound = sk.asarray(data).cumsum(0)
        saved = opened(tmp_path / "kept", data, (100, 1000)).persist()
        first = (opened(tmp_path / "x", data, (100, 1000)) + saved).cumsum(1)
        second = sk.map_blocks(lambda block: -block, first)
        del saved
        mesh.wait()
        (tmp_path / "x").rename(tmp_path / "away")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        for _ in range(2):
            np.testing.assert_allclose(sound, data.cumsum(0))
            later = second + 1
            mesh.wait()
            for x in later, first, second:
                with pytest.raises(sk.StoreError, match="is gone"):
                    x.to_numpy()
            if then == "kill":
                os.kill(mesh.workers[1].pid, signal.SIGKILL)
            elif then != "nothing":
                getattr(mesh, then)()
        (tmp_path / "away").rename(tmp_path / "x")
        np.testing.assert_allclose(later, 1 - (2 * data).cumsum(1))


@pytest.mark.parametrize("on_failure", ["raise", "recover"])
def test_it_refuses_with_no_room_and_the_array_is_unharmed(tmp_path, monkeypatch, on_failure):
    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    with sk.Mesh(2, on_failure=on_failure) as mesh:
        x = opened(tmp_path, np.ones((1000, 1000)), (500, 1000))
        for _ in range(2):
            with pytest.raises(sk.PlanError, match=REFUSAL):
                x.persist()
            os.kill(mesh.workers[0].pid, signal.SIGKILL)
            if on_failure == "raise":
                mesh.recover()
            assert x.sum() == x.size
            x.persist(copy=False)


@pytest.mark.parametrize("place", ["a store with room for it once", "a driver with no disk"])
def test_but_first_it_tries(tmp_path, monkeypatch, place):
    has_store = "store" in place
    if has_store:
        monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    else:
        monkeypatch.setattr("skerry.worker.spill.is_in_memory", lambda folder: True)
    store = (tmp_path / "store").as_uri() if has_store else None
    with sk.Mesh(2, store=begun(store), on_failure="recover") as mesh:
        mesh._program.checkpoints._has_room = lambda nbytes: nbytes < 10**7
        x = opened(tmp_path / "x", np.ones((1000, 1000)), (500, 1000)).persist()
        shutil.rmtree(tmp_path / "x")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert x.sum() == x.size


def test_the_drivers_copies_may_pass_16_gib_if_its_disk_has_the_room(monkeypatch):
    usage = shutil.disk_usage("/")._replace(free=2**40)
    monkeypatch.setattr(shutil, "disk_usage", lambda folder: usage)
    assert copies._room([], 0.25) == 2**38


def test_many_small_uploads_cost_no_array_its_only_copy(tmp_path):
    """Together they pass what the driver keeps in memory, and the mesh has no store."""
    data = np.random.default_rng(0).random((500, 1000))
    with sk.Mesh(2, on_failure="recover") as mesh:
        mask = opened(tmp_path / "x", data, (250, 1000)).persist()
        shutil.rmtree(tmp_path / "x")
        days = [sk.asarray(data[:400] + k) for k in range(120)]
        mesh.wait()
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert_array_equal(mask.to_numpy(), data)
        for k, day in enumerate(days):
            assert_array_equal(day.to_numpy(), data[:400] + k)


def test_nor_a_persisted_one_if_the_driver_has_no_disk_either(tmp_path, monkeypatch):
    monkeypatch.setattr(copies, "MOST_ON_DISK", 0)
    data = np.random.default_rng(0).random((500, 1000))
    with sk.Mesh(2, on_failure="recover") as mesh:
        mask = opened(tmp_path / "x", data, (250, 1000)).persist()
        shutil.rmtree(tmp_path / "x")
        days = [sk.asarray(data[:400] + k) for k in range(120)]
        mesh.wait()
        del days
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert_array_equal(mask.to_numpy(), data)


def test_a_release_while_the_store_is_away_does_not_give_up_the_copy_there(tmp_path):
    def fail(value):
        raise sk.StoreError("the store is away")

    with sk.Mesh(2, store=begun((tmp_path / "store").as_uri()), on_failure="recover") as mesh:
        x = opened(tmp_path / "x", np.ones((1000, 1000)), (500, 1000)).persist()
        shutil.rmtree(tmp_path / "x")
        chunk = next(tmp_path.glob("store/.skerry/versions/*/data/c*"))
        chunk.rename(tmp_path / "away")
        mesh._program.checkpoints._write_checkpoint = fail
        assert not mesh.release()
        (tmp_path / "away").rename(chunk)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert x.sum() == x.size and mesh.release()


def test_an_empty_array_is_persisted_though_the_drivers_memory_has_its_fill(tmp_path):
    with sk.Mesh(1, on_failure="recover") as mesh:
        days = [sk.asarray(np.full(400_000, float(k))) for k in range(30)]
        zarr.create_array(tmp_path / "x", shape=(0, 5), chunks=(1, 5), dtype=float)
        empty = sk.open_zarr(tmp_path / "x").persist()
        shutil.rmtree(tmp_path / "x")
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert empty.sum() == 0 and days[2].max() == 2


def test_dates_that_stay_on_the_driver_outlast_their_file_too(mesh, tmp_path, monkeypatch):
    monkeypatch.setattr("skerry.integrations.xarray.persisting._MOST_ON_DRIVER", 0)
    dates, path = np.arange(2**16 + 1).astype("M8[ns]"), tmp_path / "floats"
    xr.Dataset({"time": ("n", dates), "sst": ("x", [1.0])}).to_zarr(path, consolidated=False)
    kept = xr.open_zarr(path, consolidated=False, chunked_array_type="skerry").persist()
    shutil.rmtree(path)
    assert_array_equal(kept.time, dates)


@pytest.mark.parametrize("wrong", [{}, {"token": bytes(16)}, {"identity": (0, 0)}])
def test_workers_write_the_copy_if_they_see_the_drivers_files(tmp_path, monkeypatch, wrong):
    def pieces_of(value):
        fetched.append(value.shape)
        yield from original(value)

    fetched, original, stripe = [], copies.transfers.pieces_of, copies._stripe
    monkeypatch.setattr(copies.transfers, "pieces_of", pieces_of)
    monkeypatch.setattr(copies, "_stripe", lambda *x: stripe(*x)._replace(**wrong if x[1] else {}))
    monkeypatch.setattr(copies, "_SHORTEST_STRIPE", 2**20)
    data = np.random.default_rng(1).random((701, 1001))
    with sk.Mesh(3, on_failure="recover") as mesh:
        kept = opened(tmp_path / "gone", data, (100, 1001)).persist()
        assert bool(fetched) == bool(wrong)
        shutil.rmtree(tmp_path / "gone")
        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        assert_array_equal(kept.to_numpy(), data)
