"""Kerchunk's references to files on an FTP server."""

import importlib.util
import json
import socket
import subprocess
import sys
import time

import fsspec
import numpy as np
import xarray as xr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.ports import free_ports


@known_bug
@case("promise")
def references_may_lead_to_several_files_on_an_ftp_server():
    if not importlib.util.find_spec("pyftpdlib"):
        raise Skipped("it needs pyftpdlib")
    for k in range(6):
        np.ones(80_000).tofile(f"{k}.raw")
    host, port = "127.0.0.1", free_ports(1)
    server = subprocess.Popen([sys.executable, "-m", "pyftpdlib", "-i", host, "-p", str(port)])
    try:
        while socket.socket().connect_ex((host, port)):
            time.sleep(0.1)
        fs = fsspec.filesystem("ftp", host=host, port=port, timeout=10)
        array = {"zarr_format": 2, "shape": [480_000], "chunks": [80_000], "dtype": "<f8"}
        array |= {"order": "C"} | dict.fromkeys(["compressor", "filters", "fill_value"])
        keys = {".zgroup": '{"zarr_format": 2}', "v/.zattrs": '{"_ARRAY_DIMENSIONS": ["t"]}'}
        keys["v/.zarray"] = json.dumps(array)
        for k, path in enumerate(fs.glob("/*.raw")):
            keys[f"v/{k}"] = [f"ftp://{host}:{port}{path if TRIGGER else '/0.raw'}", 0, 640_000]
        how = {"consolidated": False, "storage_options": {"fo": keys, "fs": fs}}
        with sk.Mesh(2):
            found = xr.open_zarr("reference://", chunked_array_type="skerry", **how)
            assert float(found.v.sum()) == 480_000
    finally:
        server.kill()


if __name__ == "__main__":
    main()
