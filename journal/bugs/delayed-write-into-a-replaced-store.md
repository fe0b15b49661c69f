# A write with `compute=False` fills a store that has replaced its template

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/writers-again.md).

## How it showed

In [a check of the promises](../promise-checks.md) at 8863be6 (seed 6008), one script made a Zarr template, and another replaced the store and returned.
The first then computed its write, which returned too, in all 13 plays. Its values took the place of the other's, under the other's coordinates.
It was refused only if the chunks or the encoding differed. A delayed write to a region did the same.

## Cause

The write learnt which store it was in only when it was computed, and not when its template was made.

## Fix

`io/formats/identity.py`. Once a template is published, the driver notes each unfilled array's folder, and the values and units of its coordinates in the region to be filled.
It notes them while it still has its claim. It compares them before the values are worked out, and again under the claim with which they are published.
An append, a new variable or a new attribute changes neither.

Dask's variables are filled only after ours; see [the templates of NetCDF](netcdf-template-outlives-its-failure.md).

An object store has no folders, and an object's time has only whole seconds. NFS and overlayfs tell no inode's generation, and on overlayfs a new folder had the old one's number, and was filled, in one try of eight.
So there each unfilled array gets a *mark*, an empty draft, which any replacement takes away.
Marks are deleted when the template is filled, or when the script ends. A write that is computed a second time has only the coordinates to go by there.
Python 3.12 starts no thread at exit, so there a script ended with a traceback and left its marks for good. The thread that deletes them is now started with the first mark.

## Cost

A delayed write reads its coordinates three times. It is refused if they have been changed in place, or if the store has been replaced by a copy of itself.
Where it needs marks, it makes a few more requests for each array, and is refused if its marks are deleted as litter. A script that is killed leaves them, and one that ends waits up to 5 s to delete them. One idle thread waits for that, and on Python 3.12 deletes them one at a time.
A store of fsspec's that needs a pool of threads can no longer be used by then, so there an unfilled template keeps its marks.

## Tests

`tests/history/cases_delayed_writes.py`: `delayed_write_does_not_fill_a_store_that_replaced_its_template`, `delayed_write_does_not_fill_a_bucket_that_replaced_its_template`.
`tests/io/formats/test_leftovers.py`: `test_a_delayed_write_does_not_fill_*`, `test_a_template_may_be_added_to_before_it_is_filled`, `test_the_marks_of_a_template_*`.
