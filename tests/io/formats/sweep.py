"""The kinds of write that `test_sweep` harms, and the script that it harms them in.

The script reads an order from each line. At the step of the protocol that the order names, it
says so and stops itself, so that the test can do its harm there.
"""

import itertools
import json
import os
import signal
import sys
import threading
import warnings
from pathlib import Path

import numpy as np
import obstore
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from fsspec.implementations.local import LocalFileSystem

import skerry as sk
from skerry.driver.data import sinks
from skerry.io.formats.publishing import folders, publish_steps
from skerry.io.formats.zarr.publish import leases
from skerry.io.formats.zarr.publish.object_tree import Objects
from skerry.system import linux

LEASE = 4.0  # seconds after which the script's leases may be taken over
OLD = np.arange(1.0, 9).reshape(4, 2)


def dataset(xp, values, start=0, names=("sst", "salt")):
    """With NumPy as `xp`, xarray writes it in its own way, which shows what is right."""
    variables = {name: (("time", "x"), values + k / 2) for k, name in enumerate(names)}
    ds = xr.Dataset(variables, {"time": np.arange(start, start + len(values))})
    return ds if xp is np else ds.chunk(time=2, chunked_array_type="skerry")


def store_at(kind, path, s3=None):
    """`path` is a folder, which for S3 only lends its name."""
    if kind == "fsspec":
        options = {"asynchronous": True, "skip_instance_cache": True}
        remote = AsyncFileSystemWrapper(LocalFileSystem(auto_mkdir=True), **options)
        remote.protocol = "remote"  # so the driver uses it as it would an object store
        return zarr.storage.FsspecStore(remote, path=str(path))
    if kind == "s3":
        config = {name.lower(): value for name, value in s3.items()}
        options = {"config": config, "client_options": {"allow_http": True}}
        return zarr.storage.ObjectStore(obstore.store.S3Store("ocean", prefix=path, **options))
    return Path(path)


def prepare(kind, store):
    if kind.startswith("netcdf"):
        store.mkdir()
        for name in "a.nc", "b.nc":
            dataset(np, OLD).to_netcdf(store / name)
    elif kind != "w-":
        how = {"encoding": {name: {"chunks": (2, 2)} for name in ("sst", "salt")}}
        for group in (None, "g") if "group" in kind else (None,):
            version = 2 if kind.endswith("2") else 3
            dataset(np, OLD).to_zarr(store, group=group, zarr_format=version, **how)


def template(xp, store):
    return dataset(xp, OLD * np.nan if xp is np else OLD + 10).to_zarr(
        store, mode="w", compute=False
    )


def filled(xp, store):
    if xp is np:
        return dataset(xp, OLD + 10).to_zarr(store, mode="w")
    return template(xp, store).compute(scheduler="synchronous")


def one_array(xp, store):
    if xp is np:
        return dataset(xp, OLD + 10, names=["sst"]).to_zarr(store, mode="r+")
    options = {"dimension_names": ("time", "x"), "chunks": (2, 2), "overwrite": True}
    return sk.to_zarr(sk.asarray(OLD + 10), store, "sst", **options)


def to_zarr(values, start=0, names=("sst", "salt"), **how):
    return lambda xp, store: dataset(xp, values, start, names).to_zarr(store, **how)


def to_netcdf(values, mode, names=("sst", "salt")):
    return lambda xp, folder: dataset(xp, values, 0, names).to_netcdf(folder / "a.nc", mode)


def many_files(xp, folder):
    xr.save_mfdataset([dataset(xp, OLD + 10)] * 2, [folder / "a.nc", folder / "b.nc"])


