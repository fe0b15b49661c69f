"""Reading from a bucket that refuses, or says nothing."""

import contextlib
import http.server
import os
import signal
import subprocess
import sys
import textwrap
import threading
import urllib.request

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main

SKERRY = {"chunked_array_type": "skerry"}

LARGE = 1100  # chunks. An array of over 1,000 is not listed as it is opened.


@contextlib.contextmanager
def s3_server():
    """An imitation of S3 with a bucket "ocean". It gives the server's process and its port."""
    code = """
        import sys
        from moto.server import ThreadedMotoServer
        (server := ThreadedMotoServer("127.0.0.1", 0, False)).start()
        print(server.get_host_and_port()[1], flush=True)
        sys.stdin.read()
        """
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([sys.executable, "-c", textwrap.dedent(code)], **pipes) as server:
        try:
            url = f"http://127.0.0.1:{(port := int(server.stdout.readline()))}"
            urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", b"", method="PUT"))
            os.environ.update(AWS_ENDPOINT_URL=url, AWS_REGION="us-east-1")
            os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
            os.environ.update(AWS_EC2_METADATA_DISABLED="true")
            os.environ.update(AWS_SHARED_CREDENTIALS_FILE=os.devnull)
            yield server, port
        finally:
            server.kill()


@case("hang", seconds=80)
def a_read_of_a_large_array_ends_when_its_bucket_answers_503():
    """An ordinary fault: xarray opens an array of 750,000 chunks in S3, which is the size of one
    variable of hourly ERA5. The service then answers 503, and the script takes a sum. Expected an
    error within seconds, as Dask gives, and as an array of 900 chunks gives."""

    class Unavailable(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.send_response(503)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

    with s3_server() as (server, port), sk.Mesh(2):
        how = {"chunks": (1, 4), "dtype": "f8", "dimension_names": ["time", "x"]}
        group = zarr.open_group("s3://ocean/era5.zarr", mode="w")
        group.create_array("sst", shape=(750_000 if TRIGGER else 900, 4), **how)[:3] = 1
        sst = xr.open_zarr("s3://ocean/era5.zarr", **SKERRY).sst
        server.kill()
        server.wait()
        failing = Server(("127.0.0.1", port), Unavailable)
        threading.Thread(target=failing.serve_forever, daemon=True).start()
        try:
            total = float(sst.sum())
        except (OSError, sk.MeshError):
            return
        raise AssertionError(f"got {total} from a service that gives nothing")


@case("hang", seconds=70)
def a_read_of_a_large_array_ends_when_its_bucket_goes_silent():
    """An ordinary fault: `sk.open_zarr` opens an array of over 1,000 chunks in S3. The server is
    then paused, or cut off, and the script reads one row. Expected an error within about 22 s, as
    an array of 900 chunks gives in 17 s."""
    with s3_server() as (server, _), sk.Mesh(2):
        shape = LARGE if TRIGGER else 900, 4
        zarr.create_array("s3://ocean/sst", shape=shape, chunks=(1, 4), dtype="f8")[:2] = 1
        sst = sk.open_zarr("s3://ocean/sst")
        server.send_signal(signal.SIGSTOP)
        try:
            total = float(sst[0].sum())
        except (OSError, sk.MeshError):
            return
        raise AssertionError(f"got {total} from a server that gives nothing")


@known_bug
@case("hang", seconds=70)
def xarrays_opening_ends_when_its_bucket_is_silent():
    """An ordinary fault: an S3 server is paused, or cut off, and `xr.open_zarr` opens a store there
    for a mesh. Expected `StoreError` after 22 s, as `sk.open_zarr` gives."""
    with s3_server() as (server, _), sk.Mesh(2):
        xr.Dataset({"sst": ("x", np.ones(4))}).to_zarr(url := "s3://ocean/sst.zarr")
        server.send_signal(signal.SIGSTOP)
        try:
            xr.open_zarr(url, **SKERRY) if TRIGGER else sk.open_zarr(url)
        except OSError:
            return
        raise AssertionError("it was opened, though its server gives nothing")


if __name__ == "__main__":
    main()
