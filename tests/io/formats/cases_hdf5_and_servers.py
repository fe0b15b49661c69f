"""HDF5's links and options, and servers that fall silent."""

import contextlib
import ctypes
import http.server
import itertools
import os
import re
import shutil
import subprocess
import threading
import time
import warnings
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.scenes.mishaps import (
    noise,
)
from tests.support.servers import WholeSeconds

warnings.simplefilter("ignore")


@contextlib.contextmanager
def web_server(is_silent=lambda request: False, has_tags=True):
    """It serves the working folder on the loopback, with no listings, and gives its URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            while is_silent(self.requestline):
                time.sleep(0.1)
            status, body, headers = 404, b"", {}
            if (file := Path(self.path.lstrip("/"))).is_file():
                status, body = 200, file.read_bytes()
                headers = {"ETag": f'"{file.stat().st_mtime_ns}"'} if has_tags else {}
                if asked := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
                    first, last = int(asked[1]), min(int(asked[2]), len(body) - 1)
                    headers["Content-Range"] = f"bytes {first}-{last}/{len(body)}"
                    status, body = 206, body[first : last + 1]
            self.send_response(status)
            for header in (headers | {"Content-Length": len(body)}).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

        def log_message(self, *_):
            pass

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}"
    finally:
        server.shutdown()


def write_days_that_workers_cannot_all_open():
    """all.h5 joins four days, which hold 1 to 4. Later meshes may not read the third day's file."""
    import h5py

    if os.geteuid():
        raise Skipped("it needs root, to give the workers fewer rights than the script")
    days = h5py.VirtualLayout((4, 100, 100), "f8")
    for day in range(4):
        with h5py.File(f"{day}.h5", "w") as file:
            file["sst"] = np.full((100, 100), day + 1.0)
        days[day] = h5py.VirtualSource(f"{day}.h5", "sst", (100, 100))
    with h5py.File("all.h5", "w") as file:
        file.create_virtual_dataset("sst", days)
    os.chown("2.h5", 65534, 65534)
    os.chmod("2.h5", 0o640 if TRIGGER else 0o644)
    with sk.Mesh(1):  # The script's own reader process starts now, with all its rights.
        assert float(sk.open_netcdf("all.h5", "sst").mean()) == 2.5
    drop_for_children, overriding_of_modes = 24, (1, 2)
    for capability in overriding_of_modes:
        assert not ctypes.CDLL(None).prctl(drop_for_children, ctypes.c_ulong(capability))


def write_file_with_bare_edges(add_filters):
    """a.nc has zeros as sst(y=400, x=1000), in chunks of 300 rows."""
    import h5py

    (how := h5py.h5p.create(h5py.h5p.DATASET_CREATE)).set_chunk((300, 1000))
    add_filters(how)
    dont_filter_partial_chunks = 2 * TRIGGER
    hdf5 = ctypes.CDLL(h5py.h5p.__file__)
    assert not hdf5.H5Pset_chunk_opts(ctypes.c_int64(how.id), dont_filter_partial_chunks)
    xr.Dataset(coords={"y": range(400), "x": range(1000)}).to_netcdf("a.nc", engine="h5netcdf")
    with h5py.File("a.nc", "a", libver="latest") as file:
        space = h5py.h5s.create_simple((400, 1000))
        sst = h5py.Dataset(h5py.h5d.create(file.id, b"sst", h5py.h5t.IEEE_F64LE, space, how))
        sst[...] = 0
        for side, name in zip(sst.dims, "yx"):
            side.attach_scale(file[name])


def assert_gives_up(opener):
    """The web server of a.nc falls silent just before xarray opens that."""
    import fsspec

    xr.Dataset({"sst": (("y", "x"), noise(400, 100))}).to_netcdf("a.nc")
    silent = threading.Event()
    with web_server(lambda request: silent.is_set()) as url, sk.Mesh(2):
        file = fsspec.open(f"{url}/a.nc").open()
        if TRIGGER:
            silent.set()
        (waking := threading.Timer(60, silent.clear)).start()
        with contextlib.suppress(*[sk.StoreError] * TRIGGER):
            opener(file, engine="h5netcdf", chunks={}, chunked_array_type="skerry").close()
        waking.cancel()
        file.close()
        assert silent.is_set() == TRIGGER, "it was still waiting when the server woke, after 60 s"
        silent.clear()


