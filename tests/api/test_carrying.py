"""An array goes to another mesh, and times go to a store and back."""

import json
import os
import signal
import tracemalloc

import numpy as np
import pytest
import zarr

import skerry as sk
from skerry.driver.data import transfers
from skerry.io.store.format import schema, zarr3
from skerry.io.store.format.manifest import Saved
from tests.support.stores import begun

DATA = np.arange(7 * 11 * 6.0).reshape(7, 11, 6)
TIMES = ["M8[s]", "M8[ns]", "m8[15m]", ">M8[D]", "m8"]


def times(dtype):
    values = np.arange(-5, 37).reshape(6, 7).astype(dtype)
    values[2, 3] = "NaT"
    return values


@pytest.mark.parametrize("tile", [400, 2**23])
@pytest.mark.parametrize(
    "code",
    ["x", "x.sum(0)", "x.sum()", "x.T[::-1]", "x.reshape(-1, 3)", "x[:0]", "x.astype('M8[s]')"],
)
def test_an_array_arrives_whole(mesh, meshes, monkeypatch, code, tile):
    monkeypatch.setattr(transfers, "_CARRIED", tile)
    moved = eval(code, {"x": sk.asarray(DATA)}).to_device(other := meshes((3,)))
    assert moved.mesh is other
    np.testing.assert_array_equal(moved.to_numpy(), eval(code, {"x": DATA}), strict=True)


def test_asarray_takes_another_mesh(mesh, meshes, monkeypatch):
    monkeypatch.setattr(transfers, "_CARRIED", 400)
    x, other = sk.asarray(DATA).rechunk(2), meshes((3,))
    moved = sk.asarray(x, "f4", device=other, placements=[sk.Shard(2)])
    assert (moved.placements, moved.chunks) == ((sk.Shard(2),), x.chunks)
    x += 1
    np.testing.assert_array_equal(moved.to_numpy(), DATA.astype("f4"), strict=True)
    assert x.to_device(sk.Mesh((4, 4), dry_run=True)).shape == x.shape
    with pytest.raises(ValueError, match="leave out copy=False"):
        sk.asarray(x, device=other, copy=False)


def test_it_is_never_gathered_and_outlasts_its_first_mesh_and_a_lost_worker():
    count = 2**24
    with sk.Mesh((2,)) as second:
        with sk.Mesh((1,)):
            x = sk.arange(count)
            tracemalloc.start()
            moved = x.to_device(second)
            peak = tracemalloc.get_traced_memory()[1]
            tracemalloc.stop()
        assert peak < moved.nbytes / 2
        os.kill(second.workers[0].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            moved.sum().item()
        second.recover()
        assert (moved == sk.arange(count)).all()


def test_times_are_saved_and_loaded(tmp_path):
    given = {str(k): times(dtype) for k, dtype in enumerate(TIMES)} | {"plain": DATA}
    with sk.Mesh((2,), store=begun(tmp_path.as_uri()), shard_above=0):
        sk.save({label: sk.asarray(x) for label, x in given.items()}, "all")
        sk.save(given["0"], "one")
    with sk.Mesh((3,), store=tmp_path.as_uri(), shard_above=0):
        loaded = {label: x.to_numpy() for label, x in sk.load("all").items()}
        np.testing.assert_array_equal(sk.load("one").to_numpy(), given["0"], strict=True)
    for label, x in given.items():
        native = x.astype(x.dtype.newbyteorder("="))
        np.testing.assert_array_equal(loaded[label], native, strict=True)
        by_zarr = zarr.open_array(tmp_path / "all" / label)[...]
        np.testing.assert_array_equal(by_zarr, native, strict=True)


@pytest.mark.parametrize("dtype", TIMES)
def test_a_header_of_times_is_known_as_sound(dtype):
    saved = Saved("v/t", (4,), "int64", 8, (4,), (1,), (("a",),), times=np.dtype(dtype).name)
    schema.check_array(saved)
    header = zarr3.metadata_files("name", "v", [saved])["v/t/zarr.json"].encode()
    assert schema.is_header_of(saved, header), json.loads(header)
    assert not schema.is_header_of(saved._replace(times=None), header)
    with pytest.raises(ValueError, match="no array is saved with the dtype 'object'"):
        schema.check_array(saved._replace(times="object"))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("dtype", TIMES[:4])
def test_open_zarr_gives_times(mesh, tmp_path, dtype, zarr_format):
    group, values = zarr.create_group(tmp_path, zarr_format=zarr_format), times(dtype)
    stored = group.create_array("t", shape=(8, 7), dtype=dtype, chunks=(2, 4))
    stored[:6] = values  # The last chunks are left out.
    expected = stored[...].astype(values.dtype.newbyteorder("="))
    for opened in sk.open_zarr(tmp_path, "t"), sk.open_zarr(tmp_path)["t"]:
        np.testing.assert_array_equal(opened[::-2, 1].to_numpy(), expected[::-2, 1], strict=True)
        np.testing.assert_array_equal(opened.to_numpy(), expected, strict=True)


@pytest.mark.parametrize("lost", ["first", "second"])
def test_a_worker_is_lost_on_the_way(monkeypatch, lost):
    """The second mesh recovers by itself, and the first does not."""
    monkeypatch.setattr(transfers, "_CARRIED", 400)
    download, reads = transfers.download, []

    def fatal(value):
        reads.append(value.shape)
        if len(reads) == 3:
            os.kill((first if lost == "first" else second).workers[0].pid, signal.SIGKILL)
        return download(value)

    with sk.Mesh((2,), shard_above=0, on_failure="recover") as second:
        kept = sk.arange(5)
        with sk.Mesh((2,), shard_above=0) as first:
            x, pids = sk.asarray(DATA), [worker.pid for worker in second.workers]
            monkeypatch.setattr(transfers, "download", fatal)
            if lost == "second":
                np.testing.assert_array_equal(x.to_device(second).to_numpy(), DATA)
            else:
                with pytest.raises(sk.MeshError):
                    x.to_device(second)
        assert kept.sum() == 10
        assert (pids == [worker.pid for worker in second.workers]) == (lost == "first")
