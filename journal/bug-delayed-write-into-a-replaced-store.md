# A write with `compute=False` fills a store that has replaced its template

Kind: lost. State: partly fixed.

## How it showed

In [a check of the promises](promise-checks.md) at 8863be6 (seed 6008), one script made a Zarr template, and another replaced the store and returned.
The first then computed its write, which returned too, in all 13 plays. Its values took the place of the other's, under the other's coordinates.
It was refused only if the chunks or the encoding differed. A delayed write to a region did the same.

## Cause

The write learnt which store it was in only when it was computed, and not when its template was made.

## Fix

`io/formats/identity.py`. Once a template is published, the driver notes each unfilled array's folder, and the values and units of its coordinates in the region to be filled.
It compares them once the drafts are begun, which any later replacement takes away. An append, a new variable or a new attribute changes neither.

Dask's variables are filled only after ours; see [the templates of NetCDF](bug-netcdf-template-outlives-its-failure.md).

An object store has no folders. So there a replacement with the same coordinates, chunks and encoding is filled, as a write to a region of it would be.
A mark in the store would tell them apart, but every template that is filled by regions would leave one for good. An object's time has only whole seconds, and an append changes it too.

## Cost

A delayed write reads its coordinates twice. It is refused if they have been changed in place, or if the store has been replaced by a copy of itself.

## Tests

`tests/history/cases_found.py`: `delayed_write_does_not_fill_a_store_that_replaced_its_template`.
Still failing there, as seed 6016 showed: `delayed_write_does_not_fill_a_bucket_that_replaced_its_template`.
`tests/io/formats/test_leftovers.py`: `test_a_delayed_write_does_not_fill_*`, `test_a_template_may_be_added_to_before_it_is_filled`.
