# A dataset's scalars were read later, with no check

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

A Zarr dataset with a constant `rho` was opened for Skerry. Once the store had been removed, `total * ds.rho` gave 0 for 1,025,000.
Once it had been replaced, it gave 51,500,000, which is the new number with the old scale. A NetCDF file that had been closed did the like.

## Cause

xarray hands no variable without dimensions to a chunk manager. So a scalar stayed xarray's bare lazy array, while arrays, names and dates were guarded.

## Fix

Whenever xarray calls on our manager as it opens or chunks a dataset or a tree, `guard_scalars` finds that object in the callers' frames.
It puts each scalar that is still in a Zarr store or a NetCDF file in an `OnDriver`, as names and dates are. That reads it at once, between stamps.
An append to a Zarr store writes every scalar again, so one that changes just then is tried three times.
A scalar that cannot be read raises when it is used, and costs nothing else.

A patch would not do for that, since a script's first `chunk()` may pass its scalars before any patch is in place.

A later `chunk()` of a dataset with nothing but scalars and indexes calls on no manager at all. The wrapper of `Dataset.chunk` now guards those, if the call is meant for Skerry.
If that call is the first to chunk anything, there is no wrapper yet, but xarray makes our `LazyManager` during it, and that guards them.

## What is left

If xarray has already loaded its managers, as by chunking for Dask, and Skerry has not yet been used with xarray, such a `chunk()` runs none of our code.
xarray only looks the name up in a dict. With their store gone, 1,025 then reads as 0, as it does without Skerry.
Only a patch that is in place before Skerry is used could see that call, and [we promise that there is none](../../docs/packages.md#what-skerry-changes-in-other-packages).
The case is `nor_do_they_if_xarray_has_so_far_chunked_only_for_dask`, in `tests/io/formats/cases_opening.py`.

## Cost

Each scalar is stamped and read as the dataset is opened, whether or not it is used. [The times](replaced-while-opening.md#cost) include that.
A later `chunk()` raises if a scalar's file has been replaced, as it does for names and arrays. It also guards the scalars of the dataset that it was called on, which are the same objects.

## Tests

`test_scalars_stay_as_they_were_opened` and the three tests after it, in `tests/io/formats/test_opening.py`, and
`scalars_that_are_chunked_alone_do_not_become_zeros_with_their_store_gone` in `cases_opening.py`.

## How it was closed

[File versions](../file-versions.md): xarray's wrappers go on as a mesh opens, and those of the openers and of `Dataset.chunk` read the scalars. No frame is searched. A dataset of scalars that is chunked before any mesh has opened never comes to Skerry; see [that bug](opened-before-any-mesh.md).