@case("wrong")
def virtual_source_that_workers_may_not_open_is_read_as_zeros():
    """One source of a virtual dataset can be read by the script, and not by the workers' account.

    P195, P8, P1. It takes plain use, of a cluster whose workers have an account or groups of their
    own, and one file with a narrower mode. A Zarr chunk in that state raises.

    Expected: 1, 2, 3 and 4, or an error. Got: 1, 2, 0 and 4.

    Cause: HDF5 gives the fill value for a source that it cannot open. `sources_of` in
    io/formats/netcdf/hdf5_sources.py opens each only for the driver. A worker compares their
    versions, for which `stat` is enough. Any other failure of HDF5's `open` is hidden too.
    """
    write_days_that_workers_cannot_all_open()
    with sk.Mesh(2), contextlib.suppress(*[OSError] * TRIGGER):
        found = sk.open_netcdf("all.h5", "sst").to_numpy()[:, 0, 0].tolist()
        assert found == [1, 2, 3, 4], found


@case("wrong")
def value_becomes_a_gap_if_the_fill_value_is_among_the_attributes():
    """P121: "a value that would read back as a gap" raises. It takes plain use: the script sets
    `attrs["_FillValue"] = -999`, and packs by hundredths, so that -9.99 is stored as -999.

    Expected: `ValueError`, as when the fill value is in `encoding`. Got: the write returns, and the
    value is read back as NaN, as it is with NumPy's arrays.

    Cause: `checked_for_encoding` in integrations/xarray/encoding.py looks only in `encoding`,
    though whatever is in `attrs` is stored too, and decoded in the same way.
    """
    with sk.Mesh(2):
        air = sk.asarray([1.0, -9.99 if TRIGGER else -9.98])
        dataset = xr.Dataset({"air": ("x", air, {"_FillValue": np.int16(-999)})})
        with contextlib.suppress(*[ValueError] * TRIGGER):
            dataset.to_netcdf("a.nc", encoding={"air": {"dtype": "int16", "scale_factor": 0.01}})
            assert not np.isnan(found := xr.load_dataset("a.nc").air.values).any(), found


@case("wrong")
def write_to_a_variable_with_unfiltered_edge_chunks_stores_garbage():
    """P54, P41. It is rare: `to_netcdf(mode="a")` writes over a compressed variable that was made
    with HDF5's `H5D_CHUNK_DONT_FILTER_PARTIAL_CHUNKS`.

    Expected: the values that were written, as with NumPy's arrays. Got: the write returns, and the
    last chunk is lost. h5py reads garbage there with no error, and netCDF4 raises.

    Cause: `encoding_to_fill` in io/formats/netcdf/hdf5_chunks.py has the workers encode every
    chunk. HDF5 takes those at the edge for bare values. `_index_of` knows of the option, but only
    for reads.
    """
    import h5py

    write_file_with_bare_edges(lambda how: how.set_deflate(1))
    with sk.Mesh(2):
        sst = sk.asarray(written := noise(400, 1000))
        xr.Dataset({"sst": (("y", "x"), sst)}).to_netcdf("a.nc", mode="a")
    with h5py.File("a.nc") as file:
        assert not (count := np.sum(file["sst"][...] != written)), f"{count} elements differ"


@case("wrong")
def relative_link_in_hdf5_gives_the_values_of_an_earlier_folder():
    """P1, P194: "a relative path keeps its meaning", and P195. It is rare: a script goes from one
    run's folder to the next, and opens an index whose external link is found in the current one.

    Expected: each run's values, as netCDF4 gives. Got: the first run's, both times.

    Cause: `_running` in io/formats/reading/reader_process.py starts the reader once, and it stays
    in that folder. `working_folder.visiting` moves only its parent, which checks the version of the
    right file. Every other call to that process has the same folder.
    """
    import h5py

    for run in 1, 2:
        os.mkdir(f"run-{run}")
        with h5py.File(f"run-{run}/output.h5", "w") as file:
            file.create_dataset("sst", data=np.full((400, 100), run), chunks=(100, 100))
    with h5py.File("index.h5", "w") as file:
        file["sst"] = h5py.ExternalLink("output.h5", "/sst")
    with sk.Mesh(2), contextlib.suppress(*[sk.StoreError] * TRIGGER):
        for run in (1, 2) if TRIGGER else (2,):
            with contextlib.chdir(f"run-{run}"):
                mean = float(sk.open_netcdf("../index.h5", "sst").mean())
            assert mean == run, f"run {run} has the mean {mean}"


@case("hang", seconds=150)
def silent_server_of_a_netcdf_file_is_not_given_up():
    """P75: "a file silent for 22 s" raises, and P7. It takes an ordinary fault: a web server stops
    answering as xarray opens a file of fsspec's.

    Expected: `StoreError` after 22 s. Got: a wait that only fsspec's own limit of five minutes
    ends.

    Cause: `unless_silent` in io/formats/reading/timeouts.py takes any time on a processor for
    progress, and fsspec's `sync` wakes every second. So may any other wait that polls.
    """
    assert_gives_up(xr.open_dataset)