# Those whose names end in 2 are written in that version of Zarr.
WRITES = {
    "w": to_zarr(OLD + 10, mode="w"),
    "w 2": to_zarr(OLD + 10, mode="w", zarr_format=2),
    "w-": to_zarr(OLD + 10, mode="w-"),
    "a": to_zarr(OLD + 10, names=("sst", "rain"), mode="a"),
    "a 2": to_zarr(OLD + 10, names=("sst", "rain"), mode="a"),
    "a-": to_zarr(OLD + 10, 4, mode="a-", append_dim="time"),
    "r+": to_zarr(np.where(OLD < 5, OLD + 10, np.nan), mode="r+"),  # zarr deletes a blank chunk
    "region": to_zarr(OLD[1:] + 10, 1, region={"time": slice(1, 4)}, safe_chunks=False),
    "append": to_zarr(OLD + 10, 4, append_dim="time"),
    "append 2": to_zarr(OLD + 10, 4, append_dim="time"),
    "group w": to_zarr(OLD + 10, mode="w", group="g"),
    "group append": to_zarr(OLD + 10, 4, append_dim="time", group="g"),
    "template": filled,
    "array": one_array,
    "netcdf w": to_netcdf(OLD + 10, "w"),
    "netcdf a": to_netcdf(OLD + 10, "a", ("sst", "rain")),
    "netcdf r+": to_netcdf(OLD + 10, "r+", ("sst",)),
    "netcdf many": many_files,
}


def second_write(kind, replaces):
    """Another job's write, to the same place."""
    if kind.startswith("netcdf"):
        return to_netcdf(OLD + 20, "w") if replaces else to_netcdf(OLD + 20, "a", ("wind",))
    how = {"group": "g" if "group" in kind else None}
    if replaces:
        return to_zarr(OLD + 20, mode="w", zarr_format=2 if kind.endswith("2") else 3, **how)
    return to_zarr(OLD[:1] + 20, 0, ["sst"], region={"time": slice(0, 1)}, safe_chunks=False, **how)


class Steps:
    """A step is a change to a name that is not within a staged write, or the start or end of a
    phase."""

    def __init__(self):
        self.moment, self.count, self.can_exchange = -1, itertools.count(), True
        for name in "rename", "replace", "unlink", "rmdir":
            self.watch(os, name, self.is_outside_staged_writes)
        for name in "_copy", "_delete":
            self.watch(Objects, name, lambda *keys: folders.OURS not in keys[-1])
        self.watch(linux, "exchange", self.is_exchange)
        self.watch(sinks, "write")
        self.watch(publish_steps, "begin_publishing")

    def watch(self, owner, name, is_step=lambda *_, **__: True):
        function = getattr(owner, name)

        def watched(*arguments, **options):
            if is_step(*arguments, **options) and next(self.count) == self.moment:
                print("stopping", flush=True)
                signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)
            return function(*arguments, **options)

        setattr(owner, name, watched)

    def is_outside_staged_writes(self, *_, **options):
        folder = options.get("dst_dir_fd", options.get("dir_fd"))
        if folder is None or not publish_steps.is_under_way():
            return False
        return folders.OURS not in os.readlink(f"/proc/self/fd/{folder}")

    def is_exchange(self, *arguments):
        if not self.can_exchange:
            raise OSError("as on NFS")
        return arguments[1] != "a"


def main():
    warnings.simplefilter("ignore")
    signal.signal(signal.SIGINT, signal.default_int_handler)
    steps = Steps()
    with sk.Mesh(2, on_failure="recover") as mesh:
        for order in map(json.loads, sys.stdin):
            mesh.wait()
            print(mesh.workers[1].pid, flush=True)
            if not order:
                continue
            # Unless it is to be overtaken, it must not lose its lease while the test looks.
            leases.PATIENCE = LEASE if order["harm"] == "pause" else 600
            store = store_at(order["store"], order["path"], order["s3"])
            steps.moment, steps.count = order["moment"], itertools.count()
            steps.can_exchange, outcome = order["store"] != "nfs", "returned"
            try:
                try:
                    WRITES[order["kind"]](sk, store)
                except Exception as error:
                    outcome = f"raised {error!r}"
                steps.moment = -1
                if order["harm"] == "interrupt" and next(steps.count) > order["moment"]:
                    threading.Event().wait(60)
            except KeyboardInterrupt:
                outcome = "interrupted"
            print(json.dumps([outcome, next(steps.count)]), flush=True)


if __name__ == "__main__":
    main()
