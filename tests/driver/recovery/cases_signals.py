"""Ctrl-C at each moment at which the main thread has just taken a lock of the standard library."""

import contextlib
import itertools

import numpy as np
import xarray as xr
import zarr

import skerry as sk
from tests.driver.recovery.cases_hangs import has_just_locked, shared_store, signal_at, within
from tests.support.cases import case, main


def sweep(work, stride=1):
    """After each interruption, the same work must run to its end."""
    work()
    for skip in itertools.count(0, stride):
        with contextlib.suppress(KeyboardInterrupt), signal_at(has_just_locked, skip) as struck:
            work()
        with within(60, f"it hung, after Ctrl-C in {struck}"):
            work()
        if not struck:
            return


@case("hang", seconds=240)
def ctrl_c_in_open_zarr_hangs_nothing_later():
    zarr.create_array("in.zarr", data=np.ones(5))
    with sk.Mesh(1):
        sweep(lambda: sk.open_zarr("in.zarr"))


@case("hang", seconds=240)
def ctrl_c_in_a_load_hangs_nothing_later():
    with sk.Mesh(1, store=shared_store()):
        sk.save(sk.ones(5), "x")
        sweep(lambda: sk.load("x").to_numpy())


@case("hang", seconds=240)
def ctrl_c_in_to_zarr_hangs_nothing_later():
    with sk.Mesh(1):
        x, names = sk.ones(5), itertools.count()
        sweep(lambda: sk.to_zarr(x, f"{next(names)}.zarr"))


@case("hang", seconds=240)
def ctrl_c_in_xarrays_to_zarr_hangs_nothing_later():
    with sk.Mesh(1):
        data, names = xr.Dataset({"v": ("x", sk.ones(5))}), itertools.count()
        sweep(lambda: data.to_zarr(f"{next(names)}.zarr", consolidated=False), stride=3)


if __name__ == "__main__":
    main()
