"""Web servers that are silent or busy as xarray opens their files."""

import contextlib
import http.server
import threading
from pathlib import Path

import fsspec
import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry.io.formats.reading import timeouts
from tests.io.formats.cases_hdf5_and_servers import web_server
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes.remote_files import SKERRY


def _data(values):
    return xr.Dataset({"v": (("t", "x"), values)})


@case("hang", seconds=90)
def silent_server_of_a_zarr_store_is_given_up_as_xarray_opens_it():
    """P75, P7. `sk.open_zarr` raises after 22 s."""
    _data(np.ones((4, 6))).to_zarr("a.zarr", zarr_format=2)
    awake = threading.Event()
    with web_server(lambda _: TRIGGER and not awake.is_set()) as url, sk.Mesh(1):
        (waking := threading.Timer(40, awake.set)).start()
        with contextlib.suppress(*[sk.StoreError] * TRIGGER):
            xr.open_zarr(f"{url}/a.zarr", **SKERRY)
        waking.cancel()
        assert not awake.is_set(), "it was still waiting when the server woke, after 40 s"
        awake.set()


@case("hang", seconds=120, long=True)
def server_that_says_to_come_back_later_is_given_up_in_time():
    """P75. It needs fsspec 2027.1, which heeds `Retry-After` for up to three minutes."""
    if int(fsspec.__version__.split(".")[0]) < 2027:
        raise Skipped("this fsspec does not heed Retry-After")
    _data(np.ones((4, 6))).to_netcdf("a.nc")
    body, busy = Path("a.nc").read_bytes(), threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(503 if busy.is_set() else 200)
            for header in ("Retry-After", 45), ("ETag", '"1"'), ("Content-Length", len(body)):
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with sk.Mesh(1), fsspec.open(f"http://127.0.0.1:{server.server_port}/a.nc") as file:
        if TRIGGER:
            busy.set()
        (waking := threading.Timer(40, busy.clear)).start()
        with contextlib.suppress(*[Exception] * TRIGGER):
            xr.open_dataset(file, engine="h5netcdf", chunks={}, **SKERRY).close()
        waking.cancel()
        assert busy.is_set() == TRIGGER, "it was still waiting after 40 s"


@case("hang", seconds=90)
def server_that_falls_silent_at_a_coordinate_is_given_up_as_a_tree_is_opened():
    _data(np.ones((4, 6))).assign_coords(t=range(4)).to_zarr("a.zarr", zarr_format=2)
    awake, patience = threading.Event(), timeouts.PATIENCE
    with web_server(lambda x: "/t/0" in x and not awake.is_set()) as url, sk.Mesh(1):
        timeouts.PATIENCE = 3
        with pytest.raises(sk.StoreError, match="has not answered"):
            xr.open_datatree(f"{url}/a.zarr", engine="zarr", chunks={}, **SKERRY)
        awake.set()
        timeouts.PATIENCE = patience
        assert xr.open_zarr(f"{url}/a.zarr", **SKERRY).v.sum() == 24


if __name__ == "__main__":
    main()
