"""A dead worker is reported while another thread than the main one hangs in an opening."""

import asyncio
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy as np
import pytest
import zarr

import skerry as sk

xr = pytest.importorskip("xarray")
OURS = {"chunks": {}, "chunked_array_type": "skerry", "engine": "zarr"}


@pytest.mark.parametrize("source", ["wildcard", "store", "mapper"])
def test_an_opening_by_no_plain_path_does_not_hide_a_dead_worker(tmp_path, monkeypatch, source):
    def list_slowly(*_):
        os.kill(pid, signal.SIGKILL)
        is_back.wait()
        return []

    async def get_slowly(*_, **__):
        for victim in alive[:]:
            alive.clear()
            os.kill(victim, signal.SIGKILL)
        await asyncio.to_thread(is_back.wait)

    def work():
        with mesh.as_default():
            if source == "wildcard":
                return float(xr.open_mfdataset(f"{tmp_path}/*.zarr", **OURS).v.sum())
            store = zarr.storage.LocalStore(path) if source == "store" else fsspec.get_mapper(path)
            return float(xr.open_dataset(store, **OURS).v.sum())

    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr(path := str(tmp_path / "in.zarr"))
    with sk.Mesh(1) as mesh, ThreadPoolExecutor() as pool:
        is_back, alive = threading.Event(), [pid := mesh.workers[0].pid]
        assert pool.submit(work).result(120) == 3
        monkeypatch.setattr(xr.backends.common, "glob", list_slowly)
        for kind in zarr.storage.LocalStore, zarr.storage.FsspecStore:
            monkeypatch.setattr(kind, "get", get_slowly)
        try:
            with pytest.raises(sk.MeshError, match="killed"):
                pool.submit(work).result(60)
        finally:
            is_back.set()
