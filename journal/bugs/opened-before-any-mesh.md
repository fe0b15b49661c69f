# What xarray read before any mesh opened is only partly checked

Kind: wrong. State: fixed.

Found by the author of [file versions](../file-versions.md). 1df7273 has it too.

## How it shows

A script opens a Zarr store with xarray, the store is replaced by one with the same packing, and the script then opens its first mesh and chunks the dataset.
It gets the new values beside the old coordinates and attributes. So it does for a NetCDF file that is still open and has been copied over with the same packing.
Scalars that are chunked alone before any mesh has opened are read as they are without Skerry.

## Cause

Importing Skerry changes no other package, so nothing recorded that opening. The dataset's coordinates cannot stand for a record, as the script may have set its own.

## What a fix needs

Either of two things, each with a price. Every store that is newer than the process, or remote, could be refused, which stops sound scripts that open a store before their first mesh.
Or the openers could be wrapped as Skerry is imported, which breaks a promise. Opening the mesh first avoids the bug.

## The fix

Neither was needed. Such a source is used only with a proof, and is otherwise refused (`xarray_unrecorded.py`).
Either its metadata and coordinates are older than the process, or all that the dataset has in memory equals what is stored now, at the positions that it has selected.
Those positions come from xarray's layers, or from the reads that Dask makes. It is not enough that the labels are among the stored ones: a forecast that has rolled on by a day has most of them, at other positions.

The call that first loads Skerry has begun before its wrapper is on. It is checked at `Dataset._replace`, which ends both `chunk` and an opening. That patch replaces the one of `set_close`, which saw only openings.
The proof by age has [one gap](old-folder-renamed-into-place.md).

## Tests

`tests/io/formats/test_unrecorded.py`, and
`a_store_opened_before_any_mesh_does_not_keep_its_old_coordinates` in `tests/io/formats/cases_opening.py`.