@known_bug
@case("promise")
def snapshot_by_hard_links_fails_the_jobs_that_are_reading():
    """P191, and P53, which is only for a chunk that is "rewritten, added or deleted". It takes
    plain use: a nightly `cp -al` of the data, while a job has it open. No page warns of this.

    Expected: the values. Got: `StoreError`, "has changed since it was opened".

    Cause: `of_path` in io/formats/versions.py includes the time of change, which a new link moves.
    So do `chmod` and `chgrp`, for every kind of local source.
    """
    zarr.create_array("data/sst", data=(sst := noise(2000, 500)), chunks=(500, 500))
    with sk.Mesh(2):
        x = sk.open_zarr("data/sst")
        subprocess.run(["cp", "-al" if TRIGGER else "-a", "data", "snapshot"], check=True)
        assert np.array_equal(x.to_numpy(), sst)


@case("promise", seconds=200)
def silent_server_fails_later_reads_from_a_sound_one():
    """P75, P85. It takes an ordinary fault: a server with no ETags falls silent as the script reads
    an array from it at once. The script catches the error, and turns to a mirror.

    Expected: the mirror's values. Got: `StoreError`, that the mirror "has not answered for 22 s".

    Cause: the stalled requests keep all 32 of `_threads` in io/formats/zarr/fetching.py, which
    serves every store of the process.
    """
    zarr.create_array("sst", data=(sst := noise(6400, 100)), chunks=(50, 100))
    is_down = TRIGGER
    first = web_server(lambda request: is_down and "GET /sst/c/" in request, has_tags=False)
    with first as url, web_server(has_tags=False) as mirror, sk.Mesh(2):
        try:
            with contextlib.suppress(sk.StoreError):
                sk.open_zarr(f"{url}/sst").to_numpy()
            assert np.array_equal(sk.open_zarr(f"{mirror}/sst").to_numpy(), sst)
        finally:
            is_down = False


@case("wrong")
def file_whose_server_counts_whole_seconds_is_not_read_in_two_versions():
    """P1. FTP gave one version to two of the same size that were written in one second."""
    for k in range(2):
        xr.Dataset({"v": ("x", np.full(1000, k))}).to_netcdf(f"{k}.nc", engine="h5netcdf")
    with sk.Mesh(2):
        for key in ("mtime", "modify", "minutes") * 2:
            time.sleep(1.05 - time.time() % 1)  # which leaves most of a second for both writes
            file = WholeSeconds(key).open(shutil.copy("0.nc", os.path.abspath("a.nc")))
            x = xr.open_dataset(file, engine="h5netcdf", chunks={}, chunked_array_type="skerry").v
            if TRIGGER:
                shutil.copy("1.nc", "a.nc")
            with contextlib.suppress(*[sk.StoreError] * TRIGGER):
                assert not x.values.any(), key


@case("lost", seconds=90)
def writing_a_linked_variable_spares_its_namesake_in_the_main_file():
    """h5netcdf gives a linked variable its name in the other file, which the main one has too."""
    import h5py

    made = xr.Dataset({"sst": (("time", "x"), np.ones((400, 1000)))})
    with sk.Mesh(2):
        new = made.copy(data={"sst": sk.full((400, 1000), 2.0)})
        how = {"mode": "a", "engine": "h5netcdf"}
        writes = (
            lambda: xr.save_mfdataset([new], ["main.nc"], groups=["before"], **how),
            lambda: new.to_netcdf("main.nc", group="before", **how),
            lambda: new.to_netcdf("main.nc", group="before", compute=False, **how).compute(),
        )
        for write, is_compressed in itertools.product(writes, (False, True)):
            for name in "main.nc", "before.nc":
                made.to_netcdf(name, encoding={"sst": {"zlib": is_compressed}})
            if TRIGGER:
                with h5py.File("main.nc", "r+") as file:
                    file["before"] = h5py.ExternalLink(os.path.abspath("before.nc"), "/")
            try:
                write()
                assert (xr.load_dataset("main.nc", group="before").sst == 2).all()
            except sk.StoreError as error:
                assert TRIGGER and "before.nc" in str(error)
                assert xr.load_dataset("before.nc").equals(made)
            assert xr.load_dataset("main.nc").equals(made), "another variable was overwritten"


if __name__ == "__main__":
    main()
