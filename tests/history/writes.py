"""Every mode of writing a user's file, and reading it back without Skerry.

A write is a dict that `files.py` understands. Run as a program, this is a *guest*: a second script
with a mesh of its own, which makes the writes that it is sent and answers with their outcomes.
"""

import contextlib
import functools
import json
import shutil
import sys
import time
import warnings
from pathlib import Path

import numpy as np
import obstore.store
import xarray as xr
import zarr

import skerry as sk
from tests.history import files, functions

COLUMNS, DIMS = 600, ("time", "x")
UNITS = "days since 2020-01-01", "hours since 2019-12-01"
warnings.filterwarnings("ignore", ".*([Cc]onsolidated|not recognized as a component)")


def values(number, rows):
    labels = np.array(files.labels(number, rows), float)
    return labels[:, None] * COLUMNS + np.arange(COLUMNS)


def dates(rows):
    return xr.date_range("2020", periods=rows).values


def bucket_at(url):
    return obstore.store.from_url(url, client_options={"allow_http": True})


def store_at(path):
    """What zarr and xarray are given, since they would need s3fs for a bucket's URL."""
    return zarr.storage.ObjectStore(bucket_at(path)) if "://" in path else path


def create(path, number, rows, chunk):
    data = values(number, rows)
    dataset = xr.Dataset({"sst": (DIMS, data), "kept": (("depth", "x"), data[:4])})
    if path.endswith(".nc"):
        dataset.to_netcdf(path)
    else:
        dataset.to_zarr(store_at(path), encoding={"sst": {"chunks": (chunk, COLUMNS)}})


def source(write):
    """The array to be written. With a `gate`, its workers wait on the way."""
    if write["mode"] == "flip":
        x = sk.open_zarr(write["path"], "sst")[::-1]
    else:
        x = sk.asarray(values(write["number"], write["rows"]))
        x = x.redistribute((sk.Shard(0),) * len(x.placements))
    if gate := write.get("gate"):
        linger = functools.partial(functions.linger, **gate)
        x = sk.apply_gufunc(linger, "(i)->(i)", x, output_dtypes=float)
    return x


def perform(write, make=source):
    """Its `habit` is another way for a script to make the same write."""
    path, mode, x, habit = write["path"], write["mode"], make(write), write.get("habit")
    chunks = write["chunk"], COLUMNS
    if habit == "clears" and "://" not in path:
        Path(path).unlink() if path.endswith(".nc") else shutil.rmtree(path)
    if mode == "overwrite":
        return sk.to_zarr(x, path, "sst", chunks=chunks, overwrite=True, dimension_names=DIMS)
    name = f"v{write['number']}" if mode == "add" else "sst"
    dataset = xr.Dataset({name: (DIMS, x)})
    if mode == "add":
        dataset["time"] = "time", dates(write["rows"]), {}, {"units": UNITS[write["number"] % 2]}
    options = {"mode": {"add": "a", "flip": "r+"}.get(mode, mode)}
    if path.endswith(".nc") and habit == "many":
        return xr.save_mfdataset([dataset], [path], **options)
    if path.endswith(".zarr") and mode in ("w", "add"):
        options["encoding"] = {name: {"chunks": chunks}}
    elif mode == "append":
        options = {"append_dim": "time"}
    elif mode == "region":
        options = {"region": {"time": slice(write["start"], write["start"] + write["rows"])}}
    to_file = dataset.to_netcdf if path.endswith(".nc") else dataset.to_zarr
    if write.get("part") == "template":
        return to_file(store_at(path), compute=False, **options)
    if habit == "delays":
        return to_file(store_at(path), compute=False, **options).compute()
    return to_file(store_at(path), **options)


def objects_beside(url):
    """The URL and the details of each object in the folder that holds this store."""
    folder = url.rpartition("/")[0]
    return {f"{folder}/{x['path']}": x for x in bucket_at(folder).list().collect()}


def labels_of(data):
    """Each row's label, or what else it holds."""
    if data.dtype.kind == "M":
        right = zip(files.labels(files.DATES, len(data)), data == dates(len(data)))
        return [label if is_right else "another date" for label, is_right in right]
    if data.shape[1:] != (COLUMNS,):
        return ["another shape"]
    rows = (data - np.arange(COLUMNS)) / COLUMNS
    return [
        "fill" if np.isnan(row).all() else int(row[0]) if (row == row[0] // 1).all() else "junk"
        for row in rows
    ]


def poll(path):
    """What another program finds there. If that is no array, the arrays that lie beside it."""
    found, hidden, litter, trouble = {}, [], [], None
    try:
        engine = "netcdf4" if path.endswith(".nc") else "zarr"
        with xr.open_dataset(store_at(path), engine=engine) as dataset:
            found = {name: labels_of(x.values) for name, x in dataset.variables.items()}
    except Exception as error:
        trouble = repr(error)
    if "sst" not in found:
        names = objects_beside(path) if "://" in path else Path(path).parent.glob("**/zarr.json")
        for place, _, name in (str(x).rpartition("/") for x in names):
            with contextlib.suppress(Exception):
                if name == "zarr.json":
                    rows = labels_of(zarr.open_array(store_at(place), mode="r")[...])
                    (litter if "/.skerry-" in place else hidden).append(rows)
    return {"found": found, "hidden": hidden, "litter": litter, "text": trouble}


def wait_for_turn(write):
    """A write with an `after` begins a moment after that file has appeared."""
    if after := write.get("after"):
        give_up = time.monotonic() + 10
        while not Path(after).exists() and time.monotonic() < give_up:
            time.sleep(0.01)
        time.sleep(0.5)


def serve():
    mesh = sk.Mesh(2, shard_above=4096)
    print("{}", flush=True)
    for write in map(json.loads, sys.stdin):
        wait_for_turn(write)
        answer = {"began": time.monotonic(), "outcome": "ok", "kinds": []}
        try:
            perform(write)
        except Exception as error:
            kinds = [kind.__name__ for kind in type(error).__mro__]
            answer |= {"outcome": "error", "kinds": kinds, "text": str(error)[:600]}
        answer["end"] = time.monotonic()
        if "after" in write:
            with contextlib.suppress(OSError):
                Path(write["after"]).with_name("go").touch()
        print(json.dumps(answer), flush=True)
    mesh.close()


if __name__ == "__main__":
    serve()
