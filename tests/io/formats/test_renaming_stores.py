"""A chunk is read lazily only from the file whose version stands for it."""

import os
import shutil

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal
from zarr.storage import LocalStore, WrapperStore

import skerry as sk


def store_that_adds(ending, base, folder):
    class WithEndings(base):
        async def get(self, key, prototype=None, byte_range=None):
            return await super().get(key + ending * ("c/" in key), prototype, byte_range)

    inner = LocalStore(folder, read_only=True)
    return WithEndings(inner) if base is WrapperStore else WithEndings(folder, read_only=True)


def write(folder, value, ending, move=os.rename, shards=None):
    how = {"chunks": (1, 50), "shards": shards, "overwrite": True}
    group = zarr.open_group(folder, mode="w")
    group.create_array("v", data=np.full((2, 100), value), dimension_names=("t", "x"), **how)
    for chunk in list(folder.glob("v/c/*/*")) * bool(ending):
        move(chunk, f"{chunk}{ending}")


def through_xarray(store, name, **options):
    how = {"chunked_array_type": "skerry", "consolidated": False}
    return xr.open_zarr(store, **how, **options)[name].data


@pytest.mark.parametrize("opener", [sk.open_zarr, through_xarray])
@pytest.mark.parametrize("shards", [None, (1, 100)])
@pytest.mark.parametrize(
    ("base", "move"),
    [(WrapperStore, os.rename), (WrapperStore, shutil.copy), (LocalStore, os.rename)],
)
def test_renamed_chunks_are_read_only_if_unchanging(mesh, tmp_path, base, move, shards, opener):
    write(tmp_path, 1.0, ".bin", move, shards)
    store = store_that_adds(".bin", base, tmp_path)
    with pytest.raises(sk.StoreError, match="unchanging=True"):
        opener(store, "v").to_numpy()
    assert_array_equal(opener(store, "v", unchanging=True), 1)


@pytest.mark.parametrize("base", [WrapperStore, LocalStore])
def test_a_class_that_keeps_the_names_is_watched(mesh, tmp_path, base):
    write(tmp_path, 1.0, "")
    x = sk.open_zarr(store_that_adds("", base, tmp_path), "v")
    assert x[0].mean() == 1
    write(tmp_path, 2.0, "")
    with pytest.raises(sk.StoreError, match="has changed"):
        x[1].mean().item()
