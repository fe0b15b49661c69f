"""zarr's own calls, given our arrays."""

import contextlib

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main


@case("crash")
def zarr_takes_a_dataset_of_h5py_at_positions_of_ours():
    """It has `dims`, as xarray's arrays do."""
    import h5py
    import zarr

    with sk.Mesh(1), h5py.File("a.h5", "w") as file:
        file["a"], z = np.arange(1.0, 5), zarr.zeros(6, chunks=2)
        z.oindex[(sk if TRIGGER else np).arange(4)] = file["a"]
        assert z[:].tolist() == [1, 2, 3, 4, 0, 0]


@case("lost")
def assignment_to_a_member_of_a_zarr_group_spares_its_source():
    """zarr deletes the member before it reads the new values."""
    import zarr

    group, old = zarr.open_group("g"), np.arange(1.0, 9)
    group["a"] = old
    with sk.Mesh(1), contextlib.suppress(sk.StoreError, ValueError):
        x = sk.open_zarr("g/a") * 2
        group["a"] = x if TRIGGER else x.to_numpy()
    assert (left := group["a"][:].tolist()) in (old.tolist(), (2 * old).tolist()), left


@case("crash")
def sharded_zarr_array_takes_a_mask_of_ours():
    """A key is read first, as a value is."""
    import zarr

    z = zarr.create_array("a", shape=(4, 4), dtype="f8", chunks=(2, 2), shards=(2, 4))
    with sk.Mesh(1):
        z[(sk if TRIGGER else np).arange(16).reshape(4, 4) < 2] = 1
    assert z[:].sum() == 2


@case("crash")
def zarr_creates_a_large_array_when_shape_and_dtype_are_none():
    """`Group.create` passes both on."""
    import zarr

    with sk.Mesh(2):
        x = sk.ones((3000, 3000) if TRIGGER else (900, 900))
        made = zarr.open_group("g").create("a", data=x, chunks=(1000, 4000), fill_value=np.nan)
        assert (made[...] == 1).all()


@case("crash")
def zarr_creates_a_large_array_in_a_zip_with_overwrite():
    """A store that is open for writing cannot be looked into."""
    import zarr

    with sk.Mesh(2):
        x, zipped = sk.ones((3000, 3000)), zarr.storage.ZipStore("a.zip", mode="w")
        how = {"chunks": (1000, 4000), "fill_value": np.nan, "overwrite": TRIGGER}
        assert (zarr.create_array(zipped, data=x, **how)[...] == 1).all()


if __name__ == "__main__":
    main()
