"""Garbage that is collected on fsspec's thread, while h5py waits for that thread."""

import os
import subprocess
import sys

import numpy as np
import xarray as xr

from tests.support.cases import TRIGGER, case, main
from tests.support.scenes.remote_files import DIMS, noise, web_server

_OPEN_ONCE = """
import contextlib, gc, gzip, http.server, os, pathlib, re, sys, threading
import fsspec.asyn, h5py, skerry as sk, xarray as xr

class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if re.match("bytes=[1-9]", self.headers.get("Range", "")):  # Any allocation may do this.
            fsspec.asyn.get_loop().call_soon_threadsafe(gc.collect)
        body, status, headers = pathlib.Path("a.nc").read_bytes(), 200, {"ETag": '"1"'}
        if sys.argv[1] in self.headers.get("Accept-Encoding", ""):
            body, headers["Content-Encoding"] = gzip.compress(body), "gzip"
        elif asked := re.match(r"bytes=(\\d+)-(\\d+)", self.headers.get("Range", "")):
            start, end = int(asked[1]), min(int(asked[2]), len(body) - 1)
            headers["Content-Range"] = f"bytes {start}-{end}/{len(body)}"
            body, status = body[start : end + 1], 206
        self.send_response(status)
        for header in (*headers.items(), ("Content-Length", len(body))):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body * (self.command == "GET"))

    do_HEAD = do_GET

server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{server.server_port}/a.nc"
with sk.Mesh(1), contextlib.suppress(*[sk.StoreError] * (sys.argv[1] == "litter")):
    gc.disable()
    if sys.argv[1] == "litter":
        (cycle := [h5py.File("a.nc")]).append(cycle)
        del cycle
    file = fsspec.filesystem("http").open(url, block_size=2**14)
    xr.open_dataset(file, engine="h5netcdf", chunks={}, chunked_array_type="skerry").close()
os._exit(0)
"""


@case("hang", seconds=90)
def opening_netcdf_from_a_server_that_compresses_ends():
    """P7. One `xr.open_dataset` of a NetCDF file larger than fsspec's block, on a web server
    that gzips whole answers for clients that accept that. The collector's timing is steered here,
    but it also hangs by itself.

    Expected: the dataset. Got: the script waits for ever.

    Cause: fsspec's thread collects garbage, and waits there while integrations/xarray/records.py
    `_open_again` has h5py's lock and waits for fsspec. After 22 s the opening gives up, but
    opening.py `for_a_mesh` then closes the file, which needs the same lock. By reading, the garbage
    is from an earlier `_open_again`, which is not `web.heard` and so fails on this server.
    """
    values = np.random.default_rng(0).random((4, 20000))
    xr.Dataset({"sst": (DIMS, values)}, {"time": range(4)}).to_netcdf("a.nc")
    coding = "gzip" if TRIGGER else "none"
    subprocess.run([sys.executable, "-c", _OPEN_ONCE, coding], check=True, timeout=45)


@case("hang", seconds=90)
def opening_remote_netcdf_ends_though_the_script_has_left_garbage_of_h5pys():
    """P7. The same deadlock, over an object of the script's own."""
    values = np.random.default_rng(0).random((4, 20000))
    xr.Dataset({"sst": (DIMS, values)}, {"time": range(4)}).to_netcdf("a.nc")
    scene = "litter" if TRIGGER else "none"
    subprocess.run([sys.executable, "-c", _OPEN_ONCE, scene], check=True, timeout=80)


_OPEN_IN_S3 = """
import gc, os, sys
import h5py, s3fs, skerry as sk, xarray as xr

class Bucket(s3fs.S3FileSystem):
    async def _call_s3(self, *args, **kwargs):
        if not kwargs.get("Range", "bytes=0").startswith("bytes=0"):
            gc.collect()  # Any allocation may do this.
        return await super()._call_s3(*args, **kwargs)

with sk.Mesh(1):
    gc.disable()
    if sys.argv[2] == "litter":
        (cycle := [h5py.File("ocean/a.nc")]).append(cycle)
        del cycle
    bucket = Bucket(anon=True, endpoint_url=sys.argv[1], client_kwargs={"region_name": "us-east-1"})
    file = bucket.open("ocean/a.nc", block_size=2**14)
    try:
        xr.open_dataset(file, engine="h5netcdf", chunks={}, chunked_array_type="skerry").close()
    except sk.StoreError:
        assert sys.argv[2] == "litter"
os._exit(0)
"""


@case("hang", seconds=280)
def opening_netcdf_through_s3fs_ends_though_there_is_garbage_of_h5pys():
    """P7. The same deadlock, with another of fsspec's file systems."""
    os.mkdir("ocean")
    xr.Dataset({"sst": (DIMS, noise(4, 20000))}, {"time": range(4)}).to_netcdf("ocean/a.nc")
    with web_server() as url:
        command = [sys.executable, "-c", _OPEN_IN_S3, url, "litter" if TRIGGER else "none"]
        subprocess.run(command, check=True, timeout=240)


if __name__ == "__main__":
    main()
